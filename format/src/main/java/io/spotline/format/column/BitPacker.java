package io.spotline.format.column;

import io.spotline.format.codec.Bytes;
import java.util.Arrays;

/**
 * Stores numbers as a base, and those bits of each difference from it that a mask selects. Either
 * the base is the minimum and the mask a range of bits, or the mask has the bits that vary, which
 * suits several fields in one long.
 *
 * <pre>
 * 0 to 64, base            the mask is that many low bits
 * SHIFTED, shift, 0 to 64, base
 * MASKED, mask, the other bits of the base
 * </pre>
 */
final class BitPacker {
    private static final int SHIFTED = 65;
    private static final int MASKED = 66;

    /** The least first byte that this class does not write. */
    static final int FIRST_UNUSED_CODE = 67;

    private static final int MASK_COST_BITS = 40;

    private BitPacker() {}

    static void writeValues(long[] values, int count, ColumnBuffer output) {
        if (count == 0) {
            return;
        }
        long first = values[0];
        long varyingBits = findVaryingBits(values, count);
        if (varyingBits == 0) {
            output.writeByte(0);
            output.writeSigned(first);
            return;
        }
        long min = first;
        long max = first;
        for (int index = 0; index < count; index++) {
            min = Math.min(min, values[index]);
            max = Math.max(max, values[index]);
        }
        int shift = Long.numberOfTrailingZeros(varyingBits);
        int width = Long.SIZE - Long.numberOfLeadingZeros(max - min) - shift;
        if (count * width > count * Long.bitCount(varyingBits) + MASK_COST_BITS) {
            output.writeByte(MASKED);
            output.writeUnsigned(varyingBits);
            output.writeUnsigned(Long.compress(first, ~varyingBits));
            packBits(values, count, first & ~varyingBits, varyingBits, output);
            return;
        }
        if (shift > 0) {
            output.writeByte(SHIFTED);
            output.writeByte(shift);
        }
        output.writeByte(width);
        output.writeSigned(min);
        packBits(values, count, min, createMask(width) << shift, output);
    }

    /** Returns whether the values are stored as one constant. */
    static boolean readValues(ColumnBuffer input, long[] values, int count) {
        if (count == 0) {
            return false;
        }
        int code = input.readByte();
        long mask;
        long base;
        if (code == MASKED) {
            mask = input.readUnsigned();
            base = Long.expand(input.readUnsigned(), ~mask);
        } else {
            int shift = code == SHIFTED ? input.readByte() : 0;
            mask = createMask(code == SHIFTED ? input.readByte() : code) << shift;
            base = input.readSigned();
        }
        if (mask == 0) {
            Arrays.fill(values, 0, count, base);
            return true;
        }
        unpackBits(input.bytes, input.position, base, mask, values, count);
        input.position += (count * Long.bitCount(mask) + 7) >>> 3;
        return false;
    }

    static long findVaryingBits(long[] values, int count) {
        long first = values[0];
        long varyingBits = 0;
        for (int index = 0; index < count; index++) {
            varyingBits |= values[index] ^ first;
        }
        return varyingBits;
    }

    private static long createMask(int width) {
        return width == 0 ? 0 : -1L >>> -width;
    }

    private static void packBits(
            long[] values, int count, long base, long mask, ColumnBuffer output) {
        int width = Long.bitCount(mask);
        int byteCount = (count * width + 7) >>> 3;
        byte[] target = output.reserveBytes(byteCount);
        int position = output.position;
        long pendingBits = 0;
        int pendingCount = 0;
        for (int index = 0; index < count; index++) {
            long bits = Long.compress(values[index] - base, mask);
            pendingBits |= bits << pendingCount;
            pendingCount += width;
            if (pendingCount >= Long.SIZE) {
                Bytes.putLong(target, position, pendingBits);
                position += Long.BYTES;
                pendingCount -= Long.SIZE;
                pendingBits = bits >>> 1 >>> (width - pendingCount - 1);
            }
        }
        Bytes.putLong(target, position, pendingBits);
        output.position += byteCount;
    }

    private static void unpackBits(
            byte[] source, int offset, long base, long mask, long[] values, int count) {
        int width = Long.bitCount(mask);
        int bitOffset = offset * Byte.SIZE;
        for (int index = 0; index < count; index++, bitOffset += width) {
            long bits = Bytes.getLong(source, bitOffset >>> 3) >>> (bitOffset & 7);
            if (width > Long.SIZE - 7) {
                bits |=
                        (long) source[(bitOffset >>> 3) + Long.BYTES]
                                << 1
                                << (63 - (bitOffset & 7));
            }
            values[index] = Long.expand(bits, mask) + base;
        }
    }
}
