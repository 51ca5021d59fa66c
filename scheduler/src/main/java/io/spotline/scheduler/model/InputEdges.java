package io.spotline.scheduler.model;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.plan.ConditionalStages;
import io.spotline.plan.Gathers;
import io.spotline.plan.Positions;
import io.spotline.plan.SideFileStages;
import io.spotline.plan.StageLayouts;
import io.spotline.plan.StageLookup;
import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.StageLayout;
import io.spotline.protocol.message.TaskSpec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The input {@link Edge}s of one stage: what each task reads, demands and waits for. */
public final class InputEdges {
    private final StageRun stage;
    private final List<Edge> edges = new ArrayList<>();
    private final List<Edge> narrowEdges = new ArrayList<>();
    private final List<Edge> wideEdges = new ArrayList<>();

    /**
     * By the producer's index, and so in the order of the items. They join the narrow edges at the
     * resolution.
     */
    private final SortedMap<Integer, Edge> gatheredEdges = new TreeMap<>();

    /** From the stages that will replace their stand-ins in {@link #gatheredEdges}. */
    private Map<StageRun, Edge> replacementEdges = Map.of();

    /** Empty until the stage is resolved. */
    private List<StageLayouts.InputShape> shapes = List.of();

    /** Null until the stage is resolved, and without a narrow edge. */
    private @Nullable NarrowInputs narrowInputs;

    /** The number of tasks for which {@link Task#demandsInputs} holds. */
    private int demandingTaskCount;

    private double meanTaskBytes;

    InputEdges(StageRun stage) {
        this.stage = stage;
    }

    Edge addEdge(StageRun producer, InputKind kind) {
        Edge edge = new Edge(producer, stage, edges.size(), kind);
        edges.add(edge);
        (edge.isNarrow ? narrowEdges : wideEdges).add(edge);
        return edge;
    }

    Edge addGatheredEdge(StageRun producer) {
        Edge edge = new Edge(producer, stage, Edge.GATHERED, InputKind.INPUT_KIND_NARROW);
        gatheredEdges.put(producer.getOriginalIndex(), edge);
        return edge;
    }

    Edge addReplacementEdge(StageRun producer) {
        if (replacementEdges.isEmpty()) {
            replacementEdges = new HashMap<>();
        }
        Edge edge = new Edge(producer, stage, Edge.GATHERED, InputKind.INPUT_KIND_NARROW);
        replacementEdges.put(producer, edge);
        return edge;
    }

    /**
     * Moves all demand from the stand-in of {@code producer} to it. Returns the stand-in's edge, if
     * any.
     */
    @Nullable Edge replaceGatheredEdge(StageRun producer, Queue<Partition> changedPartitions) {
        Edge edge = Objects.requireNonNull(replacementEdges.remove(producer));
        Edge standInEdge = gatheredEdges.replace(producer.index, edge);
        if (standInEdge != null && !stage.isResolved() && !stage.isCompleted()) {
            standInEdge.addWideDemand(-1, changedPartitions);
            return standInEdge;
        }
        if (standInEdge != null && stage.isResolved()) {
            StageRun standIn = standInEdge.producer;
            for (Partition partition : standIn.partitions) {
                producer.partitions
                        .get(partition.index)
                        .addDemand(partition.demandCount, changedPartitions);
                partition.addDemand(-partition.demandCount, changedPartitions);
            }
            narrowEdges.set(narrowEdges.indexOf(standInEdge), edge);
            narrowInputs = new NarrowInputs(narrowEdges);
        }
        edge.addWideDemand(-1, changedPartitions);
        return standInEdge;
    }

    @Nullable Edge removeGatheredEdge(StageRun producer) {
        return gatheredEdges.remove(producer.index);
    }

    /** Returns the layout that follows from the producers' results so far. */
    public StageLayout chooseLayout() {
        return stage.plan.hasGather()
                ? Gathers.chooseLayout(
                                stage.plan,
                                createShapes(edges),
                                createShapes(gatheredEdges.values()))
                        .toBuilder()
                        .setGatheredDigest(digestGatheredData())
                        .build()
                : StageLayouts.chooseLayout(stage.plan, createShapes(edges));
    }

