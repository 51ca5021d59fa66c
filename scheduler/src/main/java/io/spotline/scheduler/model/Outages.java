package io.spotline.scheduler.model;

import io.spotline.protocol.message.JobOptions;

/** The conditions of the whole cluster under which a job is stalled, and never fails. */
public final class Outages {
    private final int defaultMinWorkerCount;
    private final Fleet fleet;

    /** Whether the leader reaches the object store. */
    public boolean isStoreReachable = true;

    public Outages(int defaultMinWorkerCount, Fleet fleet) {
        this.defaultMinWorkerCount = defaultMinWorkerCount;
        this.fleet = fleet;
    }

    public boolean hasEnoughWorkers(JobRun job) {
        return fleet.getWorkerCount() >= getMinWorkerCount(job);
    }

    private int getMinWorkerCount(JobRun job) {
        return getMinWorkerCount(job.submission.getOptions(), defaultMinWorkerCount);
    }

    public static int getMinWorkerCount(JobOptions options, int defaultCount) {
        return Math.max(
                1, options.getMinWorkerCount() > 0 ? options.getMinWorkerCount() : defaultCount);
    }

    public static String describeShortage(int workerCount, int minCount) {
        return workerCount + " workers are up, fewer than the minimum of " + minCount;
    }

    public boolean affectsJob(JobRun job) {
        return !describeOutage(job).isEmpty();
    }

    /** Returns the outage that stalls {@code job}, or "". */
    public String describeOutage(JobRun job) {
        if (!hasEnoughWorkers(job)) {
            return describeShortage(fleet.getWorkerCount(), getMinWorkerCount(job));
        }
        return isStoreReachable ? "" : "the object store is unreachable";
    }
}
