package io.spotline.scheduler;

/**
 * The settings of one leader's scheduler.
 *
 * @param leaderEpoch positive, below 2^27, and higher than that of every earlier leader
 * @param minWorkerCount jobs without their own setting stall below this number of workers
 * @param registrationGraceMicros the time for which a new leader with unfinished jobs waits for the
 *     previous leader's workers to register before it treats their partitions as lost; extended
 *     while registrations keep arriving
 * @param tickMicros the longest interval between calls of {@link Scheduler#schedule}
 * @param accountingIntervalMicros the interval between replicated accounting records
 */
public record SchedulerConfig(
        long leaderEpoch,
        int minWorkerCount,
        long registrationGraceMicros,
        long tickMicros,
        long accountingIntervalMicros,
        AutoscalingConfig autoscaling) {
    /** Creates settings without autoscaling. */
    public SchedulerConfig(
            long leaderEpoch,
            int minWorkerCount,
            long registrationGraceMicros,
            long tickMicros,
            long accountingIntervalMicros) {
        this(
                leaderEpoch,
                minWorkerCount,
                registrationGraceMicros,
                tickMicros,
                accountingIntervalMicros,
                AutoscalingConfig.OFF);
    }
}
