package io.spotline.scheduler.dispatch;

import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.state.Attempt;
import io.spotline.scheduler.state.Fleet;
import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.Outbox;
import io.spotline.scheduler.state.StageRun;
import io.spotline.scheduler.state.WorkerState;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/** Uses idle slots for second attempts of tasks that are slow or likely to be lost. */
public final class Speculator {
    private static final double STRAGGLER_FACTOR = 2.5;
    private static final long MIN_STRAGGLER_MICROS = 500_000;

    /** An attempt that takes this multiple of the stage's longest finished task may be hanging. */
    static final double HANGING_FACTOR = 4;

    /** The same bound in a stage without a finished task. */
    private static final long FIRST_TASK_HANGING_MICROS = 120_000_000;

    /** Retries stop waiting for the slot of a straggler after this time. */
    private static final long MIN_OVERDUE_MICROS = 10_000_000;

    /** The same bound for any attempt in a stage without a finished task. */
    private static final long FIRST_TASK_OVERDUE_MICROS = 30_000_000;

    /** Above this many expected silent losses per task time, idle slots duplicate the tail. */
    private static final double HEDGING_LOSS_COUNT = 0.15;

    /** Longer than the interval between the progress reports of an attempt. */
    private static final long MAX_SILENCE_MICROS = 8_000_000;

    private static final int SCANS_PER_TASK_TIME = 32;
    private static final long MAX_SCAN_INTERVAL_MICROS = 500_000;

    private final Fleet fleet;
    private final Attempts attempts;
    private final Outbox outbox;
    private long nextScanMicros;

    private final FailureHandler failures;
    private final DeterminismVerifier verifier;
    private final AttemptSplitter splitter;

    public Speculator(
            Fleet fleet,
            Attempts attempts,
            FailureHandler failures,
            DeterminismVerifier verifier,
            AttemptSplitter splitter,
            Outbox outbox) {
        this.splitter = splitter;
        this.failures = failures;
        this.verifier = verifier;
        this.fleet = fleet;
        this.attempts = attempts;
        this.outbox = outbox;
    }

    /** Call after the dispatcher, so that a slot is idle only if no runnable task can use it. */
    public void launchDuplicates(List<JobRun> jobs, double unannouncedRate) {
        long nowMicros = outbox.getNowMicros();
        if (nowMicros < nextScanMicros || !hasIdleSlot()) {
            return;
        }
        long intervalMicros =
                jobs.stream().allMatch(job -> job.runningStages.isEmpty())
                        ? 0
                        : MAX_SCAN_INTERVAL_MICROS;
        List<Attempt> urgentAttempts = new ArrayList<>();

        List<Attempt> hedgedAttempts = new ArrayList<>();
        for (JobRun job : jobs) {
            for (StageRun stage : job.runningStages) {
                double meanMicros = stage.results.getMeanTaskMicros();
                // Before the first result, the stage's age is a lower bound of its task time.
                double taskMicros =
                        stage.results.count > 0
                                ? meanMicros
                                : (double) (nowMicros - stage.progress.startMicros);
                intervalMicros =
                        Math.min(intervalMicros, (long) (taskMicros / SCANS_PER_TASK_TIME));
                markHangingAttempts(stage);
                if (stage.inputEdges.blocksAllTasks()) {
                    continue;
                }
                boolean isHedged =
                        job.policy != PolicyKind.LINEAGE
                                && !stage.isDivisible()
                                && !stage.usesStore()
                                && unannouncedRate * fleet.getWorkerCount() * meanMicros / 1e6
                                        > HEDGING_LOSS_COUNT;
                for (Attempt attempt : stage.attempts) {
                    if (attempt.isBlocked
                            || attempt.hasDuplicate()
                            || !attempt.task.partition.isRequired()) {
                        continue;
                    }
                    if (isQueued(attempt)
                            || endsAfterRevocation(attempt, meanMicros)
                            || isStraggling(attempt, meanMicros)) {
                        urgentAttempts.add(attempt);

                    } else if (isHedged) {
                        hedgedAttempts.add(attempt);
                    }
                }
            }
        }
        nextScanMicros = nowMicros + intervalMicros;
        urgentAttempts.forEach(this::duplicateAttempt);
        // The latest attempts have the longest exposure ahead of them.
        hedgedAttempts.reversed().forEach(this::duplicateAttempt);
    }

