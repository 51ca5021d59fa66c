package io.spotline.scheduler.health;

import io.spotline.scheduler.health.WorkerProber.Probe;
import io.spotline.scheduler.model.WorkerState;
import java.util.HashMap;
import java.util.Map;

/** Probes the workers that are quarantined for their links or their disk, until they pass. */
final class Readmissions {
    /** Such a probe moves no data. */
    private static final long SPLIT_PROBE_INTERVAL_MICROS = 1_000_000;

    private static final long SPEED_PROBE_INTERVAL_MICROS = 10_000_000;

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
                        worker, prober.startProbe(worker, !verdict.isSeparated(), nowMicros));
            }
            return false;
        }
        if (!probe.round().isFinished(nowMicros)) {
            return false;
        }
        probesByWorker.remove(worker);
        long intervalMicros =
                verdict.isSeparated() ? SPLIT_PROBE_INTERVAL_MICROS : SPEED_PROBE_INTERVAL_MICROS;
        nextProbeMicrosByWorker.put(worker, nowMicros + intervalMicros);
        return WorkerProber.evaluateProbe(probe).hasPassed();
    }

    void removeWorker(WorkerState worker) {
        probesByWorker.remove(worker);
        nextProbeMicrosByWorker.remove(worker);
    }
}
