package io.spotline.scheduler.cluster;

import io.spotline.plan.TaskStages;
import io.spotline.protocol.message.AttemptPage;
import io.spotline.protocol.message.AttemptPieces;
import io.spotline.protocol.message.AttemptProgress;
import io.spotline.protocol.message.CacheLookup;
import io.spotline.protocol.message.CommandResources;
import io.spotline.protocol.message.DependencyChanges;
import io.spotline.protocol.message.DependencyCheck;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.FleetOrders;
import io.spotline.protocol.message.FleetReport;
import io.spotline.protocol.message.HeavyBucket;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RunBoundaries;
import io.spotline.protocol.message.SourceTask;
import io.spotline.protocol.message.SplitRequest;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.TaskSucceeded;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.message.WorkerReport;
import io.spotline.protocol.message.WorkerStatus;
import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.SchedulerCommand;
import io.spotline.scheduler.SchedulerConfig;
import io.spotline.scheduler.SchedulerEvent;
import io.spotline.scheduler.model.JobRun;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Drives a scheduler step by step: records commit at once, and tasks finish when a test says so.
 */
final class ScriptedCluster {
    static final long JOB_ID = 7;
    static final long GRACE_MICROS = 1_000_000;

    record Lease(long workerId, TaskSpec task) {
        int getStageIndex() {
            return task.getKey().getStageIndex();
        }
    }

    final Deque<Lease> leases = new ArrayDeque<>();
    final List<MetadataRecord> records = new ArrayList<>();
    final Map<Long, List<Transfer>> transfersByWorkerId = new LinkedHashMap<>();
    final List<PartitionKey> deletedKeys = new ArrayList<>();
    final List<LocationUpdate> locationUpdates = new ArrayList<>();
    final List<SplitRequest> splitRequests = new ArrayList<>();
    final List<AttemptPieces> attemptPieces = new ArrayList<>();
    DivisionKind division = DivisionKind.DIVISION_KIND_NONE;
    RunBoundaries runBoundaries = RunBoundaries.RUN_BOUNDARIES_NONE;
    boolean feedsJoin;
    final Map<Long, List<LeaderMessage>> messagesByWorkerId = new LinkedHashMap<>();

    /** The recipient of each message that is not urgent. */
    final List<Long> deferredWorkerIds = new ArrayList<>();

    boolean commitsRecords = true;
    boolean verifiesDeterminism;

    /** The stages and template stages whose tasks report a dependency record. */
    Set<Integer> dependencyStageIndexes = Set.of();

    boolean hasUnverifiedOperator;

    /** Declarations for the next submission. */
    boolean decidesCommits = true;

    boolean finishesSaves = true;

    StageGraph graphOptions = StageGraph.getDefaultInstance();
    Consumer<StageGraph.Builder> graphEditor = _ -> {};

    @Nullable CacheLookup cacheLookup;

    /** The commands for the cache. A save finishes at once. */
    final List<SchedulerCommand> cacheCommands = new ArrayList<>();

    long partitionBytes = 1000;
    long computeMicros = 1000;
    private long leaderEpoch = 1;
    boolean hasDefaultPipeBatches;
    JobOptions jobOptions = JobOptions.getDefaultInstance();
    int priority;
    int minWorkerCount;
    boolean isStoreReachable = true;

    /** The settings of the next leader. */
    AutoscalingConfig autoscaling = AutoscalingConfig.OFF;

    /** By stage index, for the jobs that are submitted next. */
    final Map<Integer, CommandResources> resourcesByStageIndex = new HashMap<>();

    /** For the next leader. */
    int maxLoadedPartitionCount = SchedulerConfig.DEFAULT_MAX_LOADED_PARTITION_COUNT;

    private Scheduler scheduler = createScheduler();
    private long nowMicros = 1_000_000;

    private Scheduler createScheduler() {
        return new ClusterScheduler(
                new SchedulerConfig(leaderEpoch, 0, 1, GRACE_MICROS, 10_000, 1_000_000, autoscaling)
                        .withMaxLoadedPartitionCount(maxLoadedPartitionCount));
    }

    /** Starts a scheduler from the committed records. No worker is registered with it. */
    void replaceLeader() {
        leaderEpoch++;
        leases.clear();
        scheduler = createScheduler();
        for (MetadataRecord record : records) {
            scheduler.handleEvent(nowMicros, new SchedulerEvent.RecordCommitted(record));
        }
        advanceTime(0);
    }

