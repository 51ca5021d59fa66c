package io.spotline.worker;

import static io.spotline.protocol.message.WorkerEvent.EventCase.LINK_PROBE_RESULT;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.LinkProbe;
import io.spotline.protocol.message.LinkProbeResult;
import io.spotline.protocol.message.Peer;
import io.spotline.worker.FaultyLinkProxy.Fault;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class LinkProbeTest extends TestCluster {
    private LinkProbeResult probePeer(Peer peer, Duration timeout, boolean measuresSpeed)
            throws Exception {
        // The handshake without TLS covers the socket addresses, so it does not pass a proxy.
        Node reader = startNode(config -> config.setLoopbackTlsEnabled(true));
        LinkProbe.Builder probe =
                LinkProbe.newBuilder()
                        .setProbeId(7)
                        .addPeers(peer)
                        .setTimeoutMicros(timeout.toNanos() / 1000)
                        .setMeasuresSpeed(measuresSpeed);
        reader.session().sendMessage(LeaderMessage.newBuilder().addLinkProbes(probe));
        return reader.session().awaitEvent(LINK_PROBE_RESULT).getLinkProbeResult();
    }

    @ParameterizedTest(name = "measuresSpeed={0}")
    @ValueSource(booleans = {true, false})
    void repliesBeforeTheTimeoutIfThePeerAnswers(boolean measuresSpeed) throws Exception {
        LinkProbeResult result =
                probePeer(startNode().getPeer(), Duration.ofHours(1), measuresSpeed);

        assertThat(result.getProbeId()).isEqualTo(7);
        assertThat(result.getBytesPerSecond(0)).isPositive();
    }

    @ParameterizedTest
    @EnumSource(names = {"SILENT", "RESET"})
    void reportsNoBytesOnABrokenLink(Fault fault) throws Exception {
        try (FaultyLinkProxy proxy =
                new FaultyLinkProxy(startNode().getPeer(), fault, Integer.MAX_VALUE)) {
            LinkProbeResult result = probePeer(proxy.getPeer(), Duration.ofMillis(500), false);

            assertThat(result.getBytesPerSecondList()).containsExactly(0L);
        }
    }
}
