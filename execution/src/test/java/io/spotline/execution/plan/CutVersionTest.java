package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.execution.JobJars;
import io.spotline.execution.JobLoader;
import io.spotline.execution.LoadedJob;
import io.spotline.execution.TestJobs;
import io.spotline.protocol.message.JobStart;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CutVersionTest {
    @ParameterizedTest
    @CsvSource({"3, true", "4, false"})
    void onlyAJobOfAnEarlierReleaseGetsTheOriginalRecord(
            int planVersion, String expectedLine, @TempDir Path directory) throws Exception {
        Path jar =
                EditedJobs.buildJar(
                        directory,
                        "",
                        "byte[] barcode = {1}; pipeline.range(1).map(byte[].class, _ -> barcode).writeText(\"out\", row -> \"\" + (row == barcode));",
                        "0");
        JobStart.Builder start =
                JobJars.createJobStart(jar, "org.example.Edited", Map.of()).toBuilder();
        start.getGraphBuilder().setPlanVersion(planVersion);

        try (LoadedJob job = JobLoader.loadSubmittedJob(jar, start.build())) {
            assertThat(TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("out"))
                    .containsExactly(expectedLine);
        }
    }
}
