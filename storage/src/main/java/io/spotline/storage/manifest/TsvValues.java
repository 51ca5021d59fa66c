package io.spotline.storage.manifest;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Marks a TSV output without a null marker in which an empty field, a blank line, a period or a
 * leading quote is a value. Column indexes start at 0.
 *
 * @param periodColumns the text columns in which some value is a period
 * @param nullColumns the text columns in which some value is null, which is written as a period
 * @param csvRows true if SQL's COPY has written the rows, in which only an empty field is null;
 *     otherwise null
 */
public record TsvValues(
        List<Integer> periodColumns, List<Integer> nullColumns, @Nullable Boolean csvRows) {
    public TsvValues(List<Integer> periodColumns, List<Integer> nullColumns, boolean hasCsvRows) {
        this(periodColumns, nullColumns, hasCsvRows ? Boolean.TRUE : null);
    }

    public boolean hasCsvRows() {
        return Boolean.TRUE.equals(csvRows);
    }

    public TsvValues {
        periodColumns = List.copyOf(periodColumns);
        nullColumns = List.copyOf(nullColumns);
    }
}
