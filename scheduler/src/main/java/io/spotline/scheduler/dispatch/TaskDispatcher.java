package io.spotline.scheduler.dispatch;

import io.spotline.scheduler.estimate.CopyCostEstimator;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobListener;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.protection.ProtectionReconciler;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Leases runnable tasks to workers: fairly among the jobs of one priority, and by urgency within a
 * job.
 */
public final class TaskDispatcher implements JobListener {
    /** Workers whose disks are this full get tasks only if all candidates are. */
    static final double FULL_DISK_FRACTION = 0.9;

    /** Is below the priority of every job. */
    public static final long NO_PRIORITY = Long.MIN_VALUE;

    private static final int MAX_FULL_WORKER_SKIPS = 16;

    /** Keeps a pass independent of the depth of a rebuild, whose lowest level comes first. */
    private static final int MAX_BLOCKED_STAGES = 128;

    /** Each wave of leases waits once for the levels below it, so a rebuild should need few. */
    private static final int BLOCKED_REBUILDS_PER_SLOT = 4;

    /** For each stage with a narrow input, the tasks whose input each worker held at the start. */
    private final Map<StageRun, Map<WorkerState, Deque<Task>>> localTasksByStage = new HashMap<>();

    private final Fleet fleet;
    private final LeaseManager leases;
    private final CopyCostEstimator copyCosts;
    private final Outbox outbox;

    public TaskDispatcher(
            Fleet fleet, LeaseManager leases, CopyCostEstimator copyCosts, Outbox outbox) {
        this.copyCosts = copyCosts;
        this.fleet = fleet;
        this.leases = leases;
        this.outbox = outbox;
    }

    @Override
    public void removeJob(JobRun job) {
        localTasksByStage.keySet().removeIf(stage -> stage.job == job);
    }

    /**
     * Leases tasks of {@code jobs}, which have one priority, but none to a worker that suits one of
     * {@code waitingStages} with a higher one. Returns whether a task that could run has no lease.
     *
     * @param isContended whether several jobs, of any priority, have runnable tasks
     */
    public boolean dispatchTasks(
            List<JobRun> jobs, Set<StageRun> waitingStages, boolean isContended) {
        boolean hasBacklog = false;
        PriorityQueue<JobCursor> cursors =
                new PriorityQueue<>(
                        Comparator.<JobCursor>comparingInt(cursor -> cursor.job.load)
                                .thenComparingInt(cursor -> cursor.order));
        for (JobRun job : jobs) {
            job.deferral.observeLoad(fleet.getSlotCount(), outbox.getNowMicros());
            if (!job.runnableStages.isEmpty()) {
                cursors.add(new JobCursor(job, cursors.size()));
            }
        }
        leases.reserveWorkers(waitingStages);
        for (JobCursor cursor; (cursor = cursors.poll()) != null; ) {
            if (cursor.leaseNextTask(isContended)) {
                cursors.add(cursor);
            } else {
                if (cursor.stage != null && cursor.blockedStageCount < MAX_BLOCKED_STAGES) {
                    hasBacklog = true;
                }
                if (hasBacklog && isFleetFull()) {
                    break;
                }
            }
        }
        leases.reserveWorkers(Set.of());
        if (fleet.hasHeavyLoad()) {
            jobs.forEach(this::leaseRebuildsBesideCommands);
        }
        jobs.forEach(this::leaseBlockedRebuilds);
        return hasBacklog;
    }

    private boolean isFleetFull() {
        NavigableSet<WorkerState> workers = fleet.getWorkersByLoad();
        return fleet.getDrainingWorkers().isEmpty()
                && (workers.isEmpty()
                        || workers.first().load >= getCapacity(workers.first(), true));
    }

    /** Walks the runnable tasks of one job during one pass. */
    private final class JobCursor {
        final JobRun job;
        final int order;
        private @Nullable StageRun stage;
        private int nextRank;
        private int runnableCount;
        private int blockedStageCount;

        JobCursor(JobRun job, int order) {
            this.job = job;
            this.order = order;
            enterStage(job.runnableStages.first());
        }

