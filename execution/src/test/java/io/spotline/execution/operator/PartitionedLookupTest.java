package io.spotline.execution.operator;

import static io.spotline.execution.TestJobs.LARGE_BUDGET;
import static io.spotline.execution.TestJobs.createDataset;
import static io.spotline.execution.TestJobs.runAtBothBudgets;
import static io.spotline.execution.TestJobs.runJob;
import static io.spotline.execution.operator.OperatorFixtures.generateRows;
import static io.spotline.execution.operator.OperatorFixtures.keyRows;
import static io.spotline.execution.operator.OperatorFixtures.pickOne;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.TestJobs.Result;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.operator.OperatorFixtures.KeyKind;
import io.spotline.execution.operator.OperatorFixtures.Row;
import io.spotline.execution.plan.JobLoader;
import io.spotline.execution.task.TaskEnvironment;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.TaskSpec;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares partitioned tables with broadcast ones. */
class PartitionedLookupTest {
    private static final long FREQUENT_ROW_COUNT = 200;

    @Property(tries = 8, shrinking = ShrinkingMode.OFF)
    void joinsGiveTheSameLinesInTheSameOrder(@ForAll long seed, @ForAll KeyKind kind)
            throws Exception {
        Random random = new Random(seed);
        List<Row> leftRows = generateRows(random, pickOne(random, 0, 100, 10_000), 5000);
        List<Row> rightRows = new ArrayList<>(generateRows(random, pickOne(random, 5, 4000), 5000));
        rightRows.removeIf(row -> row.key() == 0 && row.id() > 10);

        checkBothPaths(
                pipeline -> {
                    KeyedDataset<Object, Row> left =
                            keyRows(createDataset(pipeline, Row.class, leftRows, 3), kind);
                    KeyedDataset<Object, Row> right =
                            keyRows(createDataset(pipeline, Row.class, rightRows, 2), kind)
                                    .broadcast();
                    left.join(right, String.class, (row, match) -> row.id() + "/" + match.id())
                            .sample(0.5, 1)
                            .writeTsv("inner");
                    left.leftJoin(
                                    right.orderValuesBy(Long.class, row -> -row.id()),
                                    String.class,
                                    (row, match) -> row.id() + "/" + match)
                            .writeTsv("left");
                    left.antiJoin(right).writeText("anti", Row::toString);
                });
    }

    @Test
    void chainsLookupsAfterAKeyedReaderWhenOnlySomeTablesAreLarge() throws Exception {
        Job job =
                pipeline -> {
                    KeyedDataset<Long, Long> large =
                            pipeline.range(5000).keyByLong(number -> number / 2);
                    KeyedDataset<Long, Long> small = pipeline.range(5).keyByLong(number -> number);
                    Dataset<Long> numbers = pipeline.range(4000).distinct();
                    for (KeyedDataset<Long, Long> table : List.of(large, small, large)) {
                        numbers =
                                numbers.flatMapWithLookup(
                                        table,
                                        (number, keys) -> {
                                            keys.emit(number % 3000);
                                            keys.emit(number % 7);
                                        },
                                        Long.class,
                                        (number, lookup, output) -> {
                                            output.emit(number);
                                            lookup.getAll(number % 3000)
                                                    .forEach(
                                                            row ->
                                                                    output.emit(
                                                                            row
                                                                                    + lookup.getAll(
                                                                                                    number
                                                                                                            % 7)
                                                                                            .size()));
                                        });
                    }
                    numbers.flatMapWithLookup(
                                    large,
                                    String.class,
                                    (number, lookup, output) ->
                                            output.emit(number + " " + lookup.getFirst(number)))
                            .writeTsv("numbers");
                };

        Result expected = checkBothPaths(job);

        assertThat(expected.getLines("numbers")).hasSizeGreaterThan(4000);
        assertThat(runAtBothBudgets(limitBroadcast(job, 1000)).outputs())
                .isEqualTo(expected.outputs());
    }

    @Test
    void sendsEachRowOnceToATaskThatRequestsItRepeatedly() throws Exception {
        // Each task has more distinct keys than it remembers.
        long keyCount = 70_000;
        Job job =
                pipeline ->
                        pipeline.range(2)
                                .flatMap(
                                        Long.class,
                                        (_, output) -> {
                                            for (long number = 0; number < 2 * keyCount; number++) {
                                                output.emit(number % keyCount);
                                            }
                                        })
                                .keyByLong(number -> number)
                                .join(
                                        pipeline.range(3).keyByLong(number -> number).broadcast(),
                                        Long.class,
                                        (number, _) -> number)
                                .writeTsv("matches");

        assertThat(runJob(limitBroadcast(job, 0), LARGE_BUDGET).getLines("matches"))
                .containsExactly("0", "1", "2", "0", "1", "2", "0", "1", "2", "0", "1", "2");
    }

