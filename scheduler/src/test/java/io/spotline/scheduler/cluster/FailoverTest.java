package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.CheckpointRepaired;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.scheduler.PolicyKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader with workers 1 and 2 is replaced after the first stage of its job. */
class FailoverTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    @BeforeEach
    void finishFirstStage() {
        cluster.addWorker(1, 1);
        cluster.addWorker(2, 1);
        cluster.advanceTime(ScriptedCluster.GRACE_MICROS);
        cluster.submitChain(2, 2, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.finishStagesBefore(1);
    }

    /** A submission of release 0.3.0 lacks {@code has_output_marker}. */
    @Test
    void requiresTheOutputMarkerOfAnUpgradedJobOnWorkers() {
        JobSubmitted.Builder submission =
                cluster.records.stream()
                        .filter(MetadataRecord::hasJobSubmitted)
                        .findFirst()
                        .orElseThrow()
                        .getJobSubmitted()
                        .toBuilder()
                        .clearHasOutputMarker();
        submission.getDefinitionBuilder().setOutputUri("file:///volume/output");
        cluster.records.replaceAll(
                record ->
                        record.hasJobSubmitted()
                                ? record.toBuilder().setJobSubmitted(submission).build()
                                : record);
        cluster.replaceLeader();
        cluster.addWorker(3, 1);
        cluster.advanceTime(ScriptedCluster.GRACE_MICROS);

        assertThat(cluster.messagesByWorkerId.get(3L))
                .flatMap(LeaderMessage::getStartedJobsList)
                .map(JobStart::getHasOutputMarker)
                .containsExactly(true);
    }

    @Test
    void awaitsWorkersAfterImportOfStatistics() {
        cluster.commitRecord(
                MetadataRecord.newBuilder()
                        .setStatistics(RevocationStatistics.getDefaultInstance()));
        cluster.replaceLeader();

        assertSecondWorkerIsAwaited();
    }

    @Test
    void awaitsWorkersAfterLeaderThatEndedAJobDuringItsWait() {
        cluster.commitRecord(
                MetadataRecord.newBuilder()
                        .setJobId(8)
                        .setJobSubmitted(JobSubmitted.getDefaultInstance()));
        cluster.replaceLeader();
        cluster.addWorker(1, 1);
        cluster.commitRecord(
                MetadataRecord.newBuilder()
                        .setJobId(8)
                        .setJobEnded(JobReport.getDefaultInstance()));
        cluster.replaceLeader();

        assertSecondWorkerIsAwaited();
    }

    @Test
    void countsRepeatedRegistrationOnce() {
        cluster.replaceLeader();
        cluster.addWorker(1, 1);

        assertSecondWorkerIsAwaited();
    }

    @Test
    void awaitsWorkerThatJoinedJustBeforeTheFailover() {
        cluster.addWorker(3, 1);
        cluster.replaceLeader();
        cluster.addWorker(3, 1);

        assertSecondWorkerIsAwaited();
    }

    @Test
    void leasesNoTaskToAWorkerThatTheNextLeaderWouldNotAwait() {
        cluster.removeWorker(1);
        cluster.removeWorker(2);
        cluster.commitsRecords = false;

        cluster.addWorker(3, 1);

        assertThat(cluster.leases).isEmpty();
    }

    @Test
    void stopsWaitingForLostWorker() {
        cluster.replaceLeader();
        cluster.addWorker(1, 1);

        cluster.removeWorker(2);

        assertThat(cluster.leases).isNotEmpty();
        assertThat(cluster.createReport().getRevocationCount()).isEqualTo(1);
    }

    @Test
    void stopsWaitingAfterGracePeriod() {
        cluster.replaceLeader();
        cluster.addWorker(1, 1);

        cluster.advanceTime(ScriptedCluster.GRACE_MICROS);

        assertThat(cluster.leases).isNotEmpty();
        assertThat(cluster.createReport().getRevocationCount()).isEqualTo(1);
    }

    @Test
    void countsRepairThatNoAccountingRecordIncludes() {
        cluster.commitRecord(
                MetadataRecord.newBuilder()
                        .setJobId(ScriptedCluster.JOB_ID)
                        .setCheckpointRepaired(CheckpointRepaired.newBuilder().setObjectId(5)));

        cluster.replaceLeader();

        assertThat(cluster.createReport().getCorruptCheckpointPartitionCount()).isEqualTo(1);
    }

    @Test
    void includesLaterRegistrationsInComputeTimeOfJobThatFailsDuringTheWait() {
        ScriptedCluster.Lease lease = cluster.leases.getFirst();
        PartitionInfo.Builder result =
                PartitionInfo.newBuilder()
                        .setKey(lease.task().getKey())
                        .setObjectId(1)
                        .setComputeMicros(9_000_000);
        PartitionInfo.Builder otherDigest =
                PartitionInfo.newBuilder()
                        .setKey(lease.task().getKey().toBuilder().setStageIndex(0))
                        .setDigest(2);
        cluster.replaceLeader();

        cluster.registerWorker(cluster.createRegistration(1, 1).addPartitions(otherDigest));
        cluster.registerWorker(cluster.createRegistration(2, 1).addPartitions(result));

        JobReport report = cluster.findFinalReport().orElseThrow();
        assertThat(report.getFailure().getMessage()).contains("nondeterministic");
        assertThat(report.getComputeSeconds()).isGreaterThan(9);
    }

    private void assertSecondWorkerIsAwaited() {
        cluster.addWorker(1, 1);
        assertThat(cluster.leases).isEmpty();
        cluster.addWorker(2, 1);
        assertThat(cluster.leases).isNotEmpty();
    }
}
