package io.spotline.genomics;

import io.spotline.api.PinnedObject;
import io.spotline.api.SplitInputStream;
import java.io.IOException;
import java.io.InputStream;

/** The stored bytes of a pinned file. Its requests grow while the reads are sequential. */
final class SeekableInput extends SplitInputStream {
    private static final int MIN_REQUEST_BYTES = 256 << 10;
    private static final int MAX_REQUEST_BYTES = 4 << 20;
    // Of the previous request, for a seek to bytes that a reader has only peeked at.
    private static final int RETAINED_BYTES = 256 << 10;

    private final PinnedObject file;
    private final PinnedObject.Reader files;
    private byte[] buffer = new byte[0];
    private long bufferOffset;
    private long offset;
    private int requestBytes;

    SeekableInput(PinnedObject file, PinnedObject.Reader files) {
        this.file = file;
        this.files = files;
    }

    long getOffset() {
        return offset;
    }

    void seekOffset(long newOffset) {
        offset = newOffset;
    }

    @Override
    public long getSplitLength() {
        return Long.MAX_VALUE;
    }

    @Override
    public String describeOffset(long fileOffset) {
        return "byte offset " + fileOffset;
    }

    @Override
    public int read(byte[] target, int targetOffset, int length) throws IOException {
        if (offset >= file.length()) {
            return length == 0 ? 0 : -1;
        }
        if (offset < bufferOffset || offset >= bufferOffset + buffer.length) {
            fillBuffer();
        }
        int byteCount = (int) Math.min(length, bufferOffset + buffer.length - offset);
        System.arraycopy(buffer, (int) (offset - bufferOffset), target, targetOffset, byteCount);
        offset += byteCount;
        return byteCount;
    }

    private void fillBuffer() throws IOException {
        long gapBytes = offset - (bufferOffset + buffer.length);
        boolean isSequential = gapBytes >= 0 && gapBytes < MIN_REQUEST_BYTES;
        requestBytes =
                Math.clamp(
                        isSequential ? 2L * requestBytes : 0, MIN_REQUEST_BYTES, MAX_REQUEST_BYTES);
        int retainedBytes = gapBytes == 0 ? Math.min(RETAINED_BYTES, buffer.length) : 0;
        int byteCount = (int) Math.min(requestBytes, file.length() - offset);
        byte[] newBuffer = new byte[retainedBytes + byteCount];
        System.arraycopy(buffer, buffer.length - retainedBytes, newBuffer, 0, retainedBytes);
        try (InputStream range = files.openRange(file, offset, byteCount)) {
            range.readNBytes(newBuffer, retainedBytes, byteCount);
        }
        buffer = newBuffer;
        bufferOffset = offset - retainedBytes;
    }
}
