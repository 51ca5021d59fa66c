package io.spotline.testbed.simulation;

/**
 * How many machines have each lasting fault. A replacement worker has the fault of its machine.
 *
 * @param brokenLinkCount machines with stalled links to a changing 15% of their peers
 * @param slowCount machines that compute ten times slower
 * @param withoutStoreCount machines that do not reach the store
 */
public record WorkerFaults(int brokenLinkCount, int slowCount, int withoutStoreCount) {
    public static final WorkerFaults NONE = new WorkerFaults(0, 0, 0);

    private static final double SLOWDOWN_FACTOR = 10;

    /** Throws unless each fault can have a machine of its own, and one machine remains. */
    void checkWorkerCount(int workerCount) {
        long faultyCount = (long) brokenLinkCount + slowCount + withoutStoreCount;
        if (faultyCount >= workerCount) {
            throw new IllegalArgumentException(
                    "%d faulty workers leave no healthy one of workerCount=%d"
                            .formatted(faultyCount, workerCount));
        }
    }

    /** The faulty machines are those of the first slots, which lie in different pools. */
    void applyToWorker(SimulatedWorker worker) {
        if (worker.slotIndex < brokenLinkCount) {
            worker.health.setBrokenLinks(true);
        } else if (worker.slotIndex < brokenLinkCount + slowCount) {
            worker.health.setSlowdownFactor(SLOWDOWN_FACTOR);
        } else if (worker.slotIndex < brokenLinkCount + slowCount + withoutStoreCount) {
            worker.health.hasStoreAccess = false;
        }
    }
}
