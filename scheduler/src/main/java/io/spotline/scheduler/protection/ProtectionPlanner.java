package io.spotline.scheduler.protection;

import io.spotline.scheduler.estimate.CopyCostEstimator;
import io.spotline.scheduler.estimate.RevocationEstimator;
import io.spotline.scheduler.estimate.RevocationRates;
import io.spotline.scheduler.estimate.StoreBandwidthEstimator;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.transfer.CheckpointTransfers;
import io.spotline.scheduler.transfer.Replicator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Feeds the policies with current estimates, whenever a job or the fleet has changed enough. */
public final class ProtectionPlanner {
    /** Older stages keep their last figures, so one evaluation is independent of lineage depth. */
    private static final int MAX_EVALUATED_STAGES = 64;

    private static final int EVALUATIONS_PER_JOB = 1000;
    private static final long MIN_INTERVAL_MICROS = 20_000;

    /** Before its first forecast, a job is assumed to take this multiple of its age. */
    private static final double UNKNOWN_DURATION_FACTOR = 5;

    private final Fleet fleet;
    private final RevocationEstimator estimator;
    private final StoreBandwidthEstimator bandwidth;
    private final CopyCostEstimator copyCosts;
    private final Replicator replicator;
    private final CopyPolicy copyPolicy;
    private final CheckpointPolicy checkpointPolicy;
    private final BranchPolicy branchPolicy;
    private final Outbox outbox;

    /** The stages of branches that {@link #branchPolicy} has yet to judge. */
    private final Set<StageRun> changedBranchStages = new LinkedHashSet<>();

    private long nextEvaluationMicros;

    /** Each stage requests two evaluations, so those of a large plan keep the minimum interval. */
    private long earliestEvaluationMicros;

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
        this.replicator = replicator;
        this.copyPolicy = new CopyPolicy(replicator);
        this.checkpointPolicy = new CheckpointPolicy(transfers);
        this.branchPolicy = new BranchPolicy(replicator, transfers);
        this.outbox = outbox;
    }

    public void requestEvaluation() {
        nextEvaluationMicros = earliestEvaluationMicros;
    }

    /** Call after the first result of {@code stage}, its completion and its checkpoint. */
    public void requestEvaluation(StageRun stage) {
        if (stage.branch != null) {
            changedBranchStages.add(stage);
        }
        // The stages of branches are judged one by one, and need only recent rates.
        if (stage.branch == null || rates == null) {
            requestEvaluation();
        }
    }

    public double getUnannouncedRate() {
        return rates == null ? 0 : rates.unannouncedRate();
    }

    /** Returns null before the first evaluation. */
    @Nullable RevocationRates getRates() {
        return rates;
    }

    public void evaluateIfDue(List<JobRun> jobs) {
        evaluatePlansIfDue(jobs);
        if (rates == null || changedBranchStages.isEmpty() || fleet.getWorkerCount() == 0) {
            return;
        }
        for (JobRun job : jobs) {
            CostModel model = createModel(job, rates, jobs.size());
            double diskBudgetBytes = fleet.sumDiskBudgetBytes() / jobs.size();
            changedBranchStages.stream()
                    .filter(stage -> stage.job == job)
                    .forEach(stage -> branchPolicy.protectStage(stage, model, diskBudgetBytes));
        }
        changedBranchStages.removeIf(stage -> stage.job.isEnding || jobs.contains(stage.job));
    }

    private void evaluatePlansIfDue(List<JobRun> jobs) {
        long nowMicros = outbox.getNowMicros();
        if (jobs.isEmpty() || nowMicros < nextEvaluationMicros || fleet.getWorkerCount() == 0) {
            return;
        }
        double longestJobSeconds =
                jobs.stream().mapToDouble(this::estimateJobSeconds).max().orElseThrow();
        nextEvaluationMicros =
                nowMicros
                        + (long)
                                Math.max(
                                        MIN_INTERVAL_MICROS,
                                        longestJobSeconds * 1e6 / EVALUATIONS_PER_JOB);
        estimator.observeFleet(nowMicros, longestJobSeconds);
        RevocationRates rates = estimator.estimateRates();
        this.rates = rates;
        double diskBudgetBytes =
                fleet.getWorkers().stream()
                                .mapToDouble(worker -> (double) worker.diskBudgetBytes)
                                .sum()
                        / jobs.size();
        for (JobRun job : jobs) {
            CostModel model = createModel(job, rates, jobs.size());
            List<StageRun> stages = selectStages(job);
            if (stages.size() >= MAX_EVALUATED_STAGES) {
                earliestEvaluationMicros = nowMicros + MIN_INTERVAL_MICROS;
            }
            copyPolicy.chooseCopyCounts(stages, model, diskBudgetBytes);
            checkpointPolicy.chooseCheckpoints(job, stages, model);
        }
    }

    private CostModel createModel(JobRun job, RevocationRates rates, int jobCount) {
        long nowMicros = outbox.getNowMicros();
        double jobSeconds = estimateJobSeconds(job);
        int levelCount = 1 + job.maxDepth;
        return new CostModel(
                PolicyParameters.DEFAULT,
                rates,
                fleet.getWorkerCount(),
                Math.max(1, fleet.getSlotCount() / jobCount),
                copyCosts.estimateCost(),
                (double) replicator.getBacklogBytes(),
                bandwidth.getBytesPerSecond(),
                jobSeconds / levelCount,
                Math.max(jobSeconds - job.getElapsedSeconds(nowMicros), jobSeconds / levelCount),
                nowMicros);
    }

    /** Returns the newest stages, and as many of the other stages in use, which take turns. */
    private static List<StageRun> selectStages(JobRun job) {
        if (!job.branches.getScatters().isEmpty()) {
            // The two sets would have thousands of stages of branches.
            return job.stages.getPlanStages().stream()
                    .filter(stage -> stage.results.count > 0 && stage.isRetained())
                    .toList();
        }
        NavigableSet<StageRun> stages = new TreeSet<>(JobRun.STAGE_ORDER);
        job.retainedStages.descendingSet().stream()
                .limit(MAX_EVALUATED_STAGES)
                .forEach(stages::add);
        StageRun stage = job.lastEvaluatedStage;
        for (int count = Math.min(MAX_EVALUATED_STAGES, job.frontierStages.size());
                count > 0;
                count--) {
            stage = stage == null ? null : job.frontierStages.higher(stage);
            stage = stage == null ? job.frontierStages.first() : stage;
            stages.add(stage);
        }
        job.lastEvaluatedStage = stage;
        return stages.stream().filter(selected -> selected.results.count > 0).toList();
    }

    private double estimateJobSeconds(JobRun job) {
        double elapsedSeconds = Math.max(0.01, job.getElapsedSeconds(outbox.getNowMicros()));
        return job.counters.hasForecast()
                ? Math.max(elapsedSeconds, job.counters.getForecast().getWallSeconds())
                : UNKNOWN_DURATION_FACTOR * elapsedSeconds;
    }
}
