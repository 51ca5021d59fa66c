package io.spotline.scheduler.dispatch;

import io.spotline.scheduler.lineage.LocationPublisher;
import io.spotline.scheduler.policy.CheckpointPolicy;
import io.spotline.scheduler.state.Fleet;
import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.Outbox;
import io.spotline.scheduler.state.StageRun;
import io.spotline.scheduler.state.Task;
import io.spotline.scheduler.state.WorkerState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets workers fetch the input of a stage's first tasks during the tail of its producers. A hint is
 * no attempt: the task is leased, to the same worker, only after the digests of its inputs have
 * been committed. See journal/prefetch.md.
 */
public final class Prefetcher {
    private static final int MAX_PLAN_COUNT = 8;
    private static final long REVIEW_INTERVAL_MICROS = 20_000;

    private final Map<StageRun, PrefetchPlan> plansByStage = new LinkedHashMap<>();
    private final Fleet fleet;
    private final LeaseManager leases;
    private final LocationPublisher locations;
    private final Outbox outbox;
    private long nextReviewMicros;

    public Prefetcher(
            Fleet fleet, LeaseManager leases, LocationPublisher locations, Outbox outbox) {
        this.fleet = fleet;
        this.leases = leases;
        this.locations = locations;
        this.outbox = outbox;
    }

    public void removeJob(JobRun job) {
        plansByStage.keySet().removeIf(stage -> stage.job == job);
    }

    /** Call before the dispatcher, which would give the hinted tasks to other workers. */
    public void leaseHintedTasks(List<JobRun> jobs) {
        for (PrefetchPlan plan : List.copyOf(plansByStage.values())) {
            StageRun stage = plan.stage;
            if (!stage.isResolved()
                    || !jobs.contains(stage.job)
                    || CheckpointPolicy.isWaitingForCheckpoint(stage)) {
                continue;
            }
            if (plan.isPredicted(stage.layout)) {
                // A blocked attempt keeps what it has fetched, and does not count as load.
                plan.visitHints(
                        (worker, taskIndex) ->
                                leaseTask(stage.partitions.get(taskIndex).task, worker));
            }
            plan.dropHints();
            plansByStage.remove(stage);
        }
    }

    private void leaseTask(Task task, WorkerState worker) {
        if (task.stage.lineage.runnableRanks.get(task.rank)
                && !leases.isRetry(task)
                && worker.load < worker.slotCount
                && acceptsHint(worker, task.stage)) {
            leases.tryLease(task, worker);
        }
    }

    private boolean acceptsHint(WorkerState worker, StageRun stage) {
        return worker.acceptsData()
                && worker.getDiskFraction() < TaskDispatcher.FULL_DISK_FRACTION
                && leases.acceptsStage(worker, stage);
    }

    /** Call after all leases of a pass. With {@code hasBacklog}, other tasks get the next slots. */
    public void sendHints(List<JobRun> jobs, boolean hasBacklog) {
        if (hasBacklog) {
            return;
        }
        boolean isReviewDue = outbox.getNowMicros() >= nextReviewMicros;
        if (isReviewDue) {
            nextReviewMicros = outbox.getNowMicros() + REVIEW_INTERVAL_MICROS;
            jobs.forEach(this::addPlans);
        }
        for (PrefetchPlan plan : plansByStage.values()) {
            if (!plan.stage.isResolved()
                    && jobs.contains(plan.stage.job)
                    && (plan.startRoundIfDue(fleet.getWorkerCount()) || isReviewDue)) {
                addHints(plan);
            }
        }
    }

    private void addPlans(JobRun job) {
        for (StageRun producer : job.runningStages) {
            for (StageRun consumer : producer.consumers) {
                if (plansByStage.size() == MAX_PLAN_COUNT) {
                    return;
                }
                if (PrefetchPlan.canPrefetch(consumer)) {
                    plansByStage.computeIfAbsent(
                            consumer, _ -> new PrefetchPlan(consumer, locations, outbox));
                }
            }
        }
    }

    private void addHints(PrefetchPlan plan) {
        for (WorkerState worker : fleet.getWorkersByLoad()) {
            // On a worker without an idle core, fetching would slow the tail that all wait for.
            if (!plan.hasUnhintedTask() || worker.load >= worker.slotCount) {
                return;
            }
            int freeCount = worker.slotCount;
            for (PrefetchPlan other : plansByStage.values()) {
                freeCount -= other.countHints(worker);
            }
            if (freeCount > 0 && acceptsHint(worker, plan.stage)) {
                // An even share, because a stage can have fewer tasks than the fleet has slots.
                int shareCount =
                        (int)
                                Math.ceilDiv(
                                        (long) plan.getTaskCount() * worker.slotCount,
                                        fleet.getSlotCount());
                plan.addHints(worker, Math.min(freeCount, shareCount - plan.countHints(worker)));
            }
        }
    }
}
