package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.Prefetch;
import io.spotline.scheduler.PolicyKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrefetcherTest {
    private static final int WORKER_COUNT = 4;

    private final ScriptedCluster cluster = new ScriptedCluster();

    /** Leaves the source's task on worker 1 running. */
    private void runUntilLastTask(InputKind kind, long partitionBytes) {
        for (long workerId = 1; workerId <= WORKER_COUNT; workerId++) {
            cluster.addWorker(workerId, 1);
        }
        cluster.partitionBytes = partitionBytes;
        cluster.submitChain(2, WORKER_COUNT, kind, PolicyKind.LINEAGE);
        cluster.advanceTime(100_000);
        List.copyOf(cluster.leases).stream()
                .filter(lease -> lease.workerId() != 1)
                .forEach(lease -> cluster.finishTask(lease, 1));
        cluster.advanceTime(100_000);
    }

    private List<InputRange> listHintedRanges(long workerId) {
        return cluster.messagesByWorkerId.get(workerId).stream()
                .flatMap(message -> message.getPrefetchesList().stream())
                .map(Prefetch::getRange)
                .toList();
    }

    @Test
    void hintsIdleWorkersAndLeasesTheSameTasksToThem() {
        runUntilLastTask(InputKind.INPUT_KIND_SHUFFLE, 100 << 20);
        assertThat(listHintedRanges(1)).isEmpty();
        assertThat(listHintedRanges(2)).hasSize(1);

        cluster.finishTask(1);

        assertThat(cluster.leases)
                .hasSize(WORKER_COUNT)
                .allSatisfy(
                        lease ->
                                assertThat(lease.task().getInputsList())
                                        .isEqualTo(listHintedRanges(lease.workerId())));
    }

    @Test
    void hintsSmallSlicesOnlyAfterTheLastResultAndLeasesNothingBeforeTheCommit() {
        runUntilLastTask(InputKind.INPUT_KIND_SHUFFLE, 1000);
        assertThat(listHintedRanges(2)).isEmpty();

        cluster.commitsRecords = false;
        cluster.finishTask(1);

        assertThat(listHintedRanges(2)).hasSize(1);
        assertThat(cluster.messagesByWorkerId.get(2L))
                .flatExtracting(LeaderMessage::getPartialLocationsList)
                .singleElement()
                .satisfies(table -> assertThat(table.getDigestsList()).hasSize(WORKER_COUNT));
        assertThat(cluster.leases).isEmpty();
    }

    @Test
    void leavesNarrowTasksToTheHoldersOfTheirInput() {
        runUntilLastTask(InputKind.INPUT_KIND_NARROW, 100 << 20);
        cluster.finishTask(1);

        assertThat(listHintedRanges(2)).isEmpty();
    }
}
