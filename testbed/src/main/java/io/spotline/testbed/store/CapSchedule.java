package io.spotline.testbed.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.atomic.AtomicLong;
import software.amazon.awssdk.http.SdkHttpMethod;

/** Assigns consecutive intervals of time to the bytes that cross one cap. Thread-safe. */
interface CapSchedule {
    /** Serves the schedules to other shards. Not a valid bucket name, so it hides no bucket. */
    String ENDPOINT_NAME = "_caps";

    /** Appends {@code byteCount} bytes, and returns the nanoseconds until their interval ends. */
    long reserveBytes(long byteCount) throws IOException;

    /** The schedule of this process. */
    final class Local implements CapSchedule {
        // How much unused time can be made up for. It absorbs late wake-ups on a busy machine.
        private static final long BURST_NANOS = 20_000_000;

        private final double bytesPerSecond;
        private final AtomicLong endNanos = new AtomicLong(System.nanoTime());

        Local(double bytesPerSecond) {
            this.bytesPerSecond = bytesPerSecond;
        }

        @Override
        public long reserveBytes(long byteCount) {
            long durationNanos = (long) Math.ceil(byteCount * 1e9 / bytesPerSecond);
            long nowNanos = System.nanoTime();
            return endNanos.updateAndGet(
                            end -> Math.max(end, nowNanos - BURST_NANOS) + durationNanos)
                    - nowNanos;
        }
    }

    /** The schedule that another shard has for {@code bucket}. No clocks are compared. */
    record Remote(ControlClient owner, String bucket) implements CapSchedule {
        @Override
        public long reserveBytes(long byteCount) throws IOException {
            try {
                return Long.parseLong(
                        owner.sendRequest(
                                SdkHttpMethod.POST,
                                ENDPOINT_NAME + "/" + bucket,
                                Long.toString(byteCount)));
            } catch (InterruptedException _) {
                throw new InterruptedIOException();
            }
        }
    }
}
