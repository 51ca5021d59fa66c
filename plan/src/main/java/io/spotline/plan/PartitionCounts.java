package io.spotline.plan;

/** Chooses partition counts from data sizes alone, so that results do not depend on the fleet. */
public final class PartitionCounts {
    public static final int MAX_TASK_COUNT = 32_768;
    private static final int MIN_BUCKET_COUNT = 1024;
    private static final long MIN_TASK_BYTES = 512 << 10;
    private static final long SHUFFLE_BLOCK_BYTES = 32 << 10;

    private PartitionCounts() {}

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
