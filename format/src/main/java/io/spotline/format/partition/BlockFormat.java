package io.spotline.format.partition;

import io.spotline.format.codec.ByteWriter;
import java.lang.foreign.MemorySegment;

/**
 * A block holds whole records of one bucket, after this little-endian header.
 *
 * <pre>
 *  0  int32   CRC32C of the rest of the header and the stored payload
 *  4  int32   stored length of the payload
 *  8  int32   raw length of the payload
 * 12  uint16  bucket index
 * 14  uint8   ordinal of the {@link BlockEncoding}
 * 15  uint8   format version
 * </pre>
 */
public final class BlockFormat {
    static final int VERSION = 1;
    static final int HEADER_BYTES = 16;
    static final int STORED_LENGTH_OFFSET = 4;
    static final int RAW_LENGTH_OFFSET = 8;
    static final int BUCKET_OFFSET = 12;
    static final int ENCODING_OFFSET = 14;
    static final int VERSION_OFFSET = 15;
    static final int MAX_PAYLOAD_BYTES = ByteWriter.MAX_RECORD_BYTES + (1 << 20);

    private BlockFormat() {}

    /** Checks that {@code blocks} is a sequence of whole blocks with correct checksums. */
    public static void verifyBlocks(MemorySegment blocks) throws CorruptPartitionException {
        verifyBlocks(blocks, new long[0]);
    }

    /** Also adds each block's raw length to its element of {@code rawBytesByBucket}, if any. */
    static void verifyBlocks(MemorySegment blocks, long[] rawBytesByBucket)
            throws CorruptPartitionException {
        BlockReader reader = new BlockReader(blocks);
        byte[] buffer = new byte[0];
        while (reader.hasBlock()) {
            if (reader.getBucketIndex() < rawBytesByBucket.length) {
                rawBytesByBucket[reader.getBucketIndex()] += reader.getRawLength();
            }
            // A truncated mapping would crash the JVM in the checksum, but only fails a copy.
            if (blocks.isMapped()) {
                if (buffer.length < reader.getStoredLength()) {
                    buffer = new byte[Math.max(reader.getStoredLength(), 2 * buffer.length)];
                }
                reader.readStoredPayload(buffer, 0);
            } else {
                reader.verifyInPlace();
            }
        }
    }
}
