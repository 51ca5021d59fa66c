package io.spotline.worker.shuffle;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.AbstractEpollStreamChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;

/**
 * Tunes both ends of a connection between workers, so that a request takes few packets. See
 * journal/packets.md.
 */
final class PeerChannels {
    /**
     * Netty's TLS handler encrypts only up to the high water mark at a time. The default of 64 KiB
     * costs a system call and a partial segment for every 48 KiB.
     */
    private static final WriteBufferWaterMark WRITE_WATER_MARK =
            new WriteBufferWaterMark(
                    ResponseEncoder.MAX_PAYLOAD_BYTES, 2 * ResponseEncoder.MAX_PAYLOAD_BYTES);

    private static final AdaptiveRecvByteBufAllocator RECEIVE_BUFFER_SIZER =
            new AdaptiveRecvByteBufAllocator(4 << 10, 64 << 10, 1 << 20);

    /**
     * The first window then holds a whole request or response. Most connections carry too few of
     * them for the kernel's autotuning, which starts at 64 KiB.
     */
    private static final int SOCKET_RECEIVE_BYTES = ResponseEncoder.MAX_PAYLOAD_BYTES;

    /** A fixed buffer that net.core.rmem_max caps would be slower than autotuning on long links. */
    private static final boolean IS_RECEIVE_BUFFER_ALLOWED = probeReceiveBuffer();

    private static final int IPPROTO_TCP = 6;
    private static final int TCP_QUICKACK = 12;

    /** Netty's own option does not apply to a listening socket. */
    private static final ChannelOption<Integer> QUICK_ACKNOWLEDGEMENTS =
            new IntegerUnixChannelOption("QUICK_ACKNOWLEDGEMENTS", IPPROTO_TCP, TCP_QUICKACK);

    private PeerChannels() {}

    private static boolean probeReceiveBuffer() {
        try (SocketChannel socket = SocketChannel.open()) {
            socket.setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_RECEIVE_BYTES);
            return socket.getOption(StandardSocketOptions.SO_RCVBUF) >= SOCKET_RECEIVE_BYTES;
        } catch (IOException _) {
            return false;
        }
    }

    /** Sets the options that apply from the first packet on. Accepted sockets inherit them. */
    static void configureSocket(Channel channel) {
        if (IS_RECEIVE_BUFFER_ALLOWED) {
            channel.config().setOption(ChannelOption.SO_RCVBUF, SOCKET_RECEIVE_BYTES);
        }
        delayAcknowledgements(channel);
    }

    /** Call before a client's {@code channel} connects, and before other handlers are added. */
    static void configureChannel(Channel channel) {
        channel.config()
                .setWriteBufferWaterMark(WRITE_WATER_MARK)
                .setRecvByteBufAllocator(RECEIVE_BUFFER_SIZER);
        // A connection closes only after a failure or with its process, so a reset loses nothing.
        channel.config().setOption(ChannelOption.SO_LINGER, 0);
        if (channel.parent() == null) {
            configureSocket(channel);
            channel.pipeline().addLast(new AcknowledgementDelayer());
        }
    }

    /** Linux otherwise acknowledges every segment of a new connection, and after an idle period. */
    private static void delayAcknowledgements(Channel channel) {
        if (channel.isOpen()
                && (channel instanceof AbstractEpollStreamChannel
                        || channel instanceof EpollServerSocketChannel)) {
            channel.config().setOption(QUICK_ACKNOWLEDGEMENTS, 0);
        }
    }

    /** The kernel resets the option when no request follows a response. */
    private static final class AcknowledgementDelayer extends ChannelOutboundHandlerAdapter {
        @Override
        public void flush(ChannelHandlerContext context) {
            delayAcknowledgements(context.channel());
            context.flush();
        }
    }
}
