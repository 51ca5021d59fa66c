package io.spotline.plan;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.StageLayout;
import io.spotline.protocol.message.TaskSpec;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The layout and the inputs of a stage that reads one dataset of each branch of a scatter. */
public final class Gathers {
    /** Each input of a task can take an open file and a memory mapping on its worker. */
    private static final int MAX_INPUTS_PER_TASK = 256;

    private static final StageInput NARROW_INPUT =
            StageInput.newBuilder().setKind(InputKind.INPUT_KIND_NARROW).build();

    /** One partition of a gathered stage. */
    public record GatheredPartition(int stageIndex, int partitionIndex) {}

    private Gathers() {}

    /**
     * Returns the layout of a union of {@code gatheredInputs}, so it does not depend on the
     * branches that have failed. {@code inputs} is parallel to the inputs of {@code stage}.
     */
    public static StageLayout chooseLayout(
            Stage stage,
            List<StageLayouts.InputShape> inputs,
            List<StageLayouts.InputShape> gatheredInputs) {
        Stage union =
                stage.toBuilder()
                        .clearInputs()
                        .addAllInputs(Collections.nCopies(gatheredInputs.size(), NARROW_INPUT))
                        .addAllInputs(stage.getInputsList())
                        .build();
        List<StageLayouts.InputShape> shapes =
                Stream.concat(gatheredInputs.stream(), inputs.stream()).toList();
        StageLayout layout = StageLayouts.chooseLayout(union, shapes);
        long partitionCount =
                gatheredInputs.stream().mapToLong(input -> input.layout().getTaskCount()).sum();
        int minTaskCount =
                (int)
                        Math.min(
                                Math.ceilDiv(partitionCount, MAX_INPUTS_PER_TASK),
                                PartitionCounts.MAX_TASK_COUNT);
        return gatheredInputs.size() > MAX_INPUTS_PER_TASK
                        && stage.getFixedTaskCount() == 0
                        && layout.getTaskCount() < minTaskCount
                ? StageLayouts.chooseLayout(
                        union.toBuilder().setFixedTaskCount(minTaskCount).build(), shapes)
                : layout;
    }

    /**
     * Gives {@code task}, which has the ranges of the inputs of {@code stage}, one further input
     * for each stage of {@code partitions}. Those are consecutive in the gathered dataset.
     */
    public static void addInputs(
            Stage stage, List<GatheredPartition> partitions, TaskSpec.Builder task) {
        task.addAllStageInputs(stage.getInputsList());
        // Operators refer to the inputs before the condition by their indexes.
        int inputIndex = stage.getInputsCount() - (ConditionalStages.isConditional(stage) ? 1 : 0);
        for (int firstIndex = 0, endIndex = 1; endIndex <= partitions.size(); endIndex++) {
            GatheredPartition first = partitions.get(firstIndex);
            if (endIndex == partitions.size()
                    || partitions.get(endIndex).stageIndex() != first.stageIndex()) {
                task.addStageInputs(
                                inputIndex,
                                NARROW_INPUT.toBuilder().setStageIndex(first.stageIndex()))
                        .addInputs(
                                inputIndex,
                                InputRange.newBuilder()
                                        .setFirstPartition(first.partitionIndex())
                                        .setEndPartition(
                                                first.partitionIndex() + endIndex - firstIndex)
                                        .setEndBucket(1)
                                        .setBucketCount(1));
                inputIndex++;
                firstIndex = endIndex;
            }
        }
    }
}
