package io.spotline.execution.division;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.PartitionProcessor;
import io.spotline.api.Pipeline;
import io.spotline.execution.RandomlyDividedJob;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.TestJobs;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.plan.JobLoader;
import io.spotline.protocol.message.FailureKind;
import io.spotline.query.Row0;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The sink formats records that pass through pieces, and must not notice their encoding. */
class PieceCodecTest {
    private static final int ROW_COUNT = 1000;
    private static final Row SENTINEL =
            new Row(
                    "text",
                    1000L,
                    0.5,
                    new BigDecimal("1.50"),
                    LocalDate.EPOCH,
                    Instant.ofEpochSecond(1),
                    DayOfWeek.MONDAY,
                    new byte[] {1},
                    new Tags(List.of("a")));

    record Row(
            String text,
            Long count,
            Double score,
            BigDecimal price,
            LocalDate date,
            Instant time,
            DayOfWeek day,
            byte[] bases,
            Tags tags) {}

    record Floats(double number, float single, double[] numbers, List<Float> singles) {}

    record Tags(List<String> names) {}

    record Offset(long value) {
        Offset {
            value--;
        }
    }

    @Test
    void preservesTheBitsOfNanAndOfNegativeZero() throws Exception {
        double number = Double.longBitsToDouble(0xfff8_0000_0000_0001L);
        float single = Float.intBitsToFloat(0xffc0_0001);
        Job job =
                createJob(
                        Floats.class,
                        _ ->
                                new Floats(
                                        number,
                                        single,
                                        new double[] {number, -0.0},
                                        Arrays.asList(single, null)),
                        row ->
                                "%x %x %x %x %x %s"
                                        .formatted(
                                                Double.doubleToRawLongBits(row.number),
                                                Float.floatToRawIntBits(row.single),
                                                Double.doubleToRawLongBits(row.numbers[0]),
                                                Double.doubleToRawLongBits(row.numbers[1]),
                                                Float.floatToRawIntBits(row.singles.getFirst()),
                                                row.singles.getLast()));

        assertThat(runDivided(job))
                .hasSize(ROW_COUNT)
                .containsOnly(
                        "fff8000000000001 ffc00001 fff8000000000001 8000000000000000 ffc00001 null");
    }

    @Test
    void keepsListsModifiable() throws Exception {
        Job job =
                createJob(
                        Tags.class,
                        _ -> new Tags(new ArrayList<>(List.of("b", "a"))),
                        row -> {
                            row.names.sort(null);
                            return row.names.toString();
                        });

        assertThat(runDivided(job)).hasSize(ROW_COUNT).containsOnly("[a, b]");
    }

    @Test
    void refusesAListWithItsOwnToString() {
        assertIndivisible(
                createJob(
                        Tags.class,
                        _ ->
                                new Tags(
                                        new ArrayList<>(List.of("a", "b")) {
                                            @Override
                                            public String toString() {
                                                return String.join(";", this);
                                            }
                                        }),
                        Tags::toString),
                "overrides toString");
    }

    @Test
    void refusesAListThatAFunctionCanCastToItsClass() {
        assertIndivisible(
                createJob(
                        Tags.class,
                        _ -> new Tags(new CopyOnWriteArrayList<>(List.of("a"))),
                        row -> "" + ((CopyOnWriteArrayList<String>) row.names).addIfAbsent("a")),
                "can be cast");
    }

    @ParameterizedTest
    @MethodSource("listReferenceComparisons")
    void comparesReferencesAsAnUndividedTaskDoes(Predicate<Row> comparison) throws Exception {
        assertEqualOutput(
                createJob(Row.class, _ -> SENTINEL, row -> row.text() + comparison.test(row)));
    }

    @SuppressWarnings("ReferenceEquality")
    static Stream<Predicate<Row>> listReferenceComparisons() {
        Stream<Function<Row, Object>> getters =
                Stream.of(
                        row -> row,
                        Row::text,
                        Row::count,
                        Row::score,
                        Row::price,
                        Row::date,
                        Row::time,
                        Row::day,
                        Row::bases,
                        Row::tags,
                        row -> row.tags().names(),
                        row -> row.tags().names().getFirst());
        return Stream.concat(
                Stream.of(
                        row -> row == SENTINEL,
                        SENTINEL::equals,
                        row -> row.tags().names() instanceof ArrayList),
                getters.map(
                        getter ->
                                row ->
                                        new AtomicReference<>(getter.apply(SENTINEL))
                                                .compareAndSet(getter.apply(row), row)));
    }

    @Test
    void copiesAJobsOwnRecordInThePackageOfQueries() throws Exception {
        Row0 shared = new Row0(new long[1]);
        Job job = createJob(Row0.class, _ -> shared, row -> "" + row.values()[0]++);

        assertThat(runDivided(job)).containsOnly("0").isEqualTo(runUndivided(job));
    }

    @Test
    void deduplicatesRecordsWithArraysAsAnUndividedTaskDoes() throws Exception {
        assertEqualOutput(
                pipeline ->
                        createRows(pipeline, Row.class, _ -> SENTINEL)
                                .mapPartitions(
                                        Integer.class,
                                        _ -> {
                                            Set<Row> rows = new HashSet<>();
                                            return (PartitionProcessor<Row, Integer>)
                                                    (row, output) -> {
                                                        rows.add(row);
                                                        output.emit(rows.size());
                                                    };
                                        })
                                .writeText("rows", Object::toString));
    }

