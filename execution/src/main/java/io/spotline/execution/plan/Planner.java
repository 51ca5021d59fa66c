package io.spotline.execution.plan;

import static io.spotline.execution.plan.StageBuilder.NO_SIDE_INPUT;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_BROADCAST;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_NARROW;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_SUMMARY;
import static io.spotline.protocol.message.OutputKind.OUTPUT_KIND_PARTITIONED;
import static io.spotline.protocol.message.OutputKind.OUTPUT_KIND_SHUFFLED;
import static io.spotline.protocol.message.OutputKind.OUTPUT_KIND_SINK;

import io.spotline.api.Command;
import io.spotline.execution.operator.Aggregation;
import io.spotline.execution.operator.JoinFilter;
import io.spotline.execution.operator.KeyDefinition;
import io.spotline.execution.operator.KeyedReader;
import io.spotline.execution.operator.OutputFactory;
import io.spotline.execution.operator.PartitionOutput;
import io.spotline.execution.operator.SharedCombiner;
import io.spotline.execution.operator.ShuffleOutputs;
import io.spotline.execution.operator.SortedShuffle;
import io.spotline.execution.operator.StageReader;
import io.spotline.execution.operator.StageReaders;
import io.spotline.execution.operator.Summaries;
import io.spotline.execution.shuffle.EntryLayout;
import io.spotline.protocol.message.StageInput;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Groups the nodes that lead to an output into stages, in time linear in the graph's size. */
final class Planner {
    // Each fused operator takes a few stack frames, so a longer chain continues in a new stage.
    private static final int MAX_FUSED_OPERATOR_COUNT = 128;
    // Earlier plans have no shared combiners or join filters, and divide only a join's left side.
    private static final int MIN_OPTIMIZED_PLAN_VERSION = 3;

    // Earlier plans read every getValues() by buckets, which gives its records another order.
    private static final int MIN_LOCAL_VALUES_PLAN_VERSION = 5;

    private static final int MIN_LOCAL_SUMMARY_IDS_PLAN_VERSION = 6;

    private static final class NodePlan {
        final List<Node> consumers = new ArrayList<>();
        final List<Summaries.Definition<Object>> summaries = new ArrayList<>();
        // The stage that produces the node's records, until the only consumer continues it.
        @Nullable StageBuilder openStage;
        // The stage whose output holds the node's records or, for a shuffle, its entries.
        int stageIndex = -1;
        boolean isCombined;
        // Whether every path from the node leads through stateless operators into a shuffle.
        boolean isOnlyReshuffled;
        // For an aggregation whose shuffle has a shared combiner, its reader.
        @Nullable StageReader<?> sharedCombinerReader;
        // For the right shuffle of a join, the stage whose output is its JoinFilter.
        int filterStageIndex = -1;
        // For a shuffle that is sorted repeatedly, the stage that stores it in that order.
        int sortedStageIndex = -1;
    }

    private final List<NodePlan> plans = new ArrayList<>();
    private final List<PlannedStage> stages = new ArrayList<>();

    private final @Nullable LookupPlanner lookups;
    private final boolean isOptimized;
    private final boolean hasLocalSummaryIds;
    private final boolean allowsLocalValues;
    private final KeyReuse keyReuse;

    private Planner(List<Node> nodes, OptionalLong broadcastLimitBytes, int planVersion) {
        isOptimized = planVersion >= MIN_OPTIMIZED_PLAN_VERSION;
        hasLocalSummaryIds = planVersion >= MIN_LOCAL_SUMMARY_IDS_PLAN_VERSION;
        allowsLocalValues = planVersion >= MIN_LOCAL_VALUES_PLAN_VERSION;
        lookups =
                broadcastLimitBytes.isEmpty()
                        ? null
                        : new LookupPlanner(stages, broadcastLimitBytes.getAsLong());
        nodes.forEach(_ -> plans.add(new NodePlan()));
        for (Node node : nodes.reversed()) {
            if (leadsToOutput(node)) {
                node.parents.forEach(parent -> getPlan(parent).consumers.add(node));
                getPlan(node).isOnlyReshuffled =
                        getPlan(node).consumers.stream()
                                .allMatch(consumer -> isReshuffling(consumer, node));
            }
        }
        List<Node> usedNodes = nodes.stream().filter(this::leadsToOutput).toList();
        keyReuse = new KeyReuse(usedNodes, node -> getPlan(node).consumers);
        KeyCalls.markRepetitions(usedNodes);
    }

