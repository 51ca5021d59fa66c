package io.spotline.format.parquet.read;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.spotline.api.MalformedRecordException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.stream.IntStream;

/**
 * Decodes raw Snappy. A page of numbers has a literal and a copy of a few bytes for each value, on
 * which the libraries are slow. The inner loop decodes such a pair, or a short copy alone, without
 * a branch on their kinds; see journal/sql-speed.md.
 */
final class SnappyDecoder {
    /**
     * Both arrays need this many bytes after their content, which the decoder reads or overwrites.
     */
    static final int PADDING_BYTES = 16;

    private static final VarHandle LONGS =
            MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
    private static final int KIND_MASK = 3;
    private static final int LITERAL = 0;
    // Copies whose offsets take 1, 2 and 4 bytes after the tag.
    private static final int SHORT_COPY = 1;
    private static final int MEDIUM_COPY = 2;
    private static final int LONG_COPY = 3;
    // A longer literal has its length after the tag.
    private static final int MAX_INLINE_LENGTH = 60;
    // Such a literal, its tag and a copy of 3 bytes fit one word.
    private static final int MAX_PAIR_LITERAL_LENGTH = 4;
    private static final int LENGTH_MASK = 0xff;
    // By tag, from the lowest byte: the length, the tag's part of the offset, and a 16-bit mask for
    // the part after the tag. A literal and a long copy have the length LENGTH_MASK.
    private static final int[] COPY_FIELDS =
            IntStream.range(0, 256).map(SnappyDecoder::describeCopy).toArray();

    private SnappyDecoder() {}

    /** Fills {@code output} from {@code outputStart} to {@code outputEnd}, or throws. */
    static void decodeBlock(
            byte[] input,
            int inputStart,
            int inputEnd,
            byte[] output,
            int outputStart,
            int outputEnd) {
        int source = inputStart;
        // The caller knows the length that precedes the elements.
        while (input[source] < 0) {
            source++;
        }
        source++;
        int target = outputStart;
        while (source < inputEnd && target < outputEnd) {
            long word = (long) LONGS.get(input, source);
            while (source < inputEnd - Long.BYTES && target < outputEnd) {
                // All ones if a literal precedes the copy, and otherwise 0.
                int literalMask = (((int) word & KIND_MASK) - 1) >> 31;
                int copyStart = ((((int) word & 0xff) >>> 2) + 2) & literalMask;
                int literalLength = copyStart + literalMask;
                int copy = (int) (word >>> (Byte.SIZE * copyStart));
                int fields = COPY_FIELDS[copy & 0xff];
                int length = literalLength + (fields & LENGTH_MASK);
                int offset = readOffset(copy, fields);
                int origin = target - offset;
                if (literalLength > MAX_PAIR_LITERAL_LENGTH
                        || length > PADDING_BYTES
                        || offset < Long.BYTES
                        || origin < outputStart) {
                    break;
                }
                // For numbers, the loads have the addresses of earlier stores, which forward them.
                long copyMask = -1L << (Byte.SIZE * literalLength);
                long copied = (long) LONGS.get(output, origin) & copyMask;
                LONGS.set(output, target, copied | (word >>> Byte.SIZE & ~copyMask));
                copyWord(output, origin + Long.BYTES, output, target + Long.BYTES);
                source += copyStart + 1 + (copy & KIND_MASK);
                target += length;
                word = (long) LONGS.get(input, source);
            }
            if (target >= outputEnd) {
                break;
            }
            int kind = (int) word & KIND_MASK;
            int length = (((int) word & 0xff) >>> 2) + 1;
            source++;
            if (kind == LITERAL) {
                if (length > MAX_INLINE_LENGTH) {
                    int byteCount = length - MAX_INLINE_LENGTH;
                    long lengthMask = (1L << (Byte.SIZE * byteCount)) - 1;
                    length = Math.toIntExact((word >>> Byte.SIZE & lengthMask) + 1);
                    source += byteCount;
                }
                copyLiteral(input, source, output, target, length);
                source += length;
            } else {
                int offset = (int) (word >>> Byte.SIZE);
                if (kind == LONG_COPY) {
                    source += Integer.BYTES;
                } else {
                    int fields = COPY_FIELDS[(int) word & 0xff];
                    offset = readOffset((int) word, fields);
                    length = fields & LENGTH_MASK;
                    source += kind;
                }
                if (offset <= 0 || offset > target - outputStart) {
                    throw new MalformedRecordException("a Snappy copy has the offset " + offset);
                }
                copyBytes(output, target - offset, target, length);
            }
            target += length;
        }
        if (source != inputEnd || target != outputEnd) {
            throw new MalformedRecordException(
                    "a Snappy page does not have the length that its header states");
        }
    }

    private static int describeCopy(int tag) {
        return switch (tag & KIND_MASK) {
            case SHORT_COPY ->
                    (0xff << Short.SIZE) | ((tag >>> 5) << Byte.SIZE) | ((tag >>> 2 & 7) + 4);
            case MEDIUM_COPY -> (0xffff << Short.SIZE) | ((tag >>> 2) + 1);
            default -> LENGTH_MASK;
        };
    }

    /** {@code copy} has the first bytes of a copy, and {@code fields} describe its tag. */
    private static int readOffset(int copy, int fields) {
        return (copy >>> Byte.SIZE & fields >>> Short.SIZE) | (fields & 0xff00);
    }

    private static void copyLiteral(
            byte[] input, int source, byte[] output, int target, int length) {
        if (length <= PADDING_BYTES) {
            copyWord(input, source, output, target);
            copyWord(input, source + Long.BYTES, output, target + Long.BYTES);
        } else {
            System.arraycopy(input, source, output, target, length);
        }
    }

    private static void copyWord(byte[] input, int source, byte[] output, int target) {
        LONGS.set(output, target, (long) LONGS.get(input, source));
    }

    /** The ranges can overlap, which repeats their bytes. */
    private static void copyBytes(byte[] bytes, int source, int target, int length) {
        if (target - source < Long.BYTES) {
            for (int index = 0; index < length; index++) {
                bytes[target + index] = bytes[source + index];
            }
        } else {
            for (int index = 0; index < length; index += Long.BYTES) {
                copyWord(bytes, source + index, bytes, target + index);
            }
        }
    }
}
