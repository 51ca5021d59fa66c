package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.FreePorts;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.StageReport;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.output.OutputReader;
import io.spotline.storage.s3.S3Config;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Opens everything that each release stores, and finishes its stopped jobs with its output bytes.
 * If a change fails this test, the change is wrong: never regenerate the fixtures with a later
 * build. {@code src/test/resources/releases/GenerateFixtures.java} describes them.
 */
@ParameterizedClass
@EnumSource(FrozenReleaseIT.Release.class)
class FrozenReleaseIT {
    enum Release {
        V0_1_0("0.1.0", 6, Map.of("stopped-early", 2, "stopped-late", 10)),
        V0_2_0(
                "0.2.0",
                2,
                Map.of(
                        "stopped-early",
                        2,
                        "stopped-table",
                        21,
                        "stopped-lookup",
                        25,
                        "stopped-late",
                        32)),
        V0_3_0(
                "0.3.0",
                2,
                Map.of(
                        "stopped-early",
                        4,
                        "stopped-lookup",
                        26,
                        "stopped-late",
                        33,
                        "stopped-runs",
                        36)),
        V0_4_0("0.4.0", V0_3_0.partCount, V0_3_0.stoppedStageIndexes),
        V0_5_0("0.5.0", V0_3_0.partCount, V0_3_0.stoppedStageIndexes);

        final String version;
        final int partCount;

        /** Each job stopped when this stage had its digests, and all earlier ones a checkpoint. */
        @SuppressWarnings("ImmutableEnumChecker")
        final Map<String, Integer> stoppedStageIndexes;

        Release(String version, int partCount, Map<String, Integer> stoppedStageIndexes) {
            this.version = version;
            this.partCount = partCount;
            this.stoppedStageIndexes = stoppedStageIndexes;
        }
    }

    @Parameter private Release release;
    private Path directory;
    private Map<String, String> expectedParts;

    @BeforeEach
    void extractFixtures(@TempDir Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory;
        FrozenCluster.extractFixtures(release.version, directory);
        expectedParts = TestFiles.readParts(directory.resolve("output"));
        assertThat(expectedParts).hasSize(release.partCount);
    }

    @Test
    void upgradesJobsFromRaftStorage() throws Exception {
        try (FrozenCluster cluster = new FrozenCluster(directory)) {
            cluster.startCoordinator();

            checkEndedJobs(cluster);
            for (String jobName : release.stoppedStageIndexes.keySet()) {
                JobReport report = cluster.client.getJob(findJob(cluster, jobName).getJobId());
                // Each has a command. FrozenBranchesIT continues jobs from the Raft storage.
                assertThat(cluster.client.getJobLog(report.getJobId()).toString())
                        .containsOnlyOnce("starting again from the input");
                assertThat(report.getStagesList())
                        .noneMatch(stage -> stage.getCheckpointState().equals("saved"));
            }
            // Self-repair would replace unreadable Raft storage, under a new group epoch.
            assertThat(cluster.getStoreDirectory("groups/1")).doesNotExist();
        }
    }

    @Test
    void finishesJobsFromCheckpointsOrAfterARestart() throws Exception {
        Map<String, Integer> continuedStageIndexes = new HashMap<>(release.stoppedStageIndexes);
        continuedStageIndexes.remove("stopped-early");
        try (FrozenCluster cluster = new FrozenCluster(directory)) {
            cluster.editSubmissions(continuedStageIndexes.keySet());
            cluster.recoverGroup();
            cluster.startCoordinator();
            cluster.startWorkers();

            assertThat(awaitFrozenOutput(cluster, "stopped-early").getRestoredPartitionCount())
                    .as("restored partitions of the restarted job")
                    .isZero();
            checkContinuedJobs(cluster, continuedStageIndexes);
        }
    }

    @Test
    void rebuildsEveryRecordedStageFromDecisionLogAndInput() throws Exception {
        try (FrozenCluster cluster = new FrozenCluster(directory)) {
            LocalFiles.deleteTree(cluster.getStoreDirectory("checkpoints"));
            cluster.editSubmissions(release.stoppedStageIndexes.keySet());
            cluster.recoverGroup();
            cluster.startCoordinator();
            cluster.startWorkers();

            checkEndedJobs(cluster);
            for (var stopped : release.stoppedStageIndexes.entrySet()) {
                awaitFrozenOutput(cluster, stopped.getKey())
                        .getStagesList()
                        .subList(0, stopped.getValue() + 1)
                        .stream()
                        .filter(stage -> !stage.getUnused())
                        .forEach(FrozenReleaseIT::checkRebuilt);
            }
        }
    }

