package io.spotline.scheduler.failure;

import static io.spotline.scheduler.disk.DiskArbiter.EVICTION_WAIT_MICROS;

import io.spotline.protocol.message.DiskShortage;
import io.spotline.protocol.message.OversizedStage;
import io.spotline.scheduler.model.ExpectedWorkers;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outages;
import io.spotline.scheduler.model.StageProgress;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;
import io.spotline.scheduler.model.TaskFault;
import io.spotline.scheduler.model.WorkerState;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides whether the faults of a task are evidence against its job. They are once they have
 * recurred, and no worker that is registered or expected could have another result. Until then the
 * task is retried, and the job is reported as stalled.
 */
public final class FailureRule {
    /**
     * Faults count as recurring from this number on, and as the code's own on this many machines.
     */
    static final int MIN_FAULT_COUNT = 3;

    /** A registered worker that may not run the task, as in a quarantine, is awaited this long. */
    private static final long MAX_QUARANTINE_WAIT_MICROS = 300_000_000;

    /** The tasks of a stage differ in size, so only this part of an extrapolation is evidence. */
    private static final double EXTRAPOLATION_WEIGHT = 0.5;

    private final Fleet fleet;
    private final Outages outages;
    private final ExpectedWorkers expectedWorkers;

    public FailureRule(Fleet fleet, Outages outages, ExpectedWorkers expectedWorkers) {
        this.fleet = fleet;
        this.outages = outages;
        this.expectedWorkers = expectedWorkers;
    }

    /** Continues the timeouts that an earlier leader has started for oversized stages. */
    public static void inheritTimeouts(JobRun job, DiskShortage shortage) {
        for (OversizedStage stage : shortage.getOversizedStagesList()) {
            StageProgress progress = job.stages.get(stage.getStageIndex()).progress;
            progress.exceededWorkerCount = stage.getWorkerCount();
            progress.exceededSinceMicros = stage.getStartMicros();
        }
    }

    /** Returns whether a failure on {@code worker} can be a {@link TaskFault} now. */
    boolean acceptsFault(WorkerState worker) {
        // A revocation signals a task's commands, and an unmounted store makes its inputs absent.
        return !worker.isDraining && outages.isStoreReachable;
    }

    /** Returns whether {@code faults}, the last of which has just occurred, fail the job. */
    boolean isConclusive(Task task, List<TaskFault> faults) {
        JobRun job = task.stage.job;
        if (outages.affectsJob(job)) {
            return false;
        }
        TaskFault fault = faults.getLast();
        if (fault.isOnFullDisk() && keepsExceedingCompleteFleet(task.stage, fault.timeMicros())) {
            return true;
        }
        long durationMicros = fault.timeMicros() - faults.getFirst().timeMicros();
        Set<String> machineIds =
                faults.stream().map(other -> other.worker().machineId).collect(Collectors.toSet());
        long minDiskBytes =
                fault.kind() == TaskFault.Kind.EXCEEDS_EMPTY_DISK
                        ? faults.stream().mapToLong(TaskFault::requiredDiskBytes).max().orElse(0)
                        : 0;
        // Under routine revocations some worker is always expected.
        boolean exceedsAllDisks =
                minDiskBytes > fleet.getMaxDiskBudgetBytes()
                        && durationMicros >= expectedWorkers.getArrivalTimeoutMicros();
        boolean failsEverywhere =
                faults.size() >= MIN_FAULT_COUNT
                        && (exceedsAllDisks
                                || !expectedWorkers.isMissingWorkerSince(fault.timeMicros()))
                        && !hasUntriedWorker(task, machineIds, minDiskBytes, durationMicros);
        return switch (fault.kind()) {
            case FATAL -> true;
            case ERROR -> failsEverywhere || machineIds.size() >= MIN_FAULT_COUNT;
            // A damaged file is replaced by the next attempt, also on several machines at once.
            case IO_ERROR ->
                    countIndependentFaults(faults) >= 2 * MIN_FAULT_COUNT
                            && durationMicros >= EVICTION_WAIT_MICROS
                            && (failsEverywhere || machineIds.size() >= 2 * MIN_FAULT_COUNT);
            case EXCEEDS_EMPTY_DISK -> failsEverywhere;
            case LARGE_TASK_ON_FULL_DISK ->
                    failsEverywhere
                            && durationMicros >= EVICTION_WAIT_MICROS
                            && !canGainDiskSpace(job);
            // The leader cannot know how many machines of a new fleet are still starting.
            case SMALL_TASK_ON_FULL_DISK ->
                    failsEverywhere
                            && durationMicros
                                    >= Math.max(
                                            EVICTION_WAIT_MICROS,
                                            expectedWorkers.getStartupMicros())
                            && !canGainDiskSpace(job);
        };
    }

