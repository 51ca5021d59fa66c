package io.spotline.scheduler.model;

import io.spotline.plan.ConditionalStages;
import io.spotline.plan.Positions;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.SourceTask;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageLayout;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of one stage of a running job. */
public final class StageRun {
    private static final double MAX_STORE_WAIT_FRACTION = 0.25;

    public final JobRun job;
    public final int index;

    /** Lacks the tasks of its source while the stage is completed and not {@link #isLoaded}. */
    public Stage plan;

    /** Null outside branches. */
    public final @Nullable BranchRun branch;

    /** The index under which reports show the stage: in a branch, that of its template stage. */
    public final int planIndex;

    /** See {@link JobRun#STAGE_ORDER}. */
    final long sortKey;

    /** What each new attempt occupies on its worker. Its memory can grow. */
    public Resources demand;

    /** The size of the input that a source stage reads from the object store; 0 while unused. */
    public long sourceBytes;

    public final InputEdges inputEdges = new InputEdges(this);

    /** In the order of their consumers. */
    public final List<Edge> outputEdges = new ArrayList<>();

    /** The producers that are not skipped, in the order of {@code plan.getInputsList()}. */
    public final List<StageRun> inputs = new ArrayList<>();

    /** The consumer of each of {@link #outputEdges}. */
    public final List<StageRun> consumers = new ArrayList<>();

    /** The number of stages on the longest path to a sink. */
    public int depth;

    /** Whether an attempt has shown that the tasks must run undivided. */
    public boolean isDivisionForbidden;

    // Empty until the stage is resolved.
    public StageLayout layout = StageLayout.getDefaultInstance();

    /** One per task until the stage completes, and then one per run of a task that has runs. */
    public List<Partition> partitions = List.of();

    public List<Task> tasksByRank = List.of();

    public final StageLoader loader = new StageLoader(this);
    public final StageProgress progress = new StageProgress();
    public final StageResults results = new StageResults(this);

    /** A template stage shares them with its stages in the branches. */
    public final StageCounters counters;

    public final StageLineage lineage = new StageLineage();
    public final StageCheckpoint checkpoint = new StageCheckpoint();
    public final StageCopies copies = new StageCopies();
    public final StageRisk risk = new StageRisk();

    public Set<Attempt> attempts = new LinkedHashSet<>();
    public final LocalityDelay localityDelay = new LocalityDelay(this);

    StageRun(JobRun job, int index, Stage plan) {
        this(job, null, index, index, plan, new StageCounters());
    }

    StageRun(StageRun template, BranchRun branch, int index, Stage plan) {
        this(template.job, branch, template.index, index, plan, template.counters);
    }

    private StageRun(
            JobRun job,
            @Nullable BranchRun branch,
            int planIndex,
            int index,
            Stage plan,
            StageCounters counters) {
        this.job = job;
        this.branch = branch;
        this.planIndex = planIndex;
        this.index = index;
        this.plan = plan;
        this.counters = counters;
        // The stages of branches follow the first template stage of their scatter, and each its
        // stand-in.
        sortKey =
                branch == null
                        ? (long) index << 32
                        : branch.scatter.templateStages.getFirst().sortKey
                                + 2L * getOriginalIndex()
                                + (branch.isCached() ? 0 : 1);
        demand =
                Resources.fromMessage(plan.getCommandResources())
                        .withMinMemory(counters.raisedMemoryBytes);
        sourceBytes = isUnused() ? 0 : sumSourceBytes();
    }

    private long sumSourceBytes() {
        return plan.getSource().getTasksList().stream().mapToLong(StageRun::sumSplitBytes).sum();
    }

    /**
     * Returns whether the stage is a template, or is conditional and is skipped or may still be.
     */
    public boolean isUnused() {
        return !isResolved() && (plan.getIsTemplate() || ConditionalStages.isConditional(plan));
    }

    /** Returns whether the stage's condition is complete and does not hold. */
    public boolean isSkippable() {
        if (!ConditionalStages.isConditional(plan) || job.reuse.isUndecided(index)) {
            return false;
        }
        StageRun table = job.stages.get(plan.getInputsList().getLast().getStageIndex());
        return table.progress.isCompletionProposed
                && ConditionalStages.isSkipped(plan, table.results.rawBytes);
    }

