package io.spotline.worker.attempt;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Measures the wall time and the CPU time of the thread that has created it. */
final class ThreadTimer {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** System time is omitted, because the kernel charges network interrupts to any thread. */
    record Time(long runningMicros, long userCpuMicros) {}

    private final long startNanos = System.nanoTime();
    private final long startUserNanos = THREADS.getCurrentThreadUserTime();

    /** Returns the time since the creation, of which {@code waitNanos} do not count as running. */
    Time measureTime(long waitNanos) {
        return new Time(
                (System.nanoTime() - startNanos - waitNanos) / 1000,
                (THREADS.getCurrentThreadUserTime() - startUserNanos) / 1000);
    }
}
