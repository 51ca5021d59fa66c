package io.spotline.format.source;

import io.spotline.protocol.message.DecoderState;
import io.spotline.protocol.message.DeferredTrailer;
import io.spotline.protocol.message.GzipMemberState;
import java.io.IOException;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive gzip members. It can resume before any symbol, and its state has the CRC so far, so
 * that the decoder that reaches a trailer verifies the whole member.
 */
final class GzipDecoder extends ResumableDecoder {
    private final BitInput input;
    private final DeflateDecoder deflate;
    private final CRC32 checksum = new CRC32();
    private boolean needsBgzfEndBlock;
    private @Nullable DeferredTrailer deferredTrailer;

    /** Null between members. Its CRC and its deflate state are those of the last resumption. */
    private GzipMemberState.@Nullable Builder member;

    GzipDecoder(StoredInput stored, DecoderState state) {
        super(stored, state);
        input = new BitInput(stored, (int) (state.getBitOffset() % Byte.SIZE));
        deflate = new DeflateDecoder(input);
        needsBgzfEndBlock = state.getNeedsBgzfEndBlock();
        if (state.hasMember()) {
            resumeMember(state.getMember());
        }
    }

    private void resumeMember(GzipMemberState state) {
        member = state.toBuilder();
        Crc32.setValue(checksum, state.getCrc());
        try {
            deflate.restoreState(state.getDeflate());
        } catch (DataFormatException exception) {
            throw new IllegalArgumentException("the saved state is invalid", exception);
        }
    }

    @Override
    boolean decodeChunk(long stopOffset) throws IOException {
        GzipMemberState.Builder current = member;
        long memberOffset =
                current == null ? input.getBitOffset() / Byte.SIZE : current.getHeaderOffset();
        setChunk(deflate.output, 0, 0);
        try {
            if (current == null) {
                return startMember(memberOffset);
            }
            if (deflate.isFinished()) {
                finishMember(current);
                return true;
            }
            int start = deflate.inflateChunk(Byte.SIZE * stopOffset);
            int byteCount = deflate.getOutputEnd() - start;
            checksum.update(deflate.output, start, byteCount);
            current.setContentLength(current.getContentLength() + byteCount);
            setChunk(deflate.output, start, start + byteCount);
            return true;
        } catch (DataFormatException exception) {
            throw GzipMembers.createException(memberOffset, exception);
        }
    }

    private boolean startMember(long memberOffset) throws IOException, DataFormatException {
        if (!input.bufferBits(Byte.SIZE)) {
            if (needsBgzfEndBlock) {
                throw GzipMembers.createEndBlockException();
            }
            return false;
        }
        boolean isBgzf =
                input.bufferBits(Byte.SIZE * Compression.SIGNATURE_BYTES)
                        && Compression.isBgzfHeader(
                                Compression.wrapBytes(input.buffer), input.bitIndex / Byte.SIZE);
        GzipMembers.skipHeader(() -> input.readBits(Byte.SIZE));
        resumeMember(
                GzipMemberState.newBuilder()
                        .setHeaderOffset(memberOffset)
                        .setIsBgzf(isBgzf)
                        .build());
        return true;
    }

    private void finishMember(GzipMemberState.Builder finished)
            throws IOException, DataFormatException {
        input.skipToByteBoundary();
        int crc = input.readBits(Integer.SIZE);
        int length = input.readBits(Integer.SIZE);
        finished.clearDeflate().setCrc((int) checksum.getValue());
        if (finished.getDefersTrailer()) {
            deferredTrailer =
                    DeferredTrailer.newBuilder()
                            .setMember(finished)
                            .setCrc(crc)
                            .setLength(length)
                            .build();
        } else if (crc != finished.getCrc() || length != (int) finished.getContentLength()) {
            throw new DataFormatException(MemberInflater.CHECKSUM_MESSAGE);
        }
        needsBgzfEndBlock = finished.getIsBgzf() && finished.getContentLength() > 0;
        member = null;
    }

    @Override
    boolean hasReached(long stopOffset) {
        return input.getBitOffset() >= Byte.SIZE * stopOffset;
    }

    @Override
    DecoderState saveState() {
        DecoderState.Builder state =
                createState(input.getBitOffset()).setNeedsBgzfEndBlock(needsBgzfEndBlock);
        if (member != null) {
            state.setMember(
                    member.clone()
                            .setCrc((int) checksum.getValue())
                            .setDeflate(deflate.saveState()));
        }
        if (deferredTrailer != null) {
            state.setDeferredTrailer(deferredTrailer);
        }
        return state.build();
    }
}
