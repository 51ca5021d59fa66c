package io.spotline.execution.shuffle;

import io.spotline.format.codec.Bytes;
import java.util.Arrays;
import java.util.List;

/**
 * Assigns the sort keys of one map task to buckets. A key that equals boundaries fits in any bucket
 * that they delimit; choosing it by the map task's index spreads a frequent key over several reduce
 * tasks and keeps the sort stable.
 */
public final class RangeBoundaries {
    private final boolean hasLongKey;
    private final long[] prefixes;
    private final byte[][] keys;
    private final int[] bucketsOfEqualKeys;

    /**
     * Selects {@code bucketCount - 1} boundaries.
     *
     * @param quantiles order encodings of equally spaced keys, ascending
     * @param taskFraction the map task's index divided by the number of map tasks
     */
    public RangeBoundaries(
            EntryLayout layout, List<byte[]> quantiles, int bucketCount, double taskFraction) {
        int count = quantiles.isEmpty() ? 0 : bucketCount - 1;
        hasLongKey = layout.hasLongKey();
        prefixes = new long[count];
        keys = new byte[count][];
        bucketsOfEqualKeys = new int[count];
        for (int index = 0; index < count; index++) {
            byte[] key = quantiles.get((int) ((index + 1L) * quantiles.size() / bucketCount));
            keys[index] = key;
            prefixes[index] =
                    layout.computePrefix(Arrays.copyOf(key, Bytes.PADDING_BYTES), 0, key.length);
        }
        int endIndex = count;
        for (int index = count - 1; index >= 0; index--) {
            if (!Arrays.equals(keys[index], keys[endIndex - 1])) {
                endIndex = index + 1;
            }
            bucketsOfEqualKeys[index] = index + (int) ((endIndex - index + 1) * taskFraction);
        }
    }

    public int findBucket(EntryBuilder entry) {
        long prefix = entry.getPrefix();
        int index = countSmallerPrefixes(prefix);
        if (index == prefixes.length || prefixes[index] != prefix) {
            return index;
        }
        // Most records of a frequent key have the first key with their prefix.
        if (hasLongKey || compareKey(entry, index) == 0) {
            return bucketsOfEqualKeys[index];
        }
        int endIndex =
                prefix == Long.MAX_VALUE ? prefixes.length : countSmallerPrefixes(prefix + 1);
        while (index < endIndex) {
            int middleIndex = (index + endIndex) >>> 1;
            if (compareKey(entry, middleIndex) > 0) {
                index = middleIndex + 1;
            } else {
                endIndex = middleIndex;
            }
        }
        return index < keys.length && compareKey(entry, index) == 0
                ? bucketsOfEqualKeys[index]
                : index;
    }

    private int compareKey(EntryBuilder entry, int index) {
        return entry.compareKeyBytes(keys[index], 0, keys[index].length);
    }

    /** A binary search over 2^n - 1 elements whose only branch compiles to a conditional move. */
    private int countSmallerPrefixes(long prefix) {
        int index = 0;
        for (int step = (prefixes.length + 1) >> 1; step > 0; step >>= 1) {
            index += prefixes[index + step - 1] < prefix ? step : 0;
        }
        return index;
    }
}
