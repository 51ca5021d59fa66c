package io.spotline.scheduler.protection;

import io.spotline.protocol.message.PolicyDecision;
import io.spotline.scheduler.estimate.RevocationRates;
import io.spotline.scheduler.estimate.StoreBandwidthEstimator;
import io.spotline.scheduler.model.Division;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.Piece;
import io.spotline.scheduler.model.StageRun;

/**
 * Decides whether a finished file is so expensive and small that it gets a copy in the object store
 * before its stage completes. journal/saved-pieces.md has the simulations.
 */
public final class StoreCopyPolicy {
    /** The part of the store's bandwidth that the fleet would use if all its files were alike. */
    private static final double MAX_STORE_FRACTION = 0.05;

    /** Assumed until a checkpoint has measured the bandwidth. */
    private static final double DEFAULT_STORE_BYTES_PER_SECOND = 10e6;

    private final Fleet fleet;
    private final ProtectionPlanner planner;
    private final StoreBandwidthEstimator bandwidth;
    private final Outbox outbox;

    public StoreCopyPolicy(
            Fleet fleet,
            ProtectionPlanner planner,
            StoreBandwidthEstimator bandwidth,
            Outbox outbox) {
        this.fleet = fleet;
        this.planner = planner;
        this.bandwidth = bandwidth;
        this.outbox = outbox;
    }

    /** Returns whether to upload {@code file}, and logs that decision for a stage's first. */
    public boolean chooseUpload(Partition file) {
        StageRun stage = file.stage;
        RevocationRates rates = planner.getRates();
        if (!stage.job.policy.isAdaptive() || rates == null) {
            return false;
        }
        int slotCount = Math.max(1, fleet.getSlotCount());
        double workSeconds = file.computeMicros / 1e6;
        double storeBytesPerSecond =
                bandwidth.getBytesPerSecond() > 0
                        ? bandwidth.getBytesPerSecond()
                        : DEFAULT_STORE_BYTES_PER_SECOND;
        if (file.storedBytes / workSeconds * slotCount > MAX_STORE_FRACTION * storeBytesPerSecond) {
            return false;
        }
        double exposureSeconds = estimateExposureSeconds(file, slotCount);
        double lossSeconds =
                Math.min(1, rates.burstRate() * exposureSeconds)
                        * LossModel.TOTAL_LOSS_FRACTION
                        * workSeconds;
        double costSeconds =
                CostModel.UPLOAD_CPU_SECONDS_PER_FILE
                        + file.storedBytes * CostModel.UPLOAD_CPU_SECONDS_PER_BYTE;
        if (lossSeconds <= costSeconds) {
            return false;
        }
        if (!stage.checkpoint.hasStoreCopies) {
            stage.job.addDecision(
                    PolicyDecision.newBuilder()
                            .setTimeSeconds(stage.job.getElapsedSeconds(outbox.getNowMicros()))
                            .setKind("copies")
                            .addStageIndexes(stage.index)
                            .setDescription("copy finished files of " + stage + " to the store")
                            .putInputs("file_bytes", (double) file.storedBytes)
                            .putInputs("file_work_seconds", workSeconds)
                            .putInputs("exposure_seconds", exposureSeconds)
                            .putInputs("bursts_per_hour", rates.burstRate() * 3600)
                            .putInputs("store_bytes_per_second", storeBytesPerSecond)
                            .setExpectedGainSeconds(lossSeconds - costSeconds)
                            .build());
        }
        return true;
    }

    /** Returns half the time of the stage, or of the task if a head or a rebuild ends with it. */
    private static double estimateExposureSeconds(Partition file, int slotCount) {
        StageRun stage = file.stage;
        double taskMicros =
                Math.max(stage.results.getMeanTaskMicros(), (double) file.task.estimateMicros());
        Division division = file.task.division;
        if (division != null) {
            // A new leader has no estimate of a divided task.
            taskMicros =
                    Math.max(
                            taskMicros,
                            (double)
                                    division.getPieces().stream()
                                            .mapToLong(piece -> piece.computeMicros)
                                            .sum());
        }
        double waveCount = (double) stage.partitions.size() / slotCount;
        boolean endsWithTask = file instanceof Piece piece && !piece.isRun();
        return taskMicros / 1e6 * (endsWithTask ? Math.min(1, waveCount) : waveCount) / 2;
    }
}
