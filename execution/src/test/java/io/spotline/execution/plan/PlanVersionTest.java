package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.execution.JobJars;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.protocol.message.JobStart;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlanVersionTest {
    private static final String CSV_JOB_FINGERPRINT_OF_0_2_0 = "c362075e9c40f987e716a52ecfc09e2f";

    @TempDir Path directory;

    record Sample(String tissue) {}

    public static final class CsvJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            pipeline.readCsv("sheet.csv", Sample.class, ',').writeTsv("out");
        }
    }

    @Test
    void splitsCsvFilesOnlyForCurrentRelease() throws Exception {
        Path jar = JobJars.createJar(directory, PlanVersionTest.class);
        JobStart.Builder start = JobJars.createJobStart(jar, CsvJob.class, Map.of()).toBuilder();
        assertThat(start.getGraph().getStages(0).getSource().getSplittable()).isTrue();

        start.getGraphBuilder().clearPlanVersion().clearCapturedState();
        start.getDefinitionBuilder().setFingerprint(CSV_JOB_FINGERPRINT_OF_0_2_0);

        try (LoadedJob job = JobLoader.loadSubmittedJob(jar, start.build())) {
            assertThat(job.getStageGraph().getStages(0).getSource().getSplittable()).isFalse();
        }
    }
}
