package io.spotline.scheduler.failure;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.ProcessCrash;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.protocol.message.TaskSucceeded;
import io.spotline.scheduler.disk.DiskArbiter;
import io.spotline.scheduler.division.Divisions;
import io.spotline.scheduler.health.HealthMonitor;
import io.spotline.scheduler.lineage.Lineage;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;
import io.spotline.scheduler.model.TaskFailures;
import io.spotline.scheduler.model.TaskFault;
import io.spotline.scheduler.model.WorkerFailures;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.progress.BranchExclusions;
import io.spotline.scheduler.progress.JobProgress;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Retries failed attempts, on other workers and with backoff. A failure that the job may have
 * caused is a {@link TaskFault}, and {@link FailureRule} decides whether those fail the job.
 * Failures of the store, a full file system, preemptions and revocations never do.
 *
 * <p>{@link HealthMonitor} is told of a worker that fails tasks which others then finish.
 */
public final class FailureHandler {
    /** After this many failures in a row, a worker stays quarantined even if no other is left. */
    private static final int MAX_QUARANTINED_FAILURE_COUNT = 6;

    private static final long MIN_BACKOFF_MICROS = 50_000;
    private static final long MAX_BACKOFF_MICROS = 10_000_000;

    /** Longer than a crashed worker needs to restart and to report the task that crashed it. */
    private static final long REPEATED_LOSS_DELAY_MICROS = 3_000_000;

    private final FailureRule rule;
    private final ExclusionRule exclusionRule;
    private final Fleet fleet;
    private final JobProgress progress;
    private final Divisions divisions;
    private final DiskArbiter diskArbiter;
    private final HealthMonitor health;
    private final Outbox outbox;

    public FailureHandler(
            Fleet fleet,
            JobProgress progress,
            Lineage lineage,
            Divisions divisions,
            DiskArbiter diskArbiter,
            HealthMonitor health,
            FailureRule rule,
            Outbox outbox) {
        this.rule = rule;
        exclusionRule = new ExclusionRule(fleet, progress, lineage, outbox);
        this.health = health;
        this.fleet = fleet;
        this.progress = progress;
        this.diskArbiter = diskArbiter;
        this.divisions = divisions;
        this.outbox = outbox;
    }

    public void recordFailure(Attempt attempt, TaskFailed result) {
        FailureKind kind = result.getKind();
        Failure failure = result.getFailure();
        Task task = attempt.task;
        WorkerState worker = attempt.worker;
        JobRun job = task.stage.job;
        outbox.logMessage(job.id, task + " failed on " + worker + ": " + failure.getMessage());
        if (kind == FailureKind.FAILURE_KIND_CANCELLED) {
            return;
        }
        if (MemoryKills.isMemoryKill(result)
                && MemoryKills.raiseReservation(attempt, result, fleet)) {
            outbox.logMessage(
                    job.id,
                    "the tasks of %s now reserve %s; state that with withMemoryBytes"
                            .formatted(task.stage, task.stage.demand));
            return;
        }
        job.progressClock.recordFailure(task + " failed: " + failure.getMessage());
        TaskFailures failures = getFailures(task);
        failures.countsByWorker.merge(worker, 1, Integer::sum);
        boolean isDefect = isEvidenceAgainstBranch(task, result);
        WorkerFailures workerFailures =
                job.failuresByWorker.computeIfAbsent(worker, _ -> new WorkerFailures());
        workerFailures.lastMessage = failure.getMessage();
        workerFailures.hasFullDisk = result.getExceedsDiskBudget();
        if (isDefect) {
            failures.firstDefectMicros =
                    Math.min(failures.firstDefectMicros, outbox.getNowMicros());
            // A run of damaged inputs says nothing about the worker.
            failures.retryMicros = computeBackoffEnd(failures.defectCount++);
        } else {
            workerFailures.extendBackoff(computeBackoffEnd(workerFailures.failureCount++));
        }
        if (result.getExceedsDiskBudget()) {
            recordFullDisk(job, worker);
        } else {
            diskArbiter.recordOtherFailure(job);
        }
        if (kind == FailureKind.FAILURE_KIND_PREEMPTED) {
            fleet.recordPreemption(worker);
            return;
        }
        workerFailures.failedStages.add(task.stage);
        if (kind == FailureKind.FAILURE_KIND_WORKER) {
            failures.retryMicros = computeBackoffEnd(failures.workerFaultCount++);
        }
        if (kind == FailureKind.FAILURE_KIND_STORE) {
            job.progressClock.recordStoreFailure();
        } else {
            job.failedMachineIds.add(worker.machineId);
        }
        TaskFault.Kind faultKind =
                switch (kind) {
                    // Malformed output of a command can follow a fault of the machine.
                    case FAILURE_KIND_FATAL ->
                            mayExcludeBranch(task) && result.getCommandsCount() > 0
                                    ? TaskFault.Kind.ERROR
                                    : TaskFault.Kind.FATAL;
                    case FAILURE_KIND_TASK -> TaskFault.Kind.ERROR;
                    case FAILURE_KIND_WORKER -> classifyWorkerFault(job, worker, result);
                    default -> null;
                };
        if (faultKind != null) {
            String prefix =
                    kind == FailureKind.FAILURE_KIND_WORKER
                            ? "no worker can run " + task + ": "
                            : "";
            recordFault(
                    task,
                    attempt,
                    new TaskFault(
                            faultKind,
                            worker,
                            attempt.range,
                            result.getRequiredDiskBytes(),
                            outbox.getNowMicros()),
                    failure.toBuilder()
                            .setMessage(prefix + failure.getMessage())
                            .setIsTaskDefect(
                                    mayExcludeBranch(task) ? isDefect : failure.getIsTaskDefect())
                            .build());
        }
    }

