package io.spotline.scheduler.protection;

import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import java.util.List;

/**
 * Decides which uploads the store has room for. A job uploads one checkpoint of its plan at a time.
 */
final class StoreBudget {
    /**
     * A checkpoint that restores no faster than its stage recomputes only occupies the store. A
     * rebuild of several levels takes about twice its work, because further losses reopen them.
     */
    static final double MIN_WORK_PER_STORE_SECOND = 0.6;

    /** A pending checkpoint is suspended if its upload needs this multiple of the work it saves. */
    private static final double SUSPENSION_FACTOR = 1.8;

    /** It is also suspended if it needs this multiple of the job's remaining time. */
    private static final double MAX_OVERRUN_FACTOR = 1.5;

    /** The part of the store's bandwidth that checkpoints would use if all branches were alike. */
    private static final double MAX_BRANCH_STORE_FRACTION = 0.25;

    /** The part that store copies would use if all files were alike. */
    private static final double MAX_STORE_COPY_FRACTION = 0.05;

    /** Assumed for store copies until a checkpoint has measured the bandwidth. */
    private static final double DEFAULT_STORE_BYTES_PER_SECOND = 10e6;

    private StoreBudget() {}

    /** Returns whether {@code file} is small enough for its work to be uploaded by itself. */
    static boolean admitsStoreCopy(Partition file, CostModel model) {
        double storeBytesPerSecond =
                model.storeBytesPerSecond() > 0
                        ? model.storeBytesPerSecond()
                        : DEFAULT_STORE_BYTES_PER_SECOND;
        return file.storedBytes * 1e6 / file.computeMicros * model.slotCount()
                <= MAX_STORE_COPY_FRACTION * storeBytesPerSecond;
    }

    /** Returns whether the upload of the stage is short enough for the work that it protects. */
    static boolean admitsCheckpoint(StageCosts costs) {
        StageRun stage = costs.stage;
        double uploadSeconds = costs.model.estimateUploadSeconds(stage);

        if (stage.checkpoint.state != CheckpointState.NONE || stage.results.count == 0) {
            return false;
        }
        if (stage.branch != null) {
            return stage.isGathered()
                    && uploadSeconds
                            <= MAX_BRANCH_STORE_FRACTION
                                    * stage.branch.getStages().stream()
                                            .mapToDouble(costs.model::estimateWorkSeconds)
                                            .sum();
        }
        return (stage.isFrontier() || stage.lineage.missingIndexes.isEmpty())
                && uploadSeconds < costs.model.remainingSeconds()
                && costs.estimateUnsavedSeconds() >= MIN_WORK_PER_STORE_SECOND * uploadSeconds;
    }

    /** Returns why the pending checkpoint of {@code stage} should stop, or an empty string. */
    static String findSuspensionReason(StageRun stage, CostModel model) {
        if (model.estimateUploadSeconds(stage)
                > Math.min(
                        SUSPENSION_FACTOR * stage.risk.totalLoss.delaySeconds,
                        MAX_OVERRUN_FACTOR * model.remainingSeconds())) {
            return "the store is too slow for its size";
        }
        return isTooDamaged(stage) ? "too many partitions are lost" : "";
    }

    /**
     * Returns whether finishing would need long rebuilds that nothing else needs. With copies, the
     * stages behind may have been left unrepaired, so only a rebuild from intact inputs is
     * accepted.
     */
    private static boolean isTooDamaged(StageRun stage) {
        long lostCount =
                stage.lineage.missingIndexes.stream()
                        .filter(index -> stage.partitions.get(index).objectId == 0)
                        .count();
        boolean hasDeepRebuild =
                stage.job.policy.makesCopies()
                        && stage.inputs.stream()
                                .anyMatch(input -> !input.lineage.missingIndexes.isEmpty());
        return !stage.isFrontier()
                && lostCount > (hasDeepRebuild ? 0 : stage.partitions.size() / 10);
    }

    /** Returns whether the frontier has reached Young's interval for the whole fleet's failures. */
    static boolean isAtYoungInterval(List<StageRun> frontier, CostModel model) {
        double writeSeconds = frontier.stream().mapToDouble(model::estimateUploadSeconds).sum();
        double failureRate = model.losses().getAttritionRate() * model.getWorkerCount();
        double intervalSeconds = Math.sqrt(2 * writeSeconds / failureRate);
        return frontier.stream()
                .anyMatch(stage -> stage.risk.totalLoss.chainSeconds >= intervalSeconds);
    }
}
