package io.spotline.scheduler.health;

import io.spotline.scheduler.health.LinkFailures.Link;
import io.spotline.scheduler.health.LinkFailures.Period;
import io.spotline.scheduler.model.WorkerState;
import java.util.LinkedHashMap;
import java.util.Map;

/** The links that readers have reported as slow. Distinguishes slow workers from a slow network. */
final class SlowLinks {
    /**
     * Outlasts a quarantine, so that the holders of the rebuilt data are compared with the first.
     */
    private static final long EXPIRY_MICROS = 120_000_000;

    /**
     * A burst into its socket buffers excuses a holder for this long, so the other links of a slow
     * network can be added this much later than the first.
     */
    private static final long COMPARISON_DELAY_MICROS = TrafficPeaks.MAX_REPORT_AGE_MICROS;

    private final Map<Link, Period> periodsByLink = new LinkedHashMap<>();

    void addReport(Link link, long nowMicros) {
        LinkFailures.extendPeriod(periodsByLink, link, nowMicros);
    }

    /** Returns whether the reports of {@code link} span enough time to compare it with others. */
    boolean isComparable(Link link) {
        Period period = periodsByLink.get(link);
        return period != null
                && period.lastReportMicros() - period.firstReportMicros()
                        >= COMPARISON_DELAY_MICROS;
    }

    void removeExpiredReports(long nowMicros) {
        periodsByLink
                .values()
                .removeIf(period -> nowMicros - period.lastReportMicros() > EXPIRY_MICROS);
    }

    void removeWorker(WorkerState worker) {
        periodsByLink.keySet().removeIf(link -> link.includes(worker));
    }

    boolean isConfinedToWorkers(int workerCount) {
        return LinkFailures.areConfinedToWorkers(periodsByLink.keySet(), workerCount);
    }
}
