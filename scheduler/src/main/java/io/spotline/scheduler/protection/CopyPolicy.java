package io.spotline.scheduler.protection;

import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.PolicyDecision;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.estimate.RevocationRates;
import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.StageGrid;
import io.spotline.scheduler.model.StageRisk;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.transfer.Replicator;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Chooses how many workers hold each stage's partitions, and which older stages are repaired. */
public final class CopyPolicy {
    private static final String COPY_COUNT_INPUT = "copy_count";

    private static final int MAX_CASCADE_COPY_COUNT = 4;

    private final Replicator replicator;

    CopyPolicy(Replicator replicator) {
        this.replicator = replicator;
    }

    /** Updates the copy counts and the risk of {@code stages}, which are in topological order. */
    void chooseCopyCounts(List<StageRun> stages, CostModel model, double diskBudgetBytes) {
        NavigableMap<Integer, List<StageRun>> bypassesByDepth = indexBypasses(stages);
        for (StageRun stage : stages) {
            PolicyKind policy = stage.job.policy;
            if (policy.isAdaptive() && stage.isFrontier()) {
                chooseFrontierCopyCount(
                        stage,
                        model,
                        diskBudgetBytes,
                        findBypassDelaySeconds(stage, bypassesByDepth));
            } else if (!policy.isAdaptive()) {
                setCopyCount(stage, policy.getFixedCopyCount());
            }
            stage.copies.needsParallelRepair = model.needsParallelRepair(stage);
            model.updateRisk(stage);
        }
        for (StageRun stage : stages.reversed()) {
            if (stage.job.policy.isAdaptive()) {
                chooseRepair(stage, model);
            }
        }
    }

    void setCopyCount(StageRun stage, int copyCount) {
        stage.copies.chosenCount = Math.max(1, copyCount);
        replicator.setCopyCount(stage, copyCount);
    }

    /** Continues with the copy counts that an earlier leader chose. */
    public static void inheritChoices(JobRun job, JobReport history) {
        for (PolicyDecision decision : history.getDecisionsList()) {
            if (decision.containsInputs(COPY_COUNT_INPUT)) {
                job.stages.get(decision.getStageIndexes(0)).copies.chosenCount =
                        (int) decision.getInputsOrThrow(COPY_COUNT_INPUT);
            }
        }
    }

    private static String describeChoice(StageRun stage, int copyCount) {
        StageGrid grid = stage.copies.grid;
        return grid == null
                ? "keep " + copyCount + (copyCount == 1 ? " copy of " : " copies of ") + stage
                : "keep %d parity shards per %d stripes of %s"
                        .formatted(grid.countParityShards(copyCount), grid.columnCount, stage);
    }

    private void chooseFrontierCopyCount(
            StageRun stage, CostModel model, double diskBudgetBytes, double bypassSeconds) {
        PolicyParameters parameters = model.parameters();
        double maxStoredCount =
                Math.min(
                        model.countTimelyCopies(stage),
                        parameters.maxDiskFraction()
                                * diskBudgetBytes
                                / (1 + stage.results.estimateStoredBytes()));
        int maxCopyCount = Math.min(model.findMaxCopyCount(stage), stage.copies.maxCount);
        int currentCount = stage.copies.chosenCount;
        int bestCount = stage.copies.grid == null ? 1 : StageGrid.BASE_COPY_COUNT;
        double unprotectedSeconds = estimateCostSeconds(stage, model, bypassSeconds, bestCount);
        double bestSeconds = unprotectedSeconds;
        for (int copyCount = bestCount + 1;
                copyCount <= maxCopyCount
                        && CostModel.countStoredCopies(stage, copyCount) <= maxStoredCount;
                copyCount++) {
            double costSeconds = estimateCostSeconds(stage, model, bypassSeconds, copyCount);
            if (costSeconds < bestSeconds) {
                bestCount = copyCount;
                bestSeconds = costSeconds;
            }
        }
        if (currentCount == 0
                || currentCount > stage.copies.maxCount
                || (bestCount != currentCount
                        && bestSeconds
                                < (1 - parameters.minGainFraction())
                                        * estimateCostSeconds(
                                                stage, model, bypassSeconds, currentCount))) {
            stage.copies.chosenCount = bestCount;
            stage.job.addDecision(
                    model.describeDecision(stage, "copies")
                            .setDescription(describeChoice(stage, bestCount))
                            .putInputs(COPY_COUNT_INPUT, bestCount)
                            .putInputs(
                                    "timely_copy_count",
                                    Math.min(
                                            parameters.maxCopyCount(),
                                            model.countTimelyCopies(stage)))
                            .putInputs(
                                    "copy_backlog_seconds",
                                    model.estimateTransferSeconds(model.copyBacklogBytes()))
                            .putInputs(
                                    "spare_copy_capacity_share",
                                    model.estimateSpareCapacityFraction(stage.job))
                            .putInputs("seconds_per_copy", model.estimateCopySeconds(stage))
                            .putInputs(
                                    "copy_cpu_seconds_per_gb",
                                    model.copyCost().secondsPerByte() * 1e9)
                            .putInputs(
                                    "copy_cpu_seconds_per_file", model.copyCost().secondsPerFile())
                            .putInputs("unprotected_loss_seconds", unprotectedSeconds)
                            .setExpectedGainSeconds(unprotectedSeconds - bestSeconds)
                            .build());
        }
        applyCopyCount(stage, model, stage.copies.chosenCount);
    }

