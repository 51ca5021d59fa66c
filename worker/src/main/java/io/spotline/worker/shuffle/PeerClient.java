package io.spotline.worker.shuffle;

import io.netty.buffer.ByteBuf;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.ReadKind;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.message.ReadResponse;
import io.spotline.protocol.message.StageKey;
import io.spotline.protocol.transport.Transport;
import io.spotline.worker.concurrent.EventSink;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.disk.PartitionId;
import java.util.List;

/**
 * Sends requests to peers: {@link TrafficLimiter} paces them, {@link RequestRouter} chooses their
 * routes, and {@link ConnectionPool} transmits them. Confined to the worker loop.
 */
public final class PeerClient {
    private final WorkerLoop loop;
    private final TrafficLimiter limiter;
    private final ConnectionPool connections;
    private final RequestRouter router;
    private final NeighborConnector neighbors;

    /** The only event loop of {@code transport} must be that of {@code loop}. */
    public PeerClient(
            WorkerLoop loop, EventSink events, Transport transport, PeerSettings settings) {
        this.loop = loop;
        limiter = new TrafficLimiter(loop, System::nanoTime);
        connections = new ConnectionPool(loop, events, transport, settings);
        neighbors = new NeighborConnector(loop, connections);
        router =
                new RequestRouter(
                        loop,
                        events,
                        connections,
                        settings.peerTimeout(),
                        settings.slowPeerTimeout());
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

    /** Connects to {@code peers} in the background. */
    public void connectNeighbors(List<Peer> peers) {
        neighbors.addPeers(peers);
    }

    /** Fails the pending requests to a worker that the leader has announced as lost. */
    public void markPeerLost(long workerId) {
        router.removeLink(workerId);
        connections.markPeerLost(workerId);
    }

    public void markPeerAlive(long workerId) {
        connections.markPeerAlive(workerId);
    }

    /** Bounds the per-peer state. Call it when no location table remains. */
    public void clearPeerHealth() {
        connections.clearLostPeers();
        router.removeIdleLinks();
    }

    boolean isPeerLost(Peer peer) {
        return connections.isPeerLost(peer);
    }

    /** Returns whether the link to {@code peer} is slow or forwarded, or has failed recently. */
    boolean isPeerSuspect(Peer peer) {
        return router.isSuspect(peer);
    }

    /** Returns whether any byte has arrived on the direct link since {@code startNanos}. */
    boolean hasReceivedSince(Peer peer, long startNanos) {
        return connections.hasReceivedSince(peer, startNanos);
    }

    boolean isForwarded(Peer peer) {
        return router.isForwarded(peer);
    }

    /** Returns whether requests to {@code peer} failed recently. */
    boolean hasPeerFailed(Peer peer) {
        return router.hasFailed(peer);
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

                    @Override
                    public boolean tryAbandonRequest() {
                        return handler.tryAbandonRequest();
                    }
                };
        Runnable send = () -> router.sendRequest(peer, request, releasingHandler);
        if (permit.acquirePermit(() -> loop.postAction(send))) {
            send.run();
        }
    }

    /** Like {@link #sendRequest}, without a permit or a forwarder. A failure is not reported. */
    void sendDirectRequest(Peer peer, ReadRequest request, ResponseHandler handler) {
        connections.sendRequest(peer, request, handler);
    }

    /** Tells {@code holder} that bytes of its partition failed verification. */
    public void requestVerification(Peer holder, PartitionId id, long digest) {
        sendWithoutHandler(holder, createRequest(ReadKind.READ_KIND_VERIFY, id, digest));
    }

    /** Tells {@code source} that the bytes of the file or stripe of {@code slice} were bad. */
    void requestVerification(Peer source, InputSlice slice) {
        ReadRequest.Builder request =
                slice.createRequestBuilder().setKind(ReadKind.READ_KIND_VERIFY);
        slice.addToRequest(request);
        sendWithoutHandler(source, request.build());
    }

    private void sendWithoutHandler(Peer peer, ReadRequest request) {
        sendRequest(peer, request, ResponseHandler.IGNORING);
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
        if (id.runId() != 0 || request.getRunIdsCount() > 0) {
            while (request.getRunIdsCount() < request.getDigestsCount() - 1) {
                request.addRunIds(0);
            }
            request.addRunIds(id.runId());
        }
        if (id.pieceId() != 0) {
            request.addPieceIds(id.pieceId());
        }
    }
}
