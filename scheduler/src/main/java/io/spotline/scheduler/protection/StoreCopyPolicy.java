package io.spotline.scheduler.protection;

import io.spotline.protocol.message.PolicyDecision;
import io.spotline.scheduler.model.Division;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.Piece;
import io.spotline.scheduler.model.StageRun;

/**
 * Decides whether a finished file is so expensive and small that it gets a copy in the object store
 * before its stage completes. journal/saved-pieces.md has the simulations.
 */
public final class StoreCopyPolicy {
    private final ProtectionPlanner planner;
    private final Outbox outbox;

    public StoreCopyPolicy(ProtectionPlanner planner, Outbox outbox) {
        this.planner = planner;
        this.outbox = outbox;
    }

    /** Returns whether to upload {@code file}, and logs that decision for a stage's first. */
    public boolean chooseUpload(Partition file) {
        StageRun stage = file.stage;
        CostModel model = planner.findModel(stage.job);
        if (!stage.job.policy.isAdaptive()
                || model == null
                || !StoreBudget.admitsStoreCopy(file, model)) {
            return false;
        }
        double workSeconds = file.computeMicros / 1e6;
        double exposureSeconds = estimateExposureSeconds(file, model.slotCount());
        double lossSeconds =
                Math.min(1, model.losses().getRate(Hazard.TOTAL_LOSS) * exposureSeconds)
                        * workSeconds
                        / model.slotCount();
        double costSeconds = model.priceUploads((double) file.storedBytes, 1);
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
                            .putInputs("bursts_per_hour", model.losses().rates().burstRate() * 3600)
                            .putInputs("store_bytes_per_second", model.storeBytesPerSecond())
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
