package io.spotline.api;

import java.util.Arrays;

/**
 * The tab-separated fields of a {@link LineReader}'s current line. Field indexes start at 0; error
 * messages count columns from 1.
 */
public final class TabFields {
    private static final int MAX_SAFE_DIGIT_COUNT = 18;
    private static final int MAX_QUOTED_LENGTH = 80;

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
        byte[] buffer = lines.getBuffer();
        int end = lines.getEnd();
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

    /** Returns whether the field is absent, empty or exactly {@code placeholder}. */
    public boolean isMissing(int index, char placeholder) {
        return index >= fieldCount
                || getLength(index) == 0
                || (getLength(index) == 1 && lines.getBuffer()[boundaries[index]] == placeholder);
    }

    public String decodeString(int index) {
        return lines.decodeRange(boundaries[index], getEnd(index));
    }

    public byte[] copyBytes(int index) {
        return Arrays.copyOfRange(lines.getBuffer(), boundaries[index], getEnd(index));
    }

    /** Parses a decimal integer between {@code min} and {@code max} inclusive. */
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
        try {
            value = Long.parseLong(decodeString(index).strip());
        } catch (NumberFormatException exception) {
            throw createException(index, "an integer");
        }
        if (value < min || value > max) {
            throw createException(index, "an integer from " + min + " to " + max);
        }
        return value;
    }

    /** Parses a number with a decimal point, an optional exponent, NaN or Infinity. */
    public double parseDouble(int index) {
        String text = decodeString(index).strip();
        try {
            double value = Double.parseDouble(text);
            // Double.parseDouble also accepts Java's type suffixes, as in "5d".
            if ("dDfF".indexOf(text.charAt(text.length() - 1)) < 0) {
                return value;
            }
        } catch (NumberFormatException exception) {
            throw createException(index, "a number");
        }
        throw createException(index, "a number without a suffix");
    }

    /** Returns an exception that names the line, the column, its value and {@code expected}. */
    public MalformedRecordException createException(int index, String expected) {
        String value = decodeString(index);
        if (value.length() > MAX_QUOTED_LENGTH) {
            value = value.substring(0, MAX_QUOTED_LENGTH) + "...";
        }
        return lines.createException(
                "column %d is \"%s\", expected %s".formatted(index + 1, value, expected));
    }

    private int getEnd(int index) {
        return boundaries[index + 1] - 1;
    }
}
