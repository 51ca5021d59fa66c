package io.spotline.format.source;

import io.spotline.api.CsvOptions;
import io.spotline.api.MalformedRecordException;

/**
 * Which rows a CSV file can have.
 *
 * @param columnCount from the header or, without one, from the record type
 */
record CsvLayout(CsvOptions options, int columnCount) {
    boolean skipsRow(CsvRows row) {
        boolean isSingleField = row.getFieldCount() == 1;
        return (row.countFilledFields() == 0
                        && ((skipsEmptyRows() && !(isSingleField && keepsQuotedEmptyValue()))
                                || (isSingleField && !row.containsQuote())))
                || (row.getFieldCount() != columnCount && row.isBlank());
    }

    /**
     * In a table of one column, only quotes distinguish an empty value from a blank line. In a
     * section, such a row is padding.
     */
    private boolean keepsQuotedEmptyValue() {
        return columnCount == 1 && options.section().isEmpty();
    }

    /**
     * Spreadsheets save an empty row as separators alone. With a null marker, it is a record of
     * empty strings, except as the padding between sections.
     */
    private boolean skipsEmptyRows() {
        return options.hasHeader()
                && (options.nullMarker().isEmpty() || options.section().isPresent());
    }

    boolean hasExpectedColumns(CsvRows row) {
        int fieldCount = row.getFieldCount();
        return fieldCount == columnCount
                || (fieldCount > columnCount
                        && fieldCount <= getMaxFieldCount()
                        && row.countFilledFields() <= columnCount);
    }

    MalformedRecordException createColumnException(CsvRows row) {
        return row.createRowException(
                "found %d columns, expected %d as in the %s"
                        .formatted(
                                row.getFieldCount(),
                                columnCount,
                                options.hasHeader() ? "header" : "record type"));
    }

    /** A spreadsheet pads every section to the widest one. */
    int getMaxFieldCount() {
        return options.section().isPresent()
                ? Integer.MAX_VALUE
                : columnCount + (options.hasHeader() ? 0 : 1);
    }
}
