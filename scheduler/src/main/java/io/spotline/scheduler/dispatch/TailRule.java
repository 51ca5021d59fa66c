package io.spotline.scheduler.dispatch;

import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.StageRun;
import java.util.List;

/**
 * Finds the attempts that have kept an idle fleet waiting for as long as idle slots would need to
 * repeat them. It ignores forecasts: on a slow machine or behind a stalled link, an attempt can be
 * about to end for many seconds. See journal/busy-workers.md.
 */
final class TailRule {
    /** The fleet is idle while at most one in this many slots has work. */
    private static final int IDLE_SLOT_DIVISOR = 8;

    /** A lease, a first report, a split and the gathering of its parts. */
    private static final long ROUND_TRIPS_MICROS = 500_000;

    /** The slots that share the repetition of a task that is worth dividing. */
    private static final int PART_COUNT = 16;

    private final AttemptClassifier classifier;

    /** The last time at which the fleet was not idle. */
    private long busyMicros;

    TailRule(AttemptClassifier classifier) {
        this.classifier = classifier;
    }

    /** Call in each pass. */
    void observeLoad(List<JobRun> jobs, int slotCount, long nowMicros) {
        if (IDLE_SLOT_DIVISOR * jobs.stream().mapToLong(job -> job.load).sum() > slotCount) {
            busyMicros = nowMicros;
        }
    }

    boolean isLate(Attempt attempt, long nowMicros) {
        StageRun stage = attempt.task.stage;
        long waitMicros = nowMicros - Math.max(busyMicros, attempt.progressMicros);
        if (waitMicros < ROUND_TRIPS_MICROS
                || attempt.isLate
                || stage.results.count == 0
                || !stage.isDivisible()
                || stage.usesStore()
                || stage.hasCommand()
                || stage.inputEdges.blocksTask(attempt.task)) {
            return false;
        }
        int partCount =
                classifier.isWorthDividing(attempt.task, stage.results.getMeanTaskMicros())
                        ? PART_COUNT
                        : 1;
        // No split shortens the current item.
        long itemMicros = attempt.forecast.reportMicros - attempt.forecast.itemStartMicros;
        return waitMicros
                > ROUND_TRIPS_MICROS
                        + classifier.estimateFetchMicros(attempt)
                        + Math.max(
                                2 * itemMicros,
                                SlotForecast.estimateTotalMicros(attempt) / partCount);
    }
}
