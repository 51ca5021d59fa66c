package io.spotline.format.source;

import com.fulcrumgenomics.jlibdeflate.LibdeflateDecompressor;
import com.fulcrumgenomics.jlibdeflate.LibdeflateException;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.SplitInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.DataFormatException;
import org.jspecify.annotations.Nullable;

/**
 * The content of consecutive gzip members, BGZF blocks included. A member that fits the buffers is
 * inflated in one call to libdeflate, which cannot stream. Any other goes through a {@link
 * MemberInflater}.
 *
 * <p>{@code GZIPInputStream} is unsuitable: it takes a corrupt header of a later member, or an I/O
 * error there, for the end of the file, and it does not report member offsets.
 */
final class GzipContent extends SplitInputStream {
    private static final int STREAM_BUFFER_BYTES = 128 << 10;
    private static final int STREAM_OUTPUT_BYTES = 256 << 10;
    private static final int MAX_BGZF_BLOCK_BYTES = 64 << 10;
    private static final int MAX_BUFFER_BYTES = 256 << 20;
    private static final int EXPECTED_MAX_RATIO = 4;
    private static final int TRAILER_BYTES = 8;
    private static final DirectBufferPool INPUT_BUFFERS = new DirectBufferPool();
    private static final DirectBufferPool OUTPUT_BUFFERS = new DirectBufferPool();

    private final StoredInput stored;
    private final long startOffset;
    private final long endOffset;
    private final int maxBufferBytes;
    private final int inputWindowBytes;
    private final ByteBuffer input;
    private final byte[] transferBuffer = new byte[MAX_BGZF_BLOCK_BYTES];
    private final LibdeflateDecompressor decompressor = new LibdeflateDecompressor();
    private ByteBuffer output = OUTPUT_BUFFERS.acquireBuffer(STREAM_OUTPUT_BYTES);
    // Not null while a member is being streamed.
    private @Nullable MemberInflater inflater;
    private long memberOffset;
    private long contentLength;
    private long splitLength = Long.MAX_VALUE;
    private boolean needsBgzfEndBlock;
    private boolean isClosed;

    /**
     * Reads the members from the offset of {@code stored}, which it closes.
     *
     * @param endOffset the offset of the first member of the next split, or the object's length
     * @param memoryBudgetBytes bounds the buffers for a whole object; 0 for BGZF, which needs none
     */
    GzipContent(StoredInput stored, long endOffset, long memoryBudgetBytes) {
        this.stored = stored;
        this.startOffset = stored.getOffset();
        this.endOffset = endOffset;
        this.maxBufferBytes = (int) Math.min(memoryBudgetBytes, MAX_BUFFER_BYTES);
        boolean fitsBuffers =
                stored.getRemainingBytes() <= maxBufferBytes / (1 + EXPECTED_MAX_RATIO);
        this.inputWindowBytes =
                Math.max(STREAM_BUFFER_BYTES, fitsBuffers ? (int) stored.getRemainingBytes() : 0);
        this.input = INPUT_BUFFERS.acquireBuffer(inputWindowBytes);
    }

    @Override
    public long getSplitLength() {
        return splitLength;
    }

    @Override
    public String describeOffset(long offset) {
        return "decompressed byte offset "
                + offset
                + (startOffset == 0 ? "" : " from the BGZF block at byte offset " + startOffset);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (isClosed) {
            throw new IllegalStateException("the stream is closed");
        }
        while (length > 0) {
            int byteCount = Math.min(length, output.remaining());
            if (byteCount > 0) {
                output.get(target, offset, byteCount);
                contentLength += byteCount;
                return byteCount;
            }
            try {
                if (inflater != null) {
                    streamMember(inflater);
                } else if (!startMember()) {
                    return -1;
                }
            } catch (DataFormatException exception) {
                output.limit(0);
                throw GzipMembers.createException(memberOffset, exception);
            }
        }
        return 0;
    }

