package io.spotline.execution.division;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.spotline.execution.task.AdjustableRange;
import io.spotline.execution.task.AdjustableRange.Progress;
import io.spotline.format.source.SequentialSplits;
import io.spotline.plan.Positions;
import io.spotline.protocol.message.AttemptProgress;
import io.spotline.protocol.message.AttemptSplit;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.ReleasedRange;
import io.spotline.protocol.message.SplitRequest;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.WorkerEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reports the progress of one attempt, and releases the end of its range when the leader asks for
 * that. Confined to the thread of its {@link Host}.
 */
public final class AttemptDivider {
    private static final long MIN_REPORT_INTERVAL_NANOS = 50_000_000;
    private static final long REPORT_INTERVAL_NANOS = 1_000_000_000;
    private static final long MAX_REPORT_INTERVAL_NANOS = 5_000_000_000L;

    /** Behind a key that takes long, the other keys are assumed to take this multiple together. */
    private static final int STALLED_KEY_FACTOR = 4;

    /** Each attempt repeats the work of a count, so a task with a slow count is not divided. */
    private static final double MAX_COUNT_AGE_FRACTION = 0.25;

    private static final long MIN_COUNT_TIMEOUT_NANOS = 500_000_000;

    /** Bounds the forecast of an attempt that has hardly run. */
    private static final double MIN_WORK_FRACTION = 0.01;

    private final Host host;
    private final TaskSpec spec;
    private final AdjustableRange gate;
    private final LongSupplier cpuWaitNanos;
    private final boolean isKeyed;
    private final boolean hasExtracts;
    private final long step;

    /** Uses a clock that stops while the attempt waits for a CPU. */
    private @Nullable RateEstimator rate;

    private long startNanos;
    private long initialWaitNanos;
    private boolean isStopped;
    private boolean isCounting;

    /** The end of the task's positions, or 0 until they have been counted. */
    private long positionCount;

    private long restartMicros;

    /** The worker that runs the attempt, real or simulated. */
    public interface Host {
        /** Returns the time on the clock of {@link Progress}. */
        long getNanos();

        void scheduleAction(Duration delay, Runnable action);

        void reportEvent(WorkerEvent.Builder event);

        /** Passes the task's number of positions to {@code listener}, or 0 if the count fails. */
        void countPositions(Duration timeout, LongConsumer listener);

        /** Passes {@code ranges} to {@code listener}: with their extracts, unless that fails. */
        void extractInputs(List<ReleasedRange> ranges, Consumer<List<ReleasedRange>> listener);
    }

    /**
     * The positions from the current item to the end, and the time that they need without waits for
     * a CPU.
     *
     * @param workFraction the part of the attempt's age in which it has not waited for a CPU
     */
    private record Remainder(
            long first,
            long end,
            int itemWidth,
            double nanos,
            double workFraction,
            long stallNanos) {
        long getPositionAt(double fraction) {
            return first + Math.round(fraction * (double) (end - first));
        }
    }

    /** {@code cpuWaitNanos} advances while the attempt is ready to run, but has no CPU. */
    public AttemptDivider(
            Host host,
            TaskSpec spec,
            Stage stage,
            AdjustableRange gate,
            LongSupplier cpuWaitNanos) {
        this.cpuWaitNanos = cpuWaitNanos;
        this.host = host;
        this.spec = spec;
        this.gate = gate;
        step = Positions.getStep(spec.getLayout());
        isKeyed = stage.getDivision() == DivisionKind.DIVISION_KIND_BY_KEY;
        hasExtracts = Positions.hasExtracts(stage);
        positionCount =
                isKeyed
                        ? Positions.computeKeyRange(spec.getInputs(0)).getEnd()
                        : spec.getPositionCount();
    }

    /** Call when the attempt has taken a slot. */
    public void startReports() {
        startNanos = host.getNanos();
        initialWaitNanos = cpuWaitNanos.getAsLong();
        host.scheduleAction(Duration.ofNanos(MIN_REPORT_INTERVAL_NANOS), this::reportPeriodically);
        if (spec.getPieceIntervalMicros() > 0) {
            scheduleBoundary();
        }
    }

