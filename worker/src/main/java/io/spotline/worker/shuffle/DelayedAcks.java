package io.spotline.worker.shuffle;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;

/**
 * Saves TCP segments between peers. Linux acknowledges each segment at once on a new connection and
 * after an idle period, and in a large fleet nearly every request follows one. See
 * journal/scale.md.
 */
final class DelayedAcks {
    private DelayedAcks() {}

    /**
     * Delays acknowledgements until the kernel next leaves that mode, which it does whenever the
     * delay expires. Call it on the event loop of {@code channel}. Has no effect without epoll.
     */
    static void enableDelayedAcks(Channel channel) {
        // Setting an option of a closed socket throws.
        if (channel instanceof EpollSocketChannel socket && socket.isOpen()) {
            socket.config().setTcpQuickAck(false);
        }
    }
}
