package io.spotline.scheduler.protection;

import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.accounting.Accountant;
import io.spotline.scheduler.estimate.CopyCostEstimator;
import io.spotline.scheduler.estimate.RevocationEstimator;
import io.spotline.scheduler.estimate.RevocationRates;
import io.spotline.scheduler.estimate.StoreBandwidthEstimator;
import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobListener;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.StageRun;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Runs the policy with current estimates, whenever a job or the fleet has changed enough. */
public final class ProtectionPlanner implements JobListener {
    /** Older stages keep their last figures, so one evaluation is independent of lineage depth. */
    private static final int MAX_EVALUATED_STAGES = 64;

    private static final int EVALUATIONS_PER_JOB = 1000;
    private static final long MIN_INTERVAL_MICROS = 20_000;

    /** Before its first forecast, a job is assumed to take this multiple of its age. */
    private static final double UNKNOWN_DURATION_FACTOR = 5;

    /**
     * One burst can cost a whole stage. A second rebuild of it shows that the job loses everything
     * more often than the statistics say.
     */
    private static final int REPEATED_REBUILD_COUNT = 2;

    /** No calm history rules out a loss of all workers, so cheap checkpoints are always saved. */
    private static final double MAX_JOBS_PER_TOTAL_LOSS = 30;

    /**
     * The rate at which a job has lost all of its progress, which applies until {@code endMicros}.
     */
    private record TotalLosses(double rate, long endMicros) {}

    private record Choice(StageCosts costs, Protection protection) {}

    private final Fleet fleet;
    private final RevocationEstimator estimator;
    private final StoreBandwidthEstimator bandwidth;
    private final CopyCostEstimator copyCosts;
    private final Accountant accountant;
    private final ProtectionReconciler reconciler;
    private final Outbox outbox;

    /** The stages that have started, and the stages of branches that have changed. */
    private final Set<StageRun> changedStages = new LinkedHashSet<>();

    private final Map<JobRun, TotalLosses> totalLossesByJob = new HashMap<>();
    private final Map<JobRun, CostModel> modelsByJob = new HashMap<>();

    private long nextEvaluationMicros;

    /** Each stage requests two evaluations, so those of a large plan keep the minimum interval. */
    private long earliestEvaluationMicros;

    private @Nullable RevocationRates rates;

    public ProtectionPlanner(
            Fleet fleet,
            RevocationEstimator estimator,
            StoreBandwidthEstimator bandwidth,
            CopyCostEstimator copyCosts,
            Accountant accountant,
            ProtectionReconciler reconciler,
            Outbox outbox) {
        this.fleet = fleet;
        this.estimator = estimator;
        this.bandwidth = bandwidth;
        this.copyCosts = copyCosts;
        this.accountant = accountant;
        this.reconciler = reconciler;
        this.outbox = outbox;
    }

    @Override
    public void addJob(JobRun job) {
        requestEvaluation();
    }

    @Override
    public void removeJob(JobRun job) {
        changedStages.removeIf(stage -> stage.job == job);
        totalLossesByJob.remove(job);
        modelsByJob.remove(job);
    }

    /** Call when {@code stage} has been resolved. Its layout is chosen before its first lease. */
    public void addStage(StageRun stage) {
        if (stage.isResolved()) {
            changedStages.add(stage);
        }
    }

    public void requestEvaluation() {
        nextEvaluationMicros = earliestEvaluationMicros;
    }

    /** Call after the first result of {@code stage}, its completion and its checkpoint. */
    public void requestEvaluation(StageRun stage) {
        if (stage.branch != null) {
            changedStages.add(stage);
        }
        // The stages of branches are judged one by one, and need only recent rates.
        if (stage.branch == null || rates == null) {
            requestEvaluation();
        }
    }

    public double getUnannouncedRate() {
        return rates == null ? 0 : rates.unannouncedRate();
    }

    /** Returns the latest prices and hazards of {@code job}; null before its first evaluation. */
    @Nullable CostModel findModel(JobRun job) {
        return modelsByJob.get(job);
    }

