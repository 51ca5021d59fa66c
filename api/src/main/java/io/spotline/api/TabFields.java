package io.spotline.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;

/** The tab-separated fields of a {@link LineReader}'s current line. Quotes are ordinary text. */
public final class TabFields extends ByteFields {
    /** Tests whether a field that is empty, or else equals the null marker, is a value. */
    @FunctionalInterface
    public interface ValuePredicate {
        boolean isValue(int fieldIndex, boolean isEmpty);
    }

    private final LineReader lines;
    private final ValuePredicate valuePredicate;
    private final byte[] nullMarker;
    private final boolean isEmptyNull;

    public TabFields(LineReader lines) {
        this(lines, TsvOptions.DEFAULT);
    }

    public TabFields(LineReader lines, TsvOptions options) {
        this(lines, options, (_, _) -> false);
    }

    /**
     * Makes an exception to the null rule of {@code options} wherever {@code valuePredicate} is
     * true.
     */
    public TabFields(LineReader lines, TsvOptions options, ValuePredicate valuePredicate) {
        this.lines = lines;
        this.valuePredicate = valuePredicate;
        this.nullMarker = options.nullMarker().orElse(".").getBytes(US_ASCII);
        this.isEmptyNull = options.nullMarker().orElse("").isEmpty();
    }

    /**
     * Advances to the split's next line that is not blank, splits it, and returns the number of
     * fields; or 0 at the end of the split.
     */
    public int readRow() throws IOException {
        if (lines.tryReadFields(this) && !lines.isBlank()) {
            return getFieldCount();
        }
        return lines.readNonBlankLine() ? splitLine() : 0;
    }

    /** Splits the current line and returns the number of fields. */
    public int splitLine() {
        return splitLine(Integer.MAX_VALUE);
    }

    /** Splits the current line into at most {@code maxFieldCount} fields; the last has the rest. */
    public int splitLine(int maxFieldCount) {
        return splitRange(lines.getEnd(), maxFieldCount);
    }

    /**
     * Like {@link #splitLine(int)}, for fields that runs of spaces and tabs separate. It overwrites
     * the current line, so that the last field has the rest with tabs as separators.
     */
    public int splitLineAtSpaces(int maxFieldCount) {
        byte[] buffer = lines.getBuffer();
        int end = lines.getStart();
        boolean followsSpace = false;
        for (int index = lines.getStart(); index < lines.getEnd(); index++) {
            byte value = buffer[index];
            boolean isSpace = value == ' ' || value == '\t';
            if (!isSpace) {
                if (followsSpace && end > lines.getStart()) {
                    buffer[end++] = '\t';
                }
                buffer[end++] = value;
            }
            followsSpace = isSpace;
        }
        return splitRange(end, maxFieldCount);
    }

    private int splitRange(int end, int maxFieldCount) {
        byte[] buffer = lines.getBuffer();
        int start = lines.getStart();
        clearFields(buffer);
        while (start <= end) {
            boolean isLast = getFieldCount() + 1 == maxFieldCount;
            int fieldEnd = isLast ? end : ByteArrays.findByte(buffer, start, end, (byte) '\t');
            addField(start, fieldEnd);
            start = fieldEnd + 1;
        }
        return getFieldCount();
    }

    /** Returns whether the field is absent or stands for null; see {@link TsvOptions}. */
    @Override
    public boolean isNull(int index) {
        return index >= getFieldCount()
                || ((getLength(index) == 0 ? isEmptyNull : equalsField(index, nullMarker))
                        && !valuePredicate.isValue(index, getLength(index) == 0));
    }

    /** Returns whether a space occurs in the first {@code fieldCount} fields. */
    public boolean containsSpace(int fieldCount) {
        int end = getEnd(fieldCount - 1);
        return ByteArrays.findByte(lines.getBuffer(), getStart(0), end, (byte) ' ') < end;
    }

    @Override
    public MalformedRecordException createRowException(String cause) {
        return lines.createException(cause);
    }
}
