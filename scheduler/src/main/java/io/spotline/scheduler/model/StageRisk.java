package io.spotline.scheduler.model;

/** The cost model's latest figures for one stage. Times are seconds of the whole fleet. */
public final class StageRisk {
    /** The expected delay if the stage is read after a burst, and after a single loss. */
    public double burstDelaySeconds;

    public double lossDelaySeconds;

    /** The probability that a burst leaves the stage without one of its partitions. */
    public double burstPartitionLossProbability;

    /** The work since the last stage that would probably survive a burst, and a single loss. */
    public double burstChainSeconds;

    public double lossChainSeconds;

    /** The work since the last saved checkpoint. */
    public double unsavedSeconds;

    /** How often per second a rebuild is expected to read the stage, after bursts and otherwise. */
    public double burstReadRate;

    public double lossReadRate;

    /** The total time for which all tasks of a consumer have waited for lost partitions. */
    public double blockingSeconds;

    /** The time of the last evaluation, if they waited then; otherwise 0. */
    public long lastBlockingMicros;

    /**
     * In a branch: the work of the stage and its ancestors since the last one that is copied or
     * saved.
     */
    public double branchChainSeconds;
}
