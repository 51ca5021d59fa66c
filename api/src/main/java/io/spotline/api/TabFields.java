package io.spotline.api;

import java.util.Arrays;

/** The tab-separated fields of a {@link LineReader}'s current line. Quotes are ordinary text. */
public final class TabFields extends Fields {
    private static final int MAX_SAFE_DIGIT_COUNT = 18;

    private final LineReader lines;
    // Field i spans boundaries[i] to boundaries[i + 1] - 1.
    private int[] boundaries = new int[16];
    private int fieldCount;

    public TabFields(LineReader lines) {
        this.lines = lines;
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
     * Like {@link #splitLine(int)}, for fields that runs of spaces separate. It overwrites the
     * current line, so that the last field has the rest with tabs as separators.
     */
    public int splitLineAtSpaces(int maxFieldCount) {
        byte[] buffer = lines.getBuffer();
        int end = lines.getStart();
        boolean followsSpace = false;
        for (int index = lines.getStart(); index < lines.getEnd(); index++) {
            byte value = buffer[index];
            if (value != ' ') {
                if (followsSpace && end > lines.getStart()) {
                    buffer[end++] = '\t';
                }
                buffer[end++] = value;
            }
            followsSpace = value == ' ';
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

    public int getLength(int index) {
        return getEnd(index) - boundaries[index];
    }

    /** Returns whether the field is absent, empty or a single period. */
    @Override
    public boolean isNull(int index) {
        return index >= fieldCount
                || getLength(index) == 0
                || (getLength(index) == 1 && lines.getBuffer()[boundaries[index]] == '.');
    }

    @Override
    public String decodeString(int index) {
        return lines.decodeRange(boundaries[index], getEnd(index));
    }

    @Override
    public byte[] copyBytes(int index) {
        return Arrays.copyOfRange(lines.getBuffer(), boundaries[index], getEnd(index));
    }

    @Override
    public long parseInteger(int index, long min, long max) {
        byte[] buffer = lines.getBuffer();
        int end = getEnd(index);
        int position = boundaries[index];
        long value = 0;
        if (position < end && end - position <= MAX_SAFE_DIGIT_COUNT) {
            while (position < end && buffer[position] >= '0' && buffer[position] <= '9') {
                value = value * 10 + (buffer[position++] - '0');
            }
            if (position == end && value >= min && value <= max) {
                return value;
            }
        }
        return super.parseInteger(index, min, max);
    }

    @Override
    protected MalformedRecordException createRowException(String cause) {
        return lines.createException(cause);
    }

    private int getEnd(int index) {
        return boundaries[index + 1] - 1;
    }
}
