package io.spotline.system;

import static io.spotline.system.TestCluster.OUTPUT_URI;
import static io.spotline.testsupport.Conditions.TIMEOUT;
import static io.spotline.testsupport.Conditions.waitUntil;
import static io.spotline.testsupport.FileFaults.flipBit;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.cluster.LocalCluster;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.StageReport;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.output.OutputPublisher;
import io.spotline.storage.output.OutputReader;
import io.spotline.system.jobs.DeepChainJob;
import io.spotline.system.jobs.GatedJob;
import io.spotline.system.jobs.NamedFilesJob;
import io.spotline.system.jobs.SkewedJob;
import io.spotline.testbed.store.FaultRule;
import io.spotline.testbed.store.FaultRule.Action;
import io.spotline.testsupport.Conditions;
import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/** The rows of docs/reference/failure-modes.md that {@link RecoveryIT} does not cover. */
class FailureModesIT {
    @TempDir private Path directory;
    private String testName;
    private TestCluster cluster;

    @BeforeEach
    void readTestName(TestInfo test) {
        testName = test.getTestMethod().orElseThrow().getName();
    }

    @AfterEach
    void stopCluster() {
        if (cluster != null) {
            cluster.close();
        }
    }

    private void startCluster(String... workerArguments) throws Exception {
        cluster = new TestCluster(directory, testName, workerArguments);
    }

    @Test
    void revocationsUseUpNoRetries() throws Exception {
        startCluster();
        cluster.holdStage(0);
        String jobId = cluster.submitGatedJob("lineage");
        // The same four tasks start first each time, and a task may fail three times.
        for (int round = 1; round <= 4; round++) {
            int expectedCount = 4 * round;
            waitUntil("all slots are in use", () -> cluster.countAttempts(0) >= expectedCount);
            cluster.revokeWorkers();
            cluster.startWorkers();
        }
        cluster.releaseStage(0);

        assertThat(cluster.awaitCorrectOutput(jobId).getRevocationCount()).isEqualTo(8);
    }

    @Test
    void rebuildsDataOfSilentWorkerOnTheOnlyOtherWorker() throws Exception {
        // Only the leader's announcement can end a fetch from the silent worker.
        startCluster("--memory=512m", "--peer-timeout=1h");
        cluster.holdStage(0);
        cluster.holdStage(1);
        String jobId = cluster.submitGatedJob("lineage");
        waitUntil("both workers run tasks", () -> cluster.countAttempts(0) >= 4);
        cluster.releaseStage(0);
        cluster.awaitStageStart(1);
        String workerName = LocalCluster.getWorkerName(0);

        cluster.processes.getProcesses().pauseProcess(workerName);
        cluster.releaseStage(1);

        JobReport report = cluster.awaitCorrectOutput(jobId);
        assertThat(report.getRevocationCount()).isEqualTo(1);
        assertThat(report.getRebuiltPartitionCount()).isPositive();
        cluster.processes.getProcesses().resumeProcess(workerName);
        waitUntil(
                "the worker has rejoined",
                () -> cluster.client.getClusterStatus().getWorkersCount() == 2);
        awaitNoTemporaryData();
    }

    @Test
    void publishesOneAttemptWhenALostWorkersUploadArrivesLate() throws Exception {
        startCluster();
        cluster.storeFaults.addRule(FaultRule.createRule("PUT", "/part-00000", Action.HOLD_BEFORE));
        String jobId = cluster.submitGatedJob("lineage");
        cluster.storeFaults.awaitHeldRequest(TIMEOUT);
        cluster.revokeWorkers();
        cluster.startWorkers();
        cluster.awaitCorrectOutput(jobId);
        byte[] manifest = cluster.store.readBytes(OutputLayout.getManifestUri(OUTPUT_URI));

        cluster.storeFaults.releaseAllRequests();

        waitUntil(
                "the late upload is applied",
                () ->
                        Files.readAllLines(
                                        cluster.processes
                                                .getProcesses()
                                                .getLogDirectory()
                                                .resolve("store-requests.log"))
                                .stream()
                                .anyMatch(line -> line.contains("HOLD_BEFORE")));
        cluster.awaitCorrectOutput(jobId);
        assertThat(cluster.store.readBytes(OutputLayout.getManifestUri(OUTPUT_URI)))
                .isEqualTo(manifest);
    }

