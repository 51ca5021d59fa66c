package io.spotline.scheduler.health;

import io.spotline.scheduler.health.LinkFailures.Link;
import io.spotline.scheduler.state.WorkerState;
import java.util.LinkedHashMap;
import java.util.Map;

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

    boolean isConfinedToWorkers(int workerCount) {
        return LinkFailures.areConfinedToWorkers(reportMicrosByLink.keySet(), workerCount);
    }
}
