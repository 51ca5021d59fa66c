package io.spotline.scheduler.disk;

import io.spotline.protocol.message.DiskShortage;
import io.spotline.scheduler.grid.ShardCatalog;
import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.model.DiskSchedule;
import io.spotline.scheduler.model.DiskSchedule.Order;
import io.spotline.scheduler.model.ExpectedWorkers;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outages;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.progress.PartitionCatalog;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Ends the deadlock of jobs that each wait for the disk space of the other's data. The job with the
 * lowest priority, or the youngest, loses its files on the workers and is suspended until the first
 * has ended. A job whose end is delayed, or that is stalled for another cause, is evicted before
 * it. The stages of one job take turns in the same way, if they do not fit together.
 */
public final class DiskArbiter {
    /** Evictions, deletions and the running attempts of other jobs get this long to free a disk. */
    private static final long DEADLOCK_TIMEOUT_MICROS = 60_000_000;

    private static final int MAX_DOUBLING_COUNT = 10;

    /** Evictions and deletions free a disk within this time. */
    public static final long EVICTION_WAIT_MICROS = 15_000_000;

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
            if (job.awaitedJob != null
                    && (!jobs.contains(job.awaitedJob)
                            || updateResumptionTime(job, job.awaitedJob) <= nowMicros)) {
                if (isStalledWithoutFullDisk(job.awaitedJob)) {
                    job.awaitedJob.unusedEvictionMicros = nowMicros;
                }
                job.awaitedJob = null;
            } else if (job.awaitedJob != null) {
                // Transfers that were in flight at the suspension can end after it.
                clearFullDisk(job);
                evictStages(job.stages.stream().toList());
            }
        }
        // Under routine revocations some worker is always expected.
        long timeoutMicros =
                DEADLOCK_TIMEOUT_MICROS
                        + (expectedWorkers.isMissingWorkerSince(nowMicros)
                                ? expectedWorkers.getArrivalTimeoutMicros()
                                : 0);
        List<JobRun> blockedJobs =
                jobs.stream()
                        .filter(job -> isStalledOnFullDisks(job, timeoutMicros))
                        .sorted(
                                Comparator.comparing(DiskArbiter::hasResultAfterUnusedEviction)
                                        .thenComparingInt(JobRun::getPriority)
                                        .reversed())
                        .toList();
        if (blockedJobs.isEmpty()) {
            return;
        }
        JobRun firstJob = blockedJobs.getFirst();
        JobRun evictedJob =
                jobs.stream()
                        .filter(job -> holdsIdleData(job, firstJob))
                        .min(
                                Comparator.<JobRun, Boolean>comparing(job -> !job.isEndDelayed)
                                        .thenComparingInt(JobRun::getPriority))
                        .orElse(blockedJobs.getLast());
        if (evictedJob != firstJob) {
            blockedJobs.forEach(this::clearFullDisk);
            suspendJob(evictedJob, firstJob);
        }
    }

    /** If false, the full disks probably hide another cause of the stall of {@code job}. */
    private static boolean hasResultAfterUnusedEviction(JobRun job) {
        return job.lastResultMicros >= job.unusedEvictionMicros;
    }

    /**
     * A job that lacks workers keeps its progress, unless {@code blockedJob} has a higher priority.
     */
    private boolean holdsIdleData(JobRun job, JobRun blockedJob) {
        boolean isIdle =
                job.isEnding
                        ? job.isEndDelayed
                        : isStalledWithoutFullDisk(job)
                                && (!outages.affectsJob(job)
                                        || job.getPriority() < blockedJob.getPriority());
        return isIdle
                && job.awaitedJob == null
                && job.stages.stream()
                        .flatMap(StageRun::streamFiles)
                        .anyMatch(file -> !file.holders.isEmpty());
    }

    /** A job with a silent attempt is reported as stalled, but may finish by itself. */
    private static boolean isStalledWithoutFullDisk(JobRun job) {
        return !job.stallReason.isEmpty()
                && job.fullDiskMicros == Long.MAX_VALUE
                && job.awaitedJob == null
                && job.runningStages.stream()
                        .flatMap(stage -> stage.attempts.stream())
                        .noneMatch(attempt -> attempt.isRunning() && attempt.task.failures == null);
    }

    /**
     * Returns when {@code job} resumes, which each call postpones unless {@code awaitedJob} has a
     * lower priority, or makes no progress for a cause of its own.
     */
    private long updateResumptionTime(JobRun job, JobRun awaitedJob) {
        boolean keepsDisks =
                awaitedJob.getPriority() >= job.getPriority()
                        && !awaitedJob.isEndDelayed
                        && !isStalledWithoutFullDisk(awaitedJob);
        if (keepsDisks || outages.affectsJob(job)) {
            job.resumptionMicros =
                    Math.max(job.resumptionMicros, outbox.getNowMicros() + DEADLOCK_TIMEOUT_MICROS);
        }
        return job.resumptionMicros;
    }

    private void suspendJob(JobRun job, JobRun awaitedJob) {
        // Only a retry shows whether the stall of job has ended, and it can evict awaitedJob in
        // turn. The doubling lets awaitedJob finish between two retries.
        int doublingCount =
                job.getPriority() > awaitedJob.getPriority()
                        ? Math.min(job.priorityInversionCount++, MAX_DOUBLING_COUNT)
                        : 0;
        job.awaitedJob = awaitedJob;
        job.resumptionMicros = outbox.getNowMicros() + (DEADLOCK_TIMEOUT_MICROS << doublingCount);
        outbox.logMessage(
                job.id, "the disks cannot hold the data of all jobs; evicting this one's");
        evictStages(job.stages.stream().toList());
    }

    /** Continues with the stage order of an earlier leader. */
    public static void inheritOrder(JobRun job, DiskShortage shortage) {
        if (!shortage.getStageOrder().isEmpty()) {
            job.diskSchedule.order = Order.valueOf(shortage.getStageOrder());
        }
    }

    public void recordFullDisk(JobRun job) {
        job.fullDiskMicros = Math.min(job.fullDiskMicros, outbox.getNowMicros());
        job.diskSchedule.lastFullDiskMicros = outbox.getNowMicros();
    }

    /** A job that now fails only for another cause must not keep the disks from other jobs. */
    public void recordOtherFailure(JobRun job) {
        if (outbox.getNowMicros() - job.diskSchedule.lastFullDiskMicros > DEADLOCK_TIMEOUT_MICROS) {
            clearFullDisk(job);
        }
    }

    public void clearFullDisk(JobRun job) {
        job.fullDiskMicros = Long.MAX_VALUE;
    }

    /**
     * Returns whether {@code job} is stalled on full disks, further workers are overdue, and its
     * first pending stage may fit without them. Results do not restart the wait for workers,
     * because each replacement of a revoked one has room for some.
     */
    public boolean isEvictionDue(JobRun job) {
        long nowMicros = outbox.getNowMicros();
        long timeoutMicros =
                expectedWorkers.isMissingWorkerSince(nowMicros)
                        ? expectedWorkers.getArrivalTimeoutMicros()
                        : expectedWorkers.getStartupMicros();
        StageRun stage = job.diskSchedule.firstStage;
        return stage != null
                && isStalledOnFullDisks(job, EVICTION_WAIT_MICROS)
                && nowMicros - job.diskSchedule.firstStageSinceMicros >= timeoutMicros
                && stage.inputEdges.estimateDistinctInputBytes()
                                + stage.results.estimateStoredBytes()
                        <= fleet.sumDiskBudgetBytes();
    }

    private boolean isStalledOnFullDisks(JobRun job, long minDurationMicros) {
        return job.fullDiskMicros < outbox.getNowMicros() - minDurationMicros
                && !job.stallReason.isEmpty()
                && !job.isEnding
                && !outages.affectsJob(job);
    }

    /** Call before each dispatch, after the lineage's changes have been propagated. */
    public void updateFirstStage(JobRun job) {
        DiskSchedule schedule = job.diskSchedule;
        if (schedule.order == Order.CONCURRENT && job.fullDiskMicros == Long.MAX_VALUE) {
            return;
        }
        StageRun stage = streamReadyStages(job).min(getEvictionOrder(job)).orElse(null);
        if (stage != schedule.firstStage) {
            schedule.firstStage = stage;
            schedule.firstStageSinceMicros = outbox.getNowMicros();
        }
    }

    private static Stream<StageRun> streamReadyStages(JobRun job) {
        return job.stages.stream()
                .filter(StageRun::hasPendingWork)
                .filter(stage -> stage.inputs.stream().noneMatch(StageRun::hasPendingWork));
    }

    private static Order getEvictionOrder(JobRun job) {
        return job.diskSchedule.order == Order.PLAN ? Order.PLAN : Order.COMPLETION;
    }

    /**
     * Makes room for the first pending stage of {@code job}. All later ones lose their files, and
     * from then on run one at a time.
     *
     * @return whether a file was deleted
     */
    public boolean evictLaterStages(JobRun job) {
        // The plan's order can need more space than the one that would fit on the complete fleet.
        return evictLaterStages(job, getEvictionOrder(job))
                || (!expectedWorkers.isMissingWorkerSince(job.submittedMicros)
                        && evictLaterStages(job, Order.PLAN));
    }

    private boolean evictLaterStages(JobRun job, Order order) {
        // The stage of an attempt that has just failed is pending again only in the next pass.
        StageRun firstStage =
                Stream.concat(
                                Stream.ofNullable(job.diskSchedule.firstStage),
                                streamReadyStages(job))
                        .min(order)
                        .orElse(null);
        List<StageRun> laterStages =
                job.stages.stream()
                        .filter(stage -> firstStage != null && order.compare(firstStage, stage) < 0)
                        .toList();
        if (laterStages.stream()
                .flatMap(StageRun::streamFiles)
                .allMatch(file -> file.holders.isEmpty())) {
            return false;
        }
        outbox.logMessage(
                job.id,
                "the disks cannot hold " + firstStage + " beside later stages; evicting those");
        job.diskSchedule.order = order;
        evictStages(laterStages);
        return true;
    }

    private void evictStages(List<StageRun> stages) {
        stages.stream()
                .flatMap(stage -> stage.attempts.stream())
                .toList()
                .forEach(attempts::cancelAttempt);
        stages.forEach(shards::deleteGrid);
        Set<StageRun> stageSet = new HashSet<>(stages);
        for (WorkerState worker : fleet.getWorkers()) {
            List<Partition> files =
                    worker.partitions.stream()
                            .filter(file -> stageSet.contains(file.stage))
                            .toList();
            files.forEach(file -> catalog.deleteCopy(file, worker));
        }
    }
}