    @Test
    void keepsCommittedPartsAfterAUserHasMovedTheManifest() throws Exception {
        startCluster();
        String jobId = cluster.submitGatedJob("lineage");
        cluster.awaitCorrectOutput(jobId);
        String manifestUri = OutputLayout.getManifestUri(OUTPUT_URI);
        byte[] manifest = cluster.store.readBytes(manifestUri);
        String partUri = cluster.store.listObjects(OUTPUT_URI + "/_parts/").getFirst().uri();
        String staleAttemptUri =
                partUri.replaceFirst("[0-9a-f]{16}/part-", "f".repeat(16) + "/part-");

        cluster.store.deleteObject(manifestUri);
        cluster.store.putBytes(staleAttemptUri, new byte[1]);
        // A new leader repeats the cleanup at once.
        cluster.revokeLeader(List.of());
        waitUntil("the cleanup has run", () -> cluster.store.findObject(staleAttemptUri).isEmpty());

        assertThat(cluster.store.findObject(manifestUri)).isEmpty();
        cluster.store.putBytes(manifestUri, manifest);
        cluster.awaitCorrectOutput(jobId);
    }

    @Test
    void completesJobWhosePartIsMovedAsSoonAsTheManifestExists() throws Exception {
        assertMoveEndsJobIn(
                JobStates.COMPLETED,
                () -> cluster.submitJob(NamedFilesJob.class, Map.of(), OUTPUT_URI));
    }

    /** The store looks the same as after a deletion of all parts before the PUT. */
    @Test
    void keepsTheManifestOfAJobThatFailsBecauseItsOnlyPartIsMoved() throws Exception {
        assertMoveEndsJobIn(JobStates.FAILED, () -> cluster.submitGatedJob("lineage"));
    }

    /** Moves the first file away before the leader has the reply to its PUT, and later back. */
    private void assertMoveEndsJobIn(String expectedState, Callable<String> submitJob)
            throws Exception {
        startCluster();
        cluster.storeFaults.addRule(
                FaultRule.createRule("PUT", "_manifest\\.json$", FaultRule.Action.HOLD_AFTER));
        String jobId = submitJob.call();
        cluster.storeFaults.awaitHeldRequest(Conditions.TIMEOUT);
        String partUri =
                OUTPUT_URI
                        + "/"
                        + new OutputReader(cluster.store)
                                .readManifest(OUTPUT_URI)
                                .files()
                                .getFirst()
                                .object();
        byte[] part = cluster.store.readBytes(partUri);

        cluster.store.deleteObject(partUri);
        cluster.storeFaults.releaseAllRequests();

        cluster.awaitState(jobId, expectedState);
        cluster.store.putBytes(partUri, part);
        assertThat(
                        new OutputPublisher(cluster.store)
                                .holdsIntactOutput(OUTPUT_URI, Identifiers.parseId(jobId)))
                .isTrue();
    }

    @Test
    void freesDisksAndStoreAfterFailureCancellationAndSuccess() throws Exception {
        startCluster();
        cluster.holdStage(1);
        String failedJobId = cluster.submitGatedJob("lineage", 0, true);
        cluster.awaitStageStart(1);
        cluster.revokeWorkers();
        cluster.startWorkers();
        cluster.awaitState(failedJobId, JobStates.FAILED);
        cluster.client.deleteRetainedData(failedJobId);
        awaitNoTemporaryData();

        String cancelledJobId = cluster.submitGatedJob("checkpoint-all");
        cluster.awaitReport(
                cancelledJobId, "stage 0 is saved", job -> job.getSavedCheckpointCount() > 0);
        assertThat(listWorkerFiles()).isNotEmpty();
        cluster.client.cancelJob(cancelledJobId);
        cluster.client.deleteRetainedData(cancelledJobId);
        cluster.releaseStage(1);
        awaitNoTemporaryData();
        assertThat(cluster.store.listObjects(OUTPUT_URI)).isEmpty();

        cluster.awaitCorrectOutput(cluster.submitGatedJob("checkpoint-all"));
        awaitNoTemporaryData();
    }

