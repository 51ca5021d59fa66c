package io.spotline.format.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Unaligned little-endian access to byte arrays.
 *
 * <p>A <i>varint</i> is an unsigned 32-bit number in 1 to 5 bytes. The trailing zero bits of its
 * first byte count the additional bytes, so it is read and written without a branch, as one word.
 */
public final class Bytes {
    /** The bytes that a buffer needs after its content, because words are accessed past the end. */
    public static final int PADDING_BYTES = 32;

    private static final VarHandle SHORTS =
            MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Bytes() {}

    public static short getShort(byte[] bytes, int offset) {
        return (short) SHORTS.get(bytes, offset);
    }

    public static void putShort(byte[] bytes, int offset, short value) {
        SHORTS.set(bytes, offset, value);
    }

    public static int getInt(byte[] bytes, int offset) {
        return (int) INTS.get(bytes, offset);
    }

    public static void putInt(byte[] bytes, int offset, int value) {
        INTS.set(bytes, offset, value);
    }

    public static long getLong(byte[] bytes, int offset) {
        return (long) LONGS.get(bytes, offset);
    }

    public static void putLong(byte[] bytes, int offset, long value) {
        LONGS.set(bytes, offset, value);
    }

    /** Writes a varint, overwriting 8 bytes, and returns the offset after the varint. */
    public static int putVarint(byte[] bytes, int offset, int value) {
        int additionalBytes = computeVarintSize(value) - 1;
        putLong(bytes, offset, (Integer.toUnsignedLong(value) << 1 | 1) << additionalBytes);
        return offset + additionalBytes + 1;
    }

    public static int computeVarintSize(int value) {
        // (bitCount - 1) / 7, by multiplication.
        return 1 + (((31 - Integer.numberOfLeadingZeros(value | 1)) * 37) >>> 8);
    }

    /** Returns the size of the varint in the low bytes of {@code word}. */
    public static int getVarintSize(long word) {
        return Long.numberOfTrailingZeros(word) + 1;
    }

    /** Returns the value of the varint in the low {@code size} bytes of {@code word}. */
    public static int getVarintValue(long word, int size) {
        return (int) (word << (64 - 8 * size) >>> (64 - 7 * size));
    }
}
