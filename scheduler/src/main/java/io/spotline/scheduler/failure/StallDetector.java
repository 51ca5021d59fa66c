package io.spotline.scheduler.failure;

import io.spotline.protocol.HangTimeouts;
import io.spotline.protocol.Identifiers;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outages;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.ProgressClock;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerFailures;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.progress.PartRebuilder;
import java.time.Duration;

/** Decides whether a job is stalled, and why. */
public final class StallDetector {
    /** A job without a working attempt or a finished transfer for this long is stalled. */
    private static final long IDLE_TIMEOUT_MICROS = 60_000_000;

    /** The same after {@link #REPEATED_FAILURE_COUNT} failures without progress between them. */
    private static final long FAILING_TIMEOUT_MICROS = 10_000_000;

    private static final int REPEATED_FAILURE_COUNT = 3;

    /** The retry of a failed task counts as working once it has run this long. */
    private static final long MIN_RETRY_MICROS = 5_000_000;

    /**
     * Healthy workers are idle between stages, so failing ones count only this long after a result.
     */
    private static final long MIN_RESULT_AGE_MICROS = 2_000_000;

    /** A worker repeats a failing request for less than this, while the cluster's store answers. */
    private static final long MAX_REQUEST_RETRY_MICROS = 60_000_000;

    private static final String WORKER_STORE_OUTAGE =
            "the object store is unreachable from the workers";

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
        String reason = describeShortage(job);
        long nowMicros = outbox.getNowMicros();
        // A crash loop alternates with a shortage of workers, which must not hide its failures.
        if (reason.isEmpty()
                ? hasWorkingAttempt(job, 0)
                : job.progressClock.getFailureCount() == 0) {
            job.progressClock.recordProgress(nowMicros);
        }
        if (!reason.isEmpty() || isCommitting(job)) {
            return reason;
        }
        reason = describeFailingWorkers(job);
        return applyHysteresis(job, reason.isEmpty() ? describeIdleness(job) : reason);
    }

    /** The publisher reports the stalls of a commit. */
    private static boolean isCommitting(JobRun job) {
        return job.completionMicros.size() == job.usedStageCount
                && !PartRebuilder.isRebuilding(job);
    }

    /** Failures leave a job stalled while new attempts are too young to show that they succeed. */
    private String applyHysteresis(JobRun job, String reason) {
        ProgressClock clock = job.progressClock;
        if (!reason.isEmpty()) {
            if (clock.getFailureCount() > 0) {
                clock.recordFailureStall(reason);
            }
            return reason;
        }
        if (!clock.getFailureStallReason().isEmpty() && hasWorkingAttempt(job, MIN_RETRY_MICROS)) {
            clock.recordConfirmedProgress(outbox.getNowMicros());
        }
        return clock.getFailureStallReason();
    }

    private String describeShortage(JobRun job) {
        if (outages.affectsJob(job)) {
            return outages.describeOutage(job);
        }
        if (job.awaitedJob != null) {
            return "the disks are too small for this job beside job "
                    + Identifiers.formatId(job.awaitedJob.id);
        }
        return job.reuse.stallReason.isEmpty()
                ? CapacityCheck.findStallReason(job, fleet)
                : job.reuse.stallReason;
    }

    private boolean hasWorkingAttempt(JobRun job, long minAgeMicros) {
        for (StageRun stage : job.runningStages) {
            for (Attempt attempt : stage.attempts) {
                if (outbox.getNowMicros() - attempt.progressMicros >= minAgeMicros
                        && isWorking(attempt)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean isWorking(Attempt attempt) {
        StageRun stage = attempt.task.stage;
        // Before it has a slot, only the scan of a sequential split is reported as active.
        boolean isScanning = !attempt.hasStarted && attempt.activityMicros > 0;
        boolean isReadingSource =
                stage.plan.hasSource() && (!attempt.hasFetchedInputs || isScanning);
        long ageMicros = outbox.getNowMicros() - attempt.progressMicros;
        boolean mayRepeatRequest = stage.job.progressClock.hasStoreFailure();
        return (attempt.isUploading()
                        || (!attempt.isBlocked && (attempt.hasHeldSlot() || isReadingSource)))
                && (attempt.task.failures == null || ageMicros >= MIN_RETRY_MICROS)
                && (!mayRepeatRequest || ageMicros >= MAX_REQUEST_RETRY_MICROS)
                && !exceedsIdleTimeout(attempt);
    }

    /** While such an attempt uses CPU time, its worker fails it only at the record timeout. */
    private boolean exceedsIdleTimeout(Attempt attempt) {
        long nowMicros = outbox.getNowMicros();
        return attempt.hasStarted
                && !attempt.isBlocked
                && attempt.slotEndMicros > nowMicros
                && attempt.measureInactiveMicros(nowMicros)
                        > 1e3 * getIdleTimeout(attempt.task.stage.job).toMillis();
    }

    /** Returns "" unless all busy workers fail {@code job} or lack the store. */
    private String describeFailingWorkers(JobRun job) {
        if (fleet.getWorkers().stream().noneMatch(worker -> worker.reachesStore)) {
            return WORKER_STORE_OUTAGE;
        }
        String reason = "";
        for (WorkerState worker : fleet.getWorkers()) {
            WorkerFailures workerFailures = job.failuresByWorker.get(worker);
            if (workerFailures != null && workerFailures.isPersistent()) {
                if (outbox.getNowMicros() - job.lastResultMicros < MIN_RESULT_AGE_MICROS) {
                    return "";
                }
                reason = "every attempt fails: " + workerFailures.lastMessage;
            } else if (!worker.reachesStore) {
                boolean isAwaited =
                        worker.load > 0 || (worker.isUploading() && !worker.hasStoreQuarantine);
                reason = isAwaited ? WORKER_STORE_OUTAGE : reason;
            } else if (worker.load > 0 || hasTimelyUpload(worker)) {
                return "";
            }
        }
        return reason;
    }

    /** A store that refuses all writes is reported by each uploading worker only now and then. */
    private static boolean hasTimelyUpload(WorkerState worker) {
        return worker.isUploading()
                && worker.attemptsById.values().stream()
                        .anyMatch(attempt -> attempt.isUploading() && !attempt.hasDuplicate());
    }

    /** Covers every cause that has no check of its own, so no job stays idle as running. */
    private String describeIdleness(JobRun job) {
        ProgressClock clock = job.progressClock;
        long timeoutMicros =
                clock.getFailureCount() >= REPEATED_FAILURE_COUNT || clock.hasStoreFailure()
                        ? FAILING_TIMEOUT_MICROS
                        : IDLE_TIMEOUT_MICROS;
        if (clock.measureIdleMicros(outbox.getNowMicros()) < timeoutMicros) {
            return "";
        }
        return "no progress: "
                + (clock.getFailureCount() > 0 || clock.hasStoreFailure()
                        ? clock.getLastFailure()
                        : describeWait(job));
    }

    private String describeWait(JobRun job) {
        for (StageRun stage : job.runningStages) {
            if (stage.attempts.stream().anyMatch(this::exceedsIdleTimeout)) {
                return "no task of %s has consumed or emitted a record for %d s (the job's --idle-timeout)"
                        .formatted(stage, getIdleTimeout(job).toSeconds());
            }
        }
        if (fleet.getWorkers().stream().noneMatch(worker -> worker.canLoadJob(job))) {
            return "all workers' JVMs belong to jobs with which this one cannot share them";
        }
        if (fleet.getWorkers().stream()
                .flatMap(worker -> worker.attemptsById.values().stream())
                .anyMatch(attempt -> attempt.hasStarted && attempt.task.stage.job != job)) {
            return "other jobs use the slots";
        }
        return job.runningStages.isEmpty()
                        && !job.runnableStages.isEmpty()
                        && !job.runnableStages.first().inputEdges.blocksAllTasks()
                ? "no worker accepts the tasks of " + job.runnableStages.first()
                : "the tasks wait for their inputs";
    }

    private static Duration getIdleTimeout(JobRun job) {
        return HangTimeouts.getIdleTimeout(job.submission.getOptions().getIdleTimeoutSeconds());
    }
}
