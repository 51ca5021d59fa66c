package io.spotline.format.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ByteArrays;
import io.spotline.format.codec.Utf8;
import io.spotline.protocol.message.TsvColumns;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A growing buffer of UTF-8 lines. Each field method appends a value and a tab. */
final class LineBuffer {
    private static final int MAX_INTEGER_FIELD_BYTES = 21;
    private static final int MAX_PLAIN_SCALE = 100;
    private static final int MAX_QUOTED_BYTES = 80;

    private final TsvValueTracker values;
    private byte[] bytes = new byte[1 << 12];
    private int length;

    LineBuffer() {
        this(new TsvValueTracker());
    }

    LineBuffer(TsvValueTracker values) {
        this.values = values;
    }

    int getLength() {
        return length;
    }

    /** Writes the content to {@code output} and empties the buffer. */
    void drainTo(OutputStream output) throws IOException {
        output.write(bytes, 0, length);
        length = 0;
    }

    /** Returns the content and empties the buffer. */
    byte[] takeBytes() {
        byte[] content = Arrays.copyOf(bytes, length);
        length = 0;
        return content;
    }

    void appendLine(String line) {
        appendTerminated(Utf8.encodeText(line), '\n');
    }

    /** Replaces the tab after the last field by a line feed. */
    void endRow() {
        bytes[length - 1] = '\n';
    }

    /** Throws if readers would skip or alter the unterminated row at {@code rowStart}. */
    void checkRow(int rowStart) {
        // Only a tab, a space or a non-ASCII (negative) byte can start such a row.
        if (bytes[rowStart] > ' ') {
            return;
        }
        String row = new String(bytes, rowStart, length - 1 - rowStart, UTF_8);
        if (row.startsWith("\uFEFF")) {
            throw createValueException(
                    row, "starts with U+FEFF, which is read as a byte order mark");
        }
        if (row.chars().allMatch(character -> character == ' ')) {
            throw createValueException(row, "is skipped as a blank line");
        }
    }

    /** See {@link TsvValueTracker#addValue}. */
    void trackValue(int columnIndex, @Nullable Object value) {
        values.addValue(columnIndex, value);
    }

    void trackCsvRow() {
        values.addCsvRow();
    }

    TsvColumns takeColumns() {
        return values.takeColumns();
    }

    /** Throws if the last field, which holds a value, equals {@code nullMarker}. */
    void checkLastField(byte[] nullMarker) {
        int start = length - 1 - nullMarker.length;
        if (start >= 0
                && (start == 0 || bytes[start - 1] == '\t' || bytes[start - 1] == '\n')
                && Arrays.equals(bytes, start, length - 1, nullMarker, 0, nullMarker.length)) {
            throw createValueException(new String(nullMarker, UTF_8), "equals nullMarker");
        }
    }

    void appendNullField(byte[] nullMarker) {
        appendTerminated(nullMarker, '\t');
    }

    void appendIntegerField(long value) {
        reserveBytes(MAX_INTEGER_FIELD_BYTES);
        if (value < 0) {
            bytes[length++] = '-';
        }
        // Digits are taken from the negated magnitude, which also exists for Long.MIN_VALUE.
        long remainder = value < 0 ? value : -value;
        int digitCount = 1;
        for (long bound = -10; digitCount < 19 && remainder <= bound; bound *= 10) {
            digitCount++;
        }
        for (int index = length + digitCount - 1; index >= length; index--) {
            long quotient = remainder / 10;
            bytes[index] = (byte) ('0' + quotient * 10 - remainder);
            remainder = quotient;
        }
        length += digitCount;
        bytes[length++] = '\t';
    }

    /** Uses an exponent only where plain digits would lose the scale, or be very long. */
    void appendDecimalField(BigDecimal value) {
        boolean isPlain = value.scale() >= 0 && value.scale() <= MAX_PLAIN_SCALE;
        appendTextField(isPlain ? value.toPlainString() : value.toString());
    }

    void appendEnumField(Enum<?> value) {
        appendTextField(value.name());
    }

    void appendTextField(Object value) {
        appendBytesField(Utf8.encodeText(value.toString()));
    }

    void appendBytesField(byte[] value) {
        int index = ByteArrays.findByteOutside(value, 0, value.length, ' ', '~');
        for (; index < value.length; index++) {
            if (value[index] == '\t' || value[index] == '\n' || value[index] == '\r') {
                throw new IllegalArgumentException(
                        "a TSV value contains a tab or line break at byte %d: \"%s\""
                                .formatted(
                                        index,
                                        new String(
                                                value,
                                                0,
                                                Math.min(value.length, MAX_QUOTED_BYTES),
                                                UTF_8)));
            }
        }
        appendTerminated(value, '\t');
    }

    private static IllegalArgumentException createValueException(String value, String cause) {
        return new IllegalArgumentException(
                "the TSV value \"%.80s\" %s, so it cannot be read back; change the value or nullMarker"
                        .formatted(value, cause));
    }

    private void appendTerminated(byte[] value, char terminator) {
        reserveBytes(value.length + 1);
        System.arraycopy(value, 0, bytes, length, value.length);
        length += value.length;
        bytes[length++] = (byte) terminator;
    }

    private void reserveBytes(int byteCount) {
        if (bytes.length - length < byteCount) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + byteCount));
        }
    }
}
