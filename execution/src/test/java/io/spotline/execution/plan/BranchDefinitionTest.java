package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.execution.RandomlyDividedJob;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.TestJobs;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.StageGraph;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker defines the branch of a job with a cache after it has run another task. */
class BranchDefinitionTest {
    private static final String DEFINITION =
            """
            Map<Long, Long> memo = new ConcurrentHashMap<>();
            Dataset<Long> shared = pipeline.range(1).map(Long.class, row -> SHARED).repartition();
            pipeline.scatter(List.of("a"), name -> name, String.class, name -> {
                String threshold = THRESHOLD;
                return shared.map(String.class, row -> threshold + memo.get(row));
            }).writeText("out", line -> line);
            """;

    /** The branches' tasks fill the memo, and {@code SHARED} runs in each definition. */
    private static final String MEMO_DEFINITION =
            """
            Map<Long, String> memo = new ConcurrentHashMap<>();
            pipeline.scatter(List.of("a", "b", "c"), name -> name, String.class, name -> {
                SHARED;
                return pipeline.range(3).map(String.class, row -> name + memo.computeIfAbsent(row, key -> "" + key));
            }).writeText("out", line -> line);
            """;

    @TempDir Path directory;
    private String definition = DEFINITION;
    private String thresholdExpression = "callUnchecked(() -> Files.readString(Path.of(\"EDIT\")))";

    /** Returns the reasons for which results must not be saved. */
    private List<String> runJob(String sharedExpression, String workerThreshold) throws Exception {
        Path file = Files.writeString(directory.resolve("threshold.txt"), "10");
        Path jar =
                EditedJobs.buildJar(
                        directory,
                        "",
                        definition
                                .replace("SHARED", sharedExpression)
                                .replace("THRESHOLD", thresholdExpression),
                        file.toString());
        StageGraph graph = EditedJobs.identifyBranches(jar);
        JobStart.Builder start = JobStart.newBuilder().setGraph(graph);
        start.getDefinitionBuilder()
                .setClassName("org.example.Edited")
                .setFingerprint(graph.getFingerprint());
        Files.writeString(file, workerThreshold);
        try (LoadedJob job =
                new RandomlyDividedJob(JobLoader.loadSubmittedJob(jar, start.build()), 0) {
                    @Override
                    public StageGraph getStageGraph() {
                        return graph;
                    }
                }) {
            return TestJobs.runJob(job, TestJobs.LARGE_BUDGET).partitions().stream()
                    .map(result -> result.getSideOutput().getDependencies().getUnprovenReason())
                    .filter(reason -> !reason.isEmpty())
                    .toList();
        }
    }

    @Test
    void unchangedBranchCanBeSaved() throws Exception {
        assertThat(runJob("row", "10")).isEmpty();
    }

    @Test
    void branchesThatShareAMemoCanBeSaved() throws Exception {
        definition = MEMO_DEFINITION;

        assertThat(runJob("String path = \"EDIT\"", "10")).isEmpty();
    }

    @Test
    void editedFileThatADefinitionPutsIntoAMemoPreventsTheSave() throws Exception {
        definition = MEMO_DEFINITION;

        assertThat(
                        runJob(
                                "if (name.equals(\"c\") && !THRESHOLD.equals(\"10\")) memo.put(0L, \"edited\")",
                                "30"))
                .isNotEmpty()
                .allMatch(reason -> reason.contains("other values"));
    }

    @Test
    void otherValueFailsTheJob() {
        assertThatThrownBy(() -> runJob("row", "30"))
                .isInstanceOf(TaskFailedException.class)
                .hasMessageContaining("captures other values");
    }

    @Test
    void randomValueFailsTheJobEvenAfterATaskHasChangedASharedObject() {
        thresholdExpression = "\"EDIT\" + UUID.randomUUID()";

        assertThatThrownBy(() -> runJob("memo.computeIfAbsent(row, key -> key)", "10"))
                .isInstanceOf(TaskFailedException.class)
                .hasMessageContaining("captures other values");
    }

    @Test
    void differenceThatATaskCanHaveCausedOnlyPreventsTheSave() throws Exception {
        assertThat(runJob("memo.computeIfAbsent(row, key -> key)", "30"))
                .isNotEmpty()
                .allMatch(reason -> reason.contains("other values"));
    }
}
