package io.spotline.format.parquet.read;

import java.util.Arrays;

/**
 * A superset of some longs, which depends only on them. It is a bitmap for small keys, which most
 * identifiers are, and a Bloom filter for the others. Immutable.
 */
public final class KeySet {
    /** Contains every long. */
    public static final KeySet ALL =
            new KeySet(new long[0], 0, new long[] {-1}, Long.MIN_VALUE, Long.MAX_VALUE);

    // 32 MiB.
    private static final long BITMAP_KEY_LIMIT = 1L << 28;
    // With more keys outside the bitmap, the set has all longs between the least and the greatest.
    private static final int MAX_HASHED_KEY_COUNT = 1 << 22;
    // With 4 bits per key in one word, about 0.5% of the absent keys pass.
    private static final int KEYS_PER_FILTER_WORD = 4;

    private final long[] bitmap;
    // The keys from 0 up to here are in the bitmap or absent.
    private final long bitmapLimit;
    private final long[] filter;
    private final long minHashedKey;
    private final long maxHashedKey;

    private KeySet(
            long[] bitmap, long bitmapLimit, long[] filter, long minHashedKey, long maxHashedKey) {
        this.bitmap = bitmap;
        this.bitmapLimit = bitmapLimit;
        this.filter = filter;
        this.minHashedKey = minHashedKey;
        this.maxHashedKey = maxHashedKey;
    }

    /** Collects keys in any order. */
    public static final class Builder {
        private long[] bitmap = new long[1];
        private long[] hashedKeys = new long[1];
        private long hashedKeyCount;
        private long minHashedKey = Long.MAX_VALUE;
        private long maxHashedKey = Long.MIN_VALUE;

        public void addKey(long key) {
            if (key >= 0 && key < BITMAP_KEY_LIMIT) {
                int wordIndex = (int) (key >>> 6);
                if (wordIndex >= bitmap.length) {
                    bitmap = Arrays.copyOf(bitmap, 2 * Integer.highestOneBit(wordIndex));
                }
                bitmap[wordIndex] |= 1L << key;
                return;
            }
            minHashedKey = Math.min(minHashedKey, key);
            maxHashedKey = Math.max(maxHashedKey, key);
            if (hashedKeyCount < MAX_HASHED_KEY_COUNT) {
                if (hashedKeyCount == hashedKeys.length) {
                    hashedKeys = Arrays.copyOf(hashedKeys, 2 * hashedKeys.length);
                }
                hashedKeys[(int) hashedKeyCount] = key;
            }
            hashedKeyCount++;
        }

        public KeySet buildSet() {
            long[] filter = ALL.filter;
            if (hashedKeyCount <= MAX_HASHED_KEY_COUNT) {
                filter = new long[(int) hashedKeyCount / KEYS_PER_FILTER_WORD + 1];
                for (int index = 0; index < hashedKeyCount; index++) {
                    long hash = hashKey(hashedKeys[index]);
                    filter[computeWordIndex(hash, filter)] |= computeMask(hash);
                }
            }
            return new KeySet(bitmap, BITMAP_KEY_LIMIT, filter, minHashedKey, maxHashedKey);
        }
    }

    public long countBytes() {
        return (long) Long.BYTES * (bitmap.length + filter.length);
    }

    /** Returns 1 if the set has {@code key}, and otherwise 0, without a branch on the result. */
    int countKey(long key) {
        long wordIndex = key >>> 6;
        if (wordIndex < bitmap.length) {
            return (int) (bitmap[(int) wordIndex] >>> key) & 1;
        } else if (key < minHashedKey || key > maxHashedKey || (key >= 0 && key < bitmapLimit)) {
            return 0;
        }
        long hash = hashKey(key);
        long missingBits = computeMask(hash) & ~filter[computeWordIndex(hash, filter)];
        return Long.numberOfLeadingZeros(missingBits) >>> 6;
    }

    /** Returns false only if the set has no key from {@code low} to {@code high}. */
    boolean overlapsRange(long low, long high) {
        if ((low < 0 || high >= bitmapLimit) && low <= maxHashedKey && high >= minHashedKey) {
            return true;
        }
        long last = Math.min(high, (long) Long.SIZE * bitmap.length - 1);
        for (long key = Math.max(low, 0); key <= last; key = (key | (Long.SIZE - 1)) + 1) {
            long laterBits = bitmap[(int) (key >>> 6)] >>> key;
            if (laterBits != 0) {
                return key + Long.numberOfTrailingZeros(laterBits) <= last;
            }
        }
        return false;
    }

    private static long hashKey(long key) {
        long hash = (key ^ key >>> 32) * 0xbf58476d1ce4e5b9L;
        hash = (hash ^ hash >>> 29) * 0x94d049bb133111ebL;
        return hash ^ hash >>> 32;
    }

    private static long computeMask(long hash) {
        return (1L << hash) | (1L << (hash >> 6)) | (1L << (hash >> 12)) | (1L << (hash >> 18));
    }

    private static int computeWordIndex(long hash, long[] words) {
        return (int) (((hash >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
    }
}
