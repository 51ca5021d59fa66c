package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Command;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.execution.JobJars;
import io.spotline.execution.JobLoader;
import io.spotline.execution.LoadedJob;
import io.spotline.execution.TestJobs;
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

    @Test
    void runsCommandsOfEarlierReleaseInAsciiLocale() throws Exception {
        assertThat(runJob(CharacterCountJob.class, Map.of(), false)).containsExactly("6");
        assertThat(runJob(CharacterCountJob.class, Map.of(), true)).containsExactly("7");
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

        assertThatThrownBy(() -> runJob(SheetJob.class, arguments, false))
                .hasMessageContaining("spreadsheet's quotes");
        assertThat(runJob(SheetJob.class, arguments, true)).containsExactly("\"liver, left\"");
    }

    private List<String> runJob(
            Class<?> jobClass, Map<String, String> arguments, boolean isEarlierRelease)
            throws Exception {
        Path jar = JobJars.createJar(directory, FormatVersionTest.class);
        JobStart.Builder start = JobJars.createJobStart(jar, jobClass, arguments).toBuilder();
        if (isEarlierRelease) {
            start.getGraphBuilder()
                    .clearFormatVersion()
                    .getCapturedStateBuilder()
                    .setReleaseName("0.1.0");
        }
        try (LoadedJob job = JobLoader.loadSubmittedJob(jar, start.build())) {
            return TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("out");
        }
    }
}
