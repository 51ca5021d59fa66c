package io.spotline.execution.operator;

import static io.spotline.execution.TestJobs.createDataset;
import static io.spotline.execution.TestJobs.runAtBothBudgets;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Dataset;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;
import io.spotline.execution.TestJobs.Result;
import io.spotline.protocol.message.PartitionInfo;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Joins in which 40% of the left rows have a key with matches, and 40% one without. */
class SkewedJoinTest {
    private static final int ROW_COUNT = 400_000;
    private static final int FIRST_JOIN_STAGE_INDEX = 2;

    private static long getKey(long number) {
        return number % 5 < 4 ? number % 5 / 2 : number / 5;
    }

    private static KeyedDataset<Long, Long> createLeft(Pipeline pipeline) {
        return createDataset(pipeline, Long.class, listNumbers(ROW_COUNT), 16)
                .keyByLong(SkewedJoinTest::getKey);
    }

    /** Each even key has two rows. */
    private static KeyedDataset<Long, Long> createRight(Pipeline pipeline) {
        Dataset<Long> numbers = createDataset(pipeline, Long.class, listNumbers(ROW_COUNT / 5), 3);
        return numbers.keyByLong(number -> number & ~1);
    }

    private static List<Long> listNumbers(int count) {
        return LongStream.range(0, count).boxed().toList();
    }

    /** A result is twice the left number, plus the index of the match. */
    private static Map<Long, List<Long>> groupResults(Stream<Long> results) {
        return results.collect(groupingBy(result -> getKey(result / 2)));
    }

    private static Stream<Long> listPairs(Stream<Long> numbers) {
        return numbers.filter(number -> getKey(number) % 2 == 0)
                .flatMap(number -> Stream.of(2 * number, 2 * number + 1));
    }

    private static void assertResults(Result result, String outputName, Stream<Long> expected) {
        assertThat(
                        groupResults(result.getLines(outputName).stream().map(Long::valueOf))
                                .equals(groupResults(expected)))
                .as("%s has the expected results per key, in order", outputName)
                .isTrue();
    }

    @Test
    void dividesFrequentKeysAndKeepsTheOrderOfTheirResults() throws Exception {
        Result result =
                runAtBothBudgets(
                        pipeline -> {
                            KeyedDataset<Long, Long> left = createLeft(pipeline);
                            KeyedDataset<Long, Long> right = createRight(pipeline);
                            left.join(right, Long.class, (number, match) -> 2 * number + match % 2)
                                    .writeTsv("inner");
                            left.leftJoin(
                                            right,
                                            Long.class,
                                            (number, match) ->
                                                    2 * number + (match == null ? 0 : match % 2))
                                    .writeTsv("left");
                            left.antiJoin(right)
                                    .map(Long.class, number -> 2 * number)
                                    .writeTsv("anti");
                        });

        List<Long> numbers = listNumbers(ROW_COUNT);
        List<Long> unmatched =
                numbers.stream()
                        .filter(number -> getKey(number) % 2 == 1)
                        .map(number -> 2 * number)
                        .toList();
        assertResults(result, "inner", listPairs(numbers.stream()));
        assertResults(
                result, "left", Stream.concat(listPairs(numbers.stream()), unmatched.stream()));
        assertResults(result, "anti", unmatched.stream());
        // One task for the unmatched key would emit 40% of ROW_COUNT, and for the other one 80%.
        assertThat(result.partitions())
                .filteredOn(info -> info.getKey().getStageIndex() >= FIRST_JOIN_STAGE_INDEX)
                .map(PartitionInfo::getRecordCount)
                .allMatch(recordCount -> recordCount < 0.6 * ROW_COUNT);
    }

    @Test
    void dividesAFrequentKeyOnTheRightSideOfAnInnerJoin() throws Exception {
        Result result =
                runAtBothBudgets(
                        pipeline ->
                                createRight(pipeline)
                                        .join(
                                                createLeft(pipeline),
                                                Long.class,
                                                (match, number) -> 2 * number + match % 2)
                                        .writeTsv("inner"));

        assertThat(result.getLines("inner").stream().map(Long::valueOf).sorted().toList())
                .isEqualTo(listPairs(listNumbers(ROW_COUNT).stream()).toList());
        // One task for the key with matches would emit 80% of ROW_COUNT.
        assertThat(result.partitions())
                .map(PartitionInfo::getRecordCount)
                .allMatch(recordCount -> recordCount < 0.4 * ROW_COUNT);
    }

    @Test
    void emitsEachLeftRowOnceIfOtherJoinsHaveAFrequentRightKey() throws Exception {
        Result result =
                runAtBothBudgets(
                        pipeline -> {
                            KeyedDataset<Long, Long> left =
                                    pipeline.range(4).keyByLong(number -> number);
                            KeyedDataset<Long, Long> right = createLeft(pipeline);
                            left.semiJoin(right).writeTsv("semi");
                            left.antiJoin(right).writeTsv("anti");
                            left.leftJoin(right, Boolean.class, (_, match) -> match == null)
                                    .filter(isUnmatched -> isUnmatched)
                                    .writeTsv("unmatched");
                        });

        assertThat(result.getLines("semi")).containsExactlyInAnyOrder("0", "1", "2", "3");
        assertThat(result.getLines("anti")).isEmpty();
        assertThat(result.getLines("unmatched")).isEmpty();
    }

    @Test
    void shufflesAFrequentRightKeyOfSemiAndAntiJoinsOncePerTask() throws Exception {
        Result result =
                runAtBothBudgets(
                        pipeline -> {
                            KeyedDataset<Long, Long> right =
                                    pipeline.range(30_000).keyByLong(number -> number % 2);
                            KeyedDataset<Long, Long> left =
                                    pipeline.range(6).keyByLong(number -> number / 2);
                            left.semiJoin(right).writeTsv("semi");
                            left.antiJoin(right).writeTsv("anti");
                            left.semiJoin(left).writeTsv("self");
                        });

        assertThat(result.getLines("semi")).containsExactlyInAnyOrder("0", "1", "2", "3");
        assertThat(result.getLines("anti")).containsExactly("4", "5");
        assertThat(result.getLines("self")).hasSize(6);
        assertThat(result.partitions())
                .map(PartitionInfo::getRecordCount)
                .allMatch(recordCount -> recordCount <= 6);
    }

    @Test
    void keepsTheValueOrderOfAFrequentKey() throws Exception {
        Result result =
                runAtBothBudgets(
                        pipeline ->
                                createLeft(pipeline)
                                        .orderValuesBy(Long.class, number -> -number)
                                        .join(
                                                createRight(pipeline),
                                                Long.class,
                                                (number, match) -> 2 * number + match % 2)
                                        .writeTsv("inner"));

        assertResults(result, "inner", listPairs(listNumbers(ROW_COUNT).reversed().stream()));
    }
}
