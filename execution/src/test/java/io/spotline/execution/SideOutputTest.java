package io.spotline.execution;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Command;
import io.spotline.api.Counter;
import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.Job;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.PartitionProcessor;
import io.spotline.api.Pipeline;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.plan.JobLoader;
import io.spotline.protocol.SideOutputs;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.SideOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SideOutputTest {
    private static final int ROW_COUNT = 6000;
    private static final int KEY_COUNT = 500;

    record Row(long key, String text) {}

    record Blob(byte[] bytes, int[] numbers, List<String> names) {}

    @TempDir Path directory;

    private static Map<String, Long> sumCounters(TestJobs.Result result) {
        return SideOutputs.sumParts(
                        result.partitions().stream().map(PartitionInfo::getSideOutput).toList())
                .getCountersMap();
    }

    private static TestJobs.Result runJob(Job job) throws Exception {
        return TestJobs.runJob(job, TestJobs.LARGE_BUDGET);
    }

    private static TestJobs.Result runDividedJob(Job job, long seed) throws Exception {
        try (LoadedJob divided =
                new RandomRunsJob(JobLoader.loadJob(job, Map.of()), seed, 1L << 27, 2)) {
            return TestJobs.runJob(divided, TestJobs.TINY_BUDGET);
        }
    }

    private static Dataset<Row> createRows(Pipeline pipeline) {
        return TestJobs.createDataset(
                        pipeline,
                        Row.class,
                        LongStream.range(0, ROW_COUNT)
                                .mapToObj(number -> new Row(number % KEY_COUNT, "row" + number))
                                .toList(),
                        3)
                .repartition();
    }

    private static <T> Dataset<T> countRecords(Pipeline pipeline, Dataset<T> records, String name) {
        Counter counter = pipeline.getCounter(name);
        return records.filter(
                _ -> {
                    counter.increment();
                    return true;
                });
    }

    private static Dataset<Row> countPerPartition(
            Pipeline pipeline, Dataset<Row> rows, String name) {
        Counter counter = pipeline.getCounter(name);
        Counter balance = pipeline.getCounter("balance");
        return rows.mapPartitions(
                Row.class,
                _ -> {
                    balance.increment();
                    return new PartitionProcessor<>() {
                        @Override
                        public void process(Row row, Emitter<Row> output) {
                            counter.increment();
                            output.emit(row);
                            counter.increment();
                        }

                        @Override
                        public void finish(Emitter<Row> output) {
                            balance.add(-1);
                        }
                    };
                });
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void countsEachRecordOnceInEveryPartOfDividedTasks(long seed) throws Exception {
        Job job =
                pipeline -> {
                    Counter groups = pipeline.getCounter("groups");
                    Counter merges = pipeline.getCounter("merges");
                    Dataset<Row> rows =
                            countPerPartition(pipeline, createRows(pipeline), "before gate");
                    rows =
                            countPerPartition(
                                            pipeline,
                                            countRecords(pipeline, rows, "shared"),
                                            "behind cut")
                                    .repartition();
                    rows =
                            countRecords(pipeline, rows, "before pipe")
                                    .pipe(
                                            Command.create("cat").withBatchBytes(8000),
                                            row -> row.key() + "")
                                    .map(Row.class, line -> new Row(Long.parseLong(line), ""));
                    rows =
                            countRecords(pipeline, rows, "before runs")
                                    .keyByLong(Row::key)
                                    .<Row>groupByKey(
                                            Row.class,
                                            (_, values, output) -> {
                                                groups.increment();
                                                values.forEach(output::emit);
                                            });
                    rows.keyByLong(Row::key)
                            .reduceByKey(
                                    (first, _) -> {
                                        merges.increment();
                                        return first;
                                    })
                            .writeTsv("rows");
                };

        assertThat(sumCounters(runDividedJob(job, seed)))
                .isEqualTo(
                        Map.of(
                                "before gate",
                                2L * ROW_COUNT,
                                "shared",
                                (long) ROW_COUNT,
                                "behind cut",
                                2L * ROW_COUNT,
                                "before pipe",
                                (long) ROW_COUNT,
                                "before runs",
                                (long) ROW_COUNT,
                                "groups",
                                (long) KEY_COUNT,
                                "merges",
                                (long) ROW_COUNT - KEY_COUNT));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1 << 20})
    void ignoresTheRepetitionForAPartitionedLookup(long broadcastLimitBytes) throws Exception {
        Job job =
                pipeline -> {
                    pipeline.allowBadRecords(1, "rejects");
                    pipeline.setBroadcastLimit(broadcastLimitBytes);
                    countRecords(pipeline, createRows(pipeline), "rows")
                            .map(Row.class, row -> rejectIf(row.text().equals("row7"), row))
                            .keyByLong(Row::key)
                            .semiJoin(createRows(pipeline).keyByLong(Row::key).broadcast())
                            .writeTsv("rows");
                };

        TestJobs.Result result = runJob(job);

        assertThat(sumCounters(result)).isEqualTo(Map.of("rows", (long) ROW_COUNT));
        assertThat(result.getLines("rejects")).hasSize(1);
    }

    @Test
    void skipsARecordThatMapWithIndexRejects() throws Exception {
        Job job =
                pipeline -> {
                    pipeline.allowBadRecords(1, "rejects");
                    createRows(pipeline)
                            .mapWithIndex(
                                    Row.class, (_, row) -> rejectIf(row.text().equals("row7"), row))
                            .writeText("rows", Row::text);
                };

        TestJobs.Result result = runJob(job);

        assertThat(result.getLines("rows")).hasSize(ROW_COUNT - 1).doesNotContain("row7");
        assertThat(result.getLines("rejects")).hasSize(1);
    }

    @Test
    void countsBehindAFunctionWhoseThreadsEmit() throws Exception {
        Job job =
                pipeline ->
                        countRecords(
                                        pipeline,
                                        pipeline.range(2)
                                                .<Long>flatMap(
                                                        Long.class,
                                                        (_, output) ->
                                                                LongStream.range(0, ROW_COUNT)
                                                                        .parallel()
                                                                        .forEach(output::emit)),
                                        "numbers")
                                .writeText("numbers", String::valueOf);

        assertThat(sumCounters(runJob(job))).isEqualTo(Map.of("numbers", 2L * ROW_COUNT));
    }

    @Test
    void refusesCountsThatWouldDependOnTheEngine() {
        List<BiFunction<Dataset<Row>, Function<Row, Long>, Dataset<?>>> uses =
                List.of(
                        (rows, count) -> rows.sortBy(Long.class, count),
                        (rows, count) -> rows.sortByLong(count::apply),
                        (rows, count) ->
                                rows.keyByLong(Row::key).topByKey(2, Comparator.comparing(count)),
                        (rows, count) ->
                                rows.keyByLong(Row::key)
                                        .semiJoin(rows.keyBy(Long.class, count).broadcast()),
                        (rows, count) ->
                                rows.flatMapWithLookup(
                                        rows.keyByLong(Row::key),
                                        (row, keys) -> keys.emit(count.apply(row)),
                                        Row.class,
                                        (row, table, _) -> table.getAll(row.key())),
                        (rows, count) ->
                                rows.map(
                                        Long.class,
                                        row ->
                                                CompletableFuture.supplyAsync(
                                                                () -> count.apply(row),
                                                                Thread::startVirtualThread)
                                                        .join()));
        for (var use : uses) {
            Job job =
                    pipeline -> {
                        Counter counter = pipeline.getCounter("calls");
                        use.apply(
                                        createRows(pipeline),
                                        row -> {
                                            counter.increment();
                                            return row.key();
                                        })
                                .writeText("rows", String::valueOf);
                    };
            assertThatThrownBy(() -> runJob(job))
                    .hasMessageContaining("The counter \"calls\" cannot count each record once");
        }
    }

    @Test
    void refusesCountsInAFunctionThatFindsHeaders() {
        Job job =
                pipeline -> {
                    Counter counter = pipeline.getCounter("calls");
                    createRows(pipeline)
                            .toFile("rows")
                            .withHeaders(
                                    _ -> {
                                        counter.increment();
                                        return null;
                                    })
                            .writeText(Row::text);
                };

        assertThatThrownBy(() -> runJob(job))
                .hasMessageContaining("The counter \"calls\" cannot count each record once");
    }

    @Test
    void countsOnceInTheFunctionsAfterWithHeaders() throws Exception {
        Job job =
                pipeline -> {
                    Counter counter = pipeline.getCounter("calls");
                    createRows(pipeline)
                            .toFile("rows")
                            .withHeaders(_ -> null)
                            .map(
                                    String.class,
                                    row -> {
                                        counter.increment();
                                        return row.text();
                                    })
                            .writeText(line -> line);
                };

        assertThat(sumCounters(runJob(job))).isEqualTo(Map.of("calls", (long) ROW_COUNT));
    }

    @Test
    void addsNothingToTheResultsOfOtherJobs() throws Exception {
        assertThat(
                        runJob(
                                        pipeline -> {
                                            createRows(pipeline)
                                                    .writeText("rows", Object::toString);
                                            pipeline.range(ROW_COUNT).writeTsv("numbers");
                                        })
                                .partitions())
                .noneMatch(PartitionInfo::hasSideOutput);
        assertThat(runJob(pipeline -> createRows(pipeline).writeTsv("rows")).partitions())
                .map(partition -> partition.getSideOutput().toBuilder().clearTsvColumns().build())
                .containsOnly(SideOutput.getDefaultInstance());
    }

    private static <T> T rejectIf(boolean isBad, T record) {
        if (isBad) {
            throw new MalformedRecordException("it is bad");
        }
        return record;
    }

    private String writeFile(String name, String content) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        return Files.writeString(directory.resolve(name), content, ISO_8859_1).toString();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void listsRejectedRecordsInOneOrderHoweverTasksAreDivided(long seed) throws Exception {
        for (String name : List.of("a.tsv", "b.tsv")) {
            writeFile(
                    name,
                    IntStream.range(0, 100)
                            .mapToObj(index -> (index % 10 == 0 ? "x" : index) + "\t" + name + "\n")
                            .collect(Collectors.joining()));
        }
        Job job =
                pipeline -> {
                    pipeline.allowBadRecords(60, "rejects");
                    pipeline.readTsv(directory + "/*.tsv", Row.class)
                            .map(Row.class, row -> rejectIf(row.key() % 10 == 1, row))
                            .sample(1, 1)
                            .filter(row -> rejectIf(row.key() % 10 == 2, true))
                            .writeTsv("rows");
                };

        TestJobs.Result expected = runJob(job);

        assertThat(expected.getLines("rows")).hasSize(140);
        assertThat(expected.getLines("rejects")).hasSize(60);
        assertThat(runDividedJob(job, seed).outputs()).isEqualTo(expected.outputs());
    }

    @Test
    void rejectsTheBadLinesOfEachFormat() throws Exception {
        String text = writeFile("lines.txt", "good\nb\u00ffd\\\n");
        String tsv = writeFile("rows.tsv", "1\tgood\r\n2\r\n");
        String csv = writeFile("rows.csv", "key,text\nx,\"a\"\"\nb\"\n1,good\n2,a,b\n");
        Job job =
                pipeline -> {
                    pipeline.allowBadRecords(5, "rejects");
                    pipeline.readText(text).named("text").writeText("text", line -> line);
                    pipeline.readTsv(tsv, Row.class).named("tsv").writeText("tsv", Row::text);
                    pipeline.readCsv(csv, Row.class, ',').named("csv").writeText("csv", Row::text);
                    pipeline.range(1)
                            .map(
                                    Blob.class,
                                    _ ->
                                            new Blob(
                                                    new byte[] {'A', 0},
                                                    new int[] {1, 2},
                                                    List.of(
                                                            "\u00e9\ud83d\ude00",
                                                            "x".repeat(2000))))
                            .map(Blob.class, blob -> rejectIf(true, blob))
                            .named("blob")
                            .writeText("blobs", _ -> "");
                };

        TestJobs.Result result = runJob(job);

        List.of("text", "tsv", "csv")
                .forEach(name -> assertThat(result.getLines(name)).containsExactly("good"));
        List<String> rejects = result.getLines("rejects");
        assertThat(rejects).hasSize(5);
        assertThat(rejects.get(0))
                .startsWith("text\tfile://" + text + "\tline 2: ")
                .endsWith("\tb\\xffd\\\\");
        assertThat(rejects.get(1))
                .startsWith("tsv\tfile://" + tsv + "\tline 2: found 1 ")
                .endsWith("\t2");
        assertThat(rejects.get(2)).contains("\tline 2: ").endsWith("\tx,\"a\"\"\\nb\"");
        assertThat(rejects.get(3)).contains("\tline 5: found 3 columns").endsWith("\t2,a,b");
        assertThat(rejects.get(4))
                .startsWith(
                        "blob\tpartition 0\tit is bad\tBlob[bytes=A\\x00, numbers=[1, 2], names=[\u00e9\ud83d\ude00, xx")
                .endsWith("x\\...")
                .hasSizeLessThan(1100);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void namesTheFirstRecordBeyondTheLimit(int taskCount) {
        Job job =
                pipeline -> {
                    pipeline.allowBadRecords(2, "rejects");
                    TestJobs.createDataset(
                                    pipeline, String.class, List.of("a", "b", "c"), taskCount)
                            .map(String.class, text -> rejectIf(true, text))
                            .writeText("lines", line -> line);
                };

        assertThatThrownBy(() -> runJob(job))
                .isInstanceOfSatisfying(
                        TaskFailedException.class,
                        exception -> {
                            assertThat(exception.getKind())
                                    .isEqualTo(FailureKind.FAILURE_KIND_FATAL);
                            assertThat(exception.getFailure().getMessage())
                                    .isEqualTo(
                                            "bad record 3 exceeds maxCount=2 of allowBadRecords: it is bad");
                            assertThat(exception.getFailure().getInput()).endsWith("record c");
                        });
    }

    @Test
    void namesThePartitionOfARecordThatIsRejectedBehindAPipe() throws Exception {
        writeFile("a.txt", "a\n");
        writeFile("b.txt", "b\n");
        Job job =
                pipeline -> {
                    pipeline.allowBadRecords(10, "rejects");
                    pipeline.readText(directory + "/*.txt")
                            .pipe(Command.create("cat"), line -> line)
                            .map(String.class, line -> rejectIf(true, line))
                            .writeText("lines", line -> line);
                };

        assertThat(runJob(job).getLines("rejects"))
                .hasSize(2)
                .allSatisfy(row -> assertThat(row).contains("\tpartition "));
    }

    @Test
    void refusesARejectionByAFunctionThatFindsHeaders() {
        Job job =
                pipeline -> {
                    pipeline.allowBadRecords(10, "rejects");
                    pipeline.range(1)
                            .toFile("rows")
                            .withHeaders(_ -> rejectIf(true, "header"))
                            .writeText(String::valueOf);
                };

        assertThatThrownBy(() -> runJob(job))
                .isInstanceOf(TaskFailedException.class)
                .hasMessage("it is bad");
    }

    @Test
    void refusesToSkipARecordWhoseFunctionHasEmitted() {
        Job flatMapJob =
                pipeline -> {
                    pipeline.allowBadRecords(10, "rejects");
                    pipeline.range(1)
                            .flatMap(Long.class, SideOutputTest::emitAndReject)
                            .writeText("lines", String::valueOf);
                };
        Job mapPartitionsJob =
                pipeline -> {
                    pipeline.allowBadRecords(10, "rejects");
                    pipeline.range(1)
                            .mapPartitions(Long.class, _ -> SideOutputTest::emitAndReject)
                            .writeText("lines", String::valueOf);
                };

        for (Job job : List.of(flatMapJob, mapPartitionsJob)) {
            assertThatThrownBy(() -> runJob(job))
                    .isInstanceOf(TaskFailedException.class)
                    .hasMessageContainingAll("after its function has emitted", "it is bad");
        }
    }

    private static void emitAndReject(Long number, Emitter<Long> output) {
        output.emit(number);
        throw new MalformedRecordException("it is bad");
    }

    @Test
    void toleratesNeitherOtherExceptionsNorBadFiles() throws Exception {
        String truncated = writeFile("rows.gz", "\u001f\u008b\u0008\u0000\u0000");
        for (Job source :
                List.<Job>of(
                        pipeline -> pipeline.readText(truncated).writeText("lines", line -> line),
                        pipeline ->
                                pipeline.range(1)
                                        .map(Long.class, number -> 1 / number)
                                        .writeText("lines", String::valueOf))) {
            assertThatThrownBy(
                            () ->
                                    runJob(
                                            pipeline -> {
                                                pipeline.allowBadRecords(100, "rejects");
                                                source.define(pipeline);
                                            }))
                    .isInstanceOf(TaskFailedException.class)
                    .hasMessageNotContaining("allowBadRecords");
        }
    }

    @Test
    void refusesInvalidDeclarations() {
        Map<String, Job> jobsByMessage =
                Map.of(
                        "1 to 100 printable characters", pipeline -> pipeline.getCounter("a\nb"),
                        "limit of 1000 counters",
                                pipeline ->
                                        IntStream.range(0, 1001)
                                                .forEach(index -> pipeline.getCounter("c" + index)),
                        "cannot count each record once",
                                pipeline -> pipeline.getCounter("early").increment(),
                        "maxCount=10001", pipeline -> pipeline.allowBadRecords(10_001, "rejects"),
                        "The job has no output", pipeline -> pipeline.allowBadRecords(1, "rejects"),
                        "before the job's first source",
                                pipeline -> {
                                    pipeline.range(1);
                                    pipeline.allowBadRecords(1, "rejects");
                                });
        jobsByMessage.forEach(
                (message, job) ->
                        assertThatThrownBy(() -> runJob(job)).hasMessageContaining(message));
    }

    @Test
    void passesEachFilesUriToTheFunction() throws Exception {
        String first = writeFile("sample 1/reads.txt", "a\n");
        String second = writeFile("sample%2/reads.txt", "b\n");
        Job job =
                pipeline ->
                        pipeline.readWithUri(
                                        directory + "/*/reads.txt",
                                        pipeline.createTextFormat(),
                                        String.class,
                                        uri -> (line, output) -> output.emit(uri + " " + line))
                                .writeText("lines", line -> line);

        assertThat(runJob(job).getLines("lines"))
                .containsExactly("file://" + first + " a", "file://" + second + " b");
    }
}
