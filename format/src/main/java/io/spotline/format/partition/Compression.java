package io.spotline.format.partition;

/** How a writer compresses its blocks. A block that does not shrink is stored as it is. */
public enum Compression {
    NONE,
    LZ4,
    ZSTD,
    /** Only bit packing, which can cost less than writing the bytes that it saves to a file. */
    PACKED,
    /** Bit packing or zstd, whichever suits the file's records; see journal/block-encoding.md. */
    ADAPTIVE
}
