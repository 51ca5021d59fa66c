package io.spotline.protocol.transport;

import com.google.protobuf.MessageLite;

/** One end of a control connection. Thread-safe and non-blocking; equality is identity. */
public interface ControlConnection<O extends MessageLite> {
    /**
     * Queues {@code message} after the calling thread's earlier messages; does nothing on a closed
     * connection. Heartbeats start after the first message.
     */
    void sendMessage(O message);

    /** Closes the connection after a bounded attempt to write the queued messages. */
    void close();

    /** Returns the other end's address for log messages. */
    String getRemoteAddress();
}
