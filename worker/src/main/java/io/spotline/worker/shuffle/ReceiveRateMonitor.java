package io.spotline.worker.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;

/**
 * Detects a connection that delivers too little to be of use, but enough to avoid its timeout. Only
 * time within a response counts, because the holder may delay the start of one. Confined to the
 * worker loop.
 */
final class ReceiveRateMonitor extends ChannelInboundHandlerAdapter {
    private static final long MIN_BYTES_PER_SECOND = 64 << 10;

    private long byteCount;
    private long partialResponseBytes;
    private int slowTickCount;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        int length = ((ByteBuf) message).readableBytes();
        byteCount += length;
        partialResponseBytes += length;
        context.fireChannelRead(message);
    }

    void recordResponse(int length) {
        partialResponseBytes -= length;
    }

    /** Returns the number of consecutive ticks that have ended within a slow response. */
    int countSlowTick(Duration tickInterval) {
        boolean isSlow =
                partialResponseBytes > 0
                        && byteCount < MIN_BYTES_PER_SECOND * tickInterval.toMillis() / 1000;
        byteCount = 0;
        slowTickCount = isSlow ? slowTickCount + 1 : 0;
        return slowTickCount;
    }
}
