package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.Pipeline;
import io.spotline.execution.JobJars;
import io.spotline.execution.TestJobs;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.protocol.message.JobStart;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FormatVersionTest {
    private static final String CSV_JOB_FINGERPRINT_OF_0_2_0 = "88830d19b8f690de6b2a1136d8ccdee0";

    @TempDir Path directory;

    record Sample(String tissue) {}

    public static final class CharacterCountJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            pipeline.range(1).pipe(Command.create("wc", "-m"), _ -> "TNF-α").writeTsv("out");
        }
    }

    public static final class CsvJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            pipeline.readCsv("sheet.csv", Sample.class, ',').writeTsv("out");
        }
    }

    public static final class SheetJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            pipeline.readTsvWithHeader(pipeline.getArgument("sheet"), Sample.class).writeTsv("out");
        }
    }

    /** Counts the records that each correction of release 0.4.0 adds. */
    public static final class CorrectedRecordsJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            String sheet = pipeline.getArgument("sheet");
            int loadedCount = pipeline.loadCsv(sheet, Sample.class, ',').size();
            Dataset<String> replacedFiles =
                    pipeline.range(1)
                            .keyByLong(number -> number)
                            .pipeByKey(
                                    Command.create("sed", "-i", "s/0/1/", "replaced"),
                                    String.class,
                                    (_, numbers, call, output) -> {
                                        call.writeLines("replaced", numbers, String::valueOf);
                                        call.runCommand();
                                        call.listOutputFiles().forEach(output::emit);
                                    });
            pipeline.readCsv(sheet, Sample.class, ',')
                    .map(String.class, _ -> "read")
                    .union(
                            pipeline.range(1)
                                    .filter(_ -> loadedCount > 0)
                                    .map(String.class, _ -> "loaded"))
                    .union(replacedFiles)
                    .union(pipeline.range(1).pipe(Command.create("cat"), _ -> "\uFEFFpiped"))
                    .writeTsv("out");
        }
    }

    public static final class HeaderlessSheetJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            pipeline.readTsv(pipeline.getArgument("sheet"), Sample.class).writeTsv("out");
        }
    }

    @Test
    void keepsRecordsOfRelease030() throws Exception {
        Path sheet = Files.writeString(directory.resolve("sheet"), "tissue\n\"\"\n");
        Map<String, String> arguments = Map.of("sheet", sheet.toString());

        assertThat(runJob(CorrectedRecordsJob.class, arguments, FormatVersion.V2))
                .containsExactlyInAnyOrder("read", "loaded", "replaced", "\uFEFFpiped");
        assertThat(runJob(CorrectedRecordsJob.class, arguments, FormatVersion.V1))
                .containsExactly("piped");
        Files.writeString(sheet, "\"liver, left\"\n");
        assertThat(runJob(HeaderlessSheetJob.class, arguments, FormatVersion.V1))
                .containsExactly("\"liver, left\"");
    }

    @Test
    void runsCommandsOfEarlierReleaseInAsciiLocale() throws Exception {
        assertThat(runJob(CharacterCountJob.class, Map.of(), FormatVersion.V2))
                .containsExactly("6");
        assertThat(runJob(CharacterCountJob.class, Map.of(), FormatVersion.V0))
                .containsExactly("7");
    }

    @Test
    void splitsCsvFilesOnlyForCurrentRelease() throws Exception {
        Path jar = JobJars.createJar(directory, FormatVersionTest.class);
        JobStart.Builder start = JobJars.createJobStart(jar, CsvJob.class, Map.of()).toBuilder();
        assertThat(start.getGraph().getStages(0).getSource().getSplittable()).isTrue();

        start.getGraphBuilder().clearFormatVersion().clearCapturedState();
        start.getDefinitionBuilder().setFingerprint(CSV_JOB_FINGERPRINT_OF_0_2_0);

        try (LoadedJob job = JobLoader.loadSubmittedJob(jar, start.build())) {
            assertThat(job.getStageGraph().getStages(0).getSource().getSplittable()).isFalse();
        }
    }

    @Test
    void keepsTsvQuotesForEarlierRelease() throws Exception {
        Path sheet = Files.writeString(directory.resolve("sheet"), "tissue\n\"liver, left\"\n");
        Map<String, String> arguments = Map.of("sheet", sheet.toString());

        assertThatThrownBy(() -> runJob(SheetJob.class, arguments, FormatVersion.V2))
                .hasMessageContaining("spreadsheet's quotes");
        assertThat(runJob(SheetJob.class, arguments, FormatVersion.V0))
                .containsExactly("\"liver, left\"");
    }

    public static final class MonitoredCommandJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            // The monitor ends with the working directory, or after 30 s with a second file.
            Command command =
                    Command.create(
                            "sh",
                            "-c",
                            "touch result; (for i in $(seq 300); do [ -e result ] || exit; sleep 0.1; done; touch late) >/dev/null 2>&1 &");
            pipeline.range(1)
                    .keyByLong(number -> number)
                    .pipeByKey(
                            command,
                            String.class,
                            (_, _, call, output) -> {
                                call.runCommand();
                                call.listOutputFiles().forEach(output::emit);
                            })
                    .writeText("out", name -> name);
        }
    }

    @Test
    void jobOfRelease030DoesNotWaitForBackgroundProcesses() throws Exception {
        assertThat(runJob(MonitoredCommandJob.class, Map.of(), FormatVersion.V1))
                .containsExactly("result");
    }

    public static final class RejectingJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            pipeline.allowBadRecords(1, "rejects");
            pipeline.readText(pipeline.getArgument("input"))
                    .pipe(Command.create("cat"), line -> line)
                    .map(
                            String.class,
                            line -> {
                                throw new MalformedRecordException(line);
                            })
                    .writeText("out", line -> line);
        }
    }

    @Test
    void keepsTheRejectedInputNameOfRelease030() throws Exception {
        Path input = Files.writeString(directory.resolve("input"), "bad\n");
        Path jar = JobJars.createJar(directory, FormatVersionTest.class);
        JobStart.Builder start =
                JobJars.createJobStart(jar, RejectingJob.class, Map.of("input", input.toString()))
                        .toBuilder();
        start.getGraphBuilder().setPlanVersion(3);

        try (LoadedJob job = JobLoader.loadSubmittedJob(jar, start.build())) {
            assertThat(TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("rejects"))
                    .singleElement()
                    .asString()
                    .contains(input.toString());
        }
    }

    public static final class RejectingSheetJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            pipeline.allowBadRecords(2, "out");
            pipeline.readTsv(pipeline.getArgument("sheet"), Sample.class).writeTsv("tsv");
            pipeline.readCsv(pipeline.getArgument("sheet"), Sample.class, '\t').writeTsv("csv");
        }
    }

    @Test
    void keepsTheRejectingOperatorNamesOfRelease030() throws Exception {
        Path sheet = Files.writeString(directory.resolve("sheet"), "tissue\nliver\tleft\n");
        Map<String, String> arguments = Map.of("sheet", sheet.toString());

        assertThat(String.join("\n", runJob(RejectingSheetJob.class, arguments, FormatVersion.V1)))
                .contains("read at Pipeline.java:60\t", "read at Pipeline.java:75\t");
        assertThat(String.join("\n", runJob(RejectingSheetJob.class, arguments, FormatVersion.V2)))
                .contains("read at FormatVersionTest.java:")
                .doesNotContain("Pipeline.java");
    }

    private List<String> runJob(
            Class<?> jobClass, Map<String, String> arguments, FormatVersion version)
            throws Exception {
        Path jar = JobJars.createJar(directory, FormatVersionTest.class);
        JobStart.Builder start = JobJars.createJobStart(jar, jobClass, arguments).toBuilder();
        if (version.usesLegacyRules()) {
            start.getGraphBuilder()
                    .setFormatVersion(version.number)
                    .getCapturedStateBuilder()
                    .setReleaseName("0.1.0");
        }
        try (LoadedJob job = JobLoader.loadSubmittedJob(jar, start.build())) {
            return TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("out");
        }
    }
}
