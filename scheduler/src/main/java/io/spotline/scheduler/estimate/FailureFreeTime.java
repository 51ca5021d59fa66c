package io.spotline.scheduler.estimate;

import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.TimelineSample;
import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.StageRun;
import java.util.List;

/** Estimates what a job would have been billed without failures and without copies. */
public final class FailureFreeTime {
    /** Slots idle for about this fraction of a mean task at the end of a stage. */
    private static final double TAIL_TASK_FRACTION = 0.7;

    private FailureFreeTime() {}

    /**
     * Returns that bill as a fraction of the worker time so far. After a revocation, a stage counts
     * with the time that its useful work needs, so waits for rebuilds are not part of it.
     */
    public static double estimateBilledFraction(
            JobRun job, double copySecondsPerByte, long nowMicros) {
        JobReport.Builder counters = job.counters;
        double elapsedSeconds = job.getElapsedSeconds(nowMicros);
        double slotSeconds = counters.getBilledSlotSeconds();
        if (slotSeconds == 0 || job.usefulMicros == 0) {
            return 1;
        }
        // Copies take their CPU time evenly from busy and from idle slots.
        double speedFactor =
                1 - Math.min(0.5, counters.getCopiedBytes() * copySecondsPerByte / slotSeconds);
        if (counters.getRevocationCount() + counters.getRebuiltPartitionCount() == 0) {
            return speedFactor;
        }
        double slotsPerWorker = slotSeconds / counters.getBilledWorkerSeconds();
        double slotCount =
                Math.max(
                        slotSeconds / elapsedSeconds,
                        counters.getReleasedWorkerCount() > 0
                                ? 0
                                : slotsPerWorker * findPeakWorkerCount(job));
        List<StageRun> stages =
                job.stages.stream().filter(stage -> stage.results.count > 0).toList();
        double[] attributedSeconds = StageTimes.attributeSeconds(job, stages, nowMicros);
        double failureFreeSeconds = 0;
        for (int index = 0; index < stages.size(); index++) {
            StageRun stage = stages.get(index);
            double durationSeconds =
                    ((stage.isCompleted() ? stage.progress.endMicros : nowMicros)
                                    - stage.progress.startMicros)
                            / 1e6;
            double soleFraction = attributedSeconds[index] / Math.max(1e-6, durationSeconds);
            double workSeconds = stage.results.computeMicros / 1e6 / slotCount;
            double tailSeconds =
                    Math.max(
                            TAIL_TASK_FRACTION * stage.results.getMeanTaskMicros() / 1e6,
                            stage.results.maxTaskMicros / 1e6 - workSeconds);
            failureFreeSeconds +=
                    Math.min(
                            attributedSeconds[index],
                            speedFactor * (workSeconds + soleFraction * tailSeconds));
        }
        return Math.min(1, failureFreeSeconds * slotCount / slotSeconds);
    }

    public static int findPeakWorkerCount(JobRun job) {
        return job.history.getTimelineList().stream()
                .mapToInt(TimelineSample::getWorkerCount)
                .max()
                .orElse(0);
    }
}
