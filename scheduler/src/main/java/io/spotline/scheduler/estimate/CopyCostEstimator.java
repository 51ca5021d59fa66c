package io.spotline.scheduler.estimate;

import io.spotline.scheduler.state.Fleet;

/** Estimates the CPU time of a peer copy, at both ends together, from the workers' reports. */
public final class CopyCostEstimator {
    private static final double PRIOR_SECONDS_PER_BYTE = 2e-9;
    private static final double PRIOR_SECONDS_PER_FILE = 5e-4;

    /** The prior weighs as much as the copies that a worker makes before its code is compiled. */
    private static final double PRIOR_BYTES_PER_WORKER = 128 << 20;

    private static final double PRIOR_FILES_PER_WORKER = 64;

    /** The time of a smaller copy counts toward the cost per file. */
    private static final long MIN_LARGE_FILE_BYTES = 512 << 10;

    /** Samples are discounted once they weigh this many times as much as the prior. */
    private static final double MAX_SAMPLE_WEIGHT = 8;

    /** A ratio of sums that favors recent samples. */
    private final class UnitCost {
        private final double priorSeconds;
        private final double priorUnitsPerWorker;
        private double totalSeconds;
        private double unitCount;

        UnitCost(double priorSeconds, double priorUnitsPerWorker) {
            this.priorSeconds = priorSeconds;
            this.priorUnitsPerWorker = priorUnitsPerWorker;
        }

        void addSample(double seconds, double units) {
            totalSeconds += seconds;
            unitCount += units;
            double discount = Math.min(1, MAX_SAMPLE_WEIGHT * getPriorUnits() / unitCount);
            totalSeconds *= discount;
            unitCount *= discount;
        }

        double estimateSeconds() {
            return (Math.max(0, totalSeconds) + priorSeconds * getPriorUnits())
                    / (unitCount + getPriorUnits());
        }

        private double getPriorUnits() {
            return priorUnitsPerWorker * Math.max(1, fleet.getWorkerCount());
        }
    }

    /** The CPU time of a copy is the sum of both parts. */
    public record CopyCost(double secondsPerByte, double secondsPerFile) {}

    private final Fleet fleet;
    private final UnitCost byteCost = new UnitCost(PRIOR_SECONDS_PER_BYTE, PRIOR_BYTES_PER_WORKER);
    private final UnitCost fileCost = new UnitCost(PRIOR_SECONDS_PER_FILE, PRIOR_FILES_PER_WORKER);

    public CopyCostEstimator(Fleet fleet) {
        this.fleet = fleet;
    }

    public void addCopy(long byteCount, long cpuMicros) {
        double seconds = cpuMicros / 1e6;
        if (byteCount >= MIN_LARGE_FILE_BYTES) {
            byteCost.addSample(seconds - fileCost.estimateSeconds(), (double) byteCount);
        } else {
            fileCost.addSample(seconds - (double) byteCount * byteCost.estimateSeconds(), 1);
        }
    }

    /** A cost per byte that workers declare replaces the measured one. */
    public CopyCost estimateCost() {
        return new CopyCost(
                fleet.getWorkers().stream()
                        .mapToDouble(worker -> worker.declaredCopyCpuSecondsPerByte)
                        .filter(seconds -> seconds > 0)
                        .average()
                        .orElseGet(byteCost::estimateSeconds),
                fileCost.estimateSeconds());
    }
}
