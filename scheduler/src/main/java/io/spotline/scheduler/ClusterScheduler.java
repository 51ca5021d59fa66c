package io.spotline.scheduler;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.FleetChanged;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.message.WorkerReport;
import io.spotline.protocol.message.WorkerStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The production {@link Scheduler}: routes events to its components and runs their passes. */
public final class ClusterScheduler implements Scheduler {
    private static final long HOUSEKEEPING_INTERVAL_MICROS = 100_000;
    private static final long RETRY_INTERVAL_MICROS = 1_000_000;

    private final Map<Long, JobRun> jobsById = new LinkedHashMap<>();
    private final SchedulerConfig config;
    private final SchedulerParts parts;
    private final Fleet fleet;
    private final Outbox outbox;
    private final WorkerEvents workerEvents;
    private final InventoryQueue inventories;
    private final WorkerLifecycle lifecycle;
    private final FleetSizer sizer;
    private final Forecaster forecaster;
    private final StallDetector stalls;

    /** Whether the records of earlier leaders have all been delivered. */
    private boolean hasStarted;

    /** Identifies this instance's statistics records among imported ones. */
    private long schedulerId;

    /** Null once the previous leader's workers are no longer awaited. */
    private @Nullable RegistrationGrace grace;

    private RevocationStatistics inheritedStatistics = RevocationStatistics.getDefaultInstance();
    private FleetChanged recordedFleet = FleetChanged.getDefaultInstance();
    private boolean hasFleetChanged = true;

    /** For each proposed fleet record, the workers that wait for its commit. */
    private final Queue<List<WorkerState>> uncommittedJoins = new ArrayDeque<>();

    private long nextHousekeepingMicros;
    private long nextRetryMicros;
    private long nextAccountingMicros;

