package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.AttemptProgress;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JvmRequest;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.message.WorkerStatus;
import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.SchedulerEvent;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class UsableWorkersTest {
    private static final long UPDATE_MICROS = 2_000_000;

    private final ScriptedCluster cluster = new ScriptedCluster();

    private void advanceSeconds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            cluster.advanceTime(1_000_000);
        }
    }

    @Test
    void countsAWholeWorkerForADedicatedJvm() {
        cluster.addWorker(1, 4);
        cluster.submitChain(8, 1, 1, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        cluster.submitChain(9, 1, 1, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        cluster.reportEvent(
                1, WorkerEvent.newBuilder().setJvmRequest(JvmRequest.newBuilder().setJobId(9)));

        advanceSeconds(2);

        assertThat(cluster.getUsableWorkerCount()).isEqualTo(2);
    }

    @Test
    void countsASubstituteForAWorkerThatFailsEveryAttempt() {
        cluster.addWorker(1, 1);
        cluster.submitChain(1, 1, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);

        cluster.failEveryLease(
                ScriptedCluster.createFailure(FailureKind.FAILURE_KIND_WORKER, "I/O error"), 10);

        assertThat(cluster.getUsableWorkerCount()).isEqualTo(2);
    }

    @Test
    void countsThePartsOfALongDivisibleTask() {
        cluster.addWorker(1, 1);
        cluster.division = DivisionKind.DIVISION_KIND_BY_ORDINAL;
        cluster.submitChain(1, 1, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        ScriptedCluster.Lease lease = cluster.leases.getFirst();
        cluster.startTask(lease);
        cluster.reportEvent(
                1,
                WorkerEvent.newBuilder()
                        .setProgress(
                                AttemptProgress.newBuilder()
                                        .setAttemptId(lease.task().getAttemptId())
                                        .setRemainingMicros(2_500_000_000L)
                                        .setPositionCount(1000)
                                        .setDivisibleCount(900)));

        advanceSeconds(2);

        assertThat(cluster.getUsableWorkerCount()).isEqualTo(10);
    }

    @Test
    void releasesTheWorkerWithoutTheStoreAndKeepsAHealthyOne() {
        cluster.autoscaling = new AutoscalingConfig(6, Duration.ofSeconds(30));
        cluster.replaceLeader();
        cluster.addWorker(1, 1);
        cluster.addWorker(2, 1);
        cluster.reportEvent(1, WorkerEvent.newBuilder().setStoreReachable(false));

        advanceSeconds(60);

        assertThat(cluster.createWorkerStatuses())
                .extracting(WorkerStatus::getDraining)
                .containsExactly(true, false);
    }

    @ParameterizedTest
    @CsvSource({"LINEAGE, true", "COPIES_2, true", "LINEAGE, false", "COPIES_2, false"})
    void releasesTheWorkersOfAJobWhoseEndIsDelayed(PolicyKind policy, boolean isCancelled) {
        startAutoscaledJob(policy);

        if (isCancelled) {
            cluster.deliverEvent(new SchedulerEvent.CancellationPending(ScriptedCluster.JOB_ID));
        } else {
            cluster.commitsRecords = false;
            cluster.failTask(
                    cluster.leases.getFirst(), FailureKind.FAILURE_KIND_FATAL, "invalid record");
            while (!cluster.leases.isEmpty()) {
                cluster.finishTask(1);
            }
            advanceSeconds(60);
            assertThat(countReleasedWorkers()).isZero();
        }
        advanceSeconds(40);

        assertThat(countReleasedWorkers()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"LINEAGE", "COPIES_2"})
    void keepsTheWorkersOfAJobDuringALongCommitCheck(PolicyKind policy) {
        startAutoscaledJob(policy);
        cluster.decidesCommits = false;
        while (!cluster.leases.isEmpty()) {
            cluster.finishTask(1);
        }

        advanceSeconds(300);

        assertThat(countReleasedWorkers()).isZero();
    }

    @Test
    @ExpectedToFail("The scheduler cannot distinguish a refused publication from a slow one")
    void releasesTheWorkersOfAJobWhosePublicationIsRefused() {
        cluster.minWorkerCount = 3;
        startAutoscaledJob(PolicyKind.LINEAGE);
        while (!cluster.leases.isEmpty()) {
            cluster.finishTask(1);
        }
        assertThat(cluster.isCommitDecided()).isTrue();

        advanceSeconds(600);

        assertThat(countReleasedWorkers()).isEqualTo(2);
    }

    private void startAutoscaledJob(PolicyKind policy) {
        cluster.autoscaling = new AutoscalingConfig(3, Duration.ofSeconds(30));
        cluster.replaceLeader();
        LongStream.rangeClosed(1, 3).forEach(workerId -> cluster.addWorker(workerId, 1));
        cluster.submitChain(2, 3, InputKind.INPUT_KIND_SHUFFLE, policy);
        cluster.finishStagesBefore(1);
        cluster.finishTask(1);
        advanceSeconds(40);
        assertThat(countReleasedWorkers()).isZero();
    }

    private long countReleasedWorkers() {
        return cluster.messagesByWorkerId.values().stream()
                .filter(messages -> messages.stream().anyMatch(LeaderMessage::getReleased))
                .count();
    }

    @Test
    void keepsExistingWorkersAfterLastJobButRequestsNoOthers() {
        cluster.addWorker(1, 1);
        cluster.addWorker(2, 1);
        cluster.submitChain(2, 1299, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.advanceTime(UPDATE_MICROS);
        assertThat(cluster.getUsableWorkerCount()).isEqualTo(1299);

        cluster.commitRecord(
                MetadataRecord.newBuilder()
                        .setJobId(ScriptedCluster.JOB_ID)
                        .setJobEnded(JobReport.getDefaultInstance()));
        cluster.advanceTime(UPDATE_MICROS);
        assertThat(cluster.getUsableWorkerCount()).isEqualTo(2);

        // This worker was requested while the job ran.
        cluster.addWorker(3, 1);
        cluster.advanceTime(UPDATE_MICROS);
        assertThat(cluster.getUsableWorkerCount()).isEqualTo(3);

        cluster.advanceTime(AutoscalingConfig.DEFAULT_WORKER_STARTUP_TIME.toNanos() / 1000);
        assertThat(cluster.getUsableWorkerCount()).isEqualTo(1);
    }
}
