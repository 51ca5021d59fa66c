package io.spotline.format.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.BinarySignatures;
import io.spotline.api.ByteArrays;
import io.spotline.api.ByteFields;
import io.spotline.api.CsvOptions;
import io.spotline.api.FileSplit;
import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.SplitInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of a CSV split as ranges of a reused buffer. Rows end with LF, CRLF or CR, and a
 * quote inside an unquoted field is ordinary text. A split's last row is the first one that ends
 * with a line feed beyond the split.
 */
final class CsvRows extends ByteFields implements Closeable {
    private static final int MAX_FIELD_COUNT = 1 << 20;
    private static final int INCOMPLETE = -1;
    private static final byte QUOTE = '"';
    private static final byte LINE_FEED = '\n';
    private static final byte CARRIAGE_RETURN = '\r';
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

    private final SplitInputStream input;
    private final boolean isFirstSplit;
    private final boolean hasLineNumbers;
    private final boolean isProbe;
    private final byte[] separator;
    private final byte @Nullable [] nullMarker;
    private byte[] buffer = new byte[64 << 10];
    private long bufferOffset;
    private int rowStart;
    private int position;
    private int limit;
    private boolean isInputEnded;
    private boolean isSplitEnded;
    private boolean isQuotingEnabled = true;
    private boolean hasEmptyTextRows;
    private long lineNumber;
    private long nextLineNumber;

    private boolean hasQuotedField;
    private boolean hasDoubledQuote;
    private boolean endsInQuotes;

    /**
     * @param isProbe whether the input ends with the first line feed beyond the split, which may be
     *     inside quotes
     */
    CsvRows(FileSplit split, CsvOptions options, boolean isProbe) throws IOException {
        this.separator = options.separator().getBytes(UTF_8);
        this.nullMarker = options.nullMarker().map(marker -> marker.getBytes(UTF_8)).orElse(null);
        this.isFirstSplit = split.isFirst();
        OptionalLong lineFeedCount = split.countPrecedingLineFeeds();
        this.hasLineNumbers = lineFeedCount.isPresent();
        this.nextLineNumber = isFirstSplit ? 1 : lineFeedCount.orElse(0) + 2;
        this.isProbe = isProbe;
        this.input = split.openContent();
    }

    /** Advances to the split's first line, and returns whether it has one. Call it once, first. */
    boolean findFirstLine() throws IOException {
        if (isFirstSplit) {
            fillBuffer(BinarySignatures.PREFIX_BYTES);
            BinarySignatures.rejectBinaryContent(buffer, limit);
            position = matchesAt(0, BYTE_ORDER_MARK) ? BYTE_ORDER_MARK.length : 0;
            return true;
        }
        while (!isInputEnded && bufferOffset + position < input.getSplitLength()) {
            fillBuffer(1);
            position = ByteArrays.findByte(buffer, position, limit, LINE_FEED);
            if (position < limit) {
                return bufferOffset + position++ < input.getSplitLength();
            }
        }
        return false;
    }

    /** Advances to the next row of the split, and returns whether there is one. */
    boolean readRow() throws IOException {
        return readRow(false);
    }

    /** With {@code startsInQuotes}, reads the rest of a row from inside a quoted field. */
    boolean readRow(boolean startsInQuotes) throws IOException {
        lineNumber = nextLineNumber;
        while (!isSplitEnded && (position < limit || !isInputEnded)) {
            rowStart = position;
            int end = scanRow(startsInQuotes);
            if (end != INCOMPLETE) {
                position = end;
                nextLineNumber +=
                        1 + (hasQuotedField && hasLineNumbers ? countInnerLineFeeds() : 0);
                isSplitEnded = endsWithLineFeed() && crossesSplitEnd();
                return true;
            }
            // Doubling the buffered part of the row keeps the repeated scans linear.
            fillBuffer(2 * (limit - position) + 1);
        }
        return false;
    }

    /** Makes quotes ordinary text in all later rows, so that each line is one row. */
    void disableQuoting() {
        isQuotingEnabled = false;
    }

