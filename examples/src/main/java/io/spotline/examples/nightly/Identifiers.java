package io.spotline.examples.nightly;

import io.spotline.api.MalformedRecordException;

/** The bit layouts of the specification's {@code locus} and {@code pair}, and their limits. */
final class Identifiers {
    /** A valid locus and sample fit in these widths, so keys can combine them in one long. */
    static final int LOCUS_BITS = 40;

    static final int SAMPLE_BITS = 11;
    static final int TILE_STRIDE = 1024;

    private Identifiers() {}

    static long createLocus(long contig, long position) {
        return checkWidth("contig", contig, LOCUS_BITS - 32) << 32
                | checkWidth("position", position, 31);
    }

    static int getContig(long locus) {
        return (int) (locus >> 32);
    }

    static int getPosition(long locus) {
        return (int) locus;
    }

    /** Returns {@code locus / 1024}, which identifies the reference tile. */
    static long getTileIndex(long locus) {
        return locus >> 10;
    }

    static int getTileOffset(long locus) {
        return (int) locus & TILE_STRIDE - 1;
    }

    static long createPair(long sample, long lane, long tile, long x, long y) {
        return checkWidth("sample", sample, SAMPLE_BITS) << 52
                | checkWidth("lane", lane, 4) << 48
                | checkWidth("tile", tile, 16) << 32
                | checkWidth("x", x, 16) << 16
                | checkWidth("y", y, 16);
    }

    static int getSample(long pair) {
        return (int) (pair >> 52);
    }

    static int getLane(long pair) {
        return (int) (pair >> 48) & 15;
    }

    /** Returns a key that orders by {@code value}, then by {@code sample}. */
    static long appendSample(long value, int sample) {
        return value << SAMPLE_BITS | sample;
    }

    /** Returns the {@code value} of a key from {@link #appendSample}. */
    static long removeSample(long key) {
        return key >> SAMPLE_BITS;
    }

    /** Returns the {@code sample} of a key from {@link #appendSample}. */
    static int getAppendedSample(long key) {
        return (int) key & (1 << SAMPLE_BITS) - 1;
    }

    private static long checkWidth(String name, long value, int bitCount) {
        if (value >>> bitCount != 0) {
            throw new MalformedRecordException(
                    name + " must be 0 to " + ((1L << bitCount) - 1) + ": " + value);
        }
        return value;
    }
}
