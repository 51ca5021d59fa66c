package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.scheduler.PolicyKind;
import org.junit.jupiter.api.Test;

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
}
