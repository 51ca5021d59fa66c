package io.spotline.scheduler.dispatch;

import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.StageResults;

/**
 * Keeps the short tasks of a large fleet undivided. There each JVM runs about one task of such a
 * stage, so its first forecasts measure the interpreter, and are several times too long. Each part
 * would start in the interpreter too, and need new connections. See journal/short-tasks.md.
 */
final class ShortTaskRule {
    /** A round of splits ends with its slowest part, so it takes longer on a larger fleet. */
    private static final long ROUND_MICROS_PER_WORKER = 1000;

    private static final long MAX_ROUND_MICROS = 400_000;

    /** A new JVM waits this many rounds, in which an older one can repeat its whole task. */
    private static final int COLD_ROUND_COUNT = 4;

    private ShortTaskRule() {}

    /** Returns whether {@code attempt} may well end sooner than its parts would. */
    static boolean postponesSplit(Attempt attempt, int workerCount, long nowMicros) {
        long roundMicros = Math.min(MAX_ROUND_MICROS, ROUND_MICROS_PER_WORKER * workerCount);
        StageResults results = attempt.task.stage.results;
        if (attempt.isPartial()
                || (results.count > 0 && results.getMeanTaskMicros() > roundMicros)) {
            return false;
        }
        int roundCount =
                results.count > 0 && attempt.worker.isCold(nowMicros) ? COLD_ROUND_COUNT : 1;
        return attempt.getSlotMicros(nowMicros) < roundCount * roundMicros;
    }
}