    /** Removes a skipped stage from its neighbors, so that no policy or estimate sees it. */
    public void disconnectStage() {
        for (StageRun input : inputs) {
            input.consumers.removeIf(this::equals);
            input.outputEdges.removeIf(edge -> edge.consumer == this);
        }
        consumers.forEach(consumer -> consumer.inputs.removeIf(this::equals));
        inputs.clear();
        consumers.clear();
        outputEdges.clear();
    }

    /** Adds the edge for the next element of {@code plan.getInputsList()}. */
    void connectInput(StageRun producer, InputKind kind) {
        producer.outputEdges.add(inputEdges.addEdge(producer, kind));
        producer.consumers.add(this);
        inputs.add(producer);
        if (producer.progress.isCompletionProposed) {
            progress.countCompletedInput();
        }
    }

    /**
     * Adds the edge from the stage of a branch that has the dataset of {@code plan.getGather()}.
     */
    void connectGatheredInput(StageRun producer) {
        producer.outputEdges.add(inputEdges.addGatheredEdge(producer));
        producer.consumers.add(this);
        inputs.add(producer);
    }

    /**
     * Keeps {@code producer} for this stage, which still reads its stand-in until {@link
     * #replaceInput}.
     */
    void connectReplacement(StageRun producer) {
        producer.outputEdges.add(inputEdges.addReplacementEdge(producer));
        producer.consumers.add(this);
    }

    /**
     * Reads {@code producer} instead of {@code standIn}. Once resolved, they must have equal
     * partitions.
     */
    public void replaceInput(
            StageRun standIn, StageRun producer, Queue<Partition> changedPartitions) {
        standIn.outputEdges.remove(inputEdges.replaceGatheredEdge(producer, changedPartitions));
        inputs.replaceAll(input -> input == standIn ? producer : input);
    }

    /** Returns the index, or for a stand-in that of the stage for which it stands. */
    public int getOriginalIndex() {
        return branch != null && branch.isCached()
                ? index - job.branches.plans.getStageCount()
                : index;
    }

    void disconnectGatheredInput(StageRun producer) {
        if (producer.consumers.remove(this)) {
            producer.outputEdges.remove(inputEdges.removeGatheredEdge(producer));
            inputs.remove(producer);
        }
    }

    /** Returns whether the stage belongs to a branch that is failing or has failed. */
    public boolean isExcluded() {
        return branch != null && branch.isExcluded();
    }

    /** Returns whether a stage outside the stage's branch reads it. */
    public boolean isGathered() {
        return branch != null && consumers.stream().anyMatch(consumer -> consumer.branch == null);
    }

    /** Returns "" outside branches. */
    public String getBranchName() {
        return branch == null ? "" : branch.name;
    }

    /** Fixes the tasks and partitions, without loading them. All inputs must be complete. */
    public void resolveLayout(StageLayout layout) {
        job.branches.recordResolution(this);
        this.layout = layout;
        inputEdges.fixShapes();
        loader.reset(layout.getTaskCount());
        if (ConditionalStages.isConditional(plan)) {
            sourceBytes = sumSourceBytes();
            job.addUsedStage(this);
        }
    }

    /**
     * Frees the table of {@link #attempts} if it is empty. A hash table never shrinks by itself.
     */
    void trimAttempts() {
        if (attempts.isEmpty()) {
            attempts = new LinkedHashSet<>();
        }
    }

    /** Returns whether the objects of {@link #partitions} exist; see {@link StageLoader}. */
    public boolean isLoaded() {
        return loader.isLoaded();
    }

    /** Returns no partitions if the stage is unloaded, and so has no holders and no attempts. */
    public List<Partition> getLoadedPartitions() {
        return isLoaded() ? partitions : List.of();
    }

    /** Replaces the partition of each task that has runs in {@code record} by one per run. */
    public void createRunPartitions(StageCompleted record) {
        loader.createRunPartitions(record);
        lineage.missingIndexes.clear();
        lineage.runnableRanks.clear();
        lineage.restorableIndexes.clear();
    }

