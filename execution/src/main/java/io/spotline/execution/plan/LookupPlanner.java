package io.spotline.execution.plan;

import static io.spotline.execution.plan.StageBuilder.NO_SIDE_INPUT;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_ADDRESSED;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_BROADCAST;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_CONDITION;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_NARROW;
import static io.spotline.protocol.message.OutputKind.OUTPUT_KIND_SHUFFLED;

import io.spotline.execution.operator.KeyDefinition;
import io.spotline.execution.operator.OutputFactory;
import io.spotline.execution.operator.PartitionedLookup;
import io.spotline.execution.operator.ShuffleOutputs;
import io.spotline.execution.operator.StageReaders;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.LookupStep;
import io.spotline.protocol.message.StageInput;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds the conditional stages that replace the broadcast of a table above the limit. */
final class LookupPlanner {
    /** Bounds the plan's size, because each request stage repeats the operators before it. */
    static final int MAX_LOOKUP_COUNT = 1000;

    private record TableId(int stageIndex, KeyDefinition<?, ?> key) {}

    private final List<PlannedStage> stages;
    private final long broadcastLimitBytes;
    private final Map<TableId, Integer> shuffleIndexesByTable = new HashMap<>();
    private int lookupCount;

    /** Appends to {@code stages}. */
    LookupPlanner(List<PlannedStage> stages, long broadcastLimitBytes) {
        this.stages = stages;
        this.broadcastLimitBytes = broadcastLimitBytes;
    }

    /**
     * Gives {@code stage} the inputs of the lookup {@code node}, whose table is the output of stage
     * {@code tableIndex}. Returns the index of the BROADCAST input; the ADDRESSED one is next.
     */
    int addTableInputs(
            StageBuilder stage, Node node, PartitionedLookup<?, ?, ?> lookup, int tableIndex) {
        if (++lookupCount > MAX_LOOKUP_COUNT) {
            return stage.addInput(tableIndex, INPUT_KIND_BROADCAST);
        }
        int shuffleIndex =
                shuffleIndexesByTable.computeIfAbsent(
                        new TableId(tableIndex, lookup.tableKey()),
                        table -> addTableStage(node, table));
        // --rerun of a lookup includes the functions of its table's key.
        stages.get(shuffleIndex).content().operatorNames.add(node.name);
        int requestIndex =
                addStage(
                        stage.copyBuilder(),
                        node,
                        "requests",
                        lookup.createRequestOutput(),
                        tableIndex);

        Node join =
                new Node(
                        node.nodeIndex,
                        node.operation,
                        PartitionedLookup.Response.class,
                        List.of(),
                        node.contentSignature,
                        node.name);
        StageBuilder responses = new StageBuilder(join, lookup.createResponseReader());
        responses.stage.setLookupStep(LookupStep.LOOKUP_STEP_RESPONSES);
        responses.addKeyedInput(requestIndex, lookup.getKeyLayouts().getFirst());
        responses.addKeyedInput(shuffleIndex, lookup.getKeyLayouts().getLast());
        int responseIndex =
                addStage(
                        responses,
                        join,
                        "responses",
                        PartitionedLookup.createResponseOutput(),
                        tableIndex);

        stage.addInput(createLimitedInput(tableIndex, INPUT_KIND_BROADCAST));
        return stage.addInput(responseIndex, INPUT_KIND_ADDRESSED) - 1;
    }

    private int addTableStage(Node lookup, TableId table) {
        Node node = lookup.parents.getLast();
        StageBuilder stage =
                new StageBuilder(node, StageReaders.createRecordReader(node.recordType));
        stage.stage.setLookupStep(LookupStep.LOOKUP_STEP_TABLE);
        stage.addInput(table.stageIndex(), INPUT_KIND_NARROW);
        int stageIndex =
                addStage(
                        stage,
                        node,
                        "table",
                        ShuffleOutputs.createHashOutput(table.key()),
                        table.stageIndex());
        stages.get(stageIndex).content().addNode(Objects.requireNonNull(lookup.tableShuffle));
        return stageIndex;
    }

    private int addStage(
            StageBuilder stage, Node node, String suffix, OutputFactory<?> output, int tableIndex) {
        stage.addInput(createLimitedInput(tableIndex, INPUT_KIND_CONDITION));
        String name = node.name + " (" + suffix + ")";
        stages.add(stage.buildStage(name, OUTPUT_KIND_SHUFFLED, node, output, NO_SIDE_INPUT));
        return stages.size() - 1;
    }

    /** Returns a broadcast input that no task reads if it exceeds the limit, if there is one. */
    static StageInput createOptionalInput(@Nullable LookupPlanner lookups, int stageIndex) {
        return lookups == null
                ? StageInput.newBuilder()
                        .setStageIndex(stageIndex)
                        .setKind(INPUT_KIND_BROADCAST)
                        .build()
                : lookups.createLimitedInput(stageIndex, INPUT_KIND_BROADCAST);
    }

    private StageInput createLimitedInput(int tableIndex, InputKind kind) {
        return StageInput.newBuilder()
                .setStageIndex(tableIndex)
                .setKind(kind)
                .setBroadcastLimitBytes(broadcastLimitBytes)
                .build();
    }
}
