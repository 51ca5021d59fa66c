package io.spotline.format.source;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.SplitInputStream;
import java.io.IOException;
import java.io.InputStream;

/** The content of a whole zstd file, which can have several frames. */
final class ZstdContent extends SplitInputStream {
    // The window is native memory outside the task's budget: at most 1 GiB.
    private static final int MAX_WINDOW_LOG = 30;

    private final StoredInput stored;
    private final InputStream content;

    ZstdContent(StoredInput stored) throws IOException {
        this.stored = stored;
        this.content =
                new ZstdInputStreamNoFinalizer(stored, RecyclingBufferPool.INSTANCE)
                        .setLongMax(MAX_WINDOW_LOG);
    }

    @Override
    public long getSplitLength() {
        return Long.MAX_VALUE;
    }

    @Override
    public String describeOffset(long offset) {
        return "decompressed byte offset " + offset;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        try {
            return content.read(target, offset, length);
        } catch (ZstdIOException exception) {
            if (exception.getErrorCode() == Zstd.errFrameParameterWindowTooLarge()) {
                throw new MalformedRecordException(
                        "the zstd window exceeds the limit of 1 GiB; recompress the file with --long=%d or less"
                                .formatted(MAX_WINDOW_LOG));
            }
            throw new MalformedRecordException(
                    "corrupt or truncated zstd data before byte offset %d: %s"
                            .formatted(stored.getOffset(), exception.getMessage()));
        }
    }

    @Override
    public void close() throws IOException {
        content.close();
    }
}
