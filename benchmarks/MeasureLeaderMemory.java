import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.protocol.message.*;
import io.spotline.scheduler.*;
import io.spotline.scheduler.cluster.ClusterScheduler;
import java.lang.management.ManagementFactory;
import java.util.*;

/**
 * Runs a night of branches through the leader's scheduler and replicated state, with workers that
 * finish each task in one step, and prints the live heap and the time of a takeover.
 *
 * <pre>
 * java -Xmx4g -XX:+UseCompactObjectHeaders -cp '.runtime/current/lib/*' \
 *     benchmarks/MeasureLeaderMemory.java SAMPLE_COUNT POLICY [cache]
 * </pre>
 *
 * <p>A sample has 11 stages of 400 tasks, of which the last is gathered, and 8 stages of one task.
 * With {@code cache}, an unchanged second night follows.
 */
public final class MeasureLeaderMemory {
    private static final int TASK_COUNT = 400;
    private static final int WIDE_STAGE_COUNT = 11;
    private static final int STAGE_COUNT = 19;
    private static final int WORKER_COUNT = 100;
    private static final int SLOT_COUNT = 8;
    private static final long JOB_ID = 7;

    private final int sampleCount;
    private final MetadataState state = new MetadataState();
    private final List<SchedulerEvent> events = new ArrayList<>();
    private final CacheLookup.Builder savedEntries = CacheLookup.newBuilder();

    /** For each worker and stage, the partitions that it holds. */
    private final Map<Long, Map<Integer, BitSet>> filesByWorkerId = new TreeMap<>();

    private Scheduler scheduler;
    private long leaderEpoch;
    private long nowMicros = 1_000_000;
    private long taskCount;
    private long maxStepNanos;
    private boolean isCohortLeased;
    private boolean isCommitDecided;

    private MeasureLeaderMemory(int sampleCount) {
        this.sampleCount = sampleCount;
    }

    public static void main(String[] arguments) {
        int sampleCount = Integer.parseInt(arguments[0]);
        CacheLookup.Builder lookup = CacheLookup.newBuilder();
        for (int index = 0; index < sampleCount; index++) {
            lookup.addBranchesBuilder().setMissReason("new").getEntryBuilder();
        }
        Optional<CacheLookup> cache =
                arguments.length > 2 ? Optional.of(lookup.build()) : Optional.empty();
        CacheLookup entries = new MeasureLeaderMemory(sampleCount).runNight(arguments[1], cache);
        if (cache.isPresent()) {
            new MeasureLeaderMemory(sampleCount).runNight(arguments[1], Optional.of(entries));
        }
    }

    private CacheLookup runNight(String policy, Optional<CacheLookup> cache) {
        long startNanos = System.nanoTime();
        replaceLeader();
        JobSubmitted.Builder job = JobSubmitted.newBuilder().setGraph(createGraph());
        job.getOptionsBuilder().setPolicy(policy);
        job.getDefinitionBuilder().setJobId(JOB_ID).setCheckpointUri("file:/store/checkpoints/7");
        cache.ifPresent(lookup -> job.setCacheLookup(lookup).getOptionsBuilder().setCacheName("c"));
        cache.ifPresent(savedEntries::mergeFrom);
        commitRecord(
                MetadataRecord.newBuilder()
                        .setJobId(JOB_ID)
                        .setTimeMicros(nowMicros)
                        .setJobSubmitted(job)
                        .build());
        while (!isCohortLeased) {
            runStep();
        }
        printPhase("cohort_started", startNanos);
        long previousTaskCount = taskCount;
        startNanos = System.nanoTime();
        replaceLeader();
        printPhase("takeover", startNanos);
        startNanos = System.nanoTime();
        JobReport report = scheduler.createJobReport(JOB_ID, nowMicros).orElseThrow();
        printPhase("report", startNanos);
        startNanos = System.nanoTime();
        while (taskCount - previousTaskCount < sampleCount / 2 && !isCommitDecided) {
            runStep();
        }
        printPhase("cohort_running", startNanos);
        startNanos = System.nanoTime();
        while (!isCommitDecided) {
            runStep();
        }
        printPhase("commit_decided", startNanos);
        System.out.printf(
                "cohort_task_count=%d reported_task_count=%d%n",
                taskCount - previousTaskCount,
                report.getStagesList().stream().mapToInt(StageReport::getFinishedTaskCount).sum());
        return savedEntries.build();
    }

