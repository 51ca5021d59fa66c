package io.spotline.format.source;

import io.spotline.api.LineReader;
import io.spotline.format.source.QuoteSummary.Transition;
import java.io.IOException;

/**
 * Decides whether a split's first line starts inside a quoted field; see journal/csv-splits.md.
 *
 * <p>It composes the {@link QuoteSummary} of the ranges before the split, backwards to a known
 * state: at the end of a range whose result does not depend on its start, at the start of the file,
 * or before more text without a delimiter than a field can hold.
 */
final class CsvBoundaries {
    // Workers prefetch this much before a split.
    private static final long FIRST_WINDOW_BYTES = 16 << 10;
    private static final long SECOND_WINDOW_BYTES = 128 << 10;

    private CsvBoundaries() {}

    /** Requires that {@code split} has a line feed. */
    static boolean startsInQuotes(ObjectSplit split, CsvLayout layout) throws IOException {
        QuoteSummaryCache cache = new QuoteSummaryCache(split, layout);
        long splitOffset = split.split().getStartOffset();
        boolean isInverted = false;
        long fieldByteCount = 0;
        for (long endOffset = splitOffset;
                endOffset > 0 && fieldByteCount <= LineReader.MAX_LINE_BYTES; ) {
            long distance = splitOffset - endOffset;
            long windowBytes =
                    distance < FIRST_WINDOW_BYTES
                            ? FIRST_WINDOW_BYTES
                            : distance < SECOND_WINDOW_BYTES ? SECOND_WINDOW_BYTES : splitOffset;
            long startOffset =
                    Math.max(splitOffset - windowBytes, cache.getBlockOffset(endOffset - 1));
            QuoteSummary summary = cache.getSummary(startOffset, endOffset);
            Transition transition = summary.transition();
            if (transition == Transition.ENDS_INSIDE || transition == Transition.ENDS_OUTSIDE) {
                return (transition == Transition.ENDS_INSIDE) != isInverted;
            }
            isInverted ^= transition == Transition.INVERTS_STATE;
            fieldByteCount =
                    transition == Transition.NO_DELIMITER
                            ? fieldByteCount + summary.byteCount()
                            : 0;
            endOffset = startOffset;
        }
        return isInverted;
    }
}
