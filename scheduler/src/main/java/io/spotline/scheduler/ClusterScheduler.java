package io.spotline.scheduler;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.message.WorkerReport;
import io.spotline.protocol.message.WorkerStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The production {@link Scheduler}: routes events to its components and runs their passes. */
public final class ClusterScheduler implements Scheduler {
    private static final long HOUSEKEEPING_INTERVAL_MICROS = 100_000;
    private static final long RETRY_INTERVAL_MICROS = 1_000_000;

    /** A returning worker keeps the grace period open for its length divided by this. */
    private static final int GRACE_EXTENSION_DIVISOR = 4;

    /** A worker with this many transient failures in a row does not count as usable. */
    private static final int FAILING_WORKER_THRESHOLD = 5;

    private final Map<Long, JobRun> jobsById = new LinkedHashMap<>();
    private final SchedulerConfig config;
    private final SchedulerParts parts;
    private final Fleet fleet;
    private final Outbox outbox;
    private final WorkerEvents workerEvents;
    private final WorkerLifecycle lifecycle;
    private final FleetSizer sizer;
    private final Forecaster forecaster;

    /** Whether the records of earlier leaders have all been delivered. */
    private boolean hasStarted;

    /** Identifies this instance's statistics records among imported ones. */
    private long schedulerId;

    /** The end of the wait for the previous leader's workers; 0 once it is over. */
    private long graceEndMicros;

    private int awaitedWorkerCount;
    private int recordedWorkerCount;

    /** The workers that the previous leader had just lost when it last wrote statistics. */
    private int inheritedLossCount;

    private long lastRegistrationMicros;
    private boolean isStoreReachable = true;
    private long nextHousekeepingMicros;
    private long nextRetryMicros;
    private long nextAccountingMicros;

    public ClusterScheduler(SchedulerConfig config) {
        this.config = config;
        parts = new SchedulerParts(config.leaderEpoch(), jobsById.values());
        fleet = parts.fleet;
        outbox = parts.outbox;
        workerEvents = new WorkerEvents(jobsById, parts);
        lifecycle = new WorkerLifecycle(jobsById, parts);
        sizer = new FleetSizer(config, jobsById, parts, lifecycle);
        forecaster = new Forecaster(config.autoscaling(), parts);
    }

    @Override
    public void handleEvent(long nowMicros, SchedulerEvent event) {
        advanceTime(nowMicros);
        switch (event) {
            case SchedulerEvent.WorkerReported(long workerId, WorkerReport report) -> {
                WorkerState worker = fleet.findWorker(workerId);
                if (worker != null) {
                    report.getEventsList()
                            .forEach(workerEvent -> applyWorkerEvent(worker, workerEvent));
                }
            }
            case SchedulerEvent.WorkerRegistered(Registration registration) ->
                    registerWorker(registration);
            case SchedulerEvent.WorkerLost(long workerId) -> {
                WorkerState worker = fleet.findWorker(workerId);
                if (worker != null) {
                    lifecycle.removeWorker(worker);
                }
            }
            case SchedulerEvent.RecordCommitted(MetadataRecord record) -> applyRecord(record);
            case SchedulerEvent.StoreReachabilityChanged(boolean reachable) -> {
                isStoreReachable = reachable;
                fleet.getWorkers().forEach(worker -> worker.reachesStore |= reachable);
            }
        }
    }

    private void advanceTime(long nowMicros) {
        outbox.setNowMicros(nowMicros);
        parts.accountant.billFleet();
    }

    private void startLeading() {
        if (!hasStarted) {
            hasStarted = true;
            long nowMicros = outbox.getNowMicros();
            schedulerId = nowMicros * 31 + config.leaderEpoch();
            parts.estimator.resumeObservation(nowMicros);
            for (JobRun job : jobsById.values()) {
                job.counters.setLeaderChangeCount(job.counters.getLeaderChangeCount() + 1);
                awaitedWorkerCount = recordedWorkerCount;
                graceEndMicros = nowMicros + config.registrationGraceMicros();
            }
        }
    }

    private void registerWorker(Registration registration) {
        startLeading();
        WorkerState worker = lifecycle.addWorker(registration, config.leaderEpoch());
        lastRegistrationMicros = outbox.getNowMicros();
        workerEvents.adoptInventory(worker, registration);
        if (graceEndMicros == 0) {
            subscribeAdoptedAttempts(worker);
        } else if (registration.getLeaderEpoch() > 0
                && registration.getLeaderEpoch() < config.leaderEpoch()) {
            awaitedWorkerCount--;
            // A large fleet can need longer than the grace period to register.
            graceEndMicros =
                    Math.max(
                            graceEndMicros,
                            outbox.getNowMicros()
                                    + config.registrationGraceMicros() / GRACE_EXTENSION_DIVISOR);
        }
    }

