package io.spotline.genomics;

import org.jspecify.annotations.Nullable;

/**
 * An interval, zero-based and half-open. An optional column that is absent or {@code .} is null.
 *
 * @param otherColumns the columns after the sixth, tab-separated
 */
public record BedRecord(
        String contig,
        long start,
        long end,
        @Nullable String name,
        @Nullable String score,
        @Nullable String strand,
        @Nullable String otherColumns) {}
