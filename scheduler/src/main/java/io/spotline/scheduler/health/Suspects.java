package io.spotline.scheduler.health;

import io.spotline.scheduler.health.WorkerProber.Outcome;
import io.spotline.scheduler.health.WorkerProber.Probe;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.WorkerHealth;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Probes the workers with symptoms of a slow link or disk. A symptom is never evidence, because
 * overload and faulty peers cause the same ones: a verdict takes two failed probes in a row.
 */
final class Suspects {
    private static final long SUSPICION_EXPIRY_MICROS = 3_000_000;
    private static final long MAX_IDLE_WAIT_MICROS = 2_000_000;
    private static final long SCAN_INTERVAL_MICROS = 500_000;

    /** More workers than this wait for a common cause, such as the store or a slow holder. */
    private static final double MAX_WAITING_FRACTION = 0.25;

    /** A probe moves 12 MiB, so the fleet starts two per second after a burst of this many. */
    private static final int MAX_BURST_PROBE_COUNT = 16;

    private static final long MEAN_START_INTERVAL_MICROS = 500_000;

    /** Doubles with each probe of one worker that shows no fault. */
    private static final long PROBE_INTERVAL_MICROS = 5_000_000;

    /** The same if the worker was slow, and the probe shows neither a fault nor a slow network. */
    private static final long RETRY_INTERVAL_MICROS = 250_000;

    private static final int MAX_INTERVAL_DOUBLING_COUNT = 4;

    record Fault(WorkerState worker, String reason) {}

    private record Suspicion(long lastMicros, int symptomCount) {}

    private record Backoff(long endMicros, int probeCount) {}

    private final Map<WorkerState, Suspicion> suspicionsByWorker = new LinkedHashMap<>();
    private final Map<WorkerState, Probe> probesByWorker = new LinkedHashMap<>();
    private final Map<WorkerState, Backoff> backoffsByWorker = new HashMap<>();
    private final Fleet fleet;
    private final WorkerProber prober;
    private final TrafficPeaks traffic;
    private long nextScanMicros;

    /** The time up to which the budget of probes is spent. */
    private long budgetMicros;

    Suspects(Fleet fleet, WorkerProber prober, TrafficPeaks traffic) {
        this.fleet = fleet;
        this.prober = prober;
        this.traffic = traffic;
    }

    void addSuspect(WorkerState worker, long nowMicros) {
        suspicionsByWorker.merge(
                worker,
                new Suspicion(nowMicros, 1),
                (earlier, _) -> new Suspicion(nowMicros, earlier.symptomCount() + 1));
    }

    /** A worker that loses its registration during a probe has failed it. */
    void removeWorker(WorkerState worker) {
        suspicionsByWorker.remove(worker);
        backoffsByWorker.remove(worker);
        if (probesByWorker.remove(worker) != null) {
            worker.setHasFailedProbe(true);
        }
    }

    /** Call after a split, whose other side may have been their references. */
    void cancelProbes() {
        probesByWorker.clear();
        suspicionsByWorker.clear();
        fleet.getWorkers().forEach(worker -> worker.setHasFailedProbe(false));
    }

    /** Starts the probes that are due, and returns the workers that have failed their second. */
    List<Fault> reviewSuspects(long nowMicros) {
        List<Fault> faults = new ArrayList<>();
        for (Probe probe : List.copyOf(probesByWorker.values())) {
            if (probe.round().isFinished(nowMicros)) {
                finishProbe(probe, nowMicros, faults);
            }
        }
        if (nowMicros >= nextScanMicros) {
            nextScanMicros = nowMicros + SCAN_INTERVAL_MICROS;
            addWaitingWorkers(nowMicros);
        }
        suspicionsByWorker
                .values()
                .removeIf(
                        suspicion -> nowMicros - suspicion.lastMicros() > SUSPICION_EXPIRY_MICROS);
        budgetMicros =
                Math.max(
                        budgetMicros,
                        nowMicros - MAX_BURST_PROBE_COUNT * MEAN_START_INTERVAL_MICROS);
        List<WorkerState> workers =
                suspicionsByWorker.entrySet().stream()
                        .sorted(Comparator.comparingInt(entry -> -entry.getValue().symptomCount()))
                        .map(Map.Entry::getKey)
                        .toList();
        for (WorkerState worker : workers) {
            if (isProbeDue(worker, nowMicros)
                    && (worker.hasFailedProbe || budgetMicros < nowMicros)) {
                budgetMicros += MEAN_START_INTERVAL_MICROS;
                probesByWorker.put(
                        worker,
                        prober.startProbe(worker, true, suspicionsByWorker.keySet(), nowMicros));
            }
        }
        return faults;
    }

