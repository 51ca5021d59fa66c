package io.spotline.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.transport.ControlConnection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MessagePacerTest {
    /** Takes 30 ms at the pacer's rate, of which the burst allowance covers 20. */
    private static final LeaderMessage LARGE =
            LeaderMessage.newBuilder().setStoreUri("x".repeat(15_000_000)).build();

    private static final LeaderMessage SMALL = LeaderMessage.newBuilder().setReleased(true).build();

    private static final class RecordingConnection implements ControlConnection<LeaderMessage> {
        final List<Integer> messageSizes = new ArrayList<>();

        @Override
        public void sendMessage(LeaderMessage message) {
            messageSizes.add(message.getSerializedSize());
        }

        @Override
        public void close() {}

        @Override
        public String getRemoteAddress() {
            return "worker";
        }
    }

    private final MessagePacer pacer = new MessagePacer();
    private final RecordingConnection first = new RecordingConnection();
    private final RecordingConnection second = new RecordingConnection();

    @Test
    void sendsSmallMessageAheadOfAnotherConnectionsLargeOne() {
        pacer.sendMessage(first, LARGE);
        pacer.sendMessage(second, LARGE);
        assertThat(pacer.sendDueMessages(0)).isEqualTo(10_000);

        pacer.sendMessage(first, SMALL);

        assertThat(first.messageSizes).hasSize(2);
        assertThat(second.messageSizes).isEmpty();
    }

    @Test
    void keepsOrderOfOneConnection() {
        pacer.sendMessage(first, LARGE);
        pacer.sendMessage(second, LARGE);
        pacer.sendDueMessages(0);
        pacer.sendMessage(second, SMALL);
        pacer.sendDueMessages(9_999);
        assertThat(second.messageSizes).isEmpty();

        assertThat(pacer.sendDueMessages(10_000)).isEqualTo(Long.MAX_VALUE);

        assertThat(second.messageSizes)
                .containsExactly(LARGE.getSerializedSize(), SMALL.getSerializedSize());
    }
}
