package io.spotline.scheduler.dispatch;

import io.spotline.protocol.Positions;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.ProcessCrash;
import io.spotline.scheduler.progress.JobProgress;
import io.spotline.scheduler.state.Attempt;
import io.spotline.scheduler.state.Fleet;
import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.Outbox;
import io.spotline.scheduler.state.StageRun;
import io.spotline.scheduler.state.Task;
import io.spotline.scheduler.state.TaskFailures;
import io.spotline.scheduler.state.WorkerStanding;
import io.spotline.scheduler.state.WorkerState;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * Gives each class of failure its response.
 *
 * <ul>
 *   <li>The task's own: a retry on another worker; the third worker fails the job.
 *   <li>The worker's: a retry on another worker; the job fails if no worker can run the task.
 *   <li>The store's, or a preemption: retries with backoff while the job is reported as stalled.
 *   <li>A revocation: a retry, which never counts.
 * </ul>
 *
 * <p>A worker that fails tasks which others then finish is quarantined, for that job only.
 */
public final class FailureHandler {
    private static final int MAX_TASK_FAULT_COUNT = 3;
    private static final int MIN_WORKER_FAULT_COUNT = 6;

    /** Worker faults fail a job once they have lasted this long, and this fraction of its age. */
    private static final long MIN_WORKER_FAULT_MICROS = 15_000_000;

    private static final double WORKER_FAULT_AGE_FRACTION = 0.05;
    private static final int QUARANTINE_THRESHOLD = 2;
    private static final long QUARANTINE_MICROS = 30_000_000;
    private static final long MIN_BACKOFF_MICROS = 50_000;
    private static final long MAX_BACKOFF_MICROS = 10_000_000;

    /** Longer than a crashed worker needs to restart and to report the task that crashed it. */
    private static final long REPEATED_LOSS_DELAY_MICROS = 3_000_000;

    private final Fleet fleet;
    private final JobProgress progress;
    private final Outbox outbox;

    public FailureHandler(Fleet fleet, JobProgress progress, Outbox outbox) {
        this.fleet = fleet;
        this.progress = progress;
        this.outbox = outbox;
    }

    public void recordFailure(Attempt attempt, FailureKind kind, Failure failure) {
        Task task = attempt.task;
        WorkerState worker = attempt.worker;
        JobRun job = task.stage.job;
        outbox.logMessage(
                job.id, describeTask(task) + " failed on " + worker + ": " + failure.getMessage());
        // A revocation also signals the commands that a task has started.
        if (kind == FailureKind.FAILURE_KIND_CANCELLED
                || (kind == FailureKind.FAILURE_KIND_TASK && worker.isDraining)) {
            return;
        }
        TaskFailures failures = getFailures(task);
        failures.countsByWorker.merge(worker, 1, Integer::sum);
        WorkerStanding standing = job.standings.computeIfAbsent(worker, _ -> new WorkerStanding());
        standing.lastMessage = failure.getMessage();
        standing.backoffEndMicros =
                Math.max(standing.backoffEndMicros, computeBackoffEnd(standing.failureCount++));
        if (kind == FailureKind.FAILURE_KIND_PREEMPTED) {
            fleet.recordPreemption(worker);
            return;
        }
        standing.failedStages.add(task.stage);
        switch (kind) {
            case FAILURE_KIND_FATAL ->
                    failJob(task, failure, failures.taskFaults.addRange(attempt.range));
            case FAILURE_KIND_TASK -> countTaskFault(task, attempt.range, worker, failure);
            case FAILURE_KIND_WORKER -> countWorkerFault(task, worker, failure);
            default -> {}
        }
    }

