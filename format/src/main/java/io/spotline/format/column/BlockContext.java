package io.spotline.format.column;

import java.util.ArrayList;
import java.util.List;

/** What the columns of one encoder or decoder share. */
final class BlockContext {
    final ColumnBuffer buffer = new ColumnBuffer();

    /** The columns of numbers that have been written or read in this block. */
    final List<Numbers> columns = new ArrayList<>();

    /** The array with the rows, which is padded. */
    byte[] rows = new byte[0];

    /** Whether columns choose their encodings anew. */
    boolean isProbe;

    boolean allowsZstd;

    /** The raw bytes that no column has claimed yet. It bounds all lengths and allocations. */
    int unclaimedBytes;

    private long[] differences = new long[0];
    private long[] flags = new long[0];

    void claimBytes(long byteCount) {
        MalformedBlockException.check(byteCount <= unclaimedBytes, "the columns exceed the block");
        unclaimedBytes -= (int) byteCount;
    }

    long[] getDifferences(int count) {
        if (differences.length < count) {
            differences = new long[2 * count];
        }
        return differences;
    }

    long[] getFlags(int count) {
        if (flags.length < count) {
            flags = new long[2 * count];
        }
        return flags;
    }

    /** Returns {@code array} or a larger one, with undefined content. */
    static int[] ensureLength(int[] array, int length) {
        return array.length >= length ? array : new int[length + length / 2];
    }
}
