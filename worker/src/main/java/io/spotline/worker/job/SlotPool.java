package io.spotline.worker.job;

import io.spotline.execution.task.TableBudget;
import io.spotline.protocol.message.CommandResources;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.worker.process.CrashRecord;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many tasks compute at once, each on a thread of its job, and the cores and the memory
 * of their commands. A thread that finishes a task starts the next, without a round trip to the
 * worker loop. Thread-safe.
 */
public final class SlotPool implements AutoCloseable {
    /** A {@code TaskSpec.priority} below this marks a rebuild. */
    private static final long MAX_REBUILD_PRIORITY = Integer.MIN_VALUE;

    // An isolated task waits for all slots, so no other task may overtake it.
    private static final Comparator<Ticket> START_ORDER =
            Comparator.<Ticket, Boolean>comparing(ticket -> !ticket.spec.getIsolated())
                    .thenComparing(ticket -> !isRebuild(ticket.spec))
                    .thenComparingLong(ticket -> -(long) ticket.spec.getJobPriority())
                    .thenComparingLong(ticket -> ticket.generation)
                    .thenComparingLong(ticket -> ticket.spec.getPriority())
                    .thenComparingLong(ticket -> ticket.sequenceNumber);

    private final int slotCount;
    private final long slotMemoryBytes;
    private final TableBudget tableBudget;
    private final long commandMemoryBytes;
    private final CrashRecord crashRecord;
    private final NavigableSet<Ticket> queue = new TreeSet<>(START_ORDER);
    private final Map<Ticket, Long> startNanosBySlotHolder = new HashMap<>();
    private final Map<Ticket, BooleanSupplier> blockChecksByAbandonedTicket = new HashMap<>();
    private final Map<Long, Long> cpuNanosByThreadId = new ConcurrentHashMap<>();
    private long submittedCount;

    /**
     * A heavy task has a generation to itself, so priorities reorder only the tasks between two
     * heavy ones, and neither kind starves the other.
     */
    private long currentGeneration;

    // Sums over the slot holders.
    private int usedCoreCount;
    private int heavyCoreCount;
    private long usedMemoryBytes;

    private long releasedSlotNanos;
    private boolean isIsolatedTaskRunning;

    /** A submitted task. */
    public final class Ticket {
        private final TaskSpec spec;
        private final long sequenceNumber;
        private final JobThreads threads;
        private final Runnable work;
        private final long generation;
        private final int coreCount;
        private final long memoryBytes;

        private Ticket(
                TaskSpec spec, CommandResources resources, JobThreads threads, Runnable work) {
            this.spec = spec;
            this.threads = threads;
            this.work = work;
            sequenceNumber = submittedCount++;
            // The leader leases only what fits. Anything else would block the queue permanently.
            coreCount = Math.clamp(resources.getCoreCount(), 1, slotCount);
            memoryBytes = Math.min(resources.getMemoryBytes(), commandMemoryBytes);
            generation = currentGeneration + (isHeavy() ? 1 : 0);
            currentGeneration += isHeavy() ? 2 : 0;
        }

        /** Returns whether the task's command states several cores, or its memory. */
        private boolean isHeavy() {
            return coreCount > 1 || memoryBytes > 0;
        }
    }

    public SlotPool(
            int slotCount,
            long memoryBudgetBytes,
            long commandMemoryBytes,
            CrashRecord crashRecord) {
        this.commandMemoryBytes = commandMemoryBytes;
        this.slotCount = slotCount;
        this.crashRecord = crashRecord;
        slotMemoryBytes = memoryBudgetBytes / slotCount;
        tableBudget = new TableBudget(slotCount, slotMemoryBytes);
    }

    static boolean isRebuild(TaskSpec spec) {
        return spec.getPriority() < MAX_REBUILD_PRIORITY;
    }

    public int getSlotCount() {
        return slotCount;
    }

    public long getSlotMemoryBytes() {
        return slotMemoryBytes;
    }

    public TableBudget getTableBudget() {
        return tableBudget;
    }

    /** Queues {@code work}. The lowest priority value runs first, and equal values in order. */
    public synchronized Ticket submitTask(
            TaskSpec spec, CommandResources resources, JobThreads threads, Runnable work) {
        Ticket ticket = new Ticket(spec, resources, threads, work);
        queue.add(ticket);
        fillSlots(null);
        return ticket;
    }

    /** Returns true if the task was still queued, and therefore never runs. */
    public synchronized boolean removeTask(Ticket ticket) {
        boolean wasQueued = queue.remove(ticket);
        fillSlots(null);
        return wasQueued;
    }

    /**
     * Frees the slot of a cancelled task that does not stop. Returns false if it has stopped.
     *
     * @param isBlocked whether the task is in a call on a mount, and so uses no CPU time
     */
    public synchronized boolean abandonTask(Ticket ticket, BooleanSupplier isBlocked) {
        if (!releaseSlot(ticket)) {
            return false;
        }
        crashRecord.removeAttempt(ticket.spec.getAttemptId());
        blockChecksByAbandonedTicket.put(ticket, isBlocked);
        fillSlots(null);
        return true;
    }

    /** Frees the slot of a task that waits for other tasks. It later continues without one. */
    public synchronized void yieldSlot(Ticket ticket) {
        releaseSlot(ticket);
        fillSlots(null);
    }

