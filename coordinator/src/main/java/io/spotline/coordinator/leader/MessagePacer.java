package io.spotline.coordinator.leader;

import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.transport.ControlConnection;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Limits the rate of large messages, and keeps each connection's order. A stage's location tables
 * can total hundreds of MB. Queued at once, they would delay the next leases of the workers that
 * received theirs first. Not thread-safe.
 */
final class MessagePacer {
    private static final int MIN_PACED_BYTES = 64 << 10;

    /** 4 Gbit/s, which leaves room on a 10 Gbit/s link. */
    private static final int BYTES_PER_MICRO = 500;

    private static final long BURST_MICROS = 20_000;

    private final SequencedMap<ControlConnection<LeaderMessage>, List<LeaderMessage>>
            messagesByConnection = new LinkedHashMap<>();
    private long nextSendMicros = Long.MIN_VALUE;

    /** Queues {@code message} if it is large or follows a queued one, and otherwise sends it. */
    void sendMessage(ControlConnection<LeaderMessage> connection, LeaderMessage message) {
        if (message.getSerializedSize() >= MIN_PACED_BYTES
                || messagesByConnection.containsKey(connection)) {
            messagesByConnection.computeIfAbsent(connection, _ -> new ArrayList<>()).add(message);
        } else {
            connection.sendMessage(message);
        }
    }

    /** Returns the microseconds until the next message is due, or {@link Long#MAX_VALUE}. */
    long sendDueMessages(long nowMicros) {
        nextSendMicros = Math.max(nextSendMicros, nowMicros - BURST_MICROS);
        while (!messagesByConnection.isEmpty() && nextSendMicros <= nowMicros) {
            var entry = messagesByConnection.pollFirstEntry();
            for (LeaderMessage message : entry.getValue()) {
                nextSendMicros += message.getSerializedSize() / BYTES_PER_MICRO;
                entry.getKey().sendMessage(message);
            }
        }
        return messagesByConnection.isEmpty() ? Long.MAX_VALUE : nextSendMicros - nowMicros;
    }
}
