package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.PeerUnreachable;
import io.spotline.protocol.message.WorkerEvent;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReachabilityTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    @BeforeEach
    void addWorkers() {
        for (long workerId = 1; workerId <= 3; workerId++) {
            cluster.addWorker(workerId, 1);
        }
    }

    @Test
    void namesOtherWorkersAsForwarders() {
        cluster.reportEvent(1, WorkerEvent.newBuilder().setNeedsForwarders(true));

        assertThat(cluster.messagesByWorkerId.get(1L).getLast().getForwardersList())
                .extracting(Peer::getWorkerId)
                .containsExactlyInAnyOrder(2L, 3L);
    }

    @ParameterizedTest
    @CsvSource({"30, 0", "60, 1"})
    void quarantinesAnOverloadedHolderOnlyAfterALongOutage(int secondCount, int expectedCount) {
        WorkerEvent.Builder usage = WorkerEvent.newBuilder();
        usage.getNetworkUsageBuilder().setByteCount(50_000_000).setCpuMicros(1_000_000);
        WorkerEvent.Builder failure = WorkerEvent.newBuilder();
        failure.getPeerUnreachableBuilder().setWorkerId(2);

        for (int second = 0; second < secondCount; second++) {
            cluster.reportEvent(2, usage);
            cluster.reportEvent(1, failure);
            cluster.advanceTime(1_000_000);
        }

        assertThat(cluster.createWorkerStatuses())
                .filteredOn(status -> !status.getQuarantineReason().isEmpty())
                .hasSize(expectedCount);
    }

    @ParameterizedTest(name = "servesOthers={0}")
    @ValueSource(booleans = {true, false})
    void quarantinesASlowHolderUnlessOtherReadersUseItsBandwidth(boolean servesOthers) {
        WorkerEvent.Builder usage = WorkerEvent.newBuilder();
        usage.getNetworkUsageBuilder().setByteCount(50_000_000).setCpuMicros(100_000);
        WorkerEvent.Builder failure = WorkerEvent.newBuilder();
        failure.getPeerUnreachableBuilder().setWorkerId(2).setIsSlow(true);

        for (int second = 0; second < 20; second++) {
            cluster.reportEvent(servesOthers ? 2 : 3, usage);
            cluster.reportEvent(1, failure);
            cluster.advanceTime(1_000_000);
        }

        assertThat(cluster.createWorkerStatuses())
                .map(status -> status.getQuarantineReason().isEmpty())
                .containsExactly(true, servesOthers, true);
    }

    @ParameterizedTest(name = "reachesHolder={0}")
    @ValueSource(booleans = {true, false})
    void quarantinesTheReaderIfItReachesNeitherHolderNorForwarder(boolean reachesHolder) {
        for (int second = 0; second < 10; second++) {
            cluster.reportEvent(3);
            PeerUnreachable.Builder forwarderReport =
                    PeerUnreachable.newBuilder().setWorkerId(3).setIsForwarder(true);
            PeerUnreachable.Builder holderReport =
                    PeerUnreachable.newBuilder().setWorkerId(2).setFollowsResponse(reachesHolder);
            cluster.reportEvent(
                    1,
                    WorkerEvent.newBuilder().setPeerUnreachable(forwarderReport),
                    WorkerEvent.newBuilder().setPeerUnreachable(holderReport));
            cluster.advanceTime(1_000_000);
        }

        assertThat(cluster.createWorkerStatuses())
                .map(status -> status.getQuarantineReason().isEmpty())
                .containsExactly(reachesHolder, true, true);
    }

    @ParameterizedTest(name = "followsResponse={0}")
    @ValueSource(booleans = {true, false})
    void quarantinesOnlyAHolderThatNoPathReaches(boolean followsResponse) {
        PeerUnreachable.Builder report =
                PeerUnreachable.newBuilder().setWorkerId(2).setFollowsResponse(followsResponse);
        for (int second = 0; second < 10; second++) {
            cluster.reportEvent(1, WorkerEvent.newBuilder().setPeerUnreachable(report));
            cluster.advanceTime(1_000_000);
        }

        assertThat(cluster.createWorkerStatuses())
                .filteredOn(status -> !status.getQuarantineReason().isEmpty())
                .hasSize(followsResponse ? 0 : 1);
    }
}
