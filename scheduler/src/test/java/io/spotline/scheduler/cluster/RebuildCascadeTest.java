package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.StageReport;
import io.spotline.protocol.message.TransferKind;
import io.spotline.scheduler.PolicyKind;
import java.util.List;
import org.junit.jupiter.api.Test;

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
}
