package io.spotline.scheduler.dispatch;

import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;

/**
 * Keeps new JVMs off a stage's critical path. Such a worker needs seconds to load the job, connect
 * and compile, and releases no range until it has reported. It still gets work, because only that
 * warms it up, and an older worker that is idle races it. See journal/tails.md.
 */
final class ColdStartRule {
    /** A warm worker has reported by then, unless it has much to fetch. */
    private static final long MIN_AGE_MICROS = 200_000;

    /** A second attempt cannot gain more than a new JVM loses, so it is not worth a longer task. */
    private static final long MAX_TASK_MICROS = 10_000_000;

    private ColdStartRule() {}

    /** Returns whether a warm worker would probably finish the range of {@code attempt} first. */
    static boolean needsBackup(Attempt attempt, AttemptClassifier classifier, long nowMicros) {
        StageRun stage = attempt.task.stage;
        if (!attempt.worker.isCold(nowMicros)
                || stage.usesStore()
                || stage.hasCommand()
                || attempt.isAwaitingPieces
                || nowMicros - attempt.leaseMicros < MIN_AGE_MICROS) {
            return false;
        }
        if (!attempt.hasStarted) {
            return true;
        }
        double warmMicros = SlotForecast.estimateTotalMicros(attempt);
        return attempt.forecast.isKnown()
                ? !classifier.isWorthDividing(attempt)
                        && attempt.forecast.endMicros - nowMicros > warmMicros
                : stage.isDivisible() || (stage.results.count > 0 && warmMicros < MAX_TASK_MICROS);
    }

    /**
     * Returns whether a queued {@code attempt} would start later on {@code worker}, if it moved.
     */
    static boolean delaysStart(Attempt attempt, WorkerState worker, long nowMicros) {
        return worker.isCold(nowMicros) && !attempt.worker.isCold(nowMicros) && attempt.isPartial();
    }
}
