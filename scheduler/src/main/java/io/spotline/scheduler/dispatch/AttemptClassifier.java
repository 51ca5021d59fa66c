package io.spotline.scheduler.dispatch;

import io.spotline.scheduler.estimate.CopyCostEstimator;
import io.spotline.scheduler.estimate.DivisionCost;
import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.StageResults;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;
import io.spotline.scheduler.model.WorkerState;

/**
 * Decides which attempts are slow or hanging. {@link AttemptSplitter}, {@link Speculator} and
 * {@link HangBreaker} act on the result.
 */
public final class AttemptClassifier {
    private static final double STRAGGLER_FACTOR = 2.5;
    private static final long MIN_STRAGGLER_MICROS = 500_000;

    /** An attempt that is inactive for this multiple of the stage's longest task is hanging. */
    private static final double HANGING_FACTOR = 4;

    private static final long MIN_HANGING_MICROS = 30_000_000;

    /** The same bound in a stage without a finished task. */
    private static final long FIRST_TASK_HANGING_MICROS = 120_000_000;

    /** The same for an attempt that is inactive since it opened its input: three reports. */
    private static final long FIRST_READ_TIMEOUT_MICROS = 15_000_000;

    /** An attempt's start counts as activity, which its first report after up to 5 s contains. */
    private static final long FIRST_ACTIVITY_REPORT_MICROS = 7_000_000;

    /** Each cancellation multiplies a task's timeout by this, so one that is only slow finishes. */
    private static final double HANGING_BACKOFF_FACTOR = 4;

    /** Retries stop waiting for the slot of a straggler after this time. */
    private static final long MIN_OVERDUE_MICROS = 10_000_000;

    /** The same bound for any attempt in a stage without a finished task. */
    private static final long FIRST_TASK_OVERDUE_MICROS = 30_000_000;

    /** Longer than the interval between the progress reports of an attempt. */
    private static final long MAX_SILENCE_MICROS = 8_000_000;

    private static final double MAX_STARVED_WORK_FRACTION = 0.5;

    /** The second attempt of a starved one must be expected to end this much earlier. */
    private static final long MIN_GAIN_MICROS = 200_000;

    /** A task is divided only if moving it would take less than this fraction of its time. */
    private static final double MAX_MOVED_FRACTION = 0.5;

    /**
     * The class of an attempt that is not blocked, or that uploads, in ascending order of severity.
     */
    enum Status {
        /** On time, or slow in a way that a split relieves. */
        NORMAL,
        /** Waits for a slot of its worker, and would start earlier on an idle one. */
        QUEUED,
        /** Waits for a CPU so much that another worker could repeat its range before it ends. */
        STARVED,
        /** Takes much longer than the other tasks of its stage. */
        STRAGGLING,
        /** Has neither consumed nor emitted a record for much longer than a task takes. */
        HANGING
    }

    private final Fleet fleet;
    private final Attempts attempts;
    private final CopyCostEstimator copyCosts;
    private final Outbox outbox;

    public AttemptClassifier(
            Fleet fleet, Attempts attempts, CopyCostEstimator copyCosts, Outbox outbox) {
        this.fleet = fleet;
        this.attempts = attempts;
        this.copyCosts = copyCosts;
        this.outbox = outbox;
    }

    Status classifyAttempt(Attempt attempt) {
        if (attempt.isUploading()) {
            return attempt.worker.hasStoreQuarantine || attempts.isUploadOverdue(attempt)
                    ? Status.STRAGGLING
                    : Status.NORMAL;
        }
        if (!attempt.hasStarted && attempt.task.awaitsScan()) {
            return Status.NORMAL;
        }
        if (isQueued(attempt)) {
            return Status.QUEUED;
        }
        if (isHanging(attempt)) {
            return Status.HANGING;
        }
        if (isStraggling(attempt)) {
            return Status.STRAGGLING;
        }
        return isStarved(attempt) ? Status.STARVED : Status.NORMAL;
    }

