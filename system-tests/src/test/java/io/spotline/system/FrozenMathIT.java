package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.JobReport;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Finishes a job of release 0.4.0 whose checkpoint has the results of Math's intrinsics. */
class FrozenMathIT {
    @Test
    void restartsJobAndGivesResultsOfStrictMath(@TempDir Path directory) throws Exception {
        FrozenCluster.extractFixtures("0.4.0", directory);
        try (FrozenCluster cluster = new FrozenCluster(directory)) {
            cluster.editSubmissions(Set.of("stopped-runs"));
            cluster.recoverGroup();
            cluster.startCoordinator();
            cluster.startWorkers();

            JobReport report = FrozenReleaseIT.awaitCompletion(cluster, "stopped-math");

            assertThat(cluster.client.getJobLog(report.getJobId()).toString())
                    .contains("starting again from the input", "StrictMath");
            assertThat(
                            TestFiles.concatenateParts(cluster.downloadOutput("stopped-math"))
                                    .lines()
                                    .map(line -> Double.parseDouble(line.split("\t", -1)[1])))
                    .containsExactlyElementsOf(
                            IntStream.range(0, 2000)
                                    .mapToObj(key -> StrictMath.exp(StrictMath.log(key + 1.5) / 3))
                                    .toList());
            // The restart leaves the checkpoints of other jobs.
            assertThat(
                            FrozenReleaseIT.awaitCompletion(cluster, "stopped-runs")
                                    .getRestoredPartitionCount())
                    .isPositive();
        }
    }
}