    public void evaluateIfDue(List<JobRun> jobs) {
        long nowMicros = outbox.getNowMicros();
        if (jobs.isEmpty() || fleet.getWorkerCount() == 0) {
            return;
        }
        boolean isDue = nowMicros >= nextEvaluationMicros;
        if (isDue) {
            double jobSeconds =
                    jobs.stream().mapToDouble(this::estimateJobSeconds).max().orElseThrow();
            nextEvaluationMicros =
                    nowMicros
                            + (long)
                                    Math.max(
                                            MIN_INTERVAL_MICROS,
                                            jobSeconds * 1e6 / EVALUATIONS_PER_JOB);
            estimator.observeFleet(nowMicros, jobSeconds);
            rates = estimator.estimateRates();
            bandwidth.setLargestStageBytes(
                    jobs.stream()
                            .flatMap(job -> job.stages.getPlanStages().stream())
                            .filter(stage -> stage.results.count > 0)
                            .mapToDouble(stage -> stage.results.estimateStoredBytes())
                            .max()
                            .orElse(0));
        }
        if (rates == null || (!isDue && changedStages.isEmpty())) {
            return;
        }
        for (JobRun job : jobs) {
            CostModel model = createModel(job, rates, jobs.size());
            modelsByJob.put(job, model);
            if (isDue) {
                evaluatePlan(job, model);
            }
            changedStages.stream()
                    .filter(stage -> stage.job == job)
                    .forEach(stage -> evaluateStage(stage, model));
        }
        changedStages.removeIf(stage -> jobs.contains(stage.job));
    }

    /** Updates the exposures from the sinks backward, and then the choices from the sources. */
    private void evaluatePlan(JobRun job, CostModel model) {
        List<StageRun> stages = selectStages(job);
        if (stages.size() >= MAX_EVALUATED_STAGES) {
            earliestEvaluationMicros = model.nowMicros() + MIN_INTERVAL_MICROS;
        }
        observeTotalLosses(job, stages, model);
        stages.reversed().forEach(stage -> Exposures.updateExposures(stage, model));
        // While a checkpoint waits for its own rebuild, the rebuilt stages behind it can be saved.
        boolean isStoreFree =
                reconciler.listPendingCheckpoints(job).stream()
                        .allMatch(
                                stage ->
                                        totalLossesByJob.containsKey(job)
                                                && !stage.lineage.missingIndexes.isEmpty());
        List<Choice> unsavedChoices = new ArrayList<>();
        for (StageRun stage : stages) {
            Choice choice = protectStage(stage, model, isStoreFree);
            if (stage.isCompleted() && stage.checkpoint.state == CheckpointState.NONE) {
                unsavedChoices.add(choice);
            }
        }
        selectCheckpoints(job, unsavedChoices, model)
                .forEach(choice -> reconciler.startCheckpoint(choice.costs(), choice.protection()));
        if (choosesCheckpoints(job)) {
            for (StageRun stage : reconciler.listPendingCheckpoints(job)) {
                String reason = StoreBudget.findSuspensionReason(stage, model);
                if (!reason.isEmpty()) {
                    reconciler.suspendCheckpoint(new StageCosts(stage, model), reason);
                }
            }
        }
    }

    private static boolean choosesCheckpoints(JobRun job) {
        return job.policy.makesCopies() || job.policy == PolicyKind.CHECKPOINT_ONLY;
    }

    private Choice protectStage(StageRun stage, CostModel model, boolean isStoreFree) {
        StageCosts costs = new StageCosts(stage, model);
        Protection protection =
                ProtectionPolicy.chooseProtection(
                        costs,
                        isStoreFree
                                && choosesCheckpoints(stage.job)
                                && StoreBudget.admitsCheckpoint(costs));
        reconciler.applyCopies(costs, protection);
        costs.updateRisks(protection);
        return new Choice(costs, protection);
    }

