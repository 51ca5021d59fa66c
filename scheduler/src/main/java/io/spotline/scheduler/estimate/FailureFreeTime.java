package io.spotline.scheduler.estimate;

import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.TimeBreakdown;
import io.spotline.protocol.message.TimelineSample;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.StageRun;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Estimates what a job would have been billed without failures and without copies. */
public final class FailureFreeTime {
    /** Slots idle for about this fraction of a mean task at the end of an undivided stage. */
    private static final double TAIL_TASK_FRACTION = 0.6;

    /** On virtual machines, copies delayed tasks by 1.5 to 2.2 times their own CPU time. */
    private static final double MAX_DELAY_PER_COPY_CPU_TIME = 2.5;

    private static final double MIN_SECONDS = 1e-6;

    /** A fleet size counts once the fleet has had it for this fraction of the job's time. */
    private static final double MIN_SUSTAINED_FRACTION = 0.25;

    private FailureFreeTime() {}

    /**
     * Returns that bill as a fraction of the worker time so far. It is the slot time of the
     * accepted work and of other jobs, plus the idle time that this work would have left. All terms
     * cover the whole fleet, so the job's share of the fleet cancels out.
     */
    public static double estimateBilledFraction(
            JobRun job, double copySecondsPerByte, long nowMicros) {
        JobReport.Builder counters = job.counters;
        double fleetSeconds = counters.getFleetSlotSeconds();
        TimeBreakdown times = counters.getBreakdown().getTimes();
        if (fleetSeconds == 0 || job.usefulMicros == 0 || times.getEndSeconds() == 0) {
            return 1;
        }
        // Protection takes its time evenly from busy and from idle slots.
        double speedFactor = 1 - Math.min(0.5, estimateProtectionFraction(job, copySecondsPerByte));
        double usefulSeconds = sumUsefulSeconds(job, times, nowMicros);
        // Rebuilds, discarded attempts and waits for lost inputs take their part of the idle time.
        double occupiedSeconds =
                times.getComputingSeconds()
                        + times.getRebuildingSeconds()
                        + times.getOtherWorkSeconds()
                        + times.getLostInputSeconds();
        double usefulSlotCount =
                Math.min(
                        times.getSlotCount(),
                        usefulSeconds / Math.max(MIN_SECONDS, occupiedSeconds));
        double transferSeconds =
                usefulSlotCount
                        * (times.getFetchingSeconds()
                                + times.getOutputSeconds()
                                + times.getBarrierSeconds());
        // After losses, a stage mostly ends in a fetch because the holder was lost or was busy.
        double delayedFetchSeconds =
                Math.min(
                        times.getTailFetchingSeconds(),
                        times.getRebuildingSeconds()
                                + times.getLostInputSeconds()
                                + times.getAbsentSeconds());
        double slotCount =
                Math.max(1, findSustainedWorkerCount(job))
                        * counters.getBilledSlotSeconds()
                        / counters.getBilledWorkerSeconds();
        // Second attempts and missing workers can take the place of idle slots, but stalls cannot.
        double maxTailSeconds =
                times.getSlotCount()
                        * (times.getTailSeconds()
                                + times.getRebuildingSeconds()
                                + times.getDiscardedSeconds()
                                + times.getLostInputSeconds()
                                + Math.max(
                                        0, times.getAbsentSeconds() - times.getStalledSeconds()));
        double tailSeconds =
                Math.max(
                        usefulSlotCount * (times.getTailSeconds() - delayedFetchSeconds),
                        Math.min(
                                maxTailSeconds,
                                sumTailSeconds(job, slotCount, speedFactor, nowMicros)));
        double maxSeconds = Math.max(fleetSeconds, slotCount * times.getEndSeconds());
        return speedFactor
                * Math.min(maxSeconds, usefulSeconds + transferSeconds + tailSeconds)
                / fleetSeconds;
    }

    /** Returns the slot time of the attempts of all jobs, less what faults have added to it. */
    private static double sumUsefulSeconds(JobRun job, TimeBreakdown times, long nowMicros) {
        // Only the leader sees the latency of messages, and only workers the time without a leader.
        double attemptSeconds =
                Math.max(
                        job.estimateComputeSeconds(nowMicros),
                        times.getSlotCount()
                                * (times.getComputingSeconds() + times.getRebuildingSeconds()));
        double stalledReadSeconds =
                Math.min(
                        times.getSlotCount() * times.getStalledComputingSeconds(),
                        (job.usefulMicros - job.computeUsefulCpuMicros()) / 1e6);
        // A paused attempt can also be discarded later.
        return Math.max(
                        MIN_SECONDS,
                        attemptSeconds
                                - job.counters.getRecomputedSeconds()
                                + job.counters.getVerificationSeconds()
                                - stalledReadSeconds
                                - job.counters.getPausedSeconds())
                + Math.max(
                        0,
                        times.getSlotCount() * times.getOtherWorkSeconds()
                                - job.counters.getOtherRecomputedSeconds());
    }

