package io.spotline.protocol.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslCachingX509KeyManagerFactory;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.spotline.protocol.security.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Event loops and mutual TLS contexts, for any number of servers and clients. Thread-safe. */
public final class Transport implements AutoCloseable {
    private static final int ACCEPT_BACKLOG = 4096;

    /**
     * Netty writes a list of buffers in several system calls, each of which ends a packet, but one
     * buffer in one. With the records' overhead, this size is still that of a pooled buffer.
     */
    private static final int MAX_ENCRYPTED_WRITE_BYTES = 960 << 10;

    private final Credentials credentials;
    private final EventLoopGroup eventLoops;
    private @Nullable SslContext serverContext;
    private @Nullable SslContext clientContext;

    /** Creates {@code threadCount} daemon threads, each on first use. */
    public Transport(Credentials credentials, String threadName, int threadCount) {
        this.credentials = credentials;
        eventLoops =
                new MultiThreadIoEventLoopGroup(
                        threadCount,
                        new DefaultThreadFactory(threadName, true),
                        Epoll.isAvailable()
                                ? EpollIoHandler.newFactory()
                                : NioIoHandler.newFactory());
    }

    public EventLoopGroup getEventLoops() {
        return eventLoops;
    }

    /** Listens on {@code address}, and adds {@code initializer} to each accepted channel. */
    public Channel bindServer(InetSocketAddress address, ChannelHandler initializer)
            throws IOException {
        ChannelFuture result =
                new ServerBootstrap()
                        .group(eventLoops)
                        .channelFactory(
                                () ->
                                        Epoll.isAvailable()
                                                ? new EpollServerSocketChannel()
                                                : new NioServerSocketChannel())
                        .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
                        .option(ChannelOption.SO_REUSEADDR, true)
                        .childHandler(initializer)
                        .bind(Addresses.resolveAddress(address))
                        .awaitUninterruptibly();
        if (!result.isSuccess()) {
            throw new IOException(
                    "cannot listen on %s: %s"
                            .formatted(Addresses.formatAddress(address), result.cause()),
                    result.cause());
        }
        return result.channel();
    }

    /** Returns a client bootstrap that lacks only its handler. */
    public Bootstrap createBootstrap() {
        return new Bootstrap()
                .group(eventLoops)
                .channelFactory(
                        () ->
                                Epoll.isAvailable()
                                        ? new EpollSocketChannel()
                                        : new NioSocketChannel());
    }

    /** Returns a TLS handler that requires a client certificate signed by the cluster's CA. */
    public synchronized SslHandler createServerTlsHandler(Channel channel) throws SSLException {
        if (serverContext == null) {
            serverContext =
                    buildContext(
                            SslContextBuilder.forServer(createKeyManagerFactory())
                                    .clientAuth(ClientAuth.REQUIRE));
        }
        return createTlsHandler(serverContext, channel);
    }

    public synchronized SslHandler createClientTlsHandler(Channel channel) throws SSLException {
        if (clientContext == null) {
            clientContext =
                    buildContext(
                            SslContextBuilder.forClient()
                                    .keyManager(createKeyManagerFactory())
                                    .endpointIdentificationAlgorithm(null));
        }
        return createTlsHandler(clientContext, channel);
    }

    private static SslHandler createTlsHandler(SslContext context, Channel channel) {
        SslHandler handler = context.newHandler(channel.alloc());
        handler.setWrapDataSize(MAX_ENCRYPTED_WRITE_BYTES);
        return handler;
    }

    // Without the cache, each handshake converts and parses the key and the certificate again.
    private KeyManagerFactory createKeyManagerFactory() {
        return new OpenSslCachingX509KeyManagerFactory(credentials.createKeyManagerFactory());
    }

    private SslContext buildContext(SslContextBuilder builder) throws SSLException {
        return builder.trustManager(credentials.createTrustManager()).protocols("TLSv1.3").build();
    }

    /** Closes every channel and stops the threads. Must not be called from an event loop. */
    @Override
    public void close() {
        // A thread that is blocked must not keep its process from exiting.
        eventLoops
                .shutdownGracefully(0, 1, TimeUnit.SECONDS)
                .awaitUninterruptibly(10, TimeUnit.SECONDS);
    }
}