    public ClusterScheduler(SchedulerConfig config) {
        this.config = config;
        parts = new SchedulerParts(config.leaderEpoch(), jobsById.values());
        fleet = parts.fleet;
        outbox = parts.outbox;
        workerEvents = new WorkerEvents(jobsById, parts);
        inventories = new InventoryQueue(jobsById, parts);
        lifecycle = new WorkerLifecycle(jobsById, parts);
        sizer = new FleetSizer(config, jobsById, parts, lifecycle);
        forecaster = new Forecaster(config.autoscaling(), parts);
        stalls = new StallDetector(config.minWorkerCount(), fleet, outbox);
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
                startLeading();
                WorkerState worker = fleet.findWorker(workerId);
                if (worker != null) {
                    inventories.adoptCopies();
                    lifecycle.removeWorker(worker);
                    hasFleetChanged = true;
                } else if (grace != null) {
                    grace.noteLoss(workerId);
                }
            }
            case SchedulerEvent.RecordCommitted(MetadataRecord record) -> applyRecord(record);
            case SchedulerEvent.StoreReachabilityChanged(boolean reachable) ->
                    stalls.setStoreReachable(reachable);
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
                grace =
                        new RegistrationGrace(
                                config, recordedFleet, inheritedStatistics, nowMicros);
            }
        }
    }

    private void registerWorker(Registration registration) {
        startLeading();
        WorkerState worker = lifecycle.addWorker(registration, config.leaderEpoch());
        hasFleetChanged = true;
        workerEvents.adoptInventory(worker, registration);
        inventories.addInventories(worker, registration.getStageInventoriesList());
        if (grace == null) {
            inventories.adoptCopies();
            subscribeAdoptedAttempts(worker);
        } else if (grace.noteRegistration(worker.id, outbox.getNowMicros())) {
            fleet.markRecorded(worker);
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
                parts.copyBatcher.recordCompletion();
                sizer.applySuccess(event.getTaskSucceeded());
            }
            case SOURCE_READ -> sizer.applySourceRead(event.getSourceRead());
            case TASK_FAILED -> workerEvents.applyFailure(worker, event.getTaskFailed());
            case TRANSFER_FINISHED ->
                    workerEvents.applyTransfer(worker, event.getTransferFinished());
            case CORRUPT_PARTITION -> {
                inventories.adoptCopies();
                workerEvents.applyCorruption(worker, event.getCorruptPartition());
            }
            case PEER_UNREACHABLE -> {
                inventories.adoptCopies();
                lifecycle.reportUnreachablePeer(worker, event.getPeerUnreachable().getWorkerId());
            }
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
            parts.bandwidth.importEstimate(record.getStatistics().getStoreBytesPerSecond());
            inheritedStatistics = record.getStatistics();
        } else if (record.hasFleetChanged() && !hasStarted) {
            recordedFleet = record.getFleetChanged();
        } else if (record.hasFleetChanged()) {
            uncommittedJoins.remove().forEach(fleet::markRecorded);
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
            case JOB_SUBMITTED, PRICE_CHANGED, STATISTICS, FLEET_CHANGED, RECORD_NOT_SET -> {}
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
        if (hasStarted) {
            stalls.updateStallReason(job);
        }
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
        parts.verifier.removeJob(job);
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
        if (grace != null && grace.isOver(nowMicros)) {
            grace.recordLosses(parts.estimator, lifecycle, nowMicros);
            grace = null;
            inventories.adoptCopies();
            fleet.getWorkers().forEach(this::subscribeAdoptedAttempts);
            jobsById.values().forEach(job -> job.recordLostCompute(nowMicros));
        }
        if (grace == null) {
            if (nowMicros >= nextHousekeepingMicros) {
                nextHousekeepingMicros = nowMicros + HOUSEKEEPING_INTERVAL_MICROS;
                runHousekeeping(nowMicros);
            }
            if (hasFleetChanged) {
                proposeFleet();
            }
            runPass();
        }
        return outbox.drainCommands();
    }

    private void runPass() {
        fleet.endExpiredBackoffs(outbox.getNowMicros());
        List<JobRun> activeJobs = new ArrayList<>();
        List<JobRun> runningJobs = new ArrayList<>();
        for (JobRun job : jobsById.values()) {
            boolean hasEnoughWorkers = stalls.hasEnoughWorkers(job);
            if (!hasEnoughWorkers || !job.stallReason.isEmpty()) {
                stalls.updateStallReason(job);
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

        for (JobRun job : jobsById.values()) {
            stalls.updateStallReason(job);
            parts.attempts.cancelUnneededAttempts(job);
            parts.accountant.sampleTimeline(job, HOUSEKEEPING_INTERVAL_MICROS / 1e6);
            forecaster.updateForecastIfDue(job);
        }
        if (!jobsById.isEmpty() && nowMicros >= nextAccountingMicros) {
            proposeAccounting();
        }
    }

    private void proposeFleet() {
        hasFleetChanged = false;
        // A burst can take the leader next, so losses are replicated at once.
        if (fleet.getWorkerCount() < recordedFleet.getWorkerIdsCount()) {
            proposeAccounting();
        }
        FleetChanged.Builder record = FleetChanged.newBuilder();
        fleet.getWorkers().forEach(worker -> record.addWorkerIds(worker.id));
        recordedFleet = record.build();
        uncommittedJoins.add(
                fleet.getWorkers().stream().filter(worker -> !worker.isRecorded).toList());
        outbox.proposeRecord(0, MetadataRecord.newBuilder().setFleetChanged(recordedFleet));
    }

    private void proposeAccounting() {
        nextAccountingMicros = outbox.getNowMicros() + config.accountingIntervalMicros();
        jobsById.values().stream()
                .filter(job -> !job.isEnding)
                .forEach(parts.accountant::proposeAccounting);
        proposeStatistics();
    }

    private void proposeStatistics() {
        outbox.proposeRecord(
                0,
                MetadataRecord.newBuilder()
                        .setStatistics(
                                parts.estimator
                                        .exportStatistics()
                                        .setSchedulerId(schedulerId)
                                        .setStoreBytesPerSecond(
                                                parts.bandwidth.getMeasuredBytesPerSecond())));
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
        String stallReason = !hasStarted || grace != null ? stalls.findStallReason(job) : "";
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
                .map(
                        worker ->
                                JobReports.createWorkerStatus(
                                        worker, findQuarantineReason(worker), nowMicros))
                .toList();
    }

    private String findQuarantineReason(WorkerState worker) {
        return worker.isQuarantined
                ? "its peers cannot reach it"
                : jobsById.values().stream()
                        .map(job -> parts.failures.findQuarantineReason(worker, job))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse("");
    }
}
