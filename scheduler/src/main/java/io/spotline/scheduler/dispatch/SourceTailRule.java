package io.spotline.scheduler.dispatch;

import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.StageRun;

/**
 * Selects the last attempts of a source stage that wait for their worker, and not for the store.
 * Such tasks are too short for a split, and a queued one is not moved, because it may have
 * prefetched its input. See journal/source-tails.md.
 */
final class SourceTailRule {
    /** Limits the duplicates, which read their input again, to 5% of the stage's tasks. */
    private static final int MIN_RESULTS_PER_ATTEMPT = 20;

    /** A split relieves a longer task. */
    private static final long MAX_TASK_MICROS = 5_000_000;

    /** A duplicate needs about this long for its lease and its input. */
    private static final long MIN_DELAY_MICROS = 500_000;

    private SourceTailRule() {}

    /** Returns whether an idle worker would probably finish the task of {@code attempt} first. */
    static boolean needsBackup(Attempt attempt, long nowMicros) {
        StageRun stage = attempt.task.stage;
        double meanMicros = stage.results.getMeanTaskMicros();
        if (stage.sourceBytes == 0
                || MIN_RESULTS_PER_ATTEMPT * stage.attempts.size() > stage.results.count
                || meanMicros > MAX_TASK_MICROS
                || attempt.isPartial()
                || attempt.task.isSequential()
                || stage.writesOutput()
                || stage.isLimitedByStore()
                || stage.hasCommand()) {
            return false;
        }
        long cutoffMicros = nowMicros - MIN_DELAY_MICROS;
        return attempt.progressMicros + meanMicros < cutoffMicros
                && (attempt.hasStarted
                        || attempt.worker.attemptsById.values().stream()
                                        .filter(other -> other.hasStarted && !other.isBlocked)
                                        .filter(other -> other.startMicros < cutoffMicros)
                                        .count()
                                >= attempt.worker.slotCount);
    }
}