    /**
     * Returns the fraction of the slot time that protection has taken. The time in which running
     * tasks did not compute is measured, and divided between protection and the job's own traffic
     * by their bytes.
     */
    private static double estimateProtectionFraction(JobRun job, double copySecondsPerByte) {
        JobReport.Builder counters = job.counters;
        // Only one end of an upload is a worker.
        double protectionBytes =
                Math.max(0, counters.getCopiedBytes() - counters.getRelayedBytes())
                        + counters.getUploadedBytes() / 2;
        double copyCpuFraction =
                protectionBytes * copySecondsPerByte / counters.getBilledSlotSeconds();
        if (protectionBytes == 0 || counters.getTaskRunningSeconds() <= 0) {
            return copyCpuFraction;
        }
        double ownBytes =
                job.writtenBytes + counters.getRelayedBytes() + counters.getReadSourceBytes() / 2;
        double computingFraction =
                Math.min(1, counters.getTaskUserCpuSeconds() / counters.getTaskRunningSeconds());
        // A task also does not compute while it waits for a command, a thread or the collector.
        // The more it waits, the closer this bound is to the CPU time of the copies.
        double maxFraction =
                copyCpuFraction * (1 + (MAX_DELAY_PER_COPY_CPU_TIME - 1) * computingFraction);
        return Math.min(
                maxFraction,
                (1 - computingFraction) * protectionBytes / (protectionBytes + ownBytes));
    }

    /**
     * Returns the slot time that the stages' undivided tasks leave idle. The measured tails can be
     * shorter, because second attempts and missing workers take the place of idle slots.
     */
    private static double sumTailSeconds(
            JobRun job, double slotCount, double speedFactor, long nowMicros) {
        List<StageRun> stages =
                job.stages.getPlanStages().stream()
                        .filter(stage -> stage.results.count > 0)
                        .toList();
        double[] attributedSeconds = StageTimes.attributeSeconds(stages, nowMicros);
        double sumSeconds = 0;
        for (int index = 0; index < stages.size(); index++) {
            StageRun stage = stages.get(index);
            long endMicros = stage.isCompleted() ? stage.progress.endMicros : nowMicros;
            double durationSeconds =
                    Math.max(MIN_SECONDS, (endMicros - stage.progress.startMicros) / 1e6);
            double workSeconds = stage.results.computeMicros / 1e6 / slotCount;
            double tailSeconds =
                    estimateTailSeconds(stage, workSeconds, slotCount)
                            * attributedSeconds[index]
                            / durationSeconds;
            sumSeconds +=
                    Math.max(
                            0,
                            Math.min(
                                    tailSeconds,
                                    attributedSeconds[index] / speedFactor - workSeconds));
        }
        return sumSeconds * slotCount;
    }

    /** {@code workSeconds} is the time that the stage would take with every slot busy. */
    private static double estimateTailSeconds(
            StageRun stage, double workSeconds, double slotCount) {
        if (stage.plan.getDivision() != DivisionKind.DIVISION_KIND_NONE) {
            // Idle slots would have taken parts of the tasks, of at least one record or key each.
            long recordCount = countInputRecords(stage, slotCount);
            double maxFraction =
                    Math.max(
                            recordCount == 0 ? 0 : 1.0 / recordCount,
                            estimateMaxKeyFraction(stage));
            return workSeconds * Math.max(0, slotCount * maxFraction - 1);
        }
        return Math.max(
                TAIL_TASK_FRACTION * stage.results.getMeanTaskMicros() / 1e6,
                stage.results.maxTaskMicros / 1e6 - workSeconds);
    }

    /** Returns the fraction of the input that the most frequent key keeps in one slot, or 0. */
    private static double estimateMaxKeyFraction(StageRun stage) {
        if (stage.plan.getDivision() != DivisionKind.DIVISION_KIND_BY_KEY
                || stage.layout.getDividedRangesCount() > 0) {
            return 0;
        }
        long maxKeyBytes =
                stage.inputs.stream()
                        .mapToLong(input -> input.results.findMaxBucketBytes())
                        .reduce(0, Math::max);
        long inputBytes = stage.inputs.stream().mapToLong(input -> input.results.rawBytes).sum();
        return Math.min(1, (double) maxKeyBytes / (double) Math.max(1, inputBytes));
    }

    /** Stops counting at {@code maxCount}. Returns 0 for a source of files. */
    private static long countInputRecords(StageRun stage, double maxCount) {
        long recordCount = stage.plan.getSource().getRangeCount();
        for (StageRun input : stage.inputs) {
            for (int index = 0;
                    index < input.partitions.size() && recordCount < maxCount;
                    index++) {
                recordCount += input.partitions.get(index).recordCount;
            }
        }
        return recordCount;
    }

    /**
     * Returns the size of the fleet that a run without failures would have had: the initial size,
     * or a larger one that lasted. Replacements that run beside the revoked workers do not count.
     */
    private static int findSustainedWorkerCount(JobRun job) {
        List<TimelineSample> samples = job.history.getTimelineList();
        if (samples.isEmpty()) {
            return 0;
        }
        NavigableMap<Integer, Double> secondsByWorkerCount = new TreeMap<>();
        for (int index = 1; index < samples.size(); index++) {
            TimelineSample previous = samples.get(index - 1);
            secondsByWorkerCount.merge(
                    previous.getWorkerCount(),
                    samples.get(index).getTimeSeconds() - previous.getTimeSeconds(),
                    Double::sum);
        }
        int initialCount = samples.getFirst().getWorkerCount();
        double seconds = 0;
        for (var entry : secondsByWorkerCount.tailMap(initialCount, false).reversed().entrySet()) {
            seconds += entry.getValue();
            if (seconds >= MIN_SUSTAINED_FRACTION * samples.getLast().getTimeSeconds()) {
                return entry.getKey();
            }
        }
        return initialCount;
    }

    public static int findPeakWorkerCount(JobRun job) {
        return job.history.getTimelineList().stream()
                .mapToInt(TimelineSample::getWorkerCount)
                .max()
                .orElse(0);
    }
}
