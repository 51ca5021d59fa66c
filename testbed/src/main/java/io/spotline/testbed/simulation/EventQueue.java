package io.spotline.testbed.simulation;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** The simulated clock. Actions that are due at the same time run in the order of scheduling. */
final class EventQueue {
    private record Event(long dueMicros, long sequenceNumber, Runnable action)
            implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return dueMicros != other.dueMicros
                    ? Long.compare(dueMicros, other.dueMicros)
                    : Long.compare(sequenceNumber, other.sequenceNumber);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowMicros;
    private long nextSequenceNumber;

    EventQueue(double startSeconds) {
        nowMicros = toMicros(startSeconds);
    }

    static long toMicros(double seconds) {
        return Math.round(seconds * 1e6);
    }

    long getNowMicros() {
        return nowMicros;
    }

    long getNowNanos() {
        return 1000 * nowMicros;
    }

    double getNowSeconds() {
        return nowMicros / 1e6;
    }

    void scheduleAfter(double delaySeconds, Runnable action) {
        scheduleAtMicros(nowMicros + toMicros(delaySeconds), action);
    }

    void scheduleAt(double timeSeconds, Runnable action) {
        scheduleAtMicros(toMicros(timeSeconds), action);
    }

    void scheduleAtMicros(long dueMicros, Runnable action) {
        events.add(new Event(Math.max(nowMicros, dueMicros), nextSequenceNumber++, action));
    }

    void scheduleRepeatedly(double intervalSeconds, Runnable action) {
        scheduleAfter(
                intervalSeconds,
                () -> {
                    action.run();
                    scheduleRepeatedly(intervalSeconds, action);
                });
    }

    /** Runs actions until {@code condition} holds; returns false if the time limit comes first. */
    boolean runUntil(BooleanSupplier condition, double timeLimitSeconds) {
        long limitMicros = toMicros(timeLimitSeconds);
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.element().dueMicros() > limitMicros) {
                nowMicros = Math.max(nowMicros, limitMicros);
                return false;
            }
            Event event = events.remove();
            nowMicros = event.dueMicros();
            event.action().run();
        }
        return true;
    }
}
