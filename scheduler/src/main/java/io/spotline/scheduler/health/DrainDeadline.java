package io.spotline.scheduler.health;

import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.WorkerState;

/**
 * Decides how long readers wait for the data of a degraded worker, before it counts as lost: as
 * long as its repetition would take, or not at all if the link cannot deliver it in that time.
 */
final class DrainDeadline {
    /** A worker whose link is faster than this passes its probes. */
    private static final double MAX_LINK_BYTES_PER_SECOND = 1.5e6;

    private DrainDeadline() {}

    /** Returns the maximum if the worker has the only copy of a result that cannot be repeated. */
    static long computeDeadline(WorkerState worker, int fleetSlotCount, long nowMicros) {
        long byteCount = 0;
        long maxTaskMicros = 0;
        long totalMicros = 0;
        for (Partition partition : worker.partitions.stream().toList()) {
            if (partition.holders.size() > 1 || partition.isRestorable()) {
                continue;
            }
            if (partition.isIrreplaceable()) {
                return Long.MAX_VALUE;
            }
            if (partition.stage.isFrontier() || partition.isRequired()) {
                byteCount += partition.storedBytes;
                maxTaskMicros = Math.max(maxTaskMicros, partition.computeMicros);
                totalMicros += partition.computeMicros;
            }
        }
        for (Attempt attempt : worker.attemptsById.values()) {
            maxTaskMicros = Math.max(maxTaskMicros, attempt.getSlotMicros(nowMicros));
        }
        long rebuildMicros = maxTaskMicros + totalMicros / fleetSlotCount;
        boolean canDrain = 1e6 * (double) byteCount / MAX_LINK_BYTES_PER_SECOND < rebuildMicros;
        return nowMicros + (canDrain ? rebuildMicros : 0);
    }
}
