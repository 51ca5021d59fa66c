package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputKind;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The source tasks that four workers of one slot prefetch from the store. */
class SourceQueueTest {
    private static final int WORKER_COUNT = 4;

    private final ScriptedCluster cluster = new ScriptedCluster();

    private void submitJob() {
        for (int workerId = 1; workerId <= WORKER_COUNT; workerId++) {
            cluster.addWorker(workerId, 1);
        }
        cluster.setS3Source(16 << 20);
        cluster.submitChain(3, 20, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
    }

    private List<Lease> listLeases(long workerId) {
        return cluster.leases.stream().filter(lease -> lease.workerId() == workerId).toList();
    }

    private void runFirstTask(long workerId) {
        Lease lease = listLeases(workerId).getFirst();
        cluster.startTask(lease);
        cluster.finishTask(lease, 1);
    }

    @Test
    void startsTheSecondReadOfAWorkerWhenItsFirstHasEnded() {
        submitJob();
        assertThat(cluster.leases).hasSize(WORKER_COUNT);

        cluster.startTask(listLeases(1).getFirst());
        assertThat(listLeases(1)).hasSize(2);
        assertThat(cluster.leases).hasSize(WORKER_COUNT + 1);
    }

    @Test
    void keepsTwoReadsPerSlotAfterTheFirstWave() {
        submitJob();
        runFirstTask(1);
        assertThat(cluster.leases).hasSize(WORKER_COUNT);

        runFirstTask(2);
        assertThat(cluster.leases).hasSize(2 * WORKER_COUNT);
    }
}
