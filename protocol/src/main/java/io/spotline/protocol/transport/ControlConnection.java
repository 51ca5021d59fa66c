package io.spotline.protocol.transport;

import com.google.protobuf.MessageLite;

/** One end of a control connection. Thread-safe and non-blocking; equality is identity. */
public interface ControlConnection<O extends MessageLite> {
    /**
     * Queues {@code message} after the calling thread's earlier messages; does nothing on a closed
     * connection. Heartbeats start after the first message.
     */
    void sendMessage(O message);

    /** Like {@link #sendMessage}, but shares the packet of the next message or heartbeat. */
    default void deferMessage(O message) {
        sendMessage(message);
    }

    /**
     * Multiplies this end's heartbeat interval and read timeout by {@link
     * ControlTimeouts#IDLE_FACTOR} while {@code isIdle}. The other end must be idle too, or send
     * requests that this one answers.
     */
    default void setIdle(boolean isIdle) {}

    /**
     * Returns whether data has arrived within the read timeout. The connection outlasts that while
     * it is idle, or while this process lacks CPU time.
     */
    default boolean isResponsive() {
        return true;
    }

    /** Closes the connection after a bounded attempt to write the queued messages. */
    void close();

    /** Returns the other end's address for log messages. */
    String getRemoteAddress();
}