    public List<Long> listDigests() {
        return partitions.stream().map(partition -> partition.digest).toList();
    }

    public boolean hasRunPartitions() {
        return loader.hasRuns();
    }

    /** Returns whether a file with {@code key} is a piece of its task's division. */
    public boolean isPiece(PartitionKey key) {
        return key.getPieceId() != 0 || (key.getRunId() != 0 && !progress.isCompletionProposed);
    }

    /**
     * Returns the partition with these ids or, until the stage completes, that of the run's task.
     */
    public @Nullable Partition findPartition(int taskIndex, long runId) {
        if (taskIndex < 0 || taskIndex >= layout.getTaskCount()) {
            return null;
        }
        int[] firstIndexesByTask = loader.getFirstIndexesByTask();
        if (firstIndexesByTask == null) {
            return runId == 0 || !progress.isCompletionProposed ? partitions.get(taskIndex) : null;
        }
        for (int row = firstIndexesByTask[taskIndex];
                row < firstIndexesByTask[taskIndex + 1];
                row++) {
            if (partitions.get(row).runId == runId) {
                return partitions.get(row);
            }
        }
        return null;
    }

    /** Returns the partition or the run of task {@code taskIndex} that has {@code digest}. */
    public @Nullable Partition findFile(int taskIndex, long digest) {
        Partition partition = findPartition(taskIndex, 0);
        if (partition == null) {
            return findPartition(taskIndex, digest);
        }
        if (partition.hasResult) {
            return partition.digest == digest ? partition : null;
        }
        Division division = partition.task.division;
        return division == null ? null : division.findPiece(digest);
    }

    /** Returns the partitions, and the runs of divided tasks. */
    public Stream<Partition> streamFiles() {
        return getLoadedPartitions().stream()
                .flatMap(
                        partition ->
                                partition.task.division == null
                                        ? Stream.of(partition)
                                        : Stream.concat(
                                                Stream.of(partition),
                                                partition.task.division.getPieces().stream()
                                                        .filter(Piece::isRun)));
    }

    public static long sumSplitBytes(SourceTask task) {
        return task.getSplitsList().stream()
                .mapToLong(split -> split.getEndOffset() - split.getStartOffset())
                .sum();
    }

    /** Counts the time of an attempt as recomputed, for each of its slots. */
    public void addRecomputedMicros(long attemptMicros) {
        job.addRecomputedMicros(demand.coreCount() * attemptMicros);
    }

    /** Counts the time of an attempt that only served a comparison. */
    public void addVerificationMicros(long attemptMicros) {
        addRecomputedMicros(attemptMicros);
        job.counters.setVerificationSeconds(
                job.counters.getVerificationSeconds() + demand.coreCount() * attemptMicros / 1e6);
    }

    void updateDemand() {
        demand = demand.withMinMemory(counters.raisedMemoryBytes);
    }

    public boolean hasCommand() {
        StageGraph graph = job.submission.getGraph();
        return plan.getHasBranchCommand()
                || (planIndex < graph.getStageIdentitiesCount()
                        && graph.getStageIdentities(planIndex).getHasCommand());
    }

    /** Returns whether the stage's results are final, so that its consumers may start. */
    public boolean isReadable() {
        return !plan.getIsNondeterministic() || checkpoint.wasSaved;
    }

    public void addPieceMicros(long attemptMicros) {
        job.addPieceMicros(demand.coreCount() * attemptMicros);
    }

    public boolean isResolved() {
        return !partitions.isEmpty();
    }

    public boolean isSink() {
        return plan.getOutputKind() == OutputKind.OUTPUT_KIND_SINK;
    }

    /** Returns whether the stage's tasks send output to the object store. */
    public boolean writesOutput() {
        return isSink() || plan.getWritesSegments();
    }

    /**
     * Stages with a lower rank run first: sinks, whose uploads then overlap other work, and then
     * the stages that are farthest from a sink.
     */
    public int getOrderRank() {
        return isSink() && !isCompleted() ? -Integer.MAX_VALUE : -depth;
    }

