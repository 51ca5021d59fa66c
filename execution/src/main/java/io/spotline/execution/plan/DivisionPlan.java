package io.spotline.execution.plan;

import io.spotline.execution.division.InputExtractor;
import io.spotline.execution.operator.StageReader;
import io.spotline.execution.shuffle.EntryLayout;
import io.spotline.execution.task.OffsetInput;
import io.spotline.execution.task.TaskContext;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PositionRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Where the gate and the cut of a stage are; see {@link io.spotline.execution.division}.
 *
 * @param gateIndex the number of operators before the gate, which every attempt repeats
 * @param digestedType the type of the records at a gate of {@link Gate#RECORDS} if job code decides
 *     their order or number, and otherwise null
 * @param cutIndex the number of operators before the cut
 * @param cutType the type of the records at the cut
 * @param keyLayouts for a gate in a keyed reader, the layouts of the stage's shuffle inputs
 */
record DivisionPlan(
        Gate gate,
        int gateIndex,
        @Nullable Class<?> digestedType,
        int cutIndex,
        Class<?> cutType,
        List<EntryLayout> keyLayouts) {
    /** The runs of an earlier job end at ordinals. */
    static final int MIN_OFFSETS_PLAN_VERSION = 5;

    /** What has a position. */
    enum Gate {
        /** The keys of the reader. */
        KEYS,
        /** The stored records of the reader, by their offsets. */
        OFFSETS,
        /** The records that enter the operator at {@code gateIndex}. */
        RECORDS,
        /** The batches of the pipe at {@code gateIndex}. */
        BATCHES
    }

    /**
     * Puts the gate at the first pipe, or else as early as possible. Returns null if no function of
     * the job could run between a gate and a cut.
     */
    static @Nullable DivisionPlan planDivision(
            StageReader<?> reader,
            Class<?> readerType,
            List<EntryLayout> keyLayouts,
            List<Node> operators) {
        List<Operation.State> states = operators.stream().map(DivisionPlan::getState).toList();
        Gate gate = Gate.BATCHES;
        int gateIndex = states.indexOf(Operation.State.PER_BATCH);
        if (gateIndex < 0) {
            gate = keyLayouts.isEmpty() ? Gate.RECORDS : Gate.KEYS;
            gateIndex = keyLayouts.isEmpty() ? states.indexOf(Operation.State.NONE) : 0;
        }
        if (gateIndex < 0) {
            return null;
        }
        int cutIndex = gate == Gate.BATCHES ? gateIndex + 1 : gateIndex;
        while (cutIndex < states.size() && states.get(cutIndex) == Operation.State.NONE) {
            cutIndex++;
        }
        IntFunction<Class<?>> getInputType =
                index -> index == 0 ? readerType : operators.get(index - 1).recordType;
        boolean isDigested =
                gate == Gate.RECORDS
                        && (reader.isOrderedByJobCode()
                                || states.subList(0, gateIndex)
                                        .contains(Operation.State.PER_PARTITION));
        return new DivisionPlan(
                gate,
                gateIndex,
                isDigested ? getInputType.apply(gateIndex) : null,
                cutIndex,
                getInputType.apply(cutIndex),
                keyLayouts);
    }

    private static Operation.State getState(Node operator) {
        return operator.operation instanceof Operation.Narrow narrow
                ? narrow.state()
                : Operation.State.ORDINAL;
    }

    DivisionPlan withGate(Gate newGate) {
        return new DivisionPlan(newGate, gateIndex, digestedType, cutIndex, cutType, keyLayouts);
    }

    boolean isGateInReader() {
        return gate == Gate.KEYS || gate == Gate.OFFSETS;
    }

    DivisionKind getKind() {
        return switch (gate) {
            case KEYS -> DivisionKind.DIVISION_KIND_BY_KEY;
            case OFFSETS -> DivisionKind.DIVISION_KIND_BY_OFFSET;
            case RECORDS, BATCHES -> DivisionKind.DIVISION_KIND_BY_ORDINAL;
        };
    }

    /** See {@link io.spotline.execution.loader.LoadedJob#extractInputs}. */
    List<PartitionInfo> writeExtracts(
            TaskContext task, List<PositionRange> ranges, List<Path> files) throws IOException {
        if (gate == Gate.OFFSETS) {
            return new OffsetInput(task).writeExtracts(ranges, files);
        }
        List<PartitionInfo> extracts = new ArrayList<>();
        for (int index = 0; index < keyLayouts.size(); index++) {
            extracts.addAll(
                    InputExtractor.extractRanges(
                            task,
                            index,
                            keyLayouts.get(index),
                            ranges,
                            files.subList(index * ranges.size(), (index + 1) * ranges.size())));
        }
        return extracts;
    }
}
