package io.spotline.testbed.simulation;

import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.testbed.trace.Trace;
import java.time.Duration;

/**
 * The workers. Sizes are per worker.
 *
 * @param startupSeconds the time from a replacement's start to its registration
 * @param warmupSeconds the time that each slot of a replacement loses to JIT compilation
 * @param coldStartSeconds the time that a replacement loses in its first fetches; it loads the job
 *     for a quarter of that
 */
public record FleetProfile(
        int workerCount,
        int slotCount,
        double diskBudgetBytes,
        NetworkProfile network,
        double startupSeconds,
        double warmupSeconds,
        double coldStartSeconds,
        AutoscalingConfig autoscaling) {
    /** The start and warm-up times are those of real one-core workers. */
    public static final FleetProfile FULL_SIZE =
            new FleetProfile(800, 8, 600e9, NetworkProfile.DATACENTER, 1.5, 3);

    static final int ON_DEMAND_POOL_INDEX = Trace.POOL_COUNT;

    /** Creates a fleet of fixed size. */
    public FleetProfile(
            int workerCount,
            int slotCount,
            double diskBudgetBytes,
            NetworkProfile network,
            double startupSeconds,
            double warmupSeconds) {
        this(
                workerCount,
                slotCount,
                diskBudgetBytes,
                network,
                startupSeconds,
                warmupSeconds,
                0,
                AutoscalingConfig.OFF);
    }

    /** Returns this fleet with up to {@code workerCount} workers, as the controller chooses. */
    public FleetProfile withAutoscaling(Duration workerStartupTime) {
        return withAutoscaling(new AutoscalingConfig(workerCount, workerStartupTime));
    }

    public FleetProfile withAutoscaling(AutoscalingConfig config) {
        return new FleetProfile(
                workerCount,
                slotCount,
                diskBudgetBytes,
                network,
                startupSeconds,
                warmupSeconds,
                coldStartSeconds,
                config);
    }

    public FleetProfile withColdStart(double seconds) {
        return new FleetProfile(
                workerCount,
                slotCount,
                diskBudgetBytes,
                network,
                startupSeconds,
                warmupSeconds,
                seconds,
                autoscaling);
    }

    /** The slots from {@code workerCount} upward are on demand. */
    int getPoolIndex(int slotIndex) {
        return slotIndex < workerCount ? slotIndex % Trace.POOL_COUNT : ON_DEMAND_POOL_INDEX;
    }
}
