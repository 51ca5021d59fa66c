package io.spotline.genomics;

import io.spotline.api.FileSplit;
import io.spotline.api.SplitInputStream;
import java.io.IOException;

/** A whole file whose streams throw {@link LimitException} at a read after {@code maxBytes}. */
record LimitedFile(FileSplit file, long maxBytes) implements FileSplit {
    static final class LimitException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    @Override
    public String getFileName() {
        return file.getFileName();
    }

    @Override
    public String describeFile() {
        return file.describeFile();
    }

    @Override
    public boolean isFirst() {
        return true;
    }

    @Override
    public boolean isWholeFile() {
        return true;
    }

    @Override
    public FileSplit getWholeFile() {
        return this;
    }

    @Override
    public SplitInputStream openContent() throws IOException {
        SplitInputStream content = file.openContent();
        return new SplitInputStream() {
            private long totalBytes;

            @Override
            public long getSplitLength() {
                return content.getSplitLength();
            }

            @Override
            public String describeOffset(long offset) {
                return content.describeOffset(offset);
            }

            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                if (totalBytes >= maxBytes) {
                    throw new LimitException();
                }
                int byteCount = content.read(target, offset, length);
                totalBytes += Math.max(byteCount, 0);
                return byteCount;
            }

            @Override
            public void close() throws IOException {
                content.close();
            }
        };
    }
}
