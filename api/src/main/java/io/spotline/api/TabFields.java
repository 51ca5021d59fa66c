package io.spotline.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/** The tab-separated fields of a {@link LineReader}'s current line. Quotes are ordinary text. */
public final class TabFields extends ByteFields {
    private final LineReader lines;
    // Field i spans boundaries[i] to boundaries[i + 1] - 1.
    private int[] boundaries = new int[16];
    private int fieldCount;
    private final byte[] nullMarker;
    private final boolean isEmptyNull;

    public TabFields(LineReader lines) {
        this(lines, TsvOptions.DEFAULT);
    }

    public TabFields(LineReader lines, TsvOptions options) {
        this.lines = lines;
        this.nullMarker = options.nullMarker().orElse(".").getBytes(US_ASCII);
        this.isEmptyNull = options.nullMarker().orElse("").isEmpty();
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
        boundaries[0] = start;
        fieldCount = 0;
        while (start <= end) {
            if (++fieldCount == boundaries.length) {
                boundaries = Arrays.copyOf(boundaries, 2 * fieldCount);
            }
            boolean isLast = fieldCount == maxFieldCount;
            start = 1 + (isLast ? end : ByteArrays.findByte(buffer, start, end, (byte) '\t'));
            boundaries[fieldCount] = start;
        }
        return fieldCount;
    }

    /** Returns whether the field is absent or stands for null; see {@link TsvOptions}. */
    @Override
    public boolean isNull(int index) {
        if (index >= fieldCount) {
            return true;
        }
        int length = getLength(index);
        return length == 0
                ? isEmptyNull
                : length == nullMarker.length
                        && startsWith(index, nullMarker[0])
                        && Arrays.equals(
                                lines.getBuffer(),
                                boundaries[index],
                                getEnd(index),
                                nullMarker,
                                0,
                                length);
    }

    /** Returns whether a space occurs in the first {@code fieldCount} fields. */
    public boolean containsSpace(int fieldCount) {
        int end = getEnd(fieldCount - 1);
        return ByteArrays.findByte(getBuffer(), boundaries[0], end, (byte) ' ') < end;
    }

    @Override
    public MalformedRecordException createRowException(String cause) {
        return lines.createException(cause);
    }

    @Override
    protected byte[] getBuffer() {
        return lines.getBuffer();
    }

    @Override
    protected int getStart(int index) {
        return boundaries[index];
    }

    @Override
    protected int getEnd(int index) {
        return boundaries[index + 1] - 1;
    }
}
