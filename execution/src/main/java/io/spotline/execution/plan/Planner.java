package io.spotline.execution.plan;

import static io.spotline.execution.plan.StageBuilder.NO_SIDE_INPUT;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_BROADCAST;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_NARROW;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_SUMMARY;
import static io.spotline.protocol.message.OutputKind.OUTPUT_KIND_PARTITIONED;
import static io.spotline.protocol.message.OutputKind.OUTPUT_KIND_SHUFFLED;
import static io.spotline.protocol.message.OutputKind.OUTPUT_KIND_SINK;

import io.spotline.execution.operator.KeyDefinition;
import io.spotline.execution.operator.OutputFactory;
import io.spotline.execution.operator.PartitionOutput;
import io.spotline.execution.operator.ShuffleOutputs;
import io.spotline.execution.operator.StageReader;
import io.spotline.execution.operator.StageReaders;
import io.spotline.execution.operator.Summaries;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Groups the nodes that lead to an output into stages, in time linear in the graph's size. */
final class Planner {
    // Each fused operator takes a few stack frames, so a longer chain continues in a new stage.
    private static final int MAX_FUSED_OPERATOR_COUNT = 128;

    private static final class NodePlan {
        final List<Node> consumers = new ArrayList<>();
        final List<Summaries.Definition<Object>> summaries = new ArrayList<>();
        // The stage that produces the node's records, until the only consumer continues it.
        @Nullable StageBuilder openStage;
        // The stage whose output holds the node's records or, for a shuffle, its entries.
        int stageIndex = -1;
        boolean isCombined;
    }

    private final List<NodePlan> plans = new ArrayList<>();
    private final List<PlannedStage> stages = new ArrayList<>();

    private final @Nullable LookupPlanner lookups;

    private Planner(OptionalLong broadcastLimitBytes) {
        lookups =
                broadcastLimitBytes.isEmpty()
                        ? null
                        : new LookupPlanner(stages, broadcastLimitBytes.getAsLong());
    }

    /** Returns the stages in topological order. Without a limit, every table is broadcast. */
    static List<PlannedStage> planStages(List<Node> nodes, OptionalLong broadcastLimitBytes) {
        Planner planner = new Planner(broadcastLimitBytes);
        nodes.forEach(_ -> planner.plans.add(new NodePlan()));
        for (Node node : nodes.reversed()) {
            if (planner.leadsToOutput(node)) {
                node.parents.forEach(parent -> planner.getPlan(parent).consumers.add(node));
            }
        }
        for (Node node : nodes) {
            if (planner.leadsToOutput(node)) {
                planner.planNode(node);
            }
        }
        return planner.stages;
    }

    private boolean leadsToOutput(Node node) {
        return node.operation instanceof Operation.Write || !getPlan(node).consumers.isEmpty();
    }

    private void planNode(Node node) {
        StageBuilder stage =
                switch (node.operation) {
                    case Operation.Read read -> planRead(node, read);
                    case Operation.Narrow narrow -> planNarrow(node, narrow);
                    case Operation.Index index -> planIndex(node, index);
                    case Operation.Union _ -> planUnion(node);
                    case Operation.Repartition _ -> planRepartition(node);
                    case Operation.Sort sort -> planSort(node, sort.key());
                    case Operation.Keyed keyed -> readShuffles(node, keyed.reader());
                    case Operation.Join join -> planJoin(node, join);
                    case Operation.Aggregate aggregate -> {
                        boolean isCombined = getPlan(node.parents.getFirst()).isCombined;
                        yield readShuffles(node, aggregate.aggregation().createReader(isCombined));
                    }
                    case Operation.Values _ -> null;
                    case Operation.Shuffle shuffle -> {
                        planShuffle(node, shuffle.key());
                        yield null;
                    }
                    case Operation.Write write -> {
                        planWrite(node, write);
                        yield null;
                    }
                };
        NodePlan plan = getPlan(node);
        plan.openStage = stage;
        if (stage != null
                && (plan.consumers.size() > 1
                        || stage.getOperatorCount() >= MAX_FUSED_OPERATOR_COUNT)) {
            materializeNode(node);
        }
    }

