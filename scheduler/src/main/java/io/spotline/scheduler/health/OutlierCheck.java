package io.spotline.scheduler.health;

import io.spotline.scheduler.health.LinkFailures.Outlier;
import io.spotline.scheduler.model.WorkerState;
import org.jspecify.annotations.Nullable;

/**
 * Probes the failed links of one outlier at a time. On a busy fleet, some healthy worker has a few
 * timeouts more than the others by chance, or after a pause.
 */
final class OutlierCheck {
    private static final int MAX_LINK_COUNT = 8;
    private static final long TIMEOUT_MICROS = 1_500_000;

    private record Check(Outlier outlier, ProbeRound round) {}

    private final LinkFailures links;
    private final ProbeRounds rounds;
    private @Nullable Check check;

    OutlierCheck(LinkFailures links, ProbeRounds rounds) {
        this.links = links;
        this.rounds = rounds;
    }

    /**
     * Returns the outlier of {@link LinkFailures#findOutlier} once most of its links fail again.
     */
    @Nullable Outlier pollOutlier(int workerCount, long nowMicros) {
        Check current = check;
        if (current == null) {
            Outlier outlier = links.findOutlier(workerCount, nowMicros);
            if (outlier != null) {
                startCheck(outlier);
            }
            return null;
        }
        ProbeRound round = current.round();
        if (!round.isFinished(nowMicros)) {
            return null;
        }
        check = null;
        WorkerState worker = current.outlier().worker();
        long workingCount = round.listMeasuredLinks().stream().filter(round::isWorking).count();
        long failedCount = round.listMeasuredLinks().size() - workingCount;
        // Peers that have been lost or quarantined meanwhile no longer count.
        Outlier outlier = links.findOutlier(workerCount, nowMicros);
        if (failedCount < LinkFailures.MIN_FAILED_LINK_COUNT || failedCount <= workingCount) {
            links.removeFailures(worker);
            return null;
        }
        if (outlier == null || outlier.worker() != worker) {
            return null;
        }
        // If the fleet cannot spare the worker, only new failures start another check.
        links.removeFailures(worker);
        return outlier;
    }

    private void startCheck(Outlier outlier) {
        ProbeRound round = new ProbeRound();
        outlier.peers().stream()
                .limit(MAX_LINK_COUNT)
                .forEach(peer -> round.addLink(outlier.worker(), peer));
        rounds.startRound(round, TIMEOUT_MICROS, /* measuresSpeed= */ false);
        check = new Check(outlier, round);
    }
}
