package io.spotline.format.source;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.spotline.api.BinarySignatures;
import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.TabFields;
import io.spotline.api.TsvOptions;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Tab-separated lines without quoting. Blank lines are skipped, unless {@link WrittenColumns} has
 * them as rows. Construction throws {@link IllegalArgumentException} unless the type is a record of
 * scalars.
 */
public final class TsvFormat<T> implements InputFormat<T> {
    private static final String COMMENT_ADVICE =
            "; to skip such lines, pass TsvOptions.DEFAULT.withCommentPrefix(\"#\")";

    private final Class<T> type;
    private final byte[] commentPrefix;
    private final RowParser<T> parser;
    private final boolean hasHeader;
    private final TsvOptions options;

    /** Reads files without a header; columns map to components by position. */
    public TsvFormat(Class<T> type, TsvOptions options) {
        this(type, false, options);
    }

    private TsvFormat(Class<T> type, boolean hasHeader, TsvOptions options) {
        this.type = type;
        this.parser = new RowParser<>(type);
        this.hasHeader = hasHeader;
        this.options = options;
        commentPrefix = options.commentPrefix().orElse("").getBytes(US_ASCII);
    }

    /** Reads files whose first line is a header; columns map to components by name. */
    public static <T> TsvFormat<T> createHeaderFormat(Class<T> type, TsvOptions options) {
        return new TsvFormat<>(type, true, options);
    }

    @Override
    public Class<T> getRecordType() {
        return type;
    }

    @Override
    public boolean isSplittable() {
        return true;
    }

    @Override
    public void readRecords(FileSplit split, Emitter<T> output) throws IOException {
        boolean isDescribed = WrittenColumns.isDescribed(split);
        try (LineReader lines = WrittenColumns.openLines(split)) {
            List<String> columnNames = parser.getComponentNames();
            int[] fieldIndexes = IntStream.range(0, columnNames.size()).toArray();
            if (hasHeader) {
                columnNames = split.isFirst() ? readHeader(lines) : readHeader(split);
                if (columnNames.isEmpty()) {
                    return;
                }
                fieldIndexes = parser.findFieldIndexes(columnNames);
                rejectQuotedNames(columnNames, fieldIndexes);
            }
            WrittenColumns written = new WrittenColumns(split, type, fieldIndexes, options);
            TabFields fields = new TabFields(lines, options, written::isValue);
            // With a null marker, a row of only tabs is a record of empty strings or of nulls.
            boolean skipsEmptyRows = hasHeader && options.nullMarker().isEmpty() && !isDescribed;
            boolean keepsBlankLines =
                    columnNames.size() == 1
                            && (written.isValue(0, /* isEmpty= */ true)
                                    || WrittenColumns.hasCsvRows(split));
            boolean mayHaveCsvQuotes = WrittenColumns.mayHaveCsvQuotes(split, options);
            boolean hasLiteralQuotes =
                    options.hasLiteralQuotes()
                            || (!mayHaveCsvQuotes
                                    && (isDescribed
                                            || (!hasHeader && WrittenColumns.isCommitted(split))));
            IntegerRowFactory<T> integerRows = parser.getIntegerRowFactory();
            long[] integers = new long[columnNames.size()];
            while (true) {
                int fieldCount =
                        integerRows != null
                                        && emitIntegerRows(
                                                lines, integerRows, integers, fieldIndexes, output)
                                ? fields.splitLine()
                                : readRow(lines, fields, keepsBlankLines);
                if (fieldCount == 0) {
                    break;
                }
                boolean hasOnlyTabs = lines.getLength() == fieldCount - 1;
                if ((skipsEmptyRows && hasOnlyTabs) || isComment(lines)) {
                    continue;
                }
                written.rejectAmbiguousPeriods(fields);
                T record;
                try {
                    if (fieldCount != columnNames.size()) {
                        throw lines.createException(
                                "found %d tab-separated columns, expected %d: %.500s%s"
                                        .formatted(
                                                fieldCount,
                                                columnNames.size(),
                                                columnNames,
                                                lines.startsWith('#') ? COMMENT_ADVICE : ""));
                    }
                    if (!hasLiteralQuotes) {
                        rejectQuotedFields(fields, fieldIndexes, mayHaveCsvQuotes);
                    }
                    record = parser.parseRow(fields, fieldIndexes);
                } catch (MalformedRecordException cause) {
                    lines.rejectLine(cause);
                    continue;
                }
                output.emit(record);
            }
        }
    }

