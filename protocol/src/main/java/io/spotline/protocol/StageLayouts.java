package io.spotline.protocol;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageLayout;
import java.util.ArrayList;
import java.util.List;

/** Derives a stage's partitioning, and what each task reads, from the plan and the input sizes. */
public final class StageLayouts {
    /** A completed input stage; {@code rawBytes} is the sum over its partitions. */
    public record InputShape(StageLayout layout, long rawBytes) {}

    private StageLayouts() {}

    /** Returns the layout of {@code stage}; {@code inputs} is parallel to its inputs. */
    public static StageLayout chooseLayout(Stage stage, List<InputShape> inputs) {
        int taskCount = chooseTaskCount(stage, inputs);
        boolean isShuffled = stage.getOutputKind() == OutputKind.OUTPUT_KIND_SHUFFLED;
        return StageLayout.newBuilder()
                .setTaskCount(taskCount)
                .setBucketCount(isShuffled ? PartitionCounts.chooseBucketCount(taskCount) : 1)
                .build();
    }

    private static int chooseTaskCount(Stage stage, List<InputShape> inputs) {
        if (stage.hasSource()) {
            return stage.getSource().getTasksCount();
        }
        if (stage.getFixedTaskCount() > 0) {
            return stage.getFixedTaskCount();
        }
        long rawBytes = 0;
        long narrowPartitionCount = 0;
        int maxNarrowPartitionCount = 0;
        for (int index = 0; index < inputs.size(); index++) {
            InputKind kind = stage.getInputs(index).getKind();
            InputShape input = inputs.get(index);
            if (kind == InputKind.INPUT_KIND_NARROW) {
                narrowPartitionCount += input.layout().getTaskCount();
                maxNarrowPartitionCount =
                        Math.max(maxNarrowPartitionCount, input.layout().getTaskCount());
            }
            if (kind == InputKind.INPUT_KIND_NARROW || kind == InputKind.INPUT_KIND_SHUFFLE) {
                rawBytes += input.rawBytes();
            }
        }
        int countBySize = PartitionCounts.chooseTaskCount(rawBytes);
        if (narrowPartitionCount > 0) {
            // One input maps one to one, which keeps reads local. Repeated unions do not multiply
            // tasks.
            return (int)
                    Math.min(narrowPartitionCount, Math.max(maxNarrowPartitionCount, countBySize));
        }
        return Math.min(countBySize, findMinBucketCount(stage, inputs));
    }

    /** Returns the ranges that task {@code partitionIndex} of {@code taskCount} reads. */
    public static List<InputRange> computeInputRanges(
            Stage stage, List<InputShape> inputs, int taskCount, int partitionIndex) {
        int narrowPartitionCount = 0;
        for (int index = 0; index < inputs.size(); index++) {
            if (stage.getInputs(index).getKind() == InputKind.INPUT_KIND_NARROW) {
                narrowPartitionCount += inputs.get(index).layout().getTaskCount();
            }
        }
        int narrowFirst = computeBoundary(narrowPartitionCount, taskCount, partitionIndex);
        int narrowEnd = computeBoundary(narrowPartitionCount, taskCount, partitionIndex + 1);
        int minBucketCount = findMinBucketCount(stage, inputs);
        List<InputRange> ranges = new ArrayList<>(inputs.size());
        for (int index = 0; index < inputs.size(); index++) {
            int partitionCount = inputs.get(index).layout().getTaskCount();
            int bucketCount = inputs.get(index).layout().getBucketCount();
            InputRange.Builder range =
                    InputRange.newBuilder()
                            .setEndPartition(partitionCount)
                            .setEndBucket(bucketCount);
            switch (stage.getInputs(index).getKind()) {
                case INPUT_KIND_NARROW -> {
                    range.setFirstPartition(Math.clamp(narrowFirst, 0, partitionCount));
                    range.setEndPartition(Math.clamp(narrowEnd, 0, partitionCount));
                    narrowFirst -= partitionCount;
                    narrowEnd -= partitionCount;
                }
                case INPUT_KIND_SHUFFLE -> {
                    int scale = bucketCount / minBucketCount;
                    range.setFirstBucket(
                            scale * computeBoundary(minBucketCount, taskCount, partitionIndex));
                    range.setEndBucket(
                            scale * computeBoundary(minBucketCount, taskCount, partitionIndex + 1));
                }
                case INPUT_KIND_SUMMARY ->
                        range.setFirstBucket(bucketCount).setEndBucket(bucketCount + 1);
                case INPUT_KIND_BROADCAST, UNRECOGNIZED -> {}
            }
            ranges.add(range.build());
        }
        return ranges;
    }

    private static int findMinBucketCount(Stage stage, List<InputShape> inputs) {
        int minBucketCount = PartitionCounts.MAX_TASK_COUNT;
        for (int index = 0; index < inputs.size(); index++) {
            if (stage.getInputs(index).getKind() == InputKind.INPUT_KIND_SHUFFLE) {
                minBucketCount =
                        Math.min(minBucketCount, inputs.get(index).layout().getBucketCount());
            }
        }
        return minBucketCount;
    }

    private static int computeBoundary(int unitCount, int taskCount, int partitionIndex) {
        return (int) ((long) unitCount * partitionIndex / taskCount);
    }
}
