package io.spotline.plan;

/** Divides the buckets of a striped stage into columns of about equal width. */
public final class GridColumns {
    /** The limit of a Reed-Solomon code over bytes, for data and parity shards together. */
    public static final int MAX_SHARD_COUNT = 255;

    private GridColumns() {}

    /** Returns the first bucket of {@code columnIndex}, which can equal {@code columnCount}. */
    public static int computeFirstBucket(int bucketCount, int columnCount, int columnIndex) {
        return StageLayouts.computeBoundary(bucketCount, columnCount, columnIndex);
    }

    public static int findColumn(int bucketCount, int columnCount, int bucketIndex) {
        return StageLayouts.findRangeIndex(bucketCount, columnCount, bucketIndex);
    }
}
