package io.spotline.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/** The tab-separated fields of a {@link LineReader}'s current line. Quotes are ordinary text. */
public final class TabFields extends Fields {
    private static final int MAX_SAFE_DIGIT_COUNT = 18;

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

    public boolean startsWith(int index, byte value) {
        return getLength(index) > 0 && lines.getBuffer()[boundaries[index]] == value;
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
        int digitCount = end - boundaries[index];
        if (digitCount > 0 && digitCount <= MAX_SAFE_DIGIT_COUNT) {
            long value = parseDigits(buffer, end, digitCount);
            if (value >= 0 && value >= min && value <= max) {
                return value;
            }
        }
        return super.parseInteger(index, min, max);
    }

    /**
     * Parses the digits before {@code end}, eight at a time and without a branch per digit. Returns
     * -1 if a byte is no digit, or if a word would start before the buffer.
     */
    private static long parseDigits(byte[] buffer, int end, int digitCount) {
        if (end < Long.BYTES) {
            return -1;
        }
        long word = ByteArrays.getWord(buffer, end - Long.BYTES) ^ 0x3030303030303030L;
        word &= -1L << (Byte.SIZE * Math.max(Long.BYTES - digitCount, 0));
        if (((word | (word + 0x7676767676767676L)) & 0x8080808080808080L) != 0) {
            return -1;
        }
        // Each step joins neighboring numbers: digits to pairs, pairs to fours, and fours to eight.
        word = (word * 10 + (word >>> 8)) & 0x00ff00ff00ff00ffL;
        word = (word * 100 + (word >>> 16)) & 0x0000ffff0000ffffL;
        long value = (word * 10_000 + (word >>> 32)) & 0xffffffffL;
        if (digitCount <= Long.BYTES) {
            return value;
        }
        long leadingValue = parseDigits(buffer, end - Long.BYTES, digitCount - Long.BYTES);
        return leadingValue < 0 ? -1 : leadingValue * 100_000_000 + value;
    }

    @Override
    protected MalformedRecordException createRowException(String cause) {
        return lines.createException(cause);
    }

    private int getEnd(int index) {
        return boundaries[index + 1] - 1;
    }
}
