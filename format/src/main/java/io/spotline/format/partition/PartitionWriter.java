package io.spotline.format.partition;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.format.column.Schema;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PositionRange;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Writes a partition file, bucket by bucket. */
public final class PartitionWriter implements Closeable {
    private static final int TARGET_BLOCK_BYTES = 128 << 10;

    private final FileChannel channel;
    private final BlockWriter blockWriter;
    private final HashStream64 digest = Hashing.xxh3_64().hashStream();
    private final long[] bucketOffsets;
    private final long[] rawBytesByBucket;
    private BucketReport report = BucketReport.HEAVY_BUCKETS;
    private int currentBucketIndex;
    private long rawBytes;

    /** The {@code bucketCount} excludes the summary bucket. */
    public PartitionWriter(Path file, int bucketCount, Compression compression) throws IOException {
        if (bucketCount < 1 || bucketCount > PartitionFile.MAX_BUCKET_COUNT) {
            throw new IllegalArgumentException(
                    "bucketCount=%d is not between 1 and %d"
                            .formatted(bucketCount, PartitionFile.MAX_BUCKET_COUNT));
        }
        bucketOffsets = new long[bucketCount + 2];
        rawBytesByBucket = new long[bucketCount + 1];

        channel = FileChannel.open(file, CREATE, WRITE);
        blockWriter = new BlockWriter(channel, compression, TARGET_BLOCK_BYTES);
    }

    /**
     * Appends whole records to a bucket.
     *
     * @param bucketIndex at least that of the previous call; {@code bucketCount} is the summary
     */
    public void appendRecords(int bucketIndex, byte[] source, int offset, int length)
            throws IOException {
        if (bucketIndex != currentBucketIndex) {
            if (bucketIndex < currentBucketIndex || bucketIndex > bucketOffsets.length - 2) {
                throw new IllegalArgumentException(
                        "bucketIndex=%d is not between %d and %d"
                                .formatted(
                                        bucketIndex, currentBucketIndex, bucketOffsets.length - 2));
            }
            endBucketsBefore(bucketIndex);
            if (bucketIndex == rawBytesByBucket.length - 1) {
                blockWriter.setSchema(null);
            }
        }
        blockWriter.appendRecords(bucketIndex, source, offset, length);
        digest.putBytes(source, offset, length);
        rawBytesByBucket[bucketIndex] += length;
    }

    /** Makes the digest depend on the positions of a run. Call before the first record. */
    public void digestRange(PositionRange range) {
        digest.putLong(range.getFirst()).putLong(range.getEnd());
    }

    /** Describes the records outside the summary, for their compression from now on. */
    public void setSchema(@Nullable Schema schema) {
        blockWriter.setSchema(schema);
    }

    /** Selects the bucket sizes that {@link #finishFile} returns. */
    public void setBucketReport(BucketReport report) {
        this.report = report;
    }

    /** Writes the index and the footer. The caller still closes this writer. */
    public PartitionInfo finishFile(long recordCount) throws IOException {
        endBucketsBefore(bucketOffsets.length - 1);
        blockWriter.flushBlocks();
        long fileDigest = digest.putInt(bucketOffsets.length).putLong(recordCount).getAsLong();
        PartitionFile file = new PartitionFile(bucketOffsets, fileDigest, recordCount, rawBytes);
        ByteBuffer trailer = file.encodeTrailer();
        while (trailer.hasRemaining()) {
            channel.write(trailer);
        }
        channel.truncate(channel.position());
        return file.describePartition(rawBytesByBucket, report);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void endBucketsBefore(int bucketIndex) throws IOException {
        long bucketRawBytes = rawBytesByBucket[currentBucketIndex];
        if (bucketRawBytes > 0) {
            digest.putInt(currentBucketIndex).putLong(bucketRawBytes);
            rawBytes += bucketRawBytes;
        }
        long offset = blockWriter.endBlock();
        while (currentBucketIndex < bucketIndex) {
            bucketOffsets[++currentBucketIndex] = offset;
        }
    }
}
