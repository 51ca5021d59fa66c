package io.spotline.format.source;

import io.spotline.protocol.message.SequentialCodec;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/** The compression of an input object. All buffers are little-endian. */
enum Compression {
    NONE,
    GZIP,
    BGZF,
    ZSTD;

    /** The number of leading bytes that identify a compression. */
    static final int SIGNATURE_BYTES = 16;

    static final short GZIP_MAGIC = (short) 0x8B1F;

    private static final List<String> SUFFIXES =
            List.of(".gz", ".bgz", ".bgzf", ".bam", ".cram", ".zst");

    /** Identifies the compression from an object's first {@link #SIGNATURE_BYTES} or all bytes. */
    static Compression identifyCompression(byte[] prefix) {
        ByteBuffer bytes = wrapBytes(prefix);
        if (prefix.length >= SIGNATURE_BYTES && isBgzfHeader(bytes, 0)) {
            return BGZF;
        }
        if (prefix.length >= Short.BYTES && bytes.getShort(0) == GZIP_MAGIC) {
            return GZIP;
        }
        if (prefix.length >= Integer.BYTES) {
            boolean isSkippableFrame = (bytes.getInt(0) & 0xFFFFFFF0) == 0x184D2A50;
            if (bytes.getInt(0) == 0xFD2FB528 || isSkippableFrame) {
                return ZSTD;
            }
        }
        return NONE;
    }

    SequentialCodec getSequentialCodec() {
        return switch (this) {
            case NONE -> SequentialCodec.SEQUENTIAL_CODEC_PLAIN;
            case GZIP, BGZF -> SequentialCodec.SEQUENTIAL_CODEC_GZIP;
            case ZSTD -> SequentialCodec.SEQUENTIAL_CODEC_ZSTD;
        };
    }

    static boolean hasCompressedSuffix(String uri) {
        return SUFFIXES.stream().anyMatch(uri::endsWith);
    }

    /** Tests for a gzip header whose only extra subfield is the block size ("BC"). */
    static boolean isBgzfHeader(ByteBuffer bytes, int index) {
        return bytes.getInt(index) == 0x04088B1F
                && bytes.getShort(index + 10) == 6
                && bytes.getInt(index + 12) == 0x00024342;
    }

    static ByteBuffer wrapBytes(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
