package io.spotline.format.parquet.read;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One batch of one column's values, as {@link ValueConverter} represents them. Only the selected
 * rows have values.
 */
final class Vector {
    static final int CAPACITY = 1024;
    static final int NO_ENTRY = -1;

    final boolean hasObjects;
    final long[] numbers;
    final @Nullable Object[] objects;
    final boolean[] isNull = new boolean[CAPACITY];
    private final LongFunction<Object> boxNumber;
    // For objects with a dictionary, the entry of each row, or NO_ENTRY for one in objects.
    final int[] entryIndexes;
    @Nullable Vector dictionary;
    // For a dictionary, why some entries have no value. Only a row with such an entry fails.
    final Map<Integer, RuntimeException> failuresByEntry = new HashMap<>();
    // If false, isNull is stale.
    boolean hasNulls;

    /** Creates a vector of objects. */
    Vector() {
        this(true, value -> value, CAPACITY);
    }

    Vector(ValueConverter converter, int capacity) {
        this(converter.decodeObject() != null, converter.boxNumber(), capacity);
    }

    private Vector(boolean hasObjects, LongFunction<Object> boxNumber, int capacity) {
        this.hasObjects = hasObjects;
        this.boxNumber = boxNumber;
        numbers = new long[hasObjects ? 0 : capacity];
        objects = new Object[hasObjects ? capacity : 0];
        entryIndexes = new int[objects.length];
    }

    @Nullable Object getObject(int index) {
        if (hasNulls && isNull[index]) {
            return null;
        }
        if (!hasObjects) {
            return boxNumber.apply(numbers[index]);
        }
        return dictionary == null || entryIndexes[index] == NO_ENTRY
                ? objects[index]
                : dictionary.objects[entryIndexes[index]];
    }

    /** For a value that is not null. */
    long getLong(int index) {
        return hasObjects ? (Long) requireObject(index) : numbers[index];
    }

    /** For a value that is not null. */
    int getInt(int index) {
        return hasObjects ? (Integer) requireObject(index) : (int) numbers[index];
    }

    private Object requireObject(int index) {
        return Objects.requireNonNull(getObject(index));
    }
}