    private static StageBuilder planRead(Node node, Operation.Read read) {
        StageBuilder stage = new StageBuilder(node, read.reader());
        stage.stage.setSource(read.source());
        return stage;
    }

    private StageBuilder planNarrow(Node node, Operation.Narrow narrow) {
        StageBuilder stage = continueStage(node.parents.getFirst());
        int sideInputIndex = NO_SIDE_INPUT;
        if (node.parents.size() > 1) {
            int tableIndex = materializeNode(node.parents.getLast());
            sideInputIndex =
                    lookups == null || narrow.lookup() == null
                            ? stage.addInput(tableIndex, INPUT_KIND_BROADCAST)
                            : lookups.addTableInputs(stage, node, narrow.lookup(), tableIndex);
        }
        stage.addOperator(node, narrow.factory(), sideInputIndex);
        return stage;
    }

    private StageBuilder planIndex(Node node, Operation.Index index) {
        Node parent = node.parents.getFirst();
        int summarizedIndex = addSummary(parent, node, null);
        StageBuilder stage = continueStage(parent);
        int sideInputIndex = stage.addInput(summarizedIndex, INPUT_KIND_SUMMARY);
        stage.addOperator(node, index.createFactory().apply(node.nodeIndex), sideInputIndex);
        return stage;
    }

    /** A union of unions reads all their inputs directly. */
    private StageBuilder planUnion(Node node) {
        StageBuilder stage =
                new StageBuilder(node, StageReaders.createRecordReader(node.recordType));
        for (Node parent : node.parents) {
            StageBuilder parentStage = getPlan(parent).openStage;
            if (parent.operation instanceof Operation.Union && parentStage != null) {
                stage.takeInputs(continueStage(parent));
            } else {
                stage.addInput(materializeNode(parent), INPUT_KIND_NARROW);
            }
        }
        return stage;
    }

    private StageBuilder planRepartition(Node node) {
        OutputFactory<?> output = ShuffleOutputs.createRepartitionOutput(node.recordType);
        int shuffleIndex = addShuffleStage(continueStage(node.parents.getFirst()), node, output);
        StageBuilder stage =
                new StageBuilder(node, StageReaders.createRecordReader(node.recordType));
        stage.addInput(shuffleIndex, INPUT_KIND_SHUFFLE);
        return stage;
    }

    /** Stores the input with key samples, derives quantiles, and shuffles by key range. */
    private StageBuilder planSort(Node node, KeyDefinition<?, ?> key) {
        Node parent = node.parents.getFirst();
        StageBuilder quantiles =
                new StageBuilder(node, Summaries.createQuantileReader(node.nodeIndex));
        quantiles.addInput(addSummary(parent, node, key), INPUT_KIND_SUMMARY);
        OutputFactory<byte[]> quantileOutput =
                context -> new PartitionOutput<>(context, byte[].class, List.of());
        int quantileIndex =
                addStage(
                        quantiles.buildStage(
                                node.name + " (quantiles)",
                                OUTPUT_KIND_PARTITIONED,
                                node,
                                quantileOutput,
                                NO_SIDE_INPUT));
        StageBuilder ranges = continueStage(parent);
        int sideInputIndex = ranges.addInput(quantileIndex, INPUT_KIND_BROADCAST);
        int shuffleIndex =
                addStage(
                        ranges.buildStage(
                                node.name + " (ranges)",
                                OUTPUT_KIND_SHUFFLED,
                                node,
                                ShuffleOutputs.createRangeOutput(key),
                                sideInputIndex));
        StageBuilder stage = new StageBuilder(node, StageReaders.createValueReader(key));
        stage.addInput(shuffleIndex, INPUT_KIND_SHUFFLE);
        return stage;
    }

