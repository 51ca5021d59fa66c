package io.spotline.execution.task;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.TaskSpec;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Admits the items of a task whose positions are in one attempt's range. The task's thread calls
 * {@link #admitPosition} for each item, with ascending positions. Any other thread can lower the
 * range's end meanwhile, without waiting for the current item.
 */
public final class PositionGate implements AdjustableRange {
    private static final VarHandle POSITION;

    static {
        try {
            POSITION =
                    MethodHandles.lookup()
                            .findVarHandle(PositionGate.class, "position", long.class);
        } catch (ReflectiveOperationException e) {
            throw new ExceptionInInitializerError(e);
        }
    }

    private final long firstPosition;
    private final long step;

    /** Positions from this one take the lock. It is below {@link #endPosition} to signal. */
    private volatile long limit = Long.MIN_VALUE;

    @SuppressWarnings("UnusedVariable") // Accessed through POSITION.
    private long position = -1;

    /** Only for estimates, so other threads read it without synchronization. */
    private int itemWidth = 1;

    private volatile long positionCount;

    // Confined to the task's thread.
    private long admittedPosition = -1;
    private boolean isPassed;
    private LongConsumer boundaryListener = _ -> {};
    private Runnable stepListener = () -> {};
    private Consumer<Boolean> rangeListener = _ -> {};
    private final InputDigester inputDigester = new InputDigester();

    // Guarded by this.
    private long endPosition;
    private boolean isClosed;
    private boolean isBoundaryRequested;
    private Progress start = new Progress(0, -1, 1);

    public PositionGate(TaskSpec spec) {
        this(Positions.getLeasedRange(spec), Positions.getStep(spec.getLayout()));
    }

    public PositionGate(PositionRange range) {
        this(range, 1);
    }

    /** Boundaries and lowered ends are multiples of {@code step}, a power of two. */
    private PositionGate(PositionRange range, long step) {
        this.step = step;
        firstPosition = range.getFirst();
        endPosition = range.getEnd();
    }

    /** Returns whether the item at {@code nextPosition} belongs to this attempt. */
    public boolean admitPosition(long nextPosition) {
        if (nextPosition < firstPosition || isPassed) {
            return false;
        }
        // The store precedes the load of limit, and lowerEnd does the reverse. A full fence here
        // would cost more than a light function, so closeRange detects the remaining race.
        POSITION.setOpaque(this, nextPosition);
        if (nextPosition >= limit && !admitUnderLock(nextPosition)) {
            return false;
        }
        admittedPosition = nextPosition;
        return true;
    }

    /** Like {@link #admitPosition}, for an item that occupies {@code width} positions. */
    public boolean admitItem(long nextPosition, int width) {
        itemWidth = width;
        return admitPosition(nextPosition);
    }

    private boolean admitUnderLock(long nextPosition) {
        long stepStart = nextPosition & -step;
        boolean startsStep = admittedPosition >= 0 && stepStart > admittedPosition;
        boolean isBoundary;
        synchronized (this) {
            if (nextPosition >= endPosition) {
                isPassed = true;
                rangeListener.accept(false);
                isClosed = true;
                return false;
            }
            if (admittedPosition < 0) {
                start = new Progress(System.nanoTime(), nextPosition, itemWidth);
            }
            isBoundary = isBoundaryRequested && startsStep;
            isBoundaryRequested &= !isBoundary;
            limit =
                    step > 1 || isBoundaryRequested
                            ? Math.min(endPosition, stepStart + step)
                            : endPosition;
        }
        if (startsStep && step > 1) {
            stepListener.run();
        }
        if (isBoundary) {
            boundaryListener.accept(stepStart);
        }
        return true;
    }

    /**
     * Like {@link #admitPosition}, for consecutive positions from 0. Unless {@link #isPassed}, the
     * caller then adds the item to {@link #getInputDigester}.
     */
    public boolean admitOrdinal(long ordinal) {
        if (ordinal == firstPosition) {
            inputDigester.startRange();
            rangeListener.accept(true);
        }
        return admitPosition(ordinal);
    }

    /**
     * For ordinals: {@code listener} learns whether the task is inside the range, now and at each
     * change.
     */
    public void setRangeListener(Consumer<Boolean> listener) {
        rangeListener = listener;
        listener.accept(firstPosition == 0);
    }

    public void setPositionCount(long count) {
        positionCount = count;
    }

    @Override
    public long getPositionCount() {
        return positionCount;
    }

    public InputDigester getInputDigester() {
        return inputDigester;
    }

    /** Returns whether no later item will be admitted. */
    public boolean isPassed() {
        return isPassed;
    }

    /** {@code listener} runs on the task's thread, before the item at a requested boundary. */
    public void setBoundaryListener(LongConsumer listener) {
        boundaryListener = listener;
    }

    /**
     * Fixes the range after its last item, and returns its end; or -1 if an item beyond that end
     * was admitted while {@link #lowerEnd} ran.
     */
    public synchronized long closeRange() {
        isClosed = true;
        return admittedPosition < endPosition ? endPosition : -1;
    }

    @Override
    public synchronized void requestBoundary() {
        isBoundaryRequested = true;
        limit = Long.MIN_VALUE;
    }

    @Override
    public synchronized PositionRange lowerEnd(long requestedEnd) {
        long previousEnd = endPosition;
        if (!isClosed) {
            limit = Long.MIN_VALUE;
            VarHandle.fullFence();
            long minEnd = Math.max(firstPosition, (long) POSITION.getOpaque(this)) + 1;
            endPosition = Positions.roundUpEnd(Math.max(requestedEnd, minEnd), step, previousEnd);
        }
        return Positions.createRange(endPosition, previousEnd);
    }

    @Override
    public synchronized long getEndPosition() {
        return endPosition;
    }

    @Override
    public synchronized Progress getStart() {
        return start;
    }

    @Override
    public synchronized Progress getProgress() {
        return new Progress(
                System.nanoTime(),
                isClosed ? endPosition : (long) POSITION.getOpaque(this),
                itemWidth);
    }

    /** If the step exceeds 1, {@code listener} runs before the first item of each later step. */
    public void setStepListener(Runnable listener) {
        stepListener = listener;
    }
}