    /** Call when the attempt has finished its own range, or has ended. */
    public void stopReports() {
        isStopped = true;
    }

    private void scheduleBoundary() {
        host.scheduleAction(
                Duration.ofNanos(1000 * spec.getPieceIntervalMicros()),
                () -> {
                    if (!isStopped) {
                        Remainder remainder = estimateRemainder();
                        // The attempt's result will store a short remainder soon enough.
                        if (remainder == null
                                || 3 * remainder.nanos
                                        > 1e3 * (double) spec.getPieceIntervalMicros()) {
                            gate.requestBoundary();
                        }
                        scheduleBoundary();
                    }
                });
    }

    private void reportPeriodically() {
        if (isStopped) {
            return;
        }
        Remainder remainder = estimateRemainder();
        long ageNanos = host.getNanos() - startNanos;
        double delayNanos = (double) Math.min(ageNanos, REPORT_INTERVAL_NANOS);
        if (remainder != null) {
            host.reportEvent(WorkerEvent.newBuilder().setProgress(describeProgress(remainder)));
            // The leader hears at once of an attempt that outlasts its estimate.
            delayNanos =
                    Math.min(
                            (double) ageNanos,
                            Math.max(REPORT_INTERVAL_NANOS, remainder.nanos / 4));
            delayNanos = Math.min(delayNanos, remainder.nanos + MIN_REPORT_INTERVAL_NANOS);
        }
        host.scheduleAction(
                Duration.ofNanos(
                        Math.clamp(
                                (long) delayNanos,
                                MIN_REPORT_INTERVAL_NANOS,
                                MAX_REPORT_INTERVAL_NANOS)),
                this::reportPeriodically);
    }

    /** Returns null before the first item, and while the positions have not been counted. */
    private @Nullable Remainder estimateRemainder() {
        long waitNanos = Math.max(0, cpuWaitNanos.getAsLong() - initialWaitNanos);
        double workFraction =
                Math.max(
                        MIN_WORK_FRACTION,
                        1 - (double) waitNanos / Math.max(1, host.getNanos() - startNanos));
        if (rate == null) {
            Progress start = gate.getStart();
            if (start.position() < 0) {
                return null;
            }
            // The wait before the first item is unknown, and assumed to be proportional.
            double startWaitNanos = (1 - workFraction) * Math.max(0, start.nanos() - startNanos);
            rate = new RateEstimator(subtractWait(start, (long) startWaitNanos));
            positionCount = Math.max(positionCount, gate.getPositionCount());
        }
        Progress now = subtractWait(gate.getProgress(), waitNanos);
        long end = Math.min(gate.getEndPosition(), positionCount);
        if (now.position() >= end && positionCount > 0) {
            return new Remainder(end, end, 1, 0, workFraction, 0);
        }
        double nanosPerPosition = rate.addSample(now);
        if (positionCount == 0) {
            return null;
        }
        double nanos =
                nanosPerPosition
                        * Math.max(0.5 * now.width(), end - now.position() - 0.5 * now.width());
        long stallNanos = rate.measureStallNanos(now);
        return new Remainder(
                now.position(),
                end,
                now.width(),
                isKeyed && stallNanos > 0
                        ? Math.min(nanos, STALLED_KEY_FACTOR * (double) stallNanos)
                        : nanos,
                workFraction,
                stallNanos);
    }

    private static Progress subtractWait(Progress progress, long waitNanos) {
        return new Progress(progress.nanos() - waitNanos, progress.position(), progress.width());
    }

    /** Later items are assumed to be as wide as the current one. */
    private long countLaterSteps(Remainder remainder) {
        long stepCount = Math.ceilDiv(remainder.end, step) - remainder.first / step;
        return Math.max(0, Math.ceilDiv(stepCount, remainder.itemWidth) - 1);
    }

