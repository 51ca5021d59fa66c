package io.spotline.execution.partition;

import com.github.luben.zstd.Zstd;
import net.jpountz.lz4.LZ4Factory;

/** The codec of a block. Blocks store the ordinal, so constants may only be appended. */
public enum Compression {
    NONE,
    LZ4,
    ZSTD;

    private static final int ZSTD_LEVEL = 1;

    /** Returns the size of the buffer that {@link #compress} needs, for every codec. */
    static int computeMaxCompressedLength(int length) {
        return length + length / 128 + 128;
    }

    /** Compresses into the start of {@code target} and returns the compressed length. */
    int compress(byte[] source, int offset, int length, byte[] target) {
        return switch (this) {
            case NONE -> {
                System.arraycopy(source, offset, target, 0, length);
                yield length;
            }
            case LZ4 ->
                    LZ4Factory.fastestInstance()
                            .fastCompressor()
                            .compress(source, offset, length, target, 0);
            case ZSTD ->
                    (int)
                            Zstd.compressByteArray(
                                    target, 0, target.length, source, offset, length, ZSTD_LEVEL);
        };
    }

    /** Decompresses the start of {@code source} and returns the number of bytes produced. */
    int decompress(byte[] source, int length, byte[] target, int offset, int maxLength) {
        return switch (this) {
            case NONE -> {
                System.arraycopy(source, 0, target, offset, length);
                yield length;
            }
            case LZ4 ->
                    LZ4Factory.fastestInstance()
                            .safeDecompressor()
                            .decompress(source, 0, length, target, offset, maxLength);
            case ZSTD ->
                    (int) Zstd.decompressByteArray(target, offset, maxLength, source, 0, length);
        };
    }
}
