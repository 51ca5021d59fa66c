package io.spotline.scheduler.model;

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
        int jobSetting = job.submission.getOptions().getMinWorkerCount();
        return Math.max(1, jobSetting > 0 ? jobSetting : defaultMinWorkerCount);
    }

    public boolean affectsJob(JobRun job) {
        return !describeOutage(job).isEmpty();
    }

    /** Returns the outage that stalls {@code job}, or "". */
    public String describeOutage(JobRun job) {
        if (!hasEnoughWorkers(job)) {
            return fleet.getWorkerCount()
                    + " workers are up, fewer than the minimum of "
                    + getMinWorkerCount(job);
        }
        return isStoreReachable ? "" : "the object store is unreachable";
    }
}
