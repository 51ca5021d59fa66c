package io.spotline.format.source;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Reuses direct buffers between tasks, because faulting in a new buffer costs more than half as
 * much as inflating into it. The garbage collector frees idle buffers. Thread-safe.
 */
final class DirectBufferPool {
    private final Deque<WeakReference<ByteBuffer>> idleBuffers = new ConcurrentLinkedDeque<>();

    /** Returns a little-endian buffer of at least {@code minCapacity} bytes, with limit 0. */
    ByteBuffer acquireBuffer(int minCapacity) {
        WeakReference<ByteBuffer> reference;
        while ((reference = idleBuffers.pollFirst()) != null) {
            ByteBuffer buffer = reference.get();
            if (buffer != null && buffer.capacity() >= minCapacity) {
                return buffer.limit(0);
            }
        }
        // The headroom lets files of similar sizes share a buffer.
        return ByteBuffer.allocateDirect(minCapacity + minCapacity / 8)
                .order(ByteOrder.LITTLE_ENDIAN)
                .limit(0);
    }

    void releaseBuffer(ByteBuffer buffer) {
        idleBuffers.addFirst(new WeakReference<>(buffer));
    }
}
