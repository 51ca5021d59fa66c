package io.spotline.execution.operator;

import io.spotline.execution.task.PositionGate;
import io.spotline.protocol.Positions;
import org.jspecify.annotations.Nullable;

/** Advances two keyed inputs together, to each key that occurs in either. */
final class KeyMerger {
    private final KeyedInput<?, ?> left;
    private final KeyedInput<?, ?> right;
    private final @Nullable PositionGate gate;
    private boolean hasLeftGroup;
    private boolean hasRightGroup;
    private long leftPrefix;
    private long rightPrefix;
    // The order of the left key relative to the right one; an exhausted input is last.
    private int comparison;

    KeyMerger(KeyedInput<?, ?> left, KeyedInput<?, ?> right, @Nullable PositionGate gate) {
        this.gate = gate;
        this.left = left;
        this.right = right;
    }

    /** Moves to the next key within the range of the gate. */
    boolean nextKey() {
        while (advanceInputs()) {
            if (gate == null
                    || gate.admitPosition(
                            Positions.computeKeyPosition(isInLeft() ? leftPrefix : rightPrefix))) {
                return true;
            }
            if (gate.isPassed()) {
                break;
            }
        }
        return false;
    }

    private boolean advanceInputs() {
        if (isInLeft()) {
            hasLeftGroup = left.nextKey();
            leftPrefix = hasLeftGroup ? left.getGroup().readPrefix() : 0;
        }
        if (isInRight()) {
            hasRightGroup = right.nextKey();
            rightPrefix = hasRightGroup ? right.getGroup().readPrefix() : 0;
        }
        if (!hasLeftGroup || !hasRightGroup) {
            comparison = hasLeftGroup ? -1 : 1;
            return hasLeftGroup || hasRightGroup;
        }
        comparison =
                leftPrefix != rightPrefix
                        ? Long.compare(leftPrefix, rightPrefix)
                        : left.getGroup().compareKeyBytes(right.getGroup());
        return true;
    }

    boolean isRightExhausted() {
        return !hasRightGroup;
    }

    boolean isInLeft() {
        return comparison <= 0;
    }

    boolean isInRight() {
        return comparison >= 0;
    }
}
