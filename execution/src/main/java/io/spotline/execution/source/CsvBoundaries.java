package io.spotline.execution.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.spotline.api.FileSplit;
import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import java.io.IOException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a split's first line starts inside a quoted field; see journal/csv-splits.md.
 *
 * <p>A window before the split is parsed twice, as if its first line started a row and as if it
 * continued a quoted field. In a valid file the true hypothesis never fails, so a single survivor,
 * or two that agree, give the answer. Otherwise the window grows, up to the start of the file. In
 * an invalid file, an earlier split reports the error.
 *
 * <p>Text without a closing quote refutes neither hypothesis. {@link #MIN_PRESUMED_BYTES} of it are
 * presumed to be rows, and the split that owns a field that defeats this presumption rejects it.
 * Nothing is presumed in a file that has an embedded table among its first rows.
 */
final class CsvBoundaries {
    static final int MIN_PRESUMED_BYTES = 128 << 10;

    private static final int SAMPLE_BYTES = 64 << 10;
    private static final int MIN_EMBEDDED_TABLE_BYTES = 1 << 10;
    // Workers prefetch this much before a split.
    private static final long FIRST_WINDOW_BYTES = 16 << 10;
    private static final int WINDOW_GROWTH_FACTOR = 12;

    /**
     * The result of parsing a window under one hypothesis.
     *
     * @param byteCount from the window's first line to the end of the last valid row
     */
    private record Probe(
            @Nullable MalformedRecordException error,
            boolean endsInQuotes,
            boolean containsQuote,
            boolean staysInFirstField,
            long byteCount) {}

    private CsvBoundaries() {}

    /** Requires that {@code split} is not the first, and has a line feed. */
    static boolean startsInQuotes(ObjectSplit split, CsvLayout layout) throws IOException {
        for (long windowBytes = FIRST_WINDOW_BYTES;
                ;
                windowBytes =
                        Math.min(
                                windowBytes * WINDOW_GROWTH_FACTOR,
                                windowBytes + LineReader.MAX_LINE_BYTES)) {
            ObjectSplit window = split.getPrecedingSplit(windowBytes);
            Probe outside = probeWindow(window, layout, false);
            if (outside == null) {
                continue;
            }
            if (window.isFirst()) {
                return getVerdict(outside);
            }
            Probe inside =
                    outside.error() == null && !outside.containsQuote()
                            ? new Probe(null, true, false, true, outside.byteCount())
                            : requireNonNull(probeWindow(window, layout, true));
            if (outside.error() != null && inside.error() != null) {
                return getVerdict(outside.byteCount() >= inside.byteCount() ? outside : inside);
            } else if (outside.error() != null) {
                return inside.endsInQuotes();
            } else if (inside.error() != null
                    || inside.endsInQuotes() == outside.endsInQuotes()
                    || (inside.staysInFirstField()
                            && excludesOneField(split, layout, outside.byteCount()))) {
                return outside.endsInQuotes();
            }
        }
    }

    /** Returns whether {@code byteCount} bytes of valid rows count as too many for one field. */
    private static boolean excludesOneField(FileSplit split, CsvLayout layout, long byteCount)
            throws IOException {
        return byteCount >= LineReader.MAX_LINE_BYTES
                || (byteCount >= MIN_PRESUMED_BYTES && !startsWithEmbeddedTable(split, layout));
    }

    private static boolean startsWithEmbeddedTable(FileSplit split, CsvLayout layout)
            throws IOException {
        try (CsvRows rows =
                new CsvRows(split.getWholeFile(), layout.options(), /* isProbe= */ false)) {
            rows.findFirstLine();
            while (rows.getOffset() < SAMPLE_BYTES && rows.readRow()) {
                if (hasEmbeddedTable(rows, layout, MIN_EMBEDDED_TABLE_BYTES)) {
                    return true;
                }
            }
            return false;
        }
    }

    private static boolean getVerdict(Probe probe) {
        if (probe.error() != null) {
            throw probe.error();
        }
        return probe.endsInQuotes();
    }

    /** Returns null if no line starts in {@code window}. */
    private static @Nullable Probe probeWindow(
            ObjectSplit window, CsvLayout layout, boolean startsInQuotes) throws IOException {
        try (CsvRows rows = new CsvRows(window, layout.options(), /* isProbe= */ true)) {
            if (!rows.findFirstLine()) {
                return null;
            }
            long startOffset = rows.getOffset();
            long byteCount = 0;
            boolean containsQuote = false;
            boolean staysInFirstField = false;
            try {
                for (boolean isPartial = startsInQuotes;
                        rows.readRow(isPartial);
                        isPartial = false) {
                    if ((isPartial || rows.endsInQuotes())
                            ? rows.getFieldCount() > layout.getMaxFieldCount()
                            : !layout.skipsRow(rows) && !layout.hasExpectedColumns(rows)) {
                        throw layout.createColumnException(rows);
                    }
                    containsQuote |= rows.containsQuote();
                    staysInFirstField =
                            isPartial && rows.endsInQuotes() && rows.getFieldCount() == 1;
                    byteCount = rows.getOffset() - startOffset;
                }
            } catch (MalformedRecordException error) {
                return new Probe(error, false, true, false, byteCount);
            }
            return new Probe(
                    null, rows.endsInQuotes(), containsQuote, staysInFirstField, byteCount);
        }
    }

    /** Throws if a later split could presume that lines inside the current row are rows. */
    static void checkLongRow(FileSplit split, CsvRows row, CsvLayout layout) throws IOException {
        if (row.crossesSplitEnd()
                && hasEmbeddedTable(row, layout, MIN_PRESUMED_BYTES)
                && !startsWithEmbeddedTable(split, layout)) {
            throw row.createRowException(
                    "a quoted value has over %d bytes of lines that resemble rows, so the file cannot be split; pass CsvOptions.DEFAULT.withoutSplitting()"
                            .formatted(MIN_PRESUMED_BYTES));
        }
    }

    /**
     * Returns whether the row has {@code minBytes} of consecutive inner lines that resemble rows.
     */
    private static boolean hasEmbeddedTable(CsvRows row, CsvLayout layout, int minBytes) {
        if (row.getRowBytes() < minBytes) {
            return false;
        }
        String separator = new String(layout.options().separator().getBytes(UTF_8), ISO_8859_1);
        String[] lines = row.copyRawRow().split("\n", -1);
        long runBytes = 0;
        // A window consists of whole lines inside the field, so the row's first and last do not
        // count.
        int endIndex = lines.length - (lines[lines.length - 1].isEmpty() ? 2 : 1);
        for (int index = 1; index < endIndex; index++) {
            boolean resemblesRows =
                    lines[index].lines().allMatch(line -> resemblesRow(line, separator, layout));
            runBytes = resemblesRows ? runBytes + lines[index].length() + 1 : 0;
            if (runBytes >= minBytes) {
                return true;
            }
        }
        return false;
    }

    /** Accepts at least every line that a probe accepts. */
    private static boolean resemblesRow(String line, String separator, CsvLayout layout) {
        int fieldCount = line.split(Pattern.quote(separator), -1).length;
        String content = line.replace(separator, "").replace("\"", "");
        return (fieldCount >= layout.columnCount() && fieldCount <= layout.getMaxFieldCount())
                || new String(content.getBytes(ISO_8859_1), UTF_8).isBlank();
    }
}
