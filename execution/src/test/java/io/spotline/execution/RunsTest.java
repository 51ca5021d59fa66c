package io.spotline.execution;

import static io.spotline.protocol.message.RunBoundaries.RUN_BOUNDARIES_ANY;
import static io.spotline.protocol.message.RunBoundaries.RUN_BOUNDARIES_STEPS;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;
import io.spotline.execution.TestJobs.Result;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.plan.JobLoader;
import io.spotline.protocol.message.RunBoundaries;
import java.util.Comparator;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RunsTest {
    private static final long COMBINER_STEP = 1L << 27;

    record Row(long key, double value) {}

    /** Each result depends on the order of a shuffle's records, or on a combiner's flushes. */
    @SuppressWarnings("ImmutableEnumChecker")
    enum Shuffle {
        UNSORTED_READER(RUN_BOUNDARIES_ANY, rows -> rows.keyByLong(Row::key).getValues()),
        ORDINALS_AFTER_UNSORTED_READER(
                RUN_BOUNDARIES_ANY,
                rows ->
                        groupRows(rows.keyByLong(Row::key).getValues().map(Row.class, row -> row))
                                .keyByLong(Row::key)
                                .getValues()
                                .sample(0.5, 1)
                                .mapWithIndex(
                                        Row.class, (index, row) -> new Row(index, row.value))),
        LOCAL_READER(
                RUN_BOUNDARIES_ANY,
                rows -> {
                    KeyedDataset<Long, Row> keyed = groupRows(rows).keyByLong(Row::key);
                    keyed.reduceByKey(RunsTest::addRows).writeText("sums", Row::toString);
                    return groupRows(
                            keyed.getValues()
                                    .map(Row.class, row -> new Row(row.key % 7, row.value)));
                }),
        SORTED_READER(RUN_BOUNDARIES_ANY, rows -> groupRows(groupRows(rows))),
        FLOATING_POINT_SUM(RUN_BOUNDARIES_STEPS, rows -> sumRows(groupRows(rows))),
        // Distinct keys make the combiner bypass its table, which a step resets.
        BYPASSED_COMBINER(
                RUN_BOUNDARIES_STEPS,
                rows ->
                        sumRows(
                                groupRows(rows)
                                        .flatMap(
                                                Row.class,
                                                (row, output) -> {
                                                    long key = Double.hashCode(row.value);
                                                    for (int index = 0; index < 4; index++) {
                                                        output.emit(new Row(key + index, 0.1));
                                                    }
                                                    output.emit(new Row(0, row.value));
                                                }))),
        SHARED_COMBINER(
                RUN_BOUNDARIES_STEPS,
                rows -> {
                    KeyedDataset<Long, Row> keyed = groupRows(rows).keyByLong(Row::key);
                    keyed.topByKey(2, Comparator.comparingLong(row -> (long) row.value % 2))
                            .writeText("top", Row::toString);
                    return keyed.reduceByKey(RunsTest::addRows);
                }),
        PIPE_BATCHES(
                RUN_BOUNDARIES_ANY,
                rows ->
                        groupRows(
                                rows.pipe(
                                                Command.create("wc", "-c").withBatchBytes(100_000),
                                                Row::toString)
                                        .map(
                                                Row.class,
                                                line -> new Row(0, Long.parseLong(line.strip()))))),
        // Most records pass the filter, and half of them have one key.
        FILTERED_JOIN(
                RUN_BOUNDARIES_ANY,
                rows ->
                        rows.keyByLong(row -> row.key % 2 * row.key)
                                .join(
                                        rows.filter(row -> row.key < 800)
                                                .keyByLong(Row::key)
                                                .reduceByKey(RunsTest::addRows)
                                                .keyByLong(Row::key),
                                        Row.class,
                                        RunsTest::addRows)),
        // The right side has a combiner that keeps each key's first record.
        SEMI_JOIN(
                RUN_BOUNDARIES_STEPS,
                rows -> rows.keyByLong(Row::key).semiJoin(groupRows(rows).keyByLong(Row::key))),
        TIES(
                RUN_BOUNDARIES_STEPS,
                rows ->
                        groupRows(rows)
                                .keyByLong(Row::key)
                                .topByKey(
                                        3, Comparator.comparingLong(row -> (long) row.value % 2)));

        final RunBoundaries boundaries;
        final UnaryOperator<Dataset<Row>> addOperators;

        Shuffle(RunBoundaries boundaries, UnaryOperator<Dataset<Row>> addOperators) {
            this.boundaries = boundaries;
            this.addOperators = addOperators;
        }

        Job createJob() {
            return pipeline ->
                    addOperators.apply(createRows(pipeline)).writeText("rows", Row::toString);
        }
    }

    private static Dataset<Row> createRows(Pipeline pipeline) {
        return pipeline.range(3)
                .flatMap(
                        Long.class,
                        (index, output) -> {
                            for (long number = 0; number < 25_000; number++) {
                                output.emit(3 * number + index);
                            }
                        })
                .repartition()
                .map(
                        Row.class,
                        number ->
                                new Row(
                                        number % 997,
                                        Math.pow(1.7, (double) (number % 61))
                                                / (double) (3 + number)));
    }

    /** Each new key occurs in the groups of many old ones, and so in many runs and steps. */
    private static Dataset<Row> groupRows(Dataset<Row> rows) {
        return rows.keyByLong(Row::key)
                .groupByKey(
                        Row.class,
                        (key, values, output) -> {
                            long index = key;
                            for (Row row : values) {
                                output.emit(new Row(index++ % 101, row.value));
                            }
                        });
    }

    private static Dataset<Row> sumRows(Dataset<Row> rows) {
        return rows.keyByLong(Row::key).reduceByKey(RunsTest::addRows);
    }

    private static Row addRows(Row left, Row right) {
        return new Row(left.key, left.value + right.value);
    }

    private static Result runUndivided(Job job, long combinerStep) throws Exception {
        try (LoadedJob undivided =
                new RandomRunsJob(JobLoader.loadJob(job, Map.of()), 0, combinerStep, 0)) {
            return TestJobs.runJob(undivided, TestJobs.LARGE_BUDGET);
        }
    }

    @ParameterizedTest
    @EnumSource
    void givesTheSameBytesWhereverRunsEnd(Shuffle shuffle) throws Exception {
        Result expected = runUndivided(shuffle.createJob(), COMBINER_STEP);

        for (int columnCount : new int[] {1, 2, 7}) {
            try (RandomRunsJob divided =
                    new RandomRunsJob(
                            JobLoader.loadJob(shuffle.createJob(), Map.of()),
                            (long) columnCount << 20,
                            COMBINER_STEP,
                            columnCount)) {
                Result actual =
                        TestJobs.runJob(
                                divided,
                                columnCount == 2 ? TestJobs.TINY_BUDGET : TestJobs.LARGE_BUDGET);

                assertThat(divided.hasRuns(shuffle.boundaries)).isTrue();
                assertThat(actual.getDigestsAndSizes())
                        .as("columnCount=%d", columnCount)
                        .isEqualTo(expected.getDigestsAndSizes());
            }
        }
    }

    /** Otherwise the equal bytes above would not show that the flushes are at equal positions. */
    @Test
    void roundsSumsDifferentlyWithAnotherStep() throws Exception {
        Job job = Shuffle.FLOATING_POINT_SUM.createJob();

        assertThat(runUndivided(job, COMBINER_STEP).getLines("rows"))
                .hasSize(101)
                .isNotEqualTo(runUndivided(job, 2 * COMBINER_STEP).getLines("rows"));
    }
}
