package io.spotline.testbed.simulation;

/**
 * The costs of traffic between workers. Rates are per worker and direction. Each CPU time is the
 * sum over both ends, which pay half each.
 *
 * @param linkBytesPerSecond the bandwidth that fetches and copies share
 * @param copyBytesPerSecond the limit of copies alone
 * @param requestCpuSeconds charged once per copy, and once per fetch and holder
 * @param connectionCpuSeconds charged at a worker's first request to each peer
 * @param maxSpeedRatio the CPU speed of the fastest worker divided by that of the slowest; speeds
 *     are uniformly distributed with mean 1
 */
public record NetworkProfile(
        double linkBytesPerSecond,
        double copyBytesPerSecond,
        double copyCpuSecondsPerByte,
        double fetchCpuSecondsPerByte,
        double requestCpuSeconds,
        double connectionCpuSeconds,
        double maxSpeedRatio) {
    /** Identical machines with 10 Gbit/s links. */
    public static final NetworkProfile DATACENTER =
            new NetworkProfile(1.25e9, 0.5e9, 2.5e-9, 2.5e-9, 50e-6, 2e-3, 1);

    /**
     * The test fleet of docs/reference/scale.md: unequal VMs whose tunnels run on the workers'
     * cores.
     */
    public static final NetworkProfile OVERLAY =
            new NetworkProfile(150e6, 20e6, 20e-9, 20e-9, 2e-3, 10e-3, 1.5);

    /** Creates a network of identical workers on which only copies cost CPU time. */
    NetworkProfile(
            double linkBytesPerSecond, double copyBytesPerSecond, double copyCpuSecondsPerByte) {
        this(linkBytesPerSecond, copyBytesPerSecond, copyCpuSecondsPerByte, 0, 0, 0, 1);
    }

    /** Returns the CPU speed at {@code quantile}, from 0 for the slowest worker to 1. */
    double computeSpeed(double quantile) {
        return 1 + (2 * quantile - 1) * (maxSpeedRatio - 1) / (maxSpeedRatio + 1);
    }

    double computeFetchCpuSeconds(double byteCount, double requestCount) {
        return byteCount * fetchCpuSecondsPerByte + requestCount * requestCpuSeconds;
    }
}
