package io.spotline.testbed.simulation;

import java.util.BitSet;

/**
 * Requests workers until as many are up as the leader can use. It never stops one. A slot that the
 * trace has revoked is unavailable until the trace restores it.
 */
final class SimulatedAutoscaler {
    /** A worker arrives between this share of the longest startup time and all of it. */
    private static final double MIN_STARTUP_FRACTION = 90.0 / 240;

    private static final double POLLS_PER_STARTUP = 48;

    private final SimulatedCluster cluster;
    private final double startupSeconds;
    private final BitSet revokedSlots = new BitSet();
    private final BitSet requestedSlots = new BitSet();
    private int usableWorkerCount;

    SimulatedAutoscaler(SimulatedCluster cluster) {
        this.cluster = cluster;
        startupSeconds = cluster.fleet.autoscaling().workerStartupTime().toNanos() / 1e9;
        usableWorkerCount = cluster.fleet.workerCount();
        cluster.clock.scheduleRepeatedly(startupSeconds / POLLS_PER_STARTUP, this::requestWorkers);
    }

    void revokeSlot(int slotIndex) {
        revokedSlots.set(slotIndex);
    }

    /** Returns whether to start the replacement that the trace offers, as a fixed fleet would. */
    boolean restoreSlot(int slotIndex) {
        revokedSlots.clear(slotIndex);
        return countExpectedWorkers() < usableWorkerCount;
    }

    private long countExpectedWorkers() {
        return requestedSlots.cardinality()
                + cluster.getLiveWorkers().stream().filter(worker -> !worker.isDraining()).count();
    }

    private void requestWorkers() {
        int publishedCount = cluster.leader.getUsableWorkerCount();
        usableWorkerCount = publishedCount > 0 ? publishedCount : usableWorkerCount;
        long missingCount = usableWorkerCount - countExpectedWorkers();
        for (int slot = 0; slot < cluster.fleet.workerCount() && missingCount > 0; slot++) {
            if (isVacant(slot) && !requestedSlots.get(slot)) {
                requestWorker(slot);
                missingCount--;
            }
        }
    }

    private void requestWorker(int slotIndex) {
        requestedSlots.set(slotIndex);
        cluster.clock.scheduleAfter(
                startupSeconds * cluster.random.nextDouble(MIN_STARTUP_FRACTION, 1),
                () -> {
                    requestedSlots.clear(slotIndex);
                    if (isVacant(slotIndex)) {
                        cluster.startReplacement(slotIndex);
                    }
                });
    }

    private boolean isVacant(int slotIndex) {
        return !revokedSlots.get(slotIndex) && !cluster.getWorkerInSlot(slotIndex).isAlive();
    }
}
