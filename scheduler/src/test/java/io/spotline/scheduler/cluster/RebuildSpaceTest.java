package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RebuildSpaceTest {
    private static final long BUDGET_BYTES = 1_000_000;

    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void evictsLaterLevelsForTheLevelThatIsRebuilt() {
        for (long workerId = 1; workerId <= 2; workerId++) {
            cluster.registerWorker(
                    cluster.createRegistration(workerId, 1).setDiskBudgetBytes(5300));
        }
        cluster.submitChain(6, 2, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.finishStagesBefore(4);
        cluster.removeWorker(2);
        cluster.advanceTime(200_000);
        assertThat(cluster.deletedKeys).isEmpty();

        cluster.finishTask(
                cluster.leases.stream()
                        .filter(
                                lease ->
                                        lease.workerId() == 1
                                                && lease.task().getKey().getStageIndex() == 0)
                        .findFirst()
                        .orElseThrow(),
                1);
        cluster.advanceTime(200_000);

        assertThat(cluster.deletedKeys).extracting(PartitionKey::getStageIndex).containsExactly(3);
    }

    @Test
    void evictsALaterInputOfAJoinUntilTheEarlierOneIsRebuilt() {
        removeWorkerDuringJoin();
        cluster.addWorker(3, 1);

        assertRebuildEvictsLaterInput(300);
    }

    @Test
    void evictsALaterInputOfAJoinDespiteAnAbsentWorker() {
        removeWorkerDuringJoin();

        assertRebuildEvictsLaterInput(3600);
    }

    @Test
    void keepsLaterStagesWhileTheRebuildAloneExceedsTheRegisteredDisks() {
        cluster.partitionBytes = BUDGET_BYTES * 6 / 10;
        removeWorkerDuringJoin();

        failUntilDeletion(3, 3600);

        assertThat(cluster.deletedKeys).isEmpty();
        assertThat(cluster.createReport().getStallReason()).contains("diskBudgetBytes");
    }

    @Test
    void evictsALaterStageForARestore() {
        submitJoin(PolicyKind.CHECKPOINT_ALL);
        for (int round = 0; round < 4; round++) {
            cluster.finishStagesBefore(3);
            cluster.advanceTime(1_000_000);
            finishTransfers(TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED);
        }
        cluster.removeWorker(1);
        cluster.addWorker(3, 1);
        cluster.deletedKeys.clear();

        failUntilDeletion(3, 300);
        finishTransfers(TransferOutcome.TRANSFER_OUTCOME_FAILED);

        assertThat(cluster.deletedKeys).map(PartitionKey::getStageIndex).isNotEmpty();
        for (int round = 0; round < 4; round++) {
            cluster.advanceTime(10_000_000);
            finishTransfers(TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED);
        }
        assertThat(cluster.leases).map(ScriptedCluster.Lease::getStageIndex).containsOnly(3);
        cluster.finishStagesBefore(4);
        assertThat(cluster.isCommitDecided()).isTrue();
    }

    @ParameterizedTest(name = "fitsInPlanOrder={0}")
    @ValueSource(booleans = {false, true})
    void runsTheStagesInPlanOrderBeforeFullDisksFailTheJob(boolean fitsInPlanOrder) {
        evictBranchThatRanEarly();

        assertThat(cluster.findFailure()).isEmpty();
        assertThat(cluster.deletedKeys).map(PartitionKey::getStageIndex).containsOnly(2);
        assertThat(cluster.leases).map(ScriptedCluster.Lease::getStageIndex).containsOnly(1);
        if (fitsInPlanOrder) {
            cluster.finishStagesBefore(4);
            assertThat(cluster.isCommitDecided()).isTrue();
        } else {
            cluster.failEveryLease(createDiskFailure(), 300);
            assertThat(cluster.findFailure().orElseThrow().getMessage())
                    .contains("diskBudgetBytes");
        }
    }

    @Test
    void keepsThePlanOrderUnderANewLeader() {
        evictBranchThatRanEarly();

        cluster.replaceLeader();
        cluster.addWorker(1, 8);
        cluster.addWorker(2, 8);

        assertThat(cluster.leases).map(ScriptedCluster.Lease::getStageIndex).containsOnly(0);
        cluster.finishStagesBefore(4);
        assertThat(cluster.isCommitDecided()).isTrue();
    }

    /** Stage 2 completes before stage 1, which does not fit beside it. */
    private void evictBranchThatRanEarly() {
        submitJoin(PolicyKind.LINEAGE);
        cluster.finishStagesBefore(1);
        for (int second = 0; second < 600 && cluster.deletedKeys.isEmpty(); second++) {
            List.copyOf(cluster.leases).stream()
                    .filter(lease -> lease.getStageIndex() == 2)
                    .forEach(lease -> cluster.finishTask(lease, 1));
            failUntilDeletion(2, 1);
        }
        cluster.advanceTime(10_000_000);
    }

    private void removeWorkerDuringJoin() {
        submitJoin(PolicyKind.LINEAGE);
        cluster.finishStagesBefore(1);
        cluster.partitionBytes = 1000;
        cluster.finishStagesBefore(3);
        cluster.removeWorker(1);
    }

    /** Stage 3 joins stage 1, which reads stage 0, with stage 2, which is a source. */
    private void submitJoin(PolicyKind policy) {
        cluster.graphEditor =
                graph -> {
                    graph.getStagesBuilder(3).addInputs(graph.getStages(2).getInputs(0));
                    graph.getStagesBuilder(2)
                            .clearInputs()
                            .setSource(graph.getStages(0).getSource());
                };
        for (long workerId = 1; workerId <= 2; workerId++) {
            cluster.registerWorker(
                    cluster.createRegistration(workerId, 1).setDiskBudgetBytes(BUDGET_BYTES));
        }
        cluster.submitChain(4, 2, InputKind.INPUT_KIND_SHUFFLE, policy);
    }

    private static TaskFailed.Builder createDiskFailure() {
        return ScriptedCluster.createFailure(
                        FailureKind.FAILURE_KIND_WORKER, "exceeds diskBudgetBytes")
                .setExceedsDiskBudget(true);
    }

    private void finishTransfers(TransferOutcome outcome) {
        for (long workerId : List.copyOf(cluster.transfersByWorkerId.keySet())) {
            List<Transfer> transfers = List.copyOf(cluster.transfersByWorkerId.get(workerId));
            cluster.transfersByWorkerId.get(workerId).clear();
            for (Transfer transfer : transfers) {
                WorkerEvent.Builder event = WorkerEvent.newBuilder();
                event.getTransferFinishedBuilder()
                        .setTransferId(transfer.getTransferId())
                        .setKind(transfer.getKind())
                        .setOutcome(outcome)
                        .setExceedsDiskBudget(outcome == TransferOutcome.TRANSFER_OUTCOME_FAILED)
                        .getPartitionBuilder()
                        .setKey(transfer.getKey())
                        .setDigest(transfer.getDigest());
                cluster.reportEvent(workerId, event);
            }
        }
    }

    /**
     * Full disks fail all transfers, and the attempts of the stages before {@code endStageIndex}.
     */
    private void failUntilDeletion(int endStageIndex, int timeoutSeconds) {
        for (int second = 0; second < timeoutSeconds && cluster.deletedKeys.isEmpty(); second++) {
            List.copyOf(cluster.leases).stream()
                    .filter(lease -> lease.getStageIndex() < endStageIndex)
                    .forEach(lease -> cluster.failTask(lease, createDiskFailure()));
            finishTransfers(TransferOutcome.TRANSFER_OUTCOME_FAILED);
            cluster.advanceTime(1_000_000);
        }
    }

    private void assertRebuildEvictsLaterInput(int timeoutSeconds) {
        assertThat(cluster.leases).map(ScriptedCluster.Lease::getStageIndex).contains(0);
        failUntilDeletion(3, timeoutSeconds);
        cluster.advanceTime(10_000_000);

        assertThat(cluster.findFailure()).isEmpty();
        assertThat(cluster.deletedKeys)
                .map(PartitionKey::getStageIndex)
                .contains(2)
                .doesNotContain(0);
        assertThat(cluster.leases).map(ScriptedCluster.Lease::getStageIndex).containsOnly(0);
        cluster.finishStagesBefore(4);
        assertThat(cluster.isCommitDecided()).isTrue();
    }
}
