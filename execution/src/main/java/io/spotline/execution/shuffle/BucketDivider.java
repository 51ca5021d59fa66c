package io.spotline.execution.shuffle;

import io.spotline.execution.task.SegmentReader;
import io.spotline.execution.task.TaskContext;
import java.util.List;

/**
 * Divides one bucket of a hashed shuffle into <i>partitions</i>: consecutive ranges of prefixes
 * that fit the processor's cache. This copies each entry twice, in sequence, which takes less time
 * than one cache miss per entry of a sorted bucket.
 */
final class BucketDivider {
    private static final int MAX_PARTITION_BITS = 10;

    private final EntryLayout layout;
    private final int bucketBits;
    private final BucketPages pages;
    private byte[] block = new byte[0];
    private long firstPartition;
    private int partitionShift;
    private int partitionCount;
    private int nextPartition;

    BucketDivider(TaskContext context, EntryLayout layout, int bucketCount, long budgetBytes) {
        this.layout = layout;
        this.bucketBits = Integer.numberOfTrailingZeros(bucketCount);
        this.pages = new BucketPages(context, 1 << MAX_PARTITION_BITS, budgetBytes);
    }

    /** Replaces the partitions by at least {@code minPartitionCount} of a bucket, up to a limit. */
    void divideBucket(List<SegmentReader> segments, int bucketIndex, long minPartitionCount) {
        int partitionBits =
                Math.clamp(
                        Long.SIZE - Long.numberOfLeadingZeros(minPartitionCount - 1),
                        1,
                        MAX_PARTITION_BITS);
        firstPartition = (long) bucketIndex << partitionBits;
        partitionShift = Long.SIZE - bucketBits - partitionBits;
        partitionCount = 1 << partitionBits;
        nextPartition = 0;
        pages.clearPages();
        for (SegmentReader segment : segments) {
            while (segment.hasBlockOf(bucketIndex)) {
                int length = segment.getRawLength();
                block = segment.readBlock(block);
                for (int offset = 0; offset < length; ) {
                    offset = scatterEntries(offset, length);
                }
            }
        }
    }

    /** Scatters one batch of the block's entries, and returns its end. */
    private int scatterEntries(int startOffset, int endOffset) {
        byte[] data = block;
        int offset = startOffset;
        int count = 0;
        while (offset < endOffset && count < BucketPages.MAX_BATCH_COUNT) {
            // The offsets of entries with the same header depend on no load.
            int length = EntryLayout.findEnd(data, offset) - offset;
            byte header = data[offset];
            do {
                pages.sourceOffsets[count] = offset;
                pages.lengths[count] = length;
                pages.bucketIndexes[count++] = findPartition(layout.readPrefix(data, offset));
                offset += length;
            } while (offset < endOffset
                    && count < BucketPages.MAX_BATCH_COUNT
                    && length <= EntryLayout.EXTENDED_LENGTH
                    && data[offset] == header);
        }
        pages.appendBatch(data, count);
        return offset;
    }

    /** Ascends with the prefix, also outside the bucket's range. */
    private int findPartition(long prefix) {
        int partition = (int) (((prefix ^ Long.MIN_VALUE) >>> partitionShift) - firstPartition);
        return Math.max(0, Math.min(partition, partitionCount - 1));
    }

    boolean hasPartition() {
        return nextPartition < partitionCount;
    }

    void moveNextPartition(EntrySorter sorter) {
        pages.visitPages(
                nextPartition++,
                (_, chunk, offset, length) -> sorter.addInputEntries(chunk, offset, length));
    }
}
