package io.spotline.coordinator.replication;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the concurrent probes of the store. Those on a blocked mount never return, not even after
 * it is replaced, so further ones start at growing intervals: about 40 in a day. Thread-safe.
 */
public final class ProbePermits {
    private static final int MAX_CONCURRENT_PROBE_COUNT = 16;
    private static final Duration MIN_EXTRA_INTERVAL = Duration.ofSeconds(5);

    /** The interval of further probes is the age of the oldest one, divided by this. */
    private static final int EXTRA_INTERVAL_DIVISOR = 4;

    private final Deque<Permit> permits = new ArrayDeque<>();
    private final LongSupplier nanoClock;

    /** The right to run one probe. */
    public final class Permit implements AutoCloseable {
        private final long startNanos = nanoClock.getAsLong();
        private final boolean isExtra = permits.size() >= MAX_CONCURRENT_PROBE_COUNT;

        private Permit() {}

        /** Returns whether the limit of probes had been reached for seconds at this one's start. */
        public boolean isExtra() {
            return isExtra;
        }

        /** Once a further probe returns, the blocked ones no longer count. */
        @Override
        public void close() {
            synchronized (ProbePermits.this) {
                if (permits.remove(this) && isExtra) {
                    permits.clear();
                }
            }
        }
    }

    public ProbePermits(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Returns null if no probe may start now. */
    public synchronized @Nullable Permit tryAcquirePermit() {
        if (permits.size() >= MAX_CONCURRENT_PROBE_COUNT) {
            long nowNanos = nanoClock.getAsLong();
            long intervalNanos =
                    Math.max(
                            MIN_EXTRA_INTERVAL.toNanos(),
                            (nowNanos - permits.getFirst().startNanos) / EXTRA_INTERVAL_DIVISOR);
            if (nowNanos - permits.getLast().startNanos < intervalNanos) {
                return null;
            }
        }
        permits.add(new Permit());
        return permits.getLast();
    }
}
