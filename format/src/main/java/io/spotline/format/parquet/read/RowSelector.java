package io.spotline.format.parquet.read;

import org.jspecify.annotations.Nullable;

/** Applies one filter to the batches of a split, and measures the share of rows that it keeps. */
final class RowSelector {
    final ValueFilter filter;
    private final boolean isInteger;
    private long testedCount = 1;
    private long keptCount;
    private @Nullable Vector dictionary;
    // 1 for each entry of the dictionary that meets the filter.
    private byte[] matchCounts = new byte[0];

    RowSelector(ValueFilter filter, Class<?> componentType) {
        this.filter = filter;
        isInteger = ValueFilter.isInteger(componentType);
    }

    double getKeptShare() {
        return (double) keptCount / testedCount;
    }

    /** Keeps those of the first {@code count} {@code rows} that match, and returns their number. */
    int selectRows(Vector values, int[] rows, int count) {
        int presentCount = values.hasNulls ? removeNulls(values.isNull, rows, count) : count;
        int selectedCount =
                isInteger && !values.hasObjects
                        ? filter.selectIntegers(values.numbers, rows, presentCount)
                        : selectObjects(values, rows, presentCount);
        testedCount += count;
        keptCount += selectedCount;
        return selectedCount;
    }

    private static int removeNulls(boolean[] isNull, int[] rows, int count) {
        int presentCount = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            rows[presentCount] = row;
            presentCount += isNull[row] ? 0 : 1;
        }
        return presentCount;
    }

    private int selectObjects(Vector values, int[] rows, int count) {
        Vector entries = values.dictionary;
        if (entries != null && !entries.equals(dictionary)) {
            dictionary = entries;
            matchCounts = new byte[entries.objects.length];
            for (int index = 0; index < matchCounts.length; index++) {
                matchCounts[index] = (byte) countMatch(entries.objects[index]);
            }
        }
        int selectedCount = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            int entryIndex = entries == null ? Vector.NO_ENTRY : values.entryIndexes[row];
            rows[selectedCount] = row;
            selectedCount +=
                    entryIndex == Vector.NO_ENTRY
                            ? countMatch(values.getObject(row))
                            : matchCounts[entryIndex];
        }
        return selectedCount;
    }

    private int countMatch(@Nullable Object value) {
        return value != null && filter.containsValue(value) ? 1 : 0;
    }
}