    /** Returns the job as a new leader has it before its first scheduling pass. */
    JobRun replayJob(List<Registration> registrations) {
        SchedulerConfig config =
                new SchedulerConfig(leaderEpoch + 1, 1, GRACE_MICROS, 10_000, 1_000_000);
        SchedulerComponents components = new SchedulerComponents(config);
        ClusterRecorder recorder = new ClusterRecorder(components, config);
        Takeover takeover = new Takeover(components, config, recorder);
        records.forEach(new RecordApplier(components, takeover, recorder)::applyRecord);
        takeover.startLeading();
        registrations.forEach(takeover::registerWorker);
        takeover.advanceTakeover(10 * GRACE_MICROS);
        return Objects.requireNonNull(components.jobsById.get(JOB_ID));
    }

    void advanceTime(long micros) {
        nowMicros += micros;
        deliverEvent(new SchedulerEvent.StoreReachabilityChanged(isStoreReachable));
    }

    /** Commits a record that the scheduler has not proposed. */
    void commitRecord(MetadataRecord.Builder record) {
        records.add(record.setTimeMicros(nowMicros).build());
        deliverEvent(new SchedulerEvent.RecordCommitted(records.getLast()));
    }

    void addWorker(long workerId, int slotCount) {
        addWorker(workerId, slotCount, 0);
    }

    void addWorker(long workerId, int slotCount, long launchMicros) {
        registerWorker(createRegistration(workerId, slotCount).setLaunchMicros(launchMicros));
    }

    Registration.Builder createRegistration(long workerId, int slotCount) {
        return Registration.newBuilder()
                .setPeer(Peer.newBuilder().setWorkerId(workerId).setHost("host-" + workerId))
                .setSlotCount(slotCount)
                .setLeaderEpoch(leaderEpoch - 1)
                .setPool("pool-" + workerId % 2);
    }

    void registerWorker(Registration.Builder registration) {
        deliverEvent(new SchedulerEvent.WorkerRegistered(registration.build()));
    }

    void removeWorker(long workerId) {
        leases.removeIf(lease -> lease.workerId() == workerId);
        deliverEvent(new SchedulerEvent.WorkerLost(workerId));
    }

    /** Submits a source, {@code stageCount - 2} inner stages and a sink, linked by {@code kind}. */
    void submitChain(int stageCount, int taskCount, InputKind kind, PolicyKind policy) {
        submitChain(JOB_ID, stageCount, taskCount, kind, policy);
    }

    void submitChain(long jobId, int stageCount, int taskCount, InputKind kind, PolicyKind policy) {
        StageGraph.Builder graph = graphOptions.toBuilder();
        OutputKind outputKind =
                kind == InputKind.INPUT_KIND_SHUFFLE
                        ? OutputKind.OUTPUT_KIND_SHUFFLED
                        : OutputKind.OUTPUT_KIND_PARTITIONED;
        for (int index = 0; index < stageCount; index++) {
            Stage.Builder stage =
                    graph.addStagesBuilder()
                            .setName("s" + index)
                            .addOperatorNames("operator" + index)
                            .setDivision(division)
                            .setHasDefaultPipeBatches(hasDefaultPipeBatches)
                            .setFixedTaskCount(taskCount);
            stage.setOutputKind(index == stageCount - 1 ? OutputKind.OUTPUT_KIND_SINK : outputKind);
            Optional.ofNullable(resourcesByStageIndex.get(index))
                    .ifPresent(stage::setCommandResources);
            if (index == 0) {
                stage.setRunBoundaries(runBoundaries).setFeedsJoin(feedsJoin);
                stage.getSourceBuilder()
                        .addAllTasks(
                                Collections.nCopies(taskCount, SourceTask.getDefaultInstance()));
            } else {
                stage.addInputsBuilder().setStageIndex(index - 1).setKind(kind);
            }
        }
        graphEditor.accept(graph);
        JobSubmitted.Builder submission =
                JobSubmitted.newBuilder()
                        .setGraph(graph)
                        .setOptions(
                                jobOptions.toBuilder()
                                        .setPolicy(policy.getName())
                                        .setMinWorkerCount(minWorkerCount)
                                        .setPriority(priority));
        if (cacheLookup != null) {
            submission
                    .setCacheLookup(cacheLookup)
                    .getDefinitionBuilder()
                    .setCheckpointUri("file:/store/checkpoints/" + jobId);
        }
        submission.getDefinitionBuilder().setJobId(jobId).setVerifyDeterminism(verifiesDeterminism);
        commitRecord(MetadataRecord.newBuilder().setJobId(jobId).setJobSubmitted(submission));
    }

    /** Finishes the lease of the earliest stage, whose inputs therefore exist, and returns it. */
    Lease finishTask(long digest, HeavyBucket... heavyBuckets) {
        return finishTask(
                Collections.min(leases, Comparator.comparingInt(Lease::getStageIndex)),
                digest,
                heavyBuckets);
    }

