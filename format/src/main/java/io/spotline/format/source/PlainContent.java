package io.spotline.format.source;

import io.spotline.api.SplitInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Content whose offsets are known in advance. */
final class PlainContent extends SplitInputStream {
    private final InputStream input;
    private final long startOffset;
    private final long splitLength;

    PlainContent(InputStream input, long startOffset, long splitLength) {
        this.input = input;
        this.startOffset = startOffset;
        this.splitLength = splitLength;
    }

    @Override
    public long getSplitLength() {
        return splitLength;
    }

    @Override
    public String describeOffset(long offset) {
        return "byte offset " + (startOffset + offset);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        return input.read(target, offset, length);
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
