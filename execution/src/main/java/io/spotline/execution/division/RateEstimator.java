package io.spotline.execution.division;

import io.spotline.execution.task.AdjustableRange.Progress;
import java.util.ArrayDeque;
import java.util.Deque;

/** Estimates the current speed of an attempt from samples of its position. */
final class RateEstimator {
    private static final long WINDOW_NANOS = 2_000_000_000;

    /** The last interval replaces the window if its items took this many times as long. */
    private static final double SLOWDOWN_FACTOR = 4;

    private static final long MIN_INTERVAL_NANOS = 20_000_000;

    private final Deque<Progress> samples = new ArrayDeque<>();

    RateEstimator(Progress start) {
        samples.add(start);
    }

    /** Adds {@code sample}, and returns the expected time per position. */
    double addSample(Progress sample) {
        Progress previous = samples.getLast();
        Progress oldest = samples.removeFirst();
        while (!samples.isEmpty()
                && sample.nanos() - samples.getFirst().nanos() >= WINDOW_NANOS
                && sample.position() - samples.getFirst().position() > sample.width()) {
            oldest = samples.removeFirst();
        }
        samples.addFirst(oldest);
        double windowNanos = computeNanosPerPosition(oldest, sample);
        if (sample.nanos() - previous.nanos() < MIN_INTERVAL_NANOS) {
            return windowNanos;
        }
        if (sample.position() > previous.position()) {
            samples.add(sample);
        }
        double recentNanos = computeNanosPerPosition(previous, sample);
        return recentNanos > SLOWDOWN_FACTOR * windowNanos ? recentNanos : windowNanos;
    }

    /** Returns the time for which the item of {@code sample} has been current, at least. */
    long measureStallNanos(Progress sample) {
        Progress previous = samples.getLast();
        return previous.position() == sample.position() ? sample.nanos() - previous.nanos() : 0;
    }

    /** The current item counts as half done. */
    private static double computeNanosPerPosition(Progress from, Progress to) {
        return (double) Math.max(0, to.nanos() - from.nanos())
                / (to.position() - from.position() + 0.5 * to.width());
    }
}
