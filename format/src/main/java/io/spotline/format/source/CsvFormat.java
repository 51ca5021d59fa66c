package io.spotline.format.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ColumnName;
import io.spotline.api.CsvOptions;
import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.RecordScanner;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Delimited files with RFC 4180 quoting. */
public final class CsvFormat<T> implements InputFormat<T> {
    /**
     * @param fieldIndexes the field of each component
     * @param isAtFileStart whether no line precedes the header
     * @param hasQuotedTitle whether the section's title is quoted; if not, {@code "[a]"}, which
     *     needs no quotes, is a value
     * @param endsWithLoneLineFeed whether there is a line of names, and it ends with LF but not
     *     CRLF
     */
    private record Header(
            CsvLayout layout,
            List<Integer> fieldIndexes,
            boolean isAtFileStart,
            boolean hasQuotedTitle,
            boolean endsWithLoneLineFeed) {}

    private static final Pattern POSITION_NAME = Pattern.compile("column\\d{1,7}");

    private final Class<T> type;
    private final CsvOptions options;
    private final boolean mayHaveBadRows;
    private final RowParser<T> parser;

    /** Throws {@link IllegalArgumentException} unless {@code type} is a record of scalars. */
    public CsvFormat(Class<T> type, CsvOptions options) {
        this(type, options, /* mayHaveBadRows= */ false);
    }

    /** Only a scan can split a file with bad rows: {@link CsvBoundaries} assumes valid ones. */
    public CsvFormat(Class<T> type, CsvOptions options, boolean mayHaveBadRows) {
        this.mayHaveBadRows = mayHaveBadRows;
        this.type = type;
        this.options = options;
        this.parser = new RowParser<>(type);
    }

    @Override
    public Class<T> getRecordType() {
        return type;
    }

    @Override
    public boolean isSplittable() {
        return options.isSplittable() && !mayHaveBadRows;
    }

    @Override
    public Optional<RecordScanner> createRecordScanner(boolean allowsBadRecords) {
        return options.isSplittable()
                ? Optional.of(new CsvRecordScanner(options))
                : Optional.empty();
    }

    @Override
    public void readRecords(FileSplit split, Emitter<T> output) throws IOException {
        Header header;
        try (CsvRows rows = new CsvRows(split.getWholeFile(), options, /* isProbe= */ false)) {
            rows.findFirstLine();
            header = readHeader(rows);
            if (header == null) {
                return;
            }
            // Only the first split can tell the lines before the header from rows.
            if (split.isWholeFile() || !header.isAtFileStart() || lacksQuoteState(split)) {
                if (split.isFirst()) {
                    readRows(split, rows, header, output);
                }
                return;
            }
        }
        try (CsvRows rows = new CsvRows(split, options, /* isProbe= */ false)) {
            if (!rows.findFirstLine()) {
                return;
            }
            if (split.isFirst()) {
                if (options.hasHeader()) {
                    rows.readRow();
                }
            } else if (split.countPrecedingRecords().isEmpty()
                    && CsvBoundaries.startsInQuotes((ObjectSplit) split, header.layout())) {
                skipContinuedRows(rows);
            }
            readRows(split, rows, header, output);
        }
    }

    /**
     * A format that wraps this one need not have its scanner, and gzip cannot be read backwards.
     */
    private static boolean lacksQuoteState(FileSplit split) {
        return split instanceof ObjectSplit stored
                && stored.split().hasContentRange()
                && split.countPrecedingRecords().isEmpty();
    }

    /** An earlier split owns the rows up to the next one that ends with a line feed. */
    private static void skipContinuedRows(CsvRows rows) throws IOException {
        boolean hasRow = rows.readRow(/* startsInQuotes= */ true);
        while (hasRow && !rows.endsWithLineFeed()) {
            hasRow = rows.readRow();
        }
    }

    /** Returns null for a file that has only blank lines. */
    private @Nullable Header readHeader(CsvRows rows) throws IOException {
        boolean isAtFileStart = options.section().isEmpty();
        if (!isAtFileStart) {
            skipToSection(rows, options.section().orElseThrow());
        }
        boolean hasQuotedTitle = !isAtFileStart && rows.isQuoted(0);
        if (!options.hasHeader()) {
            List<Integer> fieldIndexes = listPositions();
            return new Header(
                    new CsvLayout(options, fieldIndexes.getLast() + 1),
                    fieldIndexes,
                    isAtFileStart,
                    hasQuotedTitle,
                    /* endsWithLoneLineFeed= */ false);
        }
        for (; rows.readRow(); isAtFileStart = false) {
            if (!rows.isBlank() && rows.countFilledFields() > 0) {
                List<String> names = rows.decodeFields();
                int columnCount =
                        options.section().isPresent() ? rows.countFilledFields() : names.size();
                return new Header(
                        new CsvLayout(options, columnCount),
                        IntStream.of(parser.findFieldIndexes(names)).boxed().toList(),
                        isAtFileStart,
                        hasQuotedTitle,
                        rows.endsWithLineFeed() && !rows.endsWithCrLf());
            }
        }
        return null;
    }

