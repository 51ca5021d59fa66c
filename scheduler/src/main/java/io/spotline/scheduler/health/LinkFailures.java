package io.spotline.scheduler.health;

import io.spotline.protocol.message.PeerUnreachable;
import io.spotline.scheduler.model.WorkerHealth;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The failed links between registered workers, and the workers that they have in common. */
final class LinkFailures {
    /**
     * Reports about one pair must span this long, which outlasts the detection of a dead worker.
     */
    private static final long MIN_OUTAGE_MICROS = 8_000_000;

    /** An outage whose verdict was postponed may have ended since its last report. */
    private static final long MAX_OUTAGE_REPORT_AGE_MICROS = 3_000_000;

    private static final long OUTAGE_EXPIRY_MICROS = 15_000_000;
    private static final long FAILURE_EXPIRY_MICROS = 30_000_000;
    private static final long DECISION_EXPIRY_MICROS = 120_000_000;

    /** Longer than the leader needs to notice that a process has exited. */
    private static final long MIN_FAILURE_AGE_MICROS = 500_000;

    /** A holder that has reported within this time was not paused while its link was silent. */
    private static final long MAX_REPORT_AGE_MICROS = 1_000_000;

    /** An outlier has this many failed links, plus OUTLIER_FACTOR times the others' mean. */
    static final int MIN_FAILED_LINK_COUNT = 3;

    private static final double OUTLIER_FACTOR = 4;

    record Link(WorkerState reader, WorkerState holder) {
        boolean includes(WorkerState worker) {
            return reader == worker || holder == worker;
        }
    }

    record Outlier(WorkerState worker, Set<WorkerState> peers) {
        int failedLinkCount() {
            return peers.size();
        }
    }

    record Period(long firstReportMicros, long lastReportMicros) {}

    /** The links on which no route has delivered a response since the first report. */
    private final Map<Link, Period> outagesByLink = new LinkedHashMap<>();

    /** The direct links that have failed while both ends were running. */
    private final Map<Link, Period> failuresByLink = new LinkedHashMap<>();

    /** They count against the end that was kept, so one worker cannot expel its peers in turn. */
    private final Map<Link, Period> decidedOutagesByLink = new LinkedHashMap<>();

    void addReport(Link link, PeerUnreachable report, long nowMicros) {
        if (report.getFollowsResponse()) {
            outagesByLink.remove(link);
        }
        if (!report.getIsForwarder()) {
            extendPeriod(outagesByLink, link, nowMicros);
        }
        if (report.getIsForwarded()
                || nowMicros - link.holder().lastReportMicros < MAX_REPORT_AGE_MICROS) {
            extendPeriod(failuresByLink, link, nowMicros);
        }
    }

    static void extendPeriod(Map<Link, Period> periodsByLink, Link link, long nowMicros) {
        periodsByLink.merge(
                link,
                new Period(nowMicros, nowMicros),
                (earlier, _) -> new Period(earlier.firstReportMicros(), nowMicros));
    }

    void removeExpiredReports(long nowMicros) {
        outagesByLink
                .values()
                .removeIf(period -> nowMicros - period.lastReportMicros() > OUTAGE_EXPIRY_MICROS);
        failuresByLink
                .values()
                .removeIf(period -> nowMicros - period.lastReportMicros() > FAILURE_EXPIRY_MICROS);
        decidedOutagesByLink
                .values()
                .removeIf(period -> nowMicros - period.lastReportMicros() > DECISION_EXPIRY_MICROS);
    }

    /** Call when an end of {@code link} is quarantined for its outage. */
    void recordDecision(Link link, long nowMicros) {
        extendPeriod(decidedOutagesByLink, link, nowMicros);
    }

    void removeAllReports() {
        outagesByLink.clear();
        failuresByLink.clear();
    }

    void removeLink(Link link) {
        outagesByLink.remove(link);
        failuresByLink.remove(link);
    }

    void removeWorker(WorkerState worker) {
        outagesByLink.keySet().removeIf(link -> link.includes(worker));
        removeFailures(worker);
    }

    void removeFailures(WorkerState worker) {
        failuresByLink.keySet().removeIf(link -> link.includes(worker));
    }