    private void subscribeAdoptedAttempts(WorkerState worker) {
        worker.attemptsById
                .values()
                .forEach(
                        attempt ->
                                parts.locations.subscribeToInputs(worker, attempt.partition.stage));
    }

    private void applyWorkerEvent(WorkerState worker, WorkerEvent event) {
        switch (event.getEventCase()) {
            case INPUTS_FETCHED_ATTEMPT_ID ->
                    workerEvents.applyFetch(worker, event.getInputsFetchedAttemptId(), false);
            case STARTED_ATTEMPT_ID ->
                    workerEvents.applyFetch(worker, event.getStartedAttemptId(), true);
            case TASK_SUCCEEDED -> {
                workerEvents.applySuccess(worker, event.getTaskSucceeded());
                sizer.applySuccess(event.getTaskSucceeded());
            }
            case SOURCE_READ -> sizer.applySourceRead(event.getSourceRead());
            case TASK_FAILED -> workerEvents.applyFailure(worker, event.getTaskFailed());
            case TRANSFER_FINISHED ->
                    workerEvents.applyTransfer(worker, event.getTransferFinished());
            case CORRUPT_PARTITION ->
                    workerEvents.applyCorruption(worker, event.getCorruptPartition());
            case PEER_UNREACHABLE ->
                    lifecycle.reportUnreachablePeer(
                            worker, event.getPeerUnreachable().getWorkerId());
            case NOTICE -> {
                lifecycle.startDrain(worker, event.getNotice());
                parts.planner.requestEvaluation();
            }
            case STORE_REACHABLE -> worker.reachesStore = event.getStoreReachable();
            case EVENT_NOT_SET -> {}
        }
    }

    private void applyRecord(MetadataRecord record) {
        JobRun job = jobsById.get(record.getJobId());
        if (record.hasJobEnded()) {
            forecaster.addEndedJob(record.getJobEnded());
        }
        if (record.hasJobSubmitted()) {
            startJob(
                    new JobRun(
                            record.getJobId(), record.getJobSubmitted(), record.getTimeMicros()));
        } else if (record.hasPriceChanged()) {
            parts.accountant.setPrice(record.getPriceChanged());
        } else if (record.hasStatistics()
                && (!hasStarted || record.getStatistics().getSchedulerId() != schedulerId)) {
            parts.estimator.importStatistics(record.getStatistics());
            parts.bandwidth.setBytesPerSecond(record.getStatistics().getStoreBytesPerSecond());
            recordedWorkerCount = record.getStatistics().getWorkerCount();
            inheritedLossCount = record.getStatistics().getRecentLossCount();
        } else if (job != null) {
            applyJobRecord(job, record);
        }
    }

    private void applyJobRecord(JobRun job, MetadataRecord record) {
        switch (record.getRecordCase()) {
            case STAGE_RESOLVED ->
                    parts.progress.applyResolution(
                            job, record.getStageResolved(), record.getTimeMicros());
            case STAGE_COMPLETED -> {
                parts.progress.applyCompletion(
                        job, record.getStageCompleted(), record.getTimeMicros());
                parts.planner.requestEvaluation();
            }
            case CHECKPOINT_SAVED -> {
                parts.checkpoints.applySave(
                        job.stages.get(record.getCheckpointSaved().getStageIndex()),
                        record.getCheckpointSaved());
                parts.planner.requestEvaluation();
            }
            case CHECKPOINT_REPAIRED ->
                    parts.checkpoints.applyRepair(
                            job.stages.get(record.getCheckpointRepaired().getStageIndex()),
                            record.getCheckpointRepaired());
            case CHECKPOINT_RELEASED ->
                    parts.checkpoints.applyRelease(
                            job.stages.get(record.getCheckpointReleased().getStageIndex()));
            case ACCOUNTING -> {
                if (!hasStarted) {
                    Accountant.inheritAccounting(
                            job, record.getAccounting(), record.getTimeMicros());
                }
            }
            case HISTORY -> {
                if (!hasStarted) {
                    job.history.mergeFrom(record.getHistory());
                    CopyPolicy.inheritChoices(job, record.getHistory());
                }
            }
            case COMMIT_DECIDED -> {
                job.isEnding = true;
                job.isCommitDecided = true;
            }
            case JOB_ENDED -> endJob(job);
            case JOB_SUBMITTED, PRICE_CHANGED, STATISTICS, RECORD_NOT_SET -> {}
        }
    }