    /** A task that is not worth dividing is mostly traffic, to which a duplicate would add. */
    private boolean isStarved(Attempt attempt) {
        double workFraction = attempt.forecast.workFraction;
        if (workFraction > MAX_STARVED_WORK_FRACTION
                || attempt.forecast.requestMicros != 0
                || attempt.isAwaitingPieces
                || attempt.task.stage.usesStore()
                || attempt.task.stage.hasCommand()
                || !isWorthDividing(attempt)) {
            return false;
        }
        long nowMicros = outbox.getNowMicros();
        long remainingMicros = SlotForecast.estimateRemainingMicros(attempt, nowMicros);
        long slotMicros = attempt.getSlotMicros(nowMicros);
        double repetitionMicros =
                estimateFetchMicros(attempt)
                        + workFraction * (double) (slotMicros + remainingMicros);
        // A short wait predicts little of a long remainder.
        return Math.min(remainingMicros, 2 * slotMicros) > MIN_GAIN_MICROS + repetitionMicros;
    }

    public boolean isNormal(Attempt attempt) {
        return classifyAttempt(attempt) == Status.NORMAL;
    }

    /** Returns whether a split is expected to relieve {@code attempt}, which has reported. */
    public boolean isWorthDividing(Attempt attempt) {
        return attempt.forecast.divisibleCount > 0
                && !ShortTaskRule.postponesSplit(
                        attempt, fleet.getWorkerCount(), outbox.getNowMicros())
                && isWorthDividing(attempt.task, (double) attempt.task.estimateMicros());
    }

    boolean isWorthDividing(Task task, double taskMicros) {
        return DivisionCost.estimateCost(task, copyCosts.estimateCost()).movedSeconds()
                < MAX_MOVED_FRACTION * taskMicros / 1e6;
    }

    /** Returns the time that a duplicate of {@code attempt} would need for its input. */
    long estimateFetchMicros(Attempt attempt) {
        return attempt.extracts.isEmpty()
                ? (long)
                        (1e6
                                * DivisionCost.estimateSendSeconds(
                                        attempt.task, copyCosts.estimateCost()))
                : 0;
    }

    /** Updates {@link Attempt#isOverdue} and {@link Attempt#isHanging} in {@code stage}. */
    void markOverdueAttempts(StageRun stage) {
        // A rebuild of lost inputs is worth its cost only for an attempt that is far overdue.
        double rebuildMicros =
                FIRST_TASK_HANGING_MICROS + HANGING_FACTOR * stage.results.maxTaskMicros;
        for (Attempt attempt : stage.attempts) {
            long elapsedMicros = outbox.getNowMicros() - attempt.progressMicros;
            boolean isLong =
                    attempt.hasStarted && !attempt.isBlocked && elapsedMicros > MIN_OVERDUE_MICROS;
            boolean isStraggler = isLong && isStraggling(attempt);
            attempt.isOverdue =
                    isStraggler
                            || (isLong
                                    && stage.results.count == 0
                                    && elapsedMicros > FIRST_TASK_OVERDUE_MICROS);
            if (isStraggler
                    && attempt.measureInactiveMicros(outbox.getNowMicros()) > rebuildMicros) {
                attempts.markHanging(attempt);
            }
        }
    }

    /** A whole task that uses the store stays, because it may have prefetched its input. */
    private boolean isQueued(Attempt attempt) {
        if (attempt.hasStarted) {
            return false;
        }
        long nowMicros = outbox.getNowMicros();
        return (nowMicros - attempt.progressMicros > MIN_OVERDUE_MICROS
                        && attempt.worker.isBlockedByOverdueAttempt(attempt.task))
                || ((attempt.worker.load > attempt.worker.slotCount
                                || (attempt.task.stage.demand.isHeavy()
                                        && attempt.worker.heavyLoad.isOvercommitted()))
                        && (attempt.isPartial() || !attempt.task.stage.usesStore())
                        && !(attempt.isQueuedWithStripes() && canVacateSlot(attempt.worker))
                        && !attempt.task.stage.localityDelay.isActive(nowMicros));
    }

    /** Returns whether a slot of {@code worker} is about to be free, or a split can make it so. */
    private boolean canVacateSlot(WorkerState worker) {
        long nowMicros = outbox.getNowMicros();
        return worker.attemptsById.values().stream()
                        .allMatch(
                                attempt ->
                                        !attempt.hasStarted
                                                && nowMicros - worker.lastReportMicros
                                                        < MIN_STRAGGLER_MICROS)
                || worker.attemptsById.values().stream()
                        .anyMatch(
                                attempt ->
                                        attempt.hasStarted
                                                && !attempt.isAwaitingPieces
                                                && attempt.task.stage.isDivisible()
                                                && (attempt.forecast.isKnown()
                                                        ? isWorthDividing(attempt)
                                                                || Math.abs(
                                                                                attempt.forecast
                                                                                                .endMicros
                                                                                        - nowMicros)
                                                                        < MIN_STRAGGLER_MICROS
                                                        : nowMicros - attempt.progressMicros
                                                                < MIN_STRAGGLER_MICROS)
                                                && !isStraggling(attempt));
    }

