package io.spotline.protocol.transport;

import java.time.Duration;

/**
 * The liveness settings of one end of a control connection.
 *
 * @param heartbeatInterval the longest time between two messages from this end. A client that
 *     receives heartbeats answers those instead.
 * @param readTimeout the connection ends after this long without a byte from the other end. A pause
 *     of this process counts as one heartbeat interval at most.
 */
public record ControlTimeouts(Duration heartbeatInterval, Duration readTimeout) {
    /** See {@link ControlConnection#setIdle}. */
    public static final int IDLE_FACTOR = 4;

    public ControlTimeouts {
        if (!heartbeatInterval.isPositive() || readTimeout.compareTo(heartbeatInterval) <= 0) {
            throw new IllegalArgumentException(
                    "heartbeatInterval=%s must be positive and less than readTimeout=%s"
                            .formatted(heartbeatInterval, readTimeout));
        }
    }
}