    private void countTaskFault(
            Task task, PositionRange range, WorkerState worker, Failure failure) {
        TaskFailures failures = getFailures(task);
        int faultCount = failures.taskFaults.addRange(range);
        if (failures.taskFaultAddresses.isEmpty()) {
            failures.firstTaskFaultMicros = outbox.getNowMicros();
        }
        failures.taskFaultAddresses.add(formatAddress(worker));
        // After a loss, only a broken worker may remain until the replacements register.
        boolean expectsWorkers =
                (fleet.hasShrunk() || task.stage.job.counters.getLeaderChangeCount() > 0)
                        && outbox.getNowMicros() - failures.firstTaskFaultMicros
                                < MIN_WORKER_FAULT_MICROS;
        // Repeated faults on one worker can be that worker's own.
        boolean isConfirmed =
                failures.taskFaultAddresses.size() >= MAX_TASK_FAULT_COUNT
                        || (!expectsWorkers
                                && fleet.getWorkersByLoad().stream()
                                        .allMatch(
                                                other ->
                                                        failures.taskFaultAddresses.contains(
                                                                formatAddress(other))));
        if (faultCount >= MAX_TASK_FAULT_COUNT && isConfirmed) {
            failJob(task, failure, faultCount);
        }
    }

    private static String formatAddress(WorkerState worker) {
        return worker.peer.getHost() + ":" + worker.peer.getPort();
    }

    private void countWorkerFault(Task task, WorkerState worker, Failure failure) {
        TaskFailures failures = getFailures(task);
        long nowMicros = outbox.getNowMicros();
        if (failures.workerFaultCount == 0) {
            failures.firstWorkerFaultMicros = nowMicros;
        }
        failures.retryMicros = computeBackoffEnd(failures.workerFaultCount++);
        double timeoutMicros =
                Math.max(
                        MIN_WORKER_FAULT_MICROS,
                        WORKER_FAULT_AGE_FRACTION * (nowMicros - task.stage.job.submittedMicros));
        failures.workerFaultCountsByWorkerId.merge(worker.id, 1, Integer::sum);
        // One worker may be broken, so its faults do not count while there is another.
        boolean hasOtherWorker =
                fleet.getWorkersByLoad().stream().anyMatch(other -> other != worker);
        int excusedCount =
                hasOtherWorker ? Collections.max(failures.workerFaultCountsByWorkerId.values()) : 0;
        if (failures.workerFaultCount - excusedCount >= MIN_WORKER_FAULT_COUNT
                && nowMicros - failures.firstWorkerFaultMicros >= timeoutMicros) {
            String message = "no worker can run " + describeTask(task) + ": ";
            failJob(
                    task,
                    failure.toBuilder().setMessage(message + failure.getMessage()).build(),
                    failures.workerFaultCount);
        }
    }

    private long computeBackoffEnd(int failureCount) {
        return outbox.getNowMicros()
                + Math.min(MAX_BACKOFF_MICROS, MIN_BACKOFF_MICROS << Math.min(failureCount, 10));
    }

