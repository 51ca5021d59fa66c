package io.spotline.execution.operator;

import static io.spotline.execution.TestJobs.LARGE_BUDGET;
import static io.spotline.execution.TestJobs.createDataset;
import static io.spotline.execution.TestJobs.runAtBothBudgets;
import static io.spotline.execution.TestJobs.runJob;
import static io.spotline.execution.operator.OperatorFixtures.generateRows;
import static io.spotline.execution.operator.OperatorFixtures.keyRows;
import static io.spotline.execution.operator.OperatorFixtures.listIds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;
import io.spotline.execution.RandomRunsJob;
import io.spotline.execution.RandomlyDividedJob;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.TestJobs.Result;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.operator.OperatorFixtures.KeyKind;
import io.spotline.execution.operator.OperatorFixtures.Row;
import io.spotline.execution.plan.JobLoader;
import io.spotline.protocol.message.Stage;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares jobs that reuse a partitioning or an order with the same jobs that do not. */
class KeyReuseTest {
    private static final List<Row> ROWS = generateRows(new Random(1), 6000, 1500);
    private static final List<Row> OTHER_ROWS = generateRows(new Random(2), 900, 3000);

    private static Dataset<Row> createRows(Pipeline pipeline) {
        return createDataset(pipeline, Row.class, ROWS, 3);
    }

    private static List<Stage> planStages(Job job) throws Exception {
        try (LoadedJob loadedJob = JobLoader.loadJob(job, Map.of())) {
            return loadedJob.getStageGraph().getStagesList();
        }
    }

    private static Dataset<Row> keepFirstRows(KeyedDataset<Object, Row> rows) {
        return rows.reduceByKey((first, _) -> first);
    }

    /** Every kind of keyed operator produces and consumes unchanged keys, on both sides. */
    private static Job createTreeJob(KeyKind kind, boolean declaresKeys) {
        Function<Dataset<Row>, KeyedDataset<Object, Row>> rekey =
                rows ->
                        declaresKeys
                                ? keyRows(rows, kind).withUnchangedKeys()
                                : keyRows(rows, kind);
        return pipeline -> {
            Dataset<Row> grouped =
                    keyRows(createRows(pipeline), kind)
                            .groupByKey(Row.class, (_, rows, output) -> rows.forEach(output::emit))
                            .filter(row -> row.key() % 3 != 1);
            Dataset<Row> others = createDataset(pipeline, Row.class, OTHER_ROWS, 2);
            Dataset<Row> joined =
                    rekey.apply(grouped)
                            .leftJoin(
                                    rekey.apply(keepFirstRows(keyRows(others, kind))),
                                    Row.class,
                                    (row, match) ->
                                            new Row(
                                                    match == null ? row.id() : -row.id(),
                                                    row.key(),
                                                    row.rank(),
                                                    row.text()));
            Dataset<Row> firstRows =
                    keepFirstRows(
                                    rekey.apply(
                                            keyRows(createRows(pipeline), kind)
                                                    .antiJoin(keyRows(others, kind))))
                            .flatMap(
                                    Row.class,
                                    (row, output) -> {
                                        for (int count = 0; count < row.rank(); count++) {
                                            output.emit(row);
                                        }
                                    });
            rekey.apply(joined)
                    .orderValuesBy(Integer.class, Row::rank)
                    .coGroup(
                            rekey.apply(firstRows),
                            String.class,
                            (_, left, right, output) -> output.emit(listIds(left) + listIds(right)))
                    .writeTsv("result");
        };
    }

    @ParameterizedTest
    @EnumSource
    void omitsTheShufflesOfUnchangedKeys(KeyKind kind) throws Exception {
        Result result = runAtBothBudgets(createTreeJob(kind, true));

        assertThat(result.getLines("result"))
                .isEqualTo(runJob(createTreeJob(kind, false), LARGE_BUDGET).getLines("result"))
                .hasSizeGreaterThan(1000);
        assertThat(result.getSpilledBytes()).isPositive();
        assertThat(planStages(createTreeJob(kind, true)))
                .hasSize(planStages(createTreeJob(kind, false)).size() - 5);
    }

