package io.spotline.worker.shuffle;

import java.time.Duration;
import java.util.Collection;

/**
 * Finds the peers whose response takes much longer than those of this worker's other peers, whether
 * their connection is established or not. Time is counted in the caller's ticks, so a pause of this
 * worker does not count.
 */
final class SlowPeerDetector {
    private static final int TICKS_PER_TIMEOUT = 4;
    private static final int SLOWDOWN_FACTOR = 4;
    private static final double RESPONSE_TIME_WEIGHT = 1.0 / 32;
    private static final double RESPONSE_COUNT_DECAY_PER_TICK = 0.9;

    /** Holders delay copies on purpose, so the time of a copy counts with this weight. */
    private static final double COPY_TICK_WEIGHT = 1.0 / 3;

    /**
     * The most that one pending request adds to the mean. Slow responses that are arriving suggest
     * that this worker's own link is full; silence suggests little.
     */
    private static final double MAX_RECEIVING_TICK_COUNT = 10 * TICKS_PER_TIMEOUT;

    private static final double MAX_SILENT_TICK_COUNT = TICKS_PER_TIMEOUT / 8.0;

    /** The time since one peer's last response, or since its first pending request. */
    static final class Wait {
        /** Whether bytes have arrived since the previous tick. */
        boolean isReceiving;

        boolean hasOnlyCopies;
        private double tickCount;
        private int receivingTickCount;
        private double thresholdTickCount = TICKS_PER_TIMEOUT;

        /** Returns whether the reader should use another holder, if there is one. */
        boolean isSlow() {
            return tickCount > thresholdTickCount;
        }

        /** Returns whether another route is due, after {@code hedgeCount} that have not helped. */
        boolean isStalled(int hedgeCount) {
            return tickCount > Math.scalb(thresholdTickCount + TICKS_PER_TIMEOUT, hedgeCount);
        }

        void restartWait() {
            tickCount = 0;
            receivingTickCount = 0;
        }

        boolean isSilent() {
            return receivingTickCount == 0;
        }

        private double getBoundedTickCount() {
            return Math.min(
                    tickCount,
                    Math.clamp(
                            (double) receivingTickCount,
                            MAX_SILENT_TICK_COUNT,
                            MAX_RECEIVING_TICK_COUNT));
        }
    }

    private double meanResponseTickCount;
    private double recentResponseCount;

    /**
     * Returns the interval of {@link #countTick} at which no peer is slow before {@code timeout}.
     */
    static Duration getTickInterval(Duration timeout) {
        return timeout.dividedBy(TICKS_PER_TIMEOUT);
    }

    void recordResponse(Wait wait) {
        // One long pause of a peer must not hide the next.
        double tickCount = Math.min(wait.tickCount, 2 * wait.thresholdTickCount);
        meanResponseTickCount += RESPONSE_TIME_WEIGHT * (tickCount - meanResponseTickCount);
        recentResponseCount++;
        wait.restartWait();
    }

    /** Advances {@code waits}, which are those of all peers with pending requests. */
    void countTick(Collection<Wait> waits) {
        recentResponseCount *= RESPONSE_COUNT_DECAY_PER_TICK;
        double totalTickCount = 0;
        for (Wait wait : waits) {
            wait.tickCount += wait.hasOnlyCopies ? COPY_TICK_WEIGHT : 1;
            wait.receivingTickCount += wait.isReceiving ? 1 : 0;
            totalTickCount += wait.getBoundedTickCount();
        }
        for (Wait wait : waits) {
            double otherTickCount =
                    (totalTickCount - wait.getBoundedTickCount())
                            / Math.max(1, waits.size() - 1 + recentResponseCount);
            wait.thresholdTickCount =
                    TICKS_PER_TIMEOUT
                            + SLOWDOWN_FACTOR * Math.max(meanResponseTickCount, otherTickCount);
        }
    }
}
