package io.spotline.format.partition;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import net.jpountz.lz4.LZ4Factory;

/** The encoding of a block's payload. Blocks store the ordinal, so constants are only appended. */
enum BlockEncoding {
    NONE,
    LZ4,
    ZSTD,
    BIT_PACKED;

    /** The bytes that {@link #decode} may read past the end of its source. */
    static final int SOURCE_PADDING_BYTES = 2 * Long.BYTES;

    private static final int ZSTD_LEVEL = 1;

    // Creating a context takes longer than compressing a block of a few KiB. The pools hold at most
    // one context for each thread that has used them concurrently.
    private static final Deque<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedDeque<>();
    private static final Deque<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedDeque<>();

    /** Returns the size of the target that every encoding needs for {@code length} bytes. */
    static int computeMaxEncodedLength(int length) {
        return length + length / 128 + 4 * BitPacking.MAX_ROW_BYTES;
    }

    static int encodeLz4(byte[] source, int offset, int length, byte[] target) {
        return LZ4Factory.fastestInstance()
                .fastCompressor()
                .compress(source, offset, length, target, 0);
    }

    static int encodeZstd(byte[] source, int offset, int length, byte[] target) {
        ZstdCompressCtx context = COMPRESSORS.pollFirst();
        if (context == null) {
            context = new ZstdCompressCtx().setLevel(ZSTD_LEVEL);
        }
        try {
            return context.compressByteArray(target, 0, target.length, source, offset, length);
        } finally {
            COMPRESSORS.addFirst(context);
        }
    }

    /** Decodes the start of {@code source} and returns the number of bytes produced. */
    int decode(byte[] source, int length, byte[] target, int offset, int rawLength) {
        return switch (this) {
            case NONE -> {
                System.arraycopy(source, 0, target, offset, length);
                yield length;
            }
            case LZ4 ->
                    LZ4Factory.fastestInstance()
                            .safeDecompressor()
                            .decompress(source, 0, length, target, offset, rawLength);
            case ZSTD -> decodeZstd(source, length, target, offset, rawLength);
            case BIT_PACKED -> BitPacking.unpackRows(source, target, offset, rawLength);
        };
    }

    private static int decodeZstd(
            byte[] source, int length, byte[] target, int offset, int rawLength) {
        ZstdDecompressCtx context = DECOMPRESSORS.pollFirst();
        if (context == null) {
            context = new ZstdDecompressCtx();
        }
        try {
            return context.decompressByteArray(target, offset, rawLength, source, 0, length);
        } finally {
            DECOMPRESSORS.addFirst(context);
        }
    }
}
