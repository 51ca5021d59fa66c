package io.spotline.api;

/** Parses lines of tab-separated integers in one pass, eight digits at a time. */
final class IntegerLines {
    private static final long ZERO_DIGITS = 0x3030303030303030L;
    // A sign, 16 digits and CRLF.
    private static final int MAX_FIELD_BYTES = 19;
    private static final long[] POWERS_OF_TEN = {
        1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000
    };

    private IntegerLines() {}

    /**
     * Fills {@code values} from the line at {@code start}, and returns the index of its line feed.
     * Returns -1 if the line has other content, or if a field starts near {@code limit}.
     */
    static int parseLine(byte[] bytes, int start, int limit, long[] values) {
        int index = start;
        for (int column = 0; index <= limit - MAX_FIELD_BYTES; column++) {
            long word = ByteArrays.getWord(bytes, index);
            boolean isNegative = (byte) word == '-';
            if (isNegative) {
                word = ByteArrays.getWord(bytes, ++index);
            }
            int digitCount = countDigits(word);
            if (digitCount == 0) {
                break;
            }
            long value = convertDigits(word, digitCount);
            index += digitCount;
            // A test of digitCount would be mispredicted where numbers have up to 8 digits.
            if (bytes[index] >= '0') {
                word = ByteArrays.getWord(bytes, index);
                digitCount = countDigits(word);
                if (digitCount == 0) {
                    break;
                }
                value = value * POWERS_OF_TEN[digitCount] + convertDigits(word, digitCount);
                index += digitCount;
            }
            values[column] = isNegative ? -value : value;
            if (column == values.length - 1) {
                if (bytes[index] == '\r') {
                    index++;
                }
                return bytes[index] == '\n' ? index : -1;
            }
            if (bytes[index++] != '\t') {
                break;
            }
        }
        return -1;
    }

    /** Returns the number of digits at the start of {@code word}. */
    private static int countDigits(long word) {
        long digits = word ^ ZERO_DIGITS;
        // A carry starts only at a byte that is no digit, so the lowest mark is exact.
        long marks = (digits | (digits + 0x7676767676767676L)) & 0x8080808080808080L;
        return Long.numberOfTrailingZeros(marks) >>> 3;
    }

    private static long convertDigits(long word, int digitCount) {
        return joinDigits((word ^ ZERO_DIGITS) << (Long.SIZE - Byte.SIZE * digitCount));
    }

    /** Returns the number whose decimal digits are the bytes of {@code digits}, lowest first. */
    static long joinDigits(long digits) {
        // Each step joins neighboring numbers: digits to pairs, pairs to fours, and fours to eight.
        long pairs = (digits * 10 + (digits >>> 8)) & 0x00ff00ff00ff00ffL;
        long fours = (pairs * 100 + (pairs >>> 16)) & 0x0000ffff0000ffffL;
        return (fours * 10_000 + (fours >>> 32)) & 0xffffffffL;
    }
}
