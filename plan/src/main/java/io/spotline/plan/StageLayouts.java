package io.spotline.plan;

import io.spotline.protocol.message.DividedRange;
import io.spotline.protocol.message.HeavyBucket;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.LookupStep;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.RunBoundaries;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageLayout;
import java.util.ArrayList;
import java.util.List;

/** Derives a stage's partitioning, and what each task reads, from the plan and the input sizes. */
public final class StageLayouts {
    /** A completed input stage, with sums over its partitions. A bucket can occur repeatedly. */
    public record InputShape(StageLayout layout, long rawBytes, List<HeavyBucket> heavyBuckets) {}

    /**
     * A task's range of buckets, its index among the tasks of that range, and the input that they
     * divide.
     */
    private record RangePart(int rangeIndex, int partIndex, int partCount, int inputIndex) {}

    /** The assumed size of a lookup's rows for one request, relative to the request. */
    private static final int RESPONSE_SIZE_FACTOR = 64;

    /** More steps balance the slots better, and give a combiner fewer records between flushes. */
    private static final int MAX_STEPS_PER_TASK = 64;

    private static final int MIN_STEPS_PER_TASK = 16;
    private static final long MIN_STEP_INPUT_BYTES = 256 << 10;

    /**
     * A combiner behind a join has another key, which recurs in every step. A step of this size has
     * more small records than the combiner's table has keys. See journal/hash-join.md.
     */
    private static final long MIN_JOIN_STEP_INPUT_BYTES = 1 << 20;

    private StageLayouts() {}

    /** Returns the layout of {@code stage}; {@code inputs} is parallel to its inputs. */
    public static StageLayout chooseLayout(Stage stage, List<InputShape> inputs) {
        if (!inputs.isEmpty() && ConditionalStages.isSkipped(stage, inputs.getLast().rawBytes())) {
            return StageLayout.getDefaultInstance();
        }
        int taskCount = chooseTaskCount(stage, inputs);
        List<DividedRange> dividedRanges = List.of();
        if (stage.getDivisibleRanges()) {
            dividedRanges = divideRanges(stage, inputs, taskCount);
            if (taskCount + countExtraTasks(dividedRanges) > PartitionCounts.MAX_TASK_COUNT) {
                // Dividing at most doubles the task count.
                taskCount = PartitionCounts.MAX_TASK_COUNT / 2;
                dividedRanges = divideRanges(stage, inputs, taskCount);
            }
            taskCount += countExtraTasks(dividedRanges);
        }

        return StageLayout.newBuilder()
                .setTaskCount(taskCount)
                .addAllDividedRanges(dividedRanges)
                .setBucketCount(chooseBucketCount(stage, inputs, taskCount))
                .setRunStep(chooseRunStep(stage, inputs, taskCount))
                .setBucketSampleStride(
                        stage.getFeedsJoin() ? BucketSample.chooseStride(taskCount) : 0)
                .build();
    }

    private static long chooseRunStep(Stage stage, List<InputShape> inputs, int taskCount) {
        if (stage.getRunBoundaries() != RunBoundaries.RUN_BOUNDARIES_STEPS) {
            return stage.getRunBoundaries() == RunBoundaries.RUN_BOUNDARIES_ANY ? 1 : 0;
        }
        long rawBytes = 0;
        for (int index = 0; index < inputs.size(); index++) {
            if (stage.getInputs(index).getKind() == InputKind.INPUT_KIND_SHUFFLE) {
                rawBytes += inputs.get(index).rawBytes();
            }
        }
        long minStepBytes =
                stage.getDivisibleRanges() ? MIN_JOIN_STEP_INPUT_BYTES : MIN_STEP_INPUT_BYTES;
        long stepCount = Math.min(MAX_STEPS_PER_TASK, rawBytes / taskCount / minStepBytes);
        // A task with little input can still be expensive, and a head divides it more finely.
        return stepCount < MIN_STEPS_PER_TASK
                ? 0
                : Long.highestOneBit(Positions.KEY_POSITION_COUNT / (taskCount * stepCount));
    }

