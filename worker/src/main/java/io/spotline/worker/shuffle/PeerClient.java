package io.spotline.worker.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.util.NetUtil;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.PeerUnreachable;
import io.spotline.protocol.message.ReadKind;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.message.ReadResponse;
import io.spotline.protocol.message.StageKey;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.security.Credentials;
import io.spotline.protocol.transport.Addresses;
import io.spotline.protocol.transport.Transport;
import io.spotline.worker.concurrent.EventSink;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.disk.PartitionId;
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

/**
 * One lazily opened connection to each peer, and what this worker knows of each peer's health.
 * Confined to the worker loop.
 */
public final class PeerClient {
    private static final Logger LOG = LoggerFactory.getLogger(PeerClient.class);
    private static final int TICKS_PER_TIMEOUT = 4;
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration SUSPICION_DURATION = Duration.ofSeconds(10);
    private static final AdaptiveRecvByteBufAllocator RECEIVE_BUFFER_SIZER =
            new AdaptiveRecvByteBufAllocator(4 << 10, 64 << 10, 1 << 20);

    private final WorkerLoop loop;
    private final EventSink events;
    private final Transport transport;
    private final Settings settings;
    private final Map<Long, PeerConnection> connectionsByWorkerId = new HashMap<>();
    private final Map<Long, Long> reportNanosByWorkerId = new HashMap<>();
    private final Set<Long> lostWorkerIds = new HashSet<>();
    private final TrafficLimiter limiter;
    private final RequestRouter router;
    private long forwarderRequestNanos = System.nanoTime() - REPORT_INTERVAL.toNanos();
    private boolean isTimerRunning;

    /** The parts of the worker's configuration that apply to connections. */
    public record Settings(
            Credentials credentials,
            Duration peerTimeout,
            Duration slowPeerTimeout,
            boolean isLoopbackTlsEnabled) {}

    /** The only event loop of {@code transport} must be that of {@code loop}. */
    public PeerClient(WorkerLoop loop, EventSink events, Transport transport, Settings settings) {
        this.loop = loop;
        this.events = events;
        this.transport = transport;
        this.settings = settings;
        limiter = new TrafficLimiter(loop, System::nanoTime);
        router = new RequestRouter(loop, this, settings);
    }

    WorkerLoop getLoop() {
        return loop;
    }

    TrafficLimiter getLimiter() {
        return limiter;
    }

    /** Sets the peers that the leader has named for requests whose direct link is broken. */
    public void setForwarders(List<Peer> forwarders) {
        router.setNamedForwarders(forwarders);
    }

    void requestForwarders() {
        if (System.nanoTime() - forwarderRequestNanos >= REPORT_INTERVAL.toNanos()) {
            forwarderRequestNanos = System.nanoTime();
            events.reportEvent(WorkerEvent.newBuilder().setNeedsForwarders(true));
        }
    }

    /** Fails the pending requests to a worker that the leader has announced as lost. */
    public void markPeerLost(long workerId) {
        lostWorkerIds.add(workerId);
        reportNanosByWorkerId.remove(workerId);
        router.removeLink(workerId);
        PeerConnection connection = connectionsByWorkerId.get(workerId);
        if (connection != null) {
            connection.closeConnection("the leader announced the loss");
        }
    }

    public void markPeerAlive(long workerId) {
        lostWorkerIds.remove(workerId);
    }

    /** Bounds the per-peer state. Call it when no location table remains. */
    public void clearPeerHealth() {
        lostWorkerIds.clear();
        reportNanosByWorkerId.clear();
        router.removeIdleLinks();
    }

    boolean isPeerLost(Peer peer) {
        return lostWorkerIds.contains(peer.getWorkerId());
    }

    Duration getSlowPeerTimeout() {
        return settings.slowPeerTimeout();
    }

    /** Makes {@code peer} suspect until it has answered all pending requests. */
    void markPeerSlow(Peer peer) {
        PeerConnection connection = connectionsByWorkerId.get(peer.getWorkerId());
        if (connection != null) {
            connection.markSlow();
        }
    }

    boolean isPeerSuspect(Peer peer) {
        PeerConnection connection = connectionsByWorkerId.get(peer.getWorkerId());
        return (connection != null && connection.isSlow())
                || hasPeerFailed(peer)
                || isForwarded(peer);
    }

    boolean isForwarded(Peer peer) {
        return router.isForwarded(peer);
    }

