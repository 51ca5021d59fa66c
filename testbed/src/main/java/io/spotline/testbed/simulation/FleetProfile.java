package io.spotline.testbed.simulation;

/**
 * The workers. Rates and sizes are per worker.
 *
 * @param copyBytesPerSecond the limit of peer copies, for sending and for receiving
 * @param copyCpuSecondsPerByte the CPU time of a copy, half at each end
 * @param startupSeconds the time from a replacement's start to its registration
 * @param warmupSeconds the time that each slot of a replacement loses to JIT compilation
 */
public record FleetProfile(
        int workerCount,
        int slotCount,
        double diskBudgetBytes,
        double linkBytesPerSecond,
        double copyBytesPerSecond,
        double copyCpuSecondsPerByte,
        double startupSeconds,
        double warmupSeconds) {
    /** One copy of a 4 TB stage costs 1.5% of the stage's 25,600 tasks of 26 s. */
    public static final FleetProfile FULL_SIZE =
            new FleetProfile(800, 8, 600e9, 1.25e9, 0.5e9, 0.015 * 25_600 * 26 / 4e12, 0, 0);
}
