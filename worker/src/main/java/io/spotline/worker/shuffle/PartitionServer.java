package io.spotline.worker.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.security.Credentials;
import io.spotline.protocol.transport.MessageCodec;
import io.spotline.protocol.transport.Transport;
import io.spotline.worker.disk.PartitionStore;
import io.spotline.worker.disk.ShardStore;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts and authenticates peers, and gives their requests to a {@link ResponseQueue} each. */
// A failed write or close ends the connection, so their futures need no listener.
@SuppressWarnings("FutureReturnValueIgnored")
public final class PartitionServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionServer.class);

    private static final int AUTHENTICATION_TIMEOUT_SECONDS = 10;

    /** A write then ends when most of it has left, so priorities act on the link's real queue. */
    private static final long MAX_UNSENT_BYTES = 256 << 10;

    private final Credentials credentials;
    private final Transport transport;
    private final ResponseQueue.Services services;

    public PartitionServer(
            Credentials credentials,
            int threadCount,
            PartitionStore partitions,
            ShardStore shards,
            ChunkServer chunks,
            BroadcastRelay relay,
            NetworkMeter networkMeter,
            PeerClient peers) {
        this.credentials = credentials;
        transport = new Transport(credentials, "worker-server", threadCount);
        services =
                new ResponseQueue.Services(
                        new ResponseEncoder(partitions, shards, chunks, relay),
                        peers,
                        networkMeter,
                        new AtomicLong());
    }

    public EventLoopGroup getEventLoops() {
        return transport.getEventLoops();
    }

    /** Starts to listen, and returns the port. */
    public int bindPort(InetSocketAddress address) throws IOException {
        ChannelInitializer<Channel> initializer =
                new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        PeerChannels.configureChannel(channel);
                        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
                        if (channel instanceof EpollSocketChannel socket) {
                            socket.config().setTcpNotSentLowAt(MAX_UNSENT_BYTES);
                        }
                        channel.pipeline().addLast(new HandshakeSelector(), new RequestHandler());
                    }
                };
        Channel serverChannel = transport.bindServer(address, initializer);
        PeerChannels.configureSocket(serverChannel);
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

    @SuppressWarnings("NullAway.Init") // handlerAdded precedes all events.
    private final class RequestHandler extends ChannelInboundHandlerAdapter {
        private ResponseQueue responses;
        private boolean isAuthenticated;

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            responses = new ResponseQueue(services, context);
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
                        .addBefore(
                                context.name(),
                                null,
                                new MessageCodec(ReadRequest.parser(), /* sharesBytes= */ true));
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
            if (!(message instanceof ReadRequest request)) {
                ((ByteBuf) message).release();
                throw new IOException("the peer sent data before it authenticated");
            }
            responses.addRequest(request);
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            responses.serveRequests();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            responses.closeQueue();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (isAuthenticated && !(cause instanceof IOException)) {
                LOG.warn("Cannot serve {}", context.channel().remoteAddress(), cause);
            } else {
                LOG.debug("Closing the connection of {}", context.channel().remoteAddress(), cause);
            }
            responses.closeQueue();
            context.close();
        }
    }
}
