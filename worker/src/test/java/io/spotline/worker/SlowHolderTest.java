package io.spotline.worker;

import static io.spotline.protocol.message.WorkerEvent.EventCase.CORRUPT_PARTITION;
import static io.spotline.protocol.message.WorkerEvent.EventCase.PEER_UNREACHABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.TransferKind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A holder stops responding, but is neither announced as lost nor reaches the peer timeout. */
class SlowHolderTest extends TestCluster {
    private static final List<String> LINES = generateLines(1, 100_000);

    private Node holder;
    private Node copyHolder;
    private Node reader;
    private PartitionInfo partition;

    @BeforeEach
    void startNodes() throws Exception {
        holder = startNode();
        copyHolder = startNode();
        // The handshake without TLS covers the socket addresses, so it does not pass a proxy.
        reader =
                startNode(
                        config ->
                                config.setLoopbackTlsEnabled(true)
                                        .setPeerTimeout(Duration.ofHours(1))
                                        .setSlowPeerTimeout(Duration.ofMillis(400)));
        partition = runSourceTask(holder, 0, LINES);
        runSourceTask(copyHolder, 0, LINES);
    }

    @ParameterizedTest(name = "pauseOffset={0}")
    @ValueSource(ints = {0, 20_000, 1_500_000})
    void readsCopyThatIsAnnouncedDuringTheWait(int pauseOffset) throws Exception {
        try (PausedProxy proxy = new PausedProxy(holder.getPeer(), pauseOffset)) {
            startFetch(proxy);

            sendDelta(reader, 0, proxy.getPeer(), copyHolder.getPeer());

            assertSameLines(awaitSinkLines(reader), LINES);
            assertThat(reader.session().hasEvent(PEER_UNREACHABLE)).isFalse();
            assertThat(copyHolder.session().hasEvent(CORRUPT_PARTITION)).isFalse();
        }
    }

    @Test
    void readsLocalCopyThatArrivesDuringTheWait() throws Exception {
        try (PausedProxy proxy = new PausedProxy(holder.getPeer(), 20_000)) {
            startFetch(proxy);

            copyPartition(partition, copyHolder, reader);

            assertSameLines(awaitSinkLines(reader), LINES);
        }
    }

    @ParameterizedTest(name = "isAnswered={0}")
    @ValueSource(booleans = {true, false})
    void ignoresOutcomeOfAbandonedRequest(boolean isAnswered) throws Exception {
        PartitionInfo marker = runSourceTask(holder, 1, List.of("marker"));
        try (PausedProxy proxy = new PausedProxy(holder.getPeer(), 20_000);
                PausedProxy copyProxy = new PausedProxy(copyHolder.getPeer(), 1_500_000)) {
            startFetch(proxy);
            sendDelta(reader, 0, proxy.getPeer(), copyProxy.getPeer());
            copyProxy.awaitPause();

            if (isAnswered) {
                proxy.resumeResponses();
            } else {
                proxy.close();
            }
            // Requests end in order, so the abandoned one has ended before this copy.
            runTransfer(
                    reader,
                    createTransfer(TransferKind.TRANSFER_KIND_COPY, marker)
                            .setSource(proxy.getPeer()));
            copyProxy.resumeResponses();

            assertSameLines(awaitSinkLines(reader), LINES);
        }
    }

    @Test
    void returnsToSlowHolderWhenTheCopyFails() throws Exception {
        try (PausedProxy proxy = new PausedProxy(holder.getPeer(), 20_000)) {
            try (PausedProxy copyProxy = new PausedProxy(copyHolder.getPeer(), 1_500_000)) {
                startFetch(proxy);
                sendDelta(reader, 0, proxy.getPeer(), copyProxy.getPeer());
                copyProxy.awaitPause();
            }
            reader.session().awaitEvent(PEER_UNREACHABLE);

            proxy.resumeResponses();

            assertSameLines(awaitSinkLines(reader), LINES);
        }
    }

    private void startFetch(PausedProxy proxy) throws Exception {
        sendTable(reader, List.of(partition), proxy.getPeer());
        leaseTask(reader, createSinkTask(1, 0, 1));
        proxy.awaitPause();
    }
}
