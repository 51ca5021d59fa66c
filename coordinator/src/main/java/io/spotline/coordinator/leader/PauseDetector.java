package io.spotline.coordinator.leader;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Notices that the calling thread has not run. After a pause of the process, the workers' reports
 * are still in the sockets, so a scheduling pass would duplicate finished tasks as stragglers.
 */
final class PauseDetector {
    /** No attempt is a straggler before this time. It far exceeds the loop's wait for an event. */
    private static final Duration MIN_PAUSE = Duration.ofMillis(500);

    private static final Duration MAX_READ_DELAY = Duration.ofMillis(500);

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final LongSupplier idleNanoClock;
    private long startNanos;

    PauseDetector() {
        this(() -> System.nanoTime() - THREADS.getCurrentThreadCpuTime());
    }

    /** {@code idleNanoClock} advances while the thread uses no CPU time. */
    PauseDetector(LongSupplier idleNanoClock) {
        this.idleNanoClock = idleNanoClock;
        restartMeasurement();
    }

    void restartMeasurement() {
        startNanos = idleNanoClock.getAsLong();
    }

    /** Returns the time to allow for reading the backlog of a pause, or zero without one. */
    Duration computeReadDelay() {
        Duration idleTime = Duration.ofNanos(idleNanoClock.getAsLong() - startNanos);
        return idleTime.compareTo(MIN_PAUSE) < 0
                ? Duration.ZERO
                : Collections.min(List.of(idleTime.dividedBy(4), MAX_READ_DELAY));
    }
}
