package io.spotline.format.partition;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.spotline.format.codec.Bytes;
import io.spotline.format.column.Schema;
import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads and verifies consecutive blocks. The getters describe the next unread block. */
public final class BlockReader {
    private static final BlockEncoding[] ENCODINGS = BlockEncoding.values();

    private final MemorySegment blocks;
    private final long endOffset;
    private final byte[] header = new byte[BlockFormat.HEADER_BYTES];
    private long blockOffset;
    private @Nullable Schema schema;

    public BlockReader(MemorySegment blocks) throws CorruptPartitionException {
        this.blocks = blocks;
        this.endOffset = blocks.byteSize();
        readHeader();
    }

    public boolean hasBlock() {
        return blockOffset < endOffset;
    }

    public int getBucketIndex() {
        return Short.toUnsignedInt(Bytes.getShort(header, BlockFormat.BUCKET_OFFSET));
    }

    public int getRawLength() {
        return Bytes.getInt(header, BlockFormat.RAW_LENGTH_OFFSET);
    }

    /** Writes the block's {@link #getRawLength} bytes to a padded {@code target} and advances. */
    public void readBlock(byte[] target, int targetOffset) throws CorruptPartitionException {
        BlockEncoding encoding = ENCODINGS[header[BlockFormat.ENCODING_OFFSET]];
        if (encoding == BlockEncoding.NONE) {
            readStoredPayload(target, targetOffset);
            return;
        }
        int rawLength = getRawLength();
        int storedLength = getStoredLength();
        BlockDecoder decoder = BlockDecoder.getDecoder();
        byte[] stored = decoder.getSourceBuffer(storedLength);
        readStoredPayload(stored, 0);
        int length;
        try {
            length =
                    decoder.decodePayload(
                            encoding, stored, storedLength, target, targetOffset, rawLength);
        } catch (RuntimeException exception) {
            throw new CorruptPartitionException(
                    "A block with encoding=%s is malformed: %s".formatted(encoding, exception),
                    exception);
        }
        if (encoding == BlockEncoding.COLUMNS) {
            schema = decoder.getLastSchema();
        }
        if (length != rawLength) {
            throw new CorruptPartitionException(
                    "A block decompresses to %d bytes instead of rawLength=%d"
                            .formatted(length, rawLength));
        }
    }

    /** Returns the schema of the records, once a block with columns has been read. */
    public @Nullable Schema findSchema() {
        return schema;
    }

    /** Advances without verifying the block. */
    public void skipBlock() throws CorruptPartitionException {
        blockOffset += BlockFormat.HEADER_BYTES + getStoredLength();
        readHeader();
    }

    /** Returns the raw size of the next blocks of a bucket, without verifying them or advancing. */
    public long sumRawLengths(int bucketIndex) throws CorruptPartitionException {
        long firstOffset = blockOffset;
        long rawBytes = 0;
        while (hasBlock() && getBucketIndex() == bucketIndex) {
            rawBytes += getRawLength();
            skipBlock();
        }
        if (blockOffset != firstOffset) {
            blockOffset = firstOffset;
            readHeader();
        }
        return rawBytes;
    }

    int getStoredLength() {
        return Bytes.getInt(header, BlockFormat.STORED_LENGTH_OFFSET);
    }

    /** Verifies the block where it is, and advances. The segment must not be a mapped file. */
    void verifyInPlace() throws CorruptPartitionException {
        int length = BlockFormat.HEADER_BYTES + getStoredLength();
        CRC32C checksum = new CRC32C();
        checksum.update(
                blocks.asSlice(blockOffset + Integer.BYTES, length - Integer.BYTES).asByteBuffer());
        finishBlock(checksum);
    }

    void readStoredPayload(byte[] target, int targetOffset) throws CorruptPartitionException {
        int length = getStoredLength();
        long payloadOffset = blockOffset + BlockFormat.HEADER_BYTES;
        MemorySegment.copy(blocks, JAVA_BYTE, payloadOffset, target, targetOffset, length);
        CRC32C checksum = new CRC32C();
        checksum.update(header, Integer.BYTES, BlockFormat.HEADER_BYTES - Integer.BYTES);
        checksum.update(target, targetOffset, length);
        finishBlock(checksum);
    }

    private void finishBlock(CRC32C checksum) throws CorruptPartitionException {
        if ((int) checksum.getValue() != Bytes.getInt(header, 0)) {
            throw createException("has an incorrect checksum");
        }
        skipBlock();
    }

    private void readHeader() throws CorruptPartitionException {
        if (!hasBlock()) {
            return;
        }
        long availableBytes = endOffset - blockOffset - BlockFormat.HEADER_BYTES;
        if (availableBytes < 0) {
            throw createException("has a truncated header");
        }
        MemorySegment.copy(blocks, JAVA_BYTE, blockOffset, header, 0, header.length);
        int version = Byte.toUnsignedInt(header[BlockFormat.VERSION_OFFSET]);
        if (version != BlockFormat.VERSION) {
            throw createException(
                    "has version=%d; this release reads version %d"
                            .formatted(version, BlockFormat.VERSION));
        }
        int storedLength = getStoredLength();
        int rawLength = getRawLength();
        if (storedLength <= 0
                || storedLength > availableBytes
                || storedLength > rawLength
                || rawLength > BlockFormat.MAX_PAYLOAD_BYTES
                || Byte.toUnsignedInt(header[BlockFormat.ENCODING_OFFSET]) >= ENCODINGS.length) {
            throw createException(
                    "is truncated or has an invalid header: storedLength=%d, rawLength=%d"
                            .formatted(storedLength, rawLength));
        }
    }

    private CorruptPartitionException createException(String problem) {
        return new CorruptPartitionException("The block at offset=" + blockOffset + " " + problem);
    }
}
