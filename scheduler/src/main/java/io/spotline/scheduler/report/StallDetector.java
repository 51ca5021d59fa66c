package io.spotline.scheduler.report;

import io.spotline.scheduler.state.Fleet;
import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.Outages;
import io.spotline.scheduler.state.Outbox;
import io.spotline.scheduler.state.WorkerFailures;
import io.spotline.scheduler.state.WorkerState;

/** Decides whether a job is stalled, and why. */
public final class StallDetector {
    /** A worker with this many failures of a job in a row is not usable for it. */
    private static final int FAILING_WORKER_THRESHOLD = 5;

    private final Outages outages;
    private final Fleet fleet;
    private final Outbox outbox;

    public StallDetector(Outages outages, Fleet fleet, Outbox outbox) {
        this.outages = outages;
        this.fleet = fleet;
        this.outbox = outbox;
    }

    public void updateStallReason(JobRun job) {
        String reason = findStallReason(job);
        if (reason.isEmpty() != job.stallReason.isEmpty()) {
            outbox.logMessage(
                    job.id, reason.isEmpty() ? "no longer stalled" : "stalled: " + reason);
        }
        job.stallReason = reason;
    }

    public String findStallReason(JobRun job) {
        if (outages.affectsJob(job)) {
            return outages.describeOutage(job);
        }
        if (!job.reuse.stallReason.isEmpty()) {
            return job.reuse.stallReason;
        }
        String shortage = CapacityCheck.findStallReason(job, fleet);
        if (!shortage.isEmpty()) {
            return shortage;
        }
        boolean isBusy = false;
        String reason = "";
        for (WorkerState worker : fleet.getWorkers()) {
            WorkerFailures workerFailures = job.failuresByWorker.get(worker);
            if (workerFailures != null && workerFailures.failureCount >= FAILING_WORKER_THRESHOLD) {
                reason = "every attempt fails: " + workerFailures.lastMessage;
            } else if (!worker.reachesStore && worker.load > 0) {
                reason = "the object store is unreachable from the workers";
            } else {
                isBusy |= worker.load > 0;
            }
            if (isBusy) {
                return "";
            }
        }
        return job.completionMicros.size() == job.usedStageCount ? "" : reason;
    }
}
