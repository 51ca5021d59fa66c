package io.spotline.format.source;

import io.spotline.api.MalformedRecordException;
import io.spotline.protocol.message.DecoderState;
import io.spotline.protocol.message.InputSplit;
import java.io.IOException;
import java.util.Optional;

/**
 * One range of a gzip file, inflated from states that may be wrong. Invalid data therefore gives an
 * empty result, and the exact scan reports it.
 */
record GzipRange(InputSplit split, TrackingOpener opener, Runnable progressListener) {
    byte[] readPrefix(int maxByteCount) throws IOException {
        long startOffset = split.getStartOffset();
        long endOffset = Math.min(startOffset + maxByteCount, split.getEndOffset());
        try (StoredInput stored =
                new StoredInput(InputSplits.limitRequest(split, endOffset), opener, startOffset)) {
            return stored.readNBytes((int) (endOffset - startOffset));
        }
    }

    /** Returns about {@code byteCount} bytes of the content after {@code start}. */
    byte[] inflatePrefix(DecoderState start, int byteCount) throws IOException {
        try (DecodedContent content =
                new DecodedContent(openDecoder(start, 0), start.getContentOffset(), byteCount)) {
            return content.readNBytes(byteCount);
        } catch (MalformedRecordException _) {
            return new byte[0];
        }
    }

    Optional<DecoderState> inflateToEnd(DecoderState start) throws IOException {
        return inflateTo(start, split.getEndOffset());
    }

    Optional<DecoderState> inflateTo(DecoderState start, long stopOffset) throws IOException {
        try (GzipDecoder decoder = openDecoder(start, stopOffset)) {
            while (!decoder.hasReached(stopOffset)) {
                progressListener.run();
                if (!decoder.decodeChunk(stopOffset)) {
                    return Optional.empty();
                }
            }
            return Optional.of(decoder.saveState());
        } catch (MalformedRecordException _) {
            return Optional.empty();
        }
    }

    private GzipDecoder openDecoder(DecoderState state, long expectedEndOffset) throws IOException {
        return new GzipDecoder(
                new StoredInput(
                        InputSplits.limitRequest(split, expectedEndOffset),
                        opener,
                        state.getBitOffset() / Byte.SIZE),
                state);
    }
}
