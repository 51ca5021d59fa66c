package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.lineage.LocationPublisher;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocationPublisherTest {
    private static final int WORKER_COUNT = 4;
    private static final long DELAY_MICROS =
            WORKER_COUNT * LocationPublisher.COPY_DELAY_MICROS_PER_SUBSCRIBER;

    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void announcesSecondHoldersInOneDeltaPerReader() {
        for (long workerId = 1; workerId <= WORKER_COUNT; workerId++) {
            cluster.addWorker(workerId, 1);
        }
        cluster.submitChain(2, WORKER_COUNT, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.COPIES_3);
        cluster.finishStagesBefore(1);
        cluster.locationUpdates.clear();

        finishCopies();
        assertThat(cluster.locationUpdates).isEmpty();
        cluster.advanceTime(DELAY_MICROS);
        cluster.advanceTime(DELAY_MICROS);

        assertThat(cluster.locationUpdates)
                .hasSize(WORKER_COUNT)
                .allSatisfy(
                        delta -> {
                            assertThat(delta.getPartitionIndexesList())
                                    .containsExactlyInAnyOrder(0, 1, 2, 3);
                            assertThat(delta.getAlternateHoldersList()).doesNotContain(0);
                        });
    }

    @Test
    void announcesLossAtOnceOnlyToWorkersThatFetch() {
        for (long workerId = 1; workerId <= WORKER_COUNT; workerId++) {
            cluster.addWorker(workerId, 1);
        }
        cluster.submitChain(2, WORKER_COUNT, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.finishStagesBefore(1);
        for (ScriptedCluster.Lease lease : List.copyOf(cluster.leases)) {
            if (lease.workerId() == 3) {
                cluster.reportEvent(
                        3,
                        WorkerEvent.newBuilder()
                                .setInputsFetchedAttemptId(lease.task().getAttemptId()));
                cluster.startTask(lease);
            }
        }
        cluster.deferredWorkerIds.clear();

        cluster.removeWorker(4);

        assertThat(cluster.messagesByWorkerId.get(1L))
                .anyMatch(message -> message.getLostWorkerIdsList().contains(4L));
        assertThat(cluster.messagesByWorkerId.get(3L))
                .anyMatch(message -> message.getLostWorkerIdsList().contains(4L));
        assertThat(cluster.deferredWorkerIds).containsOnly(3L);
    }

    private void finishCopies() {
        for (long workerId = 1; workerId <= WORKER_COUNT; workerId++) {
            for (Transfer transfer : List.copyOf(cluster.transfersByWorkerId.get(workerId))) {
                if (transfer.getKind() == TransferKind.TRANSFER_KIND_COPY) {
                    cluster.reportEvent(workerId, ScriptedCluster.createSuccess(transfer));
                }
            }
        }
    }
}