    private boolean isProbeDue(WorkerState worker, long nowMicros) {
        Backoff backoff = backoffsByWorker.get(worker);
        // A worker that is drained for its links may also be too slow to deliver its data.
        if (!(worker.isHealthy() || worker.health == WorkerHealth.BROKEN_LINKS)
                || isExcused(worker, nowMicros)) {
            worker.setHasFailedProbe(false);
            return false;
        }
        return !probesByWorker.containsKey(worker)
                && (backoff == null || nowMicros >= backoff.endMicros());
    }

    /** A new JVM, a drain and a peak of traffic all make a healthy worker slow for a while. */
    private boolean isExcused(WorkerState worker, long nowMicros) {
        return worker.isCold(nowMicros)
                || worker.isDraining
                || traffic.isOverloaded(worker, nowMicros)
                || traffic.isServingQuickly(worker, nowMicros);
    }

    private void finishProbe(Probe probe, long nowMicros, List<Fault> faults) {
        WorkerState worker = probe.worker();
        probesByWorker.remove(worker);
        Outcome outcome = WorkerProber.evaluateProbe(probe);
        String fault = isExcused(worker, nowMicros) ? null : outcome.fault();
        if (fault != null && !worker.hasFailedProbe) {
            worker.setHasFailedProbe(true);
            addSuspect(worker, nowMicros);
            return;
        }
        if (fault != null) {
            faults.add(new Fault(worker, fault));
        }
        int probeCount = backoffsByWorker.getOrDefault(worker, new Backoff(0, 0)).probeCount();
        boolean needsRetry =
                fault == null
                        && !outcome.isFast()
                        && !outcome.isAsFastAsOthers()
                        && probeCount < MAX_INTERVAL_DOUBLING_COUNT;
        worker.setHasFailedProbe(worker.hasFailedProbe && needsRetry);
        if (worker.hasFailedProbe) {
            addSuspect(worker, nowMicros);
        }
        long intervalMicros =
                (needsRetry ? RETRY_INTERVAL_MICROS : PROBE_INTERVAL_MICROS)
                        << Math.min(probeCount, MAX_INTERVAL_DOUBLING_COUNT);
        backoffsByWorker.put(worker, new Backoff(nowMicros + intervalMicros, probeCount + 1));
    }

    private void addWaitingWorkers(long nowMicros) {
        List<WorkerState> workers =
                fleet.getWorkersByLoad().stream()
                        .filter(worker -> isWaitingForInputs(worker, nowMicros))
                        .toList();
        if (workers.size() <= Math.max(1, MAX_WAITING_FRACTION * fleet.getWorkerCount())) {
            workers.forEach(worker -> addSuspect(worker, nowMicros));
        }
    }

    /** Returns whether {@code worker} has long had attempts that could start, and none runs. */
    private static boolean isWaitingForInputs(WorkerState worker, long nowMicros) {
        boolean hasLongWait = false;
        for (Attempt attempt : worker.attemptsById.values()) {
            if (attempt.isRunning()) {
                return false;
            }
            hasLongWait |=
                    !attempt.isBlocked
                            && nowMicros - attempt.progressMicros > MAX_IDLE_WAIT_MICROS
                            && !attempt.task.awaitsScan();
        }
        return hasLongWait;
    }
}