    /**
     * Returns null for an external error, or if the attempt might fit once other jobs or uploads
     * have ended.
     */
    private static TaskFault.@Nullable Kind classifyWorkerFault(
            JobRun job, WorkerState worker, TaskFailed result) {
        if (!result.getExceedsDiskBudget()) {
            return result.getIsExternal() ? null : TaskFault.Kind.IO_ERROR;
        }
        long requiredBytes = result.getRequiredDiskBytes();
        if (requiredBytes > worker.diskBudgetBytes) {
            return TaskFault.Kind.EXCEEDS_EMPTY_DISK;
        }
        if (holdsTransientData(job, worker)) {
            return null;
        }
        return requiredBytes > worker.diskBudgetBytes / 2
                ? TaskFault.Kind.LARGE_TASK_ON_FULL_DISK
                : TaskFault.Kind.SMALL_TASK_ON_FULL_DISK;
    }

    private static boolean holdsTransientData(JobRun job, WorkerState worker) {
        return !worker.holdsOnlyDataOf(job)
                || job.retainedStages.stream().anyMatch(StageRun::isKeptOnlyForUpload);
    }

    /**
     * Call when an attempt or a restore of {@code job} has exceeded the budget of {@code worker}.
     */
    public void recordFullDisk(JobRun job, WorkerState worker) {
        diskArbiter.recordFullDisk(job);
        if (diskArbiter.isEvictionDue(job) && !holdsTransientData(job, worker)) {
            freeDiskSpace(job);
        }
    }

    /**
     * Discards work of {@code job} that can be repeated later, and returns whether there was any.
     */
    private boolean freeDiskSpace(JobRun job) {
        if (!divisions.freeDiskSpace(job) && !diskArbiter.evictLaterStages(job)) {
            return false;
        }
        // As after a result, the earlier faults of all tasks on full disks no longer count.
        job.lastResultMicros = outbox.getNowMicros() + 1;
        diskArbiter.clearFullDisk(job);
        return true;
    }

