package io.spotline.protocol.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.WorkerMessage;
import io.spotline.protocol.message.WorkerReport;
import java.io.IOException;
import java.net.InetSocketAddress;

/** A worker's end of the control connection. Its heartbeat is a report without events. */
public final class ControlClient {
    private static final WorkerMessage HEARTBEAT =
            WorkerMessage.newBuilder().setReport(WorkerReport.getDefaultInstance()).build();

    private ControlClient() {}

    /**
     * Looks up {@code address}, which can block, and starts to connect to it. {@code listener}
     * sends the first message in {@code onConnected}, and learns of a failure to connect in {@code
     * onClosed}.
     *
     * @throws IOException if no socket can be created, in which case no callback runs
     */
    public static ControlConnection<WorkerMessage> connect(
            Transport transport,
            InetSocketAddress address,
            ControlTimeouts timeouts,
            ControlListener<LeaderMessage, WorkerMessage> listener)
            throws IOException {
        // A slow lookup on the event loop would delay the heartbeats of other connections.
        InetSocketAddress resolvedAddress = Addresses.resolveAddress(address);
        ChannelFuture registration =
                transport
                        .createBootstrap()
                        .handler(
                                new ChannelInitializer<Channel>() {
                                    @Override
                                    protected void initChannel(Channel channel) {}
                                })
                        .register();
        if (registration.cause() != null) {
            throw new IOException("cannot create a socket", registration.cause());
        }
        Channel channel = registration.channel();
        ControlHandler<LeaderMessage, WorkerMessage> handler =
                new ControlHandler<>(channel, HEARTBEAT, timeouts, listener).enableHeartbeatEcho();
        channel.eventLoop()
                .execute(
                        () -> {
                            try {
                                handler.installPipeline(
                                        transport.createClientTlsHandler(channel),
                                        LeaderMessage.parser());
                            } catch (IOException | RuntimeException e) {
                                channel.pipeline().addLast(handler);
                                handler.closeWithCause(e);
                                return;
                            }
                            channel.connect(resolvedAddress)
                                    .addListener(
                                            result -> {
                                                if (!result.isSuccess()) {
                                                    handler.closeWithCause(result.cause());
                                                }
                                            });
                        });
        return handler;
    }
}