    @Test
    void callsAnEarlierOperatorOncePerKeyWhereverRunsEnd() throws Exception {
        AtomicInteger callCount = new AtomicInteger();
        Job job =
                pipeline ->
                        createRows(pipeline)
                                .keyByLong(Row::key)
                                .countByKey(
                                        Long.class,
                                        (key, _) -> {
                                            callCount.incrementAndGet();
                                            return key;
                                        })
                                .filter(key -> key % 5 == 0)
                                .keyByLong(key -> key)
                                .withUnchangedKeys()
                                .groupByKey(Long.class, (key, _, output) -> output.emit(key))
                                .keyByLong(key -> key % 7)
                                .getValues()
                                .writeTsv("result");
        List<String> expected = runJob(job, LARGE_BUDGET).getLines("result");
        int keyCount = callCount.getAndSet(0);

        try (LoadedJob divided = new RandomlyDividedJob(JobLoader.loadJob(job, Map.of()), 3)) {
            assertThat(runJob(divided, LARGE_BUDGET).getLines("result")).isEqualTo(expected);
        }
        assertThat(callCount).hasValue(keyCount);
        try (LoadedJob runs = new RandomRunsJob(JobLoader.loadJob(job, Map.of()), 1, 1L << 27, 2)) {
            assertThat(runJob(runs, LARGE_BUDGET).getLines("result")).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @EnumSource
    void failsForARecordWithAnotherKey(KeyKind kind) {
        Job job =
                pipeline ->
                        keepFirstRows(
                                        keyRows(
                                                        keepFirstRows(
                                                                        keyRows(
                                                                                createRows(
                                                                                        pipeline),
                                                                                kind))
                                                                .map(
                                                                        Row.class,
                                                                        KeyReuseTest::changeKey),
                                                        kind)
                                                .withUnchangedKeys())
                                .writeTsv("result");

        assertThatThrownBy(() -> runJob(job, LARGE_BUDGET))
                .isInstanceOf(TaskFailedException.class)
                .hasMessageContaining("remove withUnchangedKeys()");
    }

    private static Row changeKey(Row row) {
        return row.key() == 0 ? new Row(row.id(), 1, row.rank(), row.text()) : row;
    }

    @Test
    void shufflesWhereOperatorsCannotShareAStage() throws Exception {
        Job job =
                pipeline -> {
                    Dataset<Long> shared = pipeline.range(10).distinct();
                    shared.writeTsv("shared");
                    Map.of(
                                    "source", pipeline.range(10),
                                    "consumers", shared,
                                    "stateful", pipeline.range(10).distinct().sample(1, 1),
                                    "type",
                                            pipeline.range(10)
                                                    .map(String.class, Object::toString)
                                                    .distinct()
                                                    .map(Long.class, Long::valueOf))
                            .forEach(
                                    (name, numbers) ->
                                            numbers.keyByLong(number -> number % 2)
                                                    .withUnchangedKeys()
                                                    .countByKey(Long.class, (_, count) -> count)
                                                    .writeTsv(name));
                };

        Result result = runJob(job, LARGE_BUDGET);

        for (String name : List.of("source", "consumers", "stateful", "type")) {
            assertThat(result.getLines(name)).as(name).containsExactly("5", "5");
        }
    }

    @Test
    void startsANewStageInALongChain() throws Exception {
        Job job =
                pipeline -> {
                    Dataset<Long> numbers = pipeline.range(100);
                    for (int round = 0; round < 80; round++) {
                        numbers =
                                numbers.keyByLong(number -> number % 100)
                                        .withUnchangedKeys()
                                        .reduceByKey(Math::max)
                                        .map(Long.class, number -> number + 100);
                    }
                    numbers.filter(number -> number / 100 == 80).writeTsv("result");
                };

        assertThat(runAtBothBudgets(job).getLines("result")).hasSize(100);
        assertThat(planStages(job)).hasSize(11);
    }

    private static Job createRepeatedJob(KeyKind kind, int consumerCount) {
        return pipeline -> {
            KeyedDataset<Object, Row> rows =
                    keyRows(createRows(pipeline), kind).orderValuesBy(Integer.class, Row::rank);
            for (int index = 0; index < consumerCount; index++) {
                rows.coGroup(
                                keyRows(createDataset(pipeline, Row.class, OTHER_ROWS, 2), kind),
                                String.class,
                                (_, left, right, output) ->
                                        output.emit(listIds(left) + listIds(right)))
                        .writeTsv("result" + index);
            }
        };
    }

    @ParameterizedTest
    @EnumSource
    void sortsAShuffleOnceForManyConsumers(KeyKind kind) throws Exception {
        Result result = runAtBothBudgets(createRepeatedJob(kind, 4));

        assertThat(result.getLines("result3"))
                .isEqualTo(runJob(createRepeatedJob(kind, 1), LARGE_BUDGET).getLines("result0"));
        assertThat(planStages(createRepeatedJob(kind, 3)))
                .noneMatch(stage -> stage.getName().endsWith("(sorted)"));
        List<Stage> stages = planStages(createRepeatedJob(kind, 4));
        assertThat(stages)
                .filteredOn(stage -> stage.getName().startsWith("write"))
                .map(stage -> stages.get(stage.getInputs(0).getStageIndex()).getName())
                .hasSize(4)
                .allMatch(name -> name.endsWith("(sorted)"));
    }
}