    @Test
    void sendsOneRowOfAKeyToASemiOrAntiJoin() throws Exception {
        Job job =
                pipeline -> {
                    KeyedDataset<Long, Long> left =
                            pipeline.range(100).keyByLong(index -> index % 2);
                    KeyedDataset<Long, Long> table = createFrequentKey(pipeline).broadcast();
                    left.semiJoin(table).writeTsv("semi");
                    left.antiJoin(table).writeTsv("anti");
                };

        assertThat(checkBothPaths(job).outputs().values()).map(List::size).containsExactly(50, 50);
        assertThat(findMaxRecordCount(job)).isLessThanOrEqualTo(FREQUENT_ROW_COUNT);
    }

    @Test
    @ExpectedToFail("One task writes all rows of a key once for each task that requests it")
    void boundsTheResponsesOfOneTaskForAFrequentKey() throws Exception {
        Job job =
                pipeline ->
                        pipeline.range(100)
                                .flatMapWithLookup(
                                        createFrequentKey(pipeline),
                                        (_, keys) -> keys.emit(0L),
                                        Long.class,
                                        (_, table, output) -> output.emit(table.getFirst(0L)))
                                .writeTsv("rows");

        assertThat(findMaxRecordCount(job)).isLessThanOrEqualTo(10 * FREQUENT_ROW_COUNT);
    }

    private static KeyedDataset<Long, Long> createFrequentKey(Pipeline pipeline) {
        return pipeline.range(FREQUENT_ROW_COUNT).keyByLong(_ -> 0);
    }

    private static long findMaxRecordCount(Job job) throws Exception {
        return runJob(limitBroadcast(job, 0), LARGE_BUDGET).partitions().stream()
                .mapToLong(PartitionInfo::getRecordCount)
                .max()
                .orElseThrow();
    }

    @Test
    void boundsTableBytesPerTaskAsTheTableGrows() throws Exception {
        Map<InputKind, Long> small = measureTableBytes(1000);
        Map<InputKind, Long> large = measureTableBytes(20_000);
        Map<InputKind, Long> tenfold = measureTableBytes(200_000);

        assertThat(small.get(InputKind.INPUT_KIND_BROADCAST)).isPositive();
        assertThat(small.get(InputKind.INPUT_KIND_ADDRESSED)).isZero();
        assertThat(large.get(InputKind.INPUT_KIND_BROADCAST)).isZero();
        assertThat(tenfold.get(InputKind.INPUT_KIND_BROADCAST)).isZero();
        assertThat(tenfold.get(InputKind.INPUT_KIND_ADDRESSED))
                .isPositive()
                .isLessThan(2 * large.get(InputKind.INPUT_KIND_ADDRESSED));
    }

    @Test
    void failsOnAnUndeclaredKeyEvenIfTheFunctionCatchesIt() {
        assertThatThrownBy(() -> runJob(createUndeclaredJob(0), LARGE_BUDGET))
                .hasMessageContaining("emitKeys does not emit");
        assertThatThrownBy(() -> runJob(limitBroadcast(createUndeclaredJob(900), 0), LARGE_BUDGET))
                .hasMessageContaining("emitKeys does not emit");
    }

    @Test
    void failsOnAKeyThatTheRepeatedOperatorsDidNotRequest() {
        for (boolean isJoin : List.of(true, false)) {
            AtomicLong callCount = new AtomicLong();
            Job job =
                    pipeline -> {
                        KeyedDataset<Long, Long> table =
                                pipeline.range(1000).keyByLong(number -> number);
                        // The stage of the requests sees the even numbers, and that of the lookup
                        // the odd ones.
                        Dataset<Long> numbers =
                                pipeline.range(1000)
                                        .filter(
                                                number ->
                                                        number % 2
                                                                == callCount.getAndIncrement()
                                                                        / 1000
                                                                        % 2);
                        Dataset<String> matches =
                                isJoin
                                        ? numbers.keyByLong(number -> number)
                                                .leftJoin(
                                                        table.broadcast(),
                                                        String.class,
                                                        (_, match) -> "" + match)
                                        : numbers.flatMapWithLookup(
                                                table,
                                                (number, keys) -> keys.emit(number),
                                                String.class,
                                                (number, lookup, output) ->
                                                        output.emit("" + lookup.getFirst(number)));
                        matches.named("annotate").writeText("matches", match -> match);
                    };

            assertThatThrownBy(() -> runJob(limitBroadcast(job, 0), LARGE_BUDGET))
                    .hasMessageContaining("did not request")
                    .isInstanceOfSatisfying(
                            TaskFailedException.class,
                            failure ->
                                    assertThat(failure.getFailure().getOperatorName())
                                            .isEqualTo("annotate"));
        }
    }