    /**
     * Requires that the branches have ended. A hit has the digest of the branch that it replaces.
     */
    public long digestGatheredData() {
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        for (Edge edge : gatheredEdges.values()) {
            StageCompleted completion =
                    edge.producer.isUnused()
                            ? StageCompleted.getDefaultInstance()
                            : edge.producer.loader.readCompletion();
            hash.putInt(completion.getDigestsCount());
            for (int row = 0; row < completion.getDigestsCount(); row++) {
                hash.putInt(RetainedResults.getTaskIndex(completion, row))
                        .putLong(completion.getDigests(row));
            }
        }
        return hash.getAsLong() | 1;
    }

    private static List<StageLayouts.InputShape> createShapes(Collection<Edge> inputEdges) {
        return inputEdges.stream()
                .map(edge -> edge.producer)
                .map(
                        producer ->
                                new StageLayouts.InputShape(
                                        producer.layout,
                                        producer.results.rawBytes,
                                        producer.results.listHeavyBuckets()))
                .toList();
    }

    /** Returns false if the stage is known not to read input {@code inputIndex}, or may not. */
    public boolean readsInput(int inputIndex) {
        StageInput input = stage.plan.getInputs(inputIndex);
        return shapes.isEmpty()
                ? !stage.isUnused() && !edges.get(inputIndex).producer.isUnused()
                : ConditionalStages.isRead(input, shapes.get(inputIndex));
    }

    void fixShapes() {
        shapes = createShapes(edges);
        narrowEdges.addAll(gatheredEdges.values());
        wideEdges.removeIf(edge -> !readsInput(edge.inputIndex));
        narrowInputs = narrowEdges.isEmpty() ? null : new NarrowInputs(narrowEdges);
        meanTaskBytes =
                Stream.concat(edges.stream(), gatheredEdges.values().stream())
                                .filter(edge -> !edge.isSideInput)
                                .mapToDouble(edge -> (double) edge.producer.results.rawBytes)
                                .sum()
                        / stage.layout.getTaskCount();
    }

    /**
     * Adds what {@code task} reads to {@code spec}, and its stage if the workers' plan lacks that.
     */
    public void describeInputs(Task task, TaskSpec.Builder spec) {
        spec.addAllInputs(computeRanges(task));
        if (stage.branch != null) {
            StageLookup stages = createStageLookup();
            spec.setBranch(
                            stage.job.branches.plans.describeTask(stage.index).toBuilder()
                                    .putAllSideFileStages(
                                            SideFileStages.describeBranchStages(
                                                    stages, stage.index)))
                    .addAllStageInputs(stage.plan.getInputsList());
        } else if (stage.plan.hasGather()) {
            Gathers.addInputs(
                    stage.plan,
                    findNarrowPartitions(task).stream()
                            .map(
                                    partition ->
                                            new Gathers.GatheredPartition(
                                                    partition.stage.index, partition.index))
                            .toList(),
                    spec);
        }
    }

    StageLookup createStageLookup() {
        return new StageLookup(
                stage.job.submission.getGraph().getPlanVersion(),
                index -> stage.job.stages.get(index).plan);
    }

    /** Returns what {@code task} reads from each input of the stage's plan. */
    public List<InputRange> computeRanges(Task task) {
        return StageLayouts.computeInputRanges(stage.plan, shapes, stage.layout, task.index);
    }

    /** Returns the key positions that {@code task} reads from input 0, which is a shuffle. */
    public PositionRange computeKeyRange(Task task) {
        return Positions.computeKeyRange(computeRanges(task).getFirst());
    }

    public boolean hasNarrowEdge() {
        return !narrowEdges.isEmpty();
    }

    /** Returns the partitions that {@code task} reads over narrow edges. */
    public List<Partition> findNarrowPartitions(Task task) {
        return narrowInputs == null ? List.of() : narrowInputs.findPartitions(task);
    }

    /** Returns the stages of which {@code task} reads at least one partition. */
    public List<StageRun> listProducers(Task task) {
        List<StageRun> producers =
                new ArrayList<>(
                        narrowInputs == null ? List.of() : narrowInputs.findProducers(task));
        wideEdges.forEach(edge -> producers.add(edge.producer));
        return producers;
    }

