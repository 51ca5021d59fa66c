package io.spotline.format.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ByteArrays;
import java.util.Arrays;

/**
 * A growable buffer that always has {@link Bytes#PADDING_BYTES} after its content. Generated codecs
 * call {@code write<Type>} and {@code writeOrdered<Type>} by name.
 */
public final class ByteWriter {
    /** The limit on the encoded size of one record, including its key. */
    public static final int MAX_RECORD_BYTES = 64 << 20;

    // Up to this length, copying each character is faster than allocating the encoded bytes.
    private static final int MAX_SHORT_STRING_LENGTH = 24;

    private final boolean isExact;
    private byte[] buffer = new byte[256];
    private int position;

    /** Creates a writer that gives equal values equal bytes, for example all NaNs. */
    public ByteWriter() {
        this(false);
    }

    private ByteWriter(boolean isExact) {
        this.isExact = isExact;
    }

    /**
     * Creates a writer that preserves whatever job code can observe of a value, such as the bits of
     * a NaN, or else throws {@link UnsupportedDataException}.
     */
    public static ByteWriter createExactWriter() {
        return new ByteWriter(true);
    }

    boolean isExact() {
        return isExact;
    }

    /** Returns the backing array, which a later write can replace. */
    public byte[] getBuffer() {
        return buffer;
    }

    public int getPosition() {
        return position;
    }

    /** Truncates or extends the content; {@code position} is at most the earlier maximum or 64. */
    public void setPosition(int position) {
        this.position = position;
    }

    /** Extends the content by undefined bytes. */
    public void skipBytes(int byteCount) {
        reserveBytes(byteCount);
        position += byteCount;
    }

    public static void checkRecordSize(long byteCount) {
        if (byteCount > MAX_RECORD_BYTES) {
            throw new UnsupportedDataException(
                    "A record of at least %d encoded bytes exceeds the limit of %d; split it into"
                                    .formatted(byteCount, MAX_RECORD_BYTES)
                            + " smaller records");
        }
    }

    public void writeBoolean(boolean value) {
        writeByte(value ? (byte) 1 : 0);
    }

    public void writeByte(byte value) {
        reserveBytes(1);
        buffer[position++] = value;
    }

    public void writeShort(short value) {
        reserveBytes(Short.BYTES);
        Bytes.putShort(buffer, position, value);
        position += Short.BYTES;
    }

    public void writeChar(char value) {
        writeShort((short) value);
    }

    /** Writes a zigzag varint, because most int components are small. */
    public void writeInt(int value) {
        writeVarint(value << 1 ^ value >> 31);
    }

    public void writeVarint(int value) {
        reserveBytes(Long.BYTES);
        position = Bytes.putVarint(buffer, position, value);
    }

    public void writeFixedInt(int value) {
        reserveBytes(Integer.BYTES);
        Bytes.putInt(buffer, position, value);
        position += Integer.BYTES;
    }

    public void writeLong(long value) {
        reserveBytes(Long.BYTES);
        Bytes.putLong(buffer, position, value);
        position += Long.BYTES;
    }

    public void writeFloat(float value) {
        writeFixedInt(isExact ? Float.floatToRawIntBits(value) : Float.floatToIntBits(value));
    }

    public void writeDouble(double value) {
        writeLong(isExact ? Double.doubleToRawLongBits(value) : Double.doubleToLongBits(value));
    }

    public void writeRawBytes(byte[] source, int offset, int length) {
        reserveBytes(length);
        System.arraycopy(source, offset, buffer, position, length);
        position += length;
    }

    public void writeByteArray(byte[] value) {
        writeVarint(value.length);
        writeRawBytes(value, 0, value.length);
    }

    public void writeLongArray(long[] values) {
        writeVarint(values.length);
        checkRecordSize((long) Long.BYTES * values.length);
        reserveBytes(Long.BYTES * values.length);
        byte[] target = buffer;
        int offset = position;
        for (int index = 0; index < values.length; index++) {
            Bytes.putLong(target, offset + Long.BYTES * index, values[index]);
        }
        position = offset + Long.BYTES * values.length;
    }

    public void writeString(String value) {
        int length = value.length();
        if (length > MAX_SHORT_STRING_LENGTH) {
            checkRecordSize(length);
            writeByteArray(encodeUtf8(value));
            return;
        }
        int startPosition = position;
        writeVarint(length);
        reserveBytes(length);
        byte[] target = buffer;
        int offset = position;
        for (int index = 0; index < length; index++) {
            char character = value.charAt(index);
            if (character >= 0x80) {
                position = startPosition;
                writeByteArray(encodeUtf8(value));
                return;
            }
            target[offset + index] = (byte) character;
        }
        position = offset + length;
    }

    public void writeOrderedBoolean(boolean value) {
        writeBoolean(value);
    }

    public void writeOrderedByte(byte value) {
        writeByte((byte) (value ^ Byte.MIN_VALUE));
    }

    public void writeOrderedShort(short value) {
        writeOrderedChar((char) (value ^ Short.MIN_VALUE));
    }

    public void writeOrderedChar(char value) {
        writeChar(Character.reverseBytes(value));
    }

    public void writeOrderedInt(int value) {
        writeFixedInt(Integer.reverseBytes(value ^ Integer.MIN_VALUE));
    }

    public void writeOrderedLong(long value) {
        writeLong(Long.reverseBytes(value ^ Long.MIN_VALUE));
    }

    /** Orders as {@link Float#compare} does. */
    public void writeOrderedFloat(float value) {
        int bits = Float.floatToIntBits(value);
        writeOrderedInt(bits ^ (bits >> 31 >>> 1));
    }

    /** Orders as {@link Double#compare} does. */
    public void writeOrderedDouble(double value) {
        long bits = Double.doubleToLongBits(value);
        writeOrderedLong(bits ^ (bits >> 63 >>> 1));
    }

    /** Escapes 0 as 0, 255 and terminates with 0, 0, so that no encoding is a prefix of another. */
    public void writeOrderedByteArray(byte[] value) {
        int start = 0;
        while (true) {
            int end = ByteArrays.findByte(value, start, value.length, (byte) 0);
            writeRawBytes(value, start, end - start);
            if (end == value.length) {
                break;
            }
            writeByte((byte) 0);
            writeByte((byte) -1);
            start = end + 1;
        }
        writeShort((short) 0);
    }

    public void writeOrderedString(String value) {
        writeOrderedByteArray(encodeUtf8(value));
    }

    /** Reverses the order of the value that was written from {@code startPosition}. */
    public void invertBytesFrom(int startPosition) {
        for (int index = startPosition; index < position; index++) {
            buffer[index] = (byte) ~buffer[index];
        }
    }

    private static byte[] encodeUtf8(String value) {
        byte[] bytes = value.getBytes(UTF_8);
        int index = Utf8.findUnpairedSurrogate(value, bytes);
        if (index >= 0) {
            throw new UnsupportedDataException(
                    "A string has an unpaired surrogate at index %d, which UTF-8 cannot encode"
                            .formatted(index));
        }
        return bytes;
    }

    private void reserveBytes(int byteCount) {
        if (byteCount > buffer.length - Bytes.PADDING_BYTES - position) {
            growBuffer((long) position + byteCount);
        }
    }

    private void growBuffer(long contentLength) {
        // A buffer holds one record and less than 1 MiB of others, so this only bounds the growth.
        checkRecordSize(contentLength - (1 << 20));
        int capacity = (int) Math.max(contentLength + Bytes.PADDING_BYTES, buffer.length * 3L / 2);
        buffer = Arrays.copyOf(buffer, capacity);
    }
}