    /** Returns the number of abandoned tasks that still run. */
    synchronized int countAbandonedTasks() {
        return blockChecksByAbandonedTicket.size();
    }

    /** Returns the number of abandoned tasks that are blocked on a mount. */
    synchronized long countBlockedTasks() {
        return blockChecksByAbandonedTicket.values().stream()
                .filter(BooleanSupplier::getAsBoolean)
                .count();
    }

    /** Returns the time for which all tasks so far have held slots. */
    synchronized Duration measureTotalSlotTime() {
        return measureUnfinishedWork().plusNanos(releasedSlotNanos);
    }

    /** Returns the total time for which the running tasks have held their slots. */
    synchronized Duration measureUnfinishedWork() {
        long nowNanos = System.nanoTime();
        return Duration.ofNanos(
                startNanosBySlotHolder.values().stream()
                        .mapToLong(startNanos -> nowNanos - startNanos)
                        .sum());
    }

    /**
     * Gives the free slots to queued tasks.
     *
     * @param callerThreads the threads that the caller is one of, if it can run a task itself
     * @return the task that the caller must run, if any
     */
    private @Nullable Ticket fillSlots(@Nullable JobThreads callerThreads) {
        Ticket callerTicket = null;
        for (Ticket next; (next = findStartableTask()) != null; ) {
            Ticket ticket = next;
            queue.remove(ticket);
            addUsage(ticket, 1);
            startNanosBySlotHolder.put(ticket, System.nanoTime());
            isIsolatedTaskRunning = ticket.spec.getIsolated();
            if (callerTicket == null && ticket.threads.equals(callerThreads)) {
                callerTicket = ticket;
            } else {
                ticket.threads.startAction(() -> runTasks(ticket));
            }
        }
        return callerTicket;
    }

    /**
     * While the first heavy task waits for other heavy ones, ordinary tasks use the remaining
     * slots. Once it waits only for ordinary tasks, it collects the slots that they leave.
     */
    private @Nullable Ticket findStartableTask() {
        boolean isHeavyTaskWaiting = false;
        for (Ticket ticket : queue) {
            if (!ticket.isHeavy()
                    || ticket.spec.getIsolated()
                    || !(isHeavyTaskWaiting || waitsForHeavyTasks(ticket))) {
                return canStartTask(ticket) ? ticket : null;
            }
            isHeavyTaskWaiting = true;
        }
        return null;
    }

    private boolean waitsForHeavyTasks(Ticket ticket) {
        return heavyCoreCount + ticket.coreCount > slotCount
                || ticket.memoryBytes > commandMemoryBytes - usedMemoryBytes;
    }

    private boolean canStartTask(Ticket ticket) {
        // One command can hold all cores for long, so a rebuild may share one, and its unused heap.
        int sharedCoreCount = isRebuild(ticket.spec) && !ticket.isHeavy() ? 1 : 0;
        return !isIsolatedTaskRunning
                && startNanosBySlotHolder.size() < (ticket.spec.getIsolated() ? 1 : slotCount)
                && usedCoreCount + ticket.coreCount <= slotCount + sharedCoreCount;
    }

    private void addUsage(Ticket ticket, int sign) {
        usedCoreCount += sign * ticket.coreCount;
        heavyCoreCount += ticket.isHeavy() ? sign * ticket.coreCount : 0;
        usedMemoryBytes += sign * ticket.memoryBytes;
    }

    /** Returns the CPU time that the tasks' threads have used since the previous call. */
    long takeCpuNanos() {
        long totalNanos = 0;
        for (var entries = cpuNanosByThreadId.entrySet().iterator(); entries.hasNext(); ) {
            Map.Entry<Long, Long> entry = entries.next();
            long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(entry.getKey());
            if (cpuNanos < 0) {
                entries.remove();
            } else {
                totalNanos += cpuNanos - entry.setValue(cpuNanos);
            }
        }
        return totalNanos;
    }

    private void runTasks(Ticket firstTicket) {
        cpuNanosByThreadId.putIfAbsent(Thread.currentThread().threadId(), 0L);
        for (Ticket ticket = firstTicket; ticket != null; ticket = finishTask(ticket)) {
            RunningTask task =
                    RunningTask.newBuilder()
                            .setAttemptId(ticket.spec.getAttemptId())
                            .setKey(ticket.spec.getKey())
                            .setInputsFetched(true)
                            .build();
            crashRecord.addAttempt(task, ticket.threads.getIdentity(), Thread.currentThread());
            ticket.work.run();
            crashRecord.removeAttempt(task.getAttemptId());
        }
    }

    private synchronized @Nullable Ticket finishTask(Ticket ticket) {
        releaseSlot(ticket);
        blockChecksByAbandonedTicket.remove(ticket);
        return fillSlots(ticket.threads);
    }

    private boolean releaseSlot(Ticket ticket) {
        Long startNanos = startNanosBySlotHolder.remove(ticket);
        if (startNanos != null) {
            isIsolatedTaskRunning = false;
            addUsage(ticket, -1);
            releasedSlotNanos += System.nanoTime() - startNanos;
        }
        return startNanos != null;
    }

    @Override
    public void close() {
        List<JobThreads> busyThreads;
        synchronized (this) {
            queue.clear();
            busyThreads =
                    startNanosBySlotHolder.keySet().stream()
                            .map(ticket -> ticket.threads)
                            .distinct()
                            .toList();
        }
        busyThreads.forEach(JobThreads::stopThreads);
    }
}
