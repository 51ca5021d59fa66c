package io.spotline.system;

import static io.spotline.system.jobs.TsvRoundTripJob.VALUES;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.JobStates;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.output.OutputReader;
import io.spotline.system.jobs.TsvRoundTripJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The TSV readers give the records of a committed output that has no null marker. */
class TsvRoundTripIT {
    @TempDir private Path directory;

    @Test
    void readsOwnOutputExactlyOrNamesAmbiguity() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, "tsv-round-trip", 2, 1)) {
            cluster.awaitState(
                    cluster.submitJob(TsvRoundTripJob.class, Map.of(), TestCluster.OUTPUT_URI),
                    JobStates.COMPLETED);
            Path copy = directory.resolve("copy");
            new OutputReader(cluster.store).downloadOutput(TestCluster.OUTPUT_URI, copy);
            assertThat(readLines(copy.resolve("cells"))).isEqualTo(VALUES);

            for (String input : List.of(TestCluster.OUTPUT_URI, StorageUris.formatFileUri(copy))) {
                Path output = Files.createTempDirectory(directory, "run").resolve("output");
                cluster.awaitState(
                        cluster.submitJob(
                                TsvRoundTripJob.class,
                                Map.of("input", input, "copy", copy.toString()),
                                StorageUris.formatFileUri(output)),
                        JobStates.COMPLETED);
                List<String> expectedCells =
                        VALUES.stream().map(value -> "<" + value + ">").toList();
                assertThat(readLines(output.resolve("cells"))).isEqualTo(expectedCells);
                assertThat(readLines(output.resolve("loaded"))).isEqualTo(expectedCells);
                assertThat(readLines(output.resolve("pairs")))
                        .isEqualTo(
                                VALUES.stream()
                                        .map(value -> value.isEmpty() ? "|" : value + "|null")
                                        .toList());
                assertThat(readLines(output.resolve("mixed"))).containsExactly("null", "null");
                assertThat(readLines(output.resolve("named"))).isEqualTo(VALUES);
            }

            String jobId =
                    cluster.submitJob(
                            TsvRoundTripJob.class,
                            Map.of("input", TestCluster.OUTPUT_URI, "mixed", "true"),
                            StorageUris.formatFileUri(directory.resolve("refused")));
            assertThat(cluster.awaitState(jobId, JobStates.FAILED).getFailure().getMessage())
                    .contains(
                            "both null and the value \".\" as a period in column 1",
                            "withNullMarker(\"\\\\N\")");
        }
    }

    private static List<String> readLines(Path outputDirectory) throws Exception {
        List<String> lines = new ArrayList<>();
        for (Path part : TestFiles.listFiles(outputDirectory).stream().sorted().toList()) {
            lines.addAll(Files.readAllLines(part));
        }
        return lines;
    }
}
