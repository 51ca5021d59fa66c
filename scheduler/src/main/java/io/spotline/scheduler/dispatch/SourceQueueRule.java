package io.spotline.scheduler.dispatch;

import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;

/**
 * Limits a worker to one read per slot in the first wave of a source stage. Reads that start
 * together and share the store's cap also end together: the slots would be idle before that, and
 * the store afterwards. See journal/input-phase.md.
 */
final class SourceQueueRule {
    private SourceQueueRule() {}

    /** Afterwards, a second read per slot helps if each connection has a limit of its own. */
    static boolean isFirstWave(StageRun stage, int slotCount) {
        return stage.sourceBytes > 0 && 2 * stage.results.count < slotCount;
    }

    /** Returns whether {@code worker} has fewer prefetching attempts than slots. */
    static boolean acceptsRead(WorkerState worker) {
        int readCount = 0;
        int runningCount = 0;
        for (Attempt attempt : worker.attemptsById.values()) {
            if (attempt.isBlocked) {
                continue;
            }
            if (attempt.hasStarted) {
                runningCount++;
            } else if (attempt.task.stage.sourceBytes > 0 && !attempt.task.isSequential()) {
                readCount++;
            }
        }
        // An attempt beside occupied slots may have its input already.
        return readCount < worker.slotCount || runningCount >= worker.slotCount;
    }
}
