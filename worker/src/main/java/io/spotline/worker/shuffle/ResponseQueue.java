package io.spotline.worker.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.spotline.protocol.message.ReadKind;
import io.spotline.protocol.message.ReadRequest;
import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Answers the requests of one connection, the most urgent first. It has at most one batch of
 * responses in memory, apart from forwarded ones. While the responses of all connections exceed the
 * buffer budget, new responses are small instead of delayed, so a stalled reader never blocks
 * another. Confined to the connection's event loop.
 */
// A failed write or close ends the connection, so their futures need no listener.
@SuppressWarnings("FutureReturnValueIgnored")
final class ResponseQueue {
    private static final long BUFFER_BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 8;
    private static final int MAX_PENDING_REQUEST_COUNT = 64;
    private static final int MAX_BATCH_BYTES = 512 << 10;

    /** A request is overtaken by at most this many later ones per level of priority. */
    private static final int MAX_OVERTAKING_COUNT = 16;

    private final Services services;
    private final ChannelHandlerContext context;
    private final Set<PendingRequest> pendingRequests = new HashSet<>();
    private final Queue<PendingRequest> permittedRequests =
            new PriorityQueue<>(Comparator.comparingLong(pending -> pending.rank));
    private long requestCount;
    private boolean isWriting;
    private boolean isClosed;

    /** What the connections of one server share. */
    record Services(
            ResponseEncoder encoder,
            PeerClient peers,
            NetworkMeter networkMeter,
            AtomicLong bufferedBytes) {}

    private static final class PendingRequest {
        final ReadRequest request;
        final TrafficLimiter.Permit permit;
        final long rank;

        PendingRequest(ReadRequest request, TrafficLimiter.Permit permit, long rank) {
            this.request = request;
            this.permit = permit;
            this.rank = rank;
        }
    }

    ResponseQueue(Services services, ChannelHandlerContext context) {
        this.services = services;
        this.context = context;
    }

    /** Call {@link #serveRequests} after a batch of requests. */
    void addRequest(ReadRequest request) {
        PendingRequest pending =
                new PendingRequest(
                        request,
                        services.peers()
                                .getLimiter()
                                .createPermit(
                                        TrafficLimiter.Direction.OUTBOUND, request.getPriority()),
                        requestCount++ + (long) MAX_OVERTAKING_COUNT * request.getPriorityValue());
        pendingRequests.add(pending);
        if (pending.permit.acquirePermit(() -> postAction(() -> admitRequest(pending)))) {
            admitRequest(pending);
        }
        if (pendingRequests.size() >= MAX_PENDING_REQUEST_COUNT) {
            serveRequests();
        }
    }

    private void admitRequest(PendingRequest pending) {
        if (pending.request.hasForwardTarget()) {
            RequestForwarder.forwardRequest(
                    services.peers(),
                    pending.request,
                    getMaxPayloadBytes(pending),
                    frame -> postAction(() -> writeForwardedResponse(pending, frame)));
        } else {
            permittedRequests.add(pending);
        }
    }

    private void writeForwardedResponse(PendingRequest pending, ByteBuf frame) {
        writeResponse(pending, frame);
        context.flush();
    }

    private boolean isWithinBudget() {
        return services.bufferedBytes().get() < BUFFER_BUDGET_BYTES;
    }

    private int getMaxPayloadBytes(PendingRequest pending) {
        return isWithinBudget() && !pending.permit.isOverdue()
                ? ResponseEncoder.MAX_PAYLOAD_BYTES
                : ResponseEncoder.MIN_PAYLOAD_BYTES;
    }

    void serveRequests() {
        updateAutoRead();
        if (isClosed || isWriting || permittedRequests.isEmpty()) {
            return;
        }
        sendBatch(isWithinBudget() && !isCopyNext() ? MAX_BATCH_BYTES : 0);
    }

    private void updateAutoRead() {
        context.channel().config().setAutoRead(pendingRequests.size() < MAX_PENDING_REQUEST_COUNT);
    }

    private boolean isCopyNext() {
        return permittedRequests.element().request.getKind() == ReadKind.READ_KIND_WHOLE_FILE;
    }

    /** Sends one chunk of a copy, or as many other responses as fit in one flush. */
    private void sendBatch(int maxBatchBytes) {
        int batchBytes = 0;
        ChannelFuture lastWrite;
        do {
            PendingRequest pending = permittedRequests.remove();
            ByteBuf frame =
                    services.encoder()
                            .encodeResponse(
                                    pending.request, getMaxPayloadBytes(pending), context.alloc());
            batchBytes += frame.readableBytes();
            services.networkMeter()
                    .addResponse(
                            frame.readableBytes()
                                    + (pending.request.getShardChunksCount() == 0
                                            ? 0
                                            : pending.request.getSerializedSize()));
            lastWrite = writeResponse(pending, frame);
        } while (batchBytes < maxBatchBytes && !permittedRequests.isEmpty() && !isCopyNext());
        isWriting = true;
        context.flush();
        lastWrite.addListener(
                _ -> {
                    isWriting = false;
                    if (!permittedRequests.isEmpty()) {
                        // Queuing gives the other connections their turns.
                        postAction(() -> {});
                    }
                });
    }

    private ChannelFuture writeResponse(PendingRequest pending, ByteBuf frame) {
        int frameBytes = frame.readableBytes();
        services.bufferedBytes().addAndGet(frameBytes);
        return context.write(frame)
                .addListener(
                        result -> {
                            services.bufferedBytes().addAndGet(-frameBytes);
                            pendingRequests.remove(pending);
                            pending.permit.releasePermit();
                            if (result.isSuccess()) {
                                updateAutoRead();
                            } else {
                                context.close();
                            }
                        });
    }

    /** Runs {@code action} on the connection's event loop, and then serves what is due. */
    private void postAction(Runnable action) {
        try {
            context.executor()
                    .execute(
                            () -> {
                                try {
                                    action.run();
                                    serveRequests();
                                } catch (RuntimeException | Error e) {
                                    context.pipeline().fireExceptionCaught(e);
                                }
                            });
        } catch (RejectedExecutionException _) {
            // The server has stopped.
        }
    }

    void closeQueue() {
        isClosed = true;
        pendingRequests.forEach(pending -> pending.permit.releasePermit());
        pendingRequests.clear();
        permittedRequests.clear();
    }
}
