package io.spotline.execution.division;

import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.HeapSizes;
import io.spotline.format.codec.RepeatedValues;

/**
 * Decides which records of a task cross the cut as copies. Copies of a value that many records
 * share would take quadratic time, so they end once the budget is exhausted.
 *
 * <p>Each decision depends only on the content of the records so far, which a piece preserves. It
 * is therefore the same in a head and in an undivided task.
 */
final class CopyBudget {
    // All sizes are those of HeapSizes.
    private static final long MAX_RECORD_BYTES = 64 << 20;
    private static final long MIN_LARGE_BYTES = 16 << 10;
    // A list is copied element by element, which costs far more per byte than an array or a string.
    private static final long MIN_LIST_BYTES = 1 << 10;
    private static final long FREE_STAGE_BYTES = 4L << 30;
    private static final int MAX_REPEAT_FACTOR = 3;
    private static final int UNHASHED_RECORD_COUNT = 15;

    private final RepeatedValues repeatedValues =
            new RepeatedValues(MIN_LARGE_BYTES, MIN_LIST_BYTES);

    private long freeBytes;
    private int remainingUnhashedCount;

    // Of the records of at least MIN_LIST_BYTES after the free ones.
    private long repeatedBytes;
    private long distinctBytes;

    /** The first {@code freeBytes} of records that count are copied even if they are all equal. */
    CopyBudget(long freeBytes) {
        this.freeBytes = freeBytes;
    }

    static CopyBudget createBudget(TaskContext task) {
        return new CopyBudget(
                FREE_STAGE_BYTES / Math.max(1, task.getTask().getLayout().getTaskCount()));
    }

    /** Returns whether every budget admits all records of {@code type}. */
    static boolean admitsType(Class<?> type) {
        int byteCount = HeapSizes.findFixedBytes(type);
        return byteCount != HeapSizes.VARIABLE_BYTES && byteCount < MIN_LIST_BYTES;
    }

    /**
     * Returns whether the task's next record, {@code record}, is copied.
     *
     * @param byteCount its {@link HeapSizes#extrapolateBytes}
     */
    boolean admitRecord(Object record, long byteCount) {
        return !isExhausted()
                && (byteCount < MIN_LIST_BYTES || admitLargeRecord(record, byteCount));
    }

    private boolean admitLargeRecord(Object record, long byteCount) {
        freeBytes -= byteCount;
        if (freeBytes < 0) {
            long repeatedByteCount = estimateRepeatedBytes(record, byteCount);
            repeatedBytes += repeatedByteCount;
            distinctBytes += byteCount - repeatedByteCount;
        }
        return byteCount <= MAX_RECORD_BYTES && !isExhausted();
    }

    /** Hashing costs as much as copying, so small records are only sampled while they differ. */
    private long estimateRepeatedBytes(Object record, long byteCount) {
        if (byteCount < MIN_LARGE_BYTES && remainingUnhashedCount > 0) {
            remainingUnhashedCount--;
            return 0;
        }
        long repeatedByteCount = repeatedValues.addValue(record);
        remainingUnhashedCount = repeatedByteCount == 0 ? UNHASHED_RECORD_COUNT : 0;
        return repeatedByteCount;
    }

    /** Returns whether no further record is copied. */
    boolean isExhausted() {
        return repeatedBytes > MAX_REPEAT_FACTOR * distinctBytes;
    }

    /** Call after {@link #admitRecord} has returned false. */
    String describeRefusal() {
        return isExhausted()
                ? "its records repeat large values, which an undivided task does not copy"
                : "a record takes over %d MiB of heap, which an undivided task does not copy"
                        .formatted(MAX_RECORD_BYTES >> 20);
    }
}
