package io.spotline.scheduler.estimate;

import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.StageRun;
import java.util.Collections;
import java.util.List;

/**
 * When each stage ended in the last run of the same plan. Stages differ widely in length, so this
 * is the best guide to how long a stage will stay in use.
 */
public record EarlierRun(int planHash, List<Double> stageEndSeconds) {
    static final EarlierRun NONE = new EarlierRun(0, List.of());

    /** Keeps the statistics record small. */
    private static final int MAX_STAGE_COUNT = 256;

    /** The earlier run's pace weighs as much as this fraction of the current run. */
    private static final double PRIOR_FRACTION = 0.2;

    static EarlierRun describeJob(JobRun job) {
        return job.stages.size() > MAX_STAGE_COUNT
                ? NONE
                : new EarlierRun(
                        computePlanHash(job),
                        job.stages.stream()
                                .map(stage -> job.getElapsedSeconds(stage.progress.endMicros))
                                .toList());
    }

    private static int computePlanHash(JobRun job) {
        return job.stages.stream().map(stage -> stage.plan.getName()).toList().hashCode();
    }

    /** Returns the expected seconds from now to each stage's end; none if the plans differ. */
    public double[] predictStageEnds(JobRun job, long nowMicros) {
        if (job.stages.size() != stageEndSeconds.size() || computePlanHash(job) != planHash) {
            return new double[0];
        }
        double positionSeconds = 0;
        for (StageRun stage : job.stages) {
            if (stage.results.count > 0) {
                double startSeconds =
                        stage.inputs.stream()
                                .mapToDouble(input -> stageEndSeconds.get(input.index))
                                .max()
                                .orElse(0);
                positionSeconds =
                        Math.max(
                                positionSeconds,
                                startSeconds
                                        + stage.results.getFinishedFraction()
                                                * (stageEndSeconds.get(stage.index)
                                                        - startSeconds));
            }
        }
        double priorSeconds = 1e-3 + PRIOR_FRACTION * Collections.max(stageEndSeconds);
        double pace =
                (job.getElapsedSeconds(nowMicros) + priorSeconds)
                        / (positionSeconds + priorSeconds);
        double[] endSeconds = new double[stageEndSeconds.size()];
        for (int index = 0; index < endSeconds.length; index++) {
            endSeconds[index] = pace * Math.max(0, stageEndSeconds.get(index) - positionSeconds);
        }
        return endSeconds;
    }
}
