package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.InputKind.INPUT_KIND_NARROW;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.TaskSucceeded;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stage with a command and one task, and a sink. */
class NondeterministicCommandTest {
    private static final String OPTION = "withNondeterministicOutput()";

    private final ScriptedCluster cluster = new ScriptedCluster();

    private void submitJob(boolean isDeclared) {
        cluster.graphEditor =
                graph -> {
                    graph.getStagesBuilder(0).setIsNondeterministic(isDeclared);
                    graph.addStageIdentitiesBuilder().setHasCommand(true);
                    graph.addStageIdentitiesBuilder();
                };
        cluster.addWorker(1, 2);
        cluster.submitChain(2, 1, INPUT_KIND_NARROW, PolicyKind.LINEAGE);
    }

    private List<Lease> listLeases(int stageIndex) {
        return cluster.leases.stream()
                .filter(lease -> lease.getStageIndex() == stageIndex)
                .toList();
    }

    private void finishCommand(long digest) {
        finishLease(listLeases(0).getFirst(), digest);
    }

    private void finishLease(Lease lease, long digest) {
        cluster.leases.remove(lease);
        TaskSucceeded.Builder result =
                TaskSucceeded.newBuilder().setAttemptId(lease.task().getAttemptId());
        result.getPartitionBuilder()
                .setKey(lease.task().getKey())
                .setDigest(digest)
                .setRecordCount(1)
                .setComputeMicros(1000);
        cluster.reportEvent(lease.workerId(), WorkerEvent.newBuilder().setTaskSucceeded(result));
    }

    private Transfer finishTransfer(long workerId, TransferOutcome outcome) {
        Transfer transfer = cluster.transfersByWorkerId.get(workerId).removeLast();
        TransferFinished.Builder result =
                TransferFinished.newBuilder()
                        .setTransferId(transfer.getTransferId())
                        .setKind(transfer.getKind())
                        .setOutcome(outcome);
        result.getPartitionBuilder().setKey(transfer.getKey()).setDigest(transfer.getDigest());
        cluster.reportEvent(workerId, WorkerEvent.newBuilder().setTransferFinished(result));
        return transfer;
    }

    private void replaceWorker(long workerId) {
        cluster.removeWorker(workerId);
        cluster.addWorker(workerId + 1, 2);
    }

    @Test
    void replacesAResultThatIsLostBeforeItsUpload() {
        submitJob(true);
        finishCommand(11);
        assertThat(cluster.leases).isEmpty();

        replaceWorker(1);
        finishCommand(22);
        finishTransfer(2, TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED);

        assertThat(cluster.locationUpdates.getFirst().getDigestsList()).containsExactly(22L);
        cluster.finishTask(1);
        assertThat(cluster.isCommitDecided()).isTrue();
    }

    @Test
    void savesTheCheckpointThatAnEarlierLeaderHadOnlyUploaded() {
        submitJob(true);
        finishCommand(11);
        long objectId =
                finishTransfer(1, TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED).getTransferId();
        while (!cluster.records.getLast().hasStageCompleted()) {
            cluster.records.removeLast();
        }

        cluster.replaceLeader();
        cluster.addWorker(2, 2);
        cluster.advanceTime(10 * ScriptedCluster.GRACE_MICROS);

        assertThat(finishTransfer(2, TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED).getObjectId())
                .isEqualTo(objectId);
        assertThat(cluster.leases).extracting(Lease::getStageIndex).containsExactly(1);
    }

    @Test
    void failsIfTheStoreLosesAnAcceptedResult() {
        submitJob(true);
        finishCommand(11);
        finishTransfer(1, TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED);

        replaceWorker(1);
        finishTransfer(2, TransferOutcome.TRANSFER_OUTCOME_SOURCE_INVALID);

        assertThat(cluster.findFailure().orElseThrow().getMessage())
                .contains("the store has lost", OPTION);
        assertThat(listLeases(0)).isEmpty();
    }

    @Test
    void namesTheOptionAfterADifferingRebuild() {
        submitJob(false);
        finishCommand(11);

        replaceWorker(1);
        finishCommand(22);

        assertThat(cluster.findFailure().orElseThrow().getMessage())
                .contains("nondeterministic function", OPTION);
    }

    @Test
    void keepsACheapInputForTheRepetitionUnderThePolicyNone() {
        cluster.graphEditor =
                graph -> {
                    graph.addStageIdentitiesBuilder();
                    graph.addStageIdentitiesBuilder().setHasCommand(true);
                    graph.addStageIdentitiesBuilder();
                };
        cluster.partitionBytes = 1_000_000;
        cluster.addWorker(1, 2);
        cluster.submitChain(3, 1, INPUT_KIND_NARROW, PolicyKind.NONE);
        cluster.finishStagesBefore(1);
        finishLease(listLeases(1).getFirst(), 11);

        cluster.advanceTime(3_000_000);
        cluster.advanceTime(2_000_000);

        assertThat(listLeases(1)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsOneTaskAndWarnsOnlyIfItsResultDiffers(boolean differs) {
        submitJob(false);
        finishCommand(11);
        cluster.advanceTime(1_000_000);
        assertThat(listLeases(0)).isEmpty();
        cluster.advanceTime(2_000_000);
        cluster.advanceTime(2_000_000);

        finishCommand(differs ? 22 : 11);
        cluster.advanceTime(5_000_000);

        assertThat(listLeases(0)).isEmpty();
        assertThat(cluster.createReport().getStages(0).getAdvice().contains(OPTION))
                .isEqualTo(differs);
        cluster.finishTask(1);
        assertThat(cluster.isCommitDecided()).isTrue();
    }

    @Test
    void rebuildsAResultThatIsLostDuringItsRepetition() {
        submitJob(false);
        finishCommand(11);
        cluster.addWorker(2, 2);
        cluster.advanceTime(3_000_000);
        Lease repetition = listLeases(0).getFirst();
        assertThat(repetition.workerId()).isEqualTo(2);

        cluster.removeWorker(1);
        cluster.advanceTime(1_000_000);

        assertThat(listLeases(0)).hasSize(1).doesNotContain(repetition);
    }
}
