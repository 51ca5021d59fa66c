package io.spotline.storage.object;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.Objects;

/** A buffered stream over a byte range of one object version. */
public abstract class RangeInputStream extends InputStream {
    private static final int FILE_BUFFER_BYTES = 256 << 10;

    public final ObjectInfo object;
    public final long endOffset;

    private final byte[] readBuffer;
    private long nextOffset;
    private int position;
    private int limit;

    public RangeInputStream(ObjectInfo object, long startOffset, long endOffset) {
        this(object, startOffset, endOffset, FILE_BUFFER_BYTES);
    }

    public RangeInputStream(ObjectInfo object, long startOffset, long endOffset, int bufferBytes) {
        this.object = object;
        this.endOffset = endOffset;
        this.nextOffset = startOffset;
        this.readBuffer = new byte[(int) Math.min(bufferBytes, endOffset - startOffset)];
    }

    /** Reads 1 to {@code length} bytes. Successive calls have consecutive object offsets. */
    protected abstract int readAt(long objectOffset, byte[] buffer, int offset, int length)
            throws IOException;

    @Override
    public final int read() throws IOException {
        return fillBuffer() ? Byte.toUnsignedInt(readBuffer[position++]) : -1;
    }

    @Override
    public final int read(byte[] buffer, int offset, int length) throws IOException {
        Objects.checkFromIndexSize(offset, length, buffer.length);
        if (length == 0) {
            return 0;
        }
        if (!fillBuffer()) {
            return -1;
        }
        int byteCount = Math.min(length, limit - position);
        System.arraycopy(readBuffer, position, buffer, offset, byteCount);
        position += byteCount;
        return byteCount;
    }

    @Override
    public final long transferTo(OutputStream output) throws IOException {
        long byteCount = 0;
        while (fillBuffer()) {
            output.write(readBuffer, position, limit - position);
            byteCount += limit - position;
            position = limit;
        }
        return byteCount;
    }

    /** Counts all remaining bytes: some decoders take 0 for the end of the stream. */
    @Override
    public final int available() {
        return (int) Math.min(Integer.MAX_VALUE, endOffset - nextOffset + limit - position);
    }

    private boolean fillBuffer() throws IOException {
        if (position < limit) {
            return true;
        }
        if (nextOffset == endOffset) {
            return false;
        }
        if (Thread.currentThread().isInterrupted()) {
            throw new InterruptedIOException("interrupted while reading " + object.uri());
        }
        int length = (int) Math.min(readBuffer.length, endOffset - nextOffset);
        limit = readAt(nextOffset, readBuffer, 0, length);
        position = 0;
        nextOffset += limit;
        return true;
    }
}
