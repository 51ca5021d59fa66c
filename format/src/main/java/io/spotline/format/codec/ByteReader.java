package io.spotline.format.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * Reads what {@link ByteWriter} wrote, from an array with {@link Bytes#PADDING_BYTES} after its
 * content. Generated codecs call {@code read<Type>} by name.
 */
public final class ByteReader {
    private static final byte[] EMPTY = new byte[0];

    private byte[] buffer = EMPTY;
    private int position;

    @SuppressWarnings("ReferenceEquality")
    public void setSource(byte[] buffer, int position) {
        // The comparison avoids a garbage collector barrier for each record.
        if (this.buffer != buffer) {
            this.buffer = buffer;
        }
        this.position = position;
    }

    public int getPosition() {
        return position;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public byte readByte() {
        return buffer[position++];
    }

    public short readShort() {
        return Bytes.getShort(buffer, skipBytes(Short.BYTES));
    }

    public char readChar() {
        return (char) readShort();
    }

    public int readInt() {
        int zigzag = readVarint();
        return zigzag >>> 1 ^ -(zigzag & 1);
    }

    public int readVarint() {
        long word = Bytes.getLong(buffer, position);
        int size = Bytes.getVarintSize(word);
        position += size;
        return Bytes.getVarintValue(word, size);
    }

    public int readFixedInt() {
        return Bytes.getInt(buffer, skipBytes(Integer.BYTES));
    }

    public long readLong() {
        return Bytes.getLong(buffer, skipBytes(Long.BYTES));
    }

    public float readFloat() {
        return Float.intBitsToFloat(readFixedInt());
    }

    public double readDouble() {
        return Double.longBitsToDouble(readLong());
    }

    public byte[] readByteArray() {
        int length = readVarint();
        int offset = skipBytes(length);
        return Arrays.copyOfRange(buffer, offset, offset + length);
    }

    public long[] readLongArray() {
        long[] values = new long[readVarint()];
        byte[] source = buffer;
        int offset = skipBytes(Long.BYTES * values.length);
        for (int index = 0; index < values.length; index++) {
            values[index] = Bytes.getLong(source, offset + Long.BYTES * index);
        }
        return values;
    }

    public String readString() {
        int length = readVarint();
        return new String(buffer, skipBytes(length), length, UTF_8);
    }

    /** Advances by {@code byteCount} and returns the previous position. */
    private int skipBytes(int byteCount) {
        int offset = position;
        position = offset + byteCount;
        return offset;
    }
}