    private void startJob(JobRun job) {
        if (jobsById.isEmpty()) {
            parts.estimator.resumeObservation(outbox.getNowMicros());
        }
        jobsById.put(job.id, job);
        parts.accountant.billSubmission(job);
        JobStart start = job.createJobStart();
        fleet.getWorkers().forEach(worker -> outbox.getMessage(worker).addStartedJobs(start));
        parts.planner.requestEvaluation();
        updateStallReason(job);
    }

    private void endJob(JobRun job) {
        job.isEnding = true;

        jobsById.remove(job.id);
        for (StageRun stage : List.copyOf(job.runningStages)) {
            List.copyOf(stage.attempts).forEach(parts.attempts::removeAttempt);
        }
        for (WorkerState worker : fleet.getWorkers()) {
            worker.removeJob(job);
            LeaderMessage.Builder message = outbox.getMessage(worker).addEndedJobIds(job.id);
            List<JobStart> starts =
                    message.getStartedJobsList().stream()
                            .filter(start -> start.getDefinition().getJobId() != job.id)
                            .toList();
            message.clearStartedJobs().addAllStartedJobs(starts);
        }
        parts.locations.removeJob(job);
        parts.replicator.removeJob(job, fleet.getWorkers());
        parts.checkpoints.removeJob(job);
        parts.dispatcher.removeJob(job);
        if (hasStarted) {
            parts.estimator.recordJobEnd(job);
            parts.bandwidth.raiseEstimate();
            proposeStatistics();
        }
    }

    @Override
    public List<SchedulerCommand> schedule(long nowMicros) {
        advanceTime(nowMicros);
        startLeading();
        if (graceEndMicros != 0 && isGracePeriodOver(nowMicros)) {
            endGracePeriod();
        }
        if (graceEndMicros == 0) {
            if (nowMicros >= nextHousekeepingMicros) {
                nextHousekeepingMicros = nowMicros + HOUSEKEEPING_INTERVAL_MICROS;
                runHousekeeping(nowMicros);
            }
            if (fleet.getWorkerCount() < recordedWorkerCount) {
                proposeStatistics();
            }
            runPass();
        }
        return outbox.drainCommands();
    }

    private boolean isGracePeriodOver(long nowMicros) {
        // In the middle of a burst, workers that do not follow the others at once are probably
        // gone.
        boolean hasBurstTakenRest =
                inheritedLossCount >= 2
                        && 3 * fleet.getWorkerCount() >= awaitedWorkerCount
                        && nowMicros - lastRegistrationMicros
                                > config.registrationGraceMicros() / 10;
        return awaitedWorkerCount <= 0 || nowMicros >= graceEndMicros || hasBurstTakenRest;
    }

    private void endGracePeriod() {
        graceEndMicros = 0;
        for (; inheritedLossCount > 0; inheritedLossCount--) {
            parts.estimator.recordLoss(outbox.getNowMicros(), 0, "", false);
        }
        for (; awaitedWorkerCount > 0; awaitedWorkerCount--) {
            lifecycle.recordRevocation(0, "", false, "a worker during the change of leader");
        }
        fleet.getWorkers().forEach(this::subscribeAdoptedAttempts);
    }

    private void runPass() {
        fleet.endExpiredBackoffs(outbox.getNowMicros());
        List<JobRun> activeJobs = new ArrayList<>();
        List<JobRun> runningJobs = new ArrayList<>();
        for (JobRun job : jobsById.values()) {
            boolean hasEnoughWorkers = fleet.getWorkerCount() >= getMinWorkerCount(job);
            if (!hasEnoughWorkers || !job.stallReason.isEmpty()) {
                updateStallReason(job);
            }
            parts.progress.proposeRecords(job);
            if (!job.isEnding) {
                activeJobs.add(job);
                if (hasEnoughWorkers) {
                    runningJobs.add(job);
                }
            }
        }
        parts.planner.evaluateIfDue(activeJobs);
        parts.lineage.propagateChanges();
        activeJobs.forEach(parts.reclaimer::deleteObsoleteStages);
        parts.lineage.propagateChanges();
        parts.attempts.updateBlockedAttempts();
        parts.locations.publishDeltas();
        parts.dispatcher.dispatchTasks(runningJobs);
        parts.speculator.launchDuplicates(runningJobs, parts.planner.getUnannouncedRate());
        parts.checkpoints.startTransfers(activeJobs);
        parts.replicator.startCopies();
        parts.locations.releaseUnreadStages();
    }

