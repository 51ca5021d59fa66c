package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.scheduler.PolicyKind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RebuildSpaceTest {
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
    @ExpectedToFail("Full disks are inconclusive while a worker is absent, so nothing is evicted")
    void evictsALaterInputOfAJoinDespiteAnAbsentWorker() {
        removeWorkerDuringJoin();

        assertRebuildEvictsLaterInput(3600);
    }

    /** Stage 3 joins stage 1, which reads stage 0, with stage 2, which is a source. */
    private void removeWorkerDuringJoin() {
        cluster.graphEditor =
                graph -> {
                    graph.getStagesBuilder(3).addInputs(graph.getStages(2).getInputs(0));
                    graph.getStagesBuilder(2)
                            .clearInputs()
                            .setSource(graph.getStages(0).getSource());
                };
        cluster.addWorker(1, 1);
        cluster.addWorker(2, 1);
        cluster.submitChain(4, 2, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.finishStagesBefore(3);
        cluster.removeWorker(1);
    }

    private void assertRebuildEvictsLaterInput(int timeoutSeconds) {
        TaskFailed.Builder failure =
                ScriptedCluster.createFailure(
                                FailureKind.FAILURE_KIND_WORKER, "exceeds diskBudgetBytes")
                        .setExceedsDiskBudget(true);

        assertThat(cluster.leases).map(ScriptedCluster.Lease::getStageIndex).contains(0);
        for (int second = 0; second < timeoutSeconds && cluster.deletedKeys.isEmpty(); second++) {
            List.copyOf(cluster.leases).stream()
                    .filter(lease -> lease.getStageIndex() < 3)
                    .forEach(lease -> cluster.failTask(lease, failure));
            cluster.advanceTime(1_000_000);
        }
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
