package io.spotline.api;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the rows of {@link Pipeline#readParquet}. Start from {@link #DEFAULT}.
 *
 * @param ranges the conditions that a row must meet
 * @param allowsMissingColumns whether a column that a file lacks is null, rather than an error
 */
public record ParquetOptions(List<Range> ranges, boolean allowsMissingColumns) {
    /** All rows of files that have all columns. */
    public static final ParquetOptions DEFAULT = new ParquetOptions(List.of(), false);

    /** Inclusive bounds of one component. A null bound is absent. */
    public record Range(String componentName, @Nullable Object min, @Nullable Object max) {}

    public ParquetOptions {
        ranges = List.copyOf(ranges);
    }

    /**
     * Keeps only the rows in which the component is between {@code min} and {@code max}, and not
     * null. Files and row groups that cannot have such a row are not read.
     *
     * @param min a value of the component's type, or null for no lower bound
     */
    public ParquetOptions withRange(
            String componentName, @Nullable Object min, @Nullable Object max) {
        List<Range> allRanges = new ArrayList<>(ranges);
        allRanges.add(new Range(componentName, min, max));
        return new ParquetOptions(allRanges, allowsMissingColumns);
    }

    /** Reads null for a column that some files lack. */
    public ParquetOptions withMissingColumns() {
        return new ParquetOptions(ranges, true);
    }
}
