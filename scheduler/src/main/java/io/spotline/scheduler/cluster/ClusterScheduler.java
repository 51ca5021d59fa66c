package io.spotline.scheduler.cluster;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.AttemptPage;
import io.spotline.protocol.message.ClusterStatus;
import io.spotline.protocol.message.FleetChanged;
import io.spotline.protocol.message.FleetOrders;
import io.spotline.protocol.message.FleetReport;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.message.WorkerReport;
import io.spotline.protocol.message.WorkerStatus;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.SchedulerCommand;
import io.spotline.scheduler.SchedulerConfig;
import io.spotline.scheduler.SchedulerEvent;
import io.spotline.scheduler.accounting.ComputeReconciler;
import io.spotline.scheduler.accounting.JobReports;
import io.spotline.scheduler.disk.DiskArbiter;
import io.spotline.scheduler.dispatch.TaskDispatcher;
import io.spotline.scheduler.failure.CapacityCheck;
import io.spotline.scheduler.failure.FailureRule;
import io.spotline.scheduler.membership.RegistrationGrace;
import io.spotline.scheduler.membership.WorkerLifecycle;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Piece;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.progress.PartRebuilder;
import io.spotline.scheduler.protection.CopyPolicy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Collectors;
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
    private final SchedulerComponents components;
    private final ComputeReconciler reconciler;

    /** Whether the records of earlier leaders have all been delivered. */
    private boolean hasStarted;

    /** Identifies this instance's statistics records among imported ones. */
    private long schedulerId;

    /** Null once the previous leader's workers are no longer awaited. */
    private @Nullable RegistrationGrace grace;

    private MetadataRecord inheritedStatistics = MetadataRecord.getDefaultInstance();
    private FleetChanged recordedFleet = FleetChanged.getDefaultInstance();
    private boolean hasFleetChanged = true;

    /** For each proposed fleet record, the workers that wait for its commit. */
    private final Queue<List<WorkerState>> uncommittedJoins = new ArrayDeque<>();

    private long nextHousekeepingMicros;
    private long nextRetryMicros;
    private long nextAccountingMicros;

    public ClusterScheduler(SchedulerConfig config) {
        this.config = config;
        outbox = new Outbox(config.leaderEpoch(), config.idCounterSeed());
        components = new SchedulerComponents(config, jobsById, outbox);
        reconciler = new ComputeReconciler(jobsById, components.ledger, outbox);
    }

    @Override
    public void handleEvent(long nowMicros, SchedulerEvent event) {
        advanceTime(nowMicros);
        switch (event) {
            case SchedulerEvent.WorkerReported(long workerId, WorkerReport report) -> {
                WorkerState worker = components.fleet.findWorker(workerId);
                if (worker != null) {
                    worker.lastReportMicros = nowMicros;
                    report.getEventsList()
                            .forEach(workerEvent -> applyWorkerEvent(worker, workerEvent));
                }
            }
            case SchedulerEvent.WorkerResponded(long workerId) -> {
                WorkerState worker = components.fleet.findWorker(workerId);
                if (worker != null) {
                    worker.confirmedUntilMicros = nowMicros;
                }
            }
            case SchedulerEvent.WorkerRegistered(Registration registration) ->
                    registerWorker(registration);
            case SchedulerEvent.ResultsDiscarded(Registration registration) ->
                    reconciler.countDiscardedResults(
                            () ->
                                    components.accountant.addDiscardedResults(
                                            registration, jobsById));
            case SchedulerEvent.WorkerLost(long workerId) -> {
                startLeading();
                WorkerState worker = components.fleet.findWorker(workerId);
                if (worker != null) {
                    components.inventories.adoptCopies();
                    components.lifecycle.removeWorker(worker);
                    hasFleetChanged = true;
                } else if (grace != null) {
                    grace.recordLoss(workerId);
                }
            }
            case SchedulerEvent.RecordCommitted(MetadataRecord record) -> applyRecord(record);
            case SchedulerEvent.CommitRejected(long jobId, var partitionIndexesByOutputName) -> {
                JobRun job = jobsById.get(jobId);
                if (job != null) {
                    components.partRebuilder.rebuildParts(job, partitionIndexesByOutputName);
                }
            }
            case SchedulerEvent.SaveFinished(long jobId, int branchIndex) -> {
                JobRun job = jobsById.get(jobId);
                if (job != null) {
                    job.cache.finishSave(job.branches.startBranch(branchIndex));
                }
            }
            case SchedulerEvent.CancellationPending(long jobId) -> {
                JobRun job = jobsById.get(jobId);
                if (job != null) {
                    job.setEnding(true);
                    job.markEndDelayed();
                    job.runningStages.stream()
                            .flatMap(stage -> stage.attempts.stream())
                            .toList()
                            .forEach(components.attempts::cancelAttempt);
                }
            }
            case SchedulerEvent.StoreReachabilityChanged(boolean reachable) -> {
                components.outages.isStoreReachable = reachable;
                components.health.recordLeaderStoreAccess(reachable);
            }
        }
    }

    private void advanceTime(long nowMicros) {
        outbox.setNowMicros(nowMicros);
        components.accountant.billFleet();
    }

    private void startLeading() {
        if (!hasStarted) {
            hasStarted = true;
            reconciler.startTakeover();
            components.ledger.startLog();
            components.expectedWorkers.inheritFleet(recordedFleet);
            components.fleet.recordDiskBudget(recordedFleet.getMaxDiskBudgetBytes());
            long nowMicros = outbox.getNowMicros();
            schedulerId = nowMicros * 31 + config.leaderEpoch();
            components.estimator.resumeObservation(nowMicros);
            components.estimator.importRecentRevocations(
                    inheritedStatistics.getRecentRevocations());
            components.accountant.getHistory().importHistory(recordedFleet);
            long billedMicros = 0;
            for (JobRun job : jobsById.values()) {
                job.counters.setLeaderChangeCount(job.counters.getLeaderChangeCount() + 1);
                billedMicros = Math.max(billedMicros, job.inheritedBillingMicros);
            }
            if (!jobsById.isEmpty()) {
                components.estimator.addLeaderlessTime(
                        recordedFleet.getWorkerPoolsList(),
                        Math.max(0, nowMicros - billedMicros) / 1e6);
                grace =
                        new RegistrationGrace(
                                config,
                                recordedFleet,
                                inheritedStatistics,
                                billedMicros,
                                nowMicros);
            }
        }
    }

    private void registerWorker(Registration registration) {
        startLeading();
        WorkerLifecycle.Arrival arrival =
                components.lifecycle.addWorker(registration, config.leaderEpoch());
        WorkerState worker = arrival.worker();
        hasFleetChanged = true;
        components.ledger.addWorker(worker);
        components.jvms.addWorker(worker, registration);
        registration
                .getSideFileKeysList()
                .forEach(key -> components.sideFiles.addCopy(worker, key));
        components.retainedJobs.addWorker(worker, registration);
        reconciler.adoptWorker(
                worker,
                arrival.previousLoss(),
                registration,
                () -> components.workerEvents.adoptInventory(worker, registration));
        worker.setShardUsage(registration.getShardUsage());
        components.shardAdoption.addInventories(worker, registration.getShardInventoriesList());
        components.inventories.addInventories(worker, registration.getStageInventoriesList());
        if (grace == null) {
            components.inventories.adoptCopies();
            components.shardAdoption.adoptShards(false);
            subscribeAdoptedAttempts(worker);
        } else if (grace.recordRegistration(worker.id, outbox.getNowMicros())) {
            components.fleet.markRecorded(worker);
        }
    }

    private void subscribeAdoptedAttempts(WorkerState worker) {
        worker.attemptsById.values().stream()
                .filter(attempt -> !attempt.isPartial())
                .forEach(attempt -> components.locations.subscribeToInputs(worker, attempt.task));
    }

    private void applyWorkerEvent(WorkerState worker, WorkerEvent event) {
        components.ledger.observeEvent(worker, event);
        switch (event.getEventCase()) {
            case INPUTS_FETCHED_ATTEMPT_ID ->
                    components.workerEvents.applyFetch(
                            worker, event.getInputsFetchedAttemptId(), false);
            case SCAN_PROGRESS ->
                    components.scanAdvancer.forwardProgress(worker, event.getScanProgress());
            case SCANNED_ATTEMPT_ID ->
                    components.workerEvents.applyScan(worker, event.getScannedAttemptId());
            case STARTED_ATTEMPT_ID ->
                    components.workerEvents.applyFetch(worker, event.getStartedAttemptId(), true);
            case TASK_SUCCEEDED -> {
                components.reuser.observeResult(event.getTaskSucceeded().getPartition());
                components.workerEvents.applySuccess(worker, event.getTaskSucceeded());
                components.copyBatcher.recordCompletion();
                components.sizer.applySuccess(event.getTaskSucceeded());
            }
            case PROGRESS -> components.divisions.applyProgress(worker, event.getProgress());
            case ACTIVE_ATTEMPT_ID ->
                    components.workerEvents.applyActivity(worker, event.getActiveAttemptId());
            case SPLIT -> components.workerEvents.applySplit(worker, event.getSplit());
            case PIECE_STORED -> components.workerEvents.applyPiece(worker, event.getPieceStored());
            case AWAITING_PIECES_ATTEMPT_ID ->
                    components.workerEvents.applyWaitForPieces(
                            worker, event.getAwaitingPiecesAttemptId());
            case SHARD_USAGE -> worker.setShardUsage(event.getShardUsage());
            case NETWORK_USAGE -> {
                components.copyCosts.addUsage(event.getNetworkUsage());
                components.health.recordTraffic(worker, event.getNetworkUsage());
            }
            case CROSS_ZONE_TRAFFIC ->
                    components.accountant.billTraffic(
                            worker,
                            jobsById.get(event.getCrossZoneTraffic().getJobId()),
                            event.getCrossZoneTraffic().getByteCount());
            case SOURCE_READ -> components.sizer.applySourceRead(event.getSourceRead());
            case TASK_FAILED -> components.workerEvents.applyFailure(worker, event.getTaskFailed());
            case TRANSFER_FINISHED -> applyTransfer(worker, event.getTransferFinished());
            case CORRUPT_PARTITION -> {
                components.inventories.adoptCopies();
                components.workerEvents.applyCorruption(worker, event.getCorruptPartition());
            }
            case JVM_REQUEST -> components.jvms.applyRequest(worker, event.getJvmRequest());
            case REQUESTED_SIDE_FILE_KEY ->
                    components.sideFiles.sendPeers(worker, event.getRequestedSideFileKey());
            case DELETED_SIDE_FILE_KEY ->
                    components.sideFiles.removeCopy(worker, event.getDeletedSideFileKey());
            case ENVIRONMENT_FAULT -> worker.setEnvironmentFault(event.getEnvironmentFault());
            case NEEDS_FORWARDERS -> components.lifecycle.sendForwarders(worker);
            case PEER_UNREACHABLE ->
                    components.health.recordLinkFailure(worker, event.getPeerUnreachable());
            case CPU_SPEED -> components.health.recordSpeed(worker, event.getCpuSpeed());
            case NOTICE -> {
                components.lifecycle.startDrain(worker, event.getNotice());
                components.planner.requestEvaluation();
            }
            case SHARDS_STORED ->
                    components.workerEvents.applyShards(worker, event.getShardsStored());
            case DEPENDENCY_CHANGES ->
                    components.reuser.applyDependencyReply(worker, event.getDependencyChanges());
            case REUSED_FILES -> components.reuser.applyFiles(worker, event.getReusedFiles());
            case RETAINED_FILES ->
                    components.retainedJobs.applyFiles(worker, event.getRetainedFiles());
            case RETAINED_UPLOAD_FINISHED ->
                    components.retainedJobs.finishUpload(worker, event.getRetainedUploadFinished());
            case PUBLISHING_ATTEMPT_ID ->
                    components.workerEvents.applyPublication(
                            worker, event.getPublishingAttemptId());
            case SLOW_FETCH, EVENT_NOT_SET -> {}
            case STORE_REACHABLE ->
                    components.health.recordStoreAccess(worker, event.getStoreReachable());
        }
    }

    private void applyTransfer(WorkerState worker, TransferFinished result) {
        if (components.inheritedCopies.hasRestore(result.getTransferId())) {
            reconciler.adoptStoreCopy(
                    () -> {
                        components.workerEvents.applyTransfer(worker, result);
                        if (components.inheritedCopies.findRestoredFile(result.getTransferId())
                                        instanceof Piece piece
                                && !piece.isRun()
                                && piece.task.partition.hasResult) {
                            // The task's first result has included the time of this piece.
                            components.divisions.consumePiece(piece);
                        }
                    });
            components.inheritedCopies.finishRestore(result);
        } else {
            components.workerEvents.applyTransfer(worker, result);
        }
    }

    private void applyRecord(MetadataRecord record) {
        JobRun job = jobsById.get(record.getJobId());
        if (record.hasJobEnded()) {
            components.forecaster.addEndedJob(record.getJobEnded());
            components.accountant.getHistory().addEndedJob(record.getJobEnded());
        }
        if (record.hasRetainedData()) {
            components.retainedJobs.addJob(record.getJobId(), record.getRetainedData());
        } else if (record.hasDataReleased()) {
            components.retainedJobs.releaseJob(record.getJobId());
        }
        if (record.hasJobSubmitted()) {
            startJob(
                    new JobRun(
                            record.getJobId(), record.getJobSubmitted(), record.getTimeMicros()));
        } else if (record.hasPriceChanged()) {
            components.accountant.setPrice(record.getPriceChanged());
        } else if (record.hasStatistics()
                && (!hasStarted || record.getStatistics().getSchedulerId() != schedulerId)) {
            components.estimator.importStatistics(record.getStatistics());
            components.bandwidth.importEstimate(record.getStatistics().getStoreBytesPerSecond());
            inheritedStatistics = record;
            components.copyCosts.importEstimate(
                    record.getStatistics().getNetworkCpuSecondsPerByte());
        } else if (record.hasFleetState()) {
            components.controller.applyState(record.getFleetState(), !hasStarted);
        } else if (record.hasFleetChanged() && !hasStarted) {
            recordedFleet = record.getFleetChanged();
        } else if (record.hasFleetChanged()) {
            uncommittedJoins.remove().forEach(components.fleet::markRecorded);
            components.ledger.updateWorkers();
        } else if (job != null) {
            applyJobRecord(job, record);
            components.cacher.adoptBranches(job);
        }
    }

    private void applyJobRecord(JobRun job, MetadataRecord record) {
        switch (record.getRecordCase()) {
            case STAGE_RESOLVED -> {
                components.progress.applyResolution(
                        job, record.getStageResolved(), record.getTimeMicros());
                components.layouts.addStage(
                        job.stages.get(record.getStageResolved().getStageIndex()));
            }
            case STAGE_COMPLETED -> {
                components.progress.applyCompletion(
                        job, record.getStageCompleted(), record.getTimeMicros());
                components.checkpoints.applyCompletion(
                        job.stages.get(record.getStageCompleted().getStageIndex()));
                components.verifier.completeSample(
                        job.stages.get(record.getStageCompleted().getStageIndex()));
                components.planner.requestEvaluation(
                        job.stages.get(record.getStageCompleted().getStageIndex()));
            }
            case CHECKPOINT_SAVED -> {
                StageRun stage = job.stages.get(record.getCheckpointSaved().getStageIndex());
                components.checkpoints.applySave(stage, record.getCheckpointSaved());
                components.planner.requestEvaluation(stage);
            }
            case CHECKPOINT_REPAIRED ->
                    components.checkpoints.applyRepair(
                            job.stages.get(record.getCheckpointRepaired().getStageIndex()),
                            record.getCheckpointRepaired());
            case CHECKPOINT_RELEASED ->
                    components.checkpoints.applyRelease(
                            job.stages.get(record.getCheckpointReleased().getStageIndex()));
            case ACCOUNTING -> {
                if (!hasStarted) {
                    reconciler.inheritAccounting(job, record);
                    DiskArbiter.inheritOrder(job, record.getDiskShortage());
                    FailureRule.inheritTimeouts(job, record.getDiskShortage());
                }
            }
            case STORE_COPIES -> {
                if (!hasStarted) {
                    components.inheritedCopies.addCopies(job, record.getStoreCopies());
                }
            }
            case HISTORY -> {
                if (!hasStarted) {
                    job.history.mergeFrom(record.getHistory());
                    CopyPolicy.inheritChoices(job, record.getHistory());
                }
            }
            case BRANCH_FAILED ->
                    components.progress.exclusions.applyFailure(job, record.getBranchFailed());
            case COMMIT_DECIDED -> components.progress.applyCommit(job);
            case JOB_ENDED -> endJob(job);
            case DEPENDENCY_CHANGES ->
                    components.reuser.applyDependencyChanges(job, record.getDependencyChanges());
            case REUSE_CHECKED -> components.reuser.applyCheck(job, record.getReuseChecked());
            case JOB_SUBMITTED,
                    OUTPUT_FOUND,
                    OUTPUT_MARKED,
                    PUBLICATION_STATE,
                    DATA_SAVED,
                    DATA_RELEASED,
                    PRICE_CHANGED,
                    STATISTICS,
                    FLEET_CHANGED,
                    FLEET_STATE,
                    RECORD_NOT_SET -> {}
        }
    }

    private void startJob(JobRun job) {
        if (jobsById.isEmpty()) {
            components.estimator.resumeObservation(outbox.getNowMicros());
        }
        jobsById.put(job.id, job);
        components.reuser.addJob(job);
        components.cacher.adoptBranches(job);
        components.ledger.addJob(job);
        components.accountant.billSubmission(job);
        components.health.addJob(job);
        JobStart start = job.createJobStart();
        components
                .fleet
                .getWorkers()
                .forEach(worker -> outbox.getMessage(worker).addStartedJobs(start));
        components.planner.requestEvaluation();
        if (hasStarted) {
            updateStall(job);
        }
    }

    private void endJob(JobRun job) {
        components.progress.applyEnd(job);

        jobsById.remove(job.id);
        for (StageRun stage : List.copyOf(job.runningStages)) {
            List.copyOf(stage.attempts).forEach(components.attempts::removeAttempt);
        }
        for (WorkerState worker : components.fleet.getWorkers()) {
            worker.removeJob(job);
            LeaderMessage.Builder message = outbox.getMessage(worker).addEndedJobIds(job.id);
            List<JobStart> starts =
                    message.getStartedJobsList().stream()
                            .filter(start -> start.getDefinition().getJobId() != job.id)
                            .toList();
            message.clearStartedJobs().addAllStartedJobs(starts);
        }
        components.shardRepairer.removeJob(job);
        components.locations.removeJob(job);
        components.replicator.removeJob(job, components.fleet.getWorkers());
        components.checkpoints.removeJob(job);
        components.dispatcher.removeJob(job);

        components.divisions.removeJob(job);
        components.verifier.removeJob(job);
        components.repeater.removeJob(job);
        components.reuser.removeJob(job);
        components.cacher.removeJob(job);
        components.ledger.removeJob(job);
        if (hasStarted) {
            components.estimator.recordJobEnd();
            components.bandwidth.raiseEstimate();
            proposeStatistics();
        }
    }

    @Override
    public List<SchedulerCommand> schedule(long nowMicros) {
        advanceTime(nowMicros);
        startLeading();
        if (grace != null && grace.isOver(nowMicros)) {
            grace.recordLosses(components.estimator, components.lifecycle, nowMicros);
            reconciler.finishTakeover(grace.hasAbsentWorkers());
            grace = null;
            components.inventories.adoptCopies();
            components.shardAdoption.adoptShards(true);
            components.fleet.getWorkers().forEach(this::subscribeAdoptedAttempts);
        }
        if (grace == null) {
            components.ledger.startObservation();
            if (nowMicros >= nextHousekeepingMicros) {
                nextHousekeepingMicros = nowMicros + HOUSEKEEPING_INTERVAL_MICROS;
                runHousekeeping(nowMicros);
            }
            if (hasFleetChanged) {
                components.ledger.updateWorkers();
                components.divisions.reviewDivisions();
            }
            if (hasFleetChanged || components.accountant.getHistory().hasUnrecordedChange()) {
                proposeFleet();
            }
            runPass();
        } else {
            reconciler.proposeProvisionalTimes(scaleInterval(HOUSEKEEPING_INTERVAL_MICROS));
        }
        return outbox.drainCommands();
    }

    private void runPass() {
        components.fleet.endExpiredBackoffs(outbox.getNowMicros());
        components.inheritedCopies.adoptCopies();
        // The last run of a stage completes it.
        components.divisions.updateDivisions();
        components.reuser.advanceChecks();
        List<JobRun> activeJobs = new ArrayList<>();
        List<JobRun> runningJobs = new ArrayList<>();
        for (JobRun job : jobsById.values()) {
            boolean hasEnoughWorkers = components.outages.hasEnoughWorkers(job);
            if (!hasEnoughWorkers || !job.stallReason.isEmpty()) {
                updateStall(job);
            }
            if (hasEnoughWorkers && !job.isEnding) {
                components.admitter.admitBranches(job);
            }
            components.cacher.saveBranches(job);
            if (!PartRebuilder.isRebuilding(job)) {
                components.progress.proposeRecords(job, components.divisions::promoteRuns);
            }
            if (!job.isEnding && !job.reuse.isAwaitingFiles && job.awaitedJob == null) {
                activeJobs.add(job);
                if (hasEnoughWorkers) {
                    runningJobs.add(job);
                }
            }
        }
        components.layouts.chooseLayouts();
        components.planner.evaluateIfDue(activeJobs);
        components.divisions.updateDivisions();
        activeJobs.forEach(components.reclaimer::deleteObsoleteStages);
        components.divisions.updateDivisions();
        activeJobs.forEach(components.diskArbiter::updateFirstStage);
        components.attempts.updateBlockedAttempts();
        components.shardRepairer.repairGrids();
        components.locations.publishDeltas();
        components.rangeAssigner.assignRanges(runningJobs);
        long backlogPriority = leaseByPriority(runningJobs);
        components.scanAdvancer.advanceScans(
                runningJobs, backlogPriority != TaskDispatcher.NO_PRIORITY);
        components.splitter.requestSplits(runningJobs, backlogPriority);
        components.speculator.launchDuplicates(
                runningJobs, components.planner.getUnannouncedRate());
        components.hangBreaker.cancelHangingAttempt(runningJobs);

        components.checkpoints.startTransfers(activeJobs);
        components.storeCopier.startTransfers(components.storeCopyPolicy::chooseUpload);
        components.retainedJobs.startUploads(!jobsById.isEmpty());
        components.replicator.startCopies();
        components.locations.releaseUnreadStages();
    }

    /**
     * Leases the gaps and then the tasks of each priority, from the highest. Returns the highest
     * priority with work that has found no worker, or {@link TaskDispatcher#NO_PRIORITY}.
     */
    private long leaseByPriority(List<JobRun> jobs) {
        NavigableMap<Integer, List<JobRun>> jobsByPriority =
                jobs.stream()
                        .collect(
                                Collectors.groupingBy(
                                        JobRun::getPriority, TreeMap::new, Collectors.toList()));
        boolean isContended =
                jobs.stream().filter(job -> !job.runnableStages.isEmpty()).count() > 1;
        long backlogPriority = TaskDispatcher.NO_PRIORITY;
        for (Map.Entry<Integer, List<JobRun>> entry : jobsByPriority.descendingMap().entrySet()) {
            boolean hasGapBacklog = components.gapDispatcher.leaseGaps(entry.getValue());
            if (hasGapBacklog && entry.getKey() > jobsByPriority.firstKey()) {
                // A call leases one gap per slot, which leaves the queues to the lower priorities.
                hasGapBacklog = components.gapDispatcher.leaseGaps(entry.getValue());
            }
            boolean hasTaskBacklog =
                    components.dispatcher.dispatchTasks(
                            entry.getValue(), components.splitter.getWaitingStages(), isContended);
            if (hasGapBacklog || hasTaskBacklog) {
                backlogPriority = Math.max(backlogPriority, entry.getKey());
            }
        }
        return backlogPriority;
    }

    private void runHousekeeping(long nowMicros) {
        jobsById.values().forEach(job -> job.updateEndDelay(nowMicros));
        components.jvms.reassignWorkers();
        components.health.reviewWorkers(components.lifecycle);
        // An idle fleet shrinks only once it has saved the retained files.
        if (!jobsById.isEmpty() || !components.retainedJobs.isSaving()) {
            components.sizer.resizeFleet();
            components.lifecycle.releaseDrainedWorkers();
        }
        components.ledger.updateWorkers();
        reconciler.shareRecomputedTimes();
        components.lineage.propagateChanges();
        components.repeater.updateRepetitions();
        components.reclaimer.evictPartitions();
        components.diskArbiter.resolveDeadlock(jobsById.values());
        if (nowMicros >= nextRetryMicros) {
            nextRetryMicros = nowMicros + RETRY_INTERVAL_MICROS;
            components.replicator.retryDeferredCopies();
        }

        for (JobRun job : jobsById.values()) {
            if (!components.outages.affectsJob(job)
                    && !components.expectedWorkers.isMissingWorkerSince(nowMicros)) {
                CapacityCheck.findFailure(job, components.fleet, nowMicros)
                        .ifPresent(failure -> components.progress.failJob(job, failure));
            }
            updateStall(job);
            components.attempts.cancelUnneededAttempts(job);
            components.accountant.sampleTimeline(
                    job, scaleInterval(HOUSEKEEPING_INTERVAL_MICROS) / 1e6);
            components.forecaster.updateForecastIfDue(job, components.ledger);
        }
        if (!jobsById.isEmpty() && nowMicros >= nextAccountingMicros) {
            proposeAccounting();
        }
    }

    private void updateStall(JobRun job) {
        components.stalls.updateStallReason(job);
        components.ledger.updateStall(job);
    }

    private long scaleInterval(long intervalMicros) {
        return (long) (intervalMicros * Math.max(1, jobsById.size() / MAX_FULL_RATE_JOB_COUNT));
    }

    private void proposeFleet() {
        hasFleetChanged = false;
        // A burst can take the leader next, so losses are replicated at once. The next
        // leader bills an absent worker again unless both records show its return.
        if (components.fleet.getWorkerCount() < recordedFleet.getWorkerIdsCount()
                || components.accountant.getHistory().hasUnrecordedChange()) {
            proposeAccounting();
        }
        components.expectedWorkers.removeExpiredLosses(jobsById.values());
        if (jobsById.isEmpty() && components.expectedWorkers.getUnreplacedWorkerIds().isEmpty()) {
            components.fleet.forgetFormerDiskBudgets();
        }
        FleetChanged.Builder record =
                FleetChanged.newBuilder()
                        .setMaxDiskBudgetBytes(components.fleet.getMaxDiskBudgetBytes())
                        .addAllUnreplacedWorkerIds(
                                components.expectedWorkers.getUnreplacedWorkerIds());
        components
                .fleet
                .getWorkers()
                .forEach(worker -> record.addWorkerIds(worker.id).addWorkerPools(worker.pool));
        components.accountant.getHistory().exportHistory(record);
        recordedFleet = record.build();
        uncommittedJoins.add(
                components.fleet.getWorkers().stream()
                        .filter(worker -> !worker.isRecorded)
                        .toList());
        outbox.proposeRecord(0, MetadataRecord.newBuilder().setFleetChanged(recordedFleet));
    }

    private void proposeAccounting() {
        nextAccountingMicros =
                outbox.getNowMicros() + scaleInterval(config.accountingIntervalMicros());
        jobsById.values().forEach(components.ledger::updateCounters);
        // Also while a job is ending: the state machine gives a delayed end the later times.
        jobsById.values().forEach(components.accountant::proposeAccounting);
        proposeStatistics();
    }

    private void proposeStatistics() {
        outbox.proposeRecord(
                0,
                MetadataRecord.newBuilder()
                        .setRecentRevocations(components.estimator.exportRecentRevocations())
                        .setStatistics(
                                components
                                        .estimator
                                        .exportStatistics()
                                        .setSchedulerId(schedulerId)
                                        .setNetworkCpuSecondsPerByte(
                                                components
                                                        .copyCosts
                                                        .estimateCost()
                                                        .secondsPerByte())
                                        .setStoreBytesPerSecond(
                                                components.bandwidth.getMeasuredBytesPerSecond())));
    }

    @Override
    public Optional<JobReport> createJobReport(long jobId, long nowMicros) {
        advanceTime(nowMicros);
        JobRun job = jobsById.get(jobId);
        if (job == null) {
            return Optional.empty();
        }
        if (job.isCommitDecided) {
            components.forecaster.updateForecastIfDue(job, components.ledger);
        }
        JobReport.Builder report = JobReports.createReport(job, components.ledger, nowMicros);
        // No pass updates the stall reason while a new leader waits for the workers.
        String stallReason =
                !hasStarted || grace != null ? components.stalls.findStallReason(job) : "";
        if (!stallReason.isEmpty() && !job.isCommitDecided) {
            report.setState(JobStates.STALLED).setStallReason(stallReason);
        }
        return Optional.of(report.build());
    }

    @Override
    public AttemptPage listAttempts(long jobId, long startMicros, long nowMicros) {
        advanceTime(nowMicros);
        return components.ledger.listAttempts(jobId, startMicros);
    }

    @Override
    public boolean isAwaitingWorkers() {
        return grace != null;
    }

    @Override
    public int getUsableWorkerCount() {
        return components.sizer.getUsableWorkerCount();
    }

    @Override
    public List<WorkerStatus> createWorkerStatuses(long nowMicros) {
        return components.fleet.getWorkers().stream()
                .map(
                        worker ->
                                JobReports.createWorkerStatus(
                                        worker,
                                        components.health.findQuarantineReason(worker),
                                        nowMicros))
                .toList();
    }

    @Override
    public FleetOrders exchangeFleetReport(FleetReport report, long nowMicros) {
        advanceTime(nowMicros);
        startLeading();
        return components.controller.exchangeReport(report);
    }

    @Override
    public ClusterStatus createFleetStatus() {
        return components.controller.createStatus();
    }
}
