package io.spotline.scheduler.cluster;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.AttemptPage;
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
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.SchedulerCommand;
import io.spotline.scheduler.SchedulerConfig;
import io.spotline.scheduler.SchedulerEvent;
import io.spotline.scheduler.autoscale.FleetSizer;
import io.spotline.scheduler.autoscale.WorkerRetirement;
import io.spotline.scheduler.dispatch.AttemptClassifier;
import io.spotline.scheduler.dispatch.AttemptSplitter;
import io.spotline.scheduler.dispatch.DeterminismVerifier;
import io.spotline.scheduler.dispatch.FailureHandler;
import io.spotline.scheduler.dispatch.GapDispatcher;
import io.spotline.scheduler.dispatch.HangBreaker;
import io.spotline.scheduler.dispatch.LeaseManager;
import io.spotline.scheduler.dispatch.RangeAssigner;
import io.spotline.scheduler.dispatch.Speculator;
import io.spotline.scheduler.dispatch.TaskDispatcher;
import io.spotline.scheduler.estimate.CopyCostEstimator;
import io.spotline.scheduler.estimate.RevocationEstimator;
import io.spotline.scheduler.estimate.StoreBandwidthEstimator;
import io.spotline.scheduler.health.HealthMonitor;
import io.spotline.scheduler.ledger.TimeLedger;
import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.lineage.Lineage;
import io.spotline.scheduler.lineage.LocationPublisher;
import io.spotline.scheduler.membership.JvmAllocator;
import io.spotline.scheduler.membership.RegistrationGrace;
import io.spotline.scheduler.membership.WorkerEvents;
import io.spotline.scheduler.membership.WorkerLifecycle;
import io.spotline.scheduler.policy.CopyPolicy;
import io.spotline.scheduler.policy.LayoutPolicy;
import io.spotline.scheduler.policy.PiecePolicy;
import io.spotline.scheduler.policy.ProtectionPlanner;
import io.spotline.scheduler.policy.StoreCopyPolicy;
import io.spotline.scheduler.progress.DiskReclaimer;
import io.spotline.scheduler.progress.Divisions;
import io.spotline.scheduler.progress.InventoryQueue;
import io.spotline.scheduler.progress.JobProgress;
import io.spotline.scheduler.progress.PartitionCatalog;
import io.spotline.scheduler.report.Accountant;
import io.spotline.scheduler.report.Forecaster;
import io.spotline.scheduler.report.JobReports;
import io.spotline.scheduler.report.StallDetector;
import io.spotline.scheduler.state.Fleet;
import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.Outbox;
import io.spotline.scheduler.state.StageRun;
import io.spotline.scheduler.state.WorkerState;
import io.spotline.scheduler.stripe.GridPlacement;
import io.spotline.scheduler.stripe.ShardAdoption;
import io.spotline.scheduler.stripe.ShardCatalog;
import io.spotline.scheduler.stripe.ShardRepairer;
import io.spotline.scheduler.transfer.CheckpointTransfers;
import io.spotline.scheduler.transfer.CopyBatcher;
import io.spotline.scheduler.transfer.CopyPlacement;
import io.spotline.scheduler.transfer.Replicator;
import io.spotline.scheduler.transfer.StoreCopier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The production {@link Scheduler}: routes events to its components and runs their passes. */
public final class ClusterScheduler implements Scheduler {
    private static final long HOUSEKEEPING_INTERVAL_MICROS = 100_000;
    private static final long RETRY_INTERVAL_MICROS = 1_000_000;

    /**
     * More jobs lengthen the intervals of accounting records and timeline samples in proportion.
     */
    private static final double MAX_FULL_RATE_JOB_COUNT = 50;

