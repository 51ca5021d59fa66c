package io.spotline.format.source;

import io.spotline.protocol.message.DecoderState;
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
    private static final int CRC_POLYNOMIAL = 0xEDB88320;

    private final BitInput input;
    private final DeflateDecoder deflate;
    private final CRC32 checksum = new CRC32();
    private boolean needsBgzfEndBlock;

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
        seedChecksum(state.getCrc());
        try {
            deflate.restoreState(state.getDeflate());
        } catch (DataFormatException exception) {
            throw new IllegalArgumentException("the saved state is invalid", exception);
        }
    }

    /** {@link CRC32} has no setter, so this computes the four bytes whose CRC is {@code crc}. */
    private void seedChecksum(int crc) {
        int register = ~crc;
        for (int count = 0; count < Integer.SIZE; count++) {
            register = register < 0 ? ((register ^ CRC_POLYNOMIAL) << 1) | 1 : register << 1;
        }
        checksum.reset();
        for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
            checksum.update(~register >>> shift);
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
        if (input.readBits(Integer.SIZE) != (int) checksum.getValue()
                || input.readBits(Integer.SIZE) != (int) finished.getContentLength()) {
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
        return state.build();
    }
}
