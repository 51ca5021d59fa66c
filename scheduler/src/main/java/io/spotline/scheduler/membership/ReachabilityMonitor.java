package io.spotline.scheduler.membership;

import io.spotline.scheduler.state.WorkerState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Finds the worker to blame when workers that all reach the leader cannot reach each other. */
final class ReachabilityMonitor {
    /**
     * Reports about one pair must span this long, which outlasts the detection of a dead worker.
     */
    private static final long MIN_FAILURE_MICROS = 8_000_000;

    private static final long REPORT_EXPIRY_MICROS = 15_000_000;

    private record Link(WorkerState reader, WorkerState holder) {}

    private record Outage(long firstReportMicros, long lastReportMicros) {}

    private final Map<Link, Outage> outagesByLink = new LinkedHashMap<>();

    /** Records a report, and returns the worker to quarantine if the failure has persisted. */
    Optional<WorkerState> reportFailure(WorkerState reader, WorkerState holder, long nowMicros) {
        Outage outage =
                outagesByLink.merge(
                        new Link(reader, holder),
                        new Outage(nowMicros, nowMicros),
                        (earlier, latest) ->
                                nowMicros - earlier.lastReportMicros() > REPORT_EXPIRY_MICROS
                                        ? latest
                                        : new Outage(earlier.firstReportMicros(), nowMicros));
        if (nowMicros - outage.firstReportMicros() < MIN_FAILURE_MICROS) {
            return Optional.empty();
        }
        outagesByLink
                .values()
                .removeIf(other -> nowMicros - other.lastReportMicros() > REPORT_EXPIRY_MICROS);
        return Optional.of(countLinks(reader) > countLinks(holder) ? reader : holder);
    }

    void removeWorker(WorkerState worker) {
        outagesByLink.keySet().removeIf(link -> link.reader() == worker || link.holder() == worker);
    }

    private long countLinks(WorkerState worker) {
        return outagesByLink.keySet().stream()
                .filter(link -> link.reader() == worker || link.holder() == worker)
                .count();
    }
}
