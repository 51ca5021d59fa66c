package io.spotline.genomics;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing buffer of little-endian values. */
@SuppressWarnings("ByteBufferBackingArray") // The buffer comes from ByteBuffer.allocate.
final class BinaryBuffer {
    private ByteBuffer buffer = ByteBuffer.allocate(512).order(ByteOrder.LITTLE_ENDIAN);

    int getLength() {
        return buffer.position();
    }

    void clearBuffer() {
        buffer.clear();
    }

    /** Returns the bytes without a copy; they are valid until the next change. */
    ByteBuffer viewBytes() {
        return buffer.slice(0, buffer.position()).order(ByteOrder.LITTLE_ENDIAN);
    }

    byte[] copyBytes() {
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    /** Returns the buffer, with room for {@code byteCount} more bytes at its position. */
    ByteBuffer reserveBytes(int byteCount) {
        if (buffer.remaining() < byteCount) {
            buffer =
                    ByteBuffer.allocate(
                                    Math.max(
                                            2 * buffer.capacity(),
                                            Math.addExact(buffer.position(), byteCount)))
                            .order(ByteOrder.LITTLE_ENDIAN)
                            .put(buffer.flip());
        }
        return buffer;
    }

    void putByte(int value) {
        reserveBytes(1).put((byte) value);
    }

    void putShort(int value) {
        reserveBytes(Short.BYTES).putShort((short) value);
    }

    void putInt(int value) {
        reserveBytes(Integer.BYTES).putInt(value);
    }

    /** Replaces the value at {@code offset}. */
    void setInt(int offset, int value) {
        buffer.putInt(offset, value);
    }

    void putLong(long value) {
        reserveBytes(Long.BYTES).putLong(value);
    }

    void putBytes(byte[] bytes) {
        reserveBytes(bytes.length).put(bytes);
    }

    /** Appends the length of {@code bytes}, and then those. */
    void putSizedBytes(byte[] bytes) {
        putInt(bytes.length);
        putBytes(bytes);
    }
}
