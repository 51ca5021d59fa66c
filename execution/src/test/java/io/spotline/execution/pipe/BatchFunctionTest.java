package io.spotline.execution.pipe;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.ColumnName;
import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.Decimal;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.api.PythonFunction;
import io.spotline.execution.RandomlyDividedJob;
import io.spotline.execution.TestJobs;
import io.spotline.execution.plan.JobLoader;
import io.spotline.testsupport.TestPython;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIfEnvironmentVariable(named = TestPython.VARIABLE_NAME, matches = ".+")
class BatchFunctionTest {
    enum Strand {
        FORWARD,
        REVERSE
    }

    record Hit(int start, String name, List<Double> scores) {}

    record Row(
            boolean flag,
            byte tiny,
            short small,
            Integer number,
            long id,
            float ratio,
            Double score,
            @ColumnName("the text") String text,
            Strand strand,
            LocalDate day,
            Instant time,
            @Decimal(precision = 38, scale = 2) BigDecimal price,
            Boolean optionalFlag,
            Hit hit,
            List<Hit> hits) {}

    record Buffers(byte[] bytes, int[] numbers) {
        @Override
        public String toString() {
            return Arrays.toString(bytes) + Arrays.toString(numbers);
        }
    }

    @TempDir Path directory;

    private static Row createRow(long id) {
        Hit hit = new Hit((int) id, id % 5 == 0 ? null : "h" + id, Arrays.asList(0.5, null));
        return id % 3 == 0
                ? new Row(
                        false, (byte) 0, (short) 0, null, id, 0, null, null, null, null, null, null,
                        null, null, null)
                : new Row(
                        id % 2 == 0,
                        (byte) id,
                        (short) -id,
                        (int) id,
                        id,
                        id / 7f,
                        id % 4 == 0 ? Double.NaN : -1.0 / id,
                        "é😀".repeat((int) id % 4),
                        Strand.values()[(int) id % 2],
                        LocalDate.ofEpochDay(id - 100),
                        Instant.ofEpochSecond(id - 100, 1000 * id),
                        BigDecimal.valueOf(id - 100).pow((int) id % 7 + 1).setScale(2),
                        id % 2 == 0,
                        hit,
                        id % 2 == 0 ? List.of() : Arrays.asList(hit, null));
    }

    @Test
    void keepsEachValueOfEachType() throws Exception {
        // The slice has an offset, and the result has several messages.
        PythonFunction function =
                createFunction(
                        """
                        def run(batch):
                            batch.validate(full=True)
                            return [batch.slice(0, 3), batch.slice(3)]
                        """);

        assertThat(
                        runJob(
                                pipeline ->
                                        createNumbers(pipeline, 30_000)
                                                .map(Row.class, BatchFunctionTest::createRow)
                                                .mapBatches(Row.class, function)
                                                .writeText("lines", Row::toString)))
                .isEqualTo(LongStream.range(0, 30_000).mapToObj(id -> "" + createRow(id)).toList());
    }

    @Test
    void presentsValuesAsArrowTypes() throws Exception {
        PythonFunction function =
                createFunction("def run(batch): return {'value': [str(batch.to_pylist()[1])]}");

        assertThat(
                        runJob(
                                pipeline ->
                                        createNumbers(pipeline, 2)
                                                .map(Row.class, BatchFunctionTest::createRow)
                                                .mapBatches(String.class, function)
                                                .writeText("lines", line -> line)))
                .singleElement()
                .asString()
                .contains(
                        "'flag': False, 'tiny': 1, 'small': -1, 'number': 1, 'id': 1",
                        "'score': -1.0, 'the text': 'é😀', 'strand': 'REVERSE'",
                        "datetime.date(1969, 9, 24)",
                        "datetime.datetime(1969, 12, 31, 23, 58, 21, 1, tzinfo=",
                        "Decimal('9801.00')",
                        "'hits': [{'start': 1, 'name': 'h1', 'scores': [0.5, None]}, None]");
    }

    @Test
    void convertsResultsWithoutLoss() throws Exception {
        PythonFunction function =
                createFunction(
                        """
                        def run(batch):
                            yield {'numbers': [[1, 2], []], 'bytes': pa.array([b'a', None], pa.large_binary())}
                            yield {'numbers': [], 'bytes': []}
                            yield {'numbers': [None], 'bytes': pa.array([b'b']).dictionary_encode()}
                        """);

        assertThat(
                        runJob(
                                pipeline ->
                                        pipeline.range(1)
                                                .mapBatches(Buffers.class, function)
                                                .mapBatches(
                                                        Buffers.class,
                                                        PythonFunction.create(
                                                                "copy:copy",
                                                                function.interpreter()))
                                                .writeText("lines", Buffers::toString)))
                .containsExactly("[97][1, 2]", "null[]", "[98]null");
    }