    /** Returns the stages in topological order. Without a limit, every table is broadcast. */
    static List<PlannedStage> planStages(
            List<Node> nodes, OptionalLong broadcastLimitBytes, int planVersion) {
        Planner planner = new Planner(nodes, broadcastLimitBytes, planVersion);
        for (Node node : nodes) {
            if (planner.leadsToOutput(node)) {
                planner.planNode(node);
            }
        }
        if (planVersion >= DivisionPlan.MIN_OFFSETS_PLAN_VERSION) {
            planner.stages.replaceAll(PlannedStage::withOffsets);
        }
        return planner.stages;
    }

    private boolean leadsToOutput(Node node) {
        return node.operation.isTerminal() || !getPlan(node).consumers.isEmpty();
    }

    private boolean isReshuffling(Node consumer, Node dataset) {
        return consumer.operation instanceof Operation.Shuffle
                || (consumer.operation instanceof Operation.Narrow narrow
                        && narrow.state() == Operation.State.NONE
                        && consumer.parents.lastIndexOf(dataset) == 0
                        && getPlan(consumer).isOnlyReshuffled);
    }

    private void planNode(Node node) {
        StageBuilder stage =
                switch (node.operation) {
                    case Operation.Read read -> planRead(node, read);
                    case Operation.Narrow narrow ->
                            node.command == null
                                    ? planNarrow(node, narrow)
                                    : planPipe(node, narrow, node.command);
                    case Operation.Index index -> planIndex(node, index);
                    case Operation.Union _ -> planUnion(node);
                    case Operation.Repartition _ -> planRepartition(node);
                    case Operation.Sort sort -> planSort(node, sort.key());
                    case Operation.Keyed keyed -> planKeyed(node, keyed);
                    case Operation.Join join -> planJoin(node, join);
                    case Operation.Aggregate aggregate -> planAggregate(node, aggregate);
                    case Operation.Values _ -> null;
                    case Operation.Gathered gathered -> planGathered(node, gathered);
                    case Operation.Shared shared -> {
                        planShared(node, shared);
                        yield null;
                    }
                    case Operation.Export export -> {
                        planExport(node, export);
                        yield null;
                    }
                    case Operation.Shuffle shuffle -> {
                        if (!isFilteredByJoin(node) && !keyReuse.isOmitted(node)) {
                            planShuffle(node, shuffle.key());
                        }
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
                        || stage.stage.getIsNondeterministic()
                        || stage.getOperatorCount() >= MAX_FUSED_OPERATOR_COUNT)) {
            materializeNode(node);
        }
    }

    private StageBuilder planRead(Node node, Operation.Read read) {
        StageBuilder stage = new StageBuilder(node, read.reader());
        for (Node keys : node.parents) {
            stage.addInput(LookupPlanner.createOptionalInput(lookups, materializeNode(keys)));
        }
        stage.stage
                .setSource(read.source())
                .setUsesEnvironment(read.source().getSideFiles().getIsEnvironment());
        return stage;
    }

    private static StageBuilder planGathered(Node node, Operation.Gathered gathered) {
        StageBuilder stage =
                new StageBuilder(node, StageReaders.createRecordReader(node.recordType));
        stage.stage.setGather(gathered.getGather().get());
        return stage;
    }

    private void planShared(Node node, Operation.Shared shared) {
        getPlan(node).stageIndex = addStage(BranchPlan.createSharedStage(shared.origin()));
    }

