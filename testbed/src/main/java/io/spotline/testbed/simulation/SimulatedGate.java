package io.spotline.testbed.simulation;

import io.spotline.execution.task.AdjustableRange;
import io.spotline.plan.Positions;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.PositionRange;
import java.util.Objects;

/** The range of one attempt. Its current item follows from the attempt's {@link Computation}. */
final class SimulatedGate implements AdjustableRange {
    final TaskItems items;

    private final SimulatedCluster cluster;
    private final SimulatedWorker worker;
    private final TaskAttempt attempt;
    private final long step;
    private long firstUnstoredPosition;
    private long endPosition;
    private int minItemIndex;
    private int endItemIndex;
    private double startClockSeconds = Double.POSITIVE_INFINITY;
    private Progress start = new Progress(0, -1, 1);
    private boolean isBoundaryRequested;
    private boolean isClosed;

    SimulatedGate(
            SimulatedCluster cluster,
            SimulatedWorker worker,
            TaskAttempt attempt,
            TaskItems items) {
        this.cluster = cluster;
        this.worker = worker;
        this.attempt = attempt;
        this.items = items;
        PositionRange range = Positions.getLeasedRange(attempt.spec);
        step = Positions.getStep(attempt.spec.getLayout());
        firstUnstoredPosition = range.getFirst();
        endPosition = range.getEnd();
        minItemIndex = items.countItemsBefore(firstUnstoredPosition);
        endItemIndex = items.countItemsBefore(endPosition);
    }

    /** Returns the positions that the attempt has yet to store or to finish. */
    PositionRange getOpenRange() {
        return Positions.createRange(firstUnstoredPosition, endPosition);
    }

    /** Returns the fraction of the task's work before the open range. */
    double computeFirstProgress() {
        return items.computeProgress(minItemIndex);
    }

    double computeEndProgress() {
        return items.computeProgress(endItemIndex);
    }

    /** Admits the first item after {@code delaySeconds} of the task clock. */
    void openRange(double delaySeconds) {
        if (minItemIndex < endItemIndex) {
            startClockSeconds = worker.machine.getTaskClockSeconds() + delaySeconds;
            start =
                    new Progress(
                            cluster.clock.getNowNanos() + (long) (delaySeconds * 1e9),
                            items.computePosition(minItemIndex),
                            1);
        }
    }

    void closeRange() {
        isClosed = true;
    }

    private boolean hasStarted() {
        return worker.machine.getTaskClockSeconds() >= startClockSeconds;
    }

    private int findCurrentItem() {
        int itemIndex = items.findItem(worker.tasks.computeProgress(attempt));
        return Math.max(minItemIndex, Math.min(itemIndex, endItemIndex - 1));
    }

    @Override
    public void requestBoundary() {
        if (isBoundaryRequested) {
            return;
        }
        isBoundaryRequested = true;
        long position =
                Positions.roundUpEnd(
                        items.computePosition(findCurrentItem()) + 1, step, Positions.END);
        int itemIndex = items.countItemsBefore(position);
        worker.machine.scheduleAtTaskClock(
                Objects.requireNonNull(attempt.computation)
                        .computeClockSeconds(items.computeProgress(itemIndex)),
                () -> {
                    isBoundaryRequested = false;
                    if (!isClosed && !attempt.isHanging && itemIndex < endItemIndex) {
                        long firstPosition = firstUnstoredPosition;
                        minItemIndex = itemIndex;
                        firstUnstoredPosition = items.computePosition(itemIndex) & -step;
                        worker.tasks.storePiece(
                                attempt,
                                Positions.createRange(firstPosition, firstUnstoredPosition));
                    }
                });
    }

    @Override
    public PositionRange lowerEnd(long requestedEnd) {
        long previousEnd = endPosition;
        if (!isClosed) {
            long minEnd =
                    Math.max(firstUnstoredPosition, items.computePosition(findCurrentItem())) + 1;
            endPosition = Positions.roundUpEnd(Math.max(requestedEnd, minEnd), step, previousEnd);
            endItemIndex = items.countItemsBefore(endPosition);
            if (!attempt.isHanging) {
                worker.tasks.endComputationAt(attempt, computeEndProgress());
            }
        }
        return Positions.createRange(endPosition, previousEnd);
    }

    @Override
    public long getEndPosition() {
        return endPosition;
    }

    /** A simulated record has one byte. */
    @Override
    public long getPositionCount() {
        return attempt.partition.stage.plan.getDivision() == DivisionKind.DIVISION_KIND_BY_OFFSET
                ? items.itemCount
                : 0;
    }

    @Override
    public Progress getStart() {
        return hasStarted() ? start : new Progress(0, -1, 1);
    }

    @Override
    public Progress getProgress() {
        return new Progress(
                cluster.clock.getNowNanos(),
                isClosed ? endPosition : items.computePosition(findCurrentItem()),
                1);
    }
}