        private void enterStage(@Nullable StageRun nextStage) {
            stage = nextStage;
            nextRank = 0;
            runnableCount = nextStage == null ? 0 : nextStage.lineage.runnableRanks.cardinality();
        }

        boolean leaseNextTask(boolean isContended) {
            for (StageRun current;
                    (current = stage) != null && blockedStageCount < MAX_BLOCKED_STAGES;
                    enterStage(job.runnableStages.higher(current))) {
                if (runnableCount == 0) {
                    job.runnableStages.remove(current);
                    localTasksByStage.remove(current);
                    continue;
                }
                if (current.isSuspended() || job.deferral.isDeferred(current)) {
                    continue;
                }
                boolean isReady =
                        !current.inputEdges.blocksAllTasks()
                                && !ProtectionReconciler.isWaitingForCheckpoint(current);
                if (isReady && current.localityDelay.isActive(outbox.getNowMicros())) {
                    if (leaseLocalTask(current)) {
                        runnableCount--;
                        return true;
                    }
                } else if (isReady) {
                    // In a stage's last wave, a task that is queued on one worker would miss a slot
                    // that frees up earlier on another. But no slot frees up while another job
                    // keeps the queues full.
                    boolean hasOtherWork =
                            isContended
                                    || job.branches.getPendingCount() > 0
                                    || current.isCompleted();
                    boolean allowsQueueing =
                            hasOtherWork
                                    || runnableCount
                                                    + current.lineage.scanWaitingIndexes
                                                            .cardinality()
                                            > fleet.getSlotCount() / 2;
                    boolean limitsReads =
                            !hasOtherWork
                                    && SourceQueueRule.isFirstWave(current, fleet.getSlotCount());
                    WorkerState worker =
                            current.demand.isHeavy()
                                    ? chooseHeavyWorker(current, allowsQueueing)
                                    : chooseWorker(current, allowsQueueing, limitsReads);
                    // Other tasks can use the slots that are left beside heavy ones or uploads.
                    if (worker == null
                            && !current.demand.isHeavy()
                            && !(current.isSink() && fleet.hasIdleSlot())) {
                        return false;
                    }
                    if (worker != null && leaseTask(current, worker)) {
                        runnableCount--;
                        return true;
                    }
                }
                blockedStageCount++;
            }
            return false;
        }

        /** Leases a task to {@code worker}, or a retry to the worker that suits it. */
        private boolean leaseTask(StageRun current, WorkerState worker) {
            Task localTask =
                    current.inputEdges.hasNarrowEdge()
                            ? takeLocalTask(current, worker)
                            : findColumnTask(current, worker);
            if (localTask != null && leases.tryLease(localTask, worker)) {
                return true;
            }
            for (int rank; (rank = current.lineage.runnableRanks.nextSetBit(nextRank)) >= 0; ) {
                nextRank = rank + 1;
                Task task = current.tasksByRank.get(rank);
                if (!current.inputEdges.blocksTask(task)
                        && (leases.isRetry(task)
                                ? leaseRetry(task)
                                : leases.tryLease(task, worker))) {
                    return true;
                }
            }
            return false;
        }
    }

    /** Leases {@code task} to the least loaded eligible worker, if one has room. */
    private boolean leaseRetry(Task task) {
        for (WorkerState worker : fleet.getWorkersByLoad()) {
            if (worker.load >= getCapacity(worker, true)) {
                break;
            }
            if (worker.heavyLoad.hasRoom(task.stage.demand, true)
                    && leases.tryLease(task, worker)) {
                return true;
            }
        }
        return false;
    }

    /** Leases one task to the least loaded worker that holds its input and has room. */
    private boolean leaseLocalTask(StageRun stage) {
        for (WorkerState worker : fleet.getWorkersByLoad()) {
            if (worker.load >= getCapacity(worker, true)) {
                return false;
            }
            Task task =
                    worker.getDiskFraction() < FULL_DISK_FRACTION
                                    && worker.heavyLoad.hasRoom(stage.demand, false)
                                    && leases.acceptsStage(worker, stage)
                            ? takeLocalTask(stage, worker)
                            : null;
            if (task != null && leases.tryLease(task, worker)) {
                return true;
            }
        }
        return false;
    }

