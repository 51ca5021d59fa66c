package io.spotline.testbed.store;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.spotline.storage.s3.S3Config;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The S3-compatible stand-in for an object store. testbed/README.md lists what it supports. */
public final class StoreServer implements AutoCloseable {
    static final String REGION = "us-east-1";

    private static final int MAX_READ_BYTES = 512 << 10;
    private static final int MAX_REQUEST_LINE_BYTES = 16 << 10;
    private static final int THREAD_STACK_BYTES = 512 << 10;
    private static final int ACCEPT_BACKLOG = 4_096;

    private final StoreConfig config;
    private final Buckets buckets;
    private final RequestLog requestLog;
    private final EventLoopGroup eventLoops;
    private final ExecutorService connectionThreads;
    private final @Nullable ControlClient capOwner;
    private final int port;

    private StoreServer(StoreConfig config, Buckets buckets) throws IOException {
        this.config = config;
        this.buckets = buckets;
        capOwner =
                config.capOwner() == null
                        ? null
                        : new ControlClient(config.capOwner(), config.accessKey());
        var limiters = new BandwidthLimiter.Registry(config.bandwidthCaps(), capOwner);
        var operations =
                new S3Operations(buckets, new MultipartUploads(config.directory(), buckets));
        requestLog = new RequestLog(config.requestLog());
        var handler = new RequestHandler(config, buckets, operations, limiters, requestLog);
        eventLoops =
                new MultiThreadIoEventLoopGroup(
                        Math.min(8, Runtime.getRuntime().availableProcessors()),
                        NioIoHandler.newFactory());
        // Platform threads, because an fsync would block the carrier of a virtual thread.
        connectionThreads =
                Executors.newCachedThreadPool(
                        Thread.ofPlatform()
                                .name("store-connection-", 0)
                                .stackSize(THREAD_STACK_BYTES)
                                .daemon()
                                .factory());
        ChannelFuture bindFuture =
                createBootstrap(handler).bind(config.host(), config.port()).awaitUninterruptibly();
        if (!bindFuture.isSuccess()) {
            close();
            throw new IOException(
                    "cannot listen on "
                            + config.host()
                            + ":"
                            + config.port()
                            + ": "
                            + bindFuture.cause(),
                    bindFuture.cause());
        }
        port = ((InetSocketAddress) bindFuture.channel().localAddress()).getPort();
    }

    /** Returns once the server accepts requests. */
    public static StoreServer start(StoreConfig config) throws IOException {
        Buckets buckets = new Buckets(config);
        try {
            return new StoreServer(config, buckets);
        } catch (IOException | RuntimeException e) {
            buckets.close();
            throw e;
        }
    }

    public int getPort() {
        return port;
    }

    /** Returns the URL for clients; with a wildcard address, for those on this machine. */
    public URI getEndpoint() {
        InetAddress address = new InetSocketAddress(config.host(), port).getAddress();
        String host = address.isAnyLocalAddress() ? "127.0.0.1" : config.host();
        return URI.create("http://" + (host.contains(":") ? "[" + host + "]" : host) + ":" + port);
    }

    /** Returns the settings of a client in this process. */
    public S3Config getS3Config() {
        return S3Config.createDefault().withEndpoint(getEndpoint(), config.accessKey());
    }

    /** Closes all connections. Requests in progress, including held ones, get no reply. */
    @Override
    public void close() throws IOException {
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
        connectionThreads.shutdownNow();
        connectionThreads.close();
        if (capOwner != null) {
            capOwner.close();
        }
        requestLog.close();
        buckets.close();
    }

    private ServerBootstrap createBootstrap(RequestHandler handler) {
        var decoderConfig =
                new HttpDecoderConfig()
                        .setMaxChunkSize(MAX_READ_BYTES)
                        .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES);
        return new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.AUTO_READ, false)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(2_048, 16_384, MAX_READ_BYTES))
                .childHandler(
                        new ChannelInitializer<Channel>() {
                            @Override
                            protected void initChannel(Channel channel) {
                                var connection = new HttpConnection(channel);
                                channel.pipeline()
                                        .addLast(new HttpServerCodec(decoderConfig), connection);
                                connectionThreads.execute(
                                        () -> handler.serveConnection(connection));
                            }
                        });
    }
}
