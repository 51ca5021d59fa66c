package io.spotline.scheduler.health;

import io.spotline.scheduler.health.WorkerProber.Outcome;
import io.spotline.scheduler.health.WorkerProber.Probe;
import io.spotline.scheduler.model.WorkerState;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Probes the workers that are quarantined for their links or their disk, until they pass. */
final class Readmissions {
    /** Such a probe moves no data. */
    private static final long SPLIT_PROBE_INTERVAL_MICROS = 1_000_000;

    private static final long SPEED_PROBE_INTERVAL_MICROS = 10_000_000;

    /** References can be slow by chance, whereas a slow network stays so. */
    private static final int MIN_EQUAL_PROBE_COUNT = 3;

    private final Map<WorkerState, Integer> equalProbeCountsByWorker = new HashMap<>();
    private final Map<WorkerState, Probe> probesByWorker = new HashMap<>();
    private final Map<WorkerState, Long> nextProbeMicrosByWorker = new HashMap<>();
    private final WorkerProber prober;

    Readmissions(WorkerProber prober) {
        this.prober = prober;
    }

    /** Starts a probe if one is due, and returns true once {@code worker} has passed one. */
    boolean pollProbe(WorkerState worker, Verdict verdict, long nowMicros) {
        Probe probe = probesByWorker.get(worker);
        if (probe == null) {
            if (nowMicros >= nextProbeMicrosByWorker.getOrDefault(worker, 0L)) {
                probesByWorker.put(
                        worker,
                        prober.startProbe(worker, !verdict.isSeparated(), Set.of(), nowMicros));
            }
            return false;
        }
        if (!probe.round().isFinished(nowMicros)) {
            return false;
        }
        probesByWorker.remove(worker);
        Outcome outcome = WorkerProber.evaluateProbe(probe);
        int equalCount =
                outcome.isAsFastAsOthers()
                        ? equalProbeCountsByWorker.getOrDefault(worker, 0) + 1
                        : 0;
        equalProbeCountsByWorker.put(worker, equalCount);
        long intervalMicros =
                verdict.isSeparated() ? SPLIT_PROBE_INTERVAL_MICROS : SPEED_PROBE_INTERVAL_MICROS;
        nextProbeMicrosByWorker.put(worker, nowMicros + intervalMicros);
        return outcome.isFast()
                || equalCount >= (verdict.isSeparated() ? 1 : MIN_EQUAL_PROBE_COUNT);
    }

    void removeWorker(WorkerState worker) {
        probesByWorker.remove(worker);
        nextProbeMicrosByWorker.remove(worker);
        equalProbeCountsByWorker.remove(worker);
    }
}
