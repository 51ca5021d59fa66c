package io.spotline.format.partition;

import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Rebuilds the index and the footer of a partition file from the headers of its blocks. */
public final class PartitionIndexer {
    private PartitionIndexer() {}

    /** Completes {@code file}, which holds all blocks and nothing else. */
    public static void appendTrailer(Path file, int bucketCount, long digest, long recordCount)
            throws IOException {
        long[] bucketOffsets = new long[bucketCount + 2];
        long rawBytes = 0;
        try (Arena arena = Arena.ofConfined()) {
            for (BlockReader reader = new BlockReader(PartitionFile.mapFile(file, arena));
                    reader.hasBlock();
                    reader.skipBlock()) {
                if (reader.getBucketIndex() > bucketCount) {
                    throw new CorruptPartitionException(
                            "A block has bucketIndex=%d, but bucketCount=%d"
                                    .formatted(reader.getBucketIndex(), bucketCount));
                }
                bucketOffsets[reader.getBucketIndex() + 1] +=
                        BlockFormat.HEADER_BYTES + reader.getStoredLength();
                rawBytes += reader.getRawLength();
            }
        }
        for (int index = 1; index < bucketOffsets.length; index++) {
            bucketOffsets[index] += bucketOffsets[index - 1];
        }
        ByteBuffer trailer =
                new PartitionFile(bucketOffsets, digest, recordCount, rawBytes).encodeTrailer();
        try (FileChannel channel = FileChannel.open(file, APPEND)) {
            while (trailer.hasRemaining()) {
                channel.write(trailer);
            }
        }
    }
}
