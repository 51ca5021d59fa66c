package io.spotline.scheduler.estimate;

import io.spotline.protocol.message.JobReport;
import io.spotline.scheduler.model.StageRun;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Attributes a job's wall time to its stages, which can overlap. */
final class StageTimes {
    /** The period in which a stage ran, and the slot time that it used. */
    record Interval(double startSeconds, double endSeconds, double computeSeconds) {
        private double getSlotCount() {
            return endSeconds > startSeconds
                    ? Math.max(1e-3, computeSeconds / (endSeconds - startSeconds))
                    : 0;
        }
    }

    private StageTimes() {}

    /** Divides each moment among the stages that ran in it, by their mean number of busy slots. */
    static double[] attributeSeconds(List<Interval> intervals) {
        TreeMap<Double, Double> slotChangesByTime = new TreeMap<>();
        for (Interval interval : intervals) {
            slotChangesByTime.merge(interval.startSeconds(), interval.getSlotCount(), Double::sum);
            slotChangesByTime.merge(interval.endSeconds(), -interval.getSlotCount(), Double::sum);
        }
        // The integral of 1 / slotCount up to each time.
        Map<Double, Double> integralsByTime = new TreeMap<>();
        double integral = 0;
        double slotCount = 0;
        double previousSeconds = 0;
        for (Map.Entry<Double, Double> change : slotChangesByTime.entrySet()) {
            integral += slotCount > 1e-6 ? (change.getKey() - previousSeconds) / slotCount : 0;
            integralsByTime.put(change.getKey(), integral);
            previousSeconds = change.getKey();
            slotCount += change.getValue();
        }
        return intervals.stream()
                .mapToDouble(
                        interval ->
                                interval.getSlotCount()
                                        * (integralsByTime.getOrDefault(interval.endSeconds(), 0.0)
                                                - integralsByTime.getOrDefault(
                                                        interval.startSeconds(), 0.0)))
                .toArray();
    }

    /** Attributes the time of a completed job to its stages. */
    static double[] attributeSeconds(JobReport report) {
        return attributeSeconds(
                report.getStagesList().stream()
                        .map(
                                stage ->
                                        new Interval(
                                                stage.getStartSeconds(),
                                                stage.getEndSeconds(),
                                                stage.getComputeSeconds()))
                        .toList());
    }

    /** Attributes the time so far of a job to its {@code stages}. */
    static double[] attributeSeconds(List<StageRun> stages, long nowMicros) {
        return attributeSeconds(
                stages.stream()
                        .map(
                                stage ->
                                        createInterval(
                                                stage,
                                                stage.results.computeMicros / 1e6,
                                                nowMicros))
                        .toList());
    }

    static Interval createInterval(StageRun stage, double computeSeconds, long nowMicros) {
        return new Interval(
                stage.job.getElapsedSeconds(stage.progress.startMicros),
                stage.job.getElapsedSeconds(
                        stage.isCompleted() ? stage.progress.endMicros : nowMicros),
                computeSeconds);
    }
}
