package io.spotline.format.sink;

import com.fulcrumgenomics.jlibdeflate.LibdeflateCompressor;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.zip.CRC32;

/**
 * Compresses fixed-size blocks to one gzip member each. It uses the bundled libdeflate, because the
 * JDK uses the machine's zlib, whose output differs between versions.
 */
final class GzipMemberOutput extends OutputStream {
    private static final int LEVEL = 3;
    // BAM files are kept for years: 10% smaller than at level 3, for 74% more time
    // (journal/named-files.md).
    private static final int BGZF_SECTION_LEVEL = 6;
    private static final int GZIP_BLOCK_BYTES = 1 << 20;
    // Incompressible data of this size still fits the 64 KiB limit of a BGZF block.
    private static final int BGZF_BLOCK_BYTES = 0xFF00;
    private static final int TRAILER_BYTES = 8;
    private static final byte[] GZIP_HEADER = HexFormat.of().parseHex("1f8b08000000000000ff");
    private static final byte[] BGZF_END_BLOCK =
            HexFormat.of().parseHex("1f8b08040000000000ff0600424302001b0003000000000000000000");
    private static final int BGZF_HEADER_BYTES = 18;

    private final OutputStream output;
    private final boolean isBgzf;
    private final boolean hasEndBlock;
    private final LibdeflateCompressor compressor;
    private final byte[] block;
    private final byte[] member;
    private int blockLength;
    private long storedBytes;
    private boolean isClosed;

    private GzipMemberOutput(OutputStream output, boolean isBgzf, boolean hasEndBlock) {
        this.hasEndBlock = hasEndBlock;
        this.compressor =
                new LibdeflateCompressor(isBgzf && !hasEndBlock ? BGZF_SECTION_LEVEL : LEVEL);
        this.output = output;
        this.isBgzf = isBgzf;
        this.block = new byte[isBgzf ? BGZF_BLOCK_BYTES : GZIP_BLOCK_BYTES];
        int maxDeflateBytes = compressor.deflateCompressBound(block.length);
        this.member = new byte[BGZF_HEADER_BYTES + maxDeflateBytes + TRAILER_BYTES];
    }

    static OutputStream createGzipOutput(OutputStream output) {
        return new GzipMemberOutput(output, false, false);
    }

    static OutputStream createBgzfOutput(OutputStream output, boolean hasEndBlock) {
        return new GzipMemberOutput(output, true, hasEndBlock);
    }

    /** Returns the BGZF virtual offset of the next byte. */
    long getVirtualOffset() {
        return (storedBytes << 16) | blockLength;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int position = offset; position < offset + length; ) {

            int byteCount = Math.min(offset + length - position, block.length - blockLength);
            System.arraycopy(bytes, position, block, blockLength, byteCount);
            blockLength += byteCount;
            position += byteCount;
            if (blockLength == block.length) {
                writeMember();
            }
        }
    }

    @Override
    public void close() throws IOException {
        if (isClosed) {
            return;
        }
        isClosed = true;
        try (output;
                compressor) {
            // A gzip file without content still needs one member.
            if (blockLength > 0 || (!isBgzf && storedBytes == 0)) {
                writeMember();
            }
            if (hasEndBlock) {
                output.write(BGZF_END_BLOCK);
            }
        }
    }

    private void writeMember() throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(member).order(ByteOrder.LITTLE_ENDIAN);
        if (isBgzf) {
            buffer.put(BGZF_END_BLOCK, 0, BGZF_HEADER_BYTES);
        } else {
            buffer.put(GZIP_HEADER);
        }
        int deflateBytes =
                compressor.deflateCompress(
                        block, 0, blockLength, member, buffer.position(), buffer.remaining());
        CRC32 checksum = new CRC32();
        checksum.update(block, 0, blockLength);
        buffer.position(buffer.position() + deflateBytes);
        buffer.putInt((int) checksum.getValue()).putInt(blockLength);
        if (isBgzf) {
            buffer.putShort(BGZF_HEADER_BYTES - Short.BYTES, (short) (buffer.position() - 1));
        }
        output.write(member, 0, buffer.position());
        storedBytes += buffer.position();
        blockLength = 0;
    }
}
