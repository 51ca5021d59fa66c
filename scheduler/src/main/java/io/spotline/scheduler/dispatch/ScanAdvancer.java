package io.spotline.scheduler.dispatch;

import io.spotline.plan.SourceSplits;
import io.spotline.protocol.message.ScanProgress;
import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Leases the next splits of a gzip file to slots that would be idle, before their access points
 * exist, and passes on what each scan finds. Such a scan costs twice as much as another.
 */
public final class ScanAdvancer {
    /** On fewer slots, the extra work takes longer than waiting does. */
    private static final int MIN_SLOT_COUNT = 4;

    private final Fleet fleet;
    private final Attempts attempts;
    private final LeaseManager leases;
    private final Outbox outbox;

    public ScanAdvancer(Fleet fleet, Attempts attempts, LeaseManager leases, Outbox outbox) {
        this.fleet = fleet;
        this.attempts = attempts;
        this.leases = leases;
        this.outbox = outbox;
    }

    public void forwardProgress(WorkerState worker, ScanProgress progress) {
        Attempt sender = worker.attemptsById.get(progress.getAttemptId());
        if (sender != null && isNextWaiting(sender.task)) {
            getTask(sender.task.stage, sender.task.index + 1)
                    .attempts
                    .forEach(receiver -> sendProgress(receiver, progress.toBuilder()));
        }
    }

    private void sendProgress(Attempt receiver, ScanProgress.Builder progress) {
        outbox.getMessage(receiver.worker).addScanProgress(progress.setAttemptId(receiver.id));
    }

    /**
     * Call after the dispatcher. An attempt that waits for a task without a lease is cancelled,
     * because it may have the slot which that task needs.
     */
    public void advanceScans(List<JobRun> jobs, boolean hasBacklog) {
        for (Attempt attempt : List.copyOf(attempts.getScanWaitingAttempts())) {
            if (!attempt.task.awaitsScan()) {
                attempts.getScanWaitingAttempts().remove(attempt);
                sendProgress(attempt, ScanProgress.newBuilder());
            } else if (!attempt.hasHeldSlot()
                    && getTask(attempt.task.stage, attempt.task.index - 1).attempts.isEmpty()) {
                attempts.cancelAttempt(attempt);
            }
        }
        if (!hasBacklog && fleet.getSlotCount() >= MIN_SLOT_COUNT && fleet.hasIdleSlot()) {
            leaseNextTasks(jobs);
        }
    }

    /** The files take turns. */
    private void leaseNextTasks(List<JobRun> jobs) {
        Deque<Task> leasedTasks = new ArrayDeque<>();
        for (JobRun job : jobs) {
            for (StageRun stage : job.runningStages) {
                if (!stage.lineage.scanWaitingIndexes.isEmpty()
                        && !stage.demand.isHeavy()
                        && !stage.isSuspended()
                        && !stage.inputEdges.blocksAllTasks()) {
                    stage.attempts.forEach(attempt -> leasedTasks.add(attempt.task));
                }
            }
        }
        for (Task task; (task = leasedTasks.poll()) != null; ) {
            if (isNextWaiting(task)
                    && SourceSplits.canScanAhead(task.stage.plan.getSource(), task.index + 1)) {
                Task next = getTask(task.stage, task.index + 1);
                if (next.attempts.isEmpty()
                        && next.division == null
                        && next.partition.mustBeComputed()
                        && !leases.isRetry(next)
                        && leaseToIdleSlot(next)) {
                    leasedTasks.add(next);
                }
            }
        }
    }

    private boolean leaseToIdleSlot(Task task) {
        for (WorkerState worker : fleet.getWorkersByLoad()) {
            if (worker.load >= worker.slotCount) {
                break;
            }
            if (leases.tryLease(task, worker)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isNextWaiting(Task task) {
        return task.stage.lineage.scanWaitingIndexes.get(task.index + 1);
    }

    private static Task getTask(StageRun stage, int index) {
        return stage.partitions.get(index).task;
    }
}