    private void runHousekeeping(long nowMicros) {
        lifecycle.endExpiredQuarantines();
        sizer.resizeFleet();
        lifecycle.releaseDrainedWorkers();
        parts.lineage.propagateChanges();
        parts.reclaimer.evictPartitions();
        if (nowMicros >= nextRetryMicros) {
            nextRetryMicros = nowMicros + RETRY_INTERVAL_MICROS;
            parts.replicator.retryDeferredCopies();
        }
        boolean isAccountingDue = nowMicros >= nextAccountingMicros && !jobsById.isEmpty();
        for (JobRun job : jobsById.values()) {
            updateStallReason(job);
            parts.attempts.cancelUnneededAttempts(job);
            parts.accountant.sampleTimeline(job, HOUSEKEEPING_INTERVAL_MICROS / 1e6);
            forecaster.updateForecastIfDue(job);
            if (isAccountingDue && !job.isEnding) {
                parts.accountant.proposeAccounting(job);
            }
        }
        if (isAccountingDue) {
            nextAccountingMicros = nowMicros + config.accountingIntervalMicros();
        }
        if (isAccountingDue || recordedWorkerCount != fleet.getWorkerCount()) {
            proposeStatistics();
        }
    }

    private void proposeStatistics() {
        recordedWorkerCount = fleet.getWorkerCount();
        outbox.proposeRecord(
                0,
                MetadataRecord.newBuilder()
                        .setStatistics(
                                parts.estimator
                                        .exportStatistics()
                                        .setSchedulerId(schedulerId)
                                        .setWorkerCount(recordedWorkerCount)
                                        .setStoreBytesPerSecond(
                                                parts.bandwidth.getBytesPerSecond())));
    }

    private int getMinWorkerCount(JobRun job) {
        int jobSetting = job.submission.getOptions().getMinWorkerCount();
        return Math.max(1, jobSetting > 0 ? jobSetting : config.minWorkerCount());
    }

    private void updateStallReason(JobRun job) {
        String reason = hasStarted ? findStallReason(job) : "";
        if (reason.isEmpty() != job.stallReason.isEmpty()) {
            outbox.logMessage(
                    job.id, reason.isEmpty() ? "no longer stalled" : "stalled: " + reason);
        }
        job.stallReason = reason;
    }

    private String findStallReason(JobRun job) {
        if (fleet.getWorkerCount() < getMinWorkerCount(job)) {
            return fleet.getWorkerCount()
                    + " workers are up, fewer than the minimum of "
                    + getMinWorkerCount(job);
        }
        if (!isStoreReachable) {
            return "the object store is unreachable";
        }
        boolean isBusy = false;
        String reason = "";
        for (WorkerState worker : fleet.getWorkers()) {
            if (worker.failureCount >= FAILING_WORKER_THRESHOLD) {
                reason = "every attempt fails: " + worker.lastFailure;
            } else if (!worker.reachesStore && worker.load > 0) {
                reason = "the object store is unreachable from the workers";
            } else {
                isBusy |= worker.load > 0;
            }
            if (isBusy) {
                return "";
            }
        }
        return job.completedStageCount == job.stages.size() ? "" : reason;
    }

    @Override
    public Optional<JobReport> createJobReport(long jobId, long nowMicros) {
        advanceTime(nowMicros);
        JobRun job = jobsById.get(jobId);
        if (job == null) {
            return Optional.empty();
        }
        if (job.isCommitDecided) {
            forecaster.updateForecastIfDue(job);
        }
        JobReport.Builder report = JobReports.createReport(job, nowMicros);
        // No pass updates the stall reason while a new leader waits for the workers.
        String stallReason = !hasStarted || graceEndMicros != 0 ? findStallReason(job) : "";
        if (!stallReason.isEmpty() && !job.isCommitDecided) {
            report.setState(JobStates.STALLED).setStallReason(stallReason);
        }
        return Optional.of(report.build());
    }

    @Override
    public int getUsableWorkerCount() {
        return sizer.getUsableWorkerCount();
    }

    @Override
    public List<WorkerStatus> createWorkerStatuses(long nowMicros) {
        return fleet.getWorkers().stream()
                .map(worker -> JobReports.createWorkerStatus(worker, nowMicros))
                .toList();
    }
}