    /** Without a finished task in its stage, nothing tells a hanging attempt from a long one. */
    private boolean isHanging(Attempt attempt) {
        StageResults results = attempt.task.stage.results;
        return results.count > 0
                && isInactive(
                        attempt,
                        Math.max(MIN_HANGING_MICROS, HANGING_FACTOR * results.maxTaskMicros));
    }

    /**
     * Also true for an inactive range before its stage's first result, because the ranges of one
     * task can occupy every slot.
     */
    boolean isCancellable(Attempt attempt) {
        return isHanging(attempt)
                || (attempt.isPartial()
                        && attempt.task.stage.results.count == 0
                        && isInactive(attempt, FIRST_TASK_HANGING_MICROS));
    }

    private boolean isInactive(Attempt attempt, double baseTimeoutMicros) {
        return attempt.hasStarted
                && attempt.worker.reachesStore
                && attempt.measureInactiveMicros(outbox.getNowMicros())
                        > baseTimeoutMicros
                                * Math.pow(
                                        HANGING_BACKOFF_FACTOR, attempt.task.hangCancellationCount);
    }

    /** A read on a blocked mount neither returns nor fails. Requests to S3 have timeouts. */
    private boolean isBlockedAtFirstRead(Attempt attempt) {
        StageRun stage = attempt.task.stage;
        String glob = stage.plan.getSource().getGlob();
        return !glob.isEmpty()
                && !glob.startsWith("s3:")
                && !stage.hasCommand()
                && attempt.hasHeldSlot()
                && attempt.activityMicros - attempt.startMicros < FIRST_ACTIVITY_REPORT_MICROS
                && attempt.measureInactiveMicros(outbox.getNowMicros()) > FIRST_READ_TIMEOUT_MICROS;
    }

    private boolean isStraggling(Attempt attempt) {
        StageRun stage = attempt.task.stage;
        if ((attempt.worker.hasStoreQuarantine && stage.usesStore())
                || (attempt.worker.hasFailedProbe && !attempt.hasStarted)) {
            return true;
        }
        long sinceMicros = attempt.progressMicros;
        if (attempt.isPartial() || isWorthDividing(attempt)) {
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
            // Another task would either give a result, or show that the job's code is that slow.
            if (isBlockedAtFirstRead(attempt)
                    && stage.attempts.stream().allMatch(other -> other.task == attempt.task)) {
                return true;
            }
            // A duplicate of a reader that makes progress would read its input a second time.
            long waitMicros =
                    stage.sourceBytes > 0
                            ? attempt.measureInactiveMicros(outbox.getNowMicros())
                            : elapsedMicros;
            return Math.min(waitMicros, elapsedMicros) > FIRST_TASK_HANGING_MICROS
                    && stage.attempts.stream()
                            .allMatch(
                                    other ->
                                            other == attempt
                                                    || other.isAwaitingPieces
                                                    || !other.hasStarted);
        }
        boolean isTail =
                stage.usesStore()
                        ? stage.attempts.size() * 20 <= stage.results.count + 20
                        : stage.attempts.size() <= 4 * stage.results.count;
        double expectedMicros =
                Math.max(
                        stage.results.getMeanTaskMicros(),
                        (double) attempt.task.partition.computeMicros);
        double timeoutMicros =
                MIN_STRAGGLER_MICROS
                        + (isTail
                                ? STRAGGLER_FACTOR * expectedMicros
                                : HANGING_FACTOR * stage.results.maxTaskMicros);
        // Time spent waiting for a saturated store says nothing about the worker, and a duplicate
        // would add to that load. Requests that share a cap end at about the same time.
        if (attempt.isLimitedByStore()
                && outbox.getNowMicros() - stage.progress.lastResultMicros
                        <= Math.max(timeoutMicros, isTail ? 0 : (double) MIN_HANGING_MICROS)) {
            return false;
        }
        return elapsedMicros > timeoutMicros
                && (attempt.range.getFirst() > 0
                        || elapsedMicros
                                > timeoutMicros
                                        + attempt.task.estimateVerificationMicros(timeoutMicros));
    }
}
