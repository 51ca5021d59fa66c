package io.spotline.worker.shuffle;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;

/** Tunes both ends of a connection between workers for bulk data. See journal/cold-workers.md. */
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

    private PeerChannels() {}

    static void configureChannel(Channel channel) {
        channel.config()
                .setWriteBufferWaterMark(WRITE_WATER_MARK)
                .setRecvByteBufAllocator(RECEIVE_BUFFER_SIZER);
    }
}