    /** {@code attempt} is null for a crash. */
    private void recordFault(
            Task task, @Nullable Attempt attempt, TaskFault fault, Failure failure) {
        if (!rule.acceptsFault(fault.worker()) || task.stage.isExcluded()) {
            return;
        }
        List<TaskFault> faults = getFailures(task).addFault(fault, task.stage.job);
        Failure taskFailure =
                failure.toBuilder()
                        .setStageName(task.stage.plan.getName())
                        .setBranchName(task.stage.getBranchName())
                        .setAttemptCount(faults.size())
                        .build();
        if (!rule.isConclusive(task, faults)) {
            return;
        }
        if (attempt != null && mayExcludeBranch(task)) {
            if (fault.kind() == TaskFault.Kind.ERROR) {
                exclusionRule.decideFailure(attempt, getFailures(task), taskFailure);
                return;
            }
            if (failure.getIsTaskDefect()) {
                progress.failBranchOrJob(task.stage, taskFailure);
                return;
            }
        }
        // No eviction helps a stage that exceeds the disks by itself.
        if (!fault.isOnFullDisk()
                || task.stage.progress.exceededWorkerCount > 0
                || !freeDiskSpace(task.stage.job)) {
            progress.failJob(
                    task.stage.job,
                    task.isControl
                            ? BranchExclusions.prependReason(
                                    "no branch is excluded, because a task that has succeeded before fails too",
                                    taskFailure)
                            : taskFailure);
        }
    }

    /** A rebuild has succeeded before, and runs only because of a loss. */
    private static boolean mayExcludeBranch(Task task) {
        return task.stage.job.branches.mayExcludeBranch(task.stage) && !task.partition.hasResult;
    }

    private static boolean isEvidenceAgainstBranch(Task task, TaskFailed result) {
        return mayExcludeBranch(task)
                && result.getFailure().getIsTaskDefect()
                && (result.getKind() == FailureKind.FAILURE_KIND_TASK
                        || (result.getKind() == FailureKind.FAILURE_KIND_FATAL
                                && !BranchExclusions.readsSharedFile(task, result.getFailure())));
    }

    private long computeBackoffEnd(int failureCount) {
        return outbox.getNowMicros()
                + Math.min(MAX_BACKOFF_MICROS, MIN_BACKOFF_MICROS << Math.min(failureCount, 10));
    }

    /** Call for each started attempt of a lost worker. */
    public void recordLoss(Attempt attempt) {
        if (attempt.getSlotMicros(outbox.getNowMicros()) < REPEATED_LOSS_DELAY_MICROS
                && getFailures(attempt.task).earlyLosses.addRange(attempt.range)
                        >= FailureRule.MIN_FAULT_COUNT) {
            getFailures(attempt.task).retryMicros =
                    outbox.getNowMicros() + REPEATED_LOSS_DELAY_MICROS;
        }
    }

    /** {@code task} is one of the suspects of {@code crash}, which {@code worker} reports. */
    public void recordCrash(Task task, long attemptId, WorkerState worker, ProcessCrash crash) {
        TaskFailures failures = getFailures(task);
        if (task.partition.isAvailable() || !failures.crashedAttemptIds.add(attemptId)) {
            return;
        }
        String message = "the worker process crashed with " + crash.getCause();
        outbox.logMessage(task.stage.job.id, message + " on " + worker + " during " + task);
        task.stage.job.progressClock.recordFailure(message + " during " + task);
        failures.retryMicros = 0;
        failures.countsByWorker.merge(worker, 1, Integer::sum);
        if (crash.getSuspectsCount() > 1) {
            failures.needsIsolation = true;
            return;
        }
        String input =
                task.stage.plan.hasSource() && task.stage.sourceBytes > 0
                        ? task.stage.plan.getSource().getTasks(task.index).getSplits(0).getUri()
                        : "partition " + task.index;
        task.stage.job.failedMachineIds.add(worker.machineId);
        recordFault(
                task,
                null,
                new TaskFault(
                        TaskFault.Kind.ERROR,
                        worker,
                        Positions.WHOLE_TASK,
                        0,
                        outbox.getNowMicros()),
                Failure.newBuilder()
                        .setMessage(message + " during " + task)
                        .setOperatorName(String.join(", ", task.stage.plan.getOperatorNamesList()))
                        .setInput(input)
                        .build());
    }

    /** Call with each success. {@code attempt} is null if it has been cancelled. */
    public void recordControl(
            Partition partition,
            @Nullable Attempt attempt,
            WorkerState worker,
            TaskSucceeded result) {
        if (attempt != null && attempt.isRepetition && partition.task.isControl) {
            recordSuccess(partition.task, worker);
        }
        if (partition.stage.job.branches.mayExcludeBranch(partition.stage)) {
            exclusionRule.recordSuccess(partition.task, attempt, worker, result);
        }
    }

