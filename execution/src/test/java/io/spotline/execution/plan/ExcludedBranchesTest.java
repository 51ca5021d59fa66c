package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Counter;
import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.execution.local.LocalRunner;
import io.spotline.execution.local.LocalRunner.StageResult;
import io.spotline.format.partition.Compression;
import io.spotline.protocol.message.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job with an excluded branch gives the result of a job without that item. */
class ExcludedBranchesTest {
    public record Site(long position) {}

    @TempDir Path directory;

    @BeforeEach
    void createFiles() throws IOException {
        Files.writeString(directory.resolve("intact"), "1\n");
        Files.writeString(directory.resolve("damaged"), "x\n");
        Files.writeString(directory.resolve("truncated"), "-\n");
    }

    private List<StageResult> runJob(Job job, int maxFailedCount) throws Exception {
        return LocalRunner.runJob(
                job,
                Map.of(),
                new LocalRunner.Options(1, 64 << 20, Compression.NONE)
                        .withMaxFailedBranchCount(maxFailedCount),
                directory.resolve("output"));
    }

    private List<String> readLines(String outputName) throws IOException {
        List<String> lines = new ArrayList<>();
        try (Stream<Path> parts = Files.list(directory.resolve("output").resolve(outputName))) {
            for (Path part : parts.sorted().toList()) {
                lines.addAll(Files.readAllLines(part));
            }
        }
        return lines;
    }

    /** A branch loads the file of its name without the last character. That with "!" throws. */
    private Job createLoadingJob(String... names) {
        String prefix = directory + "/";
        List<String> items = List.of(names);
        return pipeline ->
                pipeline.scatter(
                                items,
                                name -> name,
                                String.class,
                                name -> {
                                    String path = prefix + name.substring(0, name.length() - 1);
                                    long position =
                                            pipeline.loadTsv(path, Site.class)
                                                    .getFirst()
                                                    .position();
                                    return pipeline.range(position)
                                            .map(
                                                    String.class,
                                                    _ ->
                                                            name.endsWith("!")
                                                                    ? "" + Integer.parseInt(name)
                                                                    : name);
                                })
                        .writeText("names", name -> name);
    }

    @Test
    void excludesABranchWhoseDefinitionLoadsItsOwnDamagedFile() throws Exception {
        List<StageResult> results =
                runJob(
                        createLoadingJob("damaged1", "intact1", "intact!", "truncated1", "intact2"),
                        3);

        assertThat(LocalRunner.listFailedBranches(results))
                .extracting(Failure::getBranchName)
                .containsExactly("damaged1", "intact!", "truncated1");
        assertThat(readLines("names")).containsExactly("intact1", "intact2");
    }

    @Test
    void countsAFailedDefinitionAgainstTheLimit() {
        assertThatThrownBy(() -> runJob(createLoadingJob("intact1", "damaged1"), 0))
                .hasMessageContaining("In the branch \"damaged1\"");
        assertThatThrownBy(() -> runJob(createLoadingJob("intact1", "damaged1", "intact!"), 1))
                .hasMessageContaining("NumberFormatException");
    }

    @Test
    void refusesAJobWhoseDefinitionsLoadASharedOrAnAbsentFileOrAllFail() {
        for (Job job :
                List.of(
                        createLoadingJob("intact1", "damaged1", "damaged2"),
                        createLoadingJob("intact1", "absent1"),
                        createLoadingJob("damaged1", "truncated1"))) {
            assertThatThrownBy(() -> runJob(job, 5)).hasMessageContaining("In the branch");
        }
    }

    @Test
    void omitsTheCountsOfADatasetThatOnlyAnExcludedBranchReads() throws Exception {
        String path = Files.writeString(directory.resolve("panel"), "1\nx\n").toString();
        Job job =
                pipeline -> {
                    pipeline.allowBadRecords(10, "rejects");
                    Counter rowCount = pipeline.getCounter("rows");
                    Dataset<Long> panel =
                            pipeline.readTsv(path, Site.class)
                                    .map(
                                            Long.class,
                                            site -> {
                                                rowCount.add(1);
                                                return site.position();
                                            })
                                    .repartition();
                    pipeline.scatter(
                                    List.of("normal", "tumor"),
                                    name -> name,
                                    Long.class,
                                    name ->
                                            name.equals("normal")
                                                    ? pipeline.range(1)
                                                    : panel.map(
                                                            Long.class, _ -> Long.valueOf(name)))
                            .writeText("rows", String::valueOf);
                };

        assertThat(LocalRunner.sumCounter(runJob(job, 1), "rows")).isZero();
        assertThat(readLines("rejects")).noneMatch(line -> line.contains("panel"));
    }
}
