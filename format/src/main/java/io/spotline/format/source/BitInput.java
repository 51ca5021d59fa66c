package io.spotline.format.source;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.DataFormatException;

/** The bits of a stored object, least significant first. It reads only when its buffer is empty. */
final class BitInput {
    static final VarHandle WORDS =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int BUFFER_BYTES = 64 << 10;
    // A decoder loads whole words, up to two beyond its position.
    private static final int PADDING_BYTES = 4 * Long.BYTES;

    final byte[] buffer = new byte[BUFFER_BYTES + PADDING_BYTES];

    /** The next bit of {@link #buffer}. */
    int bitIndex;

    private final StoredInput stored;
    private int limit;

    /** Starts {@code skippedBitCount} bits, at most 7, after the offset of {@code stored}. */
    BitInput(StoredInput stored, int skippedBitCount) {
        this.stored = stored;
        this.bitIndex = skippedBitCount;
    }

    /** Returns the offset in the object of the next bit. */
    long getBitOffset() {
        return Byte.SIZE * (stored.getOffset() - limit) + bitIndex;
    }

    int countBufferedBits() {
        return Byte.SIZE * limit - bitIndex;
    }

    /** Buffers {@code bitCount} bits, and returns false if the object ends first. */
    boolean bufferBits(int bitCount) throws IOException {
        while (countBufferedBits() < bitCount && stored.getRemainingBytes() > 0) {
            int start = bitIndex / Byte.SIZE;
            limit -= start;
            bitIndex %= Byte.SIZE;
            System.arraycopy(buffer, start, buffer, 0, limit);
            limit += stored.read(buffer, limit, BUFFER_BYTES - limit);
        }
        return countBufferedBits() >= bitCount;
    }

    /** Returns the next 32 bits. Those beyond the end of the object are undefined. */
    int peekBits() throws IOException {
        bufferBits(Integer.SIZE);
        return (int) ((long) WORDS.get(buffer, bitIndex >>> 3) >>> (bitIndex & 7));
    }

    /** Reads up to 32 bits. */
    int readBits(int bitCount) throws IOException, DataFormatException {
        requireBits(bitCount);
        int bits = (int) (peekBits() & ((1L << bitCount) - 1));
        bitIndex += bitCount;
        return bits;
    }

    void requireBits(int bitCount) throws IOException, DataFormatException {
        if (!bufferBits(bitCount)) {
            throw new DataFormatException(GzipMembers.TRUNCATION_MESSAGE);
        }
    }

    void skipToByteBoundary() throws IOException, DataFormatException {
        readBits(-bitIndex & 7);
    }
}
