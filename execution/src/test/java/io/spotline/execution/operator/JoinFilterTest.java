package io.spotline.execution.operator;

import static io.spotline.execution.TestJobs.LARGE_BUDGET;
import static io.spotline.execution.TestJobs.runAtBothBudgets;
import static io.spotline.execution.TestJobs.runJob;
import static io.spotline.execution.operator.OperatorFixtures.assertLines;
import static io.spotline.execution.operator.OperatorFixtures.createNumbers;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.execution.TestJobs.Result;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.local.LocalRunner.Options;
import io.spotline.execution.plan.JobLoader;
import io.spotline.execution.shuffle.EntryLayout;
import io.spotline.format.partition.Compression;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Stage;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JoinFilterTest {
    private static final int LEFT_COUNT = 200_000;
    // The right shuffle and the filter precede it.
    private static final int LEFT_STAGE_INDEX = 2;

    private static long countLeftRecords(Result result) {
        return result.partitions().stream()
                .filter(info -> info.getKey().getStageIndex() == LEFT_STAGE_INDEX)
                .mapToLong(PartitionInfo::getRecordCount)
                .sum();
    }

    private static KeyedDataset<?, Long> keyNumbers(Dataset<Long> numbers, boolean hasLongKey) {
        return hasLongKey
                ? numbers.keyByLong(number -> number)
                : numbers.keyBy(String.class, Object::toString);
    }

    @SuppressWarnings("unchecked") // Both sides have the same key type.
    private static <K> Dataset<Long> joinNumbers(
            KeyedDataset<K, Long> left, KeyedDataset<?, Long> right) {
        return left.join((KeyedDataset<K, Long>) right, Long.class, (number, _) -> number);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shufflesFewLeftRecordsWithoutAMatch(boolean hasLongKey) throws Exception {
        Result result =
                runAtBothBudgets(
                        pipeline -> {
                            Dataset<Long> left = createNumbers(pipeline, LEFT_COUNT, 4);
                            // It has more than 1 MiB, so several tasks build the filter.
                            Dataset<Long> right =
                                    createNumbers(pipeline, LEFT_COUNT, 3)
                                            .map(Long.class, number -> 10 * number);
                            joinNumbers(keyNumbers(left, hasLongKey), keyNumbers(right, hasLongKey))
                                    .writeTsv("matches");
                        });

        int matchCount = LEFT_COUNT / 10;
        assertLines(result, "matches", LongStream.range(0, matchCount).mapToObj(n -> 10 * n));
        assertThat(countLeftRecords(result))
                .isBetween((long) matchCount, matchCount + LEFT_COUNT / 50L);
    }

    @Test
    void listsTheJoinOnlyInTheStageThatRunsIt() throws Exception {
        Job job =
                pipeline ->
                        joinNumbers(
                                        keyNumbers(pipeline.range(10), true),
                                        keyNumbers(pipeline.range(5), true))
                                .named("matching")
                                .writeTsv("matches");

        try (LoadedJob loadedJob = JobLoader.loadJob(job, Map.of())) {
            assertThat(loadedJob.getStageGraph().getStagesList())
                    .flatMap(Stage::getOperatorNamesList)
                    .containsOnlyOnce("matching", "matching (filter)");
        }
    }

    @Test
    void resumesFilteringAfterRecordsThatAllMatch() throws Exception {
        int matchCount = 5000;
        Result result =
                runAtBothBudgets(
                        pipeline ->
                                createNumbers(pipeline, LEFT_COUNT, 1)
                                        .keyByLong(number -> number)
                                        .semiJoin(pipeline.range(matchCount).keyByLong(n -> n))
                                        .writeTsv("matches"));

        assertLines(result, "matches", LongStream.range(0, matchCount).boxed());
        assertThat(countLeftRecords(result)).isLessThan(LEFT_COUNT / 5);
    }

    record Padded(long key, byte[] padding) {}

    @Test
    @SuppressWarnings("NullAway") // A null field has no encoding.
    void keepsTheOrderOfBatchedAndLargeRecordsAndEncodesNoDroppedOne() throws Exception {
        Result result =
                runAtBothBudgets(
                        pipeline ->
                                createNumbers(pipeline, 3000, 1)
                                        .map(
                                                Padded.class,
                                                number ->
                                                        number % 1000 == 999
                                                                ? new Padded(1, null)
                                                                : new Padded(
                                                                        0,
                                                                        new byte
                                                                                [number % 700 == 0
                                                                                        ? 20_000
                                                                                        : (int)
                                                                                                (number
                                                                                                        % 700)]))
                                        .keyByLong(Padded::key)
                                        .join(
                                                pipeline.range(1).keyByLong(key -> key),
                                                Long.class,
                                                (row, _) -> (long) row.padding.length)
                                        .writeTsv("lengths"));

        assertThat(result.getLines("lengths"))
                .isEqualTo(
                        LongStream.range(0, 3000)
                                .filter(number -> number % 1000 != 999)
                                .mapToObj(
                                        number ->
                                                Long.toString(
                                                        number % 700 == 0 ? 20_000 : number % 700))
                                .toList());
    }

    @Test
    void shufflesNothingForAnEmptyRightSide() throws Exception {
        Result result =
                runAtBothBudgets(
                        pipeline ->
                                createNumbers(pipeline, 1000, 2)
                                        .keyByLong(number -> number)
                                        .semiJoin(pipeline.range(0).keyByLong(number -> number))
                                        .writeTsv("matches"));

        assertThat(result.getLines("matches")).isEmpty();
        assertThat(countLeftRecords(result)).isZero();
    }

    /** The left shuffle has several consumers, so each task of a join filters its own input. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void findsEveryMatchInADatasetThatIsJoinedRepeatedly(boolean hasLongKey) throws Exception {
        List<Integer> matchCounts = List.of(0, 1, 40, 3000);
        Job job =
                pipeline -> {
                    KeyedDataset<?, Long> left =
                            keyNumbers(createNumbers(pipeline, LEFT_COUNT, 4), hasLongKey);
                    for (int matchCount : matchCounts) {
                        joinNumbers(left, keyNumbers(pipeline.range(matchCount), hasLongKey))
                                .writeTsv("matches" + matchCount);
                    }
                };

        Result result = runAtBothBudgets(job);

        assertThat(runJob(job, LARGE_BUDGET).outputs()).isEqualTo(result.outputs());
        for (int matchCount : matchCounts) {
            assertLines(result, "matches" + matchCount, LongStream.range(0, matchCount).boxed());
        }
    }

    @Test
    void spillsNoFrequentKeyWithoutAMatch() throws Exception {
        // A task reaches its bucket after the first sample of keys, and before the last right key.
        EntryLayout layout = new EntryLayout(true, true, false);
        long frequentKey =
                LongStream.iterate(1, key -> key + 2)
                        .filter(key -> layout.computePrefix(key) >> 60 == 2)
                        .findFirst()
                        .orElseThrow();
        Job job =
                pipeline -> {
                    KeyedDataset<Long, Long> left =
                            createNumbers(pipeline, 80_000, 4)
                                    .keyByLong(number -> number % 2 == 0 ? number : frequentKey);
                    KeyedDataset<Long, Long> right =
                            pipeline.range(20).keyByLong(number -> 2 * number);
                    left.semiJoin(right).writeTsv("first");
                    left.semiJoin(right).writeTsv("second");
                };

        Result result = runJob(job, new Options(1, 1 << 20, Compression.NONE));

        assertThat(result.getLines("second")).hasSize(20);
        assertThat(result.partitions())
                .filteredOn(info -> info.getKey().getStageIndex() >= 2)
                .allMatch(info -> info.getSpilledBytes() == 0);
    }

    @Test
    void buildsNoFilterOfALargeRightSide() throws Exception {
        record Row(long key, byte[] padding) {}
        byte[] padding = new byte[1 << 20];
        long rightCount = JoinFilter.RIGHT_LIMIT_BYTES / padding.length;

        Result result =
                runJob(
                        pipeline ->
                                createNumbers(pipeline, 1000, 2)
                                        .keyByLong(number -> number)
                                        .semiJoin(
                                                pipeline.range(rightCount)
                                                        .map(
                                                                Row.class,
                                                                key -> new Row(key, padding))
                                                        .keyByLong(Row::key))
                                        .writeTsv("matches"),
                        LARGE_BUDGET);

        assertLines(result, "matches", LongStream.range(0, rightCount).boxed());
        assertThat(countLeftRecords(result)).isEqualTo(1000);
    }
}
