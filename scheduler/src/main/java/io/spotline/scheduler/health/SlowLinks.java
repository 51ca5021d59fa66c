package io.spotline.scheduler.health;

import io.spotline.scheduler.health.LinkFailures.Link;
import io.spotline.scheduler.state.WorkerState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The links that readers have reported as slow. Distinguishes slow workers from a slow network. */
final class SlowLinks {
    /**
     * Outlasts a quarantine, so that the holders of the rebuilt data are compared with the first.
     */
    private static final long EXPIRY_MICROS = 120_000_000;

    private final Map<Link, Long> reportMicrosByLink = new LinkedHashMap<>();

    void addReport(Link link, long nowMicros) {
        reportMicrosByLink.put(link, nowMicros);
    }

    void removeExpiredReports(long nowMicros) {
        reportMicrosByLink.values().removeIf(micros -> nowMicros - micros > EXPIRY_MICROS);
    }

    void removeWorker(WorkerState worker) {
        reportMicrosByLink.keySet().removeIf(link -> link.includes(worker));
    }

    /**
     * Returns whether the {@code workerCount} workers with the most slow links include an end of
     * each.
     */
    boolean isConfinedToWorkers(int workerCount) {
        Map<WorkerState, Integer> linkCountsByWorker = new LinkedHashMap<>();
        for (Link link : reportMicrosByLink.keySet()) {
            linkCountsByWorker.merge(link.holder(), 1, Integer::sum);
            linkCountsByWorker.merge(link.reader(), 1, Integer::sum);
        }
        Set<WorkerState> suspects =
                linkCountsByWorker.entrySet().stream()
                        .sorted(Map.Entry.<WorkerState, Integer>comparingByValue().reversed())
                        .limit(workerCount)
                        .map(Map.Entry::getKey)
                        .collect(Collectors.toSet());
        return reportMicrosByLink.keySet().stream()
                .allMatch(
                        link ->
                                suspects.contains(link.holder())
                                        || suspects.contains(link.reader()));
    }
}
