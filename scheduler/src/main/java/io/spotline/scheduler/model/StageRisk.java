package io.spotline.scheduler.model;

/** The cost model's latest figures for one stage. */
public final class StageRisk {
    public final HazardRisk singleLoss = new HazardRisk();
    public final HazardRisk burst = new HazardRisk();
    public final HazardRisk totalLoss = new HazardRisk();

    /** The expected time for which the stage's present protection is maintained. */
    public double horizonSeconds;

    /** The total time for which all tasks of a consumer have waited for lost partitions. */
    public double blockingSeconds;

    /** The time of the last evaluation, if they waited then; otherwise 0. */
    public long lastBlockingMicros;
}
