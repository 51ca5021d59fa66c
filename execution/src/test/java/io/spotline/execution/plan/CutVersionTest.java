package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.execution.JobJars;
import io.spotline.execution.RandomlyDividedJob;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.TestJobs;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.JobStart;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CutVersionTest {
    @ParameterizedTest
    @CsvSource({
        "byte[], new byte[1], row.equals(sample)",
        "long, 1, row.equals(sample)",
        "long, 1, row == sample"
    })
    void divisionKeepsReferenceEqualityOfAnEarlierRelease(
            String barcodeType, String barcode, String comparison, @TempDir Path directory)
            throws Exception {
        Path jar =
                EditedJobs.buildJar(
                        directory,
                        "record Sample(%s barcode) {}".formatted(barcodeType),
                        """
                        Sample sample = new Sample(EDIT);
                        PartitionProcessor<Long, Long> processor = (_, output) -> {
                            for (long index = 0; index < 1000; index++) output.emit(index);
                        };
                        pipeline.range(1).mapPartitions(Long.class, _ -> processor)
                                .map(Sample.class, _ -> sample).writeText("out", row -> "" + (%s));
                        """
                                .formatted(comparison),
                        barcode);
        JobStart.Builder start =
                JobJars.createJobStart(jar, "org.example.Edited", Map.of()).toBuilder();
        start.getGraphBuilder().setPlanVersion(3);

        try (LoadedJob job = JobLoader.loadSubmittedJob(jar, start.build())) {
            // After this failure, the leader runs the stage undivided.
            assertThatThrownBy(
                            () ->
                                    TestJobs.runJob(
                                            new RandomlyDividedJob(job, 1), TestJobs.LARGE_BUDGET))
                    .hasMessageContaining("an earlier release")
                    .isInstanceOfSatisfying(
                            TaskFailedException.class,
                            failure ->
                                    assertThat(failure.getKind())
                                            .isEqualTo(FailureKind.FAILURE_KIND_INDIVISIBLE));
            assertThat(TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("out"))
                    .containsOnly("true");
        }
    }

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
