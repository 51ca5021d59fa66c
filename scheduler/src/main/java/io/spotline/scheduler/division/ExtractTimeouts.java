package io.spotline.scheduler.division;

import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Task;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Stops the wait for extracts that their worker is slow to write or to deliver, if the range can be
 * read from the relays instead. That costs whole buckets from every row, but depends on no single
 * worker.
 */
final class ExtractTimeouts {
    private static final long MIN_TIMEOUT_MICROS = 700_000;

    /** A range may wait for its extracts for this fraction of its own time. */
    private static final double MAX_WAIT_FRACTION = 0.25;

    private record Timeout(long endMicros, Runnable action) {}

    private final PriorityQueue<Timeout> timeouts =
            new PriorityQueue<>(Comparator.comparingLong(Timeout::endMicros));
    private final Outbox outbox;

    ExtractTimeouts(Outbox outbox) {
        this.outbox = outbox;
    }

    /**
     * Runs {@code action} when a range of {@code task} that takes {@code rangeMicros} has waited
     * enough.
     */
    void addTimeout(Task task, long rangeMicros, Runnable action) {
        if (task.stage.inputEdges.findInputGrid() != null) {
            long timeoutMicros =
                    Math.max(MIN_TIMEOUT_MICROS, (long) (MAX_WAIT_FRACTION * (double) rangeMicros));
            timeouts.add(new Timeout(outbox.getNowMicros() + timeoutMicros, action));
        }
    }

    void runDueActions() {
        while (!timeouts.isEmpty() && timeouts.element().endMicros() <= outbox.getNowMicros()) {
            timeouts.remove().action().run();
        }
    }
}