    /**
     * Returns the components' fields in a file without a header. Explicit, ascending names such as
     * SQL's {@code column7} can omit any but the last, since a record has few components.
     */
    private List<Integer> listPositions() {
        List<Integer> indexes = new ArrayList<>();
        for (RecordComponent component : type.getRecordComponents()) {
            String name = ColumnNames.getName(component);
            int index =
                    component.isAnnotationPresent(ColumnName.class)
                                    && POSITION_NAME.matcher(name).matches()
                            ? Integer.parseInt(name.substring("column".length())) - 1
                            : -1;
            if (index <= (indexes.isEmpty() ? -1 : indexes.getLast())) {
                return IntStream.range(0, type.getRecordComponents().length).boxed().toList();
            }
            indexes.add(index);
        }
        return indexes;
    }

    private static void skipToSection(CsvRows rows, String section) throws IOException {
        List<String> otherSections = new ArrayList<>();
        while (rows.readRow()) {
            if (isSectionTitle(rows)) {
                if (isTitleOf(rows, section)) {
                    return;
                }
                otherSections.add(rows.decodeString(0).strip());
            }
        }
        throw new MalformedRecordException(
                "the file has no section [%s]; its sections are %.500s"
                        .formatted(section, otherSections));
    }

    /**
     * Throws if the current row, a title, or a later line starts {@code section} again. The later
     * sections are not parsed, so they need not be valid CSV or UTF-8.
     */
    private void rejectRepeatedSection(CsvRows rows, String section) throws IOException {
        String title = removeDelimiters("[" + section + "]");
        rows.disableQuoting();
        do {
            if (removeDelimiters(new String(rows.copyRowContent(), UTF_8))
                    .equalsIgnoreCase(title)) {
                throw rows.createRowException(
                        "the file has a second section [%s]; save each sample sheet as its own file"
                                .formatted(section));
            }
        } while (rows.readRow());
    }

    private String removeDelimiters(String line) {
        return line.replace("\"", "").replace(options.separator(), "").strip();
    }

    private static boolean isTitleOf(CsvRows title, String section) {
        return title.decodeString(0).strip().equalsIgnoreCase("[" + section + "]");
    }

    private static boolean isSectionTitle(CsvRows row) {
        return row.countFilledFields() == 1
                && row.startsWith(0, (byte) '[')
                && row.decodeString(0).strip().endsWith("]");
    }

    private void readRows(FileSplit split, CsvRows rows, Header header, Emitter<T> output)
            throws IOException {
        CsvLayout layout = header.layout();
        int[] fieldIndexes = header.fieldIndexes().stream().mapToInt(Integer::intValue).toArray();
        boolean hasSections = options.section().isPresent();
        boolean isCopy = WrittenColumns.hasCsvRows(split);
        // In an only column, COPY writes null as "" too, and ends only an empty text with CRLF.
        if (layout.columnCount() == 1 && (isCopy || header.endsWithLoneLineFeed())) {
            rows.enableEmptyTextRows();
        }
        boolean rejectsStrayQuotes =
                options.rejectsStrayQuotes() && !isCopy && layout.columnCount() > 1;
        while (rows.readRow()) {
            if (hasSections
                    && isSectionTitle(rows)
                    && (header.hasQuotedTitle() || !rows.hasOptionalQuotes(0))) {
                rejectRepeatedSection(rows, options.section().orElseThrow());
                return;
            }

            if (layout.skipsRow(rows)) {
                continue;
            }
            // Unescaping overwrites the row.
            byte[] rawRow = split.allowsBadRecords() ? rows.copyRowContent() : null;
            T record;
            try {
                if (!layout.hasExpectedColumns(rows)) {
                    throw layout.createColumnException(rows);
                }
                if (rejectsStrayQuotes && rows.consistsOfUnquotedRows(layout.columnCount())) {
                    throw rows.createRowException(
                            "a quoted value spans lines that are complete rows without quoting, so it may come from stray quotes; remove them, or quote the names of the header if the file has quoting");
                }
                rows.unescapeQuotes();
                record = parser.parseRow(rows, fieldIndexes);
            } catch (MalformedRecordException cause) {
                if (rawRow == null) {
                    throw cause;
                }
                split.rejectRecord(rawRow, cause);
                continue;
            }
            try {
                output.emit(record);
            } catch (MalformedRecordException cause) {
                // A format that wraps this one has no access to the row's position.
                MalformedRecordException located =
                        rows.createRowException(String.valueOf(cause.getMessage()));
                located.setStackTrace(cause.getStackTrace());
                throw located;
            }
        }
    }
}
