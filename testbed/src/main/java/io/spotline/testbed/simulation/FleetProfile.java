package io.spotline.testbed.simulation;

import io.spotline.scheduler.AutoscalingConfig;
import java.time.Duration;

/**
 * The workers. Rates and sizes are per worker.
 *
 * @param copyBytesPerSecond the limit of peer copies, for sending and for receiving
 * @param copyCpuSecondsPerByte the CPU time of a copy, half at each end
 * @param startupSeconds the time from a replacement's start to its registration
 * @param warmupSeconds the time that each slot of a replacement loses to JIT compilation
 */
public record FleetProfile(
        int workerCount,
        int slotCount,
        double diskBudgetBytes,
        double linkBytesPerSecond,
        double copyBytesPerSecond,
        double copyCpuSecondsPerByte,
        double startupSeconds,
        double warmupSeconds,
        AutoscalingConfig autoscaling) {
    /**
     * One copy of a 4 TB stage costs 1.5% of the stage's 25,600 tasks of 26 s. The start and
     * warm-up times are those of real one-core workers.
     */
    public static final FleetProfile FULL_SIZE =
            new FleetProfile(800, 8, 600e9, 1.25e9, 0.5e9, 0.015 * 25_600 * 26 / 4e12, 1.5, 3);

    /** Creates a fleet of fixed size. */
    public FleetProfile(
            int workerCount,
            int slotCount,
            double diskBudgetBytes,
            double linkBytesPerSecond,
            double copyBytesPerSecond,
            double copyCpuSecondsPerByte,
            double startupSeconds,
            double warmupSeconds) {
        this(
                workerCount,
                slotCount,
                diskBudgetBytes,
                linkBytesPerSecond,
                copyBytesPerSecond,
                copyCpuSecondsPerByte,
                startupSeconds,
                warmupSeconds,
                AutoscalingConfig.OFF);
    }

    /** Returns this fleet with up to {@code workerCount} workers, as many as the leader can use. */
    public FleetProfile withAutoscaling(Duration workerStartupTime) {
        return new FleetProfile(
                workerCount,
                slotCount,
                diskBudgetBytes,
                linkBytesPerSecond,
                copyBytesPerSecond,
                copyCpuSecondsPerByte,
                startupSeconds,
                warmupSeconds,
                new AutoscalingConfig(workerCount, workerStartupTime));
    }
}
