package io.spotline.scheduler.policy;

import io.spotline.scheduler.estimate.CopyCostEstimator;
import io.spotline.scheduler.estimate.RevocationEstimator;
import io.spotline.scheduler.estimate.RevocationRates;
import io.spotline.scheduler.estimate.StoreBandwidthEstimator;
import io.spotline.scheduler.state.Fleet;
import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.Outbox;
import io.spotline.scheduler.state.StageRun;
import io.spotline.scheduler.transfer.CheckpointTransfers;
import io.spotline.scheduler.transfer.Replicator;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Feeds the policies with current estimates, whenever a job or the fleet has changed enough. */
public final class ProtectionPlanner {
    /** Older stages keep their last figures, so one evaluation is independent of lineage depth. */
    private static final int MAX_EVALUATED_STAGES = 64;

    private static final int RECENT_STAGE_COUNT = 8;
    private static final int EVALUATIONS_PER_JOB = 1000;

    /**
     * Before much of a job is done, its duration is assumed to be at most this multiple of its age.
     */
    private static final double MAX_DURATION_FACTOR = 5;

    private final Fleet fleet;
    private final RevocationEstimator estimator;
    private final StoreBandwidthEstimator bandwidth;
    private final CopyCostEstimator copyCosts;
    private final CopyPolicy copyPolicy;
    private final CheckpointPolicy checkpointPolicy;
    private final Outbox outbox;
    private long nextEvaluationMicros;
    private @Nullable RevocationRates rates;

    public ProtectionPlanner(
            Fleet fleet,
            RevocationEstimator estimator,
            StoreBandwidthEstimator bandwidth,
            CopyCostEstimator copyCosts,
            Replicator replicator,
            CheckpointTransfers transfers,
            Outbox outbox) {
        this.fleet = fleet;
        this.estimator = estimator;
        this.bandwidth = bandwidth;
        this.copyCosts = copyCosts;
        this.copyPolicy = new CopyPolicy(replicator);
        this.checkpointPolicy = new CheckpointPolicy(transfers);
        this.outbox = outbox;
    }

    public void requestEvaluation() {
        nextEvaluationMicros = 0;
    }

    public double getUnannouncedRate() {
        return rates == null ? 0 : rates.unannouncedRate();
    }

    /** Returns null before the first evaluation. */
    @Nullable RevocationRates getRates() {
        return rates;
    }

    public void evaluateIfDue(List<JobRun> jobs) {
        long nowMicros = outbox.getNowMicros();
        if (jobs.isEmpty() || nowMicros < nextEvaluationMicros || fleet.getWorkerCount() == 0) {
            return;
        }
        double longestJobSeconds =
                jobs.stream().mapToDouble(this::estimateJobSeconds).max().orElseThrow();
        nextEvaluationMicros =
                nowMicros + (long) Math.max(20_000, longestJobSeconds * 1e6 / EVALUATIONS_PER_JOB);
        estimator.observeFleet(nowMicros, longestJobSeconds);
        RevocationRates rates = estimator.estimateRates();
        this.rates = rates;
        double diskBudgetBytes =
                fleet.getWorkers().stream()
                                .mapToDouble(worker -> (double) worker.diskBudgetBytes)
                                .sum()
                        / jobs.size();
        for (JobRun job : jobs) {
            double jobSeconds = estimateJobSeconds(job);
            int levelCount = 1 + job.maxDepth;
            CostModel model =
                    new CostModel(
                            rates,
                            fleet.getWorkerCount(),
                            Math.max(1, fleet.getSlotCount() / jobs.size()),
                            copyCosts.estimateCost(),
                            bandwidth.getBytesPerSecond(),
                            jobSeconds / levelCount,
                            Math.max(
                                    jobSeconds - job.getElapsedSeconds(nowMicros),
                                    jobSeconds / levelCount),
                            estimator.getEarlierRun().predictStageEnds(job, nowMicros),
                            nowMicros);
            List<StageRun> stages = selectStages(job);
            copyPolicy.chooseCopyCounts(stages, model, diskBudgetBytes);
            checkpointPolicy.chooseCheckpoints(job, stages, model);
        }
    }

    private static List<StageRun> selectStages(JobRun job) {
        NavigableSet<StageRun> stages = new TreeSet<>(JobRun.STAGE_ORDER);
        job.retainedStages.descendingSet().stream()
                .limit(MAX_EVALUATED_STAGES)
                .forEach(stages::add);
        stages.addAll(job.frontierStages);
        return stages.stream().filter(stage -> stage.results.count > 0).toList();
    }

    /**
     * Follows the last run of the same plan, or extrapolates from the fraction of stages that are
     * done.
     */
    private double estimateJobSeconds(JobRun job) {
        double elapsedSeconds = Math.max(0.01, job.getElapsedSeconds(outbox.getNowMicros()));
        double[] stageEndSeconds =
                estimator.getEarlierRun().predictStageEnds(job, outbox.getNowMicros());
        if (stageEndSeconds.length > 0) {
            return elapsedSeconds + Arrays.stream(stageEndSeconds).max().orElseThrow();
        }
        double doneStageCount = job.completionMicros.size();
        for (StageRun stage : job.runningStages) {
            doneStageCount +=
                    stage.isCompleted()
                            ? 0
                            : (double) stage.results.count / stage.partitions.size();
        }
        double extrapolatedSeconds =
                elapsedSeconds * job.usedStageCount / Math.max(0.01, doneStageCount);
        if (job.completionMicros.size() > RECENT_STAGE_COUNT) {
            // Stages tend to shrink as a job reduces its data.
            long recentMicros =
                    outbox.getNowMicros()
                            - job.completionMicros.get(
                                    job.completionMicros.size() - 1 - RECENT_STAGE_COUNT);
            extrapolatedSeconds =
                    Math.min(
                            extrapolatedSeconds,
                            elapsedSeconds
                                    + (job.usedStageCount - doneStageCount)
                                            * recentMicros
                                            / 1e6
                                            / RECENT_STAGE_COUNT);
        }
        double earlierSeconds = estimator.getMeanJobSeconds();
        if (elapsedSeconds < 1.5 * earlierSeconds) {
            // Stages differ widely in length, so earlier jobs are the better guide while this one
            // resembles them.
            return Math.min(extrapolatedSeconds, Math.max(earlierSeconds, 1.1 * elapsedSeconds));
        }
        double boundSeconds =
                MAX_DURATION_FACTOR * elapsedSeconds / Math.clamp(doneStageCount, 0.1, 1);
        return Math.min(extrapolatedSeconds, boundSeconds);
    }
}
