package io.spotline.worker.job;

import java.time.Duration;
import java.util.function.LongConsumer;

/** Sums the input bytes that a job's attempts read, and passes them on in batches. Thread-safe. */
public final class SourceReadCounter {
    private static final long BATCH_NANOS = Duration.ofSeconds(1).toNanos();

    private final LongConsumer batchListener;
    private long byteCount;
    private long batchStartNanos = System.nanoTime();

    SourceReadCounter(LongConsumer batchListener) {
        this.batchListener = batchListener;
    }

    public synchronized void addBytes(int count) {
        byteCount += Math.max(0, count);
        if (System.nanoTime() - batchStartNanos >= BATCH_NANOS) {
            batchListener.accept(takeBytes());
        }
    }

    /** Returns the bytes that have not been passed on, and starts a new batch. */
    public synchronized long takeBytes() {
        long takenCount = byteCount;
        byteCount = 0;
        batchStartNanos = System.nanoTime();
        return takenCount;
    }
}