    /** Returns a link on which every route has failed for a long time, if there is one. */
    @Nullable Link findLastingOutage(long nowMicros) {
        for (Map.Entry<Link, Period> entry : outagesByLink.entrySet()) {
            Period outage = entry.getValue();
            if (outage.lastReportMicros() - outage.firstReportMicros() >= MIN_OUTAGE_MICROS
                    && nowMicros - outage.lastReportMicros() <= MAX_OUTAGE_REPORT_AGE_MICROS) {
                return entry.getKey();
            }
        }
        return null;
    }

    /**
     * Returns the end of {@code link} whose links are already known to be faulty, or that is part
     * of more outages, or else of more failed links.
     */
    WorkerState chooseFaultyEnd(Link link) {
        Comparator<WorkerState> order =
                Comparator.<WorkerState, Boolean>comparing(
                                worker ->
                                        worker.health == WorkerHealth.BROKEN_LINKS
                                                || worker.health == WorkerHealth.DEGRADED)
                        .thenComparingLong(
                                worker ->
                                        countLinks(outagesByLink, worker)
                                                + countLinks(decidedOutagesByLink, worker))
                        .thenComparingLong(worker -> countLinks(failuresByLink, worker));
        return order.compare(link.reader(), link.holder()) > 0 ? link.reader() : link.holder();
    }

    boolean areOutagesConfinedToWorkers(int workerCount) {
        return areConfinedToWorkers(outagesByLink.keySet(), workerCount);
    }

    /**
     * Returns whether the {@code workerCount} workers with the most of {@code links} include an end
     * of each.
     */
    static boolean areConfinedToWorkers(Set<Link> links, int workerCount) {
        Map<WorkerState, Integer> linkCountsByWorker = new LinkedHashMap<>();
        for (Link link : links) {
            linkCountsByWorker.merge(link.holder(), 1, Integer::sum);
            linkCountsByWorker.merge(link.reader(), 1, Integer::sum);
        }
        Set<WorkerState> suspects =
                linkCountsByWorker.entrySet().stream()
                        .sorted(Map.Entry.<WorkerState, Integer>comparingByValue().reversed())
                        .limit(workerCount)
                        .map(Map.Entry::getKey)
                        .collect(Collectors.toSet());
        return links.stream()
                .allMatch(
                        link ->
                                suspects.contains(link.holder())
                                        || suspects.contains(link.reader()));
    }

    private static long countLinks(Map<Link, Period> periodsByLink, WorkerState worker) {
        return periodsByLink.keySet().stream().filter(link -> link.includes(worker)).count();
    }

    /**
     * Returns the healthy worker with the most failed links to healthy peers, if it has many more
     * than the others of the fleet's {@code workerCount}. Overload makes links fail everywhere.
     */
    @Nullable Outlier findOutlier(int workerCount, long nowMicros) {
        Map<WorkerState, Set<WorkerState>> peersByWorker = new LinkedHashMap<>();
        failuresByLink.forEach(
                (link, period) -> {
                    if (nowMicros - period.firstReportMicros() >= MIN_FAILURE_AGE_MICROS
                            && link.reader().isHealthy()
                            && link.holder().isHealthy()) {
                        addPeer(peersByWorker, link.reader(), link.holder());
                        addPeer(peersByWorker, link.holder(), link.reader());
                    }
                });
        if (peersByWorker.isEmpty()) {
            return null;
        }
        List<Outlier> candidates = new ArrayList<>();
        peersByWorker.forEach((worker, peers) -> candidates.add(new Outlier(worker, peers)));
        Outlier worst =
                Collections.max(candidates, Comparator.comparingInt(Outlier::failedLinkCount));
        // Each link is counted at both of its ends.
        int otherCount =
                candidates.stream().mapToInt(Outlier::failedLinkCount).sum()
                        - 2 * worst.failedLinkCount();
        double threshold = MIN_FAILED_LINK_COUNT + OUTLIER_FACTOR * otherCount / (workerCount - 1);
        return worst.failedLinkCount() >= threshold ? worst : null;
    }

    private static void addPeer(
            Map<WorkerState, Set<WorkerState>> peersByWorker,
            WorkerState worker,
            WorkerState peer) {
        peersByWorker.computeIfAbsent(worker, _ -> new LinkedHashSet<>()).add(peer);
    }
}