    @Test
    void undividedTaskKeepsARecordThatCopyingWouldChange() throws Exception {
        assertThat(runUndivided(createJob(Offset.class, _ -> new Offset(5), Offset::toString)))
                .containsOnly("Offset[value=4]");
        assertThat(
                        runUndivided(
                                createJob(
                                        Tags.class,
                                        _ -> new Tags(new CopyOnWriteArrayList<>()),
                                        row -> row.names.getClass().getSimpleName())))
                .containsOnly("CopyOnWriteArrayList");
    }

    @Test
    void sharesAnOversizedArrayAndRefusesItsDivision() throws Exception {
        int[] depths = new int[9 << 20];
        Job job = createJob(int[].class, _ -> depths, row -> "" + List.of(depths).contains(row));

        assertThat(runUndivided(job)).containsOnly("true");
        assertIndivisible(job, "does not copy");
    }

    @Test
    @ExpectedToFail(
            "The cut copies a shared value for each record until the CopyBudget is exhausted")
    void copiesASharedArrayAtMostOnce() throws Exception {
        byte[] contig = new byte[20_000];
        Job job = createJob(byte[].class, _ -> contig, row -> "" + System.identityHashCode(row));

        assertThat(Set.copyOf(runUndivided(job))).hasSize(1);
    }

    @Test
    void copiesASharedArrayABoundedNumberOfTimes() throws Exception {
        byte[] contig = new byte[500_000];
        Job job =
                pipeline ->
                        pipeline.range(100_000)
                                .map(byte[].class, _ -> contig)
                                .writeText(
                                        "rows",
                                        row -> List.of(contig).contains(row) ? "original" : "copy");

        assertThat(runUndivided(job).stream().filter("copy"::equals).count()).isLessThan(15_000);
    }

    @Test
    void copiesAShortSharedListABoundedNumberOfTimes() throws Exception {
        Tags tags = new Tags(Collections.nCopies(200, "gene"));
        Job job =
                pipeline ->
                        pipeline.range(1_000_000)
                                .map(Tags.class, _ -> tags)
                                .writeText(
                                        "rows",
                                        row ->
                                                row.names instanceof ArrayList
                                                        ? "copy"
                                                        : "original");

        assertThat(runUndivided(job).stream().filter("copy"::equals).count()).isLessThan(450_000);
    }

    @Test
    void refusesTheDivisionOnceAnUndividedTaskPassesOriginals() throws Exception {
        long[] depths = new long[2 << 20];
        Job job = createJob(long[].class, _ -> depths, row -> "" + List.of(depths).contains(row));

        assertThat(runUndivided(job)).startsWith("false").endsWith("true");
        assertIndivisible(job, "repeat large values");
    }

    @Test
    void copiesALargeSharedArrayInDividedAndUndividedTasks() throws Exception {
        byte[] contig = new byte[2 << 20];
        Job job =
                createJob(
                        byte[].class,
                        index -> index % 100 == 0 ? contig : new byte[1],
                        row -> "" + List.of(contig).contains(row));

        assertThat(runDivided(job)).containsOnly("false").isEqualTo(runUndivided(job));
    }

    @Test
    void dividesAStageWithOneLargeRecord() throws Exception {
        assertEqualOutput(
                createJob(
                        byte[].class,
                        index -> new byte[index == ROW_COUNT - 1 ? 2 << 20 : 1],
                        row -> "" + row.length));
    }

    private static void assertEqualOutput(Job job) throws Exception {
        assertThat(runDivided(job)).hasSize(ROW_COUNT).isEqualTo(runUndivided(job));
    }

    private static List<String> runUndivided(Job job) throws Exception {
        try (LoadedJob loaded = JobLoader.loadJob(job, Map.of())) {
            return TestJobs.runJob(loaded, TestJobs.LARGE_BUDGET).getLines("rows");
        }
    }

    @Test
    void dividesRecordsWithUnmodifiableLists() throws Exception {
        Job job = createJob(Tags.class, _ -> new Tags(List.of("a")), row -> row.names.toString());

        assertThat(runDivided(job)).hasSize(ROW_COUNT).containsOnly("[a]");
    }

    @Test
    void refusesARecordWhoseConstructorChangesItsComponents() {
        assertIndivisible(
                createJob(Offset.class, Offset::new, Offset::toString), "changes the components");
    }

    private static <T> Job createJob(
            Class<T> type, LongFunction<T> createRow, Function<T, String> formatRow) {
        return pipeline -> createRows(pipeline, type, createRow).writeText("rows", formatRow);
    }

    private static <T> Dataset<T> createRows(
            Pipeline pipeline, Class<T> type, LongFunction<T> createRow) {
        return pipeline.range(1)
                .mapPartitions(
                        Long.class,
                        _ ->
                                (PartitionProcessor<Long, Long>)
                                        (_, output) ->
                                                LongStream.range(0, ROW_COUNT)
                                                        .forEach(output::emit))
                .map(type, createRow::apply);
    }

    private static List<String> runDivided(Job job) throws Exception {
        try (RandomlyDividedJob divided =
                new RandomlyDividedJob(JobLoader.loadJob(job, Map.of()), 1)) {
            List<String> lines = TestJobs.runJob(divided, TestJobs.LARGE_BUDGET).getLines("rows");
            assertThat(divided.getPieceCount()).isPositive();
            return lines;
        }
    }

    private static void assertIndivisible(Job job, String expectedReason) {
        assertIndivisible(() -> runDivided(job), expectedReason);
    }

    private static void assertIndivisible(ThrowingCallable run, String expectedReason) {
        assertThatThrownBy(run)
                .hasMessageContaining(expectedReason)
                .isInstanceOfSatisfying(
                        TaskFailedException.class,
                        failure ->
                                assertThat(failure.getKind())
                                        .isEqualTo(FailureKind.FAILURE_KIND_INDIVISIBLE));
    }
}
