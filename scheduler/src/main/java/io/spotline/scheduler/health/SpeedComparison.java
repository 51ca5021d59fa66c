package io.spotline.scheduler.health;

import io.spotline.protocol.message.CpuSpeed;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.WorkerHealth;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the workers that compute several times slower than the fleet. A worker whose own estimate
 * is far below the median, or that has a straggling attempt, is asked for a probe. If that is low
 * too, it is repeated together with probes of reference workers, so that load which affects all
 * workers is not taken for a fault.
 */
final class SpeedComparison {
    /** Healthy machines differ by a factor of up to 2. */
    private static final double MAX_SLOW_RATIO = 0.25;

    /**
     * An estimate is only within a factor of 2, so a probe follows from this ratio to the median.
     */
    private static final double MAX_SUSPECT_RATIO = 0.35;

    private static final double MIN_RECOVERED_RATIO = 0.4;
    private static final int REFERENCE_COUNT = 3;
    private static final int MIN_REFERENCE_COUNT = 2;
    private static final int MAX_PROBES_PER_REVIEW = 2;

    /** Doubles with each comparison of one worker. Constant during its quarantine. */
    private static final long PROBE_INTERVAL_MICROS = 2_000_000;

    private static final int MAX_INTERVAL_DOUBLING_COUNT = 4;

    /** A comparison uses the references of one that has started within this time. */
    private static final long REFERENCE_REUSE_MICROS = 500_000;

    private static final long COMPARISON_TIMEOUT_MICROS = 10_000_000;

    private enum Phase {
        IDLE,
        PROBING,
        COMPARING
    }

    private static final class Measurements {
        double estimatedSpeed;
        double probedSpeed;
        long probeMicros;
        Phase phase = Phase.IDLE;
        long phaseStartMicros;
        long nextProbeMicros;
        int comparisonCount;
        boolean hasStraggler;
        References references = new References(List.of(), 0);
    }

    private record References(List<Measurements> workers, long requestMicros) {}

    record SlowWorker(WorkerState worker, double speedRatio, double referenceSpeed) {}

    private final Map<WorkerState, Measurements> measurementsByWorker = new LinkedHashMap<>();
    private final Outbox outbox;
    private References latestReferences = new References(List.of(), 0);
    private int referenceCursor;
    private double medianSpeed;
    private boolean isMedianCurrent;

    SpeedComparison(Outbox outbox) {
        this.outbox = outbox;
    }

    void addSample(WorkerState worker, CpuSpeed sample) {
        Measurements measurements =
                measurementsByWorker.computeIfAbsent(worker, _ -> new Measurements());
        measurements.estimatedSpeed = sample.getIterationsPerSecond();
        isMedianCurrent = false;
        if (sample.getIsProbe()) {
            measurements.probedSpeed = sample.getIterationsPerSecond();
            measurements.probeMicros = outbox.getNowMicros();
        }
    }

    void recordStraggler(WorkerState worker) {
        Measurements measurements = measurementsByWorker.get(worker);
        if (measurements != null) {
            measurements.hasStraggler = true;
        }
    }

    void removeWorker(WorkerState worker) {
        measurementsByWorker.remove(worker);
        isMedianCurrent = false;
    }

    /** Returns whether the latest probe of a worker that was found slow has a normal speed. */
    boolean hasRecovered(WorkerState worker, double referenceSpeed) {
        Measurements measurements = measurementsByWorker.get(worker);
        return measurements != null
                && measurements.probedSpeed >= MIN_RECOVERED_RATIO * referenceSpeed;
    }

    /** Requests the probes that are due, and returns the workers whose comparison has failed. */
    List<SlowWorker> reviewSpeeds() {
        if (measurementsByWorker.size() <= MIN_REFERENCE_COUNT) {
            return List.of();
        }
        if (!isMedianCurrent) {
            isMedianCurrent = true;
            double[] speeds =
                    measurementsByWorker.values().stream()
                            .mapToDouble(measurements -> measurements.estimatedSpeed)
                            .sorted()
                            .toArray();
            medianSpeed = speeds[speeds.length / 2];
        }
        List<SlowWorker> slowWorkers = new ArrayList<>();
        int probeCount = 0;
        for (Map.Entry<WorkerState, Measurements> entry : measurementsByWorker.entrySet()) {
            WorkerState worker = entry.getKey();
            Measurements measurements = entry.getValue();
            if (measurements.phase != Phase.IDLE) {
                continueComparison(worker, measurements, slowWorkers);
            } else if (probeCount < MAX_PROBES_PER_REVIEW && isProbeDue(worker, measurements)) {
                probeCount++;
                startPhase(worker, measurements, Phase.PROBING);
            }
        }
        return slowWorkers;
    }

