package io.spotline.worker.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.message.ReadResponse;
import io.spotline.worker.concurrent.WorkerLoop;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Passes one request of a reader to a holder that the reader cannot reach, and its response back.
 */
final class RequestForwarder implements ResponseHandler {
    private final long callId;
    private final Consumer<ByteBuf> frameConsumer;
    private boolean isAnswered;

    private RequestForwarder(long callId, Consumer<ByteBuf> frameConsumer) {
        this.callId = callId;
        this.frameConsumer = frameConsumer;
    }

    /** {@code frameConsumer} gets exactly one response, on the worker loop. Thread-safe. */
    static void forwardRequest(
            PeerClient peers,
            ReadRequest request,
            int maxPayloadBytes,
            Consumer<ByteBuf> frameConsumer) {
        RequestForwarder forwarder = new RequestForwarder(request.getCallId(), frameConsumer);
        ReadRequest directRequest =
                request.toBuilder()
                        .clearForwardTarget()
                        .setMaxPayloadBytes(Math.min(request.getMaxPayloadBytes(), maxPayloadBytes))
                        .build();
        WorkerLoop loop = peers.getLoop();
        loop.postAction(
                () -> {
                    if (peers.isPeerLost(request.getForwardTarget())
                            || peers.isForwarded(request.getForwardTarget())) {
                        forwarder.handleFailure();
                        return;
                    }
                    peers.sendDirectRequest(request.getForwardTarget(), directRequest, forwarder);
                    loop.scheduleAction(
                            Duration.ofMillis(request.getForwardTimeoutMillis()),
                            forwarder::handleFailure);
                });
    }

    @Override
    public void handleResponse(ReadResponse response, ByteBuf payload) {
        if (!isAnswered) {
            sendResponse(
                    ResponseEncoder.startFrame(ByteBufAllocator.DEFAULT, payload.readableBytes())
                            .writeBytes(payload),
                    response.toBuilder());
        }
    }

    @Override
    public void handleFailure() {
        if (!isAnswered) {
            sendResponse(
                    ResponseEncoder.startFrame(ByteBufAllocator.DEFAULT, 0),
                    ReadResponse.newBuilder().setForwardFailed(true));
        }
    }

    private void sendResponse(ByteBuf frame, ReadResponse.Builder response) {
        isAnswered = true;
        frameConsumer.accept(ResponseEncoder.finishFrame(frame, response.setCallId(callId)));
    }
}
