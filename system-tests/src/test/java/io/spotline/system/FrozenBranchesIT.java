package io.spotline.system;

import static io.spotline.system.FrozenReleaseIT.awaitCompletion;
import static io.spotline.system.FrozenReleaseIT.findJob;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.CacheReport;
import io.spotline.protocol.message.JobReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the kinds of stored data that release 0.5.0 introduced. See {@link FrozenReleaseIT}. */
class FrozenBranchesIT {
    @TempDir private Path directory;

    @BeforeEach
    void extractFixtures() throws IOException {
        FrozenCluster.extractFixtures("0.5.0", directory);
    }

    @Test
    void continuesJobsFromRaftStorageButRestartsOneWithCachedBranches() throws Exception {
        try (FrozenCluster cluster = new FrozenCluster(directory)) {
            cluster.startCoordinator();
            cluster.startWorkers();
            Map<String, String> expectedFiles = readFiles(cluster.downloadOutput("cached"));
            assertThat(expectedFiles).containsKeys("files/S100.tsv", "parts/S300/part-00000.tsv");

            JobReport continued = awaitCompletion(cluster, "stopped-branches");
            JobReport restarted = awaitCompletion(cluster, "stopped-cached");
            JobReport copy = awaitCompletion(cluster, "stopped-copy");

            assertThat(continued.getRestoredPartitionCount()).isPositive();
            assertThat(continued.getCorruptPartitionCount()).isZero();
            assertThat(readFiles(cluster.downloadOutput("stopped-branches")))
                    .isEqualTo(expectedFiles);
            assertThat(cluster.client.getJobLog(restarted.getJobId()).toString())
                    .containsOnlyOnce("starting again from the input");
            assertThat(restarted.getBranchCounts().getCachedCount()).isZero();
            assertThat(readFiles(cluster.downloadOutput("stopped-cached")))
                    .isEqualTo(expectedFiles);
            assertThat(copy.getRestoredPartitionCount()).isPositive();
            assertThat(TestFiles.concatenateParts(cluster.downloadOutput("stopped-copy")).lines())
                    .contains("0,1000", "1,1000", "2,1000");
        }
    }

    @Test
    void opensTokenQueryResultAndCacheButReusesNoEntry() throws Exception {
        try (FrozenCluster cluster = new FrozenCluster(directory)) {
            // A result expires a day after the end of its job.
            cluster.editDecisions(
                    record -> {
                        if (record.hasJobEnded()) {
                            record.setTimeMicros(System.currentTimeMillis() * 1000);
                        }
                    });
            cluster.recoverGroup();
            cluster.startCoordinator();
            cluster.startWorkers();

            assertThat(cluster.client.listTokens().toString()).contains("analyst");
            String selectId = findJob(cluster, "select").getJobId();
            assertThat(cluster.client.describeResult(selectId).getFileLengthsCount()).isOne();
            assertThat(new String(cluster.client.readResult(selectId, 0, 0), UTF_8).lines())
                    .containsExactly("[0,1000]", "[1,1000]", "[2,1000]");
            CacheReport cache = cluster.client.listCaches().getCaches(0);
            assertThat(cache.getName()).isEqualTo("frozen");
            assertThat(cache.getEntryCount()).isGreaterThanOrEqualTo(3);

            cluster.submitStoredJar("FrozenBranchJob", "later", "--cache=frozen");

            JobReport later = awaitCompletion(cluster, "later");
            assertThat(later.getBranchCounts().getCachedCount()).isZero();
            assertThat(readFiles(cluster.downloadOutput("later")))
                    .isEqualTo(readFiles(cluster.downloadOutput("cached")));
        }
    }

    private static Map<String, String> readFiles(Path output) throws IOException {
        Map<String, String> contentsByPath = new TreeMap<>();
        for (Path file : TestFiles.listFiles(output)) {
            if (file.toString().endsWith(".tsv")) {
                contentsByPath.put(output.relativize(file).toString(), Files.readString(file));
            }
        }
        return contentsByPath;
    }
}