    private AttemptProgress describeProgress(Remainder remainder) {
        return AttemptProgress.newBuilder()
                .setAttemptId(spec.getAttemptId())
                .setRemainingMicros(
                        NANOSECONDS.toMicros((long) (remainder.nanos / remainder.workFraction)))
                .setDivisibleCount(countLaterSteps(remainder))
                .setPositionCount(hasExtracts ? 0 : positionCount)
                .setRestartMicros(restartMicros)
                .setStalledMicros(NANOSECONDS.toMicros(remainder.stallNanos))
                .setCpuWaitFraction(1 - remainder.workFraction)
                .build();
    }

    /** Replies with one {@link AttemptSplit}, unless the attempt ends first. */
    public void splitRange(SplitRequest request) {
        Remainder remainder = isStopped ? null : estimateRemainder();
        if (remainder == null && positionCount == 0 && !isStopped && !isCounting && rate != null) {
            countPositions();
            return;
        }
        List<ReleasedRange> ranges = new ArrayList<>();
        if (remainder != null && countLaterSteps(remainder) > 0) {
            ranges = releaseRanges(remainder, request);
        }
        if ((hasExtracts || SequentialSplits.isSpooled(spec.getSplitsList()))
                && !ranges.isEmpty()) {
            // The leader must know the new end before a result that shows it.
            reportSplit(ranges, false);
            host.extractInputs(ranges, extracted -> reportSplit(extracted, true));
        } else {
            reportSplit(ranges, true);
        }
    }

    private void countPositions() {
        isCounting = true;
        long countStartNanos = host.getNanos();
        host.countPositions(
                Duration.ofNanos(
                        Math.max(
                                MIN_COUNT_TIMEOUT_NANOS,
                                (long)
                                        (MAX_COUNT_AGE_FRACTION
                                                * (double) (countStartNanos - startNanos)))),
                count -> {
                    isCounting = false;
                    positionCount = count;
                    restartMicros = NANOSECONDS.toMicros(host.getNanos() - countStartNanos);
                    reportSplit(List.of(), true);
                });
    }

    private List<ReleasedRange> releaseRanges(Remainder remainder, SplitRequest request) {
        // The current item of a stalled attempt is already more than its fraction.
        boolean isStalled =
                (double) remainder.stallNanos > request.getKeptFraction() * remainder.nanos;
        long requestedEnd = remainder.getPositionAt(isStalled ? 0 : request.getKeptFraction());
        PositionRange released =
                gate.lowerEnd(
                        Math.min(requestedEnd + step / 2, remainder.end - remainder.itemWidth)
                                & -step);
        List<ReleasedRange> ranges = new ArrayList<>();
        if (released.getFirst() == released.getEnd()) {
            return ranges;
        }
        long width = Math.max(1, remainder.end - released.getFirst());
        long stepCount = Math.ceilDiv(width, step);
        int partCount = Math.clamp(stepCount, 1, Math.max(1, request.getPartCount()));
        double partNanos =
                remainder.nanos
                        * (double) width
                        / partCount
                        / (double) (remainder.end - remainder.first);
        for (int index = 0; index < partCount; index++) {
            long end =
                    index + 1 < partCount
                            ? released.getFirst() + stepCount * (index + 1) / partCount * step
                            : released.getEnd();
            ranges.add(
                    ReleasedRange.newBuilder()
                            .setRange(
                                    Positions.createRange(
                                            released.getFirst()
                                                    + stepCount * index / partCount * step,
                                            end))
                            .setEstimatedMicros(NANOSECONDS.toMicros((long) partNanos))
                            .build());
        }
        return ranges;
    }

    private void reportSplit(List<ReleasedRange> ranges, boolean isFinal) {
        AttemptSplit.Builder split =
                AttemptSplit.newBuilder()
                        .setAttemptId(spec.getAttemptId())
                        .setKey(spec.getKey())
                        .addAllRanges(ranges)
                        .setExtractsPending(!isFinal);
        Remainder remainder = isStopped ? null : estimateRemainder();
        if (remainder != null) {
            split.setProgress(describeProgress(remainder));
        }
        host.reportEvent(WorkerEvent.newBuilder().setSplit(split));
    }
}
