package io.spotline.scheduler.progress;

import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.state.ExpectedWorkers;
import io.spotline.scheduler.state.Fleet;
import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.Outages;
import io.spotline.scheduler.state.Outbox;
import io.spotline.scheduler.state.Partition;
import io.spotline.scheduler.state.StageRun;
import io.spotline.scheduler.state.WorkerState;
import io.spotline.scheduler.stripe.ShardCatalog;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Ends the deadlock of jobs that each wait for the disk space of the other's data. The job with the
 * lowest priority, or the youngest, loses its files on the workers and is suspended until the first
 * has ended. The stages of one job take turns in the same way, if a rebuild does not fit.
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
            } else if (job.awaitedJob != null) {
                // Transfers that were in flight at the suspension can end after it.
                job.setFullDiskTime(Long.MAX_VALUE);
                evictStages(job.stages);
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
        evictStages(job.stages);
    }

    /**
     * Makes room for the earliest pending rebuild of {@code job}, which fitted before the later
     * stages existed. Those lose their files, and are rebuilt in the order of their completion.
     *
     * @return whether a file was deleted
     */
    public boolean evictLaterStages(JobRun job) {
        StageRun earliest =
                job.retainedStages.stream()
                        .filter(StageRun::hasPendingRebuild)
                        .min(Comparator.comparingLong(stage -> stage.progress.endMicros))
                        .orElse(null);
        if (earliest == null) {
            return false;
        }
        outbox.logMessage(
                job.id,
                "the disks cannot hold the rebuild of " + earliest + "; evicting all later stages");
        List<StageRun> laterStages =
                job.stages.stream().filter(earliest::wasCompletedBefore).toList();
        laterStages.forEach(stage -> stage.lineage.yieldsToEarlierStages = true);
        return evictStages(laterStages);
    }

    private boolean evictStages(List<StageRun> stages) {
        stages.stream()
                .flatMap(stage -> stage.attempts.stream())
                .toList()
                .forEach(attempts::cancelAttempt);
        stages.forEach(shards::deleteGrid);
        Set<StageRun> stageSet = new HashSet<>(stages);
        boolean hasDeletedFile = false;
        for (WorkerState worker : fleet.getWorkers()) {
            List<Partition> files =
                    worker.partitions.stream()
                            .filter(file -> stageSet.contains(file.stage))
                            .toList();
            files.forEach(file -> catalog.deleteCopy(file, worker));
            hasDeletedFile |= !files.isEmpty();
        }
        return hasDeletedFile;
    }
}
