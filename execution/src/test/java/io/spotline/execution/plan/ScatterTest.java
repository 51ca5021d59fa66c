package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Branches;
import io.spotline.api.Command;
import io.spotline.api.Counter;
import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.Pipeline;
import io.spotline.execution.InvalidJobException;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.TestJobs;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.local.LocalRunner;
import io.spotline.plan.GraphSources;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.StageGraph;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScatterTest {
    record Row(String sample, long value) {}

    record Results(Dataset<Row> rows, Dataset<Long> total, Dataset<Long> unused) {}

    private static final List<String> SAMPLES = List.of("c", "a", "bb");

    @TempDir Path directory;

    private static Dataset<Row> createRows(Pipeline pipeline, String sample) {
        return pipeline.range(2L + sample.length()).map(Row.class, value -> new Row(sample, value));
    }

    private static StageGraph planJob(Job job) throws Exception {
        try (LoadedJob loadedJob = JobLoader.loadJob(job, Map.of())) {
            return loadedJob.getStageGraph();
        }
    }

    private Map<String, String> runJob(Job job) throws Exception {
        Path output = Files.createTempDirectory(directory, "output");
        LocalRunner.runJob(job, Map.of(), output);
        Map<String, String> textsByPath = new TreeMap<>();
        try (Stream<Path> files = Files.walk(output)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                textsByPath.put(output.relativize(file).toString(), Files.readString(file));
            }
        }
        return textsByPath;
    }

    @Test
    void gathersRecordsInOrderOfItems() throws Exception {
        Job job =
                pipeline ->
                        pipeline.scatter(
                                        SAMPLES,
                                        sample -> sample,
                                        Row.class,
                                        sample ->
                                                createRows(pipeline, sample)
                                                        .sortByLong(row -> -row.value()))
                                .writeText("rows", row -> row.sample() + row.value());
        assertThat(TestJobs.runAtBothBudgets(job).getLines("rows"))
                .containsExactly("c2", "c1", "c0", "a2", "a1", "a0", "bb3", "bb2", "bb1", "bb0");
    }

    @Test
    void gathersSeveralDatasetsAndOmitsUnusedOnes() throws Exception {
        Job job =
                pipeline -> {
                    Branches<Results> branches =
                            pipeline.scatter(
                                    SAMPLES,
                                    sample -> sample,
                                    sample -> {
                                        Dataset<Row> rows = createRows(pipeline, sample);
                                        return new Results(
                                                rows,
                                                rows.map(Long.class, Row::value)
                                                        .keyByLong(_ -> 0)
                                                        .reduceByKey(Long::sum),
                                                rows.map(
                                                        Long.class,
                                                        row -> Math.divideExact(row.value(), 0)));
                                    });
                    branches.gather(Long.class, Results::unused);
                    branches.gather(Long.class, Results::total)
                            .writeText("totals", String::valueOf);
                    branches.gather(
                                    Row.class,
                                    results -> results.rows().filter(row -> row.value() == 2))
                            .writeText("rows", Row::sample);
                };
        TestJobs.Result result = TestJobs.runAtBothBudgets(job);
        assertThat(result.getLines("totals")).containsExactly("3", "3", "6");
        assertThat(result.getLines("rows")).isEqualTo(SAMPLES);
    }

    @Test
    void writesFilesUnderNameOfBranch() throws Exception {
        Map<String, String> files =
                runJob(
                        pipeline ->
                                pipeline.scatter(
                                        List.of("a", "x/y"),
                                        sample -> sample,
                                        sample -> {
                                            Dataset<Long> values =
                                                    pipeline.range(1)
                                                            .flatMap(
                                                                    Long.class,
                                                                    (_, output) -> {
                                                                        output.emit(1L);
                                                                        output.emit(2L);
                                                                    });
                                            values.toFile("file")
                                                    .writeText(value -> sample + value);
                                            values.toFilePerKey("keys", value -> "k" + value)
                                                    .writeText(value -> sample);
                                            values.filter(value -> value == 1)
                                                    .toDirectoryPerKey(
                                                            "directories", value -> "k" + value)
                                                    .writeText(value -> sample);
                                            values.writeText("parts", value -> sample + value);
                                            return null;
                                        }));
        assertThat(files)
                .containsEntry("file/a.txt", "a1\na2\n")
                .containsEntry("file/x%2Fy.txt", "x/y1\nx/y2\n")
                .containsEntry("keys/a/k2.txt", "a\n")
                .containsEntry("directories/a/k1/part-00000.txt", "a\n")
                .containsEntry("parts/x%2Fy/part-00000.txt", "x/y1\nx/y2\n")
                .hasSize(10);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1 << 20})
    void readsSharedDatasetsWithEachKindOfOperator(long broadcastLimitBytes) throws Exception {
        Job job =
                pipeline -> {
                    pipeline.setBroadcastLimit(broadcastLimitBytes);
                    Dataset<Long> shared = pipeline.range(2);
                    KeyedDataset<Long, Long> table = shared.keyByLong(value -> value);
                    pipeline.scatter(
                                    List.of("a", "b"),
                                    sample -> sample,
                                    String.class,
                                    sample -> {
                                        KeyedDataset<Long, Row> rows =
                                                createRows(pipeline, sample).keyByLong(Row::value);
                                        return rows.join(
                                                        table,
                                                        String.class,
                                                        (row, value) ->
                                                                "join " + row.sample() + value)
                                                .union(
                                                        rows.join(
                                                                table.broadcast(),
                                                                String.class,
                                                                (row, value) ->
                                                                        "broadcast "
                                                                                + row.sample()
                                                                                + value))
                                                .sortBy(String.class, line -> line)
                                                .union(
                                                        shared.sortByLong(value -> -value)
                                                                .map(
                                                                        String.class,
                                                                        value ->
                                                                                "sort " + sample
                                                                                        + value))
                                                .union(
                                                        shared.mapWithIndex(
                                                                String.class,
                                                                (index, _) ->
                                                                        "index " + sample + index));
                                    })
                            .keyBy(Long.class, line -> 1L)
                            .join(table.broadcast(), String.class, (line, _) -> line)
                            .writeText("lines", line -> line);
                    pipeline.scatter(List.of("a", "b"), sample -> sample, Long.class, _ -> shared)
                            .writeText("copies", String::valueOf);
                };
        TestJobs.Result result = TestJobs.runAtBothBudgets(job);
        assertThat(result.getLines("lines"))
                .containsExactlyElementsOf(
                        Stream.of("a", "b")
                                .flatMap(
                                        sample ->
                                                Stream.of(
                                                                "broadcast _0",
                                                                "broadcast _1",
                                                                "join _0",
                                                                "join _1",
                                                                "sort _1",
                                                                "sort _0",
                                                                "index _0",
                                                                "index _1")
                                                        .map(line -> line.replace("_", sample)))
                                .toList());
        assertThat(result.getLines("copies")).containsExactly("0", "1", "0", "1");
    }

    @Test
    void sharesGatheredDatasetWithLaterScatter() throws Exception {
        Job job =
                pipeline -> {
                    Dataset<Row> cohort =
                            pipeline.scatter(
                                    SAMPLES,
                                    sample -> sample,
                                    Row.class,
                                    sample -> createRows(pipeline, sample));
                    pipeline.scatter(
                                    SAMPLES,
                                    sample -> sample,
                                    Row.class,
                                    sample ->
                                            cohort.filter(
                                                    row ->
                                                            !row.sample().equals(sample)
                                                                    && row.value() == 0))
                            .writeText("others", Row::sample);
                };
        assertThat(TestJobs.runAtBothBudgets(job).getLines("others"))
                .containsExactly("a", "bb", "c", "bb", "c", "a");
    }

    @Test
    void readsCommonSideFilesInOneStage() throws Exception {
        String reference =
                Files.writeString(directory.resolve("reference.txt"), "reference\n").toString();
        for (String sample : SAMPLES) {
            Files.writeString(directory.resolve(sample + ".txt"), sample + "\n");
        }
        String directoryName = directory.toString();
        Job job =
                pipeline ->
                        pipeline.scatter(
                                        SAMPLES,
                                        sample -> sample,
                                        String.class,
                                        sample ->
                                                pipeline.range(1)
                                                        .pipe(
                                                                Command.create(
                                                                                "cat",
                                                                                "-",
                                                                                "reference.txt")
                                                                        .withSideFiles(reference),
                                                                String::valueOf)
                                                        .pipe(
                                                                Command.create(
                                                                                "cat",
                                                                                "-",
                                                                                sample + ".txt")
                                                                        .withSideFiles(
                                                                                directoryName
                                                                                        + "/"
                                                                                        + sample
                                                                                        + ".txt"),
                                                                line -> line))
                                .writeText("lines", line -> line);
        assertThat(planJob(job).getStages(0).getName()).contains("side files at ScatterTest.java");
        assertThat(GraphSources.streamSources(planJob(job)).map(Source::getGlob))
                .containsOnlyOnce(reference);
        assertThat(TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("lines"))
                .containsExactly(
                        "0", "reference", "c", "0", "reference", "a", "0", "reference", "bb");
    }

    private static Job createLaneJob(List<Integer> laneCounts) {
        return pipeline ->
                pipeline.scatter(
                                IntStream.range(0, laneCounts.size()).boxed().toList(),
                                String::valueOf,
                                Long.class,
                                index ->
                                        IntStream.range(0, laneCounts.get(index))
                                                .mapToObj(pipeline::range)
                                                .reduce(Dataset::union)
                                                .orElseThrow()
                                                .distinct())
                        .writeText("values", String::valueOf);
    }

    @Test
    void plansSameTemplateStagesForAnyNumberOfBranchesAndLanes() throws Exception {
        StageGraph graph =
                planJob(
                        createLaneJob(
                                IntStream.range(0, 300)
                                        .map(index -> 2 + index % 3)
                                        .boxed()
                                        .toList()));
        assertThat(graph.getStagesList())
                .isEqualTo(planJob(createLaneJob(List.of(2))).getStagesList());
        assertThat(graph.getBranchShapesCount()).isEqualTo(3);
    }

    @Test
    void gathersNothingFromNoItems() throws Exception {
        assertThat(runJob(createLaneJob(List.of()))).isEqualTo(Map.of("values/part-00000.txt", ""));
    }

    @Test
    void countsAndRejectsRecordsOfBranches() throws Exception {
        Job job =
                pipeline -> {
                    pipeline.allowBadRecords(3, "rejects");
                    pipeline.scatter(
                                    SAMPLES,
                                    sample -> sample,
                                    Row.class,
                                    sample -> {
                                        Counter counter = pipeline.getCounter("rows of " + sample);
                                        return createRows(pipeline, sample)
                                                .filter(
                                                        row -> {
                                                            counter.add(1);
                                                            if (row.value() == 0) {
                                                                throw new MalformedRecordException(
                                                                        "zero in " + sample);
                                                            }
                                                            return true;
                                                        });
                                    })
                            .writeTsv("rows");
                };
        assertThat(
                        LocalRunner.sumCounter(
                                LocalRunner.runJob(job, Map.of(), directory), "rows of bb"))
                .isEqualTo(4);
        assertThat(Files.readString(directory.resolve("rejects/part-00000.tsv")))
                .containsSubsequence("zero in c", "zero in a", "zero in bb");
    }

    @Test
    void namesBranchWhoseFunctionFails() {
        Job job =
                pipeline ->
                        pipeline.scatter(
                                        SAMPLES,
                                        sample -> sample,
                                        Long.class,
                                        sample ->
                                                pipeline.range(1)
                                                        .map(
                                                                Long.class,
                                                                value ->
                                                                        value
                                                                                / (sample.length()
                                                                                        - 2)))
                                .writeText("values", String::valueOf);
        assertThatThrownBy(() -> runJob(job))
                .isInstanceOfSatisfying(
                        TaskFailedException.class,
                        exception ->
                                assertThat(exception.getFailure().getBranchName()).isEqualTo("bb"));
    }

    private static void assertRefusal(
            String expectedMessage,
            List<String> names,
            BiFunction<Pipeline, String, Dataset<Long>> defineBranch) {
        assertThatThrownBy(
                        () ->
                                planJob(
                                        pipeline ->
                                                pipeline.scatter(
                                                                names,
                                                                name -> name,
                                                                Long.class,
                                                                name ->
                                                                        defineBranch.apply(
                                                                                pipeline, name))
                                                        .writeText("values", String::valueOf)))
                .isInstanceOf(InvalidJobException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void refusesInvalidBranches() {
        assertRefusal(
                "the branch names \"a\" and \"A\"",
                List.of("a", "A"),
                (pipeline, _) -> pipeline.range(1));
        assertRefusal(
                "1 to 200 printable characters",
                List.of("a\r"),
                (pipeline, _) -> pipeline.range(1));
        assertRefusal(
                "In the branch \"c\": scatter cannot be called in a branch",
                SAMPLES,
                (pipeline, _) ->
                        pipeline.scatter(
                                SAMPLES, name -> name, Long.class, _ -> pipeline.range(1)));
        assertRefusal(
                "outputName=\"values\" is used by another output",
                SAMPLES,
                (pipeline, _) -> {
                    pipeline.range(1).writeText("values", String::valueOf);
                    return pipeline.range(1);
                });
        Map<String, Dataset<Long>> cache = new HashMap<>();
        assertRefusal(
                "belongs to the definition of another branch",
                SAMPLES,
                (pipeline, _) -> cache.computeIfAbsent("", _ -> pipeline.range(1)));
    }

    @Test
    void marksTheStagesThatWriteTheParts() throws Exception {
        StageGraph graph =
                planJob(
                        pipeline ->
                                pipeline.scatter(
                                        SAMPLES,
                                        sample -> sample,
                                        sample -> {
                                            createRows(pipeline, sample).writeTsv("parts");
                                            createRows(pipeline, sample).toFile("file").writeTsv();
                                            return null;
                                        }));

        assertThat(graph.getStagesList())
                .filteredOn(
                        stage ->
                                !stage.getOutputName().isEmpty()
                                        && graph.getStages(stage.getInputs(0).getStageIndex())
                                                .getWritesBranchParts())
                .extracting(stage -> stage.getOutputName())
                .containsExactly("parts");
    }
}