    /** Returns whether {@code peer} has an open connection that is neither slow nor silent. */
    boolean isPeerResponsive(Peer peer) {
        PeerConnection connection = connectionsByWorkerId.get(peer.getWorkerId());
        return connection != null && connection.isResponsive();
    }

    /** Returns whether requests to {@code peer} failed recently. */
    boolean hasPeerFailed(Peer peer) {
        return wasReportedWithin(peer, SUSPICION_DURATION);
    }

    private boolean wasReportedWithin(Peer peer, Duration duration) {
        Long reportNanos = reportNanosByWorkerId.get(peer.getWorkerId());
        return reportNanos != null && System.nanoTime() - reportNanos < duration.toNanos();
    }

    /** Calls {@code handler} later, never from this method. */
    void sendRequest(Peer peer, ReadRequest request, ResponseHandler handler) {
        TrafficLimiter.Permit permit =
                limiter.createPermit(TrafficLimiter.Direction.INBOUND, request.getPriority());
        ResponseHandler releasingHandler =
                new ResponseHandler() {
                    @Override
                    public void handleResponse(ReadResponse response, ByteBuf payload) {
                        permit.releasePermit();
                        handler.handleResponse(response, payload);
                    }

                    @Override
                    public void handleFailure() {
                        permit.releasePermit();
                        handler.handleFailure();
                    }
                };
        Runnable send = () -> router.sendRequest(peer, request, releasingHandler);
        if (permit.acquirePermit(() -> loop.postAction(send))) {
            send.run();
        }
    }

    /** Like {@link #sendRequest}, without a permit or a forwarder. A failure is not reported. */
    void sendDirectRequest(Peer peer, ReadRequest request, ResponseHandler handler) {
        PeerConnection connection = connectionsByWorkerId.get(peer.getWorkerId());
        if (connection != null) {
            connection.sendRequest(request, handler);
        } else {
            connection =
                    new PeerConnection(loop, (closed, reason) -> handleClose(peer, closed, reason));
            connectionsByWorkerId.put(peer.getWorkerId(), connection);
            connection.sendRequest(request, handler);
            resolvePeer(peer, connection);
        }
        startTimer();
    }

    /** Tells {@code holder} that bytes of its partition failed verification. */
    public void requestVerification(Peer holder, PartitionId id, long digest) {
        sendRequest(
                holder,
                createRequest(ReadKind.READ_KIND_VERIFY, id, digest),
                new ResponseHandler() {
                    @Override
                    public void handleResponse(ReadResponse response, ByteBuf payload) {}

                    @Override
                    public void handleFailure() {}
                });
    }

    static ReadRequest createRequest(ReadKind kind, PartitionId id, long digest) {
        ReadRequest.Builder request =
                ReadRequest.newBuilder()
                        .setKind(kind)
                        .setStage(
                                StageKey.newBuilder()
                                        .setJobId(id.jobId())
                                        .setStageIndex(id.stageIndex()));
        addFile(request, id, digest);
        return request.build();
    }

    static void addFile(ReadRequest.Builder request, PartitionId id, long digest) {
        request.addPartitionIndexes(id.partitionIndex()).addDigests(digest);
        if (id.pieceId() != 0) {
            request.addPieceIds(id.pieceId());
        }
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
                        DelayedAcks.enableDelayedAcks(channel);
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
                .option(ChannelOption.RECVBUF_ALLOCATOR, RECEIVE_BUFFER_SIZER)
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
        if (connection.hasPendingCalls() && !isPeerLost(peer) && !hasPeerFailed(peer)) {
            LOG.info(
                    "Peer {} is unreachable: {}", Identifiers.formatId(peer.getWorkerId()), reason);
        }
    }

    /** Returns false if the previous report about {@code peer} is too recent for another. */
    boolean reportUnreachablePeer(Peer peer, boolean followsResponse) {
        if (wasReportedWithin(peer, REPORT_INTERVAL)) {
            return false;
        }
        reportNanosByWorkerId.put(peer.getWorkerId(), System.nanoTime());
        events.reportEvent(
                WorkerEvent.newBuilder()
                        .setPeerUnreachable(
                                PeerUnreachable.newBuilder()
                                        .setWorkerId(peer.getWorkerId())
                                        .setFollowsResponse(followsResponse)));
        return true;
    }

    private void startTimer() {
        if (!isTimerRunning) {
            isTimerRunning = true;
            loop.scheduleAction(
                    settings.peerTimeout().dividedBy(TICKS_PER_TIMEOUT), this::closeSilentPeers);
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
    }
}
