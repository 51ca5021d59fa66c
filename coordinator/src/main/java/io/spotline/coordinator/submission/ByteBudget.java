package io.spotline.coordinator.submission;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * Limits the bytes that concurrent requests hold. The oldest reservation never waits, so one
 * request can exceed the limit, and requests that grow cannot deadlock. Thread-safe.
 */
public final class ByteBudget {
    /** A request that holds no more is not counted, so large requests never delay it. */
    static final int MAX_UNCOUNTED_BYTES = 64 << 10;

    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

    private final String contentName;
    private final long limitBytes;
    private final Duration timeout;
    private final SequencedSet<Reservation> reservations = new LinkedHashSet<>();
    private long reservedBytes;

    /** {@code contentName} completes "waited for the memory of". */
    public ByteBudget(String contentName, long limitBytes) {
        this(contentName, limitBytes, DEFAULT_TIMEOUT);
    }

    ByteBudget(String contentName, long limitBytes, Duration timeout) {
        this.contentName = contentName;
        this.limitBytes = limitBytes;
        this.timeout = timeout;
    }

    /** Returns an empty reservation. */
    public Reservation openReservation() {
        return new Reservation();
    }

    /** The bytes of one request. */
    public final class Reservation implements AutoCloseable {
        private long uncountedBytes;
        private long countedBytes;

        private Reservation() {}

        /**
         * Waits until {@code byteCount} further bytes fit. Otherwise closes this reservation, and
         * refuses with 503.
         */
        public void addBytes(long byteCount) throws RequestRefusedException {
            addBytes(byteCount, timeout);
        }

        /** Like {@link #addBytes(long)}, but waits for at most {@code maxWaitTime}. */
        public void addBytes(long byteCount, Duration maxWaitTime) throws RequestRefusedException {
            long deadlineNanos = System.nanoTime() + maxWaitTime.toNanos();
            synchronized (ByteBudget.this) {
                if (uncountedBytes + byteCount <= MAX_UNCOUNTED_BYTES) {
                    uncountedBytes += byteCount;
                    return;
                }
                try {
                    while (reservedBytes + byteCount > limitBytes && !isOldest()) {
                        awaitRelease(deadlineNanos, maxWaitTime);
                    }
                } catch (RequestRefusedException e) {
                    close();
                    throw e;
                }
                reservations.add(this);
                countedBytes += byteCount;
                reservedBytes += byteCount;
            }
        }

        /** Queues this reservation unless it is queued already. */
        private boolean isOldest() {
            reservations.add(this);
            return equals(reservations.getFirst());
        }

        @Override
        public void close() {
            synchronized (ByteBudget.this) {
                reservedBytes -= countedBytes;
                countedBytes = 0;
                if (reservations.remove(this)) {
                    ByteBudget.this.notifyAll();
                }
            }
        }
    }

    private void awaitRelease(long deadlineNanos, Duration maxWaitTime)
            throws RequestRefusedException {
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (remainingNanos <= 0) {
            throw ErrorCode.STORE_UNREACHABLE.createException(
                    "the request has waited %d s for the memory of %s, of which other requests hold %d bytes with a limit of %d; repeat it"
                            .formatted(
                                    maxWaitTime.toSeconds(),
                                    contentName,
                                    reservedBytes,
                                    limitBytes));
        }
        try {
            TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw ErrorCode.NOT_LEADER.createException("the coordinator is closing");
        }
    }
}
