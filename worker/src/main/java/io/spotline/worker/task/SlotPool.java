package io.spotline.worker.task;

import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.worker.process.CrashRecord;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many tasks compute at once, each on a thread of its job. A thread that finishes a task
 * starts the next, without a round trip to the worker loop. Thread-safe.
 */
public final class SlotPool implements AutoCloseable {
    // An isolated task waits for all slots, so no other task may overtake it.
    private static final Comparator<Ticket> START_ORDER =
            Comparator.<Ticket, Boolean>comparing(ticket -> !ticket.spec.getIsolated())
                    .thenComparingLong(ticket -> ticket.spec.getPriority())
                    .thenComparingLong(ticket -> ticket.sequenceNumber);

    private final int slotCount;
    private final long slotMemoryBytes;
    private final CrashRecord crashRecord;
    private final NavigableSet<Ticket> queue = new TreeSet<>(START_ORDER);
    private final Map<Ticket, Long> startNanosBySlotHolder = new HashMap<>();
    private final Set<Ticket> abandonedTickets = new HashSet<>();
    private final Map<Long, Long> cpuNanosByThreadId = new ConcurrentHashMap<>();
    private long submittedCount;
    private long releasedSlotNanos;
    private boolean isIsolatedTaskRunning;

    /** A submitted task. */
    static final class Ticket {
        private final TaskSpec spec;
        private final long sequenceNumber;
        private final JobThreads threads;
        private final Runnable work;

        private Ticket(TaskSpec spec, long sequenceNumber, JobThreads threads, Runnable work) {
            this.spec = spec;
            this.sequenceNumber = sequenceNumber;
            this.threads = threads;
            this.work = work;
        }
    }

    public SlotPool(int slotCount, long memoryBudgetBytes, CrashRecord crashRecord) {
        this.slotCount = slotCount;
        this.crashRecord = crashRecord;
        slotMemoryBytes = memoryBudgetBytes / slotCount;
    }

    int getSlotCount() {
        return slotCount;
    }

    long getSlotMemoryBytes() {
        return slotMemoryBytes;
    }

    /** Queues {@code work}. The lowest priority value runs first, and equal values in order. */
    synchronized Ticket submitTask(TaskSpec spec, JobThreads threads, Runnable work) {
        Ticket ticket = new Ticket(spec, submittedCount++, threads, work);
        queue.add(ticket);
        fillSlots(null);
        return ticket;
    }

    /** Returns true if the task was still queued, and therefore never runs. */
    synchronized boolean removeTask(Ticket ticket) {
        boolean wasQueued = queue.remove(ticket);
        fillSlots(null);
        return wasQueued;
    }

    /** Frees the slot of a cancelled task that does not stop. Returns false if it has stopped. */
    synchronized boolean abandonTask(Ticket ticket) {
        if (!releaseSlot(ticket)) {
            return false;
        }
        crashRecord.removeAttempt(ticket.spec.getAttemptId());
        abandonedTickets.add(ticket);
        fillSlots(null);
        return true;
    }

    /** Frees the slot of a task that waits for other tasks. It later continues without one. */
    synchronized void yieldSlot(Ticket ticket) {
        releaseSlot(ticket);
        fillSlots(null);
    }

    /** Returns the number of abandoned tasks that still run. */
    synchronized int countAbandonedTasks() {
        return abandonedTickets.size();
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
        while (!queue.isEmpty() && canStartTask(queue.getFirst())) {
            Ticket ticket = queue.removeFirst();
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

    private boolean canStartTask(Ticket ticket) {
        return !isIsolatedTaskRunning
                && startNanosBySlotHolder.size() < (ticket.spec.getIsolated() ? 1 : slotCount);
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
        abandonedTickets.remove(ticket);
        return fillSlots(ticket.threads);
    }

    private boolean releaseSlot(Ticket ticket) {
        Long startNanos = startNanosBySlotHolder.remove(ticket);
        if (startNanos != null) {
            isIsolatedTaskRunning = false;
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
