package io.spotline.scheduler.membership;

import io.spotline.protocol.message.Peer;
import io.spotline.scheduler.state.WorkerState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Names forwarders for a worker with a broken link, and finds the worker to blame when a reader
 * reaches a holder on no path although both reach the leader.
 */
final class ReachabilityMonitor {
    /**
     * Reports about one pair must span this long, which outlasts the detection of a dead worker.
     */
    private static final long MIN_FAILURE_MICROS = 8_000_000;

    private static final long REPORT_EXPIRY_MICROS = 15_000_000;

    private static final int FORWARDER_COUNT = 4;

    private record Link(WorkerState reader, WorkerState holder) {}

    private record Outage(long firstReportMicros, long lastReportMicros) {}

    private final Map<Link, Outage> outagesByLink = new LinkedHashMap<>();
    private long forwarderSequenceNumber;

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

    /**
     * Ends the outage of a link, because {@code holder} has answered {@code reader} on some path.
     */
    void reportResponse(WorkerState reader, WorkerState holder) {
        outagesByLink.remove(new Link(reader, holder));
    }

    /** Returns a few peers through which {@code reader} can read; others at each call. */
    List<Peer> selectForwarders(WorkerState reader, Collection<WorkerState> workers) {
        List<WorkerState> candidates =
                workers.stream()
                        .filter(worker -> worker != reader && !worker.isQuarantined)
                        .toList();
        List<Peer> forwarders = new ArrayList<>();
        while (forwarders.size() < Math.min(FORWARDER_COUNT, candidates.size())) {
            forwarders.add(
                    candidates.get(Math.floorMod(forwarderSequenceNumber++, candidates.size()))
                            .peer);
        }
        return forwarders;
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
