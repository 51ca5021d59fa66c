package io.spotline.worker.shuffle;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.util.NetUtil;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.PeerUnreachable;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.transport.Addresses;
import io.spotline.protocol.transport.Transport;
import io.spotline.worker.concurrent.EventSink;
import io.spotline.worker.concurrent.WorkerLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One lazily opened connection to each peer, with a timeout. Confined to the worker loop. */
final class ConnectionPool {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionPool.class);
    private static final int TICKS_PER_TIMEOUT = 4;
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);

    private final WorkerLoop loop;
    private final EventSink events;
    private final Transport transport;
    private final PeerSettings settings;
    private final ZoneTrafficMeter zoneTraffic;
    private final Map<Long, PeerConnection> connectionsByWorkerId = new HashMap<>();
    private final Map<Long, Long> logNanosByWorkerId = new HashMap<>();
    private final Set<Long> lostWorkerIds = new HashSet<>();
    private boolean isTimerRunning;

    ConnectionPool(WorkerLoop loop, EventSink events, Transport transport, PeerSettings settings) {
        this.loop = loop;
        this.events = events;
        this.transport = transport;
        this.settings = settings;
        zoneTraffic = new ZoneTrafficMeter(loop, events, settings.zone());
    }

    void markPeerLost(long workerId) {
        lostWorkerIds.add(workerId);
        PeerConnection connection = connectionsByWorkerId.get(workerId);
        if (connection != null) {
            connection.closeConnection("the leader announced the loss");
        }
    }

    void markPeerAlive(long workerId) {
        lostWorkerIds.remove(workerId);
    }

    void clearLostPeers() {
        lostWorkerIds.clear();
        logNanosByWorkerId.clear();
    }

    boolean isPeerLost(Peer peer) {
        return lostWorkerIds.contains(peer.getWorkerId());
    }

    boolean hasConnection(Peer peer) {
        return connectionsByWorkerId.containsKey(peer.getWorkerId());
    }

    /** Returns whether {@code peer} has an open connection that is not silent. */
    boolean isPeerResponsive(Peer peer) {
        PeerConnection connection = connectionsByWorkerId.get(peer.getWorkerId());
        return connection != null && connection.isResponsive();
    }

    boolean hasReceivedSince(Peer peer, long startNanos) {
        PeerConnection connection = connectionsByWorkerId.get(peer.getWorkerId());
        return connection != null && connection.hasReceivedSince(startNanos);
    }

    /** See {@link PeerConnection#pollReception}. */
    boolean pollReception(Peer peer) {
        PeerConnection connection = connectionsByWorkerId.get(peer.getWorkerId());
        return connection != null && connection.pollReception();
    }

    /** Calls {@code handler} later, never from this method. */
    void sendRequest(Peer peer, ReadRequest request, ResponseHandler handler) {
        ResponseHandler meteredHandler = zoneTraffic.meterRequest(peer, request, handler);
        PeerConnection connection = connectionsByWorkerId.get(peer.getWorkerId());
        if (connection != null) {
            connection.sendRequest(request, meteredHandler);
        } else {
            connection =
                    new PeerConnection(loop, (closed, reason) -> handleClose(peer, closed, reason));
            connectionsByWorkerId.put(peer.getWorkerId(), connection);
            connection.sendRequest(request, meteredHandler);
            resolvePeer(peer, connection);
        }
        startTimer();
    }

    private void resolvePeer(Peer peer, PeerConnection connection) {
        InetSocketAddress address =
                InetSocketAddress.createUnresolved(peer.getHost(), peer.getPort());
        if (NetUtil.isValidIpV4Address(peer.getHost())) {
            connectPeer(Addresses.resolveAddress(address), connection);
        } else {
            loop.runBlocking(
                    () -> Addresses.resolveAddress(address),
                    resolvedAddress -> connectPeer(resolvedAddress, connection));
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // addListener returns the same future.
    private void connectPeer(InetSocketAddress address, PeerConnection connection) {
        if (connection.isClosed() || address.isUnresolved()) {
            connection.closeConnection("unknown host " + address.getHostString());
            return;
        }
        boolean usesTls = settings.isLoopbackTlsEnabled() || !LoopbackHandshake.isLoopback(address);
        ChannelInitializer<Channel> initializer =
                new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) throws IOException {
                        PeerChannels.configureChannel(channel);
                        channel.pipeline()
                                .addLast(
                                        usesTls
                                                ? transport.createClientTlsHandler(channel)
                                                : new LoopbackHandshake(
                                                        settings.credentials(), true),
                                        connection);
                    }
                };
        transport
                .createBootstrap()
                .handler(initializer)
                .connect(address)
                .addListener(
                        result -> {
                            if (!result.isSuccess()) {
                                connection.closeConnection(result.cause().toString());
                            }
                        });
    }

    private void handleClose(Peer peer, PeerConnection connection, String reason) {
        connectionsByWorkerId.remove(peer.getWorkerId());
        Long logNanos = logNanosByWorkerId.get(peer.getWorkerId());
        if (connection.hasPendingCalls()
                && !isPeerLost(peer)
                && (logNanos == null || System.nanoTime() - logNanos > LOG_INTERVAL.toNanos())) {
            logNanosByWorkerId.put(peer.getWorkerId(), System.nanoTime());
            LOG.info(
                    "Peer {} is unreachable: {}", Identifiers.formatId(peer.getWorkerId()), reason);
        }
    }

    private void startTimer() {
        if (!isTimerRunning) {
            isTimerRunning = true;
            loop.scheduleAction(getTickInterval(), this::closeSilentPeers);
        }
    }

    // Counting ticks instead of reading a clock keeps a local pause from expiring the timeout.
    private void closeSilentPeers() {
        isTimerRunning = false;
        for (PeerConnection connection : List.copyOf(connectionsByWorkerId.values())) {
            if (connection.countSilentTick() > TICKS_PER_TIMEOUT) {
                connection.closeConnection("no data within peerTimeout=" + settings.peerTimeout());
            } else if (connection.hasPendingCalls()) {
                startTimer();
            }
        }
        connectionsByWorkerId.forEach(this::reportIfSlow);
    }

    /** The connection stays open, because only the leader knows whether the peer is just busy. */
    private void reportIfSlow(long workerId, PeerConnection connection) {
        int tickCount = connection.getReceiveRate().countSlowTick(getTickInterval());
        if (tickCount >= TICKS_PER_TIMEOUT) {
            events.reportEvent(
                    WorkerEvent.newBuilder()
                            .setPeerUnreachable(
                                    PeerUnreachable.newBuilder()
                                            .setWorkerId(workerId)
                                            .setFollowsResponse(tickCount == TICKS_PER_TIMEOUT)
                                            .setIsSlow(true)));
        }
    }

    private Duration getTickInterval() {
        return settings.peerTimeout().dividedBy(TICKS_PER_TIMEOUT);
    }
}
