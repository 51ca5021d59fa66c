package io.spotline.scheduler.protection;

import io.spotline.protocol.message.PolicyDecision;
import io.spotline.scheduler.estimate.CopyCostEstimator;
import io.spotline.scheduler.estimate.DivisionCost;
import io.spotline.scheduler.estimate.RevocationRates;
import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.StageGrid;
import io.spotline.scheduler.model.StageRisk;
import io.spotline.scheduler.model.StageRun;
import java.util.Arrays;
import java.util.function.ToDoubleFunction;

/**
 * Expected costs of losing and of protecting a stage, in seconds of the whole fleet. Worker time is
 * billed whether it is used or not, so this one unit stands for both the wall time and the bill.
 * docs/internals/cost-model.md derives the formulas.
 */
record CostModel(
        PolicyParameters parameters,
        RevocationRates rates,
        int workerCount,
        int slotCount,
        CopyCostEstimator.CopyCost copyCost,
        double copyBacklogBytes,
        double storeBytesPerSecond,
        double meanStageSeconds,
        double remainingSeconds,
        long nowMicros) {
    /** Signing and checksums, beside the sender's half of the cost of a copy. */
    static final double UPLOAD_CPU_SECONDS_PER_BYTE = 2e-9;

    static final double UPLOAD_CPU_SECONDS_PER_FILE = 4e-3;

    /**
     * On a fast network, further parity costs much more than its transfer's CPU time: it is
     * encoded, and delays the stripes and fetches that tasks wait for. journal/full-size-nights.md
     * has the simulations behind the value.
     */
    private static final double MIN_SHARD_SECONDS_PER_BYTE = 32e-9;

    /** That price falls for a stage whose loss in a burst would take more of the job's time. */
    private static final double MAX_BURST_DELAY_FRACTION = 0.03;

    /**
     * A level of a striped rebuild also waits for its input's decoding and refill, and for new
     * JVMs. That doubled the time of 13 s stages on 300 machines; see journal/grid-shuffle.md.
     */
    private static final double MAX_REFILL_SECONDS = 6;

    /** One level of a rebuild waits for its slowest task, plus the round trips to start it. */
    private static final double LEVEL_OVERHEAD_SECONDS = 0.005;

    /** The first progress report, the split, the lease and a second, corrective split. */
    private static final double DIVIDED_LEVEL_SETUP_COUNT = 10;

    private static final double MAX_STAGE_LENGTH_FACTOR = 4;

    /** Repairs and late joiners spread a stage over more groups than the ideal. */
    private static final double GROUP_COUNT_FACTOR = 2;

    /** Groups that a burst breaks more often than this are not worth their slower repairs. */
    private static final double MAX_GROUP_LOSS_PROBABILITY = 0.9;

    /** The time to notice a loss and to plan its repair, as a fraction of a stage's duration. */
    private static final double REPAIR_DELAY_FRACTION = 0.05;

    /** Returns the time that the fleet needs to compute the whole stage. */
    double estimateWorkSeconds(StageRun stage) {
        return stage.results.getMeanTaskMicros()
                / 1e6
                * stage.partitions.size()
                * stage.demand.coreCount()
                / slotCount;
    }

    /** Returns the time to rebuild a few partitions, each of which is divided if that pays. */
    double estimateLevelSeconds(StageRun stage) {
        double seconds = stage.results.maxTaskMicros / 1e6;
        if (stage.isDivisible()) {
            DivisionCost cost =
                    DivisionCost.estimateCost(stage.partitions.getFirst().task, copyCost);
            // The head fetches the input, hands it out and reads the pieces, which takes all of one
            // move.
            seconds =
                    Math.min(
                            seconds,
                            cost.movedSeconds()
                                    + DIVIDED_LEVEL_SETUP_COUNT * cost.setupSeconds()
                                    + Math.min(workerCount, stage.partitions.size())
                                            * copyCost.secondsPerFile()
                                            / 2
                                    + seconds / slotCount);
        }
        return seconds + LEVEL_OVERHEAD_SECONDS;
    }

    static int findLastConsumerDepth(StageRun stage) {
        int depth = stage.depth;
        for (StageRun consumer : stage.consumers) {
            depth = consumer.isCompleted() ? depth : Math.min(depth, consumer.depth);
        }
        return depth;
    }

    /** Returns the time that the fleet needs to receive {@code byteCount} bytes of copies. */
    double estimateTransferSeconds(double byteCount) {
        return byteCount / (copyCost.bytesPerWorkerSecond() * workerCount);
    }

    /**
     * Returns the fraction of the copy throughput that remains after second copies of the job's
     * output, at the rate at which the job has written so far without its waits for the input.
     */
    double estimateSpareCapacityFraction(JobRun job) {
        double workSeconds = Math.max(1, job.computeUsefulCpuMicros()) / 1e6 / slotCount;
        return Math.max(
                0,
                1
                        - parameters.baseTrafficFactor()
                                * estimateTransferSeconds((double) job.writtenBytes)
                                / workSeconds);
    }

    /**
     * Returns whether the stage's bytes take too long, on links or CPUs, for repairs within groups,
     * and groups would not survive a burst either.
     */
    boolean needsParallelRepair(StageRun stage) {
        double byteCount = stage.results.estimateStoredBytes();
        double copySeconds =
                Math.max(
                        byteCount * copyCost.secondsPerByte() / slotCount,
                        estimateTransferSeconds(byteCount));
        return copySeconds > parameters.maxGroupCopyFraction() * estimateWorkSeconds(stage)
                && computeBurstPartitionLossProbability(
                                stage, Math.max(2, stage.copies.targetCount))
                        > MAX_GROUP_LOSS_PROBABILITY;
    }

    /**
     * Returns the number of holders that the stage can have before its consumers have read it. A
     * second holder is served before the backlog, and further ones after it, from the spare
     * capacity.
     */
    int countTimelyCopies(StageRun stage) {
        double byteCount = 1 + stage.results.estimateStoredBytes();
        double seconds =
                (1 - stage.results.getFinishedFraction()) * estimateWorkSeconds(stage)
                        + estimateFrontierSeconds(stage);
        StageGrid grid = stage.copies.grid;
        double heldCount =
                grid == null
                        ? Math.max(1, (double) stage.copies.holderCount / stage.partitions.size())
                        : countStoredCopies(stage, grid.estimateCopyCount());
        double plannedBytes =
                Math.max(
                        0,
                        (grid == null ? stage.copies.targetCount : 0)
                                        * (double) stage.results.storedBytes
                                - byteCount * stage.copies.holderCount / stage.partitions.size());
        double freeSeconds =
                Math.max(
                                0,
                                seconds
                                        - estimateTransferSeconds(
                                                Math.max(0, copyBacklogBytes - plannedBytes)))
                        * estimateSpareCapacityFraction(stage.job);
        double copySeconds = Math.max(1e-9, estimateTransferSeconds(byteCount));
        return (int) Math.max(2, heldCount + freeSeconds / copySeconds);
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

        int stageDistance = Math.max(1, stage.depth - findLastConsumerDepth(stage));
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
        double secondsPerByte =
                stage.copies.grid == null
                        ? copyCost.secondsPerByte()
                        : Math.max(copyCost.secondsPerByte(), computeMinShardSecondsPerByte(stage));
        return (stage.results.estimateStoredBytes() * secondsPerByte
                        + stage.partitions.size() * copyCost.secondsPerFile())
                / slotCount;
    }

    /** The worst nights matter more than the mean, so long rebuilds get their parity early. */
    private double computeMinShardSecondsPerByte(StageRun stage) {
        double maxDelaySeconds =
                MAX_BURST_DELAY_FRACTION
                        * (stage.job.getElapsedSeconds(nowMicros) + remainingSeconds);
        double delaySeconds =
                stage.isFrontier()
                        ? estimateBurstDelaySeconds(stage, StageGrid.BASE_COPY_COUNT, false)
                        : 0;
        return delaySeconds > maxDelaySeconds
                ? MIN_SHARD_SECONDS_PER_BYTE * Math.pow(maxDelaySeconds / delaySeconds, 2)
                : MIN_SHARD_SECONDS_PER_BYTE;
    }

    /** Returns C', the time that a background checkpoint takes from the job. */
    double estimateUploadCostSeconds(StageRun stage) {
        return ((stage.results.storedBytes - stage.checkpoint.uploadedBytes)
                                * (UPLOAD_CPU_SECONDS_PER_BYTE + copyCost.secondsPerByte() / 2)
                        + stage.partitions.size() * UPLOAD_CPU_SECONDS_PER_FILE)
                / slotCount;
    }

    /**
     * Returns the time that the store needs for {@code byteCount}; 0 while its speed is unknown.
     */
    double estimateStoreSeconds(double byteCount) {
        return storeBytesPerSecond == 0 ? 0 : byteCount / storeBytesPerSecond;
    }

    /** Returns the bytes that workers hold at {@code copyCount}, as a multiple of the stage's. */
    static double countStoredCopies(StageRun stage, int copyCount) {
        return stage.copies.countStoredCopies(copyCount);
    }

    /** Each copy and each shard needs a worker of its own. */
    int findMaxCopyCount(StageRun stage) {
        StageGrid grid = stage.copies.grid;
        int copyCount = Math.min(parameters.maxCopyCount(), workerCount);
        while (grid != null
                && copyCount > StageGrid.BASE_COPY_COUNT
                && grid.countShards(copyCount) > workerCount) {
            copyCount--;
        }
        return copyCount;
    }

    /**
     * Returns the probability that a burst leaves too few of a row's shards to decode its files.
     */
    private double computeRowLossProbability(StageGrid grid, int copyCount) {
        int shardCount =
                copyCount < StageGrid.BASE_COPY_COUNT
                        ? 0
                        : Math.min(grid.countShards(copyCount), workerCount);
        double survivorCount = workerCount - Math.max(1, rates.burstFraction() * workerCount);
        // The distribution of the survivors among the relays so far, up to one less than needed.
        double[] probabilities = new double[grid.columnCount];
        probabilities[0] = 1;
        for (int drawnCount = 0; drawnCount < shardCount; drawnCount++) {
            for (int count = probabilities.length - 1; count >= 0; count--) {
                double survival =
                        probabilities[count]
                                * Math.clamp(
                                        (survivorCount - count) / (workerCount - drawnCount), 0, 1);
                probabilities[count] -= survival;
                if (count + 1 < probabilities.length) {
                    probabilities[count + 1] += survival;
                }
            }
        }
        return Math.min(1, Arrays.stream(probabilities).sum());
    }

    private double computeBurstLossFraction(StageRun stage, int copyCount) {
        StageGrid grid = stage.copies.grid;
        return grid == null
                ? computeBurstLossFraction(copyCount)
                : computeBurstLossFraction(1) * computeRowLossProbability(grid, copyCount);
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
        StageGrid grid = stage.copies.grid;
        if (grid != null) {
            return 1
                    - Math.pow(
                            1 - computeRowLossProbability(grid, copyCount),
                            Math.max(1, grid.rows.size()));
        }
        return 1 - Math.pow(1 - computeBurstLossFraction(copyCount), countGroups(stage, copyCount));
    }

    /** Returns how often per second losses outside bursts take the last copy of some partition. */
    double computePartitionLossRate(StageRun stage, int copyCount) {
        StageGrid grid = stage.copies.grid;
        if (grid != null && copyCount > 1) {
            // The producer and more relays than there are parity shards must fail within one
            // repair.
            return 0;
        }
        // The lost worker's group receives its files, behind the backlog.
        double repairSeconds =
                REPAIR_DELAY_FRACTION * meanStageSeconds
                        + estimateTransferSeconds(
                                copyBacklogBytes + copyCount * stage.results.estimateStoredBytes());
        double secondLossProbability = Math.min(1, rates.unannouncedRate() * repairSeconds);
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
        double lossFraction = computeBurstLossFraction(stage, copyCount);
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
        double refillSeconds =
                stage.copies.grid == null
                        ? 0
                        : Math.min(
                                MAX_REFILL_SECONDS,
                                rates.burstFraction() * estimateWorkSeconds(stage));
        // Only the survivors are billed while they wait.
        return partitionLossProbability
                        * ((1 - rates.burstFraction()) * estimateLevelSeconds(stage)
                                + refillSeconds
                                + inputSeconds)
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
        // Behind the frontier, a copy counts only if it has arrived and its holder is still there.
        int copyCount =
                Math.max(
                        1,
                        stage.isFrontier()
                                ? stage.copies.targetCount
                                : stage.copies.grid != null
                                        ? stage.copies.grid.estimateCopyCount()
                                        : Math.round(
                                                (float) stage.copies.holderCount
                                                        / stage.partitions.size()));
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
