package io.spotline.execution.pipe;

import java.time.Duration;

/**
 * Measures the time for which a task waits for its command, by samples. Neither a pause of the
 * worker nor the task's preparation of further input counts.
 */
final class CommandTimer {
    /** A longer interval between two samples means that the worker was paused. */
    private static final Duration MAX_SAMPLE_INTERVAL = Duration.ofSeconds(1);

    private final Duration timeout;
    private volatile boolean isTaskWaiting;
    private long sampleNanos = System.nanoTime();
    private Duration waitTime = Duration.ZERO;

    /** A {@code timeout} of zero never expires. */
    CommandTimer(Duration timeout) {
        this.timeout = timeout;
    }

    Duration getTimeout() {
        return timeout;
    }

    /** Called by the task's thread. */
    void setTaskWaiting(boolean isWaiting) {
        isTaskWaiting = isWaiting;
    }

    synchronized void resetTime() {
        waitTime = Duration.ZERO;
    }

    /** Returns whether the time since the previous sample counts toward a timeout. */
    synchronized boolean addSample() {
        long nowNanos = System.nanoTime();
        long intervalNanos = Math.min(nowNanos - sampleNanos, MAX_SAMPLE_INTERVAL.toNanos());
        sampleNanos = nowNanos;
        if (timeout.isZero() || !isTaskWaiting) {
            return false;
        }
        waitTime = waitTime.plusNanos(intervalNanos);
        return true;
    }

    synchronized boolean hasExpired() {
        return waitTime.compareTo(timeout) > 0;
    }
}
