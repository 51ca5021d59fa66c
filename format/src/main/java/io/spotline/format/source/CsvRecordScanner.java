package io.spotline.format.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ByteArrays;
import io.spotline.api.CsvOptions;
import io.spotline.api.RecordScanner;
import java.util.Arrays;

/** Finds the line feeds outside quotes, by the rules of {@link CsvRows}. */
final class CsvRecordScanner implements RecordScanner {
    private static final byte QUOTE = '"';
    private static final byte LINE_FEED = '\n';
    private static final byte CARRIAGE_RETURN = '\r';

    private enum State {
        OUTSIDE_QUOTES,
        INSIDE_QUOTES,
        /** After a quote that closes a field, unless another quote follows. */
        AFTER_QUOTE
    }

    private final byte[] separator;
    private State state = State.OUTSIDE_QUOTES;
    private long recordCount;
    private boolean isAtFieldStart = true;

    /** How many of the last bytes outside quotes are the start of a separator. */
    private int separatorPrefixLength;

    CsvRecordScanner(CsvOptions options) {
        separator = options.separator().getBytes(UTF_8);
    }

    @Override
    public int scanBytes(byte[] bytes, int start, int end, long maxRecordCount) {
        for (int index = start; (index = skipText(bytes, index, end)) < end; index++) {
            byte value = bytes[index];
            if (value == QUOTE) {
                state =
                        switch (state) {
                            case INSIDE_QUOTES -> State.AFTER_QUOTE;
                            case AFTER_QUOTE -> State.INSIDE_QUOTES;
                            case OUTSIDE_QUOTES -> isAtFieldStart ? State.INSIDE_QUOTES : state;
                        };
            } else if (value == LINE_FEED || value == CARRIAGE_RETURN || value == separator[0]) {
                state = State.OUTSIDE_QUOTES;
            } else {
                return MALFORMED;
            }
            matchSeparator(value);
            if (value == LINE_FEED && ++recordCount >= maxRecordCount) {
                return index;
            }
        }
        return end;
    }

    /** Returns the index of the next byte that can change the state or end a record. */
    private int skipText(byte[] bytes, int start, int end) {
        if (state != State.OUTSIDE_QUOTES) {
            return state == State.AFTER_QUOTE
                    ? start
                    : ByteArrays.findByte(bytes, start, end, QUOTE);
        }
        int textEnd = ByteArrays.findAnyByte(bytes, start, end, QUOTE, QUOTE, LINE_FEED);
        // The occurrences of a longer separator can overlap, so they are matched from the left.
        int first = separator.length == 1 ? Math.max(start, textEnd - 1) : start;
        for (int index = first; index < textEnd; index++) {
            matchSeparator(bytes[index]);
        }
        return textEnd;
    }

    private void matchSeparator(byte value) {
        int matchedLength = separatorPrefixLength;
        int length = matchedLength;
        while (length >= 0
                && !(separator[length] == value
                        && Arrays.equals(
                                separator,
                                0,
                                length,
                                separator,
                                matchedLength - length,
                                matchedLength))) {
            length--;
        }
        boolean isComplete = length + 1 == separator.length;
        separatorPrefixLength = isComplete ? 0 : length + 1;
        isAtFieldStart = isComplete || value == LINE_FEED || value == CARRIAGE_RETURN;
    }

    @Override
    public long getRecordCount() {
        return recordCount;
    }
}
