package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.execution.InvalidJobException;
import io.spotline.execution.TestJobs;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlannerTest {
    @Test
    void fusesNarrowOperatorsAndDropsUnusedOnes() throws Exception {
        StageGraph graph =
                planJob(
                        pipeline -> {
                            Dataset<Long> numbers = pipeline.range(9).named("numbers");
                            numbers.distinct();
                            numbers.filter(number -> number > 1).writeTsv("large");
                        });

        assertThat(graph.getStagesList()).hasSize(1);
        assertThat(graph.getStages(0).getOperatorNamesList())
                .hasSize(3)
                .startsWith("numbers")
                .anyMatch(name -> name.matches("filter at PlannerTest.java:\\d+"));
    }

    @Test
    void storesSharedDatasetOnceAndSharesOneShuffle() throws Exception {
        StageGraph graph =
                planJob(
                        pipeline -> {
                            Dataset<Long> numbers = pipeline.range(9);
                            KeyedDataset<Long, Long> keyed = numbers.keyByLong(number -> number);
                            keyed.reduceByKey(Long::sum).writeTsv("sums");
                            keyed.getValues().union(numbers).union(numbers).writeTsv("all");
                            keyed.antiJoin(keyed.broadcast()).writeTsv("none");
                        });

        assertThat(graph.getStagesList().stream().map(PlannerTest::describeStage))
                .containsExactly(
                        "[] PARTITIONED",
                        "[NARROW 0] SHUFFLED",
                        "[SHUFFLE 1] SINK",
                        "[SHUFFLE 1] PARTITIONED",
                        "[NARROW 3, NARROW 0, NARROW 0] SINK",
                        "[NARROW 0, CONDITION 0] SHUFFLED",
                        "[NARROW 0, CONDITION 0] SHUFFLED",
                        "[SHUFFLE 6, SHUFFLE 5, CONDITION 0] SHUFFLED",
                        "[NARROW 0, BROADCAST 0, ADDRESSED 7] SINK");
    }

    @Test
    void readsValuesLocallyOnlyIfNoOperatorObservesTheirPartitions() throws Exception {
        StageGraph graph =
                planJob(
                        pipeline -> {
                            KeyedDataset<Long, Long> keyed =
                                    pipeline.range(9).keyByLong(number -> number);
                            keyed.reduceByKey(Long::sum).writeTsv("sums");
                            keyed.getValues()
                                    .filter(number -> number > 1)
                                    .distinct()
                                    .writeTsv("local");
                            keyed.getValues().sample(0.5, 1).distinct().writeTsv("sampled");
                            pipeline.range(9)
                                    .keyByLong(number -> number)
                                    .getValues()
                                    .distinct()
                                    .writeTsv("spread");
                        });

        assertThat(graph.getStagesList().stream().map(PlannerTest::describeStage))
                .containsExactly(
                        "[] SHUFFLED",
                        "[SHUFFLE 0] SINK",
                        "[NARROW 0] SHUFFLED",
                        "[SHUFFLE 2] SINK",
                        "[SHUFFLE 0] SHUFFLED",
                        "[SHUFFLE 4] SINK",
                        "[] SHUFFLED",
                        "[SHUFFLE 6] SHUFFLED",
                        "[SHUFFLE 7] SINK");
    }

    @Test
    void marksTheDefaultsThatTheLeaderAdaptsOrReports() throws Exception {
        Command command = Command.create("cat");
        StageGraph graph =
                planJob(
                        pipeline -> {
                            pipeline.range(1).pipe(command, Object::toString).writeTsv("default");
                            pipeline.range(1)
                                    .pipe(command.withBatchBytes(9), Object::toString)
                                    .writeTsv("chosen");
                        });
        StageGraph limitedGraph =
                planJob(
                        pipeline -> {
                            pipeline.setBroadcastLimit(256 << 20);
                            pipeline.range(1).writeTsv("numbers");
                        });

        assertThat(graph.getStagesList())
                .map(Stage::getHasDefaultPipeBatches)
                .containsExactly(true, false);
        assertThat(graph.getHasDefaultBroadcastLimit()).isTrue();
        assertThat(limitedGraph.getHasDefaultBroadcastLimit()).isFalse();
    }

    @Test
    void runsTenThousandChainedOperators() throws Exception {
        Job job =
                pipeline -> {
                    Dataset<Long> numbers = pipeline.range(2);
                    for (int index = 0; index < 10_000; index++) {
                        numbers = numbers.map(Long.class, number -> number + 1);
                    }
                    numbers.writeTsv("numbers");
                };

        assertThat(TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("numbers"))
                .containsExactly("10000", "10001");
    }

    @Test
    void plansTenThousandStages() throws Exception {
        StageGraph graph =
                planJob(
                        pipeline -> {
                            Dataset<Long> numbers = pipeline.range(2);
                            for (int index = 0; index < 10_000; index++) {
                                numbers = numbers.distinct();
                            }
                            numbers.writeTsv("numbers");
                        });

        assertThat(graph.getStagesCount()).isEqualTo(10_001);
    }

    @Test
    void fingerprintCoversStructureTypesAndGlobs() throws Exception {
        List<Job> jobs =
                List.of(
                        pipeline -> pipeline.readText("a").writeTsv("out"),
                        pipeline -> pipeline.readText("b").writeTsv("out"),
                        pipeline -> pipeline.readText("a").writeTsv("other"),
                        pipeline ->
                                pipeline.readText("a")
                                        .map(Long.class, Long::valueOf)
                                        .writeTsv("out"),
                        pipeline ->
                                pipeline.readText("a")
                                        .map(Short.class, Short::valueOf)
                                        .writeTsv("out"));

        assertThat(computeFingerprints(jobs))
                .doesNotHaveDuplicates()
                .isEqualTo(computeFingerprints(jobs));
    }

    @Test
    void refusesTooManyOperators() {
        Job job =
                pipeline -> {
                    Dataset<Long> numbers = pipeline.range(1);
                    for (int count = 0; count < 1_000_000; count++) {
                        numbers = numbers.filter(_ -> true);
                    }
                    numbers.writeTsv("numbers");
                };

        assertThatThrownBy(() -> JobLoader.loadJob(job, Map.of()))
                .isInstanceOf(InvalidJobException.class)
                .hasMessageContaining("1000000");
    }

    @Test
    void refusesInvalidDefinitions() {
        assertRefusal(pipeline -> pipeline.range(1), "has no output");
        assertRefusal(pipeline -> pipeline.getArgument("input"), "requires the argument \"input\"");
        assertRefusal(
                pipeline -> pipeline.range(1).writeTsv("../up"), "outputName=\"../up\" must match");
        assertRefusal(
                pipeline -> Stream.of("out", "OUT").forEach(pipeline.range(1)::writeTsv),
                "used by another output");
        assertRefusal(
                pipeline -> pipeline.range(1).keyBy(Object.class, key -> key),
                "unsupported type java.lang.Object");
        assertRefusal(pipeline -> pipeline.range(1).sample(Double.NaN, 1), "fraction=NaN");
    }

    private static void assertRefusal(Job job, String expectedMessage) {
        assertThatThrownBy(() -> planJob(job))
                .isInstanceOf(InvalidJobException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static List<String> computeFingerprints(List<Job> jobs) throws InvalidJobException {
        List<String> fingerprints = new ArrayList<>();
        for (Job job : jobs) {
            fingerprints.add(planJob(job).getFingerprint());
        }
        return fingerprints;
    }

    private static StageGraph planJob(Job job) throws InvalidJobException {
        try (LoadedJob loadedJob = JobLoader.loadJob(job, Map.of())) {
            return loadedJob.getStageGraph();
        }
    }

    private static String describeStage(Stage stage) {
        List<String> inputs =
                stage.getInputsList().stream()
                        .map(input -> input.getKind() + " " + input.getStageIndex())
                        .toList();
        return (inputs + " " + stage.getOutputKind()).replaceAll("(IN|OUT)PUT_KIND_", "");
    }
}