    /** A rebuild of lost inputs is worth its cost only for an attempt that is far overdue. */
    private void markHangingAttempts(StageRun stage) {
        double minMicros = FIRST_TASK_HANGING_MICROS + HANGING_FACTOR * stage.results.maxTaskMicros;
        for (Attempt attempt : stage.attempts) {
            long elapsedMicros = outbox.getNowMicros() - attempt.progressMicros;
            boolean isLong =
                    attempt.hasStarted && !attempt.isBlocked && elapsedMicros > MIN_OVERDUE_MICROS;
            boolean isStraggler =
                    isLong && isStraggling(attempt, stage.results.getMeanTaskMicros());
            attempt.isOverdue =
                    isStraggler
                            || (isLong
                                    && stage.results.count == 0
                                    && elapsedMicros > FIRST_TASK_OVERDUE_MICROS);
            if (isStraggler && elapsedMicros > minMicros) {
                attempts.markHanging(attempt);
            }
        }
    }

    private void duplicateAttempt(Attempt attempt) {
        WorkerState worker = findIdleWorker(attempt);
        if (worker == null) {
            return;
        }
        attempts.duplicateAttempt(attempt, worker);
        if (isQueued(attempt)) {
            attempts.cancelAttempt(attempt);
        }
    }

    /** A sink's attempt that has left its slot to upload is still load, so it is not a queue. */
    private boolean isQueued(Attempt attempt) {
        if (!attempt.hasStarted
                && outbox.getNowMicros() - attempt.progressMicros > MIN_OVERDUE_MICROS
                && attempt.worker.isObstructed(attempt.task)) {
            return true;
        }
        return !attempt.hasStarted
                && attempt.worker.load > attempt.worker.slotCount
                && (attempt.isPartial() || !attempt.task.stage.usesStore())
                && !attempt.task.stage.localityDelay.isActive(outbox.getNowMicros());
    }

    private boolean endsAfterRevocation(Attempt attempt, double meanMicros) {
        long nowMicros = outbox.getNowMicros();
        double endMicros =
                attempt.forecast.isKnown() || attempt.isPartial()
                        ? (double)
                                (nowMicros
                                        + SlotForecast.estimateRemainingMicros(attempt, nowMicros))
                        : (attempt.hasStarted ? attempt.progressMicros : nowMicros)
                                + 1.5 * meanMicros;
        return attempt.worker.isDraining
                && attempt.pieceIntervalMicros == 0
                && endMicros > attempt.worker.revocationMicros;
    }

    private boolean isStraggling(Attempt attempt, double meanMicros) {
        StageRun stage = attempt.task.stage;
        // Time spent waiting for a saturated store says nothing about the worker, and a duplicate
        // would add to that load.
        boolean isTail =
                stage.usesStore()
                        ? stage.attempts.size() * 20 <= stage.results.count + 20
                        : stage.attempts.size() <= 4 * stage.results.count;
        double expectedMicros = Math.max(meanMicros, (double) attempt.task.partition.computeMicros);
        long sinceMicros = attempt.progressMicros;
        if (attempt.isPartial() || splitter.isWorthDividing(attempt)) {
            // A split relieves a slow attempt, so only one without progress is duplicated.
            sinceMicros = Math.max(sinceMicros, attempt.forecast.itemStartMicros);
            if (attempt.forecast.isKnown()
                    && outbox.getNowMicros()
                            > Math.max(attempt.forecast.reportMicros, attempt.progressMicros)
                                    + MAX_SILENCE_MICROS) {
                return true;
            }
        }
        long elapsedMicros = outbox.getNowMicros() - sinceMicros;
        if (stage.results.count == 0) {
            return elapsedMicros > FIRST_TASK_HANGING_MICROS
                    && stage.attempts.stream()
                            .allMatch(
                                    other ->
                                            other == attempt
                                                    || other.isAwaitingPieces
                                                    || !other.hasStarted);
        }
        return elapsedMicros
                > MIN_STRAGGLER_MICROS
                        + (isTail
                                ? STRAGGLER_FACTOR * expectedMicros
                                : HANGING_FACTOR * stage.results.maxTaskMicros);
    }

    private boolean hasIdleSlot() {
        NavigableSet<WorkerState> workers = fleet.getWorkersByLoad();
        return !workers.isEmpty() && workers.first().load < workers.first().slotCount;
    }

    private @Nullable WorkerState findIdleWorker(Attempt attempt) {
        for (WorkerState worker : fleet.getWorkersByLoad()) {
            if (worker.load >= worker.slotCount) {
                return null;
            }
            if (!worker.isObstructed(attempt.task)
                    && failures.acceptsJob(worker, attempt.task.stage.job)
                    && failures.acceptsDuplicate(worker, attempt)
                    && verifier.acceptsWorker(worker, attempt.task)) {
                return worker;
            }
        }
        return null;
    }
}