    @Test
    void waitsOutStoreOutageAndNeverPublishesPartThatWasDamagedMeanwhile() throws Exception {
        startCluster();
        cluster.storeFaults.addRule(
                FaultRule.createRule("PUT", "/part-\\d+", Action.SLOW_DOWN)
                        .withCount(Integer.MAX_VALUE));
        String jobId = cluster.submitGatedJob("lineage");

        cluster.awaitReport(
                jobId,
                "the job stalls",
                job -> job.getStallReason().contains("unreachable from the workers"));
        byte[] expected = GatedJob.computeExpectedOutput().getBytes(StandardCharsets.UTF_8);
        List<File> parts =
                listWorkerFiles().stream()
                        .filter(file -> file.length() == expected.length)
                        .toList();
        assertThat(parts).isNotEmpty();
        for (File part : parts) {
            flipBit(part.toPath());
        }
        cluster.storeFaults.clearRules();

        cluster.awaitCorrectOutput(jobId);
    }

    @Test
    void finishesKeyThatExceedsTheHeapAndNamesItsPartition() throws Exception {
        startCluster("--memory=128m");

        JobReport report =
                cluster.awaitState(
                        cluster.submitJob(SkewedJob.class, Map.of(), OUTPUT_URI),
                        JobStates.COMPLETED);

        int rowCount = SkewedJob.SEED_COUNT * SkewedJob.ROWS_PER_SEED;
        assertThat(cluster.readOutput())
                .isEqualTo("0=%d\n1=%d\n", rowCount / 10 * 9, rowCount / 10);
        StageReport grouping = report.getStages(1);
        assertThat(grouping.getMaxPartitionBytes())
                .isGreaterThan(0.8 * grouping.getRawBytes())
                .isGreaterThan(128 << 20);
        assertThat(report.getRevocationCount()).isZero();
    }

    @Test
    void rebuildsLineageThatIsThousandsOfStagesDeep() throws Exception {
        startCluster();
        cluster.holdStage(0);
        String jobId = cluster.submitJob(DeepChainJob.class, Map.of("depth", "2000"), OUTPUT_URI);
        cluster.awaitStageStart(0);

        cluster.revokeLeader(TestCluster.listWorkerNames());
        cluster.releaseStage(0);
        cluster.startWorkers();

        assertThat(cluster.awaitState(jobId, JobStates.COMPLETED).getRebuiltPartitionCount())
                .isGreaterThanOrEqualTo(2000);
        assertThat(cluster.readOutput()).isEqualTo("2000\n2001\n2002\n2003\n");
    }

    private void awaitNoTemporaryData() throws Exception {
        waitUntil("the workers' disks are empty", () -> listWorkerFiles().isEmpty());
        waitUntil(
                "the checkpoints are deleted",
                () ->
                        cluster.store.listObjects("s3://" + LocalCluster.BUCKET_NAME + "/").stream()
                                .noneMatch(object -> object.uri().contains("/checkpoints/")));
    }

    /** Leaves out the lock file and the jar cache. */
    private List<File> listWorkerFiles() {
        return TestCluster.listWorkerNames().stream()
                .map(name -> cluster.processes.getDiskDirectory(name).toFile())
                .flatMap(FailureModesIT::listChildren)
                .flatMap(FailureModesIT::listChildren)
                .filter(file -> !file.getName().matches(".*\\.(lock|jar)") && !holdsOnlyJar(file))
                .toList();
    }

    private static boolean holdsOnlyJar(File directory) {
        List<File> children = listChildren(directory).toList();
        return children.size() == 1 && children.getFirst().getName().endsWith(".jar");
    }

    /** Tolerates concurrent deletion, unlike {@link Files#walk}. */
    private static Stream<File> listChildren(File parent) {
        return Stream.ofNullable(parent.listFiles()).flatMap(Stream::of);
    }
}
