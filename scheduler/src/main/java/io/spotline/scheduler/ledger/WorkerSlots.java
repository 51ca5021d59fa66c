package io.spotline.scheduler.ledger;

import io.spotline.protocol.Identifiers;
import io.spotline.scheduler.ledger.SlotMeter.Usage;
import io.spotline.scheduler.model.WorkerState;

/** Assigns each slot of one worker to the most advanced of the worker's attempts. */
final class WorkerSlots {
    /** Outlives the worker's state, which refers to all of its partitions. */
    record Identity(long id, String formattedId, String address, String pool) {}

    final WorkerState worker;
    final Identity identity;
    final PhaseValues attemptCounts = new PhaseValues();

    /** Whether an attempt has started, but is counted as queued until another leaves its slot. */
    boolean hasDeferredStart;

    boolean isRetiring;

    private boolean acceptsTasks;
    private Usage usage = Usage.ZERO;

    WorkerSlots(WorkerState worker) {
        this.worker = worker;
        identity =
                new Identity(
                        worker.id,
                        Identifiers.formatId(worker.id),
                        worker.peer.getHost() + ":" + worker.peer.getPort(),
                        worker.pool);
    }

    boolean hasFreeSlot() {
        return attemptCounts.getValue(Phase.COMPUTING) < worker.slotCount;
    }

    boolean hasAvailabilityChanged() {
        return acceptsTasks != worker.acceptsData();
    }

    void updateUsage(SlotMeter meter, long nowMicros) {
        acceptsTasks = worker.acceptsData();
        long computing = attemptCounts.getValue(Phase.COMPUTING);
        // A rebuild can share a core with a command.
        long freeCount = Math.max(0, worker.slotCount - computing);
        long fetching =
                Math.min(
                        freeCount,
                        attemptCounts.getValue(Phase.FETCHING)
                                + attemptCounts.getValue(Phase.QUEUED));
        freeCount -= fetching;
        long output = Math.min(freeCount, attemptCounts.getValue(Phase.OUTPUT));
        freeCount -= output;
        long lostInput = Math.min(freeCount, attemptCounts.getValue(Phase.LOST_INPUT));
        freeCount -= lostInput;
        Usage current =
                new Usage(computing, fetching, output, lostInput, acceptsTasks ? freeCount : 0);
        meter.replaceUsage(usage, current, nowMicros);
        usage = current;
    }
}
