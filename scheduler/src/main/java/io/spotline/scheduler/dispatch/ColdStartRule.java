package io.spotline.scheduler.dispatch;

import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;

/**
 * Keeps new JVMs off a stage's critical path. Such a worker needs seconds to load the job, connect
 * and compile, and releases no range until it has reported. It still gets work, because only that
 * warms it up, and an older worker that is idle races it. See journal/tails.md.
 */
public final class ColdStartRule {
    /** A warm worker has reported by then, unless it has much to fetch. */
    private static final long MIN_AGE_MICROS = 200_000;

    /** A second attempt cannot gain more than a new JVM loses, so it is not worth a longer task. */
    private static final long MAX_TASK_MICROS = 10_000_000;

    /** The range of an attempt that reports is repeated only on so young a JVM. */
    private static final long MAX_TAKEOVER_UPTIME_MICROS = 10_000_000;

    /** An attempt with less time left ends before its backup could. */
    private static final long MIN_REMAINING_MICROS = 300_000;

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
        if (!attempt.forecast.isKnown()) {
            return stage.isDivisible() || (stage.results.count > 0 && warmMicros < MAX_TASK_MICROS);
        }
        long remainingMicros = attempt.forecast.endMicros - nowMicros;
        if (!classifier.isWorthDividing(attempt)) {
            return remainingMicros > warmMicros;
        }
        // A split would leave the extracts, and a head's pieces, to the new JVM.
        return nowMicros - attempt.worker.startMicros < MAX_TAKEOVER_UPTIME_MICROS
                && remainingMicros
                        > Math.max(MIN_REMAINING_MICROS, (nowMicros - attempt.progressMicros) / 2);
    }

    /**
     * Returns whether {@code backup} is the one to split, however early {@code attempt} may end.
     */
    public static boolean takesOver(Attempt backup, Attempt attempt, long nowMicros) {
        return attempt.worker.isCold(nowMicros)
                && !backup.worker.isCold(nowMicros)
                && !(attempt.forecast.isKnown()
                        && Math.abs(attempt.forecast.endMicros - nowMicros) < MIN_REMAINING_MICROS);
    }

    /**
     * Returns whether a queued {@code attempt} would start later on {@code worker}, if it moved.
     */
    static boolean delaysStart(Attempt attempt, WorkerState worker, long nowMicros) {
        return worker.isCold(nowMicros) && !attempt.worker.isCold(nowMicros) && attempt.isPartial();
    }
}
