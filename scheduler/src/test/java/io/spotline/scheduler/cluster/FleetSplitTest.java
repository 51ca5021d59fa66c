package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static io.spotline.scheduler.cluster.ScriptedNetwork.FAST_BYTES_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FleetSplitTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final ScriptedNetwork network = new ScriptedNetwork(cluster);
    private final Random random = new Random(1);
    private int workerCount;

    private void addWorkers(int count) {
        workerCount = count;
        listIds(1, count).forEach(workerId -> cluster.addWorker(workerId, 1));
        cluster.advanceTime(30_000_000);
    }

    private static List<Long> listIds(long firstId, long lastId) {
        return LongStream.rangeClosed(firstId, lastId).boxed().toList();
    }

    private void setSides(LongUnaryOperator getSide) {
        network.bytesPerSecond =
                (readerId, holderId) ->
                        getSide.applyAsLong(readerId) == getSide.applyAsLong(holderId)
                                ? FAST_BYTES_PER_SECOND
                                : 0;
    }

    private void splitAfter(long lastId) {
        setSides(workerId -> workerId <= lastId ? 0 : 1);
    }

    /**
     * Each second, each worker tries two random peers, and reports those that it does not reach.
     */
    private void runTraffic(int seconds) {
        for (int second = 0; second < seconds; second++) {
            for (int index = 0; index < 2 * workerCount; index++) {
                long readerId = 1L + index / 2;
                long holderId = 1L + random.nextInt(workerCount);
                if (network.bytesPerSecond.applyAsLong(readerId, holderId) == 0) {
                    network.reportFailure(readerId, holderId);
                }
            }
            network.advanceSeconds(1);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "4, 2, 3, 4",
        "7, 3, 1, 3",
        "200, 100, 101, 200",
        "200, 99, 1, 99",
        "200, 180, 181, 200"
    })
    void continuesOnTheLargerSideOrThatOfTheLowestId(
            int count, int lastIdOfFirstSide, int firstSeparatedId, int lastSeparatedId) {
        addWorkers(count);
        splitAfter(lastIdOfFirstSide);

        runTraffic(7);

        assertThat(network.everQuarantinedIds)
                .containsExactlyInAnyOrderElementsOf(listIds(firstSeparatedId, lastSeparatedId));
    }

    @Test
    void continuesOnTheLargestOfThreeSides() {
        addWorkers(60);
        setSides(workerId -> Math.min(2, (workerId - 1) / 17));

        runTraffic(7);

        assertThat(network.listQuarantinedIds()).containsExactlyElementsOf(listIds(1, 34));
    }

    @Test
    void findsASplitThatBlocksConnectionsInOneDirection() {
        addWorkers(20);
        network.bytesPerSecond =
                (readerId, holderId) -> readerId <= 12 && holderId > 12 ? 0 : FAST_BYTES_PER_SECOND;

        runTraffic(7);

        assertThat(network.listQuarantinedIds()).containsExactlyElementsOf(listIds(13, 20));
    }

    @Test
    void prefersTheSideThatReachesTheStore() {
        addWorkers(8);
        listIds(1, 5)
                .forEach(
                        id ->
                                cluster.reportEvent(
                                        id, WorkerEvent.newBuilder().setStoreReachable(false)));
        splitAfter(5);

        runTraffic(7);

        assertThat(network.listQuarantinedIds()).containsExactlyElementsOf(listIds(1, 5));
    }

    @Test
    void readmitsTheOtherSideOnlyAfterTheSplitHasEnded() {
        addWorkers(12);
        splitAfter(6);
        runTraffic(7);

        network.advanceSeconds(200);
        cluster.submitChain(2, 12, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        assertThat(cluster.leases).isNotEmpty().allMatch(lease -> lease.workerId() <= 6);
        splitAfter(12);
        network.advanceSeconds(4);

        assertThat(network.listQuarantinedIds()).isEmpty();
    }

    @Test
    void rebuildsTheOtherSidesPartitionsAlthoughItsWorkersRegisterAgain() {
        addWorkers(4);
        cluster.submitChain(3, 4, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        List<Lease> firstLeases = List.copyOf(cluster.leases);
        cluster.finishStagesBefore(1);
        splitAfter(2);
        runTraffic(7);
        List<Lease> rebuilds =
                cluster.leases.stream().filter(lease -> lease.getStageIndex() == 0).toList();
        assertThat(rebuilds).hasSize(2);

        var registration = cluster.createRegistration(4, 1);
        firstLeases.stream()
                .filter(lease -> lease.workerId() == 4)
                .forEach(
                        lease ->
                                registration
                                        .addPartitionsBuilder()
                                        .setKey(lease.task().getKey())
                                        .setDigest(1));
        cluster.registerWorker(registration);
        network.advanceSeconds(1);

        assertThat(cluster.leases).containsAll(rebuilds).allMatch(lease -> lease.workerId() <= 2);
    }

    @Test
    void admitsANewWorkerOnlyIfItReachesTheContinuingSide() {
        addWorkers(8);
        setSides(workerId -> workerId % 2);
        runTraffic(7);

        cluster.addWorker(9, 1);
        cluster.addWorker(10, 1);
        network.advanceSeconds(5);

        assertThat(network.listQuarantinedIds()).containsExactly(2L, 4L, 6L, 8L, 10L);
    }

    @Test
    void changesSidesAfterMostOfTheContinuingSideIsLost() {
        addWorkers(20);
        splitAfter(10);
        runTraffic(7);

        listIds(3, 10).forEach(cluster::removeWorker);
        runTraffic(10);

        assertThat(network.listQuarantinedIds()).containsExactly(1L, 2L);
    }

    @Test
    void keepsAnOverloadedFleetWhoseRequestsOftenTimeOut() {
        addWorkers(100);
        network.bytesPerSecond = (_, _) -> random.nextInt(100) < 15 ? 0 : 100_000;
        network.isSilent = _ -> random.nextInt(100) < 10;

        for (int round = 0; round < 5; round++) {
            runTraffic(6);
            network.advanceSeconds(16);
        }

        assertThat(network.everQuarantinedIds).isEmpty();
    }

    @ParameterizedTest(name = "isPause={0}")
    @ValueSource(booleans = {true, false})
    void keepsTheSurvivorsOfABurst(boolean isPause) {
        addWorkers(40);
        splitAfter(20);
        network.isSilent = workerId -> workerId > 20;

        for (int second = 0; second < 3; second++) {
            listIds(1, 20).forEach(readerId -> network.reportFailure(readerId, readerId + 20));
            network.advanceSeconds(1);
        }
        if (isPause) {
            splitAfter(40);
            network.isSilent = _ -> false;
        } else {
            listIds(21, 40).forEach(cluster::removeWorker);
        }
        network.advanceSeconds(20);

        assertThat(network.everQuarantinedIds).isEmpty();
    }

    @Test
    void quarantinesOnlyTheWorkerThatAccusesAllOthers() {
        addWorkers(20);

        for (int second = 0; second < 60; second++) {
            listIds(1, 19).forEach(holderId -> network.reportFailure(20, holderId));
            network.advanceSeconds(1);
        }

        assertThat(network.everQuarantinedIds).containsExactly(20L);
    }

    @Test
    void quarantinesTheWorkerThatAccusesItsPeersInTurn() {
        addWorkers(20);

        for (int second = 0; second < 40; second++) {
            network.reportFailure(20, 1 + second / 10);
            network.advanceSeconds(1);
        }

        // The first outage does not show which of its ends is at fault.
        assertThat(network.everQuarantinedIds).contains(20L).isSubsetOf(1L, 20L);
    }

    @Test
    void keepsTheFleetDuringAShortOutageOfAllLinks() {
        addWorkers(20);
        setSides(workerId -> workerId);

        runTraffic(25);

        assertThat(network.everQuarantinedIds).isEmpty();
    }
}
