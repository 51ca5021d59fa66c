package io.spotline.execution.task;

import io.spotline.protocol.message.PositionRange;

/** The positions of a running attempt, as other threads see and change them. */
public interface AdjustableRange {
    /** The position of the current item at {@code nanos}, and the number that it occupies. */
    record Progress(long nanos, long position, int width) {}

    /** Makes the attempt finish a piece before its next position. */
    void requestBoundary();

    /**
     * Ends the range at {@code requestedEnd}, or just after the current item if that is later.
     * Returns the positions that the attempt no longer covers, which may be none.
     */
    PositionRange lowerEnd(long requestedEnd);

    long getEndPosition();

    /** Returns the end of the task's offsets once the attempt has started, and otherwise 0. */
    long getPositionCount();

    /** Returns the first item's progress; its position is -1 until there is one. */
    Progress getStart();

    /** Returns the current item's progress, or the range's end once that is reached. */
    Progress getProgress();
}