    /** Returns a task whose input {@code worker} holds. The caller must lease it. */
    private @Nullable Task takeLocalTask(StageRun stage, WorkerState worker) {
        Deque<Task> localTasks =
                localTasksByStage.computeIfAbsent(stage, this::groupTasksByHolder).get(worker);
        for (Task task; localTasks != null && (task = localTasks.pollLast()) != null; ) {
            if (stage.lineage.runnableRanks.get(task.rank)
                    && !leases.isRetry(task)
                    && !stage.inputEdges.blocksTask(task)) {
                stage.localityDelay.recordLocalLease(outbox.getNowMicros());
                return task;
            }
        }
        return null;
    }

    /** Returns a task that reads the relays of the column of {@code worker}, or of the next one. */
    private @Nullable Task findColumnTask(StageRun stage, WorkerState worker) {
        if (stage.inputEdges.findInputGrid() == null) {
            return null;
        }
        // The tasks are in the order of their keys.
        BitSet ranks = stage.lineage.runnableRanks;
        int firstRank =
                (int) Math.ceil(worker.gridPosition.columnFraction() * stage.tasksByRank.size());
        int rank = ranks.nextSetBit(firstRank);
        rank = rank >= 0 ? rank : ranks.previousSetBit(firstRank);
        return rank < 0 || leases.isRetry(stage.tasksByRank.get(rank))
                ? null
                : stage.tasksByRank.get(rank);
    }

    public static int getCapacity(WorkerState worker, boolean allowsQueueing) {
        return worker.slotCount + (allowsQueueing ? Math.ceilDiv(worker.slotCount, 2) : 0);
    }

    private Map<WorkerState, Deque<Task>> groupTasksByHolder(StageRun stage) {
        stage.localityDelay.setTransferMicros(
                1e6
                        * copyCosts.estimateCost().secondsPerByte()
                        * stage.inputEdges.estimateNarrowBytes()
                        / stage.partitions.size());
        Map<WorkerState, Deque<Task>> tasksByHolder = new HashMap<>();
        stage.lineage.runnableRanks.stream()
                .mapToObj(stage.tasksByRank::get)
                .forEach(
                        task -> {
                            for (WorkerState holder :
                                    stage.inputEdges
                                            .findNarrowPartitions(task)
                                            .getFirst()
                                            .holders) {
                                tasksByHolder
                                        .computeIfAbsent(holder, _ -> new ArrayDeque<>())
                                        .add(task);
                            }
                        });
        return tasksByHolder;
    }

    /** Prefers a worker on which a task of the heavy {@code stage} waits for no other heavy one. */
    private @Nullable WorkerState chooseHeavyWorker(StageRun stage, boolean allowsQueueing) {
        WorkerState choice = null;
        for (WorkerState worker : fleet.getWorkersByLoad()) {
            if (worker.load >= getCapacity(worker, allowsQueueing)) {
                break;
            }
            if (worker.heavyLoad.hasRoom(stage.demand, allowsQueueing)
                    && leases.acceptsStage(worker, stage)) {
                if (worker.heavyLoad.hasRoom(stage.demand, false)
                        && worker.getDiskFraction() < FULL_DISK_FRACTION) {
                    return worker;
                }
                choice = choice == null ? worker : choice;
            }
        }
        return choice;
    }

    /**
     * The tasks that are queued behind a heavy one can fill a worker's capacity for long. Such a
     * worker still gets one rebuild at a time, which it starts before them.
     */
    private void leaseRebuildsBesideCommands(JobRun job) {
        Deque<Task> tasks =
                job.runnableStages.stream()
                        .takeWhile(StageRun::isCompleted)
                        .filter(stage -> !stage.inputEdges.blocksAllTasks() && !stage.isSuspended())
                        .flatMap(
                                stage ->
                                        stage.lineage.runnableRanks.stream()
                                                .mapToObj(stage.tasksByRank::get))
                        .filter(task -> !task.stage.inputEdges.blocksTask(task))
                        .limit(fleet.getWorkerCount())
                        .collect(Collectors.toCollection(ArrayDeque::new));
        if (tasks.isEmpty()) {
            return;
        }
        for (WorkerState worker : List.copyOf(fleet.getWorkersByLoad())) {
            if (!tasks.isEmpty()
                    && !worker.heavyLoad.isEmpty()
                    && worker.attemptsById.values().stream()
                            .noneMatch(
                                    attempt ->
                                            !attempt.isBlocked && attempt.task.stage.isCompleted())
                    && leases.tryLease(tasks.element(), worker)) {
                tasks.remove();
            }
        }
    }