    private void printPhase(String phase, long startNanos) {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.gc();
        System.out.printf(
                "%s: seconds=%.2f longest_step_seconds=%.2f live_heap_mb=%d state_mb=%d tasks=%d worker_files=%d%n",
                phase,
                seconds,
                maxStepNanos / 1e9,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000,
                state.createImage(0).getSerializedSize() / 1_000_000,
                taskCount,
                filesByWorkerId.values().stream()
                        .flatMap(files -> files.values().stream())
                        .mapToLong(BitSet::cardinality)
                        .sum());
        maxStepNanos = 0;
    }

    private StageGraph.Builder createGraph() {
        StageGraph.Builder graph = StageGraph.newBuilder();
        BranchShape.Builder shape =
                graph.addBranchShapesBuilder().addGatheredStageIndexes(WIDE_STAGE_COUNT - 1);
        for (int index = 0; index < STAGE_COUNT; index++) {
            boolean feedsShuffle = index % 3 == 0 && index < WIDE_STAGE_COUNT - 1;
            graph.addStagesBuilder()
                    .setName("s" + index)
                    .setIsTemplate(true)
                    .setOutputName("files")
                    .setFixedTaskCount(index < WIDE_STAGE_COUNT ? TASK_COUNT : 1)
                    .setOutputKind(
                            index == STAGE_COUNT - 1
                                    ? OutputKind.OUTPUT_KIND_SINK
                                    : feedsShuffle
                                            ? OutputKind.OUTPUT_KIND_SHUFFLED
                                            : OutputKind.OUTPUT_KIND_PARTITIONED);
            ShapeStage.Builder stage = shape.addStagesBuilder().setTemplateIndex(index);
            int inputIndex = index == WIDE_STAGE_COUNT ? index - 3 : index - 1;
            if (index == 0) {
                stage.setSourceIndex(0);
            } else {
                stage.addInputsBuilder()
                        .setStageIndex(inputIndex)
                        .setKind(
                                graph.getStages(inputIndex).getOutputKind()
                                                == OutputKind.OUTPUT_KIND_SHUFFLED
                                        ? InputKind.INPUT_KIND_SHUFFLE
                                        : InputKind.INPUT_KIND_NARROW);
            }
        }
        graph.addStagesBuilder()
                .setName("cohort")
                .setOutputKind(OutputKind.OUTPUT_KIND_SINK)
                .setOutputName("cohort")
                .setFixedTaskCount(Math.ceilDiv(sampleCount * TASK_COUNT, 256))
                .getGatherBuilder();
        graph.addScattersBuilder().setBranchCount(sampleCount).setTemplateCount(STAGE_COUNT);
        Source source =
                Source.newBuilder()
                        .addAllTasks(
                                Collections.nCopies(TASK_COUNT, SourceTask.getDefaultInstance()))
                        .build();
        for (int index = 0; index < sampleCount; index++) {
            graph.addBranchesBuilder().setName("S" + index).addSources(source);
        }
        return graph;
    }

    /** Returns once the new leader has run its first scheduling pass. */
    private void replaceLeader() {
        events.clear();
        scheduler =
                new ClusterScheduler(
                        new SchedulerConfig(++leaderEpoch, 1, 5_000_000, 50_000, 1_000_000));
        for (StateRecord record : state.getRecordsAfter(0)) {
            scheduler.handleEvent(
                    nowMicros, new SchedulerEvent.RecordCommitted(record.getRecord()));
        }
        for (long workerId = 1; workerId <= WORKER_COUNT; workerId++) {
            Registration.Builder registration =
                    Registration.newBuilder()
                            .setSlotCount(SLOT_COUNT)
                            .setLeaderEpoch(leaderEpoch - 1);
            registration.getPeerBuilder().setWorkerId(workerId).setHost("host-" + workerId);
            getFiles(workerId)
                    .forEach(
                            (stageIndex, indexes) -> {
                                StageInventory.Builder inventory =
                                        registration
                                                .addStageInventoriesBuilder()
                                                .setJobId(JOB_ID)
                                                .setStageIndex(stageIndex);
                                indexes.stream()
                                        .forEach(
                                                index ->
                                                        inventory
                                                                .addPartitionIndexes(index)
                                                                .addDigests(index + 1));
                            });
            events.add(new SchedulerEvent.WorkerRegistered(registration.build()));
        }
        runStep();
    }