    /**
     * Of the stages that should be saved, selects the one with the most protected work per byte.
     */
    private List<Choice> selectCheckpoints(JobRun job, List<Choice> choices, CostModel model) {
        if (job.policy == PolicyKind.CHECKPOINT_ALL) {
            return choices;
        }
        if (job.policy == PolicyKind.YOUNG_DALY) {
            List<Choice> frontier =
                    choices.stream().filter(choice -> choice.costs().stage.isFrontier()).toList();
            return reconciler.listPendingCheckpoints(job).isEmpty()
                            && StoreBudget.isAtYoungInterval(
                                    frontier.stream().map(choice -> choice.costs().stage).toList(),
                                    model)
                    ? frontier
                    : List.of();
        }
        return choices.stream()
                .filter(choice -> choice.protection().isSaved())
                .max(
                        Comparator.comparingDouble(
                                choice ->
                                        choice.costs().estimateUnsavedSeconds()
                                                / (1
                                                        + choice.costs().size.storedBytes()
                                                        - choice.costs()
                                                                .stage
                                                                .checkpoint
                                                                .uploadedBytes)))
                .stream()
                .toList();
    }

    /** Judges a stage that has just started, or a stage of a branch. */
    private void evaluateStage(StageRun stage, CostModel model) {
        if (stage.branch != null && stage.branch.isPostponed) {
            return;
        }
        if (stage.branch != null && stage.isCompleted() && stage.job.policy.isAdaptive()) {
            stage.inputs.stream()
                    .filter(input -> input.branch != null && !input.isFrontier())
                    .forEach(reconciler::stopRepairs);
        }
        if (!stage.isFrontier() || stage.isExcluded()) {
            return;
        }
        if (stage.results.count == 0) {
            Exposures.updateExposures(stage, model);
            StageCosts costs = new StageCosts(stage, model);
            reconciler.applyLayout(costs, ProtectionPolicy.chooseProtection(costs, false));
        } else if (stage.branch != null) {
            Exposures.updateExposures(stage, model);
            Choice choice = protectStage(stage, model, true);
            if ((choice.protection().isSaved() || stage.job.policy == PolicyKind.CHECKPOINT_ALL)
                    && stage.isCompleted()
                    && stage.checkpoint.state == CheckpointState.NONE) {
                reconciler.startCheckpoint(choice.costs(), choice.protection());
            }
        }
    }

    /** The work that is rebuilt repeatedly is what fits between two total losses. */
    private void observeTotalLosses(JobRun job, List<StageRun> stages, CostModel model) {
        double repeatedSeconds =
                stages.stream()
                        .filter(
                                stage ->
                                        stage.checkpoint.state == CheckpointState.NONE
                                                && stage.counters.rebuiltCount
                                                        >= REPEATED_REBUILD_COUNT
                                                                * stage.partitions.size())
                        .mapToDouble(model::estimateWorkSeconds)
                        .sum();
        if (repeatedSeconds > 0) {
            // The evidence counts for as long again as the job has run.
            long elapsedMicros = (long) (1e6 * job.getElapsedSeconds(model.nowMicros()));
            totalLossesByJob.put(
                    job,
                    new TotalLosses(
                            1 / Math.max(repeatedSeconds, model.meanStageSeconds()),
                            model.nowMicros() + elapsedMicros));
        }
        totalLossesByJob.values().removeIf(losses -> losses.endMicros() <= model.nowMicros());
    }

    private CostModel createModel(JobRun job, RevocationRates rates, int jobCount) {
        long nowMicros = outbox.getNowMicros();
        double jobSeconds = estimateJobSeconds(job);
        double meanStageSeconds = jobSeconds / (1 + job.maxDepth);
        TotalLosses totalLosses = totalLossesByJob.get(job);
        return new CostModel(
                new LossModel(
                        rates,
                        totalLosses == null
                                ? 1 / (MAX_JOBS_PER_TOTAL_LOSS * jobSeconds)
                                : totalLosses.rate(),
                        fleet.getWorkerCount()),
                Math.max(1, fleet.getSlotCount() / jobCount),
                copyCosts.estimateCost(),
                accountant.estimateZoneSecondsPerByte(),
                copyCosts.isMeasured(),
                (double) reconciler.getCopyBacklogBytes(),
                fleet.sumDiskBudgetBytes() / jobCount,
                bandwidth.getBytesPerSecond(),
                meanStageSeconds,
                Math.max(jobSeconds - job.getElapsedSeconds(nowMicros), meanStageSeconds),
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
