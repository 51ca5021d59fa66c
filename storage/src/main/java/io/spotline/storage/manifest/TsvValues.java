package io.spotline.storage.manifest;

import java.util.List;

/**
 * Marks a TSV output without a null marker in which an empty field, a blank line, a period or a
 * leading quote is a value. Column indexes start at 0.
 *
 * @param periodColumns the text columns in which some value is a period
 * @param nullColumns the text columns in which some value is null, which is written as a period
 */
public record TsvValues(List<Integer> periodColumns, List<Integer> nullColumns) {
    public TsvValues {
        periodColumns = List.copyOf(periodColumns);
        nullColumns = List.copyOf(nullColumns);
    }
}
