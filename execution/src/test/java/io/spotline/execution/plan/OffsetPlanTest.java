package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.execution.JobJars;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.JobStart;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OffsetPlanTest {
    /** The recorded runs of an unfinished job of plan version 4 end at ordinals. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "5 | repartition() | DIVISION_KIND_BY_OFFSET",
                "4 | repartition() | DIVISION_KIND_BY_ORDINAL",
                "5 | union(pipeline.range(3)) | DIVISION_KIND_BY_ORDINAL",
                "5 | repartition().sample(0.5, 1) | DIVISION_KIND_BY_ORDINAL"
            })
    void dividesByOffsetOnlyTheRecordsOfOneStoredInput(
            int planVersion, String steps, DivisionKind expected, @TempDir Path directory)
            throws Exception {
        Path jar =
                EditedJobs.buildJar(
                        directory,
                        "",
                        "pipeline.range(9).%s.map(Long.class, number -> -number).writeTsv(\"out\");"
                                .formatted(steps),
                        "0");
        JobStart.Builder start =
                JobJars.createJobStart(jar, "org.example.Edited", Map.of()).toBuilder();
        start.getGraphBuilder().setPlanVersion(planVersion);

        try (LoadedJob job = JobLoader.loadSubmittedJob(jar, start.build())) {
            assertThat(job.getStageGraph().getStagesList().getLast().getDivision())
                    .isEqualTo(expected);
        }
    }
}