    /**
     * Raises {@code copyCount} for a stage whose rebuild does not end. The model is linear in the
     * loss rate, while losses can reopen a chain's levels faster than they close. So each time that
     * readers have waited as long as the whole chain and one copy take, the stage gets another.
     */
    private void applyCopyCount(StageRun stage, CostModel model, int copyCount) {
        StageRisk risk = stage.risk;
        boolean isBlocking =
                stage.isCompleted()
                        && !stage.lineage.missingIndexes.isEmpty()
                        && stage.consumers.stream().anyMatch(StageRun::isBehindRebuild);
        if (isBlocking && risk.lastBlockingMicros > 0) {
            risk.blockingSeconds += (model.nowMicros() - risk.lastBlockingMicros) / 1e6;
        }
        risk.lastBlockingMicros = isBlocking ? model.nowMicros() : 0;
        double recoverySeconds =
                stage.checkpoint.state == CheckpointState.SAVED
                        ? model.estimateStoreSeconds(stage.results.estimateStoredBytes())
                        : risk.unsavedSeconds;
        int addedCount =
                (int)
                        (risk.blockingSeconds
                                / (recoverySeconds
                                        + model.estimateLevelSeconds(stage)
                                        + model.estimateCopySeconds(stage)));
        int minCount = 0;
        if (addedCount > 0 && stage.hasActiveReader()) {
            int maxCount = Math.min(model.findMaxCopyCount(stage), stage.copies.maxCount);
            minCount = Math.min(maxCount, 1 + Math.min(addedCount, MAX_CASCADE_COPY_COUNT - 1));
        }
        replicator.setCopyCount(stage, Math.max(minCount, copyCount));
    }

    /**
     * Returns the cost of making the copies plus the expected delay from losses. A stage that
     * survives also shields its consumers from the chain behind it. As in Young's interval, that
     * benefit lasts about half as long as the chain took to build.
     */
    private static double estimateCostSeconds(
            StageRun stage, CostModel model, double bypassSeconds, int copyCount) {
        RevocationRates rates = model.rates();
        boolean isSaved = stage.checkpoint.state == CheckpointState.SAVED;
        double frontierSeconds = model.estimateFrontierSeconds(stage);
        double burstSeconds =
                Math.min(
                        model.remainingSeconds(),
                        model.parameters().exposureFactor() * frontierSeconds
                                + CostModel.findInputMaximum(stage, risk -> risk.burstChainSeconds)
                                        / 2);
        double lossSeconds =
                Math.min(
                        model.remainingSeconds(),
                        frontierSeconds
                                + CostModel.findInputMaximum(stage, risk -> risk.lossChainSeconds)
                                        / 2);
        double finishedFraction = (double) stage.results.count / stage.partitions.size();
        double storedCount = CostModel.countStoredCopies(stage, copyCount);
        double minStoredCount = CostModel.countStoredCopies(stage, 1);
        double newCopyCount =
                storedCount
                        - minStoredCount
                        - finishedFraction
                                * Math.clamp(
                                        CostModel.countStoredCopies(stage, stage.copies.chosenCount)
                                                - minStoredCount,
                                        0,
                                        storedCount - minStoredCount);
        double repairedCopyCount =
                (copyCount > 1 ? storedCount : 0) * rates.computeTotalLossRate() * burstSeconds;
        double burstDelaySeconds = model.estimateBurstDelaySeconds(stage, copyCount, isSaved);
        burstDelaySeconds +=
                model.parameters().bypassWeight() * Math.max(0, bypassSeconds - burstDelaySeconds);
        return (newCopyCount + repairedCopyCount) * model.estimateCopySeconds(stage)
                + rates.burstRate() * burstSeconds * burstDelaySeconds
                + model.computePartitionLossRate(stage, copyCount)
                        * lossSeconds
                        * model.estimateLossDelaySeconds(stage, isSaved);
    }

