package io.spotline.coordinator.replication;

import io.netty.channel.ConnectTimeoutException;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.Standby;
import io.spotline.protocol.message.WorkerMessage;
import io.spotline.protocol.transport.Addresses;
import io.spotline.protocol.transport.ControlConnection;
import io.spotline.protocol.transport.ControlListener;
import io.spotline.protocol.transport.ControlTimeouts;
import io.spotline.protocol.transport.StandbyConnections;
import io.spotline.protocol.transport.Transport;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an {@link EarlyElection} when the leader's process exits. The evidence is a connection
 * that ends and a new one that is refused, which no load or pause can cause.
 */
public final class LeaderWatcher {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderWatcher.class);
    private static final Duration VOTER_CONNECTION_INTERVAL = Duration.ofMillis(500);

    private final Supplier<Optional<RaftMember>> memberSupplier;

    public LeaderWatcher(Supplier<Optional<RaftMember>> memberSupplier) {
        this.memberSupplier = memberSupplier;
    }

    /** Watches the coordinators at {@code peers} until {@code transport} closes. */
    public void start(
            Transport transport,
            ControlTimeouts timeouts,
            CoordinatorAddress ownAddress,
            List<CoordinatorAddress> peers) {
        Map<InetSocketAddress, PeerListener> listenersByAddress =
                peers.stream()
                        .collect(
                                Collectors.toMap(
                                        peer -> Addresses.parseAddress(peer.getWorkerEndpoint()),
                                        PeerListener::new));
        StandbyConnections connections =
                new StandbyConnections(
                        transport,
                        timeouts,
                        Standby.newBuilder().setCoordinatorAddress(ownAddress.toString()).build(),
                        address -> Objects.requireNonNull(listenersByAddress.get(address)));
        listenersByAddress.keySet().forEach(connections::addAddress);
        Thread.ofVirtual().name("voter-connections").start(() -> keepVotersConnected(transport));
    }

    private void keepVotersConnected(Transport transport) {
        try {
            while (!transport.getEventLoops().isShuttingDown()) {
                memberSupplier.get().ifPresent(RaftMember::checkVoters);
                Thread.sleep(VOTER_CONNECTION_INTERVAL);
            }
        } catch (InterruptedException e) {
            LOG.debug("the coordinator is closing", e);
        }
    }

    private Optional<EarlyElection> findElection() {
        return memberSupplier.get().map(RaftMember::createEarlyElection);
    }

    private void handleExit(CoordinatorAddress peer) {
        try {
            Optional<EarlyElection> election = findElection();
            if (election.isPresent()) {
                election.get().replaceLeader(peer.getRaftEndpoint());
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("cannot start an election after the exit of {}: {}", peer, e.toString());
        }
    }

    private final class PeerListener implements ControlListener<LeaderMessage, WorkerMessage> {
        private final CoordinatorAddress peer;

        /** Keeps a firewall that refuses every connection from deposing each leader. */
        private volatile boolean wasConnected;

        PeerListener(CoordinatorAddress peer) {
            this.peer = peer;
        }

        @Override
        public void onMessage(ControlConnection<WorkerMessage> connection, LeaderMessage message) {
            wasConnected = true;
        }

        @Override
        public void onClosed(
                ControlConnection<WorkerMessage> connection, @Nullable Throwable cause) {
            if (wasConnected
                    && cause instanceof ConnectException
                    && !(cause instanceof ConnectTimeoutException)) {
                wasConnected = false;
                Thread.ofPlatform().daemon().name("early-election").start(() -> handleExit(peer));
            }
        }
    }
}
