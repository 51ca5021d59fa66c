package io.spotline.format.partition;

/** The encoding of a block's payload. Blocks store the ordinal, so constants are only appended. */
enum BlockEncoding {
    NONE,
    LZ4,
    ZSTD,
    BIT_PACKED,
    COLUMNS
}
