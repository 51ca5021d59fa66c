package io.spotline.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Scans byte arrays eight bytes at a time. Ranges are half-open. */
public final class ByteArrays {
    private static final VarHandle WORDS =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    public static final String INVALID_UTF8_MESSAGE = "invalid UTF-8; convert the file to UTF-8";

    private ByteArrays() {}

    /** Returns the index of the first {@code value} in the range, or {@code end} without one. */
    public static int findByte(byte[] bytes, int start, int end, byte value) {
        long pattern = Byte.toUnsignedLong(value) * LOW_BITS;
        int index = start;
        for (int wordsEnd = findWordsEnd(bytes, end); index < wordsEnd; index += Long.BYTES) {
            long matches = markZeroBytes(getWord(bytes, index) ^ pattern);
            if (matches != 0) {
                return Math.min(index + (Long.numberOfTrailingZeros(matches) >>> 3), end);
            }
        }
        while (index < end && bytes[index] != value) {
            index++;
        }
        return Math.min(index, end);
    }

    /** Returns the number of bytes in the range that equal {@code value}. */
    public static int countByte(byte[] bytes, int start, int end, byte value) {
        long pattern = Byte.toUnsignedLong(value) * LOW_BITS;
        int count = 0;
        int index = start;
        for (; index <= end - Long.BYTES; index += Long.BYTES) {
            long word = getWord(bytes, index) ^ pattern;
            count += Long.bitCount(~(((word & ~HIGH_BITS) + ~HIGH_BITS) | word) & HIGH_BITS);
        }
        for (; index < end; index++) {
            count += bytes[index] == value ? 1 : 0;
        }
        return count;
    }

    /** Like {@link #findByte}, for the first of three values. */
    public static int findAnyByte(
            byte[] bytes, int start, int end, byte first, byte second, byte third) {
        long firstPattern = Byte.toUnsignedLong(first) * LOW_BITS;
        long secondPattern = Byte.toUnsignedLong(second) * LOW_BITS;
        long thirdPattern = Byte.toUnsignedLong(third) * LOW_BITS;
        int index = start;
        for (int wordsEnd = findWordsEnd(bytes, end); index < wordsEnd; index += Long.BYTES) {
            long word = getWord(bytes, index);
            long matches =
                    markZeroBytes(word ^ firstPattern)
                            | markZeroBytes(word ^ secondPattern)
                            | markZeroBytes(word ^ thirdPattern);
            if (matches != 0) {
                return Math.min(index + (Long.numberOfTrailingZeros(matches) >>> 3), end);
            }
        }
        while (index < end
                && bytes[index] != first
                && bytes[index] != second
                && bytes[index] != third) {
            index++;
        }
        return Math.min(index, end);
    }

    /**
     * Returns the index of the first byte that is not between the ASCII characters {@code min} and
     * {@code max} inclusive, or {@code end} without one.
     */
    public static int findByteOutside(byte[] bytes, int start, int end, char min, char max) {
        long belowPattern = min * LOW_BITS;
        long abovePattern = (Byte.MAX_VALUE - max) * LOW_BITS;
        int index = start;
        for (int wordsEnd = findWordsEnd(bytes, end); index < wordsEnd; index += Long.BYTES) {
            long word = getWord(bytes, index);
            // A borrow or carry starts only at a byte outside, so the lowest match is exact.
            long matches = ((word - belowPattern) | (word + abovePattern) | word) & HIGH_BITS;
            if (matches != 0) {
                return Math.min(index + (Long.numberOfTrailingZeros(matches) >>> 3), end);
            }
        }
        while (index < end && bytes[index] >= min && bytes[index] <= max) {
            index++;
        }
        return Math.min(index, end);
    }

    /** Returns a bit for each of the 32 bytes from {@code index} that is a line feed or below. */
    static int markControlBytes(byte[] bytes, int index) {
        return markControlBytes(getWord(bytes, index))
                | (markControlBytes(getWord(bytes, index + 8)) << 8)
                | (markControlBytes(getWord(bytes, index + 16)) << 16)
                | (markControlBytes(getWord(bytes, index + 24)) << 24);
    }

    private static int markControlBytes(long word) {
        long marks =
                ~(((word & ~HIGH_BITS) + (Byte.MAX_VALUE - '\n') * LOW_BITS) | word) & HIGH_BITS;
        // The product has the high bit of each byte in its top byte.
        return (int) ((marks * 0x0002040810204081L) >>> 56);
    }

    /** Returns whether the range, which decoded to {@code text}, is valid UTF-8. */
    public static boolean isExactDecoding(String text, byte[] bytes, int start, int end) {
        // An invalid sequence becomes U+FFFD, which then encodes to other bytes.
        return text.indexOf('\uFFFD') < 0
                || Arrays.equals(text.getBytes(UTF_8), Arrays.copyOfRange(bytes, start, end));
    }

    /** Sets the high bit of the lowest zero byte, and possibly of higher bytes. */
    private static long markZeroBytes(long word) {
        return (word - LOW_BITS) & ~word & HIGH_BITS;
    }

    /** Returns the eight bytes from {@code index}, the first one in the low bits. */
    static long getWord(byte[] bytes, int index) {
        return (long) WORDS.get(bytes, index);
    }

    /** A word may extend past {@code end}, which saves a mispredicted loop over the last bytes. */
    private static int findWordsEnd(byte[] bytes, int end) {
        return Math.min(end, bytes.length - (Long.BYTES - 1));
    }
}
