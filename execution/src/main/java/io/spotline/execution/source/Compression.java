package io.spotline.execution.source;

import java.util.List;

/** The compression of an input object. */
enum Compression {
    NONE,
    GZIP,
    BGZF,
    ZSTD;

    /** The number of leading bytes that identify a compression. */
    static final int SIGNATURE_BYTES = 16;

    private static final List<String> SUFFIXES = List.of(".gz", ".bgz", ".bgzf", ".bam", ".zst");

    /** Identifies the compression from an object's first {@link #SIGNATURE_BYTES} or all bytes. */
    static Compression identifyCompression(byte[] prefix) {
        if (prefix.length >= SIGNATURE_BYTES && isBgzfHeader(prefix, 0)) {
            return BGZF;
        }
        if (prefix.length >= 2 && isGzipHeader(prefix, 0)) {
            return GZIP;
        }
        if (prefix.length >= Integer.BYTES) {
            int magic = readShort(prefix, 0) | (readShort(prefix, 2) << 16);
            boolean isSkippableFrame = (magic & 0xFFFFFFF0) == 0x184D2A50;
            if (magic == 0xFD2FB528 || isSkippableFrame) {
                return ZSTD;
            }
        }
        return NONE;
    }

    static boolean hasCompressedSuffix(String uri) {
        return SUFFIXES.stream().anyMatch(uri::endsWith);
    }

    static boolean isGzipHeader(byte[] bytes, int offset) {
        return readShort(bytes, offset) == 0x8B1F;
    }

    /** Tests for a gzip header whose only extra subfield is the block size ("BC"). */
    static boolean isBgzfHeader(byte[] bytes, int offset) {
        return isGzipHeader(bytes, offset)
                && readShort(bytes, offset + 2) == 0x0408
                && readShort(bytes, offset + 10) == 6
                && readShort(bytes, offset + 12) == 0x4342
                && readShort(bytes, offset + 14) == 2;
    }

    /** Reads an unsigned little-endian 16-bit integer. */
    static int readShort(byte[] bytes, int offset) {
        return Byte.toUnsignedInt(bytes[offset]) | (Byte.toUnsignedInt(bytes[offset + 1]) << 8);
    }
}