    private final Map<Long, JobRun> jobsById = new LinkedHashMap<>();
    private final SchedulerConfig config;
    private final Outbox outbox;
    private final Fleet fleet = new Fleet();
    private final Lineage lineage = new Lineage();
    private final RevocationEstimator estimator = new RevocationEstimator(fleet);
    private final StoreBandwidthEstimator bandwidth = new StoreBandwidthEstimator();
    private final CopyCostEstimator copyCosts = new CopyCostEstimator(fleet);
    private final LocationPublisher locations;
    private final TimeLedger ledger;
    private final Attempts attempts;
    private final Accountant accountant;
    private final Forecaster forecaster;
    private final StallDetector stalls;
    private final CopyBatcher copyBatcher;
    private final Replicator replicator;
    private final ShardRepairer shardRepairer;
    private final ShardAdoption shardAdoption;
    private final LayoutPolicy layouts;
    private final CheckpointTransfers checkpoints;
    private final StoreCopier storeCopier;
    private final StoreCopyPolicy storeCopyPolicy;
    private final JobProgress progress;
    private final InventoryQueue inventories;
    private final DiskReclaimer reclaimer;
    private final ProtectionPlanner planner;
    private final HealthMonitor health;
    private final DeterminismVerifier verifier;
    private final TaskDispatcher dispatcher;
    private final RangeAssigner rangeAssigner;
    private final Speculator speculator;
    private final HangBreaker hangBreaker;
    private final Divisions divisions;
    private final GapDispatcher gapDispatcher;
    private final AttemptSplitter splitter;
    private final WorkerEvents workerEvents;
    private final WorkerLifecycle lifecycle;
    private final JvmAllocator jvms;
    private final FleetSizer sizer;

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
        outbox = new Outbox(config.leaderEpoch());
        locations = new LocationPublisher(outbox);
        ledger = new TimeLedger(fleet, outbox);
        attempts = new Attempts(fleet, lineage, locations, ledger, outbox);

        accountant = new Accountant(jobsById.values(), fleet, outbox);
        forecaster = new Forecaster(config.autoscaling(), fleet, accountant, copyCosts, outbox);
        stalls = new StallDetector(config.minWorkerCount(), fleet, outbox);

        CopyPlacement placement = new CopyPlacement(fleet, estimator);
        copyBatcher = new CopyBatcher(fleet, outbox);
        replicator = new Replicator(placement, copyBatcher, copyCosts, outbox);
        checkpoints =
                new CheckpointTransfers(fleet, lineage, attempts, replicator, bandwidth, outbox);

        storeCopier = new StoreCopier(fleet, lineage, outbox);
        ShardCatalog shards = new ShardCatalog(fleet, lineage, attempts, locations, outbox);
        GridPlacement gridPlacement = new GridPlacement(fleet, outbox);
        shardRepairer = new ShardRepairer(fleet, shards, gridPlacement, outbox);
        shardAdoption = new ShardAdoption(jobsById, shards, gridPlacement);
        layouts = new LayoutPolicy(fleet, copyCosts, shardRepairer, outbox);

        progress = new JobProgress(lineage, ledger, outbox);
        PartitionCatalog catalog =
                new PartitionCatalog(
                        lineage,
                        attempts,
                        locations,
                        replicator,
                        storeCopier,
                        shards,
                        progress,
                        outbox);
        divisions = new Divisions(lineage, attempts, catalog, outbox);
        inventories = new InventoryQueue(jobsById, catalog, lineage, outbox);
        reclaimer = new DiskReclaimer(fleet, catalog, checkpoints, placement, shards, outbox);
        planner =
                new ProtectionPlanner(
                        fleet, estimator, bandwidth, copyCosts, replicator, checkpoints, outbox);

        storeCopyPolicy = new StoreCopyPolicy(fleet, planner, bandwidth, outbox);
        health = new HealthMonitor(jobsById.values(), fleet, ledger, outbox);
        FailureHandler failures = new FailureHandler(fleet, progress, health, outbox);
        verifier = new DeterminismVerifier(fleet, progress, catalog, outbox);
        LeaseManager leases = new LeaseManager(fleet, attempts, failures, verifier, outbox);
        AttemptClassifier classifier = new AttemptClassifier(attempts, copyCosts, outbox);
        rangeAssigner = new RangeAssigner(fleet, leases, divisions);
        dispatcher = new TaskDispatcher(fleet, leases, copyCosts, outbox);
        gapDispatcher = new GapDispatcher(fleet, leases, divisions, outbox);
        splitter =
                new AttemptSplitter(
                        fleet,
                        divisions,
                        copyCosts,
                        new PiecePolicy(fleet, planner, copyCosts),
                        leases,
                        classifier,
                        outbox);
        speculator = new Speculator(fleet, attempts, leases, classifier, health, outbox);
        hangBreaker = new HangBreaker(fleet, attempts, classifier, outbox);

