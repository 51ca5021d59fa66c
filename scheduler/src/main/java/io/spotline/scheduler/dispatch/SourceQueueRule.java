package io.spotline.scheduler.dispatch;

import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.function.Predicate;

/**
 * Decides when a worker gets source tasks beyond its slots, so that the store and the slots are
 * busy at the same time. Reads that start together and share the store's cap also end together: the
 * slots are idle before that, and the store afterwards. See journal/input-phase.md.
 */
final class SourceQueueRule {
    private SourceQueueRule() {}

    /**
     * Returns the test of whether a worker whose slots all have a task may queue one of {@code
     * stage}.
     *
     * @param isLastWave whether the remaining tasks are too few to give each worker one
     */
    static Predicate<WorkerState> createQueueFilter(
            StageRun stage, Fleet fleet, boolean isLastWave, long nowMicros) {
        if (!isLastWave) {
            // Later, a second read per slot helps if each connection has a limit of its own.
            boolean isFirstWave = 2 * stage.results.count < fleet.getSlotCount();
            return worker -> !isFirstWave || countReads(worker, _ -> true) < worker.slotCount;
        }
        // A task behind such a read misses a free slot elsewhere by less than the read has taken.
        double maxLeaseMicros = nowMicros - stage.results.getMeanTaskMicros();
        Predicate<Attempt> isSlow =
                attempt -> attempt.hasFetchedInputs && attempt.leaseMicros <= maxLeaseMicros;
        // A few slow reads indicate slow links, which must not attract the last tasks.
        boolean isLimitedByCap =
                stage.results.count > 0
                        && 2
                                        * fleet.getWorkers().stream()
                                                .mapToInt(worker -> countReads(worker, isSlow))
                                                .sum()
                                >= fleet.getSlotCount();
        return worker -> isLimitedByCap && countReads(worker, isSlow) > 0;
    }

    /** Counts the attempts that satisfy {@code filter} and prefetch beside an idle slot. */
    private static int countReads(WorkerState worker, Predicate<Attempt> filter) {
        int readCount = 0;
        int runningCount = 0;
        for (Attempt attempt : worker.attemptsById.values()) {
            if (attempt.hasStarted) {
                runningCount += attempt.isBlocked ? 0 : 1;
            } else if (attempt.task.stage.sourceBytes > 0
                    && !attempt.task.isSequential()
                    && filter.test(attempt)) {
                readCount++;
            }
        }
        // An attempt beside occupied slots may have its input already.
        return runningCount < worker.slotCount ? readCount : 0;
    }
}
