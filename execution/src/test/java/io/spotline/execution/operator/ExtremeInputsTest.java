package io.spotline.execution.operator;

import static io.spotline.execution.TestJobs.createDataset;
import static io.spotline.execution.TestJobs.runAtBothBudgets;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Dataset;
import io.spotline.api.KeyedDataset;
import io.spotline.execution.TestJobs;
import io.spotline.execution.TestJobs.Result;
import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.shuffle.EntryLayout;
import io.spotline.format.codec.Codecs;
import io.spotline.plan.PartitionCounts;
import io.spotline.protocol.message.PartitionInfo;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Inputs that random tests never produce. */
class ExtremeInputsTest {
    /** XXH3 multiplies the second word by the first XOR this constant, so it ignores the second. */
    private static final long XXH3_FIRST_SECRET_WORD = 0xbe4ba423396cfeb8L;

    private record CollidingKey(long first, long id, long third, long fourth) {
        static CollidingKey createKey(long id) {
            return new CollidingKey(XXH3_FIRST_SECRET_WORD, id, 0, 0);
        }
    }

    private static long computeHash(CollidingKey key) {
        EntryBuilder entry = new EntryBuilder(new EntryLayout(false, true, false));
        entry.setEncodedKey(Codecs.getCodec(CollidingKey.class), key);
        return entry.getPrefix();
    }

    private static List<Long> listNumbers(long count) {
        return LongStream.range(0, count).boxed().toList();
    }

    private static void assertNumbers(Result result, String outputName, LongStream expected) {
        assertThat(result.getLines(outputName).stream().map(Long::valueOf).sorted().toList())
                .as(outputName)
                .isEqualTo(expected.sorted().boxed().toList());
    }

    @Test
    void separatesKeysWithEqualHashes() throws Exception {
        assertThat(computeHash(CollidingKey.createKey(1)))
                .isEqualTo(computeHash(CollidingKey.createKey(2)));

        Result result =
                runAtBothBudgets(
                        pipeline -> {
                            Dataset<Long> numbers =
                                    createDataset(pipeline, Long.class, listNumbers(3000), 3);
                            KeyedDataset<CollidingKey, Long> left =
                                    numbers.keyBy(
                                            CollidingKey.class,
                                            number -> CollidingKey.createKey(number % 300));
                            KeyedDataset<CollidingKey, Long> right =
                                    createDataset(pipeline, Long.class, listNumbers(200), 2)
                                            .keyBy(
                                                    CollidingKey.class,
                                                    number -> CollidingKey.createKey(2 * number));
                            left.join(right, Long.class, (number, half) -> 1000 * number + half)
                                    .writeTsv("join");
                            left.join(
                                            right.broadcast(),
                                            Long.class,
                                            (number, half) -> 1000 * number + half)
                                    .writeTsv("broadcast");
                            left.antiJoin(right).writeTsv("anti");
                            left.groupByKey(
                                            Long.class,
                                            (key, values, output) ->
                                                    values.forEach(
                                                            number ->
                                                                    output.emit(number - key.id())))
                                    .writeTsv("groups");
                            numbers.keyBy(
                                            CollidingKey.class,
                                            number -> CollidingKey.createKey(number % 300))
                                    .reduceByKey(Long::sum)
                                    .writeTsv("sums");
                            numbers.map(
                                            CollidingKey.class,
                                            number -> CollidingKey.createKey(number % 300))
                                    .distinct()
                                    .map(Long.class, CollidingKey::id)
                                    .writeTsv("distinct");
                        });

        for (String name : List.of("join", "broadcast")) {
            assertNumbers(
                    result, name, LongStream.range(0, 1500).map(half -> 2000 * half + half % 150));
        }
        assertNumbers(result, "anti", LongStream.range(0, 1500).map(half -> 2 * half + 1));
        assertNumbers(
                result, "groups", LongStream.range(0, 3000).map(number -> number - number % 300));
        assertNumbers(result, "sums", LongStream.range(0, 300).map(key -> 10 * key + 13_500));
        assertNumbers(result, "distinct", LongStream.range(0, 300));
    }

    @Test
    void joinsInputsWithDifferentBucketCounts() throws Exception {
        int wideTaskCount = 1024;
        int count = 300_000;
        assertThat(PartitionCounts.chooseBucketCount(wideTaskCount))
                .isGreaterThan(PartitionCounts.chooseBucketCount(2));

        Result result =
                runAtBothBudgets(
                        pipeline -> {
                            Dataset<Long> wide =
                                    createDataset(
                                            pipeline,
                                            Long.class,
                                            listNumbers(count),
                                            wideTaskCount);
                            Dataset<Long> narrow =
                                    createDataset(pipeline, Long.class, listNumbers(count / 3), 2);
                            wide.keyByLong(number -> number)
                                    .join(
                                            narrow.keyByLong(number -> 3 * number),
                                            Long.class,
                                            Long::sum)
                                    .writeTsv("long");
                            narrow.keyBy(String.class, number -> "k" + 3 * number)
                                    .join(
                                            wide.keyBy(String.class, number -> "k" + number),
                                            Long.class,
                                            Long::sum)
                                    .writeTsv("string");
                        });

        assertThat(result.partitions())
                .as("the sources have all their tasks")
                .anyMatch(info -> info.getKey().getPartitionIndex() == wideTaskCount - 1);
        for (String name : List.of("long", "string")) {
            assertNumbers(result, name, LongStream.range(0, count / 3).map(number -> 4 * number));
        }
    }

    @Test
    void mergesThousandsOfSpillRunsOfOneTask() throws Exception {
        int count = 2_000_000;

        Result result =
                runAtBothBudgets(
                        pipeline ->
                                pipeline.range(1)
                                        .<Long>flatMap(
                                                Long.class,
                                                (_, output) ->
                                                        LongStream.range(0, count)
                                                                .forEach(output::emit))
                                        .keyByLong(_ -> 0)
                                        .orderValuesBy(Long.class, number -> -(number % 1000))
                                        .groupByKey(
                                                Long.class,
                                                (_, values, output) -> {
                                                    long index = 0;
                                                    for (long number : values) {
                                                        if (number
                                                                != 999
                                                                        - index / (count / 1000)
                                                                        + 1000
                                                                                * (index
                                                                                        % (count
                                                                                                / 1000))) {
                                                            throw new IllegalStateException(
                                                                    number
                                                                            + " is at index "
                                                                            + index);
                                                        }
                                                        index++;
                                                    }
                                                    output.emit(index);
                                                })
                                        .writeTsv("count"));

        assertThat(result.getLines("count")).containsExactly(Integer.toString(count));
        // A run holds a quarter of the budget, and the one group is spilled a second time.
        int sinkIndex = result.partitions().getLast().getKey().getStageIndex();
        assertThat(
                        result.partitions().stream()
                                        .filter(info -> info.getKey().getStageIndex() == sinkIndex)
                                        .mapToLong(PartitionInfo::getSpilledBytes)
                                        .max()
                                        .orElseThrow()
                                / 2)
                .isGreaterThan(2000 * TestJobs.TINY_BUDGET.memoryBudgetBytes() / 4);
    }
}