    private Map<Integer, BitSet> getFiles(long workerId) {
        return filesByWorkerId.computeIfAbsent(workerId, _ -> new HashMap<>());
    }

    private void runStep() {
        nowMicros += 50_000;
        long startNanos = System.nanoTime();
        events.forEach(event -> scheduler.handleEvent(nowMicros, event));
        events.clear();
        List<SchedulerCommand> commands = scheduler.schedule(nowMicros);
        maxStepNanos = Math.max(maxStepNanos, System.nanoTime() - startNanos);
        for (SchedulerCommand command : commands) {
            switch (command) {
                case SchedulerCommand.ProposeRecords(var records) ->
                        records.forEach(this::commitRecord);
                case SchedulerCommand.SendMessage(long workerId, LeaderMessage message, _) ->
                        runWorker(workerId, message);
                case SchedulerCommand.SaveEntry save -> {
                    savedEntries.setBranches(
                            save.branchIndex(), BranchLookup.newBuilder().setEntry(save.entry()));
                    events.add(new SchedulerEvent.SaveFinished(JOB_ID, save.branchIndex()));
                }
                default -> {}
            }
        }
    }

    private void commitRecord(MetadataRecord record) {
        if (record.hasJobEnded()) {
            throw new IllegalStateException(record.getJobEnded().getFailure().getMessage());
        }
        isCommitDecided |= record.hasCommitDecided();
        long sequence = state.getPosition().getSequence();
        state.applyCommand(
                StateCommand.newBuilder()
                        .addRecords(StateRecord.newBuilder().setRecord(record))
                        .build());
        for (StateRecord accepted : state.getRecordsAfter(sequence)) {
            events.add(new SchedulerEvent.RecordCommitted(accepted.getRecord()));
        }
    }

    private void runWorker(long workerId, LeaderMessage message) {
        Map<Integer, BitSet> files = getFiles(workerId);
        for (PartitionKey key : message.getDeletedPartitionsList()) {
            files.computeIfPresent(
                    key.getStageIndex(),
                    (_, indexes) -> {
                        indexes.clear(key.getPartitionIndex());
                        return indexes.isEmpty() ? null : indexes;
                    });
        }
        WorkerReport.Builder report = WorkerReport.newBuilder();
        for (TaskSpec task : message.getTasksList()) {
            taskCount++;
            boolean isCohort = task.getKey().getStageIndex() == STAGE_COUNT;
            isCohortLeased |= isCohort;
            if (!isCohort && task.getBranch().getTemplateIndex() != STAGE_COUNT - 1) {
                addFile(files, task.getKey());
            }
            report.addEventsBuilder()
                    .getTaskSucceededBuilder()
                    .setAttemptId(task.getAttemptId())
                    .setPartition(describeFile(task.getKey()).setObjectId(task.getAttemptId()));
        }
        for (Transfer transfer : message.getTransfersList()) {
            if (transfer.getKind() != TransferKind.TRANSFER_KIND_UPLOAD) {
                addFile(files, transfer.getKey());
            }
            report.addEventsBuilder()
                    .getTransferFinishedBuilder()
                    .setTransferId(transfer.getTransferId())
                    .setKind(transfer.getKind())
                    .setOutcome(TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED)
                    .setPartition(describeFile(transfer.getKey()));
        }
        events.add(new SchedulerEvent.WorkerReported(workerId, report.build()));
    }

    private static void addFile(Map<Integer, BitSet> files, PartitionKey key) {
        files.computeIfAbsent(key.getStageIndex(), _ -> new BitSet()).set(key.getPartitionIndex());
    }

    private static PartitionInfo.Builder describeFile(PartitionKey key) {
        return PartitionInfo.newBuilder()
                .setKey(key)
                .setDigest(key.getPartitionIndex() + 1)
                .setRecordCount(1_000)
                .setRawBytes(400_000)
                .setStoredBytes(100_000)
                .setComputeMicros(50_000);
    }
}
