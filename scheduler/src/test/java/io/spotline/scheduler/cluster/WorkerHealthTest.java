package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.CpuSpeed;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.PeerUnreachable;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.message.WorkerIncidentReport;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongToDoubleFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WorkerHealthTest {
    private static final int WORKER_COUNT = 8;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final ScriptedNetwork network = new ScriptedNetwork(cluster);

    @BeforeEach
    void addWorkers() {
        LongStream.rangeClosed(1, WORKER_COUNT).forEach(workerId -> cluster.addWorker(workerId, 1));
    }

    private double slowDownFirst(long workerId) {
        return workerId == 1 ? 10 : 100;
    }

    private void submitJob(PolicyKind policy) {
        cluster.submitChain(3, WORKER_COUNT, INPUT_KIND_SHUFFLE, policy);
    }

    private Set<Long> listQuarantinedIds() {
        return network.listQuarantinedIds();
    }

    private void assertNamedInReport(long workerId, String reason) {
        assertThat(cluster.createReport().getBreakdown().getWorkersList())
                .filteredOn(worker -> worker.getWorkerId().equals(Identifiers.formatId(workerId)))
                .map(WorkerIncidentReport::getVerdict)
                .singleElement()
                .asString()
                .contains(reason);
    }

    private void reportSpeed(long workerId, double speed, boolean isProbe) {
        CpuSpeed.Builder sample =
                CpuSpeed.newBuilder().setIterationsPerSecond(speed).setIsProbe(isProbe);
        cluster.reportEvent(workerId, WorkerEvent.newBuilder().setCpuSpeed(sample));
    }

    /** Reports {@code estimates}, and answers the probes of {@code seconds} with {@code speeds}. */
    private void measureSpeeds(
            LongToDoubleFunction estimates, LongToDoubleFunction speeds, int seconds) {
        for (long workerId = 1; workerId <= WORKER_COUNT; workerId++) {
            reportSpeed(workerId, estimates.applyAsDouble(workerId), false);
        }
        for (int step = 0; step < 10 * seconds; step++) {
            cluster.advanceTime(100_000);
            cluster.messagesByWorkerId.forEach(
                    (workerId, messages) -> {
                        if (messages.removeIf(LeaderMessage::getProbeSpeed)) {
                            reportSpeed(workerId, speeds.applyAsDouble(workerId), true);
                        }
                    });
        }
    }

    private void reportLinkFailure(long readerId, long holderId, boolean isForwarded) {
        PeerUnreachable.Builder report =
                PeerUnreachable.newBuilder().setWorkerId(holderId).setIsForwarded(isForwarded);
        cluster.reportEvent(readerId, WorkerEvent.newBuilder().setPeerUnreachable(report));
    }

    /** Fails all probes of worker 1's links, until just after its verdict. */
    private void confirmBrokenLinks() {
        network.bytesPerSecond =
                (readerId, holderId) ->
                        readerId == 1 || holderId == 1 ? 0 : ScriptedNetwork.FAST_BYTES_PER_SECOND;
        network.advanceSeconds(3);
        network.bytesPerSecond = (_, _) -> ScriptedNetwork.FAST_BYTES_PER_SECOND;
    }

    /** Lets the pending transfers succeed, and returns their workers' ids for {@code kind}. */
    private List<Long> finishTransfers(TransferKind kind) {
        List<Long> workerIds = new ArrayList<>();
        for (long workerId = 1; workerId <= WORKER_COUNT; workerId++) {
            List<Transfer> transfers = cluster.transfersByWorkerId.get(workerId);
            while (!transfers.isEmpty()) {
                Transfer transfer = transfers.removeFirst();
                if (transfer.getKind() == kind) {
                    workerIds.add(workerId);
                }
                TransferFinished.Builder result =
                        TransferFinished.newBuilder()
                                .setTransferId(transfer.getTransferId())
                                .setKind(transfer.getKind())
                                .setPartition(
                                        PartitionInfo.newBuilder()
                                                .setKey(transfer.getKey())
                                                .setDigest(transfer.getDigest()));
                cluster.reportEvent(workerId, WorkerEvent.newBuilder().setTransferFinished(result));
            }
        }
        return workerIds;
    }

    @Test
    void drainsAndNamesASlowWorker() {
        submitJob(PolicyKind.COPIES_2);
        cluster.finishStagesBefore(1);
        finishTransfers(TransferKind.TRANSFER_KIND_COPY);
        cluster.advanceTime(1_000_000);
        cluster.locationUpdates.clear();

        measureSpeeds(this::slowDownFirst, this::slowDownFirst, 1);

        assertThat(listQuarantinedIds()).containsExactly(1L);
        assertNamedInReport(1, "10% of the speed");
        assertThat(cluster.leases).map(Lease::workerId).doesNotContain(1L);
        assertThat(finishTransfers(TransferKind.TRANSFER_KIND_COPY))
                .isNotEmpty()
                .doesNotContain(1L);
        assertThat(cluster.locationUpdates)
                .flatMap(LocationUpdate::getPeersList)
                .map(Peer::getWorkerId)
                .isNotEmpty()
                .doesNotContain(1L);
    }

    @Test
    void readmitsASlowWorkerOnlyAfterANormalProbe() {
        measureSpeeds(this::slowDownFirst, this::slowDownFirst, 100);
        assertThat(listQuarantinedIds()).containsExactly(1L);
        submitJob(PolicyKind.LINEAGE);
        assertNamedInReport(1, "it is slow");

        measureSpeeds(this::slowDownFirst, _ -> 100, 3);

        assertThat(listQuarantinedIds()).isEmpty();
        assertThat(cluster.leases).map(Lease::workerId).contains(1L);
    }

    @Test
    void probesTheWorkerOfAStragglingAttempt() {
        submitJob(PolicyKind.LINEAGE);
        List.copyOf(cluster.leases).stream()
                .filter(lease -> lease.workerId() != 1)
                .forEach(lease -> cluster.finishTask(lease, 1));

        measureSpeeds(_ -> 100, this::slowDownFirst, 2);

        assertThat(listQuarantinedIds()).containsExactly(1L);
    }

    @Test
    void keepsAWorkerOfHalfTheSpeed() {
        measureSpeeds(this::slowDownFirst, workerId -> workerId == 1 ? 50 : 100, 10);

        assertThat(listQuarantinedIds()).isEmpty();
    }

    @Test
    void keepsAWorkerIfTheOthersProbesAreAsSlow() {
        measureSpeeds(this::slowDownFirst, _ -> 10, 10);

        assertThat(listQuarantinedIds()).isEmpty();
    }

    @Test
    void drainsAtMostAQuarterOfTheFleet() {
        LongToDoubleFunction speeds = workerId -> workerId <= 3 ? 10 : 100;

        measureSpeeds(speeds, speeds, 10);
        assertThat(listQuarantinedIds()).hasSize(2);

        LongStream.rangeClosed(4, WORKER_COUNT).forEach(cluster::removeWorker);
        cluster.advanceTime(200_000);
        assertThat(listQuarantinedIds()).hasSize(1);
    }

    @Test
    void readmitsASlowWorkerIfAllOthersFail() {
        measureSpeeds(this::slowDownFirst, this::slowDownFirst, 1);
        submitJob(PolicyKind.LINEAGE);

        List.copyOf(cluster.leases)
                .forEach(lease -> cluster.failTask(lease, FailureKind.FAILURE_KIND_WORKER, "full"));
        cluster.advanceTime(200_000);

        assertThat(cluster.leases).map(Lease::workerId).contains(1L);
    }

    @Test
    void drainsTheWorkerThatBrokenLinksHaveInCommonForLongerEachTime() {
        submitJob(PolicyKind.LINEAGE);
        for (int expectedSeconds : new int[] {30, 60}) {
            reportLinkFailure(2, 1, true);
            reportLinkFailure(1, 3, true);
            cluster.advanceTime(1_000_000);
            assertThat(listQuarantinedIds()).isEmpty();

            reportLinkFailure(4, 1, true);
            confirmBrokenLinks();
            assertNamedInReport(1, "links to 3 peers are broken");
            // Without replies to its probes, a worker would stay quarantined for any duration.
            network.advanceSeconds(expectedSeconds - 1);
            assertThat(listQuarantinedIds()).containsExactly(1L);

            network.advanceSeconds(2);
            assertThat(listQuarantinedIds()).isEmpty();
        }
    }

    @Test
    void keepsAWorkerWhoseFailedLinksPassAProbe() {
        LongStream.rangeClosed(2, 6).forEach(readerId -> reportLinkFailure(readerId, 1, true));

        network.advanceSeconds(10);

        assertThat(network.everQuarantinedIds).isEmpty();
    }

    @Test
    void resetsTheQuarantineDurationAfterAHealthyPeriod() {
        for (int round = 0; round < 3; round++) {
            LongStream.rangeClosed(2, 4).forEach(readerId -> reportLinkFailure(readerId, 1, true));
            confirmBrokenLinks();
            assertThat(listQuarantinedIds()).containsExactly(1L);

            network.advanceSeconds(31);

            assertThat(listQuarantinedIds()).isEmpty();
            cluster.advanceTime(3_600_000_000L);
        }
    }

    /** Reports slow links for 20 s, and returns the workers that were quarantined meanwhile. */
    private Set<Long> reportSlowLinks(BiPredicate<Long, Long> isSlowLink) {
        return reportSlowLinks(isSlowLink, 20);
    }

    private Set<Long> reportSlowLinks(BiPredicate<Long, Long> isSlowLink, int seconds) {
        Set<Long> quarantinedIds = new HashSet<>();
        for (int second = 0; second < seconds; second++) {
            for (long readerId = 1; readerId <= WORKER_COUNT; readerId++) {
                for (long holderId = 1; holderId <= WORKER_COUNT; holderId++) {
                    if (readerId != holderId && isSlowLink.test(readerId, holderId)) {
                        WorkerEvent.Builder event = WorkerEvent.newBuilder();
                        event.getPeerUnreachableBuilder().setWorkerId(holderId).setIsSlow(true);
                        cluster.reportEvent(readerId, event);
                    }
                }
            }
            cluster.advanceTime(1_000_000);
            quarantinedIds.addAll(listQuarantinedIds());
        }
        return quarantinedIds;
    }

    private void reportOutageOfAllLinks(int seconds) {
        for (int second = 0; second < seconds; second++) {
            for (long readerId = 1; readerId <= WORKER_COUNT; readerId++) {
                for (long holderId = 1; holderId < readerId; holderId++) {
                    reportLinkFailure(readerId, holderId, false);
                }
            }
            cluster.advanceTime(1_000_000);
        }
    }

    @Test
    void keepsTheFleetDuringShortOutagesOfAllLinks() {
        for (int round = 0; round < 2; round++) {
            reportOutageOfAllLinks(25);
            // This report expires last.
            reportLinkFailure(2, 1, false);
            for (int second = 0; second < 20; second++) {
                cluster.advanceTime(1_000_000);
            }

            assertThat(listQuarantinedIds()).isEmpty();
            cluster.advanceTime(300_000_000);
        }
    }

    @Test
    void keepsTheFleetDuringASecondShortOutageWithinTwoMinutes() {
        reportOutageOfAllLinks(25);
        for (int second = 0; second < 60; second++) {
            cluster.advanceTime(1_000_000);
        }
        reportOutageOfAllLinks(25);

        assertThat(listQuarantinedIds()).isEmpty();
    }

    @Test
    void keepsTheFleetDuringASeriesOfShortOutages() {
        for (int round = 0; round < 6; round++) {
            reportOutageOfAllLinks(25);
            assertThat(listQuarantinedIds()).isEmpty();
            for (int second = 0; second < 20; second++) {
                cluster.advanceTime(1_000_000);
            }
        }
    }

    @Test
    void keepsTheOnlyHolderInUseDuringAShortOutageOfAllLinks() {
        network.bytesPerSecond = (_, _) -> 0;
        for (int second = 0; second < 25; second++) {
            for (long readerId = 2; readerId <= WORKER_COUNT; readerId++) {
                reportLinkFailure(readerId, 1, false);
                PeerUnreachable.Builder report =
                        PeerUnreachable.newBuilder()
                                .setWorkerId(readerId == 2 ? 3 : 2)
                                .setIsForwarder(true);
                cluster.reportEvent(readerId, WorkerEvent.newBuilder().setPeerUnreachable(report));
            }
            network.advanceSeconds(1);
        }

        assertThat(listQuarantinedIds()).isEmpty();
    }

    @Test
    void repeatsTheVerdictsOfALongOutageWithoutAnotherDelay() {
        reportOutageOfAllLinks(115);

        assertThat(listQuarantinedIds()).hasSize(WORKER_COUNT - 1);
    }

    @Test
    void continuesOnOneWorkerDuringALongOutageOfAllLinks() {
        reportOutageOfAllLinks(75);

        assertThat(listQuarantinedIds()).hasSize(WORKER_COUNT - 1);
    }

    @Test
    void keepsAFleetWhoseLinksAreAllSlow() {
        assertThat(reportSlowLinks((_, _) -> true)).isEmpty();
    }

    @Test
    void keepsASmallSlowFleetWhoseHoldersEndTheirInitialBurstsInTurn() {
        LongStream.rangeClosed(5, WORKER_COUNT).forEach(cluster::removeWorker);
        WorkerEvent.Builder burst = WorkerEvent.newBuilder();
        burst.getNetworkUsageBuilder().setByteCount(1 << 20);

        for (long holderId = 1; holderId <= 4; holderId++) {
            cluster.reportEvent(holderId, burst);
            cluster.advanceTime(1_000_000);
        }

        assertThat(reportSlowLinks((_, _) -> true, 80)).isEmpty();
    }

    @Test
    void keepsAWorkerWhoseLinksTimeOutOnASlowNetwork() {
        reportSlowLinks((_, _) -> true);

        LongStream.rangeClosed(2, 4).forEach(readerId -> reportLinkFailure(readerId, 1, true));
        cluster.advanceTime(1_000_000);

        assertThat(listQuarantinedIds()).isEmpty();
    }

    @Test
    void quarantinesAWorkerThatIsSlowInBothDirections() {
        assertThat(reportSlowLinks((readerId, holderId) -> readerId == 3 || holderId == 3))
                .containsExactly(3L);
    }

    @Test
    void quarantinesOverAQuarterOfTheFleetWithSlowUplinksAfterTheOutageTimeout() {
        Set<Long> quarantinedIds = new HashSet<>();
        for (int round = 0; round < 4; round++) {
            quarantinedIds.addAll(reportSlowLinks((_, holderId) -> holderId <= 3));
        }

        assertThat(quarantinedIds).containsOnly(1L, 2L, 3L);
    }

    @Test
    void quarantinesTwoWorkersWithSlowUplinks() {
        assertThat(reportSlowLinks((_, holderId) -> holderId <= 2)).containsOnly(1L, 2L);
    }

    @Test
    void keepsAFleetWhoseLinksFailEverywhere() {
        for (long readerId = 1; readerId <= WORKER_COUNT; readerId++) {
            reportLinkFailure(readerId, readerId % WORKER_COUNT + 1, true);
            reportLinkFailure(readerId, (readerId + 1) % WORKER_COUNT + 1, true);
        }
        cluster.advanceTime(1_000_000);

        assertThat(listQuarantinedIds()).isEmpty();
    }

    @Test
    void ignoresFailedLinksToWorkersThatAreSilentThemselves() {
        cluster.advanceTime(3_000_000);
        LongStream.rangeClosed(4, WORKER_COUNT)
                .forEach(holderId -> reportLinkFailure(1, holderId, false));
        cluster.advanceTime(1_000_000);

        assertThat(listQuarantinedIds()).isEmpty();
    }

    @Test
    void givesAWorkerWithoutTheStoreOnlyOtherWork() {
        cluster.reportEvent(1, WorkerEvent.newBuilder().setStoreReachable(false));
        submitJob(PolicyKind.CHECKPOINT_ALL);
        List<Lease> leases = new ArrayList<>();
        List<Long> writerIds = new ArrayList<>();
        cluster.advanceTime(100_000);
        assertThat(cluster.leases)
                .as("the leases before any peer has the jar")
                .isNotEmpty()
                .noneMatch(lease -> lease.workerId() == 1);

        for (int step = 0; step < 100 && !cluster.isCommitDecided(); step++) {
            cluster.advanceTime(100_000);
            List.copyOf(cluster.leases).forEach(lease -> leases.add(cluster.finishTask(lease, 1)));
            writerIds.addAll(finishTransfers(TransferKind.TRANSFER_KIND_UPLOAD));
        }
        cluster.advanceTime(3_000_000);

        assertThat(cluster.isCommitDecided()).isTrue();
        assertThat(writerIds).hasSize(2 * WORKER_COUNT).doesNotContain(1L);
        assertThat(leases)
                .filteredOn(lease -> lease.workerId() == 1)
                .isNotEmpty()
                .allMatch(lease -> lease.getStageIndex() < 2);
        assertThat(listQuarantinedIds()).containsExactly(1L);
        assertNamedInReport(1, "cannot reach the object store");

        cluster.reportEvent(1, WorkerEvent.newBuilder().setStoreReachable(true));
        assertThat(listQuarantinedIds()).isEmpty();
    }

    @Test
    void waitsForWorkersWithoutTheStoreBeforeTheOnlyOtherFailsTheJob() {
        for (long workerId = 2; workerId <= WORKER_COUNT; workerId++) {
            cluster.reportEvent(workerId, WorkerEvent.newBuilder().setStoreReachable(false));
        }
        submitJob(PolicyKind.LINEAGE);

        for (int second = 0; second < 400; second += 10) {
            List.copyOf(cluster.leases)
                    .forEach(
                            lease ->
                                    cluster.failTask(
                                            lease, FailureKind.FAILURE_KIND_TASK, "not found"));
            cluster.advanceTime(10_000_000);
            if (second < 290) {
                assertThat(cluster.findFailure()).isEmpty();
            }
        }

        assertThat(cluster.findFailure()).isPresent();
    }

    @Test
    void namesNoWorkerIfNoneReachesTheStore() {
        for (long workerId = 1; workerId <= WORKER_COUNT; workerId++) {
            cluster.reportEvent(workerId, WorkerEvent.newBuilder().setStoreReachable(false));
        }
        submitJob(PolicyKind.LINEAGE);
        cluster.advanceTime(10_000_000);

        assertThat(listQuarantinedIds()).isEmpty();
        assertThat(cluster.leases).hasSize(WORKER_COUNT);
    }
}
