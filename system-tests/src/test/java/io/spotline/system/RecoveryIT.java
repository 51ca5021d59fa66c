package io.spotline.system;

import static io.spotline.testsupport.Conditions.TIMEOUT;
import static io.spotline.testsupport.Conditions.waitUntil;
import static io.spotline.testsupport.FileFaults.flipBit;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.cluster.LocalCluster;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.system.jobs.GatedJob;
import io.spotline.testbed.store.FaultRule;
import io.spotline.testbed.store.FaultRule.Action;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Kills, pauses and corrupts real processes at exact steps of a {@link GatedJob}. */
class RecoveryIT {
    private static final String MANIFEST_URI = OutputLayout.getManifestUri(TestCluster.OUTPUT_URI);
    private static final double BILLING_TOLERANCE_SECONDS = 0.01;

    private TestCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory, TestInfo test) throws Exception {
        String name = test.getTestMethod().orElseThrow().getName();
        cluster = new TestCluster(directory, name);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void resumesFromSavedCheckpointAfterLosingAllWorkersAndTheLeader() throws Exception {
        cluster.holdStage(2);
        String jobId = cluster.submitGatedJob("checkpoint-all");
        JobReport before = awaitSavedCheckpoint(jobId, 1);
        cluster.awaitStageStart(2);

        int leaderIndex = cluster.revokeLeader(TestCluster.listWorkerNames());
        List<Long> attemptCounts = List.of(cluster.countAttempts(0), cluster.countAttempts(1));
        cluster.releaseStage(2);
        cluster.processes.startCoordinator(leaderIndex);
        cluster.startWorkers();

        JobReport report = cluster.awaitCorrectOutput(jobId);
        assertThat(List.of(cluster.countAttempts(0), cluster.countAttempts(1)))
                .isEqualTo(attemptCounts);
        assertThat(report.getRestoredPartitionCount())
                .isGreaterThanOrEqualTo(before.getStages(1).getTaskCount());
        assertThat(report.getSavedCheckpointCount())
                .isGreaterThanOrEqualTo(before.getSavedCheckpointCount());
        assertThat(report.getLeaderChangeCount()).isPositive();
        awaitThreeVoters();
    }

    @Test
    void ignoresCheckpointThatWasInterrupted() throws Exception {
        // The first object of stage 1's checkpoint is stored, and all others are held.
        cluster.storeFaults.addRule(
                FaultRule.createRule("PUT", "/1/\\d+-\\p{XDigit}{16}$", Action.HOLD_BEFORE)
                        .withSkip(1)
                        .withCount(Integer.MAX_VALUE));
        cluster.holdStage(2);
        String jobId = cluster.submitGatedJob("checkpoint-all");
        cluster.storeFaults.awaitHeldRequest(TIMEOUT);
        JobReport before =
                cluster.awaitReport(
                        jobId, "stage 1 is complete", job -> job.getStages(2).getTaskCount() > 0);
        assertThat(before.getStages(1).getCheckpointState()).isEqualTo("pending");

        cluster.revokeLeader(TestCluster.listWorkerNames());
        long attemptCount = cluster.countAttempts(1);
        cluster.storeFaults.clearRules();
        cluster.storeFaults.releaseAllRequests();
        cluster.releaseStage(2);
        cluster.startWorkers();

        cluster.awaitCorrectOutput(jobId);
        assertThat(cluster.countAttempts(1) - attemptCount)
                .isGreaterThanOrEqualTo(before.getStages(1).getTaskCount());
    }

    @ParameterizedTest
    @EnumSource(names = {"HOLD_BEFORE", "HOLD_AFTER"})
    void finishesCommitThatWasInterrupted(Action action) throws Exception {
        cluster.storeFaults.addRule(
                FaultRule.createRule("PUT", OutputLayout.MANIFEST_NAME, action));
        String jobId = cluster.submitGatedJob("lineage");
        cluster.storeFaults.awaitHeldRequest(TIMEOUT);
        assertThat(cluster.client.getJob(jobId).getState()).isEqualTo(JobStates.COMMITTING);
        assertThat(cluster.store.findObject(MANIFEST_URI).isPresent())
                .isEqualTo(action == Action.HOLD_AFTER);

        cluster.revokeLeader(TestCluster.listWorkerNames());

        cluster.awaitCorrectOutput(jobId);
        byte[] manifest = cluster.store.readBytes(MANIFEST_URI);
        cluster.storeFaults.releaseAllRequests();
        waitUntil("no request is held", () -> cluster.storeFaults.listHeldRequests().isEmpty());
        assertThat(cluster.store.readBytes(MANIFEST_URI)).isEqualTo(manifest);
    }

    @Test
    void stallsBelowMinWorkersAndContinuesWhenTheyReturn() throws Exception {
        cluster.holdStage(1);
        String jobId = cluster.submitGatedJob("adaptive", TestCluster.WORKER_COUNT, false);
        cluster.awaitStageStart(1);

        cluster.processes.revokeProcesses(List.of(LocalCluster.getWorkerName(0)));
        JobReport stalled = cluster.awaitState(jobId, JobStates.STALLED);
        assertThat(stalled.getStallReason()).contains("worker");
        assertThat(cluster.store.findObject(MANIFEST_URI)).isEmpty();

        cluster.processes.startWorker(0);
        cluster.awaitState(jobId, JobStates.RUNNING);
        cluster.releaseStage(1);
        assertThat(cluster.awaitCorrectOutput(jobId).getRevocationCount()).isPositive();
    }

    @Test
    void stallsWhileTheStoreIsUnreachable() throws Exception {
        cluster.holdStage(1);
        String jobId = cluster.submitGatedJob("lineage");
        cluster.awaitStageStart(1);

        cluster.processes.getProcesses().killProcesses(List.of(LocalCluster.STORE_NAME));
        cluster.releaseStage(1);
        assertThat(cluster.awaitState(jobId, JobStates.STALLED).getStallReason()).contains("store");

        cluster.processes.startStore();
        cluster.awaitCorrectOutput(jobId);
    }

    @Test
    void failsJobWhoseRebuildDiffers() throws Exception {
        cluster.holdStage(1);
        String jobId = cluster.submitGatedJob("lineage", 0, true);
        cluster.awaitStageStart(1);

        cluster.revokeWorkers();
        cluster.releaseStage(1);
        cluster.startWorkers();

        JobReport report = cluster.awaitState(jobId, JobStates.FAILED);
        assertThat(report.getFailure().getMessage()).contains("nondeterministic");
        assertThat(report.getFailure().getOperatorName()).contains("read-clock");
        assertThat(cluster.store.findObject(MANIFEST_URI)).isEmpty();
    }

    @Test
    void rebuildsPartitionWithFlippedBit() throws Exception {
        // No task reads stage 0 before it is complete, so the file is damaged before any use.
        cluster.holdStage(0);
        String jobId = cluster.submitGatedJob("lineage");
        cluster.releaseOneTask(0);
        cluster.awaitReport(
                jobId,
                "one task has finished",
                job -> job.getStages(0).getFinishedTaskCount() == 1);
        List<Path> files =
                TestFiles.listFiles(cluster.processes.getDirectory().resolve("disks")).stream()
                        .filter(file -> file.toString().endsWith(".partition"))
                        .filter(file -> file.toFile().length() > 0)
                        .toList();
        assertThat(files).hasSize(1);

        flipBit(files.getFirst());
        cluster.releaseStage(0);

        JobReport report = cluster.awaitCorrectOutput(jobId);
        assertThat(report.getCorruptPartitionCount()).isPositive();
        assertThat(report.getStages(0).getRebuiltTaskCount()).isEqualTo(1);
    }

    @Test
    void keepsProgressAndAccountingWhenTheLeaderIsKilled() throws Exception {
        cluster.holdStage(2);
        String jobId = cluster.submitGatedJob("lineage");
        cluster.awaitStageStart(2);
        JobReport before = cluster.client.getJob(jobId);
        List<Long> attemptCounts = List.of(cluster.countAttempts(0), cluster.countAttempts(1));

        cluster.revokeLeader(List.of());
        // A worker is billed for the election when it registers with the new leader. The gate
        // keeps the job from completing on one worker before the other has registered.
        cluster.awaitReport(jobId, "a new leader runs it", job -> job.getLeaderChangeCount() > 0);
        waitUntil(
                "both workers have registered with the new leader",
                () ->
                        cluster.client.getClusterStatus().getWorkersCount()
                                == TestCluster.WORKER_COUNT);
        cluster.releaseStage(2);

        JobReport report = cluster.awaitCorrectOutput(jobId);
        assertThat(List.of(cluster.countAttempts(0), cluster.countAttempts(1)))
                .isEqualTo(attemptCounts);
        assertThat(report.getSubmittedEpochSeconds()).isEqualTo(before.getSubmittedEpochSeconds());
        assertThat(report.getWallSeconds()).isGreaterThan(before.getWallSeconds());
        assertThat(report.getComputeSeconds()).isGreaterThan(before.getComputeSeconds());
        assertThat(report.getStages(0).getComputeSeconds())
                .isEqualTo(before.getStages(0).getComputeSeconds());
        assertThat(report)
                .matches(RecoveryIT::isFleetBilledForWallTime, "bills both workers throughout");
    }

    @Test
    void keepsWorkersPartitionsAfterRecoveryOfAllCoordinators() throws Exception {
        cluster.holdStage(2);
        String jobId = cluster.submitGatedJob("lineage");
        cluster.awaitStageStart(2);
        // The acknowledgement puts all earlier records in the decision log.
        cluster.client.setStatistics(cluster.client.getStatistics());
        List<Long> attemptCounts = List.of(cluster.countAttempts(0), cluster.countAttempts(1));

        cluster.processes.revokeProcesses(
                IntStream.range(0, 3).mapToObj(LocalCluster::getCoordinatorName).toList());
        cluster.processes.recoverGroup();
        for (int index = 0; index < 3; index++) {
            cluster.processes.startCoordinator(index);
        }
        cluster.awaitReport(jobId, "a new leader runs it", job -> job.getLeaderChangeCount() > 0);
        cluster.releaseStage(2);

        cluster.awaitCorrectOutput(jobId);
        assertThat(List.of(cluster.countAttempts(0), cluster.countAttempts(1)))
                .isEqualTo(attemptCounts);
    }

    @Test
    void completesWhileTheLeaderIsPaused() throws Exception {
        cluster.holdStage(1);
        String jobId = cluster.submitGatedJob("adaptive");
        cluster.awaitStageStart(1);
        String leaderName =
                LocalCluster.getCoordinatorName(cluster.processes.findLeaderIndex(cluster.client));

        cluster.processes.getProcesses().pauseProcess(leaderName);
        cluster.releaseStage(1);
        cluster.awaitCorrectOutput(jobId);

        cluster.processes.getProcesses().resumeProcess(leaderName);
        awaitThreeVoters();
        cluster.awaitCorrectOutput(jobId);
    }

    @Test
    void drainsWorkerOnNotice() throws Exception {
        cluster.holdStage(1);
        String jobId = cluster.submitGatedJob("adaptive");
        cluster.awaitStageStart(1);
        long attemptCount = cluster.countAttempts(0);
        String workerName = LocalCluster.getWorkerName(0);

        cluster.processes.getProcesses().terminateProcess(workerName);
        waitUntil(
                "the leader knows of the notice",
                () ->
                        cluster.client.getClusterStatus().getWorkersList().stream()
                                        .filter(worker -> !worker.getDraining())
                                        .count()
                                == 1);
        cluster.holdStage(2);
        cluster.releaseStage(1);
        waitUntil(
                "the worker has exited",
                () -> cluster.processes.getProcesses().findProcess(workerName).isEmpty());
        cluster.releaseStage(2);

        assertThat(cluster.awaitCorrectOutput(jobId).getRebuiltPartitionCount()).isZero();
        assertThat(cluster.countAttempts(0)).isEqualTo(attemptCount);
    }

    private static boolean isFleetBilledForWallTime(JobReport job) {
        double expectedSeconds = TestCluster.WORKER_COUNT * job.getWallSeconds();
        return Math.abs(job.getBilledWorkerSeconds() - expectedSeconds) < BILLING_TOLERANCE_SECONDS;
    }

    private void awaitThreeVoters() throws Exception {
        waitUntil(
                "all three coordinators vote",
                () -> LocalCluster.listVoterIds(cluster.client.getClusterStatus()).size() == 3);
    }

    private JobReport awaitSavedCheckpoint(String jobId, int stageIndex) throws Exception {
        return cluster.awaitReport(
                jobId,
                "the checkpoint of stage " + stageIndex + " is saved",
                job -> job.getStages(stageIndex).getCheckpointState().equals("saved"));
    }
}
