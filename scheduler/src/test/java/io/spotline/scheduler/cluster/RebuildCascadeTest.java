package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.StageReport;
import io.spotline.protocol.message.TransferKind;
import io.spotline.scheduler.PolicyKind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RebuildCascadeTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    private List<Integer> listCopiedStageIndexesAfter(int seconds) {
        for (int second = 0; second < seconds; second++) {
            cluster.advanceTime(1_000_000);
        }
        return cluster.transfersByWorkerId.values().stream()
                .flatMap(List::stream)
                .filter(transfer -> transfer.getKind() == TransferKind.TRANSFER_KIND_COPY)
                .map(transfer -> transfer.getKey().getStageIndex())
                .toList();
    }

    /** A copy of a stage costs 20 s, and its tasks take 1 ms, so the model chooses no copy. */
    @Test
    void copiesEarlierStagesOnceTheirRebuildHasCostMoreThanACopy() {
        for (long workerId = 1; workerId <= 4; workerId++) {
            cluster.addWorker(workerId, 1);
        }
        cluster.partitionBytes = 10_000_000_000L;
        cluster.submitChain(4, 4, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.ADAPTIVE);
        cluster.finishStagesBefore(3);
        assertThat(cluster.createReport().getStagesList().subList(0, 2))
                .map(StageReport::getCopyCount)
                .containsOnly(1);

        cluster.removeWorker(1);

        assertThat(listCopiedStageIndexesAfter(10)).doesNotContain(0, 1);
        assertThat(listCopiedStageIndexesAfter(30)).contains(0, 1);
    }

    /** Tasks take 1 ms, so a partition of 10 kB is at the limit of 100 s per GB. */
    @ParameterizedTest
    @CsvSource({"NONE, 1000000, 8", "NONE, 1000, 0", "LINEAGE, 1000000, 0"})
    void deletesConsumedStagesOnlyIfCheapAndUnprotected(
            PolicyKind policy, long partitionBytes, int expectedDeletionCount) {
        cluster.addWorker(1, 4);
        cluster.partitionBytes = partitionBytes;
        cluster.submitChain(4, 4, InputKind.INPUT_KIND_SHUFFLE, policy);

        cluster.finishStagesBefore(3);

        assertThat(cluster.deletedKeys)
                .hasSize(expectedDeletionCount)
                .noneMatch(key -> key.getStageIndex() >= 2);
    }

    @Test
    void rebuildsDeletedStagesAndThenKeepsThem() {
        cluster.addWorker(1, 4);
        cluster.partitionBytes = 1_000_000;
        cluster.submitChain(5, 4, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.NONE);
        cluster.finishStagesBefore(3);
        cluster.removeWorker(1);
        cluster.leases.clear();
        cluster.deletedKeys.clear();
        cluster.addWorker(2, 4);

        cluster.finishStagesBefore(4);

        assertThat(cluster.createReport().getRebuiltPartitionCount()).isEqualTo(12);
        assertThat(cluster.deletedKeys).isEmpty();
    }
}
