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
    private static final double HANGING_FACTOR = 4;

    /** The same bound in a stage without a finished task. */
    private static final long FIRST_TASK_HANGING_MICROS = 120_000_000;

    /** Above this many expected silent losses per task time, idle slots duplicate the tail. */
    private static final double HEDGING_LOSS_COUNT = 0.15;

    /** For this long after its start, a worker runs code that is not yet compiled. */
    private static final long WARM_UP_MICROS = 8_000_000;

    /** Longer tasks hardly notice the warm-up. */
    private static final long MAX_WARM_UP_TASK_MICROS = 2_000_000;

    private static final int SCANS_PER_TASK_TIME = 32;
    private static final long MAX_SCAN_INTERVAL_MICROS = 500_000;

    /** The states of a worker that joins during a job, from slowest to fastest. */
    private enum WarmUpState {
        LOADING,
        COMPILING,
        WARM
    }

    private final Fleet fleet;
    private final Attempts attempts;
    private final Outbox outbox;
    private long nextScanMicros;

    private final FailureHandler failures;
    private final DeterminismVerifier verifier;

    public Speculator(
            Fleet fleet,
            Attempts attempts,
            FailureHandler failures,
            DeterminismVerifier verifier,
            Outbox outbox) {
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
        List<Attempt> coldAttempts = new ArrayList<>();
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
                if (stage.inputEdges.blocksAllTasks()) {
                    continue;
                }
                boolean isHedged =
                        job.policy != PolicyKind.LINEAGE
                                && !stage.usesStore()
                                && unannouncedRate * fleet.getWorkerCount() * meanMicros / 1e6
                                        > HEDGING_LOSS_COUNT;
                for (Attempt attempt : stage.attempts) {
                    if (attempt.isBlocked
                            || attempt.task.attempts.size() > 1
                            || !attempt.task.partition.isRequired()) {
                        continue;
                    }
                    if (isQueued(attempt)
                            || endsAfterRevocation(attempt, meanMicros)
                            || isStraggling(attempt, meanMicros)) {
                        urgentAttempts.add(attempt);
                    } else if (getWarmUpState(attempt.worker, stage) != WarmUpState.WARM) {
                        coldAttempts.add(attempt);
                    } else if (isHedged) {
                        hedgedAttempts.add(attempt);
                    }
                }
            }
        }
        nextScanMicros = nowMicros + intervalMicros;
        urgentAttempts.forEach(attempt -> duplicateAttempt(attempt, false));
        coldAttempts.forEach(attempt -> duplicateAttempt(attempt, true));
        // The latest attempts have the longest exposure ahead of them.
        hedgedAttempts.reversed().forEach(attempt -> duplicateAttempt(attempt, false));
    }

    private void duplicateAttempt(Attempt attempt, boolean needsWarmerWorker) {
        StageRun stage = attempt.task.stage;
        WorkerState worker = findIdleWorker(attempt);
        if (worker == null
                || (needsWarmerWorker
                        && getWarmUpState(worker, stage)
                                        .compareTo(getWarmUpState(attempt.worker, stage))
                                <= 0)) {
            return;
        }
        attempts.leaseTask(attempt.task, worker);
        if (isQueued(attempt)) {
            attempts.cancelAttempt(attempt);
        }
    }

    /** A sink's attempt that has left its slot to upload is still load, so it is not a queue. */
    private boolean isQueued(Attempt attempt) {
        return !attempt.hasStarted
                && attempt.worker.load > attempt.worker.slotCount
                && !attempt.task.stage.usesStore()
                && !attempt.task.stage.localityDelay.isActive(outbox.getNowMicros());
    }

    private WarmUpState getWarmUpState(WorkerState worker, StageRun stage) {
        if (stage.results.getMeanTaskMicros() > MAX_WARM_UP_TASK_MICROS
                || worker.startMicros <= stage.job.submittedMicros
                || outbox.getNowMicros() >= worker.startMicros + WARM_UP_MICROS) {
            return WarmUpState.WARM;
        }
        return worker.hasFinishedTask ? WarmUpState.COMPILING : WarmUpState.LOADING;
    }

    private boolean endsAfterRevocation(Attempt attempt, double meanMicros) {
        long startMicros = attempt.hasStarted ? attempt.progressMicros : outbox.getNowMicros();
        return attempt.worker.isDraining
                && startMicros + 1.5 * meanMicros > attempt.worker.revocationMicros;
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
        long elapsedMicros = outbox.getNowMicros() - attempt.progressMicros;
        if (stage.results.count == 0) {
            return stage.attempts.size() == 1 && elapsedMicros > FIRST_TASK_HANGING_MICROS;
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
            if (worker != attempt.worker
                    && failures.acceptsJob(worker, attempt.task.stage.job)
                    && failures.acceptsRetry(worker, attempt.task)
                    && verifier.acceptsWorker(worker, attempt.task)
                    && getWarmUpState(worker, attempt.task.stage) != WarmUpState.LOADING) {
                return worker;
            }
        }
        return null;
    }
}
