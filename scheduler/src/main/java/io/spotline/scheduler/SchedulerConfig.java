package io.spotline.scheduler;

/**
 * The settings of one leader's scheduler.
 *
 * @param leaderEpoch positive, below 2^27, and higher than that of every earlier leader
 * @param idCounterSeed selects the first value of the counter in attempt and transfer ids
 * @param minWorkerCount jobs without their own setting stall below this number of workers
 * @param registrationGraceMicros the time for which a new leader with unfinished jobs waits for the
 *     previous leader's workers to register before it treats their partitions as lost; extended
 *     while registrations keep arriving
 * @param tickMicros the longest interval between calls of {@link Scheduler#schedule}
 * @param accountingIntervalMicros the interval between replicated accounting records
 * @param slotSampleFactor the slots that each registered slot stands for in the intervals that
 *     limit the leader's work; 1 except in a sampled simulation
 * @param maxLoadedPartitionCount the partitions of a job's ended branches, other than the gathered
 *     ones, above which the oldest branches are unloaded
 */
public record SchedulerConfig(
        long leaderEpoch,
        long idCounterSeed,
        int minWorkerCount,
        long registrationGraceMicros,
        long tickMicros,
        long accountingIntervalMicros,
        AutoscalingConfig autoscaling,
        int slotSampleFactor,
        int maxLoadedPartitionCount) {
    /** These take about 25 MB. */
    public static final int DEFAULT_MAX_LOADED_PARTITION_COUNT = 100_000;

    /** Creates the settings of a real cluster. */
    public SchedulerConfig(
            long leaderEpoch,
            long idCounterSeed,
            int minWorkerCount,
            long registrationGraceMicros,
            long tickMicros,
            long accountingIntervalMicros,
            AutoscalingConfig autoscaling) {
        this(
                leaderEpoch,
                idCounterSeed,
                minWorkerCount,
                registrationGraceMicros,
                tickMicros,
                accountingIntervalMicros,
                autoscaling,
                1,
                DEFAULT_MAX_LOADED_PARTITION_COUNT);
    }

    /** Creates settings without autoscaling. */
    public SchedulerConfig(
            long leaderEpoch,
            int minWorkerCount,
            long registrationGraceMicros,
            long tickMicros,
            long accountingIntervalMicros) {
        this(
                leaderEpoch,
                0,
                minWorkerCount,
                registrationGraceMicros,
                tickMicros,
                accountingIntervalMicros,
                AutoscalingConfig.OFF);
    }

    public SchedulerConfig withMaxLoadedPartitionCount(int partitionCount) {
        return new SchedulerConfig(
                leaderEpoch,
                idCounterSeed,
                minWorkerCount,
                registrationGraceMicros,
                tickMicros,
                accountingIntervalMicros,
                autoscaling,
                slotSampleFactor,
                partitionCount);
    }
}