    @Test
    void endsBatchesAtRowCountOrBytes() throws Exception {
        String code = "def run(batch): return {'value': [len(batch)]}";

        assertThat(mapNumbers(10, createFunction(code).withBatchRows(4)))
                .containsExactly("4", "4", "2");
        assertThat(mapNumbers(10, createFunction(code, python -> python.withBatchBytes(41))))
                .containsExactly("6", "4");
        assertThat(mapNumbers(0, PythonFunction.create("a:b", Command.create("false")))).isEmpty();
    }

    @Test
    void startsEachBatchFromTheSameState() throws Exception {
        PythonFunction function =
                createFunction(
                        """
                        class run:
                            def __init__(self):
                                self.count = 0
                                self.file = open('function.py', 'rb', buffering=0)

                            def __call__(self, batch):
                                self.count += 1
                                has_file = os.path.exists('state')
                                if batch[0][0].as_py() == 2:
                                    open('state', 'w').close()
                                return {'value': [self.count * 100 + has_file * 10 + len(self.file.read(1)) * self.file.tell()]}
                        """);

        assertThat(mapNumbers(5, function.withBatchRows(1))).hasSize(5).containsOnly("101");
    }

    @Test
    void runsAFunctionThatNeedsItsThreads() throws Exception {
        PythonFunction function =
                createFunction(
                        """
                        import concurrent.futures, itertools
                        pool, counter = concurrent.futures.ThreadPoolExecutor(1), itertools.count()
                        pool.submit(next, counter).result()
                        def run(batch): return {'value': [pool.submit(next, counter).result(60)]}
                        """);

        assertThat(mapNumbers(3, function.withBatchRows(1))).containsExactly("1", "1", "1");
    }

    @Test
    void endsABatchOfSeveralMessagesAtItsLimit() throws Exception {
        // 32,768 longs fill a message.
        PythonFunction function = createFunction("def run(batch): return {'value': [len(batch)]}");

        assertThat(mapNumbers(70_000 + 32_768, function.withBatchRows(70_000)))
                .containsExactly("70000", "32768");
        assertThat(mapNumbers(2_100_000, function)).containsExactly("2097152", "2848");
    }

    @Test
    void sharesAnInterpreterAmongTasks() throws Exception {
        PythonFunction function =
                createFunction("def run(batch): return {'value': [os.getppid()]}");

        List<String> pids =
                runJob(
                        pipeline ->
                                pipeline.range(16)
                                        .mapBatches(Long.class, function)
                                        .writeText("lines", String::valueOf));

        assertThat(pids).hasSize(16);
        assertThat(pids.stream().distinct().count()).isLessThan(16);
        waitUntil(
                "the interpreters have exited",
                () -> pids.stream().noneMatch(pid -> Files.exists(Path.of("/proc", pid, "cwd"))));
    }

    @Test
    void givesEqualRandomNumbersAndHashesToEveryDivision() throws Exception {
        PythonFunction function =
                createFunction(
                                """
                                def run(batch):
                                    import random
                                    import numpy
                                    return {'value': [f"{random.random()} {numpy.random.rand()} {hash('a')}"]}
                                """)
                        .withBatchRows(10);
        Job job =
                pipeline ->
                        createNumbers(pipeline, 200)
                                .map(Long.class, _ -> 0L)
                                .mapBatches(String.class, function)
                                .writeText("lines", line -> line);

        List<String> expected = runJob(job);

        assertThat(expected).hasSize(20).doesNotHaveDuplicates();
        try (RandomlyDividedJob divided =
                new RandomlyDividedJob(JobLoader.loadJob(job, Map.of()), 1)) {
            assertThat(TestJobs.runJob(divided, TestJobs.LARGE_BUDGET).getLines("lines"))
                    .isEqualTo(expected);
        }
    }

