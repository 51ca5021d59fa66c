package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The source tasks that four workers of one slot prefetch from the store. */
class SourceQueueTest {
    private static final int WORKER_COUNT = 4;
    private static final long TASK_MICROS = 1_000_000;

    private final ScriptedCluster cluster = new ScriptedCluster();

    private void submitJob(int taskCount) {
        for (int workerId = 1; workerId <= WORKER_COUNT; workerId++) {
            cluster.addWorker(workerId, 1);
        }
        cluster.computeMicros = TASK_MICROS;
        cluster.setS3Source(16 << 20);
        cluster.submitChain(3, taskCount, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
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
        submitJob(20);
        assertThat(cluster.leases).hasSize(WORKER_COUNT);

        cluster.startTask(listLeases(1).getFirst());
        assertThat(listLeases(1)).hasSize(2);
        assertThat(cluster.leases).hasSize(WORKER_COUNT + 1);
    }

    @Test
    void keepsTwoReadsPerSlotAfterTheFirstWave() {
        submitJob(20);
        runFirstTask(1);
        assertThat(cluster.leases).hasSize(WORKER_COUNT);

        runFirstTask(2);
        assertThat(cluster.leases).hasSize(2 * WORKER_COUNT);
    }

    /** Leaves one task without a lease, and {@code readerCount} workers waiting for the store. */
    private void startLastWave(int readerCount) {
        submitJob(WORKER_COUNT + 2);
        runFirstTask(1);
        for (long workerId = 1; workerId <= WORKER_COUNT; workerId++) {
            Lease lease = listLeases(workerId).getFirst();
            cluster.reportEvent(
                    workerId,
                    WorkerEvent.newBuilder()
                            .setInputsFetchedAttemptId(lease.task().getAttemptId()));
            if (workerId > readerCount) {
                cluster.startTask(lease);
            }
        }
    }

    @Test
    void queuesInTheLastWaveOnceMostReadsOutlastATask() {
        startLastWave(3);
        cluster.advanceTime(TASK_MICROS / 2);
        assertThat(cluster.leases).hasSize(WORKER_COUNT);

        cluster.advanceTime(TASK_MICROS);
        assertThat(listLeases(1)).hasSize(2);
    }

    @Test
    void queuesNoLastTaskBehindASingleSlowRead() {
        startLastWave(1);
        cluster.advanceTime(2 * TASK_MICROS);

        assertThat(cluster.leases).hasSize(WORKER_COUNT);
    }
}
