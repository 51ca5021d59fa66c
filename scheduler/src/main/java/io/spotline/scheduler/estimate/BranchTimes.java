package io.spotline.scheduler.estimate;

import io.spotline.protocol.message.BranchCounts;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.StageReport;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.BranchRun;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.ScatterRun;
import io.spotline.scheduler.model.StageRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a job's wall time that belongs to its branches. The cache makes the number of
 * computed branches vary between runs, so an earlier job supplies only a prior for their cost.
 *
 * @param isKnown false if a scatter has unfinished branches, and no measured one in either job
 */
public record BranchTimes(double elapsedSeconds, double remainingSeconds, boolean isKnown) {
    /** Branches that have been measured: their size, slot time and wall time. */
    private record Sample(double weight, double computeSeconds, double wallSeconds) {
        static final Sample EMPTY = new Sample(0, 0, 0);

        /** Returns the part of this sample that counts beside branches of {@code totalWeight}. */
        Sample scaleToPrior(double totalWeight) {
            double factor =
                    RemainingTime.PRIOR_FRACTION * Math.min(1, totalWeight / Math.max(1, weight));
            return new Sample(factor * weight, factor * computeSeconds, factor * wallSeconds);
        }
    }

    /**
     * Assumes that the other branches cost as much per byte as the measured ones, and keep as many
     * slots busy.
     */
    public static BranchTimes estimateTimes(
            JobRun job, @Nullable JobReport reference, long nowMicros) {
        List<ScatterRun> scatters = job.branches.getScatters();
        if (scatters.isEmpty()) {
            return new BranchTimes(0, 0, true);
        }
        double[] runningSeconds = measureRunningSeconds(job, nowMicros);
        List<StageTimes.Interval> intervals = new ArrayList<>();
        for (int index = 0; index < scatters.size(); index++) {
            ScatterRun scatter = scatters.get(index);
            intervals.add(
                    new StageTimes.Interval(
                            job.getElapsedSeconds(Math.min(nowMicros, scatter.getStartMicros())),
                            job.getElapsedSeconds(
                                    scatter.hasEnded() ? scatter.getEndMicros() : nowMicros),
                            scatter.getCompletedComputeMicros() / 1e6 + runningSeconds[index]));
        }
        job.stages.getPlanStages().stream()
                .filter(stage -> stage.results.count > 0 || !stage.attempts.isEmpty())
                .map(
                        stage ->
                                StageTimes.createInterval(
                                        stage, measureSlotSeconds(stage, nowMicros), nowMicros))
                .forEach(intervals::add);
        double[] wallSeconds = StageTimes.attributeSeconds(intervals);
        double[] referenceSeconds =
                reference == null ? new double[0] : StageTimes.attributeSeconds(reference);
        double elapsedSeconds = 0;
        double remainingSeconds = 0;
        boolean isKnown = true;
        for (int index = 0; index < scatters.size(); index++) {
            ScatterRun scatter = scatters.get(index);
            elapsedSeconds += wallSeconds[index];
            double unfinishedWeight =
                    scatter.weighRunningBranches() + scatter.weighPendingBranches();
            Sample prior =
                    reference == null
                            ? Sample.EMPTY
                            : readSample(scatter, reference, referenceSeconds)
                                    .scaleToPrior(
                                            scatter.weighCompletedBranches() + unfinishedWeight);
            double measuredWeight = scatter.weighCompletedBranches() + prior.weight();
            if (measuredWeight == 0) {
                isKnown &= unfinishedWeight == 0;
                continue;
            }
            double secondsPerWeight =
                    (scatter.getCompletedComputeMicros() / 1e6 + prior.computeSeconds())
                            / measuredWeight;
            double computeSeconds =
                    secondsPerWeight * scatter.weighPendingBranches()
                            + Math.max(
                                    0,
                                    secondsPerWeight * scatter.weighRunningBranches()
                                            - runningSeconds[index]);
            remainingSeconds +=
                    computeSeconds
                            * (wallSeconds[index] + prior.wallSeconds())
                            / Math.max(
                                    1e-6,
                                    intervals.get(index).computeSeconds() + prior.computeSeconds());
        }
        return new BranchTimes(elapsedSeconds, remainingSeconds, isKnown);
    }

    /** Returns the slot time so far of the running branches, by scatter. */
    private static double[] measureRunningSeconds(JobRun job, long nowMicros) {
        List<ScatterRun> scatters = job.branches.getScatters();
        double[] seconds = new double[scatters.size()];
        for (BranchRun branch : job.branches.getRunningBranches()) {
            seconds[scatters.indexOf(branch.scatter)] +=
                    branch.getStages().stream()
                            .mapToDouble(stage -> measureSlotSeconds(stage, nowMicros))
                            .sum();
        }
        return seconds;
    }

    /** Includes the attempts that are running. */
    private static double measureSlotSeconds(StageRun stage, long nowMicros) {
        double micros = (double) stage.results.computeMicros;
        for (Attempt attempt : stage.attempts) {
            if (!attempt.task.partition.hasResult) {
                micros += (double) stage.demand.coreCount() * attempt.getSlotMicros(nowMicros);
            }
        }
        return micros / 1e6;
    }

    private static Sample readSample(
            ScatterRun scatter, JobReport reference, double[] stageSeconds) {
        double sourceBytes = 0;
        double computeSeconds = 0;
        double wallSeconds = 0;
        int computedCount = 0;
        for (StageRun stage : scatter.templateStages) {
            StageReport past = reference.getStages(stage.index);
            BranchCounts counts = past.getBranchCounts();
            sourceBytes += past.getSourceBytes();
            computeSeconds += past.getComputeSeconds();
            wallSeconds += stageSeconds[stage.index];
            computedCount =
                    Math.max(computedCount, counts.getCompletedCount() - counts.getCachedCount());
        }
        return new Sample(
                ScatterRun.weighBranches(sourceBytes, computedCount), computeSeconds, wallSeconds);
    }

    /**
     * Returns for each stage of the plan by which factor more branches lead to it than in {@code
     * reference}.
     */
    static double[] computeCohortRatios(JobRun job, JobReport reference) {
        List<StageRun> stages = job.stages.getPlanStages();
        double[] ratios = new double[stages.size()];
        for (StageRun stage : stages) {
            if (stage.plan.hasGather()) {
                ScatterRun scatter =
                        job.branches.getScatters().get(stage.plan.getGather().getScatterIndex());
                int pastCount =
                        scatter.templateStages.stream()
                                .mapToInt(
                                        template ->
                                                reference
                                                        .getStages(template.index)
                                                        .getBranchCounts()
                                                        .getCompletedCount())
                                .max()
                                .orElse(0);
                ratios[stage.index] =
                        pastCount == 0 ? 0 : (double) scatter.getBranchCount() / pastCount;
            } else if (!stage.plan.getIsTemplate()) {
                ratios[stage.index] =
                        stage.plan.getInputsList().stream()
                                .mapToDouble(input -> ratios[input.getStageIndex()])
                                .max()
                                .orElse(0);
            }
        }
        return Arrays.stream(ratios).map(ratio -> ratio > 0 ? ratio : 1).toArray();
    }
}
