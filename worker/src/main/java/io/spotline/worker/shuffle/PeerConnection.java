package io.spotline.worker.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.message.ReadResponse;
import io.spotline.protocol.transport.MessageCodec;
import io.spotline.worker.concurrent.WorkerLoop;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The client's end of one connection to a partition server. Confined to the worker loop. */
// A failed write or close ends the connection, so their futures need no listener.
@SuppressWarnings("FutureReturnValueIgnored")
final class PeerConnection extends ChannelInboundHandlerAdapter {
    private final WorkerLoop loop;
    private final BiConsumer<PeerConnection, String> closeListener;
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private final ReceiveRateMonitor receiveRate = new ReceiveRateMonitor();
    private long nextCallId;
    private @Nullable Channel channel;
    private boolean isAuthenticated;
    private boolean isClosed;
    private boolean isFlushQueued;
    private boolean hasReceived;

    /** Whether the current read has completed a response, and so belongs to no pending one. */
    private boolean hasFrameEnded;

    private int silentTickCount;
    private OptionalLong readNanos = OptionalLong.empty();

    private record Call(ReadRequest request, ResponseHandler handler) {}

    /** {@code closeListener} gets the reason, before the pending calls fail. */
    PeerConnection(WorkerLoop loop, BiConsumer<PeerConnection, String> closeListener) {
        this.loop = loop;
        this.closeListener = closeListener;
    }

    void sendRequest(ReadRequest request, ResponseHandler handler) {
        Call call = new Call(request.toBuilder().setCallId(nextCallId).build(), handler);
        calls.put(nextCallId++, call);
        if (isAuthenticated) {
            writeRequest(call.request());
        }
    }

    private void writeRequest(ReadRequest request) {
        Channel target = channel;
        if (target == null) {
            return;
        }
        target.write(MessageCodec.encodeMessage(target.alloc(), request), target.voidPromise());
        if (!isFlushQueued) {
            isFlushQueued = true;
            // The requests that other fetches make in this iteration of the loop join the packet.
            loop.postAction(
                    () -> {
                        isFlushQueued = false;
                        target.flush();
                    });
        }
    }

    boolean hasPendingCalls() {
        return !calls.isEmpty();
    }

    /** Returns whether part of a response or a handshake has arrived since the previous call. */
    boolean pollReception() {
        boolean hadReceived = hasReceived;
        hasReceived = false;
        return hadReceived;
    }

    boolean hasReceivedSince(long startNanos) {
        return readNanos.isPresent() && readNanos.getAsLong() - startNanos >= 0;
    }

    boolean isResponsive() {
        return isAuthenticated && silentTickCount <= 1;
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Returns the number of consecutive ticks in which calls were pending and no byte arrived. */
    int countSilentTick() {
        silentTickCount = calls.isEmpty() ? 0 : silentTickCount + 1;
        return silentTickCount;
    }

    ReceiveRateMonitor getReceiveRate() {
        return receiveRate;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
        if (isClosed) {
            context.close();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent tls && !tls.isSuccess()) {
            closeConnection(tls.cause().toString());
        } else if (event == LoopbackHandshake.Event.AUTHENTICATED
                || event instanceof SslHandshakeCompletionEvent) {
            LengthFieldBasedFrameDecoder decoder =
                    new LengthFieldBasedFrameDecoder(
                            ResponseEncoder.MAX_PAYLOAD_BYTES + ResponseEncoder.MAX_OVERHEAD_BYTES,
                            0,
                            Integer.BYTES,
                            0,
                            Integer.BYTES);
            // The payload is then copied once, from the receive buffers to its destination.
            decoder.setCumulator(ByteToMessageDecoder.COMPOSITE_CUMULATOR);
            context.pipeline().addBefore(context.name(), null, receiveRate);
            context.pipeline().addBefore(context.name(), null, decoder);
            isAuthenticated = true;
            List.copyOf(calls.values()).forEach(call -> writeRequest(call.request()));
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        silentTickCount = 0;
        readNanos = OptionalLong.of(System.nanoTime());
        hasReceived = !hasFrameEnded;
        hasFrameEnded = false;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
        ByteBuf frame = (ByteBuf) message;
        receiveRate.recordResponse(Integer.BYTES + frame.readableBytes());
        try {
            if (!isAuthenticated || calls.isEmpty()) {
                throw new IOException("the peer sent a response without a request");
            }
            int trailerEnd = frame.writerIndex() - Integer.BYTES;
            int trailerBytes = frame.getInt(trailerEnd);
            ByteBuf payload = frame.readSlice(trailerEnd - trailerBytes - frame.readerIndex());
            ReadResponse response =
                    ReadResponse.parseFrom(ByteBufUtil.getBytes(frame.readSlice(trailerBytes)));
            Call call = calls.get(response.getCallId());
            if (call == null) {
                throw new IOException("no request has callId=" + response.getCallId());
            }
            if (!response.getForwardFailed()) {
                validateResponse(call.request(), response, payload.readableBytes());
            }
            calls.remove(response.getCallId());
            hasFrameEnded = true;

            loop.runGuarded(
                    response.getForwardFailed()
                            ? call.handler()::handleFailure
                            : () -> call.handler().handleResponse(response, payload));
        } finally {
            frame.release();
        }
    }

    private static void validateResponse(
            ReadRequest request, ReadResponse response, int payloadBytes) throws IOException {
        int sliceCount = response.getSliceBytesCount();
        long startOffset = response.getStartOffset();
        long remainingBytes = -startOffset;
        int redirectionCount = 0;
        for (int sliceIndex = 0; sliceIndex < sliceCount; sliceIndex++) {
            remainingBytes =
                    Math.addExact(remainingBytes, Math.max(0, response.getSliceBytes(sliceIndex)));
            if (response.getSliceBytes(sliceIndex) == ResponseEncoder.REDIRECTED) {
                redirectionCount++;
            }
        }
        int requestedCount = request.getDigestsCount();
        boolean isCountValid =
                sliceCount >= 1
                        && sliceCount <= requestedCount
                        && redirectionCount == response.getRelaysCount();
        boolean isOffsetValid =
                startOffset == 0
                        || (isCountValid
                                && startOffset == request.getResumeOffset()
                                && startOffset < response.getSliceBytes(0)
                                && response.getFileId() == request.getResumeFileId());
        boolean isChunk = sliceCount == 1 && payloadBytes > 0 && payloadBytes < remainingBytes;
        if (!isCountValid || !isOffsetValid || (payloadBytes != remainingBytes && !isChunk)) {
            throw new IOException(
                    "malformed response: sliceCount=%d, startOffset=%d, payloadBytes=%d"
                            .formatted(sliceCount, startOffset, payloadBytes));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closeConnection("the peer closed the connection");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeConnection(cause.toString());
    }

    /** Fails the pending calls in a later action of the loop, so callers need not be reentrant. */
    void closeConnection(String reason) {
        if (isClosed) {
            return;
        }
        isClosed = true;
        loop.runGuarded(
                () -> {
                    closeListener.accept(this, reason);
                    List<Call> failedCalls = List.copyOf(calls.values());
                    calls.clear();
                    loop.postAction(
                            () -> failedCalls.forEach(call -> call.handler().handleFailure()));
                });
        if (channel != null) {
            channel.close();
        }
    }
}
