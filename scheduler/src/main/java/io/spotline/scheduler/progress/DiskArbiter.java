package io.spotline.scheduler.progress;

import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.state.ExpectedWorkers;
import io.spotline.scheduler.state.Fleet;
import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.Outages;
import io.spotline.scheduler.state.Outbox;
import io.spotline.scheduler.state.WorkerState;
import io.spotline.scheduler.stripe.ShardCatalog;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Ends the deadlock of jobs that each wait for the disk space of the other's data. The job with the
 * lowest priority, or the youngest, loses its files on the workers and is suspended until the first
 * has ended.
 */
public final class DiskArbiter {
    /** Evictions, deletions and the running attempts of other jobs get this long to free a disk. */
    private static final long DEADLOCK_TIMEOUT_MICROS = 60_000_000;

    private final Fleet fleet;
    private final Outages outages;
    private final ExpectedWorkers expectedWorkers;
    private final Attempts attempts;
    private final PartitionCatalog catalog;
    private final ShardCatalog shards;
    private final Outbox outbox;

    public DiskArbiter(
            Fleet fleet,
            Outages outages,
            ExpectedWorkers expectedWorkers,
            Attempts attempts,
            PartitionCatalog catalog,
            ShardCatalog shards,
            Outbox outbox) {
        this.fleet = fleet;
        this.outages = outages;
        this.expectedWorkers = expectedWorkers;
        this.attempts = attempts;
        this.catalog = catalog;
        this.shards = shards;
        this.outbox = outbox;
    }

    /** {@code jobs} are in the order of their submission. */
    public void resolveDeadlock(Collection<JobRun> jobs) {
        long nowMicros = outbox.getNowMicros();
        for (JobRun job : jobs) {
            if (job.awaitedJob != null && !jobs.contains(job.awaitedJob)) {
                job.awaitedJob = null;
            }
        }
        List<JobRun> blockedJobs =
                jobs.stream()
                        .filter(
                                job ->
                                        job.fullDiskMicros < nowMicros - DEADLOCK_TIMEOUT_MICROS
                                                && !job.stallReason.isEmpty()
                                                && !job.isEnding
                                                && !outages.affectsJob(job))
                        .sorted(Comparator.comparingInt(JobRun::getPriority).reversed())
                        .toList();
        if (blockedJobs.size() > 1 && !expectedWorkers.isMissingWorkerSince(nowMicros)) {
            blockedJobs.forEach(job -> job.setFullDiskTime(Long.MAX_VALUE));
            suspendJob(blockedJobs.getLast(), blockedJobs.getFirst());
        }
    }

    private void suspendJob(JobRun job, JobRun awaitedJob) {
        job.awaitedJob = awaitedJob;
        outbox.logMessage(
                job.id, "the disks cannot hold the data of all jobs; evicting this one's");
        job.runningStages.stream()
                .flatMap(stage -> stage.attempts.stream())
                .toList()
                .forEach(attempts::cancelAttempt);
        job.stages.forEach(shards::deleteGrid);
        for (WorkerState worker : fleet.getWorkers()) {
            worker.partitions.stream()
                    .filter(file -> file.stage.job == job)
                    .toList()
                    .forEach(file -> catalog.deleteCopy(file, worker));
        }
    }
}