    /** Finds the fields of the row at {@code position}, and returns the index after it. */
    private int scanRow(boolean startsInQuotes) {
        byte[] bytes = buffer;
        int index = position;
        clearFields(bytes);
        hasQuotedField = false;
        hasDoubledQuote = false;
        for (boolean isInQuotes = startsInQuotes; ; isInQuotes = false) {
            if (isInQuotes || (index < limit && bytes[index] == QUOTE && isQuotingEnabled)) {
                hasQuotedField = true;
                int start = isInQuotes ? index : index + 1;
                index = findClosingQuote(start);
                addField(start, index);
                if (index == limit) {
                    return handleUnclosedQuote();
                }
                index++;
            } else {
                int start = index;
                index = findUnquotedEnd(start);
                addField(start, index);
            }
            // The next bytes decide between a quote and a doubled one, and between CR and CRLF.
            if (limit - index <= separator.length && !isInputEnded) {
                return INCOMPLETE;
            } else if (index == limit) {
                return index;
            } else if (bytes[index] == LINE_FEED) {
                return index + 1;
            } else if (bytes[index] == CARRIAGE_RETURN) {
                return index + (index + 1 < limit && bytes[index + 1] == LINE_FEED ? 2 : 1);
            } else if (!isSeparatorAt(index)) {
                throw createRowException(
                        "column %d has text after its closing quote; check the separator, and double each quote inside a quoted value"
                                .formatted(getFieldCount()));
            } else if (getFieldCount() == MAX_FIELD_COUNT) {
                throw createRowException("the row has over " + MAX_FIELD_COUNT + " columns");
            }
            index += separator.length;
        }
    }

    private int findClosingQuote(int start) {
        int index = ByteArrays.findByte(buffer, start, limit, QUOTE);
        while (index + 1 < limit && buffer[index + 1] == QUOTE) {
            hasDoubledQuote = true;
            index = ByteArrays.findByte(buffer, index + 2, limit, QUOTE);
        }
        return index;
    }

    private int findUnquotedEnd(int start) {
        for (int index = start; ; index++) {
            index =
                    ByteArrays.findAnyByte(
                            buffer, index, limit, separator[0], LINE_FEED, CARRIAGE_RETURN);
            if (index == limit || buffer[index] != separator[0] || isSeparatorAt(index)) {
                return index;
            }
        }
    }

    private int handleUnclosedQuote() {
        if (!isInputEnded) {
            return INCOMPLETE;
        }
        if (!isProbe) {
            throw createRowException(
                    "the quote that opens column " + getFieldCount() + " is not closed");
        }
        endsInQuotes = true;
        return limit;
    }

    private boolean isSeparatorAt(int index) {
        return buffer[index] == separator[0]
                && (separator.length == 1 || matchesAt(index, separator));
    }

    private boolean matchesAt(int index, byte[] expected) {
        int end = Math.min(limit, index + expected.length);
        return Arrays.equals(buffer, index, end, expected, 0, expected.length);
    }

    private int countInnerLineFeeds() {
        int count = 0;
        int end = getEnd(getFieldCount() - 1);
        for (int index = rowStart;
                (index = ByteArrays.findByte(buffer, index, end, LINE_FEED)) < end;
                index++) {
            count++;
        }
        return count;
    }

    /** Reads until {@code byteCount} bytes follow {@code position}, or the buffer is full. */
    private void fillBuffer(int byteCount) throws IOException {
        System.arraycopy(buffer, position, buffer, 0, limit - position);
        bufferOffset += position;
        limit -= position;
        position = 0;
        rowStart = 0;
        if (limit == buffer.length) {
            if (limit >= LineReader.MAX_LINE_BYTES) {
                throw createRowException(
                        "the row exceeds the limit of %d bytes; check for a quote that is not closed"
                                .formatted(LineReader.MAX_LINE_BYTES));
            }
            buffer = Arrays.copyOf(buffer, 2 * limit);
        }
        while (!isInputEnded && limit < Math.min(byteCount, buffer.length)) {
            int start = limit;
            int readCount = input.read(buffer, start, buffer.length - start);
            isInputEnded = readCount < 0;
            limit += Math.max(readCount, 0);
            if (isProbe) {
                int splitEnd = Math.clamp(input.getSplitLength() - bufferOffset, start, limit);
                int end = ByteArrays.findByte(buffer, splitEnd, limit, LINE_FEED);
                if (end < limit) {
                    limit = end + 1;
                    isInputEnded = true;
                }
            }
        }
    }

