package io.spotline.format.partition;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.spotline.protocol.message.PartitionInfo;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * The index and footer of a partition file. Immutable. All numbers are little-endian.
 *
 * <pre>
 * blocks  buckets 0 to bucketCount - 1, then the summary bucket; see {@link BlockFormat}
 * index   int64 offset of each bucket, of the summary and of the index
 * footer  int64 digest, recordCount, rawBytes; int32 bucketCount, version, magic;
 *         int32 CRC32C of the index and the rest of the footer
 * </pre>
 */
public final class PartitionFile {
    static final int MAX_BUCKET_COUNT = 1 << 15;
    private static final int MAGIC = 0x50_4c_50_53;
    private static final int VERSION = 1;
    private static final int BUCKET_COUNT_OFFSET = 3 * Long.BYTES;
    private static final int FOOTER_BYTES = 3 * Long.BYTES + 4 * Integer.BYTES;

    private final long[] bucketOffsets;
    private final long digest;
    private final long recordCount;
    private final long rawBytes;

    /** A contiguous part of a file. */
    public record ByteRange(long offset, long length) {}

    PartitionFile(long[] bucketOffsets, long digest, long recordCount, long rawBytes) {
        this.bucketOffsets = bucketOffsets;
        this.digest = digest;
        this.recordCount = recordCount;
        this.rawBytes = rawBytes;
    }

    /** Reads and verifies the index and the footer, but not the blocks. */
    public static PartitionFile readIndex(Path file) throws IOException {
        // Removing a mapping would interrupt every core that runs a thread of this process.
        try (FileChannel channel = FileChannel.open(file)) {
            long fileBytes = channel.size();
            ByteBuffer footer = copyTail(readTail(channel, fileBytes, FOOTER_BYTES), FOOTER_BYTES);
            int bucketCount = Math.clamp(footer.getInt(BUCKET_COUNT_OFFSET), 1, MAX_BUCKET_COUNT);
            return parseTrailer(
                    readTail(channel, fileBytes, computeTrailerBytes(bucketCount)), fileBytes);
        }
    }

    /** Like {@link #readIndex(Path)}, for the contents of a whole file. */
    public static PartitionFile readIndex(MemorySegment file) throws CorruptPartitionException {
        return parseTrailer(file, file.byteSize());
    }

    private static MemorySegment readTail(FileChannel channel, long fileBytes, int maxLength)
            throws IOException {
        byte[] tail = new byte[(int) Math.min(fileBytes, maxLength)];
        ByteBuffer target = ByteBuffer.wrap(tail);
        while (target.hasRemaining()) {
            if (channel.read(target, fileBytes - target.remaining()) < 0) {
                throw new CorruptPartitionException(
                        "The partition file was truncated while it was read");
            }
        }
        return MemorySegment.ofArray(tail);
    }

    /** {@code file} is the whole file or an end of it that includes the trailer. */
    private static PartitionFile parseTrailer(MemorySegment file, long fileBytes)
            throws CorruptPartitionException {
        ByteBuffer footer = copyTail(file, FOOTER_BYTES);
        long digest = footer.getLong();
        long recordCount = footer.getLong();
        long rawBytes = footer.getLong();
        int bucketCount = footer.getInt();
        int version = footer.getInt();
        if (footer.getInt() != MAGIC || bucketCount < 1 || bucketCount > MAX_BUCKET_COUNT) {
            throw new CorruptPartitionException("The file does not end with a partition footer");
        }
        if (version != VERSION) {
            throw new CorruptPartitionException(
                    "The partition file has version=%d; this release reads version %d"
                            .formatted(version, VERSION));
        }
        ByteBuffer trailer = copyTail(file, computeTrailerBytes(bucketCount));
        if (footer.getInt() != computeChecksum(trailer)) {
            throw new CorruptPartitionException("The partition index has an incorrect checksum");
        }
        long[] bucketOffsets = new long[bucketCount + 2];
        trailer.asLongBuffer().get(bucketOffsets);
        PartitionFile index = new PartitionFile(bucketOffsets, digest, recordCount, rawBytes);
        if (index.getStoredBytes() != fileBytes) {
            throw new CorruptPartitionException(
                    "The partition file has %d bytes, but its index describes %d"
                            .formatted(fileBytes, index.getStoredBytes()));
        }
        return index;
    }

