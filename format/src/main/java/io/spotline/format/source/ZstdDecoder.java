package io.spotline.format.source;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.spotline.api.MalformedRecordException;
import io.spotline.protocol.message.DecoderState;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Consecutive zstd frames. It can resume between two frames. */
final class ZstdDecoder extends ResumableDecoder {
    // The window is native memory outside the task's budget: at most 1 GiB.
    private static final int MAX_WINDOW_LOG = 30;
    private static final int BUFFER_BYTES = 128 << 10;
    private static final DirectBufferPool BUFFERS = new DirectBufferPool();

    private final ZstdDecompressCtx context = new ZstdDecompressCtx().setLongMax(MAX_WINDOW_LOG);
    private final ByteBuffer input = BUFFERS.acquireBuffer(BUFFER_BYTES);
    private final ByteBuffer output = BUFFERS.acquireBuffer(BUFFER_BYTES);
    private final byte[] chunk = new byte[BUFFER_BYTES];
    private boolean isBetweenFrames = true;

    ZstdDecoder(StoredInput stored, DecoderState state) {
        super(stored, state);
    }

    /** Returns whether the first frame ends within {@code prefix}, or states a small size. */
    static boolean hasSeveralFrames(byte[] prefix, long objectLength) {
        long contentBytes = Zstd.getFrameContentSize(prefix);
        try {
            return (contentBytes >= 0 && contentBytes < objectLength / 2)
                    || Zstd.findFrameCompressedSize(prefix) < objectLength;
        } catch (ZstdException _) {
            return false;
        }
    }

    @Override
    boolean decodeChunk(long stopOffset) throws IOException {
        if (!input.hasRemaining()) {
            input.clear().put(chunk, 0, Math.max(0, stored.read(chunk))).flip();
        }
        boolean hasInput = input.hasRemaining();
        if (!hasInput && isBetweenFrames) {
            return false;
        }
        try {
            isBetweenFrames =
                    context.decompressDirectByteBufferStream(
                            output.clear().limit(BUFFER_BYTES), input);
        } catch (ZstdException exception) {
            if (Math.abs(exception.getErrorCode()) == Zstd.errFrameParameterWindowTooLarge()) {
                throw new MalformedRecordException(
                        "the zstd window exceeds the limit of 1 GiB; recompress the file with --long=%d or less"
                                .formatted(MAX_WINDOW_LOG));
            }
            throw createException(exception.getMessage());
        }
        int byteCount = output.position();
        if (!hasInput && !isBetweenFrames && byteCount == 0) {
            throw createException(GzipMembers.TRUNCATION_MESSAGE);
        }
        output.get(0, chunk, 0, byteCount);
        setChunk(chunk, 0, byteCount);
        return true;
    }

    private MalformedRecordException createException(@Nullable String cause) {
        return new MalformedRecordException(
                "corrupt or truncated zstd data before byte offset %d: %s"
                        .formatted(stored.getOffset(), cause));
    }

    @Override
    boolean hasReached(long stopOffset) {
        return isBetweenFrames && getStoredOffset() >= stopOffset;
    }

    @Override
    @Nullable DecoderState saveState() {
        return isBetweenFrames ? createState(Byte.SIZE * getStoredOffset()).build() : null;
    }

    private long getStoredOffset() {
        return stored.getOffset() - input.remaining();
    }

    @Override
    public void close() throws IOException {
        context.close();
        BUFFERS.releaseBuffer(input);
        BUFFERS.releaseBuffer(output);
        super.close();
    }
}
