package io.spotline.genomics;

import com.fulcrumgenomics.jlibdeflate.LibdeflateCompressor;
import com.fulcrumgenomics.jlibdeflate.LibdeflateDecompressor;
import htsjdk.samtools.cram.compression.ExternalCompressor;
import htsjdk.samtools.cram.structure.CRAMCodecModelContext;
import htsjdk.samtools.cram.structure.CompressorCache;
import htsjdk.samtools.cram.structure.block.BlockCompressionMethod;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The gzip codec of CRAM blocks, on the bundled libdeflate alone. That of htsjdk falls back on the
 * machine's zlib, whose output differs, and verifies no checksum.
 */
final class CramGzipCompressor extends ExternalCompressor {
    private static final int LEVEL = 5;

    CramGzipCompressor() {
        super(BlockCompressionMethod.GZIP);
    }

    /** Returns htsjdk's codecs with this one for gzip. They are not thread-safe. */
    static CompressorCache createCodecs() {
        return new CompressorCache() {
            @Override
            public ExternalCompressor getCompressorForMethod(
                    BlockCompressionMethod method, int argument) {
                return method == BlockCompressionMethod.GZIP
                        ? new CramGzipCompressor()
                        : super.getCompressorForMethod(method, argument);
            }
        };
    }

    @Override
    public byte[] compress(byte[] bytes, @Nullable CRAMCodecModelContext context) {
        try (LibdeflateCompressor compressor = new LibdeflateCompressor(LEVEL)) {
            return compressor.gzipCompress(bytes);
        }
    }

    @Override
    public byte[] uncompress(byte[] member) {
        int length =
                ByteBuffer.wrap(member)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .getInt(member.length - Integer.BYTES);
        if (length == 0) {
            // htsjdk 5 writes no deflate data for an empty block. The block's header confirms the
            // length.
            return new byte[0];
        }
        try (LibdeflateDecompressor decompressor = new LibdeflateDecompressor()) {
            return decompressor.gzipDecompress(member, length);
        }
    }
}
