package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryGroup;
import io.spotline.execution.task.PositionGate;
import io.spotline.plan.Positions;
import org.jspecify.annotations.Nullable;

/** A keyed operator in one task. It advances its inputs together, to each key of either. */
public abstract class KeyedStep {
    private final KeyedInput<?, ?> left;
    private final @Nullable KeyedInput<?, ?> right;
    private boolean hasLeftKey;
    private boolean hasRightKey;
    // The order of the left key relative to the right one; an exhausted input is last.
    private int comparison;

    KeyedStep(KeyedInput<?, ?> left, @Nullable KeyedInput<?, ?> right) {
        this.left = left;
        this.right = right;
    }

    /** Emits the results of the current key, which has values in at least one input. */
    abstract void emitResults(boolean isInLeft, boolean isInRight);

    /** Processes the remaining keys within the range of {@code gate}. */
    public final void processKeys(@Nullable PositionGate gate) {
        while (nextKey()) {
            if (gate == null
                    || gate.admitPosition(
                            Positions.computeKeyPosition(getKeyGroup().getPrefix()))) {
                processKey();
            } else if (gate.isPassed()) {
                return;
            }
        }
    }

    /** Runs no job code. After it has returned false, the next call advances all inputs. */
    final boolean nextKey() {
        if (right == null) {
            return left.nextKey();
        }
        if (comparison <= 0) {
            hasLeftKey = left.nextKey();
        }
        if (comparison >= 0) {
            hasRightKey = right.nextKey();
        }
        if (!hasLeftKey || !hasRightKey) {
            comparison = Boolean.compare(hasRightKey, hasLeftKey);
            return hasLeftKey || hasRightKey;
        }
        EntryGroup leftKey = left.getKeyGroup();
        EntryGroup rightKey = right.getKeyGroup();
        comparison =
                leftKey.getPrefix() != rightKey.getPrefix()
                        ? Long.compare(leftKey.getPrefix(), rightKey.getPrefix())
                        : leftKey.compareKeyBytes(rightKey);
        return true;
    }

    /** Returns a group whose first entry has the current key. */
    final EntryGroup getKeyGroup() {
        return right == null || comparison <= 0 ? left.getKeyGroup() : right.getKeyGroup();
    }

    final void processKey() {
        boolean isInLeft = comparison <= 0 && left.loadValues();
        boolean isInRight = right != null && comparison >= 0 && right.loadValues();
        if (isInLeft || isInRight) {
            emitResults(isInLeft, isInRight);
        }
    }
}
