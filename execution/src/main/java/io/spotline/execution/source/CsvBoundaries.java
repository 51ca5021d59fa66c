package io.spotline.execution.source;

import static java.util.Objects.requireNonNull;

import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a split's first line starts inside a quoted field; see journal/csv-splits.md.
 *
 * <p>A window before the split is parsed twice, as if its first line started a row and as if it
 * continued a quoted field. In a valid file the true hypothesis never fails, so a single survivor,
 * or two that agree, give the answer. Otherwise the window grows, up to the start of the file. In
 * an invalid file, an earlier split reports the error.
 *
 * <p>Text without a closing quote refutes neither hypothesis. After {@link #MIN_SEARCH_START_BYTES}
 * of it, the window grows only if the cheaper {@link QuoteSearch} finds a quote that can have
 * opened a field.
 */
final class CsvBoundaries {
    static final int MIN_SEARCH_START_BYTES = 128 << 10;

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

    /** Returns whether the {@code byteCount} bytes before {@code split} cannot be in one field. */
    private static boolean excludesOneField(ObjectSplit split, CsvLayout layout, long byteCount)
            throws IOException {
        return byteCount >= LineReader.MAX_LINE_BYTES
                || (byteCount >= MIN_SEARCH_START_BYTES
                        && !QuoteSearch.canStartInQuotes(split, layout.options().separator()));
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
}
