package io.spotline.format.source;

import io.spotline.api.ByteArrays;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.SplitInputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * How the lines that start in a range of a CSV file change whether the parser is inside quotes.
 *
 * <p>The lines are parsed twice, as if the first started a row and as if it continued a quoted
 * field. In a valid file the true hypothesis never fails. In an invalid file, the split with the
 * first error reports it.
 *
 * @param byteCount the decompressed size of the lines for {@code NO_DELIMITER}, and otherwise 0
 */
record QuoteSummary(Transition transition, long byteCount) {
    enum Transition {
        /**
         * Every run of quotes has an even length, so none opens a field or closes an earlier one.
         */
        NO_DELIMITER,
        KEEPS_STATE,
        INVERTS_STATE,
        ENDS_OUTSIDE,
        ENDS_INSIDE
    }

    /**
     * The result of parsing a range under one hypothesis.
     *
     * @param validByteCount from the start of the range to the end of the last valid row
     */
    private record Probe(
            @Nullable MalformedRecordException error, boolean endsInQuotes, long validByteCount) {}

    private static final int BUFFER_BYTES = 16 << 10;
    private static final byte QUOTE = '"';
    private static final byte LINE_FEED = '\n';

    static QuoteSummary summarizeRange(ObjectSplit range, CsvLayout layout) throws IOException {
        long byteCount = measureLinesWithoutDelimiter(range);
        return byteCount >= 0
                ? new QuoteSummary(Transition.NO_DELIMITER, byteCount)
                : new QuoteSummary(parseTransition(range, layout), 0);
    }

    /** Returns the size of the lines of {@code range}, or -1 at the first odd run of quotes. */
    private static long measureLinesWithoutDelimiter(ObjectSplit range) throws IOException {
        try (SplitInputStream content = range.openContent()) {
            byte[] buffer = new byte[BUFFER_BYTES];
            boolean hasLine = range.isFirst();
            boolean isRunOdd = false;
            long byteCount = 0;
            long bufferOffset = 0;
            for (int limit; (limit = content.read(buffer)) >= 0; bufferOffset += limit) {
                int rangeEnd = Math.clamp(content.getSplitLength() - bufferOffset, 0, limit);
                int start = hasLine ? 0 : ByteArrays.findByte(buffer, 0, rangeEnd, LINE_FEED) + 1;
                hasLine = start <= rangeEnd;
                if (!hasLine) {
                    if (rangeEnd < limit) {
                        return 0;
                    }
                    continue;
                }
                int lastLineFeed = ByteArrays.findByte(buffer, rangeEnd, limit, LINE_FEED);
                int end = Math.min(limit, lastLineFeed + 1);
                for (int index = start; index < end; ) {
                    if (buffer[index] == QUOTE) {
                        isRunOdd = !isRunOdd;
                        index++;
                    } else if (isRunOdd) {
                        return -1;
                    } else {
                        index = ByteArrays.findByte(buffer, index, end, QUOTE);
                    }
                }
                byteCount += end - start;
                if (lastLineFeed < limit) {
                    break;
                }
            }
            return byteCount;
        }
    }

    private static Transition parseTransition(ObjectSplit range, CsvLayout layout)
            throws IOException {
        Probe outside = probeRange(range, layout, /* startsInQuotes= */ false);
        Probe inside =
                range.isFirst() ? outside : probeRange(range, layout, /* startsInQuotes= */ true);
        if (outside.error() != null && inside.error() != null) {
            throw outside.validByteCount() >= inside.validByteCount()
                    ? outside.error()
                    : inside.error();
        }
        if (outside.error() == null
                && inside.error() == null
                && outside.endsInQuotes() != inside.endsInQuotes()) {
            return inside.endsInQuotes() ? Transition.KEEPS_STATE : Transition.INVERTS_STATE;
        }
        return (outside.error() == null ? outside : inside).endsInQuotes()
                ? Transition.ENDS_INSIDE
                : Transition.ENDS_OUTSIDE;
    }

    /** Requires that a line starts in {@code range}. */
    private static Probe probeRange(ObjectSplit range, CsvLayout layout, boolean startsInQuotes)
            throws IOException {
        try (CsvRows rows = new CsvRows(range, layout.options(), /* isProbe= */ true)) {
            rows.findFirstLine();
            long validByteCount = 0;
            try {
                for (boolean isPartial = startsInQuotes;
                        rows.readRow(isPartial);
                        isPartial = false) {
                    if ((isPartial || rows.endsInQuotes())
                            ? rows.getFieldCount() > layout.getMaxFieldCount()
                            : !layout.skipsRow(rows) && !layout.hasExpectedColumns(rows)) {
                        throw layout.createColumnException(rows);
                    }
                    validByteCount = rows.getOffset();
                }
            } catch (MalformedRecordException error) {
                return new Probe(error, false, validByteCount);
            }
            return new Probe(null, rows.endsInQuotes(), validByteCount);
        }
    }
}