    private void planExport(Node node, Operation.Export export) {
        List<Integer> stageIndexes = node.parents.stream().map(this::materializeNode).toList();
        export.createStages()
                .apply(stageIndexes, stages.size())
                .forEach(stage -> addStage(PlannedStage.createPlaceholder(stage)));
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

    private StageBuilder planPipe(Node node, Operation.Narrow pipe, Command command) {
        Node parent = node.parents.getFirst();
        StageBuilder openStage = getPlan(parent).openStage;
        if (openStage != null && !openStage.acceptsCommand(command)) {
            materializeNode(parent);
        }
        StageBuilder stage = continueStage(parent);
        stage.addCommand(command, /* isReader= */ false);
        stage.addOperator(node, pipe.factory(), addSideFiles(stage, node));
        return stage;
    }

    private StageBuilder planKeyed(Node node, Operation.Keyed keyed) {
        StageBuilder stage = readShuffles(node, keyed.reader());
        if (node.command != null) {
            stage.addCommand(node.command, /* isReader= */ true);
            addSideFiles(stage, node);
        }
        return stage;
    }

    private int addSideFiles(StageBuilder stage, Node command) {
        return command.parents.size() == 1
                ? NO_SIDE_INPUT
                : stage.addSideFiles(materializeNode(command.parents.getLast()));
    }

    private StageBuilder planIndex(Node node, Operation.Index index) {
        Node parent = node.parents.getFirst();
        int summaryId = chooseSummaryId(parent, node);
        int summarizedIndex = addSummary(parent, node, summaryId, null);
        StageBuilder stage = continueStage(parent);
        int sideInputIndex = stage.addInput(summarizedIndex, INPUT_KIND_SUMMARY);
        stage.addOperator(node, index.createFactory().apply(summaryId), sideInputIndex);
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
        int summaryId = chooseSummaryId(parent, node);
        StageBuilder quantiles = new StageBuilder(node, Summaries.createQuantileReader(summaryId));
        quantiles.addInput(addSummary(parent, node, summaryId, key), INPUT_KIND_SUMMARY);
        OutputFactory<byte[]> quantileOutput =
                context -> PartitionOutput.createOutput(context, byte[].class, List.of());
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

    /** Combines before the shuffle if aggregations are the only readers of unordered values. */
    private void planShuffle(Node node, KeyDefinition<?, ?> key) {
        NodePlan plan = getPlan(node);
        Node consumer = plan.consumers.getFirst();
        OutputFactory<?> output = ShuffleOutputs.createHashOutput(key);
        boolean hasDistinctKeys = false;
        if (plan.consumers.size() == 1
                && key.valueOrder() == null
                && consumer.operation instanceof Operation.Aggregate aggregate) {
            output = aggregate.aggregation().createCombiner(consumer.name);
            plan.isCombined = true;
        } else if (isOptimized
                && key.valueOrder() == null
                && plan.consumers.stream()
                        .allMatch(other -> other.operation instanceof Operation.Aggregate)) {
            output = planSharedCombiner(plan.consumers.reversed());
            plan.isCombined = true;
        } else if (isOptimized
                && key.valueOrder() == null
                && plan.consumers.stream().allMatch(other -> usesOnlyKeys(other, node))) {
            // Its entries are those of a plain shuffle, without most repetitions of a key.
            output = Aggregation.defineReduce(key, (first, _) -> first).createCombiner(node.name);
            hasDistinctKeys = true;
        }
        StageBuilder stage = continueStage(node.parents.getFirst());
        stage.allowRuns(plan.isCombined || hasDistinctKeys);
        stage.stage.setFeedsJoin(
                plan.consumers.stream()
                        .anyMatch(other -> other.operation instanceof Operation.Join));
        plan.stageIndex = addShuffleStage(stage, node, output);
        StageContent content = stages.get(plan.stageIndex).content();
        if (plan.isCombined) {
            plan.consumers.forEach(content::addCombiner);
        } else if (hasDistinctKeys) {
            content.addSignature("distinct keys");
        }
        if (isOptimized && !plan.isCombined && keyReuse.isSortedRepeatedly(node)) {
            plan.sortedStageIndex = planSortedShuffle(node);
        }
    }

    private int planSortedShuffle(Node shuffle) {
        Node sort =
                new Node(
                        shuffle.nodeIndex,
                        shuffle.operation,
                        byte[].class,
                        shuffle.parents,
                        shuffle.signature + " (sorted)",
                        shuffle.name + " (sorted)");
        EntryLayout layout = getShuffleKey(shuffle).getLayout();
        StageBuilder stage = new StageBuilder(sort, SortedShuffle.createReader(layout));
        stage.addInput(getPlan(shuffle).stageIndex, INPUT_KIND_SHUFFLE);
        return addShuffleStage(stage, sort, SortedShuffle.createOutput(getShuffleKey(shuffle)));
    }

    private static boolean usesOnlyKeys(Node consumer, Node shuffle) {
        return consumer.operation instanceof Operation.Join join
                && join.definition().usesOnlyRightKeys()
                && consumer.parents.getFirst() != shuffle;
    }

    @SuppressWarnings("unchecked") // The aggregations of one shuffle have its types.
    private OutputFactory<?> planSharedCombiner(List<Node> aggregates) {
        List<Aggregation<Object, Object, ?, ?>> aggregations = new ArrayList<>();
        for (Node node : aggregates) {
            aggregations.add(
                    (Aggregation<Object, Object, ?, ?>)
                            ((Operation.Aggregate) node.operation).aggregation());
        }
        SharedCombiner<?, ?> combiner = new SharedCombiner<>(aggregations);
        for (int index = 0; index < aggregates.size(); index++) {
            getPlan(aggregates.get(index)).sharedCombinerReader = combiner.createReader(index);
        }
        return combiner.createCombiner(
                aggregates.stream().map(node -> node.name).collect(Collectors.joining(" or ")));
    }

    private StageBuilder planAggregate(Node node, Operation.Aggregate aggregate) {
        StageReader<?> reader = getPlan(node).sharedCombinerReader;
        boolean isCombined = getPlan(node.parents.getFirst()).isCombined;
        return readShuffles(
                node, reader != null ? reader : aggregate.aggregation().createReader(isCombined));
    }

    /** Returns whether the only reader of {@code shuffle} is a join that needs only its matches. */
    private boolean isFilteredByJoin(Node shuffle) {
        List<Node> consumers = getPlan(shuffle).consumers;
        return isOptimized
                && consumers.size() == 1
                && consumers.getFirst().operation instanceof Operation.Join join
                && join.definition().ignoresUnmatched()
                && consumers.getFirst().parents.getFirst() == shuffle
                && consumers.getFirst().parents.stream().noneMatch(keyReuse::isOmitted)
                && !isFilteredBySource(shuffle, consumers.getFirst().parents.getLast());
    }

    /** Returns whether the source of {@code left} already reads only the keys of {@code right}. */
    private static boolean isFilteredBySource(Node left, Node right) {
        Node source = listFusableAncestors(left).getLast();
        return source.operation instanceof Operation.Read
                && listFusableAncestors(right).stream().anyMatch(source.parents::contains);
    }

    /** Returns the parent of {@code shuffle}, and the parents of narrow operators from there. */
    private static List<Node> listFusableAncestors(Node shuffle) {
        List<Node> nodes = new ArrayList<>(shuffle.parents);
        while (nodes.size() < MAX_FUSED_OPERATOR_COUNT
                && nodes.getLast().operation instanceof Operation.Narrow) {
            nodes.add(nodes.getLast().parents.getFirst());
        }
        return nodes;
    }

    private StageBuilder planJoin(Node node, Operation.Join join) {
        Node left = node.parents.getFirst();
        if (isFilteredByJoin(left)) {
            int filterIndex = planJoinFilter(node.parents.getLast(), node);
            StageBuilder stage = continueStage(left.parents.getFirst());
            int sideInputIndex = stage.addInput(filterIndex, INPUT_KIND_BROADCAST);
            stage.allowRuns(/* isCombined= */ false);
            stage.stage.setFeedsJoin(true);
            OutputFactory<?> output = JoinFilter.createFilteredOutput(getShuffleKey(left));
            getPlan(left).stageIndex =
                    addStage(
                            stage.buildStage(
                                    stage.getName(),
                                    OUTPUT_KIND_SHUFFLED,
                                    left,
                                    output,
                                    sideInputIndex));
        }
        if (keyReuse.isFused(node)) {
            return readShuffles(node, join.reader());
        }
        boolean usesHashJoin = isOptimized && !join.hasRightOrder();
        StageBuilder stage =
                readShuffles(node, usesHashJoin ? join.reader().createHashReader() : join.reader());
        stage.stage
                .setDivisibleRanges(true)
                .setDivisibleRightInput(
                        isOptimized && join.definition().isInner() && !join.hasRightOrder());
        return stage;
    }

    /** Returns the stage that stores the keys of {@code shuffle}, and adds it if needed. */
    private int planJoinFilter(Node shuffle, Node join) {
        NodePlan plan = getPlan(shuffle);
        if (plan.filterStageIndex < 0) {
            // The stage runs none of the join's functions, so it does not list the join.
            Node filter =
                    new Node(
                            join.nodeIndex,
                            join.operation,
                            join.recordType,
                            join.parents,
                            join.signature,
                            join.name + " (filter)");
            StageBuilder stage =
                    new StageBuilder(
                            filter,
                            JoinFilter.createBucketReader(getShuffleKey(shuffle).getLayout()));
            stage.addInput(
                    StageInput.newBuilder()
                            .setStageIndex(plan.stageIndex)
                            .setKind(INPUT_KIND_SHUFFLE)
                            .setBroadcastLimitBytes(JoinFilter.RIGHT_LIMIT_BYTES)
                            .build());
            OutputFactory<JoinFilter.Bucket> output =
                    context ->
                            PartitionOutput.createOutput(
                                    context, JoinFilter.Bucket.class, List.of());
            plan.filterStageIndex =
                    addStage(
                            stage.buildStage(
                                    filter.name,
                                    OUTPUT_KIND_PARTITIONED,
                                    filter,
                                    output,
                                    NO_SIDE_INPUT));
            stages.get(plan.filterStageIndex).content().clearNodes();
        }
        return plan.filterStageIndex;
    }

    private static KeyDefinition<?, ?> getShuffleKey(Node shuffle) {
        return ((Operation.Shuffle) shuffle.operation).key();
    }

    static String formatSinkName(String outputName) {
        return "write " + outputName;
    }

    private void planWrite(Node node, Operation.Write write) {
        StageBuilder stage = continueStage(node.parents.getFirst());
        stage.stage.setOutputName(write.outputName()).setFileSuffix(write.fileSuffix());
        String name = formatSinkName(write.outputName());
        addStage(stage.buildStage(name, OUTPUT_KIND_SINK, node, write.factory(), NO_SIDE_INPUT));
    }

    private StageBuilder readShuffles(Node node, StageReader<?> reader) {
        List<Node> shuffles =
                node.parents.stream()
                        .filter(parent -> parent.operation instanceof Operation.Shuffle)
                        .toList();
        Map<Integer, FusedReader.Producer> producersByIndex = new TreeMap<>();
        StageBuilder stage =
                new StageBuilder(
                        node,
                        shuffles.stream().anyMatch(keyReuse::isOmitted)
                                ? new FusedReader(
                                        (KeyedReader<?>) reader, shuffles.size(), producersByIndex)
                                : reader);
        for (int index = 0; index < shuffles.size(); index++) {
            Node shuffle = shuffles.get(index);
            NodePlan plan = getPlan(shuffle);
            if (keyReuse.isOmitted(shuffle)) {
                producersByIndex.put(
                        index,
                        stage.fuseProducer(
                                continueStage(shuffle.parents.getFirst()), shuffle, index));
            } else if (node.operation instanceof Operation.Values) {
                stage.addInput(
                        plan.stageIndex,
                        canReadLocally(node) ? INPUT_KIND_NARROW : INPUT_KIND_SHUFFLE);
            } else {
                stage.addKeyedInput(
                        plan.sortedStageIndex >= 0 && keyReuse.canReadSortedShuffle(node)
                                ? plan.sortedStageIndex
                                : plan.stageIndex,
                        getShuffleKey(shuffle).getLayout());
            }
        }
        return stage;
    }

    /**
     * Returns whether each task of {@code values} can read one file of the shuffle, on its holder,
     * instead of its buckets of all files. That requires that no operator observes the partitions,
     * and that the shuffle exists for a keyed operator, not to spread the records.
     */
    private boolean canReadLocally(Node values) {
        Node shuffle = values.parents.getFirst();
        return allowsLocalValues
                && getPlan(values).isOnlyReshuffled
                && getShuffleKey(shuffle).valueOrder() == null
                && getPlan(shuffle).consumers.stream()
                        .anyMatch(other -> !(other.operation instanceof Operation.Values));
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
                    context -> PartitionOutput.createOutput(context, type, summaries);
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

    /** The id is stored, so a stage could not be reused if an unrelated operator changed it. */
    private int chooseSummaryId(Node node, Node consumer) {
        return hasLocalSummaryIds ? getPlan(node).summaries.size() : consumer.nodeIndex;
    }

    /** Materializes {@code node} with a summary for {@code consumer}, and returns its stage. */
    @SuppressWarnings("unchecked")
    private int addSummary(
            Node node, Node consumer, int summaryId, @Nullable KeyDefinition<?, ?> sortKey) {
        getPlan(node)
                .summaries
                .add(
                        new Summaries.Definition<>(
                                summaryId, consumer.name, (KeyDefinition<?, Object>) sortKey));
        int stageIndex = materializeNode(node);
        StageContent content = stages.get(stageIndex).content();
        content.addSignature("summary " + summaryId);
        if (sortKey != null) {
            content.addNode(consumer);
        }
        return stageIndex;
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
