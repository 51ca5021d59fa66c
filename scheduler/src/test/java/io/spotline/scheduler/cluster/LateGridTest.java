package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.AttemptRelays;
import io.spotline.protocol.message.InputKind;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LateGridTest {
    private static final int WORKER_COUNT = 400;

    private final ScriptedCluster cluster = new ScriptedCluster();

    private List<AttemptRelays> listAttemptRelays(Lease lease) {
        return cluster.messagesByWorkerId.getOrDefault(lease.workerId(), List.of()).stream()
                .flatMap(message -> message.getAttemptRelaysList().stream())
                .filter(relays -> relays.getAttemptId() == lease.task().getAttemptId())
                .toList();
    }

    @Test
    void sendsRelaysOnceToEachAttemptThatPrecedesTheGrid() {
        LongStream.rangeClosed(1, WORKER_COUNT).forEach(workerId -> cluster.addWorker(workerId, 1));
        cluster.partitionBytes = 10_000_000;
        cluster.computeMicros = 1_000_000;
        cluster.submitChain(3, WORKER_COUNT, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        assertThat(cluster.leases).noneMatch(lease -> lease.task().hasRelays());

        cluster.finishTask(1);
        List<Lease> earlyLeases = List.copyOf(cluster.leases);
        cluster.advanceTime(1_000_000);
        cluster.advanceTime(1_000_000);

        assertThat(earlyLeases).hasSize(WORKER_COUNT - 1);
        for (Lease lease : earlyLeases) {
            assertThat(listAttemptRelays(lease))
                    .singleElement()
                    .satisfies(
                            message -> assertThat(message.getRelays().getPeersList()).hasSize(20));
        }
    }
}