    private boolean isComment(LineReader lines) {
        int start = lines.getStart();
        return commentPrefix.length > 0
                && lines.getLength() >= commentPrefix.length
                && Arrays.equals(
                        lines.getBuffer(),
                        start,
                        start + commentPrefix.length,
                        commentPrefix,
                        0,
                        commentPrefix.length);
    }

    /** Returns the number of fields, or 0 at the end of the split. */
    private static int readRow(LineReader lines, TabFields fields, boolean keepsBlankLines)
            throws IOException {
        if (keepsBlankLines) {
            return lines.readLine() ? fields.splitLine() : 0;
        }
        return fields.readRow();
    }

    /**
     * Emits the next lines while they have only integers. Returns true if it stops at a line that
     * it has read but not emitted.
     */
    private static <T> boolean emitIntegerRows(
            LineReader lines,
            IntegerRowFactory<T> factory,
            long[] columns,
            int[] fieldIndexes,
            Emitter<T> output) {
        while (lines.tryReadIntegers(columns)) {
            T record = factory.tryCreateRecord(columns, fieldIndexes);
            if (record == null) {
                return true;
            }
            output.emit(record);
        }
        return false;
    }

    /** With {@code rejectsAnyLeadingQuote}, also the start of a quoted value of several lines. */
    private static void rejectQuotedFields(
            TabFields fields, int[] fieldIndexes, boolean rejectsAnyLeadingQuote) {
        for (int index : fieldIndexes) {
            if (fields.startsWith(index, (byte) '"')
                    && (rejectsAnyLeadingQuote || isQuotedCell(fields.decodeString(index)))) {
                throw fields.createException(
                        index,
                        "a value without the quotes of a spreadsheet or of COPY; to remove them, use readCsv or"
                                + " loadCsv with the separator '\\t', and to keep them, pass"
                                + " TsvOptions.DEFAULT.withLiteralQuotes()");
            }
        }
    }

    /** Writers of CSV quote an empty value, and one with a list separator or a doubled quote. */
    private static boolean isQuotedCell(String text) {
        if (text.length() < 2 || !text.endsWith("\"")) {
            return false;
        }
        String content = text.substring(1, text.length() - 1);
        return !content.replace("\"\"", "").contains("\"")
                && (content.isEmpty()
                        || content.chars().anyMatch(character -> ",;\"".indexOf(character) >= 0));
    }

    private List<String> readHeader(FileSplit split) throws IOException {
        try (LineReader lines = WrittenColumns.openLines(split.getWholeFile())) {
            return readHeader(lines);
        }
    }

    /** Returns no names for a file that is empty or has only blank lines. */
    private List<String> readHeader(LineReader lines) throws IOException {
        boolean hasLine = lines.readLine();
        while (hasLine && isComment(lines)) {
            hasLine = lines.readLine();
            if (!hasLine && lines.readContinuationLine()) {
                // The split that has the header would take it for a row.
                throw lines.createException(
                        "the comments before the header exceed the first split");
            }
        }
        if (!hasLine || lines.isBlank()) {
            while (lines.readContinuationLine()) {
                if (!lines.isBlank()) {
                    throw new MalformedRecordException(
                            "line 1: the line is blank, expected the header");
                }
            }
            return List.of();
        }
        BinarySignatures.rejectBinaryContent(
                Arrays.copyOfRange(lines.getBuffer(), lines.getStart(), lines.getEnd()),
                lines.getLength());
        List<String> names =
                List.of(lines.decodeLine().replaceFirst("^\uFEFF", "").split("\t", -1));
        if (names.stream().anyMatch(name -> name.contains("\r"))) {
            throw lines.createException("the header has a CR; end each line with LF or CRLF");
        }
        return names;
    }

    /**
     * Quoted names match their components, but the values would keep their quotes. A spreadsheet
     * quotes only where needed, and {@link #rejectQuotedFields} finds those values.
     */
    private static void rejectQuotedNames(List<String> names, int[] fieldIndexes) {
        Predicate<String> isQuoted = name -> name.startsWith("\"") && name.endsWith("\"");
        if (names.stream().allMatch(isQuoted)
                || IntStream.of(fieldIndexes)
                        .mapToObj(names::get)
                        .anyMatch(isQuoted.and(name -> !isQuotedCell(name)))) {
            throw new MalformedRecordException(
                    "line 1: the column names are quoted; read the file with readCsv(glob, type, '\\t')");
        }
    }
}
