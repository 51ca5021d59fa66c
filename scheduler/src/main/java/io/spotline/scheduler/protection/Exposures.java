package io.spotline.scheduler.protection;

import io.spotline.scheduler.model.HazardRisk;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.StageRisk;
import io.spotline.scheduler.model.StageRun;
import java.util.List;
import java.util.Objects;

/** Estimates for how long a loss of workers would make the job read each stage again. */
final class Exposures {
    private static final double MAX_STAGE_LENGTH_FACTOR = 4;
    private static final int MAX_LEVEL_COUNT = 32;

    private Exposures() {}

    /** The exposures of the consumers of {@code stage} must have been updated first. */
    static void updateExposures(StageRun stage, CostModel model) {
        updateBlockingTime(stage, model.nowMicros());
        for (Hazard hazard : Hazard.ALL) {
            HazardRisk risk = hazard.getRisk(stage);
            risk.mainConsumer = null;
            risk.otherExposureSeconds = 0;
            risk.exposureSeconds = stage.branch == null ? 0 : estimateBranchSeconds(stage, model);
        }
        if (stage.branch != null) {
            stage.risk.horizonSeconds = stage.risk.burst.exposureSeconds;
            return;
        }
        double consumerHorizonSeconds = 0;
        for (StageRun consumer : stage.consumers) {
            if (consumer.lineage.retainsInputs) {
                consumerHorizonSeconds =
                        Math.max(consumerHorizonSeconds, consumer.risk.horizonSeconds);
                double readSeconds = estimateReadSeconds(stage, consumer, model);
                for (Hazard hazard : Hazard.ALL) {
                    double seconds = readSeconds + estimateRebuildExposure(stage, consumer, hazard);
                    addExposure(
                            hazard.getRisk(stage),
                            consumer,
                            Math.min(seconds, model.remainingSeconds()));
                }
            }
        }
        // An exposure is weighted by the probability of a rebuild, but repairs run all the time.
        stage.risk.horizonSeconds =
                Math.max(
                        stage.risk.burst.exposureSeconds,
                        stage.isFrontier() || stage.hasActiveReader() ? 0 : consumerHorizonSeconds);
    }

    private static void addExposure(HazardRisk risk, StageRun consumer, double seconds) {
        risk.otherExposureSeconds =
                Math.max(risk.otherExposureSeconds, Math.min(seconds, risk.exposureSeconds));
        if (seconds > risk.exposureSeconds) {
            risk.exposureSeconds = seconds;
            risk.mainConsumer = consumer;
        }
    }

    private static void updateBlockingTime(StageRun stage, long nowMicros) {
        StageRisk risk = stage.risk;
        boolean isBlocking =
                stage.isCompleted()
                        && !stage.lineage.missingIndexes.isEmpty()
                        && stage.consumers.stream().anyMatch(StageRun::isBehindRebuild);
        if (isBlocking && risk.lastBlockingMicros > 0) {
            risk.blockingSeconds += (nowMicros - risk.lastBlockingMicros) / 1e6;
        }
        risk.lastBlockingMicros = isBlocking ? nowMicros : 0;
    }

    /** Returns the time until the first runs or the current rebuilds of {@code consumer} end. */
    private static double estimateReadSeconds(StageRun stage, StageRun consumer, CostModel model) {
        if (consumer.isCompleted()) {
            return consumer.keepsInputs()
                    ? model.remainingSeconds()
                    : consumer.hasPendingWork()
                            ? model.estimateLevelSeconds(consumer)
                                    + stage.risk.singleLoss.delaySeconds
                                    + model.estimateWorkSeconds(consumer)
                                            * consumer.lineage.missingIndexes.cardinality()
                                            / consumer.partitions.size()
                            : 0;
        }
        if (consumer.results.count > 0) {
            return CostModel.LEVEL_OVERHEAD_SECONDS
                    + (1 - consumer.results.getFinishedFraction())
                            * model.estimateWorkSeconds(consumer);
        }
        // The stages that read a long stage tend to be long too.
        double workSeconds = StageSize.estimateSize(stage).slotSeconds() / model.slotCount();
        double stageSeconds =
                Math.clamp(
                        workSeconds,
                        model.meanStageSeconds(),
                        MAX_STAGE_LENGTH_FACTOR * model.meanStageSeconds());
        if (stage.job.deferral.isDeferred(consumer)) {
            return model.remainingSeconds();
        }
        // A stage that has been in use for long is likely to stay in use about as long again.
        double ageSeconds =
                stage.isCompleted() ? (model.nowMicros() - stage.progress.endMicros) / 1e6 : 0;
        return Math.max(
                Math.max(workSeconds, ageSeconds),
                stageSeconds * countPendingLevels(stage, consumer));
    }

    /**
     * Returns the length of the longest chain of incomplete stages that ends in {@code consumer}.
     */
    private static int countPendingLevels(StageRun stage, StageRun consumer) {
        int levelCount = 1;
        List<StageRun> level = List.of(consumer);
        while (levelCount < Math.min(MAX_LEVEL_COUNT, stage.depth - consumer.depth)) {
            level =
                    level.stream()
                            .flatMap(other -> other.inputs.stream())
                            .filter(
                                    input ->
                                            input != stage
                                                    && !input.isCompleted()
                                                    && !input.isUnused())
                            .distinct()
                            .toList();
            if (level.isEmpty()) {
                break;
            }
            levelCount++;
        }
        return levelCount;
    }

    /**
     * Returns the exposure through losses of the output of {@code consumer}. Before that has a
     * protection, the next stage that survives is expected half as far ahead as the last one lies
     * behind, which makes such stages recur at Young's interval.
     */
    private static double estimateRebuildExposure(
            StageRun stage, StageRun consumer, Hazard hazard) {
        if (consumer.isSink()) {
            return 0;
        }
        HazardRisk risk = hazard.getRisk(consumer);
        return consumer.copies.chosenCount > 0
                ? risk.damageProbability * risk.exposureSeconds
                : findInputChainSeconds(stage, hazard) / 2;
    }

    static double findInputChainSeconds(StageRun stage, Hazard hazard) {
        double seconds = 0;
        for (StageRun input : stage.inputs) {
            seconds = Math.max(seconds, hazard.getRisk(input).chainSeconds);
        }
        return seconds;
    }

    /**
     * A stage of a branch is in use until the last branch ends if it is gathered, and otherwise for
     * about as long as its branch has run.
     */
    private static double estimateBranchSeconds(StageRun stage, CostModel model) {
        JobRun job = stage.job;
        long startMicros =
                Objects.requireNonNull(stage.branch).getStages().stream()
                        .filter(StageRun::isResolved)
                        .mapToLong(other -> other.progress.startMicros)
                        .min()
                        .orElseThrow();
        double ageSeconds = (model.nowMicros() - startMicros) / 1e6;
        // The first branches end before there is a forecast.
        double pendingSeconds =
                job.getElapsedSeconds(model.nowMicros())
                        * job.branches.getPendingCount()
                        / job.branches.getStartedBranches().size();
        return stage.isGathered()
                ? Math.max(ageSeconds + pendingSeconds, model.remainingSeconds())
                : ageSeconds;
    }
}
