package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.Relays;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A grid of 8 by 8 workers in 8 pools. */
class GridBalanceTest {
    private static final int WORKER_COUNT = 64;
    private static final int COLUMN_COUNT = 8;

    private final ScriptedCluster cluster = new ScriptedCluster();

    @BeforeEach
    void startStripedStage() {
        LongStream.rangeClosed(1, WORKER_COUNT)
                .forEach(
                        workerId ->
                                cluster.registerWorker(
                                        cluster.createRegistration(workerId, 1)
                                                .setPool("pool-" + workerId % COLUMN_COUNT)));
        cluster.advanceTime(30_000_000);
        cluster.submitChain(
                3, 4 * WORKER_COUNT, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.ADAPTIVE_GRID);
    }

    /** Returns the relays that the current leases name, by row. */
    private Map<Integer, List<Long>> listStripeRelayIds() {
        Map<Integer, List<Long>> relayIdsByRow = new HashMap<>();
        for (Lease lease : cluster.leases) {
            Relays relays = lease.task().getRelays();
            relayIdsByRow.put(
                    relays.getRowIndex(),
                    relays.getPeersList().stream()
                            .limit(COLUMN_COUNT)
                            .map(Peer::getWorkerId)
                            .toList());
        }
        return relayIdsByRow;
    }

    private List<Long> listColumn(int column) {
        return listStripeRelayIds().values().stream().map(row -> row.get(column)).toList();
    }

    @Test
    void spreadsRowsAndColumnsOverThePools() {
        for (List<Long> row : listStripeRelayIds().values()) {
            assertThat(row.stream().map(workerId -> workerId % COLUMN_COUNT))
                    .doesNotHaveDuplicates();
        }
        for (int column = 0; column < COLUMN_COUNT; column++) {
            assertThat(
                            listColumn(column).stream()
                                    .map(workerId -> workerId % COLUMN_COUNT)
                                    .distinct())
                    .hasSizeGreaterThanOrEqualTo(3);
        }
    }

    @Test
    void givesTheCellsOfALostRelayInTwoStagesToDifferentWorkers() {
        cluster.partitionBytes = 100_000_000;
        cluster.submitChain(
                ScriptedCluster.JOB_ID + 1,
                3,
                4 * WORKER_COUNT,
                InputKind.INPUT_KIND_SHUFFLE,
                PolicyKind.ADAPTIVE_GRID);
        // Each job gets results, which give its cells a size, and keeps leases in the first row.
        listFirstRowLeases().stream().skip(4).forEach(lease -> cluster.finishTask(lease, 1));
        cluster.finishTask(listFirstRowLeases().getLast(), 1);
        long lostId = listStripeRelayIds().get(0).getFirst();
        cluster.removeWorker(lostId);
        cluster.messagesByWorkerId.values().forEach(List::clear);

        listFirstRowLeases().forEach(lease -> cluster.finishTask(lease, 1));

        Map<Long, Long> substituteIdsByJob = new HashMap<>();
        cluster.messagesByWorkerId.values().stream()
                .flatMap(List::stream)
                .flatMap(message -> message.getShardOrdersList().stream())
                .forEach(
                        order ->
                                substituteIdsByJob.put(
                                        order.getKeys(0).getJobId(),
                                        order.getRelays().getPeers(0).getWorkerId()));
        assertThat(substituteIdsByJob.values())
                .hasSize(2)
                .doesNotContain(lostId)
                .doesNotHaveDuplicates();
    }

    private List<Lease> listFirstRowLeases() {
        return cluster.leases.stream()
                .filter(lease -> lease.task().getRelays().getRowIndex() == 0)
                .toList();
    }

    @Test
    void doesNotGiveAWholeColumnToItsLastWorker() {
        List<Long> column = listColumn(0);
        column.subList(1, column.size()).forEach(cluster::removeWorker);
        Set<Lease> earlierLeases = new HashSet<>(cluster.leases);

        earlierLeases.forEach(lease -> cluster.finishTask(lease, 1));

        assertThat(listColumn(0)).hasSize(COLUMN_COUNT);
        assertThat(Collections.frequency(listColumn(0), column.getFirst())).isBetween(1, 4);
    }
}
