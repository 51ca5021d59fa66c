package io.spotline.format.column;

import io.spotline.format.codec.Bytes;
import java.util.Arrays;

/** The stored bytes of a block, with a position for writing or reading them. */
final class ColumnBuffer {
    byte[] bytes = new byte[0];
    int position;

    /** The time that the written bytes take to encode and decode, expressed in bytes. */
    int timeCost;

    /** Makes room for {@code byteCount} bytes and for the words that are written past them. */
    byte[] reserveBytes(int byteCount) {
        int capacity = position + byteCount + Bytes.PADDING_BYTES;
        if (capacity > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * capacity);
        }
        return bytes;
    }

    /** Returns the cost of what {@code write} appends, and removes that again. */
    int measureCost(Runnable write) {
        int startPosition = position;
        int startTimeCost = timeCost;
        write.run();
        int cost = position - startPosition + timeCost - startTimeCost;
        position = startPosition;
        timeCost = startTimeCost;
        return cost;
    }

    void writeByte(int value) {
        reserveBytes(1)[position++] = (byte) value;
    }

    int readByte() {
        return Byte.toUnsignedInt(bytes[position++]);
    }

    void writeBytes(byte[] source, int length) {
        System.arraycopy(source, 0, reserveBytes(length), position, length);
        position += length;
    }

    /** Writes 7 bits per byte. */
    void writeUnsigned(long value) {
        byte[] target = reserveBytes(0);
        long rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            target[position++] = (byte) (rest | 0x80);
        }
        target[position++] = (byte) rest;
    }

    long readUnsigned() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[position++];
            value |= (next & 0x7fL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    void writeSigned(long value) {
        writeUnsigned(value << 1 ^ value >> 63);
    }

    long readSigned() {
        long zigzag = readUnsigned();
        return zigzag >>> 1 ^ -(zigzag & 1);
    }

    int readCount(int maxCount) {
        long count = readUnsigned();
        MalformedBlockException.check(count >= 0 && count <= maxCount, "a count is too large");
        return (int) count;
    }
}
