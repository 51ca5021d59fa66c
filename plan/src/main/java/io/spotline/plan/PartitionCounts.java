package io.spotline.plan;

/** Chooses partition counts from data sizes alone, so that results do not depend on the fleet. */
public final class PartitionCounts {
    public static final int MAX_TASK_COUNT = 32_768;
    private static final int MIN_BUCKET_COUNT = 1024;
    private static final long MIN_TASK_BYTES = 512 << 10;
    private static final long SHUFFLE_BLOCK_BYTES = 32 << 10;

    /** Other branches fill the slots, so a branch gets the tasks of an input this much smaller. */
    private static final int BRANCH_SIZE_DIVISOR = 16;

    private PartitionCounts() {}

    /** Like {@link #chooseTaskCount(long)}, with fewer tasks if {@code isInBranch}. */
    public static int chooseTaskCount(long inputBytes, boolean isInBranch) {
        return chooseTaskCount(isInBranch ? inputBytes / BRANCH_SIZE_DIVISOR : inputBytes);
    }

    /**
     * Returns the number of tasks for {@code inputBytes} of uncompressed input. The count grows
     * with the square root of the size, which keeps the block that one map task sends to one reduce
     * task near {@code SHUFFLE_BLOCK_BYTES}.
     */
    public static int chooseTaskCount(long inputBytes) {
        long byBlockSize = (long) Math.sqrt((double) inputBytes / SHUFFLE_BLOCK_BYTES);
        return Math.clamp(Math.min(inputBytes / MIN_TASK_BYTES, byBlockSize), 1, MAX_TASK_COUNT);
    }

    /**
     * Returns the number of buckets for a shuffle written by {@code taskCount} tasks. It bounds the
     * consumer's task count, so it leaves room for output that is larger than the input.
     */
    public static int chooseBucketCount(int taskCount) {
        return Math.clamp(4L * Integer.highestOneBit(taskCount), MIN_BUCKET_COUNT, MAX_TASK_COUNT);
    }
}