    Lease finishTask(Lease lease, long digest, HeavyBucket... heavyBuckets) {
        leases.remove(lease);
        PartitionInfo.Builder info =
                PartitionInfo.newBuilder()
                        .setKey(lease.task().getKey())
                        .setDigest(digest)
                        .addAllHeavyBuckets(List.of(heavyBuckets))
                        .setRawBytes(1000)
                        .setStoredBytes(partitionBytes)
                        .setComputeMicros(computeMicros)
                        .setObjectId(lease.task().getAttemptId());
        if (!dependencyStageIndexes.isEmpty()) {
            info.getSideOutputBuilder();
        }
        if (dependencyStageIndexes.contains(TaskStages.getPlanIndex(lease.task()))) {
            info.getSideOutputBuilder().getDependenciesBuilder().addRecordIdsBuilder().setDigest(7);
        }
        if (hasUnverifiedOperator) {
            info.setRecordCount(1).setUnverifiedOperatorIndex(0);
        }
        WorkerEvent.Builder event =
                WorkerEvent.newBuilder()
                        .setTaskSucceeded(
                                TaskSucceeded.newBuilder()
                                        .setAttemptId(lease.task().getAttemptId())
                                        .setPartition(info));
        reportEvent(lease.workerId(), event);
        return lease;
    }

    List<DependencyCheck> listDependencyChecks(long workerId) {
        return messagesByWorkerId.getOrDefault(workerId, List.of()).stream()
                .flatMap(message -> message.getDependencyChecksList().stream())
                .toList();
    }

    /** Answers the worker's last check. An empty {@code difference} confirms all of it. */
    void answerDependencyCheck(long workerId, String difference) {
        DependencyCheck check = listDependencyChecks(workerId).getLast();
        DependencyChanges.Builder reply =
                DependencyChanges.newBuilder()
                        .setJobId(check.getJobId())
                        .setScatterIndex(check.getScatterIndex());
        for (int index : check.getSummariesByStageIndexMap().keySet()) {
            if (difference.isEmpty()) {
                reply.addConfirmedStageIndexes(index);
            } else {
                reply.putDifferencesByStageIndex(index, difference);
            }
        }
        reportEvent(workerId, WorkerEvent.newBuilder().setDependencyChanges(reply));
    }

    /** Delivers {@code events} in one report, so that no scheduling pass separates them. */
    void reportEvent(long workerId, WorkerEvent.Builder... events) {
        WorkerReport.Builder report = WorkerReport.newBuilder();
        List.of(events).forEach(report::addEvents);
        deliverEvent(new SchedulerEvent.WorkerReported(workerId, report.build()));
    }

    /** Makes each source task of the next submission read {@code splitBytes} from S3. */
    void setS3Source(long splitBytes) {
        graphEditor =
                graph ->
                        graph.getStagesBuilder(0)
                                .getSourceBuilder()
                                .setGlob("s3://input/*")
                                .getTasksBuilderList()
                                .forEach(task -> task.addSplitsBuilder().setEndOffset(splitBytes));
    }

    /** Starts the only task of a stage that is divided by key, on one of the warm workers. */
    Lease startKeyedTask(int workerCount, PolicyKind policy) {
        division = DivisionKind.DIVISION_KIND_BY_KEY;
        for (long workerId = 1; workerId <= workerCount; workerId++) {
            addWorker(workerId, 1);
        }
        advanceTime(30_000_000);
        submitChain(3, 1, InputKind.INPUT_KIND_SHUFFLE, policy);
        finishStagesBefore(1);
        Lease lease = leases.remove();
        startTask(lease);
        return lease;
    }

    void reportProgress(Lease lease, AttemptProgress.Builder progress) {
        reportEvent(
                lease.workerId(),
                WorkerEvent.newBuilder()
                        .setProgress(progress.setAttemptId(lease.task().getAttemptId())));
    }

    void sendHeartbeat(long workerId) {
        deliverEvent(new SchedulerEvent.WorkerResponded(workerId));
    }

    void startTask(Lease lease) {
        reportEvent(
                lease.workerId(),
                WorkerEvent.newBuilder().setStartedAttemptId(lease.task().getAttemptId()));
    }

    void failTask(Lease lease, FailureKind kind, String message) {
        failTask(lease, createFailure(kind, message));
    }

    void failTask(Lease lease, TaskFailed.Builder failure) {
        leases.remove(lease);
        reportEvent(
                lease.workerId(),
                WorkerEvent.newBuilder()
                        .setTaskFailed(failure.setAttemptId(lease.task().getAttemptId())));
    }

