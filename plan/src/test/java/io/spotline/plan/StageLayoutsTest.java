package io.spotline.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.plan.StageLayouts.InputShape;
import io.spotline.protocol.message.HeavyBucket;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.StageLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StageLayoutsTest {
    private static final long GIB = 1L << 30;
    private static final StageInput SHUFFLE =
            StageInput.newBuilder().setKind(InputKind.INPUT_KIND_SHUFFLE).build();
    private static final Stage JOIN =
            Stage.newBuilder()
                    .addInputs(SHUFFLE)
                    .addInputs(SHUFFLE)
                    .setDivisibleRanges(true)
                    .build();

    private static InputShape createShape(
            int taskCount, long rawBytes, Map<Integer, Long> heavyBytesByBucket) {
        List<HeavyBucket> buckets = new ArrayList<>();
        heavyBytesByBucket.forEach(
                (index, bytes) ->
                        buckets.add(
                                HeavyBucket.newBuilder()
                                        .setBucketIndex(index)
                                        .setRawBytes(bytes)
                                        .build()));
        StageLayout layout =
                StageLayout.newBuilder()
                        .setTaskCount(taskCount)
                        .setBucketCount(PartitionCounts.chooseBucketCount(taskCount))
                        .build();
        return new InputShape(layout, rawBytes, buckets);
    }

    /**
     * Asserts that the tasks read each left slice once and in order; returns the bucket's tasks.
     */
    private static int countTasksOfBucket(List<InputShape> inputs, int bucketIndex) {
        StageLayout layout = StageLayouts.chooseLayout(JOIN, inputs);
        assertThat(layout.getTaskCount()).isLessThanOrEqualTo(PartitionCounts.MAX_TASK_COUNT);
        StageLayout left = inputs.getFirst().layout();
        StageLayout right = inputs.getLast().layout();
        int scale = left.getBucketCount() / right.getBucketCount();
        int nextBucket = 0;
        int nextPartition = 0;
        int taskCount = 0;
        for (int index = 0; index < layout.getTaskCount(); index++) {
            List<InputRange> ranges = StageLayouts.computeInputRanges(JOIN, inputs, layout, index);
            InputRange range = ranges.getFirst();
            assertThat(range.getFirstBucket()).isEqualTo(nextBucket);
            assertThat(range.getFirstPartition())
                    .isEqualTo(nextPartition)
                    .isLessThan(range.getEndPartition());
            assertThat(ranges.getLast())
                    .isEqualTo(
                            InputRange.newBuilder()
                                    .setEndPartition(right.getTaskCount())
                                    .setFirstBucket(nextBucket / scale)
                                    .setEndBucket(range.getEndBucket() / scale)
                                    .setBucketCount(right.getBucketCount())
                                    .build());
            taskCount += nextBucket <= bucketIndex && bucketIndex < range.getEndBucket() ? 1 : 0;
            nextPartition = range.getEndPartition() % left.getTaskCount();
            nextBucket = nextPartition == 0 ? range.getEndBucket() : nextBucket;
        }
        assertThat(nextBucket).isEqualTo(left.getBucketCount());
        return taskCount;
    }

    @Test
    void dividesTheRangeOfEveryHeavyBucket() {
        // 256 ranges of 8 MiB are aligned with the buckets, and 313 of 9.8 MiB are not.
        for (long rightBytes : List.of(GIB, 2 * GIB)) {
            for (int bucketIndex : List.of(0, 11, 12, 15, 16, 2047, 4095)) {
                List<InputShape> inputs =
                        List.of(
                                createShape(1024, GIB, Map.of(bucketIndex, GIB / 4, 3000, GIB / 8)),
                                createShape(10, rightBytes, Map.of()));

                assertThat(countTasksOfBucket(inputs, bucketIndex))
                        .isEqualTo(rightBytes == GIB ? 32 : 26);
            }
        }
    }

    @Test
    void repeatsNoMoreRightBytesThanItDivides() {
        List<InputShape> inputs =
                List.of(
                        createShape(200, GIB, Map.of(7, GIB / 2)),
                        createShape(200, GIB, Map.of(7, GIB / 8)));

        assertThat(countTasksOfBucket(inputs, 7)).isEqualTo(4);
    }

    @Test
    void givesEachTaskAtLeastOnePartition() {
        List<InputShape> inputs =
                List.of(createShape(3, GIB, Map.of(7, GIB)), createShape(1, 0, Map.of()));

        assertThat(countTasksOfBucket(inputs, 7)).isEqualTo(3);
    }

    @Test
    void staysWithinTheMaximumTaskCount() {
        long rawBytes = 40_000 * GIB;
        List<InputShape> inputs =
                List.of(
                        createShape(32_768, rawBytes, Map.of(7, rawBytes / 2)),
                        createShape(32_768, 0, Map.of()));

        assertThat(countTasksOfBucket(inputs, 7)).isEqualTo(8192);
    }
}
