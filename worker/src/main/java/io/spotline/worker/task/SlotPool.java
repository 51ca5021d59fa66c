package io.spotline.worker.task;

import io.spotline.worker.concurrent.WorkerLoop;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * One thread per slot. A thread takes its next task straight from the queue, without a round trip
 * to the worker loop. The methods are confined to that loop.
 */
public final class SlotPool implements AutoCloseable {
    private final ThreadPoolExecutor executor;
    private final int slotCount;
    private final long slotMemoryBytes;
    private long submittedCount;

    /** A queued task: the lowest priority value runs first, and equal values in order. */
    record Ticket(long priority, long sequenceNumber, Runnable work)
            implements Runnable, Comparable<Ticket> {
        @Override
        public void run() {
            work.run();
        }

        @Override
        public int compareTo(Ticket other) {
            return priority != other.priority
                    ? Long.compare(priority, other.priority)
                    : Long.compare(sequenceNumber, other.sequenceNumber);
        }
    }

    public SlotPool(int slotCount, long memoryBudgetBytes) {
        this.slotCount = slotCount;
        slotMemoryBytes = memoryBudgetBytes / slotCount;
        executor =
                new ThreadPoolExecutor(
                        slotCount,
                        Integer.MAX_VALUE,
                        0,
                        TimeUnit.SECONDS,
                        new PriorityBlockingQueue<>(),
                        Thread.ofPlatform().daemon().name("worker-slot-", 0).factory(),
                        new ThreadPoolExecutor.DiscardPolicy());
    }

    int getSlotCount() {
        return slotCount;
    }

    long getSlotMemoryBytes() {
        return slotMemoryBytes;
    }

    Ticket submitTask(long priority, Runnable work) {
        Ticket ticket = new Ticket(priority, submittedCount++, work);
        executor.execute(ticket);
        return ticket;
    }

    /** Returns true if the task was still queued, and therefore never runs. */
    boolean removeTask(Ticket ticket) {
        return executor.remove(ticket);
    }

    /**
     * Adds a thread in place of one that a cancelled task does not give up, or removes it again.
     */
    void adjustThreadCount(int delta) {
        executor.setCorePoolSize(executor.getCorePoolSize() + delta);
    }

    @Override
    public void close() {
        WorkerLoop.stopExecutor(executor);
    }
}
