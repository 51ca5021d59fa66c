package io.spotline.scheduler;

import java.time.Duration;

/**
 * How the leader sizes the fleet.
 *
 * @param maxWorkerCount if positive, limits the usable worker count, and the leader releases the
 *     workers beyond that count
 * @param workerStartupTime the longest expected time from the request for a worker to its
 *     registration
 */
public record AutoscalingConfig(int maxWorkerCount, Duration workerStartupTime) {
    public static final Duration DEFAULT_WORKER_STARTUP_TIME = Duration.ofMinutes(4);

    /**
     * The default. Autoscaling saves the workers that would wait for a slow store or between jobs,
     * but released workers return only if something starts them. Turn it on where an autoscaler
     * follows {@code usable_worker_count}. See journal/fleet-sizing.md.
     */
    public static final AutoscalingConfig OFF =
            new AutoscalingConfig(0, DEFAULT_WORKER_STARTUP_TIME);

    public AutoscalingConfig {
        if (maxWorkerCount < 0 || !workerStartupTime.isPositive()) {
            throw new IllegalArgumentException(
                    "maxWorkerCount=%d must be at least 0, and workerStartupTime=%d ms positive"
                            .formatted(maxWorkerCount, workerStartupTime.toMillis()));
        }
    }

    public boolean isEnabled() {
        return maxWorkerCount > 0;
    }

    public double getStartupSeconds() {
        return workerStartupTime.toNanos() / 1e9;
    }
}
