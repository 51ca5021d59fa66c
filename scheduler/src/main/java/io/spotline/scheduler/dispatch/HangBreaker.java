package io.spotline.scheduler.dispatch;

import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Frees a slot when every running attempt of the cluster may be hanging, because second attempts
 * then have no slot or hang too.
 */
public final class HangBreaker {
    private static final long SCAN_INTERVAL_MICROS = 2_000_000;

    private final Attempts attempts;
    private final AttemptClassifier classifier;
    private final Outbox outbox;
    private long nextScanMicros;

    public HangBreaker(Attempts attempts, AttemptClassifier classifier, Outbox outbox) {
        this.classifier = classifier;
        this.attempts = attempts;
        this.outbox = outbox;
    }

    /**
     * Cancels at most one attempt, the newest. While no task waits for a slot, only a duplicate
     * qualifies: an inactive attempt may be healthy, and the job's timeouts end one that hangs.
     */
    public void cancelHangingAttempt(List<JobRun> jobs) {
        if (outbox.getNowMicros() < nextScanMicros) {
            return;
        }
        nextScanMicros = outbox.getNowMicros() + SCAN_INTERVAL_MICROS;
        List<Attempt> inactiveAttempts = new ArrayList<>();
        boolean hasWaitingTask = false;
        for (JobRun job : jobs) {
            hasWaitingTask |= !job.runnableStages.isEmpty();
            for (StageRun stage : job.runningStages) {
                for (Attempt attempt : stage.attempts) {
                    if (attempt.isBlocked) {
                        continue;
                    }
                    if (!attempt.hasStarted) {
                        hasWaitingTask |= isWaitingForSlot(attempt);
                    } else if (classifier.isCancellable(attempt)) {
                        inactiveAttempts.add(attempt);
                    } else {
                        return;
                    }
                }
            }
        }
        if (!hasWaitingTask) {
            inactiveAttempts.removeIf(attempt -> !hasRunningDuplicate(attempt));
        }
        inactiveAttempts.stream()
                .max(Comparator.comparingLong(attempt -> attempt.progressMicros))
                .ifPresent(this::cancelAttempt);
    }

    /** An attempt that fetches its input beside an idle slot does not wait for one. */
    private boolean isWaitingForSlot(Attempt attempt) {
        WorkerState worker = attempt.worker;
        return outbox.getNowMicros() - attempt.progressMicros >= SCAN_INTERVAL_MICROS
                && (attempt.hasFetchedInputs || worker.load > worker.slotCount)
                && worker.attemptsById.values().stream().anyMatch(HangBreaker::isRunning);
    }

    private static boolean isRunning(Attempt attempt) {
        return attempt.hasStarted && !attempt.isBlocked;
    }

    private static boolean hasRunningDuplicate(Attempt attempt) {
        return attempt.task.attempts.stream()
                .anyMatch(
                        other ->
                                other != attempt
                                        && isRunning(other)
                                        && other.range.getFirst() == attempt.range.getFirst());
    }

    private void cancelAttempt(Attempt attempt) {
        attempt.task.hangCancellationCount++;
        outbox.logMessage(
                attempt.task.stage.job.id,
                "cancelling "
                        + attempt.task
                        + " on "
                        + attempt.worker
                        + ": no running task makes progress");
        attempts.cancelAttempt(attempt);
    }
}
