package io.spotline.format.source;

import io.spotline.protocol.message.DecoderState;
import io.spotline.protocol.message.InputSplit;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses a stored object in chunks, from a state that another process may have saved. Corrupt
 * data causes a {@link io.spotline.api.MalformedRecordException}.
 */
abstract class ResumableDecoder implements Closeable {
    /** A stop offset beyond every object. */
    static final long NO_STOP = Long.MAX_VALUE / Byte.SIZE;

    final StoredInput stored;
    private byte[] buffer = {};
    private int chunkStart;
    private int chunkEnd;
    private long contentOffset;

    ResumableDecoder(StoredInput stored, DecoderState state) {
        this.stored = stored;
        contentOffset = state.getContentOffset();
    }

    static ResumableDecoder openDecoder(
            InputSplit object, TrackingOpener opener, DecoderState state) throws IOException {
        StoredInput stored = new StoredInput(object, opener, state.getBitOffset() / Byte.SIZE);
        return switch (object.getSequentialCodec()) {
            case SEQUENTIAL_CODEC_GZIP -> new GzipDecoder(stored, state);
            case SEQUENTIAL_CODEC_ZSTD -> new ZstdDecoder(stored, state);
            case SEQUENTIAL_CODEC_PLAIN -> new PlainDecoder(stored, state);
            case UNRECOGNIZED ->
                    throw new IllegalArgumentException(
                            "sequential_codec=" + object.getSequentialCodecValue() + " is unknown");
        };
    }

    /**
     * Replaces the chunk by the next one, which can be empty. No chunk extends beyond the point at
     * which {@link #hasReached} becomes true for {@code stopOffset}, which it must not yet be.
     *
     * @return false at the end of the object, once its checksums have passed
     */
    abstract boolean decodeChunk(long stopOffset) throws IOException;

    /**
     * Returns whether the decoder is at or beyond its first resumable position from the stored
     * {@code stopOffset}. The content before that position depends only on the data.
     */
    abstract boolean hasReached(long stopOffset);

    /** Returns the state after the chunk, or null if the decoder cannot resume there. */
    abstract @Nullable DecoderState saveState();

    final byte[] getBuffer() {
        return buffer;
    }

    final int getChunkStart() {
        return chunkStart;
    }

    final int getChunkEnd() {
        return chunkEnd;
    }

    /** Returns the number of decompressed bytes before the end of the chunk. */
    final long getContentOffset() {
        return contentOffset;
    }

    /** Returns the index in the chunk that is nearest to the content's {@code offset}. */
    final int findIndex(long offset) {
        return chunkEnd - Math.clamp(contentOffset - offset, 0, chunkEnd - chunkStart);
    }

    final void setChunk(byte[] bytes, int start, int end) {
        buffer = bytes;
        chunkStart = start;
        chunkEnd = end;
        contentOffset += end - start;
    }

    final DecoderState.Builder createState(long bitOffset) {
        return DecoderState.newBuilder().setBitOffset(bitOffset).setContentOffset(contentOffset);
    }

    @Override
    public void close() throws IOException {
        stored.close();
    }
}
