package io.spotline.execution.division;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Job;
import io.spotline.api.PartitionProcessor;
import io.spotline.execution.JobJars;
import io.spotline.execution.JobLoader;
import io.spotline.execution.LoadedJob;
import io.spotline.execution.RandomlyDividedJob;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.TestJobs;
import io.spotline.protocol.message.FailureKind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The sink formats records that pass through pieces, and must not notice their encoding. */
class PieceCodecTest {
    private static final int ROW_COUNT = 1000;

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
    @ValueSource(strings = {"operator", "map", "captured"})
    void keepsTheIdentityOfARecord(String comparison, @TempDir Path directory) throws Exception {
        try (LoadedJob job = loadIdentityJob(comparison, directory)) {
            assertThat(TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("rows"))
                    .containsOnly("true");
            assertIndivisible(() -> runDivided(job), "compares references");
        }
    }

    @Test
    @ExpectedToFail(
            value = "Only the job's own bytecode is searched for reference comparisons",
            withExceptions = AssertionError.class)
    void keepsTheIdentityOfARecordThatALibraryCompares(@TempDir Path directory) throws Exception {
        assertThat(runDivided(loadIdentityJob("library", directory))).containsOnly("true");
    }

    @Test
    void dividesAFunctionThatComparesEnums(@TempDir Path directory) throws Exception {
        assertThat(runDivided(loadIdentityJob("enum", directory))).containsOnly("true");
    }

    private static LoadedJob loadIdentityJob(String comparison, Path directory) throws Exception {
        Path jar = JobJars.createJar(directory, IdentityJob.class);
        return JobLoader.loadSubmittedJob(
                jar,
                JobJars.createJobStart(jar, IdentityJob.class, Map.of("comparison", comparison)));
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
        return pipeline ->
                pipeline.range(1)
                        .mapPartitions(
                                Long.class,
                                _ ->
                                        (PartitionProcessor<Long, Long>)
                                                (_, output) ->
                                                        LongStream.range(0, ROW_COUNT)
                                                                .forEach(output::emit))
                        .map(type, createRow::apply)
                        .writeText("rows", formatRow);
    }

    private static List<String> runDivided(Job job) throws Exception {
        return runDivided(JobLoader.loadJob(job, Map.of()));
    }

    private static List<String> runDivided(LoadedJob job) throws Exception {
        try (RandomlyDividedJob divided = new RandomlyDividedJob(job, 1)) {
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