    static WorkerEvent.Builder createSuccess(Transfer transfer) {
        return WorkerEvent.newBuilder()
                .setTransferFinished(
                        TransferFinished.newBuilder()
                                .setTransferId(transfer.getTransferId())
                                .setKind(transfer.getKind())
                                .setOutcome(TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED)
                                .setPartition(
                                        PartitionInfo.newBuilder()
                                                .setKey(transfer.getKey())
                                                .setDigest(transfer.getDigest())));
    }

    static TaskFailed.Builder createFailure(FailureKind kind, String message) {
        return TaskFailed.newBuilder()
                .setKind(kind)
                .setFailure(Failure.newBuilder().setMessage(message));
    }

    /** Fails every attempt for {@code seconds}. */
    void failEveryLease(TaskFailed.Builder failure, int seconds) {
        for (int step = 0; step < 10 * seconds; step++) {
            List.copyOf(leases).forEach(lease -> failTask(lease, failure));
            advanceTime(100_000);
        }
    }

    void rejectCommit(String outputName, int partitionIndex) {
        deliverEvent(
                new SchedulerEvent.CommitRejected(
                        JOB_ID, Map.of(outputName, List.of(partitionIndex))));
    }

    boolean isCommitDecided() {
        return records.stream().anyMatch(MetadataRecord::hasCommitDecided);
    }

    Optional<JobReport> findFinalReport() {
        return records.stream()
                .filter(MetadataRecord::hasJobEnded)
                .map(MetadataRecord::getJobEnded)
                .findFirst();
    }

    Optional<Failure> findFailure() {
        return findFinalReport().map(JobReport::getFailure);
    }

    List<WorkerStatus> createWorkerStatuses() {
        return scheduler.createWorkerStatuses(nowMicros);
    }

    void finishStagesBefore(int stageIndex) {
        while (leases.stream().anyMatch(lease -> lease.getStageIndex() < stageIndex)) {
            finishTask(1);
        }
    }

    AttemptPage listAttempts(long startMicros) {
        return scheduler.listAttempts(JOB_ID, startMicros, nowMicros);
    }

    FleetOrders exchangeFleetReport(FleetReport report) {
        return scheduler.exchangeFleetReport(report, nowMicros);
    }

    int getUsableWorkerCount() {
        return scheduler.getUsableWorkerCount();
    }

    JobReport createReport() {
        return scheduler.createJobReport(JOB_ID, nowMicros).orElseThrow();
    }

    void deliverEvent(SchedulerEvent firstEvent) {
        Deque<SchedulerEvent> events = new ArrayDeque<>(List.of(firstEvent));
        while (!events.isEmpty()) {
            nowMicros += 100;
            for (SchedulerEvent event; (event = events.poll()) != null; ) {
                scheduler.handleEvent(nowMicros, event);
            }
            for (SchedulerCommand command : scheduler.schedule(nowMicros)) {
                if (commitsRecords
                        && command
                                instanceof
                                SchedulerCommand.ProposeRecords(List<MetadataRecord> proposed)) {
                    for (MetadataRecord record : proposed) {
                        if (decidesCommits || !record.hasCommitDecided()) {
                            records.add(record);
                            events.add(new SchedulerEvent.RecordCommitted(record));
                        }
                    }
                } else if (command instanceof SchedulerCommand.SaveEntry save) {
                    cacheCommands.add(save);
                    if (finishesSaves) {
                        events.add(new SchedulerEvent.SaveFinished(JOB_ID, save.branchIndex()));
                    }
                } else if (command instanceof SchedulerCommand.DiscardEntry
                        || command instanceof SchedulerCommand.CopyHits) {
                    cacheCommands.add(command);
                } else if (command
                        instanceof
                        SchedulerCommand.SendMessage(
                                long workerId,
                                LeaderMessage message,
                                boolean isUrgent)) {
                    if (!isUrgent) {
                        deferredWorkerIds.add(workerId);
                    }
                    leases.removeIf(
                            lease ->
                                    message.getCancelledAttemptIdsList()
                                            .contains(lease.task().getAttemptId()));
                    messagesByWorkerId
                            .computeIfAbsent(workerId, _ -> new ArrayList<>())
                            .add(message);
                    locationUpdates.addAll(message.getLocationsList());
                    splitRequests.addAll(message.getSplitsList());
                    attemptPieces.addAll(message.getAttemptPiecesList());
                    deletedKeys.addAll(message.getDeletedPartitionsList());
                    message.getTasksList().forEach(task -> leases.add(new Lease(workerId, task)));
                    transfersByWorkerId
                            .computeIfAbsent(workerId, _ -> new ArrayList<>())
                            .addAll(message.getTransfersList());
                }
            }
        }
    }
}
