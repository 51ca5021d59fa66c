package io.spotline.scheduler.model;

import org.jspecify.annotations.Nullable;

/** How many workers should hold, and do hold, the partitions of one stage. */
public final class StageCopies {
    /** The number of workers without a notice that should hold each partition; 0 to only keep. */
    public int targetCount;

    /** The count that the policy chose while the stage was in the frontier; 0 before that. */
    public int chosenCount;

    /** The number of parity shards that each file of a striped stage should have. */
    public int parityCount;

    /** Likewise, while the stage was in the frontier. */
    public int chosenParityCount;

    /** The time between the batches in which a running stage's files get their further parity. */
    public long parityIntervalMicros;

    /**
     * The limit of {@link #computeStoredFactor}, lowered while a small fleet has to hold the stage.
     */
    public int maxCount = Integer.MAX_VALUE;

    /** Whether the repair of one worker's partitions would take too long from a single source. */
    public boolean needsParallelRepair;

    /** The sum of the partitions' holder counts. */
    public int holderCount;

    /** Null unless the stage is striped. */
    public @Nullable StageGrid grid;

    /** The column count of the latest {@link #grid}, for reports. */
    public int stripeCount;

    /**
     * The fraction of the data stripes' cost that saved requests repay. At 1, any run sends them.
     */
    public double repaidStripeFraction;

    /** The time between the runs of one attempt; 0 if it writes one. */
    public long runIntervalMicros;

    public void setStripeCount(int stripeCount) {
        this.stripeCount = stripeCount;
    }

    /** Returns the number of workers without a notice that should hold each whole file. */
    int getHolderTarget(boolean lacksShards) {
        return grid == null ? targetCount : Math.min(lacksShards ? 2 : 1, targetCount);
    }

    /** Returns the bytes that workers should hold, as a multiple of the stage's size. */
    public double computeStoredFactor() {
        return grid == null
                ? Math.max(1, targetCount)
                : 1 + (double) grid.countTargetShards() / grid.columnCount;
    }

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
