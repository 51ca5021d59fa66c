package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.Peer;
import io.spotline.scheduler.PolicyKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class BroadcastGroupsTest {
    private static final int WORKER_COUNT = 25;

    private final ScriptedCluster cluster = new ScriptedCluster();

    private void startReaders(int broadcastFileCount, long fileBytes) {
        for (long workerId = 1; workerId <= WORKER_COUNT; workerId++) {
            cluster.addWorker(workerId, 1);
        }
        cluster.partitionBytes = fileBytes;
        cluster.graphEditor = graph -> graph.getStagesBuilder(1).setFixedTaskCount(100);
        cluster.submitChain(
                2, broadcastFileCount, InputKind.INPUT_KIND_BROADCAST, PolicyKind.LINEAGE);
        cluster.finishStagesBefore(1);
    }

    private List<Long> listRelayIds(long workerId) {
        return cluster.messagesByWorkerId.get(workerId).stream()
                .flatMap(message -> message.getBroadcastRelaysList().stream())
                .flatMap(relays -> relays.getPeersList().stream())
                .map(Peer::getWorkerId)
                .toList();
    }

    @Test
    void givesTheMembersOfAGroupOneListOnce() {
        startReaders(10, 1_000_000);
        cluster.finishTask(1);

        assertThat(listRelayIds(2))
                .containsExactly(2L, 7L, 12L, 17L, 22L)
                .isEqualTo(listRelayIds(22));
        assertThat(listRelayIds(1)).containsExactly(1L, 6L, 11L, 16L, 21L);
    }

    @Test
    void givesALaterReaderOnlyEarlierMembersThatAreAlive() {
        startReaders(10, 1_000_000);
        cluster.removeWorker(16);
        cluster.addWorker(26, 1);

        assertThat(listRelayIds(26)).containsExactly(1L, 6L, 11L, 21L);
    }

    @Test
    void leavesOneLargeFileToTheTreeOfItsHolder() {
        startReaders(1, 100_000_000);

        assertThat(cluster.leases).hasSizeGreaterThanOrEqualTo(WORKER_COUNT);
        assertThat(listRelayIds(2)).isEmpty();
    }
}