    @Test
    void refusesANegativeLimit() {
        assertThatThrownBy(() -> runJob(limitBroadcast(createUndeclaredJob(0), -1), LARGE_BUDGET))
                .hasMessageContaining("limitBytes=-1 is negative");
    }

    /** One task looks up the keys 0 to 999, and declares all but {@code undeclaredKey}. */
    private static Job createUndeclaredJob(long undeclaredKey) {
        return pipeline ->
                pipeline.range(1)
                        .flatMap(
                                Long.class,
                                (_, output) -> {
                                    for (long key = 0; key < 1000; key++) {
                                        output.emit(key);
                                    }
                                })
                        .flatMapWithLookup(
                                pipeline.range(1000).keyByLong(number -> number),
                                (key, keys) -> {
                                    if (key != undeclaredKey) {
                                        keys.emit(key);
                                    }
                                },
                                Long.class,
                                (key, lookup, output) -> {
                                    try {
                                        lookup.getAll(key).forEach(output::emit);
                                    } catch (RuntimeException _) {
                                        output.emit(-1L);
                                    }
                                })
                        .writeTsv("rows");
    }

    /** Returns the most bytes that a task reads by input kind, when each looks up 100 keys. */
    private static Map<InputKind, Long> measureTableBytes(long rowCount) throws Exception {
        Job job =
                pipeline ->
                        pipeline.range(4)
                                .flatMap(
                                        Long.class,
                                        (task, output) -> {
                                            for (long index = 0; index < 100; index++) {
                                                output.emit((task * 100 + index) * rowCount / 400);
                                            }
                                        })
                                .keyByLong(number -> number)
                                .join(
                                        createTable(pipeline, rowCount).broadcast(),
                                        Long.class,
                                        Long::sum)
                                .writeTsv("sums");
        Map<InputKind, Long> maxBytes = new ConcurrentHashMap<>();
        try (LoadedJob loaded = JobLoader.loadJob(limitBroadcast(job, 10_000), Map.of())) {
            Object observed =
                    Proxy.newProxyInstance(
                            LoadedJob.class.getClassLoader(),
                            new Class<?>[] {LoadedJob.class},
                            (_, method, arguments) -> {
                                if (method.getName().equals("runTask")) {
                                    Stage stage =
                                            loaded.getStageGraph()
                                                    .getStages(
                                                            ((TaskSpec) arguments[0])
                                                                    .getKey()
                                                                    .getStageIndex());
                                    for (int index = 0; index < stage.getInputsCount(); index++) {
                                        long byteCount =
                                                ((TaskEnvironment) arguments[1])
                                                        .getInputSegments(index).stream()
                                                                .mapToLong(MemorySegment::byteSize)
                                                                .sum();
                                        maxBytes.merge(
                                                stage.getInputs(index).getKind(),
                                                byteCount,
                                                Math::max);
                                    }
                                }
                                return method.invoke(loaded, arguments);
                            });
            assertThat(runJob((LoadedJob) observed, LARGE_BUDGET).getLines("sums")).hasSize(400);
        }
        return maxBytes;
    }

    private static KeyedDataset<Long, Long> createTable(Pipeline pipeline, long rowCount) {
        return pipeline.range(rowCount).keyByLong(number -> number);
    }

    /** Returns the result with broadcast tables. */
    private static Result checkBothPaths(Job job) throws Exception {
        Result expected = runJob(job, LARGE_BUDGET);
        Result actual = runAtBothBudgets(limitBroadcast(job, 0));
        assertThat(actual.partitions()).hasSizeGreaterThan(expected.partitions().size());
        assertThat(actual.getDigestsAndSizes()).containsSubsequence(expected.getDigestsAndSizes());
        assertThat(actual.outputs()).isEqualTo(expected.outputs());
        return expected;
    }

    private static Job limitBroadcast(Job job, long limitBytes) {
        return pipeline -> {
            pipeline.setBroadcastLimit(limitBytes);
            job.define(pipeline);
        };
    }
}