    public void recordWorkerSuccess(StageRun stage, WorkerState worker) {
        JobRun job = stage.job;
        job.lastResultMicros = outbox.getNowMicros();
        diskArbiter.clearFullDisk(job);
        job.progressClock.recordResult(job.lastResultMicros);
        fleet.clearFailures(worker);
        WorkerFailures workerFailures =
                job.failuresByWorker.isEmpty() ? null : job.failuresByWorker.get(worker);
        if (workerFailures != null) {
            workerFailures.failureCount = 0;
            if (workerFailures.failedStages.remove(stage)
                    && workerFailures.failedStages.isEmpty()) {
                job.failuresByWorker.remove(worker);
            }
        }
    }

    public void recordSuccess(Task task, WorkerState worker) {
        recordWorkerSuccess(task.stage, worker);
        TaskFailures failures = task.failures;
        if (failures != null) {
            task.failures = null;
            task.stage.job.failedMachineIds.clear();
            fleet.getWorkers().stream()
                    .filter(failures.countsByWorker::containsKey)
                    .forEach(other -> attributeFailureToWorker(task, other));
        }
    }

    private void attributeFailureToWorker(Task task, WorkerState worker) {
        WorkerFailures workerFailures = task.stage.job.failuresByWorker.get(worker);
        if (workerFailures != null
                && !workerFailures.hasFullDisk
                && workerFailures.failedStages.contains(task.stage)) {
            health.recordAttributedFailure(task.stage.job, worker, workerFailures);
        }
    }

    /** Returns whether the failures of {@code worker} allow it a task of {@code stage} now. */
    public boolean acceptsStage(WorkerState worker, StageRun stage) {
        Map<WorkerState, WorkerFailures> failuresByWorker = stage.job.failuresByWorker;
        WorkerFailures workerFailures =
                failuresByWorker.isEmpty() ? null : failuresByWorker.get(worker);
        return workerFailures == null
                || workerFailures.backoffEndMicros <= outbox.getNowMicros()
                // A quarantine must not stop a job whose other workers are gone.
                || (workerFailures.backoffEndMicros > outbox.getNowMicros() + MAX_BACKOFF_MICROS
                        && workerFailures.failureCount < MAX_QUARANTINED_FAILURE_COUNT
                        && fleet.streamCandidates(stage).allMatch(failuresByWorker::containsKey));
    }

    /**
     * Returns whether {@code task} may be leased to {@code worker} now. A retry waits for a worker
     * without a failure in the task's stage, and with the fewest failures of this task, unless an
     * overdue attempt blocks that worker. It never waits for {@code excludedWorker}.
     */
    public boolean acceptsRetry(
            WorkerState worker, Task task, @Nullable WorkerState excludedWorker) {
        TaskFailures failures = task.failures;
        if (failures == null) {
            return true;
        }
        if (outbox.getNowMicros() < failures.retryMicros
                || worker.isBlockedByOverdueAttempt(task)
                || exclusionRule.isWaitingForControl(task)) {
            return false;
        }
        if (failures.needsControlWorker
                && excludedWorker == null
                && exclusionRule.hasControlWorker(task)) {
            return exclusionRule.isControlWorker(worker, task);
        }
        int failureScore = computeFailureScore(worker, task, failures);
        return failureScore == 0
                || fleet.streamCandidates(task.stage)
                        .noneMatch(
                                other ->
                                        other != excludedWorker
                                                && other.canLoadJob(task.stage.job)
                                                && computeFailureScore(other, task, failures)
                                                        < failureScore
                                                && !other.isBlockedByOverdueAttempt(task));
    }

    private static int computeFailureScore(WorkerState worker, Task task, TaskFailures failures) {
        if (failures.countsByWorker.isEmpty()) {
            return 0;
        }
        WorkerFailures workerFailures = task.stage.job.failuresByWorker.get(worker);
        boolean hasFailedStage =
                workerFailures != null && workerFailures.failedStages.contains(task.stage);
        return (hasFailedStage ? 2 : 0) + failures.countsByWorker.getOrDefault(worker, 0);
    }

    private static TaskFailures getFailures(Task task) {
        if (task.failures == null) {
            task.failures = new TaskFailures();
        }
        return task.failures;
    }
}
