package io.spotline.protocol.transport;

import io.spotline.protocol.Releases;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.Standby;
import io.spotline.protocol.message.WorkerMessage;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a control connection to each coordinator until the transport closes, so that a change of
 * leader needs no handshake and each end learns at once of the other's exit. Thread-safe.
 */
public final class StandbyConnections {
    private static final long MIN_RETRY_MILLIS = 10;
    private static final long MAX_RETRY_MILLIS = 500;

    private final Transport transport;
    private final ControlTimeouts timeouts;
    private final WorkerMessage standbyMessage;
    private final Function<InetSocketAddress, ControlListener<LeaderMessage, WorkerMessage>>
            listenerFactory;
    private final Set<InetSocketAddress> addresses = ConcurrentHashMap.newKeySet();
    private final Set<ControlConnection<WorkerMessage>> connections = ConcurrentHashMap.newKeySet();
    private @Nullable ControlConnection<WorkerMessage> activeConnection;

    /**
     * {@code listenerFactory} returns one listener for the successive connections to an address.
     */
    public StandbyConnections(
            Transport transport,
            ControlTimeouts timeouts,
            Standby identity,
            Function<InetSocketAddress, ControlListener<LeaderMessage, WorkerMessage>>
                    listenerFactory) {
        this.transport = transport;
        this.timeouts = timeouts;
        this.listenerFactory = listenerFactory;
        standbyMessage =
                WorkerMessage.newBuilder()
                        .setStandby(identity.toBuilder().setRelease(Releases.CURRENT))
                        .build();
    }

    /** Starts to connect to {@code address}, unless it was added before. */
    public void addAddress(InetSocketAddress address) {
        if (addresses.add(address)) {
            Link link = new Link(address, listenerFactory.apply(address));
            Thread.ofVirtual().name("standby-" + address).start(link::keepConnected);
        }
    }

    /**
     * Makes all connections but {@code activeConnection} idle, or none if it is null. Without an
     * active connection, call {@link #requestInvitations} more often than the read timeout.
     */
    public synchronized void setActiveConnection(
            @Nullable ControlConnection<WorkerMessage> activeConnection) {
        this.activeConnection = activeConnection;
        connections.forEach(this::updateIdleness);
    }

    private synchronized void updateIdleness(ControlConnection<WorkerMessage> connection) {
        connection.setIdle(activeConnection != null && !connection.equals(activeConnection));
    }

    /** Asks each connected coordinator for an invitation or the leader's address. */
    public void requestInvitations() {
        connections.forEach(connection -> connection.sendMessage(standbyMessage));
    }

    private final class Link implements ControlListener<LeaderMessage, WorkerMessage> {
        private final InetSocketAddress address;
        private final ControlListener<LeaderMessage, WorkerMessage> listener;
        private final Semaphore closures = new Semaphore(0);
        private volatile boolean wasConnected;

        Link(InetSocketAddress address, ControlListener<LeaderMessage, WorkerMessage> listener) {
            this.address = address;
            this.listener = listener;
        }

        void keepConnected() {
            long retryMillis = MIN_RETRY_MILLIS;
            try {
                while (!transport.getEventLoops().isShuttingDown()) {
                    long startNanos = System.nanoTime();
                    wasConnected = false;
                    runConnection();
                    long elapsedMillis =
                            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
                    if (wasConnected && elapsedMillis > retryMillis) {
                        retryMillis = MIN_RETRY_MILLIS;
                    }
                    Thread.sleep(
                            ThreadLocalRandom.current().nextLong(retryMillis / 2, retryMillis));
                    retryMillis = Math.min(2 * retryMillis, MAX_RETRY_MILLIS);
                }
            } catch (InterruptedException | RejectedExecutionException _) {
                // The transport has shut down.
            }
        }

        private void runConnection() throws InterruptedException {
            try {
                ControlClient.connect(transport, address, timeouts, this);
                closures.acquire();
            } catch (IOException _) {
                // No socket is available; the caller retries.
            }
        }

        @Override
        public void onConnected(ControlConnection<WorkerMessage> connection) {
            wasConnected = true;
            connections.add(connection);
            updateIdleness(connection);
            connection.sendMessage(standbyMessage);
            listener.onConnected(connection);
        }

        @Override
        public void onMessage(ControlConnection<WorkerMessage> connection, LeaderMessage message) {
            listener.onMessage(connection, message);
        }

        @Override
        public void onClosed(
                ControlConnection<WorkerMessage> connection, @Nullable Throwable cause) {
            connections.remove(connection);
            try {
                listener.onClosed(connection, cause);
            } finally {
                closures.release();
            }
        }
    }
}