    /** Groups the completed stages in use by the depth of their last incomplete consumer. */
    private static NavigableMap<Integer, List<StageRun>> indexBypasses(List<StageRun> stages) {
        NavigableMap<Integer, List<StageRun>> stagesByDepth = new TreeMap<>();
        for (StageRun stage : stages) {
            if (stage.isFrontier() && stage.isCompleted()) {
                stagesByDepth
                        .computeIfAbsent(
                                CostModel.findLastConsumerDepth(stage), _ -> new ArrayList<>())
                        .add(stage);
            }
        }
        return stagesByDepth;
    }

    /**
     * Returns the largest burst delay of the other stages that later stages read around this one.
     */
    private static double findBypassDelaySeconds(
            StageRun stage, NavigableMap<Integer, List<StageRun>> bypassesByDepth) {
        double seconds = 0;
        for (List<StageRun> bypasses : bypassesByDepth.headMap(stage.depth, false).values()) {
            for (StageRun other : bypasses) {
                seconds =
                        other == stage ? seconds : Math.max(seconds, other.risk.burstDelaySeconds);
            }
        }
        return seconds;
    }

    /**
     * Repairs a stage behind the frontier while rebuilds would read it often enough to pay for
     * that, and the stages in the frontier leave capacity for it.
     */
    private void chooseRepair(StageRun stage, CostModel model) {
        StageRisk risk = stage.risk;
        RevocationRates rates = model.rates();
        risk.burstReadRate = stage.isFrontier() ? rates.burstRate() : 0;
        risk.lossReadRate = stage.isFrontier() ? model.computePartitionLossRate(stage, 1) : 0;
        for (StageRun consumer : stage.consumers) {
            if (consumer.isCompleted() && consumer.lineage.retainsInputs) {
                int copyCount = Math.max(1, consumer.copies.targetCount);
                risk.burstReadRate =
                        Math.max(
                                risk.burstReadRate,
                                consumer.risk.burstReadRate
                                        * consumer.risk.burstPartitionLossProbability);
                double lossRateFraction =
                        model.computePartitionLossRate(consumer, copyCount)
                                / model.computePartitionLossRate(consumer, 1);
                risk.lossReadRate =
                        Math.max(risk.lossReadRate, consumer.risk.lossReadRate * lossRateFraction);
            }
        }
        if (stage.isFrontier()) {
            return;
        }
        if (model.estimateSpareCapacityFraction(stage.job) == 0) {
            applyCopyCount(stage, model, 0);
            return;
        }
        int copyCount = Math.max(1, stage.copies.chosenCount);
        boolean isSaved = stage.checkpoint.state == CheckpointState.SAVED;
        double gainRate =
                risk.lossReadRate * model.estimateLossDelaySeconds(stage, isSaved)
                        + risk.burstReadRate
                                * (model.estimateBurstDelaySeconds(
                                                stage, (copyCount + 1) / 2, isSaved)
                                        - model.estimateBurstDelaySeconds(
                                                stage, copyCount, isSaved));
        boolean isRepaired =
                model.parameters().repairGainFactor() * gainRate
                        > rates.computeTotalLossRate()
                                * CostModel.countStoredCopies(stage, copyCount)
                                * model.estimateCopySeconds(stage);
        applyCopyCount(
                stage,
                model,
                isRepaired
                        ? copyCount
                        : isRebuildExposed(stage, model) ? Math.min(2, copyCount) : 0);
    }

    /**
     * Returns whether a rebuild reads the stage now, and a second copy costs less than the lost
     * partitions that further losses would open meanwhile, each of which adds a level to that
     * rebuild.
     */
    private static boolean isRebuildExposed(StageRun stage, CostModel model) {
        double levelSeconds =
                model.estimateLevelSeconds(stage)
                        + CostModel.findInputMaximum(stage, risk -> risk.lossDelaySeconds);
        return stage.hasActiveReader()
                && model.computePartitionLossRate(stage, 1) * levelSeconds * levelSeconds
                        > model.estimateCopySeconds(stage);
    }
}