    private static int chooseBucketCount(Stage stage, List<InputShape> inputs, int taskCount) {
        if (stage.getOutputKind() != OutputKind.OUTPUT_KIND_SHUFFLED) {
            return 1;
        }
        return switch (stage.getLookupStep()) {
            case LOOKUP_STEP_TABLE -> PartitionCounts.MAX_TASK_COUNT;
            case LOOKUP_STEP_RESPONSES ->
                    PartitionCounts.chooseBucketCount(
                            Math.max(taskCount, inputs.getFirst().layout().getTaskCount()));
            case LOOKUP_STEP_NONE, UNRECOGNIZED -> PartitionCounts.chooseBucketCount(taskCount);
        };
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
            if ((kind == InputKind.INPUT_KIND_NARROW || kind == InputKind.INPUT_KIND_SHUFFLE)
                    && ConditionalStages.isRead(stage.getInputs(index), input)) {
                rawBytes += input.rawBytes();
            }
        }
        if (stage.getLookupStep() == LookupStep.LOOKUP_STEP_RESPONSES) {
            // The stage's work follows its output, which is much larger than its input.
            rawBytes += RESPONSE_SIZE_FACTOR * inputs.getFirst().rawBytes();
        }
        int countBySize = PartitionCounts.chooseTaskCount(rawBytes, stage.getIsInBranch());
        if (narrowPartitionCount > 0) {
            // One input maps one to one, which keeps reads local. Repeated unions do not multiply
            // tasks.
            return (int)
                    Math.min(narrowPartitionCount, Math.max(maxNarrowPartitionCount, countBySize));
        }
        return Math.min(countBySize, findMinBucketCount(stage, inputs));
    }

    /**
     * Divides each range whose heavy buckets of a divisible input hold at least twice the mean size
     * of a range. Each of its tasks also reads the other inputs, so it gets at least as many bytes
     * of the divided input as their heavy buckets hold. At most one input can meet that condition.
     */
    private static List<DividedRange> divideRanges(
            Stage stage, List<InputShape> inputs, int rangeCount) {
        int minBucketCount = findMinBucketCount(stage, inputs);
        long[][] divisibleBytes = new long[stage.getDivisibleRightInput() ? 2 : 1][rangeCount];
        long[] heavyBytes = new long[rangeCount];
        long rawBytes = 0;
        for (int index = 0; index < inputs.size(); index++) {
            if (stage.getInputs(index).getKind() == InputKind.INPUT_KIND_SHUFFLE) {
                InputShape input = inputs.get(index);
                int scale = input.layout().getBucketCount() / minBucketCount;
                for (HeavyBucket bucket : input.heavyBuckets()) {
                    int unitIndex = bucket.getBucketIndex() / scale;
                    int rangeIndex = findRangeIndex(minBucketCount, rangeCount, unitIndex);
                    heavyBytes[rangeIndex] += bucket.getRawBytes();
                    if (index < divisibleBytes.length) {
                        divisibleBytes[index][rangeIndex] += bucket.getRawBytes();
                    }
                }
                rawBytes += input.rawBytes();
            }
        }
        long meanBytes = Math.max(1, Math.ceilDiv(rawBytes, rangeCount));
        List<DividedRange> ranges = new ArrayList<>();
        for (int rangeIndex = 0; rangeIndex < rangeCount; rangeIndex++) {
            for (int index = 0; index < divisibleBytes.length; index++) {
                long dividedBytes = divisibleBytes[index][rangeIndex];
                long taskBytes = Math.max(meanBytes, heavyBytes[rangeIndex] - dividedBytes);
                int partitionCount = inputs.get(index).layout().getTaskCount();
                int taskCount = (int) Math.min(dividedBytes / taskBytes, partitionCount);
                if (taskCount > 1) {
                    ranges.add(
                            DividedRange.newBuilder()
                                    .setRangeIndex(rangeIndex)
                                    .setTaskCount(taskCount)
                                    .setInputIndex(index)
                                    .build());
                }
            }
        }
        return ranges;
    }

    private static int countExtraTasks(List<DividedRange> ranges) {
        int taskCount = 0;
        for (DividedRange range : ranges) {
            taskCount += range.getTaskCount() - 1;
        }
        return taskCount;
    }

    private static RangePart findRangePart(StageLayout layout, int partitionIndex) {
        int rangeIndex = partitionIndex;
        for (DividedRange range : layout.getDividedRangesList()) {
            int partIndex = rangeIndex - range.getRangeIndex();
            if (partIndex < 0) {
                break;
            }
            if (partIndex < range.getTaskCount()) {
                return new RangePart(
                        range.getRangeIndex(),
                        partIndex,
                        range.getTaskCount(),
                        range.getInputIndex());
            }
            rangeIndex -= range.getTaskCount() - 1;
        }
        return new RangePart(rangeIndex, 0, 1, 0);
    }

    /** Returns the ranges that task {@code partitionIndex} of {@code layout} reads. */
    public static List<InputRange> computeInputRanges(
            Stage stage, List<InputShape> inputs, StageLayout layout, int partitionIndex) {
        int taskCount = layout.getTaskCount();
        int rangeCount = taskCount - countExtraTasks(layout.getDividedRangesList());
        RangePart part = findRangePart(layout, partitionIndex);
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
                            .setEndBucket(bucketCount)
                            .setBucketCount(bucketCount);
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
                            scale * computeBoundary(minBucketCount, rangeCount, part.rangeIndex()));
                    range.setEndBucket(
                            scale
                                    * computeBoundary(
                                            minBucketCount, rangeCount, part.rangeIndex() + 1));
                    if (index == part.inputIndex()) {
                        range.setFirstPartition(
                                computeBoundary(
                                        partitionCount, part.partCount(), part.partIndex()));
                        range.setEndPartition(
                                computeBoundary(
                                        partitionCount, part.partCount(), part.partIndex() + 1));
                    }
                }
                case INPUT_KIND_SUMMARY ->
                        range.setFirstBucket(bucketCount).setEndBucket(bucketCount + 1);
                case INPUT_KIND_ADDRESSED ->
                        range.setFirstBucket(
                                        findAddressedBucket(bucketCount, taskCount, partitionIndex))
                                .setEndBucket(
                                        findAddressedBucket(
                                                bucketCount, taskCount, partitionIndex + 1));
                case INPUT_KIND_BROADCAST, INPUT_KIND_CONDITION, UNRECOGNIZED -> {}
            }
            if (!ConditionalStages.isRead(stage.getInputs(index), inputs.get(index))) {
                range.setEndPartition(0);
            }

            ranges.add(range.build());
        }
        return ranges;
    }

    /** Returns the first bucket that task {@code taskIndex} reads from an ADDRESSED input. */
    public static int findAddressedBucket(int bucketCount, int taskCount, int taskIndex) {
        return computeBoundary(bucketCount, taskCount, taskIndex);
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

    /** The inverse of {@link #computeBoundary}. */
    static int findRangeIndex(int unitCount, int rangeCount, int unitIndex) {
        return (int) (((unitIndex + 1L) * rangeCount - 1) / unitCount);
    }

    /** Returns the first of {@code unitCount} units that belongs to task {@code partitionIndex}. */
    public static int computeBoundary(int unitCount, int taskCount, int partitionIndex) {
        return (int) ((long) unitCount * partitionIndex / taskCount);
    }
}
