package io.spotline.execution.source;

import io.spotline.api.CsvOptions;
import io.spotline.api.MalformedRecordException;

/**
 * Which rows a CSV file can have.
 *
 * @param columnCount from the header or, without one, from the record type
 */
record CsvLayout(CsvOptions options, int columnCount) {
    /** Spreadsheets save an empty row as separators alone. */
    boolean skipsRow(CsvRows row) {
        return (row.countFilledFields() == 0 && (options.hasHeader() || row.getFieldCount() == 1))
                || (row.getFieldCount() != columnCount && row.isBlank());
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
