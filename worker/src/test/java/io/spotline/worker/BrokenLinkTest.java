package io.spotline.worker;

import static io.spotline.protocol.message.WorkerEvent.EventCase.NEEDS_FORWARDERS;
import static io.spotline.protocol.message.WorkerEvent.EventCase.PEER_UNREACHABLE;
import static io.spotline.protocol.message.WorkerEvent.EventCase.SLOW_FETCH;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PeerUnreachable;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.worker.FaultyLinkProxy.Fault;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The only holder of a partition is healthy, but the reader's link to it is not. */
class BrokenLinkTest extends TestCluster {
    private static final List<String> LINES = generateLines(1, 50_000);

    private Node holder;
    private Node forwarder;
    private Node reader;
    private PartitionInfo partition;

    @BeforeEach
    void startNodes() throws Exception {
        holder = startNode();
        forwarder = startProxiedNode();
        reader = startProxiedNode();
        partition = runSourceTask(holder, 0, LINES);
    }

    // The handshake without TLS covers the socket addresses, so it does not pass a proxy.
    private Node startProxiedNode() throws Exception {
        return startNode(
                config ->
                        config.setLoopbackTlsEnabled(true)
                                .setPeerTimeout(Duration.ofHours(1))
                                .setSlowPeerTimeout(Duration.ofMillis(100)));
    }

    private void connectReaderTo(Node peer, int partitionIndex) throws Exception {
        copyPartition(runSourceTask(peer, partitionIndex, List.of("marker")), peer, reader);
    }

    private void startFetch(FaultyLinkProxy proxy) {
        sendTable(reader, List.of(partition), proxy.getPeer());
        leaseTask(reader, createSinkTask(1, 0, 1));
    }

    @ParameterizedTest
    @EnumSource(Fault.class)
    void readsThroughConnectedPeer(Fault fault) throws Exception {
        connectReaderTo(forwarder, 1);
        try (FaultyLinkProxy proxy = new FaultyLinkProxy(holder.getPeer(), fault, 1)) {
            startFetch(proxy);

            assertSameLines(awaitSinkLines(reader), LINES);
            assertThat(reader.session().hasEvent(PEER_UNREACHABLE)).isEqualTo(fault == Fault.RESET);
            if (fault == Fault.RESET) {
                // The route is in use, so the next read fails with its forwarder.
                forwarder.worker().close();
                leaseTask(reader, createSinkTask(1, 0, 1));
                assertSameLines(awaitSinkLines(reader), LINES);
            }
        }
    }

    @Test
    void reportsTheTimeoutOfALinkThatAForwarderHasReplaced() throws Exception {
        reader = startNode(config -> config.setLoopbackTlsEnabled(true));
        connectReaderTo(forwarder, 1);
        try (FaultyLinkProxy proxy = new FaultyLinkProxy(holder.getPeer(), Fault.SILENT, 1)) {
            startFetch(proxy);
            assertSameLines(awaitSinkLines(reader), LINES);

            PeerUnreachable report;
            do {
                report = reader.session().awaitEvent(PEER_UNREACHABLE).getPeerUnreachable();
            } while (!report.getIsForwarded());
            assertThat(report.getWorkerId()).isEqualTo(holder.getPeer().getWorkerId());
            assertThat(report.getFollowsResponse()).isTrue();
        }
    }

    @Test
    void reportsAHolderWhoseOnlyRouteIsVerySlow() throws Exception {
        reader =
                startNode(
                        config ->
                                config.setLoopbackTlsEnabled(true)
                                        .setPeerTimeout(Duration.ofSeconds(3)));
        try (FaultyLinkProxy proxy =
                new FaultyLinkProxy(holder.getPeer(), Fault.SLOW, Integer.MAX_VALUE)) {
            startFetch(proxy);

            PeerUnreachable report;
            do {
                report = reader.session().awaitEvent(PEER_UNREACHABLE).getPeerUnreachable();
            } while (!report.getIsSlow() || report.getFollowsResponse());
            assertThat(report.getWorkerId()).isEqualTo(holder.getPeer().getWorkerId());
        }
    }

    @Test
    void reportsASlowHolderLongBeforeThePeerTimeout() throws Exception {
        try (FaultyLinkProxy proxy =
                new FaultyLinkProxy(holder.getPeer(), Fault.SLOW, Integer.MAX_VALUE)) {
            startFetch(proxy);

            assertThat(reader.session().awaitEvent(SLOW_FETCH).getSlowFetch().getHolderId())
                    .isEqualTo(holder.getPeer().getWorkerId());
        }
    }

    @Test
    void readsThroughPeerThatTheLeaderNames() throws Exception {
        try (FaultyLinkProxy proxy = new FaultyLinkProxy(holder.getPeer(), Fault.SILENT, 1)) {
            startFetch(proxy);
            reader.session().awaitEvent(NEEDS_FORWARDERS);
            reader.session()
                    .sendMessage(LeaderMessage.newBuilder().addForwarders(forwarder.getPeer()));

            assertSameLines(awaitSinkLines(reader), LINES);
        }
    }

    @Test
    void triesAnotherForwarderWhenTheFirstCannotReachTheHolder() throws Exception {
        connectReaderTo(forwarder, 1);
        connectReaderTo(startProxiedNode(), 2);
        try (FaultyLinkProxy proxy = new FaultyLinkProxy(holder.getPeer(), Fault.SILENT, 2)) {
            startFetch(proxy);

            assertSameLines(awaitSinkLines(reader), LINES);
            assertThat(forwarder.session().hasEvent(PEER_UNREACHABLE)).isFalse();
        }
    }

    @Test
    void reportsAForwarderThatItCannotReach() throws Exception {
        forwarder.worker().close();
        try (FaultyLinkProxy proxy = new FaultyLinkProxy(holder.getPeer(), Fault.SILENT, 1)) {
            startFetch(proxy);
            reader.session().awaitEvent(NEEDS_FORWARDERS);
            reader.session()
                    .sendMessage(LeaderMessage.newBuilder().addForwarders(forwarder.getPeer()));

            PeerUnreachable report =
                    reader.session().awaitEvent(PEER_UNREACHABLE).getPeerUnreachable();

            assertThat(report.getWorkerId()).isEqualTo(forwarder.getPeer().getWorkerId());
            assertThat(report.getIsForwarder()).isTrue();
        }
    }

    @Test
    void copiesThroughConnectedPeer() throws Exception {
        connectReaderTo(forwarder, 1);
        try (FaultyLinkProxy proxy = new FaultyLinkProxy(holder.getPeer(), Fault.SILENT, 1)) {
            var copy =
                    createTransfer(TransferKind.TRANSFER_KIND_COPY, partition)
                            .setSource(proxy.getPeer());

            assertThat(runTransfer(reader, copy).getOutcome())
                    .isEqualTo(TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED);
        }
    }
}
