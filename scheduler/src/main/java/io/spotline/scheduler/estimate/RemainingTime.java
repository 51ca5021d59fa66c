package io.spotline.scheduler.estimate;

import io.spotline.protocol.message.FleetUsage;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.StageReport;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.Division;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The expected time until a job's end.
 *
 * @param inputSeconds the part in which source stages read the store
 * @param otherSeconds the rest
 */
public record RemainingTime(double inputSeconds, double otherSeconds) {
    public static final RemainingTime ZERO = new RemainingTime(0, 0);

    /** The input's size predicts a job's pace as well as this fraction of the job does. */
    static final double PRIOR_FRACTION = 0.1;

    /** A running task counts as at most this much done. */
    private static final double MAX_TASK_PROGRESS = 0.9;

    /** A running stage is expected to take at most this multiple of its work. */
    private static final double MAX_SLOWDOWN_FACTOR = 1.5;

    public double getSeconds() {
        return inputSeconds + otherSeconds;
    }

    public RemainingTime addBranches(BranchTimes branches) {
        return new RemainingTime(inputSeconds, otherSeconds + branches.remainingSeconds());
    }

    /**
     * Scales the unfinished part of {@code reference}, which has the same stages, by the pace. The
     * result omits the remaining time of {@code branches}.
     */
    public static RemainingTime scaleReference(
            JobRun job, JobReport reference, BranchTimes branches, long nowMicros) {
        double[] stageSeconds = StageTimes.attributeSeconds(reference);
        double[] cohortRatios = BranchTimes.computeCohortRatios(job, reference);
        // The time of the branches depends on the cache, so it shows only how the fleet has
        // changed.
        double branchPace =
                computeFleetFraction(reference.getFleetUsage())
                        / computeFleetFraction(job.counters.getFleetUsage());
        double doneSeconds = branches.elapsedSeconds() / branchPace;
        double inputSeconds = 0;
        double otherSeconds = 0;
        double sourceBytes = 0;
        double referenceSourceBytes = 0;
        for (StageRun stage : job.stages.getPlanStages()) {
            StageReport past = reference.getStages(stage.index);
            referenceSourceBytes += past.getSourceBytes();
            if (stage.plan.getIsTemplate()) {
                sourceBytes += past.getSourceBytes();
                continue;
            }
            double taskMicros = past.getComputeSeconds() * 1e6 / Math.max(1, past.getTaskCount());
            double progress = estimateProgress(stage, taskMicros, nowMicros);
            double seconds = cohortRatios[stage.index] * stageSeconds[stage.index];
            doneSeconds += progress * seconds;
            inputSeconds += stage.sourceBytes > 0 ? (1 - progress) * seconds : 0;
            otherSeconds += stage.sourceBytes > 0 ? 0 : (1 - progress) * seconds;
            sourceBytes += (double) stage.sourceBytes;
        }
        double totalSeconds =
                doneSeconds + inputSeconds + otherSeconds + branches.remainingSeconds();
        double priorSeconds = Math.max(1e-3, PRIOR_FRACTION * totalSeconds);
        double sizeRatio = referenceSourceBytes > 0 ? sourceBytes / referenceSourceBytes : 1;
        double pace =
                (job.getElapsedSeconds(nowMicros) + priorSeconds * sizeRatio)
                        / (doneSeconds + priorSeconds);
        return new RemainingTime(pace * inputSeconds, pace * otherSeconds);
    }

    /** Returns the mean part of its usable workers that a job has had; 1 without autoscaling. */
    public static double computeFleetFraction(FleetUsage usage) {
        return (1 + usage.getFullSpeedInputSeconds() + usage.getFullSpeedOtherSeconds())
                / (1 + usage.getInputSeconds() + usage.getOtherSeconds());
    }

    /**
     * Assumes that a stage continues at its own rate, and that a stage without results takes as
     * long as the others of its class, without their waits for the store. Requires a finished task.
     *
     * @param networkSecondsPerByte the time of the fleet for each stored byte of a shuffle
     */
    public static RemainingTime extrapolateProgress(
            JobRun job, int slotCount, double networkSecondsPerByte, long nowMicros) {
        List<StageRun> stages =
                job.stages.getPlanStages().stream()
                        .filter(stage -> stage.results.count > 0)
                        .toList();
        double[] stageSeconds = StageTimes.attributeSeconds(stages, nowMicros);
        double inputSeconds = 0;
        double otherSeconds = 0;
        StageClasses classes = new StageClasses(job);
        for (int index = 0; index < stages.size(); index++) {
            StageRun stage = stages.get(index);
            double progress = estimateProgress(stage, 0, nowMicros);
            double totalSeconds = stageSeconds[index] / progress;
            if (!stage.isCompleted() && !stage.usesStore()) {
                // A stage that has waited for a rebuild does not continue at that rate.
                double workSeconds =
                        stage.results.getMeanTaskMicros()
                                        / 1e6
                                        * stage.partitions.size()
                                        / slotCount
                                + networkSecondsPerByte * stage.inputEdges.estimateShuffleBytes();
                totalSeconds =
                        Math.min(
                                totalSeconds,
                                MAX_SLOWDOWN_FACTOR * workSeconds
                                        + stage.results.maxTaskMicros / 1e6);
            }
            double seconds = (1 - progress) * totalSeconds;
            if (stage.sourceBytes > 0) {
                inputSeconds += seconds;
                double cpuSeconds =
                        (1 - stage.counters.storeWaitFraction) * stage.results.computeMicros / 1e6;
                classes.addSample(
                        stage,
                        cpuSeconds / Math.min(slotCount, stage.partitions.size()),
                        stage.results.getFinishedFraction());
            } else {
                otherSeconds += seconds;
                classes.addSample(stage, progress * totalSeconds, progress);
            }
        }
        otherSeconds += classes.estimateUnstartedSeconds(networkSecondsPerByte);
        return new RemainingTime(inputSeconds, otherSeconds);
    }

    /** Uses {@code defaultTaskMicros} for running tasks until one has finished. */
    private static double estimateProgress(
            StageRun stage, double defaultTaskMicros, long nowMicros) {
        double taskMicros =
                stage.results.count > 0 ? stage.results.getMeanTaskMicros() : defaultTaskMicros;
        if (stage.isCompleted() || !stage.isResolved() || taskMicros == 0) {
            return stage.results.getFinishedFraction();
        }
        double taskCount = stage.results.count;
        Map<Task, Long> microsByTask = new LinkedHashMap<>();
        for (Attempt attempt : stage.attempts) {
            if (attempt.hasStarted && !attempt.task.partition.hasResult) {
                microsByTask.merge(attempt.task, attempt.getSlotMicros(nowMicros), Long::sum);
            }
        }
        for (Map.Entry<Task, Long> entry : microsByTask.entrySet()) {
            Division division = entry.getKey().division;
            long pieceMicros =
                    division == null
                            ? 0
                            : division.getPieces().stream()
                                    .mapToLong(piece -> piece.computeMicros)
                                    .sum();
            taskCount += Math.min(MAX_TASK_PROGRESS, (entry.getValue() + pieceMicros) / taskMicros);
        }
        return Math.min(1, taskCount / stage.partitions.size());
    }
}
