package io.spotline.format.source;

import io.spotline.protocol.message.InputSplit;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.ByteBuffer;

/**
 * The stored bytes of an object from an offset. Its end is the object's end, never an earlier one.
 */
final class StoredInput extends InputStream {
    private static final int SCAN_BYTES = 32 << 10;

    @FunctionalInterface
    interface Opener {
        InputStream openStream(InputSplit object, long offset) throws IOException;
    }

    private final PushbackInputStream input;
    private final InputSplit object;
    private final TrackingOpener opener;
    private long offset;
    private boolean isClosed;

    StoredInput(InputSplit object, TrackingOpener opener, long offset) throws IOException {
        this.object = object;
        this.opener = opener;
        this.offset = offset;
        InputStream stored =
                offset == object.getObjectLength()
                        ? InputStream.nullInputStream()
                        : opener.openStream(object, offset);
        this.input = new PushbackInputStream(stored, SCAN_BYTES);
    }

    /** Returns the offset in the object of the next byte. */
    long getOffset() {
        return offset;
    }

    long getRemainingBytes() {
        return object.getObjectLength() - offset;
    }

    /** Returns the next bytes, fewer only at the end of the object, without consuming them. */
    byte[] peekBytes(int byteCount) throws IOException {
        byte[] bytes = readNBytes(byteCount);
        input.unread(bytes);
        offset -= bytes.length;
        return bytes;
    }

    /** Skips to the next BGZF header before {@code endOffset}; returns whether there is one. */
    boolean skipToBgzfHeader(long endOffset) throws IOException {
        while (offset < endOffset && getRemainingBytes() >= Compression.SIGNATURE_BYTES) {
            ByteBuffer bytes = Compression.wrapBytes(peekBytes(SCAN_BYTES));
            int candidateCount = bytes.limit() - Compression.SIGNATURE_BYTES + 1;
            int index = 0;
            while (index < candidateCount && !Compression.isBgzfHeader(bytes, index)) {
                index++;
            }
            skipNBytes(index);
            if (index < candidateCount) {
                return offset < endOffset;
            }
        }
        return false;
    }

    @Override
    public int read() throws IOException {
        byte[] target = new byte[1];
        return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
    }

    @Override
    public int read(byte[] target, int targetOffset, int length) throws IOException {
        if (isClosed) {
            throw new IOException("the stream is closed");
        }
        if (length == 0) {
            return 0;
        }
        if (getRemainingBytes() == 0) {
            return -1;
        }
        try {
            int byteCount =
                    input.read(target, targetOffset, (int) Math.min(length, getRemainingBytes()));
            if (byteCount < 0) {
                throw new EOFException(
                        "%s ended at offset %d, expected object_length=%d"
                                .formatted(object.getUri(), offset, object.getObjectLength()));
            }
            offset += byteCount;
            return byteCount;
        } catch (IOException exception) {
            throw opener.recordFailure(exception);
        }
    }

    @Override
    public void close() throws IOException {
        isClosed = true;
        try {
            input.close();
        } catch (IOException exception) {
            throw opener.recordFailure(exception);
        }
    }
}
