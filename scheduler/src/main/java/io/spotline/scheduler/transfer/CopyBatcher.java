package io.spotline.scheduler.transfer;

import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Decides when a destination is sent its planned copies. The leader's CPU time is mostly per
 * message, so at a high completion rate they wait briefly for the destination's next lease.
 */
public final class CopyBatcher {
    static final long MAX_DELAY_MICROS = 100_000;
    private static final long RATE_WINDOW_MICROS = 1_000_000;
    private static final double MIN_COMPLETIONS_PER_SECOND = 3000;

    private final SequencedMap<WorkerState, Long> deadlinesByDestination = new LinkedHashMap<>();
    private final Fleet fleet;
    private final Outbox outbox;
    private long windowStartMicros;
    private int completionCount;
    private double completionsPerSecond;

    public CopyBatcher(Fleet fleet, Outbox outbox) {
        this.fleet = fleet;
        this.outbox = outbox;
    }

    public void recordCompletion() {
        completionCount++;
    }

    void addDestination(WorkerState destination) {
        deadlinesByDestination.putIfAbsent(destination, outbox.getNowMicros() + MAX_DELAY_MICROS);
    }

    /** Removes and returns the destinations whose copies start in this pass. */
    List<WorkerState> takeDueDestinations() {
        updateCompletionRate();
        List<WorkerState> destinations = new ArrayList<>();
        // A draining worker's copies must finish before its revocationMicros, so none is delayed.
        boolean isBatching =
                completionsPerSecond >= MIN_COMPLETIONS_PER_SECOND
                        && fleet.getDrainingWorkers().isEmpty();
        if (isBatching) {
            for (WorkerState recipient : outbox.getRecipients()) {
                if (deadlinesByDestination.remove(recipient) != null) {
                    destinations.add(recipient);
                }
            }
        }
        long dueMicros = isBatching ? outbox.getNowMicros() : Long.MAX_VALUE;
        while (!deadlinesByDestination.isEmpty()
                && deadlinesByDestination.firstEntry().getValue() <= dueMicros) {
            destinations.add(deadlinesByDestination.pollFirstEntry().getKey());
        }
        return destinations;
    }

    private void updateCompletionRate() {
        long elapsedMicros = outbox.getNowMicros() - windowStartMicros;
        if (elapsedMicros >= RATE_WINDOW_MICROS) {
            completionsPerSecond = 1e6 * completionCount / (double) elapsedMicros;
            completionCount = 0;
            windowStartMicros = outbox.getNowMicros();
        }
    }
}
