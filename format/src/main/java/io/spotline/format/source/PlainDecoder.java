package io.spotline.format.source;

import io.spotline.protocol.message.DecoderState;
import java.io.IOException;

/** An uncompressed file that is read in step with another. */
final class PlainDecoder extends ResumableDecoder {
    private final byte[] chunk = new byte[64 << 10];

    PlainDecoder(StoredInput stored, DecoderState state) {
        super(stored, state);
    }

    @Override
    boolean decodeChunk(long stopOffset) throws IOException {
        int maxByteCount = (int) Math.min(chunk.length, stopOffset - stored.getOffset());
        int byteCount = stored.read(chunk, 0, maxByteCount);
        setChunk(chunk, 0, Math.max(0, byteCount));
        return byteCount >= 0;
    }

    @Override
    boolean hasReached(long stopOffset) {
        return stored.getOffset() >= stopOffset;
    }

    @Override
    DecoderState saveState() {
        return createState(Byte.SIZE * stored.getOffset()).build();
    }
}
