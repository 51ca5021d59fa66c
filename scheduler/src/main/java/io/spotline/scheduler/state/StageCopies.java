package io.spotline.scheduler.state;

/** How many workers should hold, and do hold, the partitions of one stage. */
public final class StageCopies {
    /** The number of workers without a notice that should hold each partition; 0 to only keep. */
    public int targetCount;

    /** The count that the policy chose while the stage was in the frontier; 0 before that. */
    public int chosenCount;

    /** The limit of {@link #chosenCount}, lowered while a small fleet has to hold the stage. */
    public int maxCount = Integer.MAX_VALUE;

    /** Whether the repair of one worker's partitions would take too long from a single source. */
    public boolean needsParallelRepair;

    /** The sum of the partitions' holder counts. */
    public int holderCount;

    /** Returns whether {@code copyCount} exceeds the previous target, so that copies are due. */
    public boolean changeTarget(int copyCount) {
        boolean isIncrease = copyCount > targetCount;
        targetCount = copyCount;
        return isIncrease;
    }

    /** Call when no rebuild can read the stage any more. */
    public void stopCopying() {
        targetCount = 0;
    }
}
