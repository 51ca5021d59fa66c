package io.spotline.execution.task;

import java.lang.ref.SoftReference;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;

/**
 * Passes large buffers from one task to the next, which saves zeroing them and copying them in
 * young collections. Idle buffers are softly reachable. Thread-safe.
 */
public final class BufferPool<T> {
    private final Supplier<T> createBuffer;
    private final Deque<SoftReference<T>> idleBuffers = new ConcurrentLinkedDeque<>();

    public BufferPool(Supplier<T> createBuffer) {
        this.createBuffer = createBuffer;
    }

    /** Returns a buffer with arbitrary content, which returns to the pool when the task ends. */
    public T borrowBuffer(TaskContext context) {
        T buffer = takeBuffer();
        context.registerResource(() -> returnBuffer(buffer));
        return buffer;
    }

    public void returnBuffer(T buffer) {
        idleBuffers.push(new SoftReference<>(buffer));
    }

    /** Returns a buffer with arbitrary content, for the caller to return. */
    public T takeBuffer() {
        for (SoftReference<T> idle; (idle = idleBuffers.poll()) != null; ) {
            T buffer = idle.get();
            if (buffer != null) {
                return buffer;
            }
        }
        return createBuffer.get();
    }
}
