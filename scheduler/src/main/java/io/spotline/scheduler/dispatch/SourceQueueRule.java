package io.spotline.scheduler.dispatch;

import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;

/**
 * Decides when a worker gets source tasks beyond its slots, so that the store and the slots are
 * busy at the same time. Reads that start together and share the store's cap also end together: the
 * slots are idle before that, and the store afterwards. See journal/input-phase.md.
 */
final class SourceQueueRule {
    private SourceQueueRule() {}

    /**
     * Returns whether {@code worker}, whose slots all have a task, may queue one of {@code stage}.
     *
     * @param slotCount the slots of the fleet
     * @param isLastWave whether the remaining tasks are too few to give each worker one
     */
    static boolean acceptsQueuedTask(
            WorkerState worker, StageRun stage, int slotCount, boolean isLastWave, long nowMicros) {
        if (isLastWave) {
            // The task can then miss a free slot elsewhere by at most one task time.
            return stage.results.count > 0
                    && countReads(worker, nowMicros - (long) stage.results.getMeanTaskMicros()) > 0;
        }
        // Later, a second read per slot helps if each connection has a limit of its own.
        return 2 * stage.results.count >= slotCount
                || countReads(worker, nowMicros) < worker.slotCount;
    }

    /** Counts the attempts that have been prefetching since {@code maxLeaseMicros} or earlier. */
    private static int countReads(WorkerState worker, long maxLeaseMicros) {
        int readCount = 0;
        int runningCount = 0;
        for (Attempt attempt : worker.attemptsById.values()) {
            if (attempt.hasStarted) {
                runningCount += attempt.isBlocked ? 0 : 1;
            } else if (attempt.task.stage.sourceBytes > 0
                    && !attempt.task.isSequential()
                    && attempt.leaseMicros <= maxLeaseMicros) {
                readCount++;
            }
        }
        // An attempt beside occupied slots may have its input already.
        return runningCount < worker.slotCount ? readCount : 0;
    }
}
