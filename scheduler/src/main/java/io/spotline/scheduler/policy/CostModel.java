package io.spotline.scheduler.policy;

import io.spotline.protocol.message.PolicyDecision;
import io.spotline.scheduler.estimate.CopyCostEstimator;
import io.spotline.scheduler.estimate.RevocationRates;
import io.spotline.scheduler.state.CheckpointState;
import io.spotline.scheduler.state.StageRisk;
import io.spotline.scheduler.state.StageRun;
import java.util.function.ToDoubleFunction;

/**
 * Expected costs of losing and of protecting a stage, in seconds of the whole fleet. Worker time is
 * billed whether it is used or not, so this one unit stands for both the wall time and the bill.
 * docs/cost-model.md derives the formulas.
 */
record CostModel(
        RevocationRates rates,
        int workerCount,
        int slotCount,
        CopyCostEstimator.CopyCost copyCost,
        double storeBytesPerSecond,
        double meanStageSeconds,
        double remainingSeconds,
        double[] stageEndSeconds,
        long nowMicros) {
    private static final double UPLOAD_CPU_SECONDS_PER_BYTE = 3e-9;
    private static final double UPLOAD_CPU_SECONDS_PER_FILE = 4e-3;

    /** One level of a rebuild waits for its slowest task, plus the round trips to start it. */
    private static final double LEVEL_OVERHEAD_SECONDS = 0.005;

    private static final double MAX_STAGE_LENGTH_FACTOR = 4;

    /** Repairs and late joiners spread a stage over more groups than the ideal. */
    private static final double GROUP_COUNT_FACTOR = 2;

    /** The time from a loss to the end of its repair, as a fraction of a stage's duration. */
    private static final double REPAIR_WINDOW_FRACTION = 0.25;

    /** Returns the time that the fleet needs to compute the whole stage. */
    double estimateWorkSeconds(StageRun stage) {
        return stage.results.getMeanTaskMicros() / 1e6 * stage.partitions.size() / slotCount;
    }

    double estimateLevelSeconds(StageRun stage) {
        return stage.results.maxTaskMicros / 1e6 + LEVEL_OVERHEAD_SECONDS;
    }

    /** Returns the time during which first runs of tasks will depend on the stage. */
    double estimateFrontierSeconds(StageRun stage) {
        if (stage.consumers.stream().allMatch(consumer -> consumer.results.count > 0)) {
            return LEVEL_OVERHEAD_SECONDS
                    + stage.consumers.stream()
                            .mapToDouble(
                                    consumer ->
                                            (1 - consumer.results.getFinishedFraction())
                                                    * estimateWorkSeconds(consumer))
                            .sum();
        }
        if (stageEndSeconds.length > 0) {
            double endSeconds =
                    stage.consumers.stream()
                            .filter(consumer -> !consumer.isCompleted())
                            .mapToDouble(consumer -> stageEndSeconds[consumer.index])
                            .max()
                            .orElse(0);
            return Math.max(
                    estimateWorkSeconds(stage) / 2, endSeconds - stageEndSeconds[stage.index]);
        }
        int stageDistance =
                Math.max(
                        1,
                        stage.depth
                                - stage.consumers.stream()
                                        .filter(consumer -> !consumer.isCompleted())
                                        .mapToInt(consumer -> consumer.depth)
                                        .min()
                                        .orElse(stage.depth));
        // The stages that read a long stage tend to be long too, unless it only waited for the
        // store.
        double stageSeconds =
                Math.clamp(
                        estimateWorkSeconds(stage),
                        meanStageSeconds,
                        MAX_STAGE_LENGTH_FACTOR * meanStageSeconds);
        // A stage that has been in use for long is likely to stay in use about as long again.
        double ageSeconds = stage.isCompleted() ? (nowMicros - stage.progress.endMicros) / 1e6 : 0;
        return Math.min(
                remainingSeconds,
                Math.max(
                        Math.max(estimateWorkSeconds(stage), ageSeconds),
                        stageSeconds * stageDistance));
    }

    double estimateCopySeconds(StageRun stage) {
        return (stage.results.estimateStoredBytes() * copyCost.secondsPerByte()
                        + stage.partitions.size() * copyCost.secondsPerFile())
                / slotCount;
    }

    /** Returns C', the time that a background checkpoint takes from the job. */
    double estimateUploadCostSeconds(StageRun stage) {
        return ((stage.results.storedBytes - stage.checkpoint.uploadedBytes)
                                * UPLOAD_CPU_SECONDS_PER_BYTE
                        + stage.partitions.size() * UPLOAD_CPU_SECONDS_PER_FILE)
                / slotCount;
    }

    /**
     * Returns the time that the store needs for {@code byteCount}; 0 while its speed is unknown.
     */
    double estimateStoreSeconds(double byteCount) {
        return storeBytesPerSecond == 0 ? 0 : byteCount / storeBytesPerSecond;
    }

    /** Returns the expected fraction of partitions that lose all their copies in a burst. */
    double computeBurstLossFraction(int copyCount) {
        double fraction = 1;
        double lostCount = Math.max(1, rates.burstFraction() * workerCount);
        for (int copyIndex = 0; copyIndex < copyCount && fraction > 0; copyIndex++) {
            fraction *= Math.max(0, lostCount - copyIndex) / Math.max(1, workerCount - copyIndex);
        }
        return fraction;
    }

    double computeBurstPartitionLossProbability(StageRun stage, int copyCount) {
        return 1 - Math.pow(1 - computeBurstLossFraction(copyCount), countGroups(stage, copyCount));
    }

    /** Returns how often per second losses outside bursts take the last copy of some partition. */
    double computePartitionLossRate(StageRun stage, int copyCount) {
        double secondLossProbability =
                Math.min(1, rates.unannouncedRate() * REPAIR_WINDOW_FRACTION * meanStageSeconds);
        double holderCount =
                Math.min(
                        countGroups(stage, copyCount) * copyCount,
                        copyCount == 1 ? workerCount : Double.MAX_VALUE);
        return rates.unannouncedRate()
                * holderCount
                * Math.pow(secondLossProbability, copyCount - 1);
    }

    private double countGroups(StageRun stage, int copyCount) {
        return Math.min(stage.partitions.size(), GROUP_COUNT_FACTOR * workerCount / copyCount);
    }

    /**
     * Returns the expected delay if the stage, with {@code copyCount} copies, is read after a
     * burst.
     */
    double estimateBurstDelaySeconds(StageRun stage, int copyCount, boolean isSaved) {
        double partitionLossProbability = computeBurstPartitionLossProbability(stage, copyCount);
        double lossFraction = computeBurstLossFraction(copyCount);
        if (stage.isCompleted() && !stage.isFrontier() && !stage.lineage.missingIndexes.isEmpty()) {
            partitionLossProbability = 1;
            lossFraction +=
                    (1 - lossFraction)
                            * stage.lineage.missingIndexes.cardinality()
                            / stage.partitions.size();
        }
        if (isSaved) {
            return estimateStoreSeconds(lossFraction * stage.results.estimateStoredBytes());
        }
        double inputSeconds = findInputMaximum(stage, risk -> risk.burstDelaySeconds);
        // Only the survivors are billed while they wait.
        return partitionLossProbability
                        * ((1 - rates.burstFraction()) * estimateLevelSeconds(stage) + inputSeconds)
                + lossFraction * estimateWorkSeconds(stage);
    }

    /** Returns the delay of recovering the partitions of one worker. */
    double estimateLossDelaySeconds(StageRun stage, boolean isSaved) {
        if (isSaved) {
            return LEVEL_OVERHEAD_SECONDS
                    + estimateStoreSeconds(stage.results.estimateStoredBytes() / workerCount);
        }
        return estimateLevelSeconds(stage)
                + estimateWorkSeconds(stage) / workerCount
                + findInputMaximum(stage, risk -> risk.lossDelaySeconds);
    }

    /** Branches rebuild side by side and often share ancestors, so the worst one counts. */
    static double findInputMaximum(StageRun stage, ToDoubleFunction<StageRisk> getValue) {
        double maximum = 0;
        for (StageRun input : stage.inputs) {
            maximum = Math.max(maximum, getValue.applyAsDouble(input.risk));
        }
        return maximum;
    }

    /** Stores the stage's figures for its consumers. Its inputs must have been updated first. */
    void updateRisk(StageRun stage) {
        StageRisk risk = stage.risk;
        boolean isSaved = stage.checkpoint.state == CheckpointState.SAVED;
        // A stage that is not repaired keeps its copies only until their holders are revoked.
        int copyCount =
                Math.max(
                        1,
                        stage.copies.targetCount > 0
                                ? stage.copies.targetCount
                                : stage.copies.holderCount / stage.partitions.size());
        double workSeconds = estimateWorkSeconds(stage);
        boolean survivesLoss =
                copyCount > 1 && (stage.isFrontier() || stage.lineage.missingIndexes.isEmpty());
        risk.burstDelaySeconds = estimateBurstDelaySeconds(stage, copyCount, isSaved);
        risk.burstPartitionLossProbability = computeBurstPartitionLossProbability(stage, copyCount);
        risk.lossDelaySeconds = survivesLoss ? 0 : estimateLossDelaySeconds(stage, isSaved);
        risk.burstChainSeconds =
                isSaved
                        ? 0
                        : risk.burstPartitionLossProbability
                                * (workSeconds
                                        + findInputMaximum(
                                                stage, input -> input.burstChainSeconds));
        risk.lossChainSeconds =
                isSaved || survivesLoss
                        ? 0
                        : workSeconds + findInputMaximum(stage, input -> input.lossChainSeconds);
        risk.unsavedSeconds =
                isSaved ? 0 : workSeconds + findInputMaximum(stage, input -> input.unsavedSeconds);
    }

    /** Starts a decision record with the inputs that all decisions share. */
    PolicyDecision.Builder describeDecision(StageRun stage, String kind) {
        return PolicyDecision.newBuilder()
                .setTimeSeconds(stage.job.getElapsedSeconds(nowMicros))
                .setKind(kind)
                .addStageIndexes(stage.index)
                .putInputs("worker_count", workerCount)
                .putInputs(
                        "unannounced_revocations_per_worker_hour", rates.unannouncedRate() * 3600)
                .putInputs("announced_revocations_per_worker_hour", rates.announcedRate() * 3600)
                .putInputs("bursts_per_hour", rates.burstRate() * 3600)
                .putInputs("burst_share", rates.burstFraction())
                .putInputs("stage_bytes", stage.results.estimateStoredBytes())
                .putInputs("stage_work_seconds", estimateWorkSeconds(stage))
                .putInputs("remaining_seconds", remainingSeconds);
    }
}
