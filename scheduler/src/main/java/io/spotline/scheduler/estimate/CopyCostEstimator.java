package io.spotline.scheduler.estimate;

import io.spotline.protocol.message.NetworkUsage;
import io.spotline.scheduler.model.Fleet;

/** Estimates what a peer copy costs and how fast copies arrive, from the fleet's own traffic. */
public final class CopyCostEstimator {
    private static final double PRIOR_SECONDS_PER_BYTE = 2e-9;

    /** On the networks that were measured, a request cost as much as 50 to 100 KB. */
    private static final double BYTES_PER_REQUEST = 64 << 10;

    /** Commands, a thread and a file at both ends, beside the request. */
    private static final double FILE_SECONDS = 5e-4;

    /** The prior weighs as much as this traffic per worker, and samples up to the larger amount. */
    private static final double PRIOR_BYTES_PER_WORKER = 1 << 20;

    private static final double WINDOW_BYTES_PER_WORKER = 256 << 20;

    /** The throughput of copies is known after this time, and follows the latest such windows. */
    private static final double MIN_BUSY_SECONDS_PER_WORKER = 0.1;

    private static final double WINDOW_BUSY_SECONDS_PER_WORKER = 30;

    /** The time of a smaller copy is mostly latency. */
    private static final long MIN_THROUGHPUT_SAMPLE_BYTES = 1 << 20;

    /**
     * The CPU time of a copy, at both ends together, is the sum of a part per byte and per file.
     *
     * @param bytesPerWorkerSecond the rate at which a worker with a backlog receives copies, beside
     *     its other traffic; infinite until it has been measured
     */
    public record CopyCost(
            double secondsPerByte, double secondsPerFile, double bytesPerWorkerSecond) {
        public double getSecondsPerRequest() {
            return BYTES_PER_REQUEST * secondsPerByte;
        }
    }

    /** A ratio of two sums that forgets samples beyond a window of the denominator. */
    private static final class MovingRatio {
        double numerator;
        double denominator;

        void addSample(double addedNumerator, double addedDenominator, double window) {
            double discount = Math.min(1, window / (denominator + addedDenominator));
            numerator = discount * (numerator + addedNumerator);
            denominator = discount * (denominator + addedDenominator);
        }
    }

    private final Fleet fleet;
    private final MovingRatio cpuSecondsPerByte = new MovingRatio();
    private final MovingRatio bytesPerBusySecond = new MovingRatio();
    private double priorSecondsPerByte = PRIOR_SECONDS_PER_BYTE;
    private boolean isImported;

    public CopyCostEstimator(Fleet fleet) {
        this.fleet = fleet;
    }

    /** Continues from an earlier leader's estimate, unless {@code secondsPerByte} is 0. */
    public void importEstimate(double secondsPerByte) {
        priorSecondsPerByte = secondsPerByte > 0 ? secondsPerByte : priorSecondsPerByte;
        isImported |= secondsPerByte > 0;
    }

    public void addUsage(NetworkUsage usage) {
        cpuSecondsPerByte.addSample(
                usage.getCpuMicros() / 1e6,
                usage.getByteCount() + BYTES_PER_REQUEST * usage.getRequestCount(),
                WINDOW_BYTES_PER_WORKER * getWorkerCount());
    }

    /** Counts a copy whose destination has been receiving for {@code busyMicros} since its last. */
    public void addCopy(long byteCount, long busyMicros) {
        if (byteCount < MIN_THROUGHPUT_SAMPLE_BYTES) {
            return;
        }
        bytesPerBusySecond.addSample(
                (double) byteCount,
                busyMicros / 1e6,
                WINDOW_BUSY_SECONDS_PER_WORKER * getWorkerCount());
    }

    public CopyCost estimateCost() {
        double priorBytes = PRIOR_BYTES_PER_WORKER * getWorkerCount();
        double secondsPerByte =
                (cpuSecondsPerByte.numerator + priorSecondsPerByte * priorBytes)
                        / (cpuSecondsPerByte.denominator + priorBytes);
        return new CopyCost(
                secondsPerByte,
                FILE_SECONDS + BYTES_PER_REQUEST * secondsPerByte,
                bytesPerBusySecond.denominator < MIN_BUSY_SECONDS_PER_WORKER * getWorkerCount()
                        ? Double.POSITIVE_INFINITY
                        : bytesPerBusySecond.numerator / bytesPerBusySecond.denominator);
    }

    /** Returns whether the fleet's traffic weighs more in the estimate than an assumption. */
    public boolean isMeasured() {
        return isImported
                || cpuSecondsPerByte.denominator >= PRIOR_BYTES_PER_WORKER * getWorkerCount();
    }

    private int getWorkerCount() {
        return Math.max(1, fleet.getWorkerCount());
    }
}