    @Override
    public void close() throws IOException {
        if (!isClosed) {
            isClosed = true;
            if (inflater != null) {
                inflater.close();
            }
            decompressor.close();
            INPUT_BUFFERS.releaseBuffer(input);
            OUTPUT_BUFFERS.releaseBuffer(output);
            stored.close();
        }
    }

    /** Inflates the next member or prepares to stream it. Returns false after the last member. */
    private boolean startMember() throws IOException, DataFormatException {
        bufferInput(MAX_BGZF_BLOCK_BYTES);
        memberOffset = stored.getOffset() - input.remaining();
        if (memberOffset == endOffset) {
            splitLength = contentLength;
        } else if (memberOffset > endOffset && splitLength == Long.MAX_VALUE) {
            throw new MalformedRecordException(
                    "cannot split the file: compressed data at byte offset %d looks like a BGZF header; recompress the file"
                            .formatted(endOffset));
        }
        if (!input.hasRemaining()) {
            if (needsBgzfEndBlock) {
                throw GzipMembers.createEndBlockException();
            }
            return false;
        }
        boolean isBgzf =
                input.remaining() >= Compression.SIGNATURE_BYTES
                        && Compression.isBgzfHeader(input, input.position());
        if (!(isBgzf || reserveOutputForRest()) || !inflateMember()) {
            GzipMembers.skipHeader(this::readHeaderByte);
            inflater = MemberInflater.createInflater();
        }
        needsBgzfEndBlock = isBgzf && (inflater != null || output.hasRemaining());
        return true;
    }

    /** Returns whether the rest of the object is buffered and its last member fits the output. */
    private boolean reserveOutputForRest() {
        if (stored.getRemainingBytes() > 0 || input.remaining() < TRAILER_BYTES) {
            return false;
        }
        long lastMemberBytes = Integer.toUnsignedLong(input.getInt(input.limit() - Integer.BYTES));
        long outputBytes = Math.max(lastMemberBytes, (long) EXPECTED_MAX_RATIO * input.remaining());
        if (outputBytes > output.capacity()) {
            if (outputBytes > maxBufferBytes - inputWindowBytes) {
                return false;
            }
            output = OUTPUT_BUFFERS.acquireBuffer((int) outputBytes);
        }
        return true;
    }

    /** Returns false if the member is too large or corrupt; streaming then tells which. */
    private boolean inflateMember() {
        int position = input.position();
        try {
            decompressor.gzipDecompressEx(input, output.clear());
            output.flip();
            return true;
        } catch (LibdeflateException exception) {
            input.position(position);
            output.limit(0);
            return false;
        }
    }

    private int readHeaderByte() throws IOException, DataFormatException {
        if (!bufferInput(1)) {
            throw new DataFormatException(GzipMembers.TRUNCATION_MESSAGE);
        }
        return Byte.toUnsignedInt(input.get());
    }

    /** Refills the empty output buffer, possibly with no bytes. */
    private void streamMember(MemberInflater memberInflater)
            throws IOException, DataFormatException {
        boolean hasInput = bufferInput(1);
        boolean hasEnded =
                memberInflater.inflateBytes(input, output.clear().limit(STREAM_OUTPUT_BYTES));
        output.flip();
        if (hasEnded) {
            memberInflater.close();
            inflater = null;
        } else if (!hasInput && !output.hasRemaining()) {
            throw new DataFormatException(GzipMembers.TRUNCATION_MESSAGE);
        }
    }

    /**
     * Fills the input window if it has fewer than {@code byteCount} bytes; false if it still has.
     */
    private boolean bufferInput(int byteCount) throws IOException {
        if (input.remaining() < byteCount && stored.getRemainingBytes() > 0) {
            input.compact().limit(inputWindowBytes);
            while (input.hasRemaining() && stored.getRemainingBytes() > 0) {
                int maxLength = Math.min(transferBuffer.length, input.remaining());
                input.put(transferBuffer, 0, stored.read(transferBuffer, 0, maxLength));
            }
            input.flip();
        }
        return input.remaining() >= byteCount;
    }
}