    /** One machine may be broken, so that with the most faults is left out if there are others. */
    private static long countIndependentFaults(List<TaskFault> faults) {
        Collection<Long> counts =
                faults.stream()
                        .collect(
                                Collectors.groupingBy(
                                        fault -> fault.worker().machineId, Collectors.counting()))
                        .values();
        return faults.size() - (counts.size() > 1 ? Collections.max(counts) : 0);
    }

    private boolean hasUntriedWorker(
            Task task, Set<String> triedMachineIds, long minDiskBytes, long waitMicros) {
        boolean awaitsQuarantines = waitMicros < MAX_QUARANTINE_WAIT_MICROS;
        return (awaitsQuarantines && fleet.hasRestartingWorker)
                || fleet.getWorkers().stream()
                        .filter(worker -> !triedMachineIds.contains(worker.machineId))
                        .filter(worker -> worker.diskBudgetBytes >= minDiskBytes)
                        .anyMatch(
                                worker ->
                                        awaitsQuarantines
                                                ? worker.canHoldTask(task.stage)
                                                : fleet.mayRunStage(worker, task.stage));
    }

    /**
     * Records whether {@code stage} exceeds the disks even with those of the absent workers, and
     * returns whether it has for the arrival timeout. Results do not restart that time, because
     * each replacement of a revoked worker has room for some.
     */
    private boolean keepsExceedingCompleteFleet(StageRun stage, long nowMicros) {
        int registeredCount = fleet.getWorkers().size();
        int missingCount = expectedWorkers.countMissingWorkers(registeredCount);
        StageProgress progress = stage.progress;
        if (!exceedsDisks(stage, missingCount)) {
            progress.exceededWorkerCount = 0;
            return false;
        }
        if (registeredCount + missingCount > progress.exceededWorkerCount) {
            progress.exceededWorkerCount = registeredCount + missingCount;
            progress.exceededSinceMicros = nowMicros;
        }
        return nowMicros - progress.exceededSinceMicros
                >= Math.max(EVICTION_WAIT_MICROS, expectedWorkers.getArrivalTimeoutMicros());
    }

    /** Counts one copy of an incomplete stage and of the stages that must be kept beside it. */
    private boolean exceedsDisks(StageRun stage, int missingWorkerCount) {
        double registeredBytes = fleet.sumDiskBudgetBytes();
        double measuredBytes =
                stage.inputEdges.estimateDistinctInputBytes()
                        + sumWaitingBytes(stage)
                        + stage.results.storedBytes;
        double extrapolatedBytes = stage.results.estimateStoredBytes() - stage.results.storedBytes;
        // One small disk can be full long before the results are representative.
        return !stage.isCompleted()
                && measuredBytes > registeredBytes / 2
                && measuredBytes + EXTRAPOLATION_WEIGHT * extrapolatedBytes
                        >= registeredBytes
                                + (double) missingWorkerCount * fleet.getMaxDiskBudgetBytes();
    }

    /**
     * Returns the size of the earlier stages, other than its inputs, that a descendant of {@code
     * stage} reads. No eviction frees them before {@code stage} is complete.
     */
    private static double sumWaitingBytes(StageRun stage) {
        List<StageRun> stages = stage.job.stages.listInPlanOrder();
        int position = stages.indexOf(stage);
        Set<StageRun> descendants = new HashSet<>(Set.of(stage));
        for (StageRun later : stages.subList(position, stages.size())) {
            if (!later.isUnused() && !Collections.disjoint(descendants, later.inputs)) {
                descendants.add(later);
            }
        }
        return stages.subList(0, position).stream()
                .filter(
                        earlier ->
                                !earlier.consumers.contains(stage)
                                        && !Collections.disjoint(descendants, earlier.consumers))
                .mapToDouble(earlier -> (double) earlier.results.storedBytes)
                .sum();
    }

    /** A job that may fit with the disks of absent workers waits for them without a timeout. */
    private boolean canGainDiskSpace(JobRun job) {
        return expectedWorkers.isMissingWorkerSince(job.submittedMicros)
                || job.runningStages.stream()
                        .flatMap(stage -> stage.attempts.stream())
                        .anyMatch(attempt -> attempt.isRunning() && attempt.task.failures == null);
    }
}