    /**
     * Verifies every checksum, and returns what {@link PartitionWriter#finishFile} returned. The
     * caller compares the digest with the expected value.
     */
    public static PartitionInfo verifyFile(Path file, BucketReport report) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            return verifyFile(mapFile(file, arena), report);
        }
    }

    /** Like {@link #verifyFile(Path, BucketReport)}, for the contents of a whole file. */
    public static PartitionInfo verifyFile(MemorySegment file, BucketReport report)
            throws CorruptPartitionException {
        PartitionFile index = readIndex(file);
        long[] rawBytesByBucket = new long[index.getBucketCount() + 1];
        BlockFormat.verifyBlocks(
                index.sliceBuckets(file, 0, rawBytesByBucket.length), rawBytesByBucket);
        return index.describePartition(rawBytesByBucket, report);
    }

    /** Maps a whole file read-only for the lifetime of {@code arena}. */
    public static MemorySegment mapFile(Path file, Arena arena) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
        }
    }

    /** Returns the number of buckets without the summary, which is also the summary's index. */
    public int getBucketCount() {
        return bucketOffsets.length - 2;
    }

    public long getDigest() {
        return digest;
    }

    public long getRecordCount() {
        return recordCount;
    }

    public long getRawBytes() {
        return rawBytes;
    }

    /** Returns the size of the file. */
    public long getStoredBytes() {
        return bucketOffsets[bucketOffsets.length - 1] + computeTrailerBytes(getBucketCount());
    }

    /**
     * Returns the location of the blocks of a half-open range of buckets.
     *
     * @throws IndexOutOfBoundsException if the range extends beyond the summary bucket
     */
    public ByteRange getByteRange(int firstBucket, int endBucket) {
        Objects.checkFromToIndex(firstBucket, endBucket, getBucketCount() + 1);
        long offset = bucketOffsets[firstBucket];
        return new ByteRange(offset, bucketOffsets[endBucket] - offset);
    }

    /** Returns the {@link #getByteRange} of {@code file}, which holds the whole file. */
    public MemorySegment sliceBuckets(MemorySegment file, int firstBucket, int endBucket) {
        ByteRange range = getByteRange(firstBucket, endBucket);
        return file.asSlice(range.offset(), range.length());
    }

    PartitionInfo describePartition(long[] rawBytesByBucket, BucketReport report) {
        return report.describeBuckets(rawBytesByBucket, rawBytes)
                .setDigest(digest)
                .setRecordCount(recordCount)
                .setRawBytes(rawBytes)
                .setStoredBytes(getStoredBytes())
                .build();
    }

    ByteBuffer encodeTrailer() {
        ByteBuffer trailer =
                ByteBuffer.allocate(computeTrailerBytes(getBucketCount())).order(LITTLE_ENDIAN);
        trailer.asLongBuffer().put(bucketOffsets);
        trailer.position(bucketOffsets.length * Long.BYTES);
        trailer.putLong(digest).putLong(recordCount).putLong(rawBytes);
        trailer.putInt(getBucketCount()).putInt(VERSION).putInt(MAGIC);
        return trailer.putInt(computeChecksum(trailer)).flip();
    }

    private static int computeTrailerBytes(int bucketCount) {
        return (bucketCount + 2) * Long.BYTES + FOOTER_BYTES;
    }

    @SuppressWarnings("ByteBufferBackingArray") // Both callers allocate the whole array.
    private static int computeChecksum(ByteBuffer trailer) {
        CRC32C checksum = new CRC32C();
        checksum.update(trailer.array(), 0, trailer.capacity() - Integer.BYTES);
        return (int) checksum.getValue();
    }

    private static ByteBuffer copyTail(MemorySegment file, int length)
            throws CorruptPartitionException {
        if (file.byteSize() < length) {
            throw new CorruptPartitionException(
                    "The partition file is truncated to " + file.byteSize() + " bytes");
        }
        byte[] tail = file.asSlice(file.byteSize() - length).toArray(ValueLayout.JAVA_BYTE);
        return ByteBuffer.wrap(tail).order(LITTLE_ENDIAN);
    }
}