    /** Returns the stages of which every task reads all partitions. */
    public List<StageRun> listWideProducers() {
        return wideEdges.stream().map(edge -> edge.producer).toList();
    }

    public List<StageRun> listBroadcastProducers() {
        return wideEdges.stream()
                .filter(edge -> edge.isBroadcast)
                .map(edge -> edge.producer)
                .toList();
    }

    /** Returns the stored bytes that all tasks together read over narrow edges. */
    public double estimateNarrowBytes() {
        return narrowEdges.stream()
                .mapToDouble(edge -> edge.producer.results.estimateStoredBytes())
                .sum();
    }

    /** Returns the stored bytes that all tasks together read over shuffle edges. */
    public double estimateShuffleBytes() {
        double byteCount = 0;
        for (Edge edge : wideEdges) {
            byteCount += edge.isShuffle() ? (double) edge.producer.results.storedBytes : 0;
        }
        return byteCount;
    }

    /**
     * Returns the stored bytes of the stages behind narrow and shuffle edges, each counted once.
     */
    public double estimateDistinctInputBytes() {
        return Stream.concat(narrowEdges.stream(), wideEdges.stream().filter(Edge::isShuffle))
                .map(edge -> edge.producer)
                .distinct()
                .mapToDouble(producer -> producer.results.estimateStoredBytes())
                .sum();
    }

    boolean hasSideInput() {
        for (Edge edge : wideEdges) {
            if (edge.isSideInput) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns the bytes that {@code task} reads from its source, or the mean task from its inputs.
     */
    public double estimateTaskBytes(Task task) {
        return stage.plan.hasSource()
                ? (double) stage.plan.getSource().getTasks(task.index).getEstimatedBytes()
                : meanTaskBytes;
    }

    /** Returns the bytes that an attempt of the whole {@code task} receives, without broadcasts. */
    public double estimateFetchBytes(Task task) {
        return stage.plan.hasSource()
                ? estimateTaskBytes(task)
                : estimateShuffleBytes() / stage.layout.getTaskCount()
                        + (double)
                                findNarrowPartitions(task).stream()
                                        .mapToLong(partition -> partition.storedBytes)
                                        .sum();
    }

    /** Returns the grid of the first input that is read from relays, if any. */
    public @Nullable StageGrid findInputGrid() {
        for (Edge edge : wideEdges) {
            if (!edge.isSideInput && edge.producer.copies.grid != null) {
                return edge.producer.copies.grid;
            }
        }
        return null;
    }

    /** Returns whether a wide edge lacks a partition. */
    public boolean blocksAllTasks() {
        for (Edge edge : wideEdges) {
            if (edge.blocksAllTasks()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a partition that {@code task} waits for is not available. */
    public boolean blocksTask(Task task) {
        List<Partition> partitions = findNarrowPartitions(task);
        for (int checkedCount = 0; checkedCount < partitions.size(); checkedCount++) {
            task.blockingInputOffset %= partitions.size();
            if (!partitions.get(task.blockingInputOffset).isAvailable()) {
                return true;
            }
            task.blockingInputOffset++;
        }
        return blocksAllTasks();
    }

    boolean hasDemandingTask() {
        return demandingTaskCount > 0;
    }

    /**
     * Starts or ends the demand of {@code task}, and adds the inputs whose need may have changed to
     * {@code changedPartitions}.
     */
    public void updateDemand(Task task, boolean demandsInputs, Queue<Partition> changedPartitions) {
        if (demandsInputs == task.demandsInputs) {
            return;
        }
        task.demandsInputs = demandsInputs;
        int demandChange = demandsInputs ? 1 : -1;
        for (Partition partition : findNarrowPartitions(task)) {
            partition.addDemand(demandChange, changedPartitions);
        }
        demandingTaskCount += demandChange;
        if (demandingTaskCount == Math.max(demandChange, 0)) {
            wideEdges.forEach(edge -> edge.addWideDemand(demandChange, changedPartitions));
        }
    }

    /** Ends the demand for every input partition that the stage has until it is resolved. */
    public void endUnresolvedDemand(Queue<Partition> changedPartitions) {
        edges.forEach(edge -> edge.addWideDemand(-1, changedPartitions));
        gatheredEdges.values().forEach(edge -> edge.addWideDemand(-1, changedPartitions));
    }
}
