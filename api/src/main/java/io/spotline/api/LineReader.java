package io.spotline.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * Reads the lines of a split as ranges of a reused buffer. Over all splits of a file, {@link
 * #readLine} yields each line exactly once: a line belongs to the split that holds the line feed
 * before it. Lines end with LF, CRLF or the file, and a UTF-8 byte order mark is skipped.
 *
 * {@snippet :
 * try (LineReader lines = LineReader.open(split)) {
 *     while (lines.readLine()) {
 *         output.emit(parse(lines.getBuffer(), lines.getStart(), lines.getEnd()));
 *     }
 * }
 * }
 */
public final class LineReader implements Closeable {
    /** The length of the longest line that is accepted by default, including its terminator. */
    public static final int MAX_LINE_BYTES = 64 << 20;

    private static final int INITIAL_BUFFER_BYTES = 64 << 10;
    private static final int MAX_APPENDED_LINE_COUNT = 100;
    private static final byte LINE_FEED = '\n';
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

    private final FileSplit split;
    private final SplitInputStream input;
    private final boolean isFirstSplit;
    private final boolean hasLineNumbers;
    private final boolean acceptsNul;
    private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
    private long bufferOffset;
    private int position;
    private int limit;
    private int lineStart;
    private int lineEnd;
    private long lineOffset;
    private long lineNumber;
    private long splitLength;
    private boolean isFileStartChecked;
    private int maxLineBytes = MAX_LINE_BYTES;

    private LineReader(FileSplit split, boolean acceptsNul) throws IOException {
        this.split = split;
        this.acceptsNul = acceptsNul;
        this.input = split.openContent();
        this.isFirstSplit = split.isFirst();
        this.isFileStartChecked = isFirstSplit;
        OptionalLong lineFeedCount = split.countPrecedingLineFeeds();
        this.hasLineNumbers = lineFeedCount.isPresent();
        // The line in which a later split starts is skipped.
        this.lineNumber = isFirstSplit ? 0 : lineFeedCount.orElse(0) + 1;
        this.splitLength = input.getSplitLength();
    }

    /**
     * Returns a reader that is positioned before the first line of {@code split}. A file that
     * {@link BinarySignatures} recognizes is a {@link MalformedRecordException}.
     */
    public static LineReader open(FileSplit split) throws IOException {
        return open(split, /* acceptsNul= */ false);
    }

    /** With {@code acceptsNul=true}, NUL bytes alone do not identify a binary file. */
    public static LineReader open(FileSplit split, boolean acceptsNul) throws IOException {
        LineReader reader = new LineReader(split, acceptsNul);
        try {
            if (split.isFirst()) {
                reader.rejectBinaryFile();
                reader.skipByteOrderMark();
                reader.rejectCarriageReturnLines();
            } else {
                reader.skipPartialLine();
            }
            return reader;
        } catch (IOException | RuntimeException exception) {
            reader.close();
            throw exception;
        }
    }

    /**
     * Like {@link #open}, for a file whose first line is like any other: no signature is
     * recognized, and a leading U+FEFF is kept.
     */
    public static LineReader openVerbatim(FileSplit split) throws IOException {
        LineReader reader =
                split.isFirst() ? new LineReader(split, /* acceptsNul= */ true) : open(split);
        reader.isFileStartChecked = true;
        return reader;
    }

    /** Raises the limit on a line to {@code byteCount}, but not above 1 GiB. */
    public void allowLineBytes(long byteCount) {
        maxLineBytes = Math.clamp(byteCount, maxLineBytes, 1 << 30);
    }

    /** Advances to the next line if it belongs to the split, and returns whether it did. */
    public boolean readLine() throws IOException {
        // Buffering the line's first byte guarantees that splitLength is known if it matters.
        return (position < limit || fillBuffer())
                && (bufferOffset + position <= splitLength || (isFirstSplit && lineNumber == 0))
                && readContinuationLine();
    }

    /** Like {@link #readLine}, but skips blank lines. */
    public boolean readNonBlankLine() throws IOException {
        while (readLine()) {
            if (!isBlank()) {
                return true;
            }
        }
        return false;
    }

    /**
     * Advances to the next line even past the end of the split, to finish a record of several
     * lines. Returns false at the end of the file.
     */
    public boolean readContinuationLine() throws IOException {
        int end = ByteArrays.findByte(buffer, position, limit, LINE_FEED);
        if (end == limit) {
            end = bufferLine(0);
            if (position == limit) {
                return false;
            }
        }
        advanceLine(end);
        return true;
    }

    /**
     * A fast path of {@link #readContinuationLine} that validates the line in the same pass. It
     * advances only if every byte of the next line is from {@code min} to {@code max}, which are
     * printable ASCII characters. It may also decline such a line, so false proves nothing.
     */
    public boolean tryReadLineWithin(char min, char max) {
        int end = ByteArrays.findByteOutside(buffer, position, limit, min, max);
        if (end == limit || buffer[end] != LINE_FEED) {
            return false;
        }
        advanceLine(end);
        return true;
    }

    /**
     * A fast path of {@link #readLine} that splits the line at its tabs in the same pass. It
     * declines a line near the end of the buffer, so false proves nothing.
     */
    boolean tryReadFields(ByteFields fields) {
        if (bufferOffset + position > splitLength) {
            return false;
        }
        byte[] bytes = buffer;
        int fieldStart = position;
        fields.clearFields(bytes);
        for (int index = position; index <= limit - Integer.SIZE; index += Integer.SIZE) {
            for (int marks = ByteArrays.markControlBytes(bytes, index);
                    marks != 0;
                    marks &= marks - 1) {
                int end = index + Integer.numberOfTrailingZeros(marks);
                if (bytes[end] == LINE_FEED) {
                    advanceLine(end);
                    fields.addField(fieldStart, lineEnd);
                    return true;
                }
                if (bytes[end] == '\t') {
                    fields.addField(fieldStart, end);
                    fieldStart = end + 1;
                }
            }
        }
        return false;
    }

    /**
     * A fast path of {@link #readLine} for a line of tab-separated integers. It advances only if
     * the line has one field per element of {@code values}, each with an optional minus sign and 1
     * to 16 digits. It may also decline such a line, so false proves nothing.
     */
    public boolean tryReadIntegers(long[] values) {
        if (bufferOffset + position > splitLength) {
            return false;
        }
        int end = IntegerLines.parseLine(buffer, position, limit, values);
        if (end < 0) {
            return false;
        }
        advanceLine(end);
        return true;
    }

    /**
     * Returns the first byte of a later line (its terminator if it is empty), or -1 at the end of
     * the file. Invalidates the range of the current line.
     *
     * @param skippedLineCount 0 for the next line
     */
    public int peekFirstByte(int skippedLineCount) throws IOException {
        int distance = findLineDistance(skippedLineCount);
        return distance < 0 ? -1 : Byte.toUnsignedInt(buffer[position + distance]);
    }

    /**
     * Like {@link #peekFirstByte}, but returns a copy of the line without its terminator and
     * trailing spaces. The copy is empty at the end of the file.
     */
    public byte[] peekStrippedLine(int skippedLineCount) throws IOException {
        int distance = findLineDistance(skippedLineCount);
        if (distance < 0) {
            return new byte[0];
        }
        int end = bufferLine(distance);
        int start = position + distance;
        while (end > start && (buffer[end - 1] == ' ' || buffer[end - 1] == '\r')) {
            end--;
        }
        return Arrays.copyOfRange(buffer, start, end);
    }

    /** Returns the distance from {@code position} to a later line, or -1 if the file ends first. */
    private int findLineDistance(int skippedLineCount) throws IOException {
        int distance = 0;
        for (int lineIndex = 0; lineIndex < skippedLineCount; lineIndex++) {
            int end = bufferLine(distance);
            if (end == limit) {
                return -1;
            }
            distance = end + 1 - position;
        }
        return position + distance < limit || fillBuffer() ? distance : -1;
    }

    /** Returns the array that holds the current line, which is valid until the next read. */
    public byte[] getBuffer() {
        return buffer;
    }

    /** Returns the index of the current line's first byte in {@link #getBuffer}. */
    public int getStart() {
        return lineStart;
    }

    /** Returns the index after the current line's last byte, excluding its terminator. */
    public int getEnd() {
        return lineEnd;
    }

    public int getLength() {
        return lineEnd - lineStart;
    }

    /** Returns whether the current line is empty or only spaces. Tabs count as content. */
    public boolean isBlank() {
        return lineEnd == lineStart
                || (buffer[lineStart] == ' '
                        && ByteArrays.findByteOutside(buffer, lineStart, lineEnd, ' ', ' ')
                                == lineEnd);
    }

    /** Removes the spaces at the end of the current line. */
    public void stripTrailingSpaces() {
        while (lineEnd > lineStart && buffer[lineEnd - 1] == ' ') {
            lineEnd--;
        }
    }

    public boolean startsWith(char asciiCharacter) {
        return lineEnd > lineStart && buffer[lineStart] == asciiCharacter;
    }

    /** Decodes the current line; invalid UTF-8 is a {@link MalformedRecordException}. */
    public String decodeLine() {
        return decodeRange(lineStart, lineEnd);
    }

    /** Decodes a range of the buffer; invalid UTF-8 is a {@link MalformedRecordException}. */
    public String decodeRange(int start, int end) {
        String text = new String(buffer, start, end - start, UTF_8);
        if (!ByteArrays.isExactDecoding(text, buffer, start, end)) {
            throw createException(ByteArrays.INVALID_UTF8_MESSAGE);
        }
        return text;
    }

    /** Returns an exception that names the position of the current line and {@code cause}. */
    public MalformedRecordException createException(String cause) {
        if (!isFileStartChecked) {
            // Any split of a binary file can fail first, but only its start identifies the format.
            isFileStartChecked = true;
            try {
                open(split.getWholeFile(), acceptsNul).close();
            } catch (MalformedRecordException exception) {
                return exception;
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
        String location = hasLineNumbers ? "line " + lineNumber : input.describeOffset(lineOffset);
        return new MalformedRecordException(location + ": " + cause);
    }

    /** Passes the current line to {@link FileSplit#rejectRecord}. */
    public void rejectLine(MalformedRecordException cause) {
        split.rejectRecord(Arrays.copyOfRange(buffer, lineStart, lineEnd), cause);
    }

    @Override
    public void close() throws IOException {
        input.close();
    }

    /** Makes the bytes up to the line feed (or the end of the file) at {@code end} current. */
    private void advanceLine(int end) {
        lineStart = position;
        lineEnd = end > position && buffer[end - 1] == '\r' ? end - 1 : end;
        lineOffset = bufferOffset + position;
        lineNumber++;
        position = Math.min(end + 1, limit);
    }

    private void rejectBinaryFile() throws IOException {
        boolean hasInput = true;
        while (hasInput && limit < BinarySignatures.PREFIX_BYTES) {
            hasInput = fillBuffer();
        }
        BinarySignatures.rejectBinaryContent(buffer, limit, acceptsNul);
    }

    private void skipByteOrderMark() {
        int length = BYTE_ORDER_MARK.length;
        if (Arrays.equals(buffer, 0, Math.min(limit, length), BYTE_ORDER_MARK, 0, length)) {
            position = length;
        }
    }

    /** Such a file would otherwise pass for one line, such as a title or a comment. */
    private void rejectCarriageReturnLines() throws IOException {
        int end = bufferLine(0);
        if (ByteArrays.findByte(buffer, position, end, (byte) '\r') >= end - 1) {
            return;
        }
        // An editor may have appended empty lines.
        for (int lineIndex = 1; lineIndex <= MAX_APPENDED_LINE_COUNT; lineIndex++) {
            int firstByte = peekFirstByte(lineIndex);
            if (firstByte >= 0 && firstByte != LINE_FEED && firstByte != '\r') {
                return;
            }
        }
        throw new MalformedRecordException("line 1: lines end with CR; convert them to LF or CRLF");
    }

    private void skipPartialLine() throws IOException {
        while (bufferOffset + position <= splitLength && (position < limit || fillBuffer())) {
            position = ByteArrays.findByte(buffer, position, limit, LINE_FEED);
            if (position < limit) {
                position++;
                return;
            }
        }
    }

    /**
     * Buffers the line that starts {@code distance} bytes after {@code position}. Returns the index
     * of its line feed, or {@code limit} if the file ends first.
     */
    private int bufferLine(int distance) throws IOException {
        int scannedLength = distance;
        while (true) {
            int end = ByteArrays.findByte(buffer, position + scannedLength, limit, LINE_FEED);
            if (end < limit) {
                return end;
            }
            scannedLength = limit - position;
            if (!fillBuffer()) {
                return limit;
            }
        }
    }

    /** Appends input to the unread bytes, which may move. Returns false at the end of the file. */
    private boolean fillBuffer() throws IOException {
        if (position > 0) {
            System.arraycopy(buffer, position, buffer, 0, limit - position);
            bufferOffset += position;
            limit -= position;
            position = 0;
        }
        if (limit == buffer.length) {
            if (limit >= maxLineBytes) {
                lineNumber++;
                lineOffset = bufferOffset;
                throw createException("the line exceeds the limit of " + maxLineBytes + " bytes");
            }
            buffer = Arrays.copyOf(buffer, Math.min(2 * limit, maxLineBytes));
        }
        int byteCount = input.read(buffer, limit, buffer.length - limit);
        splitLength = input.getSplitLength();
        limit += Math.max(byteCount, 0);
        return byteCount >= 0;
    }
}