    /** Call for each started attempt of a lost worker. */
    public void recordLoss(Attempt attempt) {
        if (attempt.getSlotMicros(outbox.getNowMicros()) < REPEATED_LOSS_DELAY_MICROS
                && getFailures(attempt.task).earlyLosses.addRange(attempt.range)
                        >= MAX_TASK_FAULT_COUNT) {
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
        outbox.logMessage(
                task.stage.job.id, message + " on " + worker + " during " + describeTask(task));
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
        countTaskFault(
                task,
                Positions.WHOLE_TASK,
                worker,
                Failure.newBuilder()
                        .setMessage(message + " during " + describeTask(task))
                        .setOperatorName(String.join(", ", task.stage.plan.getOperatorNamesList()))
                        .setInput(input)
                        .build());
    }

    public void recordWorkerSuccess(StageRun stage, WorkerState worker) {
        JobRun job = stage.job;
        fleet.clearFailures(worker);
        WorkerStanding standing = job.standings.isEmpty() ? null : job.standings.get(worker);
        if (standing != null) {
            standing.failureCount = 0;
            if (standing.failedStages.remove(stage) && standing.failedStages.isEmpty()) {
                job.standings.remove(worker);
            }
        }
    }

    public void recordSuccess(Task task, WorkerState worker) {
        recordWorkerSuccess(task.stage, worker);
        TaskFailures failures = task.failures;
        if (failures != null) {
            task.failures = null;
            fleet.getWorkers().stream()
                    .filter(failures.countsByWorker::containsKey)
                    .forEach(other -> refuteFailure(task, other));
        }
    }

    private void refuteFailure(Task task, WorkerState worker) {
        WorkerStanding standing = task.stage.job.standings.get(worker);
        long nowMicros = outbox.getNowMicros();
        if (standing == null
                || !standing.failedStages.contains(task.stage)
                || ++standing.refutedCount < QUARANTINE_THRESHOLD
                || isQuarantined(standing, nowMicros)) {
            return;
        }
        standing.backoffEndMicros =
                nowMicros + (QUARANTINE_MICROS << Math.min(standing.quarantineCount++, 10));
        standing.quarantineReason =
                "it fails tasks that other workers finish: " + standing.lastMessage;
        outbox.logMessage(
                task.stage.job.id, "quarantining " + worker + ": " + standing.quarantineReason);
    }

    public static boolean isQuarantined(WorkerStanding standing, long nowMicros) {
        return standing.backoffEndMicros > nowMicros + MAX_BACKOFF_MICROS
                || (standing.backoffEndMicros > nowMicros && standing.quarantineCount > 0);
    }

    /** Returns whether {@code worker} may get a task of {@code job} now. */
    boolean acceptsJob(WorkerState worker, JobRun job) {
        WorkerStanding standing = job.standings.isEmpty() ? null : job.standings.get(worker);
        return standing == null
                || standing.backoffEndMicros <= outbox.getNowMicros()
                // A quarantine must not stop a job whose other workers are gone.
                || (standing.backoffEndMicros > outbox.getNowMicros() + MAX_BACKOFF_MICROS
                        && standing.failureCount < MIN_WORKER_FAULT_COUNT
                        && job.standings.keySet().containsAll(fleet.getWorkersByLoad()));
    }

    /**
     * Returns whether {@code task} may be leased to {@code worker} now. A retry waits for a worker
     * without a failure in the task's stage, and with the fewest failures of this task, unless an
     * overdue attempt obstructs that worker.
     */
    boolean acceptsRetry(WorkerState worker, Task task) {
        return acceptsRetry(worker, task, null);
    }

    /** Like {@link #acceptsRetry}, but a duplicate never waits for its original's worker. */
    boolean acceptsDuplicate(WorkerState worker, Attempt original) {
        return worker != original.worker && acceptsRetry(worker, original.task, original.worker);
    }

    private boolean acceptsRetry(
            WorkerState worker, Task task, @Nullable WorkerState excludedWorker) {
        TaskFailures failures = task.failures;
        if (failures == null) {
            return true;
        }
        if (outbox.getNowMicros() < failures.retryMicros || worker.isObstructed(task)) {
            return false;
        }
        int suspicion = rankSuspicion(worker, task, failures);
        return suspicion == 0
                || fleet.getWorkersByLoad().stream()
                        .noneMatch(
                                other ->
                                        other != excludedWorker
                                                && rankSuspicion(other, task, failures) < suspicion
                                                && !other.isObstructed(task));
    }

    private static int rankSuspicion(WorkerState worker, Task task, TaskFailures failures) {
        if (failures.countsByWorker.isEmpty()) {
            return 0;
        }
        WorkerStanding standing = task.stage.job.standings.get(worker);
        boolean hasFailedStage = standing != null && standing.failedStages.contains(task.stage);
        return (hasFailedStage ? 2 : 0) + failures.countsByWorker.getOrDefault(worker, 0);
    }

    /** Returns why {@code worker} is quarantined for {@code job}, or null. */
    public @Nullable String findQuarantineReason(WorkerState worker, JobRun job) {
        WorkerStanding standing = job.standings.get(worker);
        return standing != null && isQuarantined(standing, outbox.getNowMicros())
                ? standing.quarantineReason
                : null;
    }

    private void failJob(Task task, Failure failure, int attemptCount) {
        progress.failJob(
                task.stage.job,
                failure.toBuilder()
                        .setStageName(task.stage.plan.getName())
                        .setAttemptCount(attemptCount)
                        .build());
    }

    private static TaskFailures getFailures(Task task) {
        if (task.failures == null) {
            task.failures = new TaskFailures();
        }
        return task.failures;
    }

    private static String describeTask(Task task) {
        return "partition " + task.index + " of " + task.stage;
    }
}