    private boolean isProbeDue(WorkerState worker, Measurements measurements) {
        return outbox.getNowMicros() >= measurements.nextProbeMicros
                && (worker.health == WorkerHealth.SLOW
                        || (worker.acceptsData()
                                && (measurements.hasStraggler
                                        || isBelowMedian(measurements.estimatedSpeed))));
    }

    private boolean isBelowMedian(double speed) {
        return speed < MAX_SUSPECT_RATIO * medianSpeed;
    }

    private void startPhase(WorkerState worker, Measurements measurements, Phase phase) {
        measurements.phase = phase;
        measurements.hasStraggler = false;
        measurements.phaseStartMicros = outbox.getNowMicros();
        outbox.getMessage(worker).setProbeSpeed(true);
    }

    private void continueComparison(
            WorkerState worker, Measurements measurements, List<SlowWorker> slowWorkers) {
        if (outbox.getNowMicros() - measurements.phaseStartMicros > COMPARISON_TIMEOUT_MICROS) {
            endComparison(measurements, 0);
        } else if (measurements.probeMicros <= measurements.phaseStartMicros) {
            return;
        } else if (worker.health == WorkerHealth.SLOW) {
            endComparison(measurements, 0);
        } else if (measurements.phase == Phase.COMPARING) {
            compareWithReferences(worker, measurements, slowWorkers);
        } else if (isBelowMedian(measurements.probedSpeed)) {
            startPhase(worker, measurements, Phase.COMPARING);
            measurements.references = requestReferences();
        } else {
            endComparison(measurements, measurements.comparisonCount++);
        }
    }

    private void compareWithReferences(
            WorkerState worker, Measurements measurements, List<SlowWorker> slowWorkers) {
        References references = measurements.references;
        double[] speeds =
                references.workers().stream()
                        .filter(reference -> reference.probeMicros > references.requestMicros())
                        .mapToDouble(reference -> reference.probedSpeed)
                        .sorted()
                        .toArray();
        if (speeds.length < MIN_REFERENCE_COUNT) {
            return;
        }
        double referenceSpeed = speeds[(speeds.length - 1) / 2];
        double speedRatio = measurements.probedSpeed / referenceSpeed;
        if (speedRatio < MAX_SLOW_RATIO) {
            slowWorkers.add(new SlowWorker(worker, speedRatio, referenceSpeed));
        }
        // A slow worker beyond the limit of quarantines would otherwise be probed all the time.
        endComparison(measurements, measurements.comparisonCount++);
    }

    private void endComparison(Measurements measurements, int doublingCount) {
        measurements.phase = Phase.IDLE;
        measurements.references = new References(List.of(), 0);
        measurements.nextProbeMicros =
                outbox.getNowMicros()
                        + (PROBE_INTERVAL_MICROS
                                << Math.min(doublingCount, MAX_INTERVAL_DOUBLING_COUNT));
    }

    /** Asks a few workers that are not suspected for a probe; others at each call. */
    private References requestReferences() {
        long nowMicros = outbox.getNowMicros();
        if (nowMicros - latestReferences.requestMicros() > REFERENCE_REUSE_MICROS) {
            List<Map.Entry<WorkerState, Measurements>> candidates =
                    measurementsByWorker.entrySet().stream()
                            .filter(entry -> entry.getKey().acceptsData())
                            .filter(entry -> !isBelowMedian(entry.getValue().estimatedSpeed))
                            .toList();
            List<Measurements> references = new ArrayList<>();
            while (references.size() < Math.min(REFERENCE_COUNT, candidates.size())) {
                referenceCursor = (referenceCursor + 1) % candidates.size();
                outbox.getMessage(candidates.get(referenceCursor).getKey()).setProbeSpeed(true);
                references.add(candidates.get(referenceCursor).getValue());
            }
            latestReferences = new References(references, nowMicros);
        }
        return latestReferences;
    }
}