    /** Returns whether the stage's inputs stay in use until the job ends, for a later job. */
    public boolean keepsInputs() {
        return (isSink() || plan.getStartsFileOutput())
                && branch == null
                && !plan.getIsTemplate()
                && job.submission.getOptions().getRetainsCompleted();
    }

    /** Returns whether the stage's tasks read or write the object store. */
    public boolean usesStore() {
        return writesOutput() || !plan.getSource().getGlob().isEmpty();
    }

    /** Returns whether the stage's tasks probably wait for the store in their slots. */
    public boolean isLimitedByStore() {
        return plan.getWritesSegments() || counters.storeWaitFraction > MAX_STORE_WAIT_FRACTION;
    }

    /** Returns whether a task uses the store, or may find the job's jar only there. */
    public boolean needsStoreAccess() {
        return usesStore() || !job.hasJarHolder();
    }

    /** Returns whether several attempts may share one of the stage's tasks. */
    public boolean isDivisible() {
        return plan.getDivision() != DivisionKind.DIVISION_KIND_NONE
                && !isDivisionForbidden
                && !job.submission.getDefinition().getVerifyDeterminism();
    }

    /** Returns whether a range reads extracts or stripes, rather than its task's whole input. */
    public boolean readsPartialInput() {
        return Positions.hasExtracts(plan) || inputEdges.findInputGrid() != null;
    }

    /** Returns whether an attempt with extracts needs no other input. */
    public boolean readsOnlyExtracts() {
        return Positions.hasExtracts(plan) && !inputEdges.hasSideInput();
    }

    public boolean isCompleted() {
        return progress.isCompleted;
    }

    /** Returns whether first runs of tasks still have to read this stage. */
    public boolean isFrontier() {
        return progress.completedConsumerCount < consumers.size();
    }

    /** Returns whether a first run or a rebuild could still read this stage. */
    public boolean isRetained() {
        return lineage.releasedConsumerCount < consumers.size();
    }

    /** Returns whether a first run, a rebuild or a restore of this stage is due. */
    public boolean hasPendingWork() {
        if (isExcluded()) {
            return false;
        }
        return isCompleted()
                ? inputEdges.hasDemandingTask()
                        || !lineage.restorableIndexes.isEmpty()
                        || checkpoint.restoreCount > 0
                        || !attempts.isEmpty()
                : isResolved() || (progress.isResolutionProposed && !progress.isCompletionProposed);
    }

    /** Returns whether the stage's tasks must not be leased now. */
    public boolean isSuspended() {
        return checkpoint.inheritedCopyCount > 0 || isYieldingDisks();
    }

    /** Returns whether the stage may neither run nor be restored, for lack of disk space. */
    public boolean isYieldingDisks() {
        StageRun firstStage = job.diskSchedule.firstStage;
        return firstStage != null && job.diskSchedule.order.compare(firstStage, this) < 0;
    }

    /** Returns whether workers hold partitions of this stage only for its pending checkpoint. */
    public boolean isKeptOnlyForUpload() {
        return checkpoint.state == CheckpointState.PENDING
                && !isFrontier()
                && partitions.stream()
                        .anyMatch(
                                partition ->
                                        partition.objectId == 0 && !partition.holders.isEmpty());
    }

    /** Returns whether tasks of this stage wait for the rebuild or the restore of a whole input. */
    public boolean isBehindRebuild() {
        return inputEdges.hasDemandingTask() && inputEdges.blocksAllTasks();
    }

    /**
     * Returns whether at least two earlier levels must be rebuilt before this stage can be. Nothing
     * reads it until then, and a lost file adds no level to the rebuild.
     */
    public boolean isBehindDeepRebuild() {
        return isBehindRebuild() && inputs.stream().anyMatch(StageRun::isBehindRebuild);
    }

    /** Returns whether a task of a consumer is running or waits to be leased. */
    public boolean hasActiveReader() {
        for (StageRun consumer : consumers) {
            if (consumer.inputEdges.hasDemandingTask() || !consumer.attempts.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    @Override
    public String toString() {
        return "stage "
                + planIndex
                + " ("
                + plan.getName()
                + ")"
                + (branch == null ? "" : " of branch " + branch.name);
    }
}
