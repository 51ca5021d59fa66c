package io.spotline.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.HeavyBucket;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageLayout;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.function.LongPredicate;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BucketSampleTest {
    private static final long BUCKET_BYTES = 1000;
    private static final int HEAVY_INDEX = 777;

    /** {@code bucketBytes} maps a task index and a bucket index to a size. */
    private static List<HeavyBucket> estimateHeavyBuckets(
            int taskCount, LongBinaryOperator bucketBytes) {
        StageLayout layout = createLayout(taskCount);
        BucketSample sample = new BucketSample(layout);
        long[] sizes = new long[layout.getBucketCount()];
        for (int index = 0; index < taskCount; index++) {
            int taskIndex = index;
            Arrays.setAll(sizes, bucketIndex -> bucketBytes.applyAsLong(taskIndex, bucketIndex));
            sample.addFile(
                    taskIndex,
                    Arrays.stream(sizes).sum(),
                    BucketSample.selectSizes(
                            sizes, sizes.length, layout.getBucketSampleStride(), taskIndex),
                    1);
        }
        return sample.listHeavyBuckets();
    }

    private static StageLayout createLayout(int taskCount) {
        return StageLayouts.chooseLayout(
                Stage.newBuilder()
                        .setOutputKind(OutputKind.OUTPUT_KIND_SHUFFLED)
                        .setFixedTaskCount(taskCount)
                        .setFeedsJoin(true)
                        .build(),
                List.of());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 127, 128, 1000, 4097})
    void findsEveryHeavyBucketAndItsSize(int taskCount) {
        List<HeavyBucket> buckets =
                estimateHeavyBuckets(
                        taskCount,
                        (_, index) -> index % 13 == 0 ? 10 * BUCKET_BYTES : BUCKET_BYTES);

        assertThat(buckets)
                .hasSize(Math.ceilDiv(createLayout(taskCount).getBucketCount(), 13))
                .allMatch(bucket -> bucket.getBucketIndex() % 13 == 0)
                .allMatch(
                        bucket ->
                                Math.abs(bucket.getRawBytes() - 10 * BUCKET_BYTES * taskCount)
                                        <= 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void findsAKeyOfEveryFourthTaskOrOfAQuarterOfTheTasks(int phase) {
        for (LongPredicate hasKey :
                List.<LongPredicate>of(task -> task % 4 == phase, task -> task / 256 == phase)) {
            List<HeavyBucket> buckets =
                    estimateHeavyBuckets(
                            1024,
                            (task, index) ->
                                    index == HEAVY_INDEX && hasKey.test(task)
                                            ? 400 * BUCKET_BYTES
                                            : BUCKET_BYTES);

            assertThat(buckets).map(HeavyBucket::getBucketIndex).containsExactly(HEAVY_INDEX);
            assertThat(buckets.getFirst().getRawBytes())
                    .isCloseTo(256 * 400 * BUCKET_BYTES, Percentage.withPercentage(40));
        }
    }

    @Test
    void findsNoHeavyBucketInOneLargeTask() {
        assertThat(
                        estimateHeavyBuckets(
                                1024, (task, _) -> task == 5 ? 2000 * BUCKET_BYTES : BUCKET_BYTES))
                .isEmpty();
    }

    @Test
    void estimatesAtMostTheSizeOfTheStage() {
        // Each of the first 16 tasks has one bucket, which it also reports.
        assertThat(
                        estimateHeavyBuckets(
                                1024,
                                (task, index) -> task < 16 && task == index ? BUCKET_BYTES : 0))
                .hasSize(16)
                .allMatch(bucket -> bucket.getRawBytes() == BUCKET_BYTES);
    }

    @ParameterizedTest
    @ValueSource(ints = {256, 511, 8192, 32_768})
    void reportsABoundedNumberOfSizesPerFile(int taskCount) {
        StageLayout layout = createLayout(taskCount);

        assertThat(layout.getBucketCount() / layout.getBucketSampleStride()).isBetween(64, 256);
    }
}
