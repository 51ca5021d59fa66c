package io.spotline.worker.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.spotline.protocol.message.ReadKind;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.security.Credentials;
import io.spotline.protocol.transport.MessageCodec;
import io.spotline.protocol.transport.Transport;
import io.spotline.worker.disk.JarCache;
import io.spotline.worker.disk.PartitionStore;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves partitions and jars to authenticated peers. A connection has at most one batch of
 * responses in memory. While the responses of all connections exceed the buffer budget, new
 * responses are small instead of delayed, so a stalled reader never blocks another.
 */
// A failed write or close ends the connection, so their futures need no listener.
@SuppressWarnings("FutureReturnValueIgnored")
public final class PartitionServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionServer.class);
    private static final long BUFFER_BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 8;
    private static final int AUTHENTICATION_TIMEOUT_SECONDS = 10;
    private static final int MAX_QUEUED_REQUEST_COUNT = 64;
    private static final int MAX_BATCH_BYTES = 512 << 10;

    private final Credentials credentials;
    private final Transport transport;
    private final ResponseEncoder encoder;
    private final CopyCpuMeter copyCpu;
    private final AtomicLong bufferedBytes = new AtomicLong();

    public PartitionServer(
            Credentials credentials,
            int threadCount,
            PartitionStore partitions,
            JarCache jars,
            BroadcastRelay relay,
            CopyCpuMeter copyCpu) {
        this.copyCpu = copyCpu;
        this.credentials = credentials;
        transport = new Transport(credentials, "worker-server", threadCount);
        encoder = new ResponseEncoder(partitions, jars, relay);
    }

    /** Starts to listen, and returns the port. */
    public int bindPort(InetSocketAddress address) throws IOException {
        ChannelInitializer<Channel> initializer =
                new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        DelayedAcks.enableDelayedAcks(channel);
                        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
                        channel.pipeline().addLast(new HandshakeSelector(), new RequestHandler());
                    }
                };
        Channel serverChannel = transport.bindServer(address, initializer);
        return ((InetSocketAddress) serverChannel.localAddress()).getPort();
    }

    @Override
    public void close() {
        transport.close();
    }

    /** Replaces itself with the handshake that the first byte asks for. */
    private final class HandshakeSelector extends ByteToMessageDecoder {
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
                throws IOException {
            Channel channel = context.channel();
            if (input.getByte(input.readerIndex()) == LoopbackHandshake.VERSION_BYTE
                    && LoopbackHandshake.isLoopback(channel.remoteAddress())) {
                input.skipBytes(1);
                context.pipeline().replace(this, null, new LoopbackHandshake(credentials, false));
            } else {
                context.pipeline().replace(this, null, transport.createServerTlsHandler(channel));
            }
        }
    }

    private final class RequestHandler extends ChannelInboundHandlerAdapter {
        private final Queue<ReadRequest> requests = new ArrayDeque<>();
        private boolean isAuthenticated;
        private boolean isWriting;

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            context.executor()
                    .schedule(
                            () -> {
                                if (!isAuthenticated) {
                                    context.close();
                                }
                            },
                            AUTHENTICATION_TIMEOUT_SECONDS,
                            TimeUnit.SECONDS);
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event == LoopbackHandshake.Event.AUTHENTICATED
                    || (event instanceof SslHandshakeCompletionEvent tls && tls.isSuccess())) {
                isAuthenticated = true;
                // Without this decoder, no input can become a request.
                context.pipeline()
                        .addBefore(context.name(), null, new MessageCodec(ReadRequest.parser()));
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
            if (!(message instanceof ReadRequest request)) {
                ((ByteBuf) message).release();
                throw new IOException("the peer sent data before it authenticated");
            }
            requests.add(request);
            if (requests.size() >= MAX_QUEUED_REQUEST_COUNT) {
                serveNextRequests(context);
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            serveNextRequests(context);
        }

        private void serveNextRequests(ChannelHandlerContext context) {
            context.channel().config().setAutoRead(requests.size() < MAX_QUEUED_REQUEST_COUNT);
            if (isWriting || requests.isEmpty()) {
                return;
            }
            if (isCopyNext()) {
                long startNanos = copyCpu.getThreadNanos();
                sendResponses(context);
                copyCpu.addSendingTime(startNanos);
            } else {
                sendResponses(context);
            }
        }

        private boolean isCopyNext() {
            return requests.element().getKind() == ReadKind.READ_KIND_WHOLE_FILE;
        }

        /** Sends one chunk of a copy, or as many other responses as fit in one flush. */
        private void sendResponses(ChannelHandlerContext context) {
            boolean isWithinBudget = bufferedBytes.get() < BUFFER_BUDGET_BYTES;
            int maxPayloadBytes =
                    isWithinBudget
                            ? ResponseEncoder.MAX_PAYLOAD_BYTES
                            : ResponseEncoder.MIN_PAYLOAD_BYTES;
            int maxBatchBytes = isWithinBudget && !isCopyNext() ? MAX_BATCH_BYTES : 0;
            int batchBytes = 0;
            ChannelFuture lastWrite;
            do {
                ByteBuf response =
                        encoder.encodeResponse(requests.remove(), maxPayloadBytes, context.alloc());
                batchBytes += response.readableBytes();
                lastWrite = context.write(response);
            } while (batchBytes < maxBatchBytes && !requests.isEmpty() && !isCopyNext());
            int responseBytes = batchBytes;
            bufferedBytes.addAndGet(responseBytes);
            isWriting = true;
            context.flush();
            lastWrite.addListener(
                    result -> {
                        bufferedBytes.addAndGet(-responseBytes);
                        isWriting = false;
                        if (!result.isSuccess()) {
                            context.close();
                        } else if (!requests.isEmpty()) {
                            // Queuing gives the other connections their turns.
                            context.executor().execute(() -> resumeServing(context));
                        }
                    });
        }

        private void resumeServing(ChannelHandlerContext context) {
            try {
                serveNextRequests(context);
            } catch (RuntimeException | Error e) {
                exceptionCaught(context, e);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (isAuthenticated && !(cause instanceof IOException)) {
                LOG.warn("Cannot serve {}", context.channel().remoteAddress(), cause);
            } else {
                LOG.debug("Closing the connection of {}", context.channel().remoteAddress(), cause);
            }
            requests.clear();
            // Another response would be matched with the request that has just failed.
            isWriting = true;
            context.close();
        }
    }
}
