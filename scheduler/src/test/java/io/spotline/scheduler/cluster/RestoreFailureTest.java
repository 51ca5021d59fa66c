package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.ObjectFault;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores that fail because of the store or of a full disk. */
class RestoreFailureTest {
    private static final long OLDER_JOB_ID = 8;

    private final ScriptedCluster cluster = new ScriptedCluster();

    private String getStallReason() {
        return cluster.createReport().getStallReason();
    }

    private void finishTransfers(long workerId, TransferFinished.Builder result) {
        List<Transfer> transfers = List.copyOf(cluster.transfersByWorkerId.get(workerId));
        cluster.transfersByWorkerId.get(workerId).clear();
        for (Transfer transfer : transfers) {
            result.setTransferId(transfer.getTransferId())
                    .setKind(transfer.getKind())
                    .setStoreCopy(transfer.getStoreCopy())
                    .setPartition(
                            PartitionInfo.newBuilder()
                                    .setKey(transfer.getKey())
                                    .setDigest(transfer.getDigest()));
            cluster.reportEvent(workerId, WorkerEvent.newBuilder().setTransferFinished(result));
        }
    }

    private void replaceWorkerOfSavedStage() {
        cluster.addWorker(1, 1);
        cluster.submitChain(2, 1, INPUT_KIND_SHUFFLE, PolicyKind.CHECKPOINT_ALL);
        cluster.finishStagesBefore(1);
        cluster.advanceTime(1_000_000);
        finishTransfers(1, TransferFinished.newBuilder());
        cluster.removeWorker(1);
        cluster.addWorker(2, 1);
    }

    private void failRestores(ObjectFault fault, int seconds) {
        for (int second = 0; second < seconds; second++) {
            finishTransfers(
                    2,
                    TransferFinished.newBuilder()
                            .setOutcome(TransferOutcome.TRANSFER_OUTCOME_FAILED)
                            .setErrorMessage("cause of the failure")
                            .setObjectFault(fault));
            cluster.advanceTime(1_000_000);
        }
    }

    @Test
    void reportsFailingRestoresAndKeepsTheCheckpoint() {
        replaceWorkerOfSavedStage();
        failRestores(ObjectFault.OBJECT_FAULT_NONE, 600);

        assertThat(cluster.createReport().getState()).isEqualTo(JobStates.STALLED);
        assertThat(getStallReason()).contains("cause of the failure");
        assertThat(cluster.leases).noneMatch(lease -> lease.getStageIndex() == 0);
    }

    @Test
    void rebuildsThePartitionOfAnUnreadableObject() {
        replaceWorkerOfSavedStage();
        failRestores(ObjectFault.OBJECT_FAULT_REFUSED, 60);

        assertThat(cluster.leases).anyMatch(lease -> lease.getStageIndex() == 0);
    }

    @Test
    void rebuildsOnlyAfterPersistentInternalErrors() {
        replaceWorkerOfSavedStage();

        failRestores(ObjectFault.OBJECT_FAULT_INTERNAL_ERROR, 590);
        assertThat(cluster.createReport().getState()).isEqualTo(JobStates.STALLED);
        assertThat(getStallReason()).contains("cause of the failure");
        assertThat(cluster.leases).noneMatch(lease -> lease.getStageIndex() == 0);

        failRestores(ObjectFault.OBJECT_FAULT_INTERNAL_ERROR, 90);
        assertThat(cluster.leases).anyMatch(lease -> lease.getStageIndex() == 0);
    }

    @Test
    void keepsTheCheckpointIfAnOutageSeparatesTwoRefusals() {
        replaceWorkerOfSavedStage();

        for (int roundIndex = 0; roundIndex < 5; roundIndex++) {
            failRestores(ObjectFault.OBJECT_FAULT_REFUSED, 25);
            failRestores(ObjectFault.OBJECT_FAULT_NONE, 90);
        }

        assertThat(cluster.leases).noneMatch(lease -> lease.getStageIndex() == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void suspendsAJobWhoseRestoreExceedsTheDiskBesideAnotherJob(boolean isStoreCopy) {
        cluster.addWorker(1, 3);
        cluster.submitChain(OLDER_JOB_ID, 2, 1, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.submitChain(
                2,
                isStoreCopy ? 2 : 1,
                INPUT_KIND_SHUFFLE,
                isStoreCopy ? PolicyKind.ADAPTIVE : PolicyKind.CHECKPOINT_ALL);
        cluster.advanceTime(1_000_000);
        finishExpensiveTask(cluster.leases.removeLast());
        cluster.advanceTime(1_000_000);
        finishTransfers(1, TransferFinished.newBuilder());
        cluster.removeWorker(1);
        cluster.leases.clear();
        cluster.addWorker(2, 3);

        for (int second = 0; second < 120 && !getStallReason().contains("beside job"); second++) {
            failLeases();
            // The last restore is still in flight at the suspension.
            if (second < 10) {
                finishTransfers(
                        2,
                        TransferFinished.newBuilder()
                                .setOutcome(TransferOutcome.TRANSFER_OUTCOME_FAILED)
                                .setExceedsDiskBudget(true));
            }
            cluster.advanceTime(1_000_000);
        }
        assertThat(getStallReason()).contains("the disks are too small for this job beside job");

        cluster.deletedKeys.clear();
        finishTransfers(2, TransferFinished.newBuilder());
        cluster.advanceTime(1_000_000);
        cluster.advanceTime(1_000_000);
        assertThat(cluster.deletedKeys)
                .map(PartitionKey::getJobId)
                .containsExactly(ScriptedCluster.JOB_ID);
        assertThat(cluster.transfersByWorkerId.get(2L)).isEmpty();

        cluster.commitRecord(
                MetadataRecord.newBuilder()
                        .setJobId(OLDER_JOB_ID)
                        .setJobEnded(JobReport.newBuilder()));
        cluster.advanceTime(1_000_000);
        assertThat(cluster.transfersByWorkerId.get(2L))
                .filteredOn(transfer -> transfer.getKind() == TransferKind.TRANSFER_KIND_RESTORE)
                .map(Transfer::getStoreCopy)
                .containsExactly(isStoreCopy);
    }

    private void finishExpensiveTask(ScriptedCluster.Lease lease) {
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        event.getTaskSucceededBuilder()
                .setAttemptId(lease.task().getAttemptId())
                .getPartitionBuilder()
                .setKey(lease.task().getKey())
                .setDigest(1)
                .setStoredBytes(1000)
                .setComputeMicros(1_000_000_000);
        cluster.reportEvent(lease.workerId(), event);
    }

    /** Only the attempts of the older job exceed the disk budget. */
    private void failLeases() {
        for (ScriptedCluster.Lease lease : List.copyOf(cluster.leases)) {
            boolean isOlderJob = lease.task().getKey().getJobId() == OLDER_JOB_ID;
            cluster.failTask(
                    lease,
                    ScriptedCluster.createFailure(FailureKind.FAILURE_KIND_WORKER, "failure")
                            .setExceedsDiskBudget(isOlderJob)
                            .setIsExternal(!isOlderJob));
        }
    }
}