    @Test
    void readsOutputInDirectory() throws Exception {
        Path download = directory.resolve("download");
        try (ObjectStore store = ObjectStores.createStore(S3Config.createDefault())) {
            new OutputReader(store)
                    .downloadOutput(
                            StorageUris.formatFileUri(directory.resolve("output")), download);
        }
        assertThat(TestFiles.readParts(download)).isEqualTo(expectedParts);
    }

    @Test
    void continuesHistoryFile() throws Exception {
        new Launcher(directory)
                .checkCommand(
                        "simulate",
                        "--trace=none",
                        "--workers=20",
                        "--data-scale=0.001",
                        "--history=history.json",
                        "--save-history=next-history.json");

        // A night without a trace has no revocations of its own.
        assertThat(countRevocations("next-history.json")).isPositive();
    }

    @Test
    void restartsLocalClusterWithItsAddressesAndKey() throws Exception {
        Path clusterDirectory = Files.createDirectory(directory.resolve("cluster"));
        JsonObject descriptor = readJson("cluster.json");
        descriptor.addProperty(
                "credentialsDirectory", clusterDirectory.resolve("credentials").toString());
        int port = FreePorts.findPorts(1 + 3 * CoordinatorAddress.PORT_COUNT);
        descriptor.getAsJsonObject("localStore").addProperty("port", port++);
        for (JsonElement address : descriptor.getAsJsonArray("coordinatorAddresses")) {
            address.getAsJsonObject().addProperty("port", port);
            port += CoordinatorAddress.PORT_COUNT;
        }
        Files.writeString(clusterDirectory.resolve("cluster.json"), descriptor.toString());

        Launcher launcher = new Launcher(directory);
        try {
            launcher.checkCommand("cluster", "up", "--workers=1", "--worker-memory=512m");
            JsonObject restarted = readJson("cluster/cluster.json");
            for (String name : List.of("coordinatorAddresses", "localStore", "storeUri")) {
                assertThat(restarted.get(name)).isEqualTo(descriptor.get(name));
            }
        } finally {
            launcher.checkCommand("cluster", "down", "--delete");
        }
    }

    private void checkContinuedJobs(FrozenCluster cluster, Map<String, Integer> stoppedStageIndexes)
            throws Exception {
        for (var stopped : stoppedStageIndexes.entrySet()) {
            JobReport report = awaitFrozenOutput(cluster, stopped.getKey());
            List<StageReport> stages = report.getStagesList();
            assertThat(report.getRestoredPartitionCount()).isPositive();
            assertThat(report.getCorruptPartitionCount()).isZero();
            assertThat(stages.subList(0, stopped.getValue()))
                    .allMatch(stage -> stage.getRebuiltTaskCount() == 0);
            checkRebuilt(stages.get(stopped.getValue()));
        }
    }

    private void checkEndedJobs(FrozenCluster cluster) throws Exception {
        assertThat(findJob(cluster, "cancelled").getState()).isEqualTo(JobStates.CANCELLED);
        JobReport completed = awaitFrozenOutput(cluster, "completed");
        assertThat(completed.getComputeSeconds()).isPositive();
        assertThat(cluster.client.getJobLog(completed.getJobId()).toString())
                .contains("commit decided");
    }

    private JobReport awaitFrozenOutput(FrozenCluster cluster, String jobName) throws Exception {
        JobReport report = awaitCompletion(cluster, jobName);
        assertThat(TestFiles.readParts(cluster.downloadOutput(jobName))).isEqualTo(expectedParts);
        return report;
    }

    static JobReport awaitCompletion(FrozenCluster cluster, String jobName) throws Exception {
        waitUntil(
                jobName + " has ended",
                () -> JobStates.isTerminal(findJob(cluster, jobName).getState()));
        JobReport report = cluster.client.getJob(findJob(cluster, jobName).getJobId());
        assertThat(report.getState()).as("%s", report.getFailure()).isEqualTo(JobStates.COMPLETED);
        return report;
    }

    static JobReport findJob(FrozenCluster cluster, String jobName) throws Exception {
        return cluster.client.listJobs().getJobsList().stream()
                .filter(job -> job.getName().equals(jobName))
                .findFirst()
                .orElseThrow();
    }

    /** A rebuilt partition whose digest differs from the recorded one would have failed the job. */
    private static void checkRebuilt(StageReport stage) {
        assertThat(stage.getRebuiltTaskCount())
                .as("rebuilt tasks of stage %d", stage.getStageIndex())
                .isPositive();
    }

    private double countRevocations(String historyName) throws IOException {
        return readJson(historyName).getAsJsonArray("pools").asList().stream()
                .mapToDouble(pool -> pool.getAsJsonObject().get("unannounced_count").getAsDouble())
                .sum();
    }

    private JsonObject readJson(String name) throws IOException {
        return JsonParser.parseString(Files.readString(directory.resolve(name))).getAsJsonObject();
    }
}