    @Test
    void showsTheTraceback() {
        assertThatThrownBy(
                        () ->
                                mapNumbers(
                                        1,
                                        createFunction(
                                                "def divide(): return 1 / 0\ndef run(batch): return divide()")))
                .hasMessageContainingAll(
                        "Traceback (most recent call last)",
                        "line 4, in run",
                        "line 3, in divide",
                        "ZeroDivisionError")
                .hasMessageNotContaining("in run_batch");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            textBlock =
                    """
                    return {'other': [1]}               | returned the schema (other: int64), expected (value: int64)
                    return {'value': [1], 'other': [1]} | (value: int64, other: int64), expected (value: int64)
                    return {'value': [1.5]}             | column "value" differs
                    return {'value': ['1']}             | column "value" differs
                    return {'value': [None]}            | has a null in column "value"
                    return {'value': pa.array([2**63], pa.uint64())} | does not fit int64
                    return None                         | returned a value of type NoneType
                    return batch[0]                     | returned a value of type Int64Scalar
                    import absent_module                | lacks the module absent_module
                    os._exit(0)                         | ended its process instead of returning
                    raise SystemExit(0)                 | SystemExit
                    os.kill(os.getpid(), 11)            | killed by SIGSEGV
                    os.kill(os.getppid(), 9)            | exited with status 137
                    yield batch; os.abort()             | killed by SIGABRT
                    """)
    void namesTheCauseOfAFailure(String body, String expectedMessage) {
        assertThatThrownBy(() -> mapNumbers(1, createFunction("def run(batch): " + body)))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void refusesAFunctionOfAnotherPythonVersion() {
        PythonFunction function =
                PythonFunction.create("cloudpickle/3.1/AAAA", Command.create(TestPython.getPath()));

        assertThatThrownBy(() -> mapNumbers(1, function))
                .hasMessageContainingAll("serialized by Python 3.1,", "on the worker is Python 3.");
    }

    @ParameterizedTest
    @ValueSource(strings = {"absent-python", "true", "false"})
    void failsForAProgramThatIsNoInterpreter(String program) {
        assertThatThrownBy(
                        () -> mapNumbers(1, PythonFunction.create("a:b", Command.create(program))))
                .hasMessageContaining("[" + program);
    }

    @Test
    void killsAHangingBatchAfterItsTimeout() throws Exception {
        PythonFunction function =
                createFunction(
                        "import time\ndef run(batch): time.sleep(3600)",
                        python -> python.withTimeout(Duration.ofSeconds(2)));

        assertThatThrownBy(() -> mapNumbers(1, function))
                .hasMessageContaining("was killed after its timeout of 2.0 s");
    }

    @Test
    void rejectsABatchThatAnotherProcessHasInterrupted() throws Exception {
        Path pidFile = directory.resolve("pid");
        PythonFunction function =
                createFunction(
                        """
                        import pathlib, signal, time
                        def run(batch):
                            signals = []
                            signal.signal(signal.SIGTERM, lambda number, _: signals.append(number))
                            pathlib.Path("%s").write_text(str(os.getpid()))
                            while not signals:
                                time.sleep(0.05)
                            return batch.slice(0, 1)
                        """
                                .formatted(pidFile));
        Process signaller = CommandIsolationTest.startSignaller(pidFile, "TERM");
        try {
            assertThatThrownBy(() -> mapNumbers(2, function))
                    .hasMessageContaining("interrupted by signal 15");
        } finally {
            signaller.destroy();
        }
    }

    @Test
    void rejectsABatchWhoseSubprocessWasKilled() throws Exception {
        Path pidFile = directory.resolve("pid");
        PythonFunction function =
                createFunction(
                        """
                        def run(batch):
                            os.system("echo $$ >%s; exec sleep 60")
                            return batch
                        """
                                .formatted(pidFile));
        Process signaller = CommandIsolationTest.startSignaller(pidFile, "KILL");
        try {
            assertThatThrownBy(() -> mapNumbers(2, function))
                    .hasMessageContaining("interrupted by signal 9");
        } finally {
            signaller.destroy();
        }
    }

    private PythonFunction createFunction(String code) throws IOException {
        return createFunction(code, UnaryOperator.identity());
    }

    private PythonFunction createFunction(String code, UnaryOperator<Command> configureInterpreter)
            throws IOException {
        Path module =
                Files.writeString(
                        directory.resolve("function.py"),
                        "import os\nimport pyarrow as pa\n" + code);
        return PythonFunction.create(
                "function:run",
                configureInterpreter.apply(
                        Command.create(TestPython.getPath()).withSideFiles(module.toString())));
    }

    /** They are in one partition. */
    private static Dataset<Long> createNumbers(Pipeline pipeline, long count) {
        return pipeline.range(1)
                .flatMap(
                        Long.class,
                        (_, output) -> LongStream.range(0, count).forEach(output::emit));
    }

    private static List<String> mapNumbers(long count, PythonFunction function) throws Exception {
        return runJob(
                pipeline ->
                        createNumbers(pipeline, count)
                                .mapBatches(Long.class, function)
                                .writeText("lines", String::valueOf));
    }

    private static List<String> runJob(Job job) throws Exception {
        return TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("lines");
    }
}
