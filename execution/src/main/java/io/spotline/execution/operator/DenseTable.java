package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A table with distinct long keys in a narrow range, such as the ids of a filtered dimension. A
 * bitmap has the keys, and a key's rank in it is the index of its value. Unlike a hash table, it is
 * read in sequence by ascending keys, and it rejects most absent keys within the cache.
 */
final class DenseTable<V> implements BroadcastTable<V> {
    // The bitmap and its ranks then take no more memory than a hash table.
    private static final int MAX_RANGE_PER_KEY = 128;

    private final long minKey;
    // For each 64 keys from minKey: their bits, and the number of smaller keys.
    private final long[] bitsAndRanks;
    private final Object[] values;

    private DenseTable(long minKey, long[] bitsAndRanks, Object[] values) {
        this.minKey = minKey;
        this.bitsAndRanks = bitsAndRanks;
        this.values = values;
    }

    /** Collects rows with any long keys. */
    static final class Builder<V> {
        private long[] keys = new long[16];
        private @Nullable Object[] values = new Object[16];
        private int rowCount;

        void addRow(long key, V value) {
            if (rowCount == keys.length) {
                keys = Arrays.copyOf(keys, rowCount + rowCount / 2);
                values = Arrays.copyOf(values, keys.length);
            }
            keys[rowCount] = key;
            values[rowCount++] = value;
        }

        /** Passes on the rows in their order, and releases each one's memory. */
        @SuppressWarnings({"unchecked", "NullAway"}) // Only drained values are null.
        void drainRows(ObjLongConsumer<V> consumer) {
            for (int index = 0; index < rowCount; index++) {
                V value = (V) values[index];
                values[index] = null;
                consumer.accept(value, keys[index]);
            }
            rowCount = 0;
        }

        /** Returns null if there is no row, if a key repeats, or if the range is too wide. */
        @SuppressWarnings("NullAway") // Only drained values are null.
        @Nullable DenseTable<V> tryBuildTable() {
            long minKey = Long.MAX_VALUE;
            long maxKey = Long.MIN_VALUE;
            for (int index = 0; index < rowCount; index++) {
                minKey = Math.min(minKey, keys[index]);
                maxKey = Math.max(maxKey, keys[index]);
            }
            long maxRange = Math.min((long) MAX_RANGE_PER_KEY * rowCount, 1L << Integer.SIZE);
            if (Long.compareUnsigned(maxKey - minKey, maxRange) >= 0) {
                return null;
            }
            long[] words = new long[findWord(maxKey - minKey) + 2];
            for (int index = 0; index < rowCount; index++) {
                long distance = keys[index] - minKey;
                words[findWord(distance)] |= 1L << distance;
            }
            int keyCount = 0;
            for (int index = 0; index < words.length; index += 2) {
                words[index + 1] = keyCount;
                keyCount += Long.bitCount(words[index]);
            }
            if (keyCount < rowCount) {
                return null;
            }
            DenseTable<V> table = new DenseTable<>(minKey, words, new Object[rowCount]);
            for (int index = 0; index < rowCount; index++) {
                table.values[table.findRank(keys[index] - minKey)] = values[index];
            }
            return table;
        }
    }

    @Override
    public List<V> findValues(EntryBuilder key) {
        V value = findFirstValue(key);
        return value == null ? List.of() : List.of(value);
    }

    @Override
    @SuppressWarnings("unchecked")
    public @Nullable V findFirstValue(EntryBuilder key) {
        long distance = key.getKeyWord() - minKey;
        boolean isPresent =
                distance >>> 6 < bitsAndRanks.length / 2
                        && (bitsAndRanks[findWord(distance)] >>> distance & 1) != 0;
        return isPresent ? (V) values[findRank(distance)] : null;
    }

    private int findRank(long distance) {
        int index = findWord(distance);
        long smallerKeys = bitsAndRanks[index] & ((1L << distance) - 1);
        return (int) bitsAndRanks[index + 1] + Long.bitCount(smallerKeys);
    }

    private static int findWord(long distance) {
        return 2 * (int) (distance >>> 6);
    }
}
