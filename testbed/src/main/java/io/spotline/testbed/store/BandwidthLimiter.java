package io.spotline.testbed.store;

import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Shares one bandwidth cap among transfers. Each reserves the time for one quantum of bytes at the
 * end of a common schedule and waits for it, which amounts to round-robin.
 */
final class BandwidthLimiter {
    // How much unused time can be made up for. It absorbs late wake-ups on a busy machine.
    private static final long BURST_NANOS = 20_000_000;
    private static final double MAX_QUANTUM_SECONDS = 0.005;
    private static final double ROUND_SECONDS = 0.2;
    private static final long MIN_QUANTUM_BYTES = 1 << 10;
    private static final long MAX_QUANTUM_BYTES = 4 << 20;

    /** The limiters of all buckets. */
    static final class Registry {
        private static final String OTHER_BUCKETS = "*";

        private final Map<String, BandwidthLimiter> limitersByBucket = new HashMap<>();
        private final BandwidthLimiter defaultLimiter;

        Registry(List<StoreConfig.BandwidthCap> caps) {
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
            return limitersByBucket.getOrDefault(bucket, defaultLimiter).new Transfer();
        }
    }

    private final double bytesPerSecond;
    private final AtomicLong scheduleEndNanos = new AtomicLong(System.nanoTime());
    private final AtomicInteger transferCount = new AtomicInteger();

    private BandwidthLimiter(double bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    static Transfer startUncappedTransfer() {
        return new BandwidthLimiter(Double.POSITIVE_INFINITY).new Transfer();
    }

    /** The body of one request or reply. Not thread-safe. */
    final class Transfer implements AutoCloseable {
        private long pendingBytes;
        private long totalBytes;

        private Transfer() {
            transferCount.incrementAndGet();
        }

        /** Shrinks as transfers are added, so that each of them keeps making progress. */
        long getQuantumBytes() {
            double seconds = Math.min(MAX_QUANTUM_SECONDS, ROUND_SECONDS / transferCount.get());
            return Math.clamp(
                    (long) (bytesPerSecond * seconds), MIN_QUANTUM_BYTES, MAX_QUANTUM_BYTES);
        }

        /** Counts bytes, and waits whenever they add up to a quantum. */
        void recordBytes(long byteCount) throws InterruptedIOException {
            pendingBytes += byteCount;
            totalBytes += byteCount;
            if (pendingBytes >= getQuantumBytes()) {
                awaitRecordedBytes();
            }
        }

        /** Waits until the cap allows all bytes recorded so far. */
        void awaitRecordedBytes() throws InterruptedIOException {
            long durationNanos = (long) (pendingBytes * 1e9 / bytesPerSecond);
            pendingBytes = 0;
            if (durationNanos == 0) {
                return;
            }
            long earliestStartNanos = System.nanoTime() - BURST_NANOS;
            long endNanos =
                    scheduleEndNanos.updateAndGet(
                            end -> Math.max(end, earliestStartNanos) + durationNanos);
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
