package io.spotline.worker.shuffle;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Sums the CPU time of peer copies, which is their cost in the leader's policy. Thread-safe. */
public final class CopyCpuMeter {
    /**
     * The receiver's socket reads share a thread with all other work of its loop, so they are taken
     * to cost as much as the sender's part.
     */
    private static final int SENDING_WEIGHT = 2;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final AtomicLong unreportedNanos = new AtomicLong();

    /** Returns the CPU time of the calling thread, for a later call on the same thread. */
    public long getThreadNanos() {
        return threads.getCurrentThreadCpuTime();
    }

    /** Counts the time since {@code startNanos} as spent on writing and verifying a copy. */
    public void addStoringTime(long startNanos) {
        unreportedNanos.addAndGet(getThreadNanos() - startNanos);
    }

    void addSendingTime(long startNanos) {
        unreportedNanos.addAndGet(SENDING_WEIGHT * (getThreadNanos() - startNanos));
    }

    /** Returns the time that was counted since the last call. */
    public long takeMicros() {
        return TimeUnit.NANOSECONDS.toMicros(unreportedNanos.getAndSet(0));
    }
}
