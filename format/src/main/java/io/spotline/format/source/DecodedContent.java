package io.spotline.format.source;

import io.spotline.api.SplitInputStream;
import java.io.IOException;

/** The content of a {@link ResumableDecoder}, which it closes, from an offset. */
final class DecodedContent extends SplitInputStream {
    private final ResumableDecoder decoder;
    private final long startOffset;
    private final long splitLength;
    private long offset;
    private boolean isClosed;

    DecodedContent(ResumableDecoder decoder, long startOffset, long splitLength) {
        this.decoder = decoder;
        this.startOffset = startOffset;
        this.splitLength = splitLength;
        offset = startOffset;
    }

    @Override
    public long getSplitLength() {
        return splitLength;
    }

    @Override
    public String describeOffset(long streamOffset) {
        return "decompressed byte offset " + (startOffset + streamOffset);
    }

    @Override
    public int read(byte[] target, int targetOffset, int length) throws IOException {
        if (isClosed) {
            throw new IllegalStateException("the stream is closed");
        }
        while (length > 0 && decoder.getContentOffset() <= offset) {
            if (!decoder.decodeChunk(ResumableDecoder.NO_STOP)) {
                return -1;
            }
        }
        int start = decoder.findIndex(offset);
        int byteCount = Math.min(length, decoder.getChunkEnd() - start);
        System.arraycopy(decoder.getBuffer(), start, target, targetOffset, byteCount);
        offset += byteCount;
        return byteCount;
    }

    @Override
    public void close() throws IOException {
        if (!isClosed) {
            isClosed = true;
            decoder.close();
        }
    }
}
