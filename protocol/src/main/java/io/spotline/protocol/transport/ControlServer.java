package io.spotline.protocol.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.WorkerMessage;
import java.io.IOException;
import java.net.InetSocketAddress;

/** A coordinator's worker endpoint. Its heartbeat is an empty {@link LeaderMessage}. */
public final class ControlServer implements AutoCloseable {
    private final InetSocketAddress address;
    private final ChannelGroup channels;

    private ControlServer(InetSocketAddress address, ChannelGroup channels) {
        this.address = address;
        this.channels = channels;
    }

    /** Listens on {@code bindAddress}, in which port 0 selects a free port. */
    public static ControlServer start(
            Transport transport,
            InetSocketAddress bindAddress,
            ControlTimeouts timeouts,
            ControlListener<WorkerMessage, LeaderMessage> listener)
            throws IOException {
        ChannelGroup channels = new DefaultChannelGroup(transport.getEventLoops().next(), true);
        Channel serverChannel =
                transport.bindServer(
                        bindAddress,
                        new ChannelInitializer<Channel>() {
                            @Override
                            protected void initChannel(Channel channel) throws IOException {
                                new ControlHandler<>(
                                                channel,
                                                LeaderMessage.getDefaultInstance(),
                                                timeouts,
                                                listener)
                                        .installPipeline(
                                                transport.createServerTlsHandler(channel),
                                                WorkerMessage.parser());
                                channels.add(channel);
                            }
                        });
        channels.add(serverChannel);
        return new ControlServer((InetSocketAddress) serverChannel.localAddress(), channels);
    }

    public InetSocketAddress getAddress() {
        return address;
    }

    /** Stops listening and closes every connection. Call it before closing the transport. */
    @Override
    public void close() {
        channels.close().awaitUninterruptibly();
    }
}
