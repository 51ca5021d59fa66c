package io.spotline.worker;

import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.StatePosition;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.message.WorkerMessage;
import io.spotline.protocol.message.WorkerReport;
import io.spotline.protocol.transport.Addresses;
import io.spotline.protocol.transport.ControlClient;
import io.spotline.protocol.transport.ControlConnection;
import io.spotline.protocol.transport.ControlListener;
import io.spotline.protocol.transport.ControlTimeouts;
import io.spotline.protocol.transport.Transport;
import io.spotline.worker.concurrent.EventSink;
import io.spotline.worker.concurrent.WorkerLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the leader, registers with it and reports events. The state is confined to the worker loop,
 * while the socket and its heartbeats have an event loop of their own.
 *
 * <p>Handshakes with different coordinators overlap, so a paused one delays nothing. Only one
 * connection at a time carries a registration. Events that occur without such a connection are
 * dropped, because the next registration describes their effect.
 */
final class LeaderSession implements EventSink {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderSession.class);
    private static final long MIN_RETRY_MILLIS = 20;
    private static final long MAX_RETRY_MILLIS = 200;
    private static final int MAX_EVENTS_PER_REPORT = 512;
    private static final int FAILURES_PER_WARNING = 100;

    /**
     * No successor exists this soon after a leader's connection has closed. Until then, a fleet's
     * handshakes and registrations would only take CPU time from the election.
     */
    private static final Duration ELECTION_DELAY = Duration.ofMillis(600);

    /** The rest of the worker. Called on the worker loop. */
    interface Owner {
        Registration.Builder createRegistration();

        /** Called after the registration has been sent, so events can follow it. */
        void handleRegistrationSent();

        void handleCommands(LeaderMessage message);

        void handleLeaderLoss();
    }

    private final WorkerLoop loop;
    private final Transport transport;
    private final ControlTimeouts timeouts;
    private final Owner owner;
    private final List<InetSocketAddress> addresses;
    private final Set<InetSocketAddress> connectingAddresses = new HashSet<>();
    private final List<WorkerEvent> pendingEvents = new ArrayList<>();
    private @Nullable ControlConnection<WorkerMessage> registeredConnection;
    private boolean hasLeader;

    /** The only address to try during {@code ELECTION_DELAY}. */
    private @Nullable InetSocketAddress closedLeaderAddress;

    private boolean isRetryScheduled;
    private boolean isHintAllowed = true;
    private long highestEpoch;
    private StatePosition resolvedPosition = StatePosition.getDefaultInstance();
    private long retryMillis = MIN_RETRY_MILLIS;
    private int nextAddressIndex;
    private int failureCount;

    LeaderSession(WorkerConfig config, WorkerLoop loop, Transport transport, Owner owner) {
        this.loop = loop;
        this.transport = transport;
        this.owner = owner;
        timeouts = new ControlTimeouts(config.heartbeatInterval(), config.leaderTimeout());
        addresses = config.coordinatorAddresses();
    }

    boolean hasLeader() {
        return hasLeader;
    }

    /** Tries the next address, and keeps trying until a connection carries a registration. */
    void findLeader() {
        if (registeredConnection != null) {
            return;
        }
        isHintAllowed = true;
        if (closedLeaderAddress != null) {
            connectCoordinator(closedLeaderAddress);
            scheduleRetry();
            return;
        }
        for (int count = 0; count < addresses.size(); count++) {
            InetSocketAddress address = addresses.get(nextAddressIndex);
            nextAddressIndex = (nextAddressIndex + 1) % addresses.size();
            if (connectCoordinator(address)) {
                break;
            }
        }
        scheduleRetry();
    }

    private void scheduleRetry() {
        if (isRetryScheduled) {
            return;
        }
        isRetryScheduled = true;
        long delayMillis = ThreadLocalRandom.current().nextLong(retryMillis / 2, retryMillis + 1);
        retryMillis = Math.min(2 * retryMillis, MAX_RETRY_MILLIS);
        loop.scheduleAction(
                Duration.ofMillis(delayMillis),
                () -> {
                    isRetryScheduled = false;
                    findLeader();
                });
    }

    private boolean connectCoordinator(InetSocketAddress address) {
        if (!connectingAddresses.add(address)) {
            return false;
        }
        try {
            ControlClient.connect(transport, address, timeouts, new Listener(address));
        } catch (IOException e) {
            connectingAddresses.remove(address);
            logFailure(address, e);
        }
        return true;
    }

    private void logFailure(InetSocketAddress address, @Nullable Throwable cause) {
        if (failureCount++ % FAILURES_PER_WARNING == addresses.size()) {
            LOG.warn(
                    "No leader found yet; the connection to {} ended: {}",
                    Addresses.formatAddress(address),
                    cause == null ? "closed" : cause.toString());
        }
    }

    @Override
    public void reportEvent(WorkerEvent.Builder event) {
        if (registeredConnection == null) {
            return;
        }
        pendingEvents.add(event.build());
        if (pendingEvents.size() == 1) {
            // Whatever the loop has already queued joins this report.
            loop.postAction(this::sendReport);
        } else if (pendingEvents.size() == MAX_EVENTS_PER_REPORT) {
            sendReport();
        }
    }

    private void sendReport() {
        if (registeredConnection != null && !pendingEvents.isEmpty()) {
            registeredConnection.sendMessage(
                    WorkerMessage.newBuilder()
                            .setReport(WorkerReport.newBuilder().addAllEvents(pendingEvents))
                            .build());
        }
        pendingEvents.clear();
    }

    private void sendRegistration(ControlConnection<WorkerMessage> connection) {
        if (registeredConnection != null) {
            connection.close();
            return;
        }
        registeredConnection = connection;
        connection.sendMessage(
                WorkerMessage.newBuilder()
                        .setRegistration(
                                owner.createRegistration()
                                        .setLeaderEpoch(highestEpoch)
                                        .setResolvedPosition(resolvedPosition))
                        .build());
        owner.handleRegistrationSent();
    }

    private void handleMessage(InetSocketAddress address, LeaderMessage message) {
        if (message.hasNotLeader()) {
            abandonConnection();
            followHint(message.getNotLeader().getLeaderAddress());
            return;
        }
        if (!hasLeader) {
            if (message.getLeaderEpoch() < highestEpoch) {
                LOG.info(
                        "Rejecting leaderEpoch={}, which is below {}",
                        message.getLeaderEpoch(),
                        highestEpoch);
                abandonConnection();
                return;
            }
            LOG.info(
                    "Registered with the leader at {}, leaderEpoch={}",
                    Addresses.formatAddress(address),
                    message.getLeaderEpoch());
            highestEpoch = message.getLeaderEpoch();
            hasLeader = true;
            failureCount = 0;
        }
        if (message.hasResolvedPosition()) {
            resolvedPosition = message.getResolvedPosition();
        }
        owner.handleCommands(message);
    }

    // One hint per retry interval: two coordinators can name each other during an election.
    private void followHint(String leaderAddress) {
        if (isHintAllowed && !leaderAddress.isEmpty()) {
            isHintAllowed = false;
            try {
                connectCoordinator(Addresses.parseAddress(leaderAddress));
            } catch (IllegalArgumentException e) {
                LOG.warn("Ignoring a leader hint: {}", e.getMessage());
            }
        }
    }

    private void abandonConnection() {
        if (registeredConnection != null) {
            registeredConnection.close();
        }
        registeredConnection = null;
        pendingEvents.clear();
        if (hasLeader) {
            hasLeader = false;
            retryMillis = MIN_RETRY_MILLIS;
            owner.handleLeaderLoss();
        }
        scheduleRetry();
    }

    /** Moves the callbacks of one connection to the worker loop. */
    private final class Listener implements ControlListener<LeaderMessage, WorkerMessage> {
        private final InetSocketAddress address;

        Listener(InetSocketAddress address) {
            this.address = address;
        }

        @Override
        public void onConnected(ControlConnection<WorkerMessage> connection) {
            loop.postAction(() -> sendRegistration(connection));
        }

        @Override
        public void onMessage(ControlConnection<WorkerMessage> connection, LeaderMessage message) {
            if (message.getSerializedSize() > 0) {
                loop.postAction(
                        () -> {
                            if (connection.equals(registeredConnection)) {
                                handleMessage(address, message);
                            }
                        });
            }
        }

        @Override
        public void onClosed(
                ControlConnection<WorkerMessage> connection, @Nullable Throwable cause) {
            loop.postAction(() -> handleClose(connection, cause));
        }

        private void handleClose(
                ControlConnection<WorkerMessage> connection, @Nullable Throwable cause) {
            connectingAddresses.remove(address);
            boolean isRegistered = connection.equals(registeredConnection);
            if (isRegistered && hasLeader) {
                LOG.info("Lost the leader: {}", cause == null ? "closed" : cause.toString());
                if (!(cause instanceof SocketTimeoutException)) {
                    closedLeaderAddress = address;
                    loop.scheduleAction(ELECTION_DELAY, () -> closedLeaderAddress = null);
                }
            } else if (!hasLeader) {
                logFailure(address, cause);
            }
            if (isRegistered) {
                abandonConnection();
            }
        }
    }
}
