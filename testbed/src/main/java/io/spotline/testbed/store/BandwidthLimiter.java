package io.spotline.testbed.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Shares one bandwidth cap among transfers. Each reserves the time for one quantum of bytes at the
 * end of a common schedule and waits for it, which amounts to round-robin.
 */
final class BandwidthLimiter {
    private static final double MAX_QUANTUM_SECONDS = 0.005;
    private static final double ROUND_SECONDS = 0.2;
    private static final long MIN_QUANTUM_BYTES = 1 << 10;
    private static final long MAX_QUANTUM_BYTES = 4 << 20;

    /** The limiters of all buckets. */
    static final class Registry {
        private static final String OTHER_BUCKETS = "*";

        private final Map<String, BandwidthLimiter> limitersByBucket = new HashMap<>();
        private final BandwidthLimiter defaultLimiter;
        private final @Nullable ControlClient owner;

        /** If there is an {@code owner}, its schedules replace those of this process. */
        Registry(List<StoreConfig.BandwidthCap> caps, @Nullable ControlClient owner) {
            this.owner = owner;
            for (StoreConfig.BandwidthCap cap : caps) {
                var limiter = new BandwidthLimiter(cap.bytesPerSecond());
                for (String bucket :
                        cap.buckets().isEmpty() ? Set.of(OTHER_BUCKETS) : cap.buckets()) {
                    if (limitersByBucket.put(bucket, limiter) != null) {
                        throw new IllegalArgumentException(
                                "bucket=" + bucket + " has more than one bandwidth cap");
                    }
                }
            }
            defaultLimiter =
                    limitersByBucket.getOrDefault(
                            OTHER_BUCKETS, new BandwidthLimiter(Double.POSITIVE_INFINITY));
        }

        Transfer startTransfer(String bucket) {
            BandwidthLimiter limiter = limitersByBucket.getOrDefault(bucket, defaultLimiter);
            return limiter
            .new Transfer(owner == null ? limiter.schedule : new CapSchedule.Remote(owner, bucket));
        }

        /** Handles a request of another shard; see {@link CapSchedule#reserveBytes}. */
        long reserveBytes(String bucket, long byteCount) {
            if (owner != null || byteCount < 0) {
                throw new IllegalArgumentException(
                        owner != null
                                ? "this shard does not own the caps"
                                : "byteCount=" + byteCount + " is negative");
            }
            return limitersByBucket
                    .getOrDefault(bucket, defaultLimiter)
                    .schedule
                    .reserveBytes(byteCount);
        }
    }

    private final double bytesPerSecond;
    private final CapSchedule.Local schedule;
    private final AtomicInteger transferCount = new AtomicInteger();

    private BandwidthLimiter(double bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
        schedule = new CapSchedule.Local(bytesPerSecond);
    }

    static Transfer startUncappedTransfer() {
        var limiter = new BandwidthLimiter(Double.POSITIVE_INFINITY);
        return limiter.new Transfer(limiter.schedule);
    }

    /** The body of one request or reply. Not thread-safe. */
    final class Transfer implements AutoCloseable {
        private final CapSchedule sharedSchedule;
        private long pendingBytes;
        private long totalBytes;

        private Transfer(CapSchedule sharedSchedule) {
            this.sharedSchedule = sharedSchedule;
            transferCount.incrementAndGet();
        }

        /** Shrinks as transfers are added, so that each of them keeps making progress. */
        long getQuantumBytes() {
            double seconds = Math.min(MAX_QUANTUM_SECONDS, ROUND_SECONDS / transferCount.get());
            return Math.clamp(
                    (long) (bytesPerSecond * seconds), MIN_QUANTUM_BYTES, MAX_QUANTUM_BYTES);
        }

        /** Counts bytes, and waits whenever they add up to a quantum. */
        void recordBytes(long byteCount) throws IOException {
            pendingBytes += byteCount;
            totalBytes += byteCount;
            if (pendingBytes >= getQuantumBytes()) {
                awaitRecordedBytes();
            }
        }

        /** Waits until the cap allows all bytes recorded so far. */
        void awaitRecordedBytes() throws IOException {
            long byteCount = pendingBytes;
            pendingBytes = 0;
            if (byteCount == 0 || Double.isInfinite(bytesPerSecond)) {
                return;
            }
            long endNanos = sharedSchedule.reserveBytes(byteCount) + System.nanoTime();
            for (long waitNanos; (waitNanos = endNanos - System.nanoTime()) > 0; ) {
                LockSupport.parkNanos(waitNanos);
                if (Thread.currentThread().isInterrupted()) {
                    throw new InterruptedIOException();
                }
            }
        }

        long getTotalBytes() {
            return totalBytes;
        }

        @Override
        public void close() {
            transferCount.decrementAndGet();
        }
    }
}
