package io.spotline.execution.operator;

/** Advances two keyed inputs together, to each key that occurs in either. */
final class KeyMerger {
    private final KeyedInput<?, ?> left;
    private final KeyedInput<?, ?> right;
    private boolean hasLeftGroup;
    private boolean hasRightGroup;
    private long leftPrefix;
    private long rightPrefix;
    // The order of the left key relative to the right one; an exhausted input is last.
    private int comparison;

    KeyMerger(KeyedInput<?, ?> left, KeyedInput<?, ?> right) {
        this.left = left;
        this.right = right;
    }

    boolean nextKey() {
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

    boolean isInLeft() {
        return comparison <= 0;
    }

    boolean isInRight() {
        return comparison >= 0;
    }
}