    /** With {@code allowsQueueing}, a worker gets tasks beyond its slots, to fetch ahead. */
    private @Nullable WorkerState chooseWorker(
            StageRun stage, boolean allowsQueueing, boolean limitsReads) {
        WorkerState choice = null;
        int skipCount = 0;
        for (WorkerState worker : fleet.getWorkersByLoad()) {
            if (!leases.acceptsStage(worker, stage)) {
                continue;
            }
            if (worker.load >= getCapacity(worker, allowsQueueing)) {
                break;
            }
            if (limitsReads && !SourceQueueRule.acceptsRead(worker)) {
                continue;
            }
            if (skipCount++ == MAX_FULL_WORKER_SKIPS) {
                break;
            }
            if (choice == null || worker.storedBytes < choice.storedBytes) {
                choice = worker;
            }
            if (worker.getDiskFraction() < FULL_DISK_FRACTION) {
                choice = worker;
                break;
            }
        }
        if ((choice == null || choice.load >= choice.slotCount) && stage.job.policy.makesCopies()) {
            for (WorkerState worker : fleet.getDrainingWorkers()) {
                if (worker.load < worker.slotCount && leases.acceptsStage(worker, stage)) {
                    return worker;
                }
            }
        }
        return choice;
    }

    /**
     * Leases the upper levels of a rebuild before their inputs are complete. They fetch what exists
     * now, so later losses cannot restart the chain, and each starts as soon as its last input
     * does.
     */
    private void leaseBlockedRebuilds(JobRun job) {
        int leaseBudget = BLOCKED_REBUILDS_PER_SLOT * fleet.getSlotCount();
        for (StageRun stage : job.runningStages) {
            leaseBudget -= stage.isCompleted() ? stage.attempts.size() : 0;
        }
        for (StageRun stage : job.runnableStages) {
            if (!stage.isCompleted() || leaseBudget <= 0) {
                return;
            }
            if (stage.lineage.runnableRanks.isEmpty()
                    || !stage.inputEdges.blocksAllTasks()
                    || stage.isSuspended()) {
                continue;
            }
            Map<WorkerState, Integer> leaseCounts = new HashMap<>();
            stage.attempts.forEach(attempt -> leaseCounts.merge(attempt.worker, 1, Integer::sum));
            PriorityQueue<WorkerState> workers =
                    new PriorityQueue<>(
                            Comparator.<WorkerState>comparingDouble(
                                            worker ->
                                                    (double) leaseCounts.getOrDefault(worker, 0)
                                                            / worker.slotCount)
                                    .thenComparingInt(worker -> worker.attemptsById.size())
                                    .thenComparingInt(worker -> worker.sequenceNumber));
            fleet.getWorkersByLoad().stream()
                    .filter(worker -> leases.acceptsStage(worker, stage))
                    .forEach(workers::add);
            for (int rank = -1;
                    leaseBudget > 0
                            && !workers.isEmpty()
                            && (rank = stage.lineage.runnableRanks.nextSetBit(rank + 1)) >= 0;
                    leaseBudget--) {
                if (leases.isRetry(stage.tasksByRank.get(rank))) {
                    continue;
                }
                WorkerState worker = workers.remove();
                Task columnTask = findColumnTask(stage, worker);
                leases.tryLease(
                        columnTask != null ? columnTask : stage.tasksByRank.get(rank), worker);
                rank -= columnTask != null ? 1 : 0;
                leaseCounts.merge(worker, 1, Integer::sum);
                workers.add(worker);
            }
        }
    }
}