    /** Combines before the shuffle if one aggregation is the only reader of unordered values. */
    private void planShuffle(Node node, KeyDefinition<?, ?> key) {
        NodePlan plan = getPlan(node);
        Node consumer = plan.consumers.getFirst();
        OutputFactory<?> output = ShuffleOutputs.createHashOutput(key);
        if (plan.consumers.size() == 1
                && key.valueOrder() == null
                && consumer.operation instanceof Operation.Aggregate aggregate) {
            output = aggregate.aggregation().createCombiner(consumer.name);
            plan.isCombined = true;
        }
        StageBuilder stage = continueStage(node.parents.getFirst());
        // A join divides its frequent keys by the heavy buckets of whole partitions.
        if (plan.consumers.stream().noneMatch(other -> other.operation instanceof Operation.Join)) {
            stage.allowRuns(plan.isCombined);
        }
        plan.stageIndex = addShuffleStage(stage, node, output);
    }

    private StageBuilder planJoin(Node node, Operation.Join join) {
        StageBuilder stage = readShuffles(node, join.reader());
        stage.stage.setDivisibleRanges(true);
        return stage;
    }

    private void planWrite(Node node, Operation.Write write) {
        StageBuilder stage = continueStage(node.parents.getFirst());
        stage.stage.setOutputName(write.outputName()).setFileSuffix(write.fileSuffix());
        String name = "write " + write.outputName();
        addStage(stage.buildStage(name, OUTPUT_KIND_SINK, node, write.factory(), NO_SIDE_INPUT));
    }

    private StageBuilder readShuffles(Node node, StageReader<?> reader) {
        StageBuilder stage = new StageBuilder(node, reader);
        node.parents.forEach(
                parent -> stage.addInput(getPlan(parent).stageIndex, INPUT_KIND_SHUFFLE));
        if (!(node.operation instanceof Operation.Values)) {
            stage.setKeyLayouts(
                    node.parents.stream()
                            .map(parent -> ((Operation.Shuffle) parent.operation).key().getLayout())
                            .toList());
        }
        return stage;
    }

    /** Returns a stage whose records so far are those of the dataset {@code node}. */
    private StageBuilder continueStage(Node node) {
        NodePlan plan = getPlan(node);
        if (plan.stageIndex >= 0) {
            StageBuilder stage =
                    new StageBuilder(node, StageReaders.createRecordReader(node.recordType));
            stage.addInput(plan.stageIndex, INPUT_KIND_NARROW);
            return stage;
        }
        if (node.operation instanceof Operation.Values values) {
            return readShuffles(node, values.reader());
        }
        StageBuilder stage = Objects.requireNonNull(plan.openStage);
        plan.openStage = null;
        return stage;
    }

    /**
     * Returns the PARTITIONED stage that stores the dataset {@code node}, and adds it if needed.
     */
    @SuppressWarnings("unchecked")
    private int materializeNode(Node node) {
        NodePlan plan = getPlan(node);
        if (plan.stageIndex < 0) {
            StageBuilder stage = continueStage(node);
            Class<Object> type = (Class<Object>) node.recordType;
            // Later consumers can still add summaries to this list.
            List<Summaries.Definition<Object>> summaries = plan.summaries;
            OutputFactory<Object> output =
                    context -> new PartitionOutput<>(context, type, summaries);
            plan.stageIndex =
                    addStage(
                            stage.buildStage(
                                    stage.getName(),
                                    OUTPUT_KIND_PARTITIONED,
                                    node,
                                    output,
                                    NO_SIDE_INPUT));
        }
        return plan.stageIndex;
    }

    /** Materializes {@code node} with a summary for {@code consumer}, and returns its stage. */
    @SuppressWarnings("unchecked")
    private int addSummary(Node node, Node consumer, @Nullable KeyDefinition<?, ?> sortKey) {
        getPlan(node)
                .summaries
                .add(
                        new Summaries.Definition<>(
                                consumer.nodeIndex,
                                consumer.name,
                                (KeyDefinition<?, Object>) sortKey));
        return materializeNode(node);
    }

    private int addShuffleStage(StageBuilder stage, Node node, OutputFactory<?> output) {
        return addStage(
                stage.buildStage(
                        stage.getName(), OUTPUT_KIND_SHUFFLED, node, output, NO_SIDE_INPUT));
    }

    private int addStage(PlannedStage stage) {
        stages.add(stage);
        return stages.size() - 1;
    }

    private NodePlan getPlan(Node node) {
        return plans.get(node.nodeIndex);
    }
}