    /** Replaces doubled quotes in the buffer. Call it once per row, before reading values. */
    void unescapeQuotes() {
        for (int field = 0; hasDoubledQuote && field < getFieldCount(); field++) {
            if (isQuoted(field)) {
                int end = getStart(field);
                for (int index = end; index < getEnd(field); index++) {
                    buffer[end++] = buffer[index];
                    index += buffer[index] == QUOTE ? 1 : 0;
                }
                setEnd(field, end);
            }
        }
    }

    /** Returns whether the field is quoted although it has no separator, quote or line break. */
    boolean hasOptionalQuotes(int index) {
        int end = getEnd(index);
        return isQuoted(index)
                && findUnquotedEnd(getStart(index)) > end
                && ByteArrays.findByte(buffer, getStart(index), end, QUOTE) == end;
    }

    boolean isQuoted(int index) {
        return hasQuotedField && getStart(index) > rowStart && buffer[getStart(index) - 1] == QUOTE;
    }

    List<String> decodeFields() {
        unescapeQuotes();
        List<String> values = new ArrayList<>();
        for (int index = 0; index < getFieldCount(); index++) {
            values.add(decodeString(index));
        }
        return values;
    }

    /** Returns the row as it is in the file, without its terminator. */
    byte[] copyRowContent() {
        int end = position;
        while (end > rowStart
                && (buffer[end - 1] == LINE_FEED || buffer[end - 1] == CARRIAGE_RETURN)) {
            end--;
        }
        return Arrays.copyOfRange(buffer, rowStart, end);
    }

    /** Returns the offset after the row, from the start of the split. */
    long getOffset() {
        return bufferOffset + position;
    }

    boolean endsWithLineFeed() {
        return buffer[position - 1] == LINE_FEED;
    }

    boolean endsWithCrLf() {
        return position - rowStart > 1
                && buffer[position - 2] == CARRIAGE_RETURN
                && endsWithLineFeed();
    }

    /**
     * Makes {@code ""} a value rather than null in each later row of one field that ends with CRLF.
     */
    void enableEmptyTextRows() {
        hasEmptyTextRows = true;
    }

    /**
     * Returns whether the row has several lines, each of which would have {@code fieldCount} fields
     * without quoting. Call it before {@link #unescapeQuotes}.
     */
    boolean consistsOfUnquotedRows(int fieldCount) {
        if (!hasQuotedField || hasDoubledQuote || countInnerLineFeeds() == 0) {
            return false;
        }
        Pattern separatorPattern = Pattern.compile(new String(separator, UTF_8), Pattern.LITERAL);
        return new String(copyRowContent(), UTF_8)
                .lines()
                .filter(line -> !line.isEmpty())
                .allMatch(
                        line -> separatorPattern.matcher(line).results().count() == fieldCount - 1);
    }

    private boolean crossesSplitEnd() {
        return getOffset() > input.getSplitLength();
    }

    boolean containsQuote() {
        return ByteArrays.findByte(buffer, rowStart, position, QUOTE) < position;
    }

    /** Returns whether the input of a probe has ended inside a quoted field. */
    boolean endsInQuotes() {
        return endsInQuotes;
    }

    /** Returns the number of fields up to the last one that is not empty. */
    int countFilledFields() {
        int count = getFieldCount();
        while (count > 0 && getLength(count - 1) == 0) {
            count--;
        }
        return count;
    }

    boolean isBlank() {
        return getFieldCount() == 1
                && new String(buffer, getStart(0), getLength(0), UTF_8).isBlank();
    }

    @Override
    public boolean isNull(int index) {
        return nullMarker == null
                ? getLength(index) == 0 && !(hasEmptyTextRows && endsWithCrLf())
                : !isQuoted(index) && equalsField(index, nullMarker);
    }

    @Override
    public MalformedRecordException createRowException(String cause) {
        String location =
                hasLineNumbers
                        ? "line " + lineNumber
                        : input.describeOffset(bufferOffset + rowStart);
        return new MalformedRecordException(location + ": " + cause);
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
