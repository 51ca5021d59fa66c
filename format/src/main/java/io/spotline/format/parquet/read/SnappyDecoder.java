package io.spotline.format.parquet.read;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.spotline.api.MalformedRecordException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Decodes raw Snappy. A page of numbers has a literal and a copy of a few bytes for each value, on
 * which this loop takes half the time of the libraries; see journal/sql-speed.md.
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
    private static final int LONG_COPY = 3;
    // A longer literal has its length after the tag.
    private static final int MAX_INLINE_LENGTH = 60;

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
            int tag = (int) word & 0xff;
            if ((tag & KIND_MASK) == LITERAL) {
                int length = (tag >>> 2) + 1;
                source++;
                if (length < Long.BYTES) {
                    LONGS.set(output, target, word >>> Byte.SIZE);
                } else if (length <= 2 * Long.BYTES) {
                    LONGS.set(output, target, (long) LONGS.get(input, source));
                    LONGS.set(
                            output,
                            target + Long.BYTES,
                            (long) LONGS.get(input, source + Long.BYTES));
                } else {
                    if (length > MAX_INLINE_LENGTH) {
                        int byteCount = length - MAX_INLINE_LENGTH;
                        length =
                                Math.toIntExact(
                                        (word >>> Byte.SIZE & ((1L << (Byte.SIZE * byteCount)) - 1))
                                                + 1);
                        source += byteCount;
                    }
                    System.arraycopy(input, source, output, target, length);
                }
                source += length;
                target += length;
                // A copy follows nearly every literal, and a branch of its own is predicted better.
                word = (long) LONGS.get(input, source);
                tag = (int) word & 0xff;
                if ((tag & KIND_MASK) == LITERAL || source >= inputEnd) {
                    continue;
                }
            }
            int kind = tag & KIND_MASK;
            // All ones for a copy with an offset of 2 or 4 bytes, and 0 for one with 11 bits.
            int wideMask = -(kind >>> 1);
            int length = (tag >>> 2 & (7 | wideMask)) + 4 - (wideMask & 3);
            int offset =
                    ((int) (word >>> Byte.SIZE) & (0xff | (wideMask & 0xff00)))
                            | (tag << 3 & 0x700 & ~wideMask);
            source += kind + 1;
            if (kind == LONG_COPY) {
                offset = (int) (word >>> Byte.SIZE);
                source++;
            }
            if (offset <= 0 || offset > target - outputStart) {
                throw new MalformedRecordException("a Snappy copy has the offset " + offset);
            }
            copyBytes(output, target - offset, target, length);
            target += length;
        }
        if (source != inputEnd || target != outputEnd) {
            throw new MalformedRecordException(
                    "a Snappy page does not have the length that its header states");
        }
    }

    /** The ranges can overlap, which repeats their bytes. */
    private static void copyBytes(byte[] bytes, int source, int target, int length) {
        if (target - source < Long.BYTES) {
            for (int index = 0; index < length; index++) {
                bytes[target + index] = bytes[source + index];
            }
            return;
        }
        LONGS.set(bytes, target, (long) LONGS.get(bytes, source));
        if (length > Long.BYTES) {
            LONGS.set(bytes, target + Long.BYTES, (long) LONGS.get(bytes, source + Long.BYTES));
            for (int index = 2 * Long.BYTES; index < length; index += Long.BYTES) {
                LONGS.set(bytes, target + index, (long) LONGS.get(bytes, source + index));
            }
        }
    }
}
