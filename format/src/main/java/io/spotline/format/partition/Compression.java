package io.spotline.format.partition;

import java.util.List;

/** How a writer compresses its blocks. A block that does not shrink is stored as it is. */
public enum Compression {
    NONE,
    LZ4,
    ZSTD,
    /** Only bit packing, which can cost less than writing the bytes that it saves to a file. */
    PACKED,
    /** Columns, bit packing or zstd, whichever suits the records; see journal/column-blocks.md. */
    ADAPTIVE;

    /** Returns the allowed encodings that need no schema. */
    List<BlockEncoding> getGeneralEncodings() {
        return switch (this) {
            case NONE -> List.of();
            case LZ4 -> List.of(BlockEncoding.LZ4);
            case ZSTD -> List.of(BlockEncoding.ZSTD);
            case PACKED -> List.of(BlockEncoding.BIT_PACKED);
            case ADAPTIVE -> List.of(BlockEncoding.BIT_PACKED, BlockEncoding.ZSTD);
        };
    }
}