        workerEvents =
                new WorkerEvents(
                        jobsById,
                        attempts,
                        catalog,
                        divisions,
                        replicator,
                        shards,
                        shardRepairer,
                        checkpoints,
                        storeCopier,
                        failures,
                        verifier,
                        planner,
                        outbox);
        lifecycle =
                new WorkerLifecycle(
                        jobsById,
                        fleet,
                        attempts,
                        locations,
                        estimator,
                        accountant,
                        placement,
                        replicator,
                        shardRepairer,
                        divisions,
                        checkpoints,
                        catalog,
                        failures,
                        health,
                        outbox);
        jvms = new JvmAllocator(jobsById, fleet, outbox);
        WorkerRetirement retirement = new WorkerRetirement(fleet, attempts, lifecycle, outbox);
        sizer = new FleetSizer(config, jobsById, fleet, retirement, outbox);
    }

    @Override
    public void handleEvent(long nowMicros, SchedulerEvent event) {
        advanceTime(nowMicros);
        switch (event) {
            case SchedulerEvent.WorkerReported(long workerId, WorkerReport report) -> {
                WorkerState worker = fleet.findWorker(workerId);
                if (worker != null) {
                    worker.lastReportMicros = nowMicros;
                    report.getEventsList()
                            .forEach(workerEvent -> applyWorkerEvent(worker, workerEvent));
                }
            }
            case SchedulerEvent.WorkerRegistered(Registration registration) ->
                    registerWorker(registration);
            case SchedulerEvent.ResultsDiscarded(Registration registration) ->
                    accountant.addDiscardedResults(registration, jobsById);
            case SchedulerEvent.WorkerLost(long workerId) -> {
                startLeading();
                WorkerState worker = fleet.findWorker(workerId);
                if (worker != null) {
                    inventories.adoptCopies();
                    lifecycle.removeWorker(worker);
                    hasFleetChanged = true;
                } else if (grace != null) {
                    grace.recordLoss(workerId);
                }
            }
            case SchedulerEvent.RecordCommitted(MetadataRecord record) -> applyRecord(record);
            case SchedulerEvent.StoreReachabilityChanged(boolean reachable) -> {
                stalls.setStoreReachable(reachable);
                health.recordLeaderStoreAccess(reachable);
            }
        }
    }

    private void advanceTime(long nowMicros) {
        outbox.setNowMicros(nowMicros);
        accountant.billFleet();
    }

    private void startLeading() {
        if (!hasStarted) {
            hasStarted = true;
            ledger.startLog();
            long nowMicros = outbox.getNowMicros();
            schedulerId = nowMicros * 31 + config.leaderEpoch();
            estimator.resumeObservation(nowMicros);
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
        ledger.addWorker(worker);
        jvms.addWorker(worker, registration);
        workerEvents.adoptInventory(worker, registration);
        shardAdoption.addInventories(worker, registration.getShardInventoriesList());
        inventories.addInventories(worker, registration.getStageInventoriesList());
        if (grace == null) {
            inventories.adoptCopies();
            shardAdoption.adoptShards(false);
            subscribeAdoptedAttempts(worker);
        } else if (grace.recordRegistration(worker.id, outbox.getNowMicros())) {
            fleet.markRecorded(worker);
        }
    }

    private void subscribeAdoptedAttempts(WorkerState worker) {
        worker.attemptsById.values().stream()
                .filter(attempt -> !attempt.isPartial())
                .forEach(attempt -> locations.subscribeToInputs(worker, attempt.task));
    }

    private void applyWorkerEvent(WorkerState worker, WorkerEvent event) {
        ledger.observeEvent(worker, event);
        switch (event.getEventCase()) {
            case INPUTS_FETCHED_ATTEMPT_ID ->
                    workerEvents.applyFetch(worker, event.getInputsFetchedAttemptId(), false);
            case STARTED_ATTEMPT_ID ->
                    workerEvents.applyFetch(worker, event.getStartedAttemptId(), true);
            case TASK_SUCCEEDED -> {
                workerEvents.applySuccess(worker, event.getTaskSucceeded());
                copyBatcher.recordCompletion();
                sizer.applySuccess(event.getTaskSucceeded());
            }
            case PROGRESS -> divisions.applyProgress(worker, event.getProgress());
            case ACTIVE_ATTEMPT_ID ->
                    workerEvents.applyActivity(worker, event.getActiveAttemptId());
            case SPLIT -> workerEvents.applySplit(worker, event.getSplit());
            case PIECE_STORED -> workerEvents.applyPiece(worker, event.getPieceStored());
            case AWAITING_PIECES_ATTEMPT_ID ->
                    workerEvents.applyWaitForPieces(worker, event.getAwaitingPiecesAttemptId());
            case NETWORK_USAGE -> copyCosts.addUsage(event.getNetworkUsage());
            case SOURCE_READ -> sizer.applySourceRead(event.getSourceRead());
            case TASK_FAILED -> workerEvents.applyFailure(worker, event.getTaskFailed());
            case TRANSFER_FINISHED ->
                    workerEvents.applyTransfer(worker, event.getTransferFinished());
            case CORRUPT_PARTITION -> {
                inventories.adoptCopies();
                workerEvents.applyCorruption(worker, event.getCorruptPartition());
            }
            case JVM_REQUEST -> jvms.applyRequest(worker, event.getJvmRequest());
            case NEEDS_FORWARDERS -> lifecycle.sendForwarders(worker);
            case PEER_UNREACHABLE -> health.recordLinkFailure(worker, event.getPeerUnreachable());
            case CPU_SPEED -> health.recordSpeed(worker, event.getCpuSpeed());
            case NOTICE -> {
                lifecycle.startDrain(worker, event.getNotice());
                planner.requestEvaluation();
            }
            case SHARDS_STORED -> workerEvents.applyShards(worker, event.getShardsStored());
            case PUBLISHING_ATTEMPT_ID, SLOW_FETCH, EVENT_NOT_SET -> {}
            case STORE_REACHABLE -> health.recordStoreAccess(worker, event.getStoreReachable());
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
            accountant.setPrice(record.getPriceChanged());
        } else if (record.hasStatistics()
                && (!hasStarted || record.getStatistics().getSchedulerId() != schedulerId)) {
            estimator.importStatistics(record.getStatistics());
            bandwidth.importEstimate(record.getStatistics().getStoreBytesPerSecond());
            inheritedStatistics = record.getStatistics();
            copyCosts.importEstimate(record.getStatistics().getNetworkCpuSecondsPerByte());
        } else if (record.hasFleetChanged() && !hasStarted) {
            recordedFleet = record.getFleetChanged();
        } else if (record.hasFleetChanged()) {
            uncommittedJoins.remove().forEach(fleet::markRecorded);
            ledger.updateWorkers();
        } else if (job != null) {
            applyJobRecord(job, record);
        }
    }

    private void applyJobRecord(JobRun job, MetadataRecord record) {
        switch (record.getRecordCase()) {
            case STAGE_RESOLVED -> {
                progress.applyResolution(job, record.getStageResolved(), record.getTimeMicros());
                layouts.addStage(job.stages.get(record.getStageResolved().getStageIndex()));
            }
            case STAGE_COMPLETED -> {
                progress.applyCompletion(job, record.getStageCompleted(), record.getTimeMicros());
                verifier.completeSample(job.stages.get(record.getStageCompleted().getStageIndex()));
                planner.requestEvaluation();
            }
            case CHECKPOINT_SAVED -> {
                checkpoints.applySave(
                        job.stages.get(record.getCheckpointSaved().getStageIndex()),
                        record.getCheckpointSaved());
                planner.requestEvaluation();
            }
            case CHECKPOINT_REPAIRED ->
                    checkpoints.applyRepair(
                            job.stages.get(record.getCheckpointRepaired().getStageIndex()),
                            record.getCheckpointRepaired());
            case CHECKPOINT_RELEASED ->
                    checkpoints.applyRelease(
                            job.stages.get(record.getCheckpointReleased().getStageIndex()));
            case ACCOUNTING -> {
                if (!hasStarted) {
                    job.inheritAccounting(record.getAccounting(), record.getTimeMicros());
                }
            }
            case HISTORY -> {
                if (!hasStarted) {
                    job.history.mergeFrom(record.getHistory());
                    CopyPolicy.inheritChoices(job, record.getHistory());
                }
            }
            case COMMIT_DECIDED -> progress.applyCommit(job);
            case JOB_ENDED -> endJob(job);
            case JOB_SUBMITTED, PRICE_CHANGED, STATISTICS, FLEET_CHANGED, RECORD_NOT_SET -> {}
        }
    }

    private void startJob(JobRun job) {
        if (jobsById.isEmpty()) {
            estimator.resumeObservation(outbox.getNowMicros());
        }
        jobsById.put(job.id, job);
        ledger.addJob(job);
        accountant.billSubmission(job);
        health.addJob(job);
        JobStart start = job.createJobStart();
        fleet.getWorkers().forEach(worker -> outbox.getMessage(worker).addStartedJobs(start));
        planner.requestEvaluation();
        if (hasStarted) {
            stalls.updateStallReason(job);
        }
    }

    private void endJob(JobRun job) {
        progress.applyEnd(job);

        jobsById.remove(job.id);
        for (StageRun stage : List.copyOf(job.runningStages)) {
            List.copyOf(stage.attempts).forEach(attempts::removeAttempt);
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
        shardRepairer.removeJob(job);
        locations.removeJob(job);
        replicator.removeJob(job, fleet.getWorkers());
        checkpoints.removeJob(job);
        dispatcher.removeJob(job);

        divisions.removeJob(job);
        verifier.removeJob(job);
        ledger.removeJob(job);
        if (hasStarted) {
            estimator.recordJobEnd();
            bandwidth.raiseEstimate();
            proposeStatistics();
        }
    }

    @Override
    public List<SchedulerCommand> schedule(long nowMicros) {
        advanceTime(nowMicros);
        startLeading();
        if (grace != null && grace.isOver(nowMicros)) {
            grace.recordLosses(estimator, lifecycle, nowMicros);
            grace = null;
            inventories.adoptCopies();
            shardAdoption.adoptShards(true);
            fleet.getWorkers().forEach(this::subscribeAdoptedAttempts);
            jobsById.values().forEach(job -> job.recordLostCompute(nowMicros));
        }
        if (grace == null) {
            ledger.startObservation();
            if (nowMicros >= nextHousekeepingMicros) {
                nextHousekeepingMicros = nowMicros + HOUSEKEEPING_INTERVAL_MICROS;
                runHousekeeping(nowMicros);
            }
            if (hasFleetChanged) {
                ledger.updateWorkers();
                divisions.reviewDivisions();
                proposeFleet();
            }
            runPass();
        }
        return outbox.drainCommands();
    }

    private void runPass() {
        fleet.endExpiredBackoffs(outbox.getNowMicros());
        // The last run of a stage completes it.
        divisions.updateDivisions();
        List<JobRun> activeJobs = new ArrayList<>();
        List<JobRun> runningJobs = new ArrayList<>();
        for (JobRun job : jobsById.values()) {
            boolean hasEnoughWorkers = stalls.hasEnoughWorkers(job);
            if (!hasEnoughWorkers || !job.stallReason.isEmpty()) {
                stalls.updateStallReason(job);
            }
            progress.proposeRecords(job, divisions::promoteRuns);
            if (!job.isEnding) {
                activeJobs.add(job);
                if (hasEnoughWorkers) {
                    runningJobs.add(job);
                }
            }
        }
        layouts.chooseLayouts();
        planner.evaluateIfDue(activeJobs);
        divisions.updateDivisions();
        activeJobs.forEach(reclaimer::deleteObsoleteStages);
        divisions.updateDivisions();
        attempts.updateBlockedAttempts();
        shardRepairer.repairGrids();
        locations.publishDeltas();
        rangeAssigner.assignRanges(runningJobs);
        boolean hasBacklog = gapDispatcher.leaseGaps(runningJobs);
        hasBacklog |= dispatcher.dispatchTasks(runningJobs);
        splitter.requestSplits(runningJobs, hasBacklog);
        speculator.launchDuplicates(runningJobs, planner.getUnannouncedRate());
        hangBreaker.cancelHangingAttempt(runningJobs);

        checkpoints.startTransfers(activeJobs);
        storeCopier.startTransfers(storeCopyPolicy::chooseUpload);
        replicator.startCopies();
        locations.releaseUnreadStages();
    }

    private void runHousekeeping(long nowMicros) {
        jvms.reassignWorkers();
        health.reviewWorkers(lifecycle);
        sizer.resizeFleet();
        lifecycle.releaseDrainedWorkers();
        ledger.updateWorkers();
        lineage.propagateChanges();
        reclaimer.evictPartitions();
        if (nowMicros >= nextRetryMicros) {
            nextRetryMicros = nowMicros + RETRY_INTERVAL_MICROS;
            replicator.retryDeferredCopies();
        }

        for (JobRun job : jobsById.values()) {
            stalls.updateStallReason(job);
            attempts.cancelUnneededAttempts(job);
            accountant.sampleTimeline(job, scaleInterval(HOUSEKEEPING_INTERVAL_MICROS) / 1e6);
            forecaster.updateForecastIfDue(job);
        }
        if (!jobsById.isEmpty() && nowMicros >= nextAccountingMicros) {
            proposeAccounting();
        }
    }

    private long scaleInterval(long intervalMicros) {
        return (long) (intervalMicros * Math.max(1, jobsById.size() / MAX_FULL_RATE_JOB_COUNT));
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
        nextAccountingMicros =
                outbox.getNowMicros() + scaleInterval(config.accountingIntervalMicros());
        jobsById.values().forEach(ledger::updateCounters);
        jobsById.values().stream()
                .filter(job -> !job.isEnding)
                .forEach(accountant::proposeAccounting);
        proposeStatistics();
    }

    private void proposeStatistics() {
        outbox.proposeRecord(
                0,
                MetadataRecord.newBuilder()
                        .setStatistics(
                                estimator
                                        .exportStatistics()
                                        .setSchedulerId(schedulerId)
                                        .setNetworkCpuSecondsPerByte(
                                                copyCosts.estimateCost().secondsPerByte())
                                        .setStoreBytesPerSecond(
                                                bandwidth.getMeasuredBytesPerSecond())));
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
        JobReport.Builder report = JobReports.createReport(job, ledger, nowMicros);
        // No pass updates the stall reason while a new leader waits for the workers.
        String stallReason = !hasStarted || grace != null ? stalls.findStallReason(job) : "";
        if (!stallReason.isEmpty() && !job.isCommitDecided) {
            report.setState(JobStates.STALLED).setStallReason(stallReason);
        }
        return Optional.of(report.build());
    }

    @Override
    public AttemptPage listAttempts(long jobId, long startMicros, long nowMicros) {
        advanceTime(nowMicros);
        return ledger.listAttempts(jobId, startMicros);
    }

    @Override
    public boolean isAwaitingWorkers() {
        return grace != null;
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
                                        worker, health.findQuarantineReason(worker), nowMicros))
                .toList();
    }
}
