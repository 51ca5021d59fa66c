package io.spotline.protocol.transport;

import com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/**
 * Receives the events of control connections, on each connection's event loop. An exception from a
 * callback closes the connection.
 *
 * @param <I> the type of the received messages
 * @param <O> the type of the sent messages
 */
public interface ControlListener<I, O extends MessageLite> {
    /** Called after the TLS handshake and before the first message. */
    default void onConnected(ControlConnection<O> connection) {}

    /** Called for every message, heartbeats included. */
    void onMessage(ControlConnection<O> connection, I message);

    /**
     * Called once and last for every connection, also if {@link #onConnected} was never called.
     *
     * @param cause null after an orderly close by either end; a {@link
     *     java.net.SocketTimeoutException} after the read timeout; another exception if the other
     *     end has exited or closed its {@link Transport}
     */
    void onClosed(ControlConnection<O> connection, @Nullable Throwable cause);
}
