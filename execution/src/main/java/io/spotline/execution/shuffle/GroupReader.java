package io.spotline.execution.shuffle;

import io.spotline.execution.task.SegmentReader;
import io.spotline.execution.task.TaskContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the keys of a shuffle input in sorted order. Buckets are ranges of that order, so
 * only as many are sorted at a time as fit in the processor's cache, and a larger one is divided.
 */
public final class GroupReader implements GroupSource {
    private static final int TARGET_BATCH_BYTES = 128 << 10;
    private static final int MIN_DIVIDED_BYTES = 512 << 10;

    private final TaskContext context;
    private final EntryLayout layout;
    private final int bucketCount;
    private final List<SegmentReader> segments;
    private final EntrySorter sorter;
    private final int inputEndBucket;
    private int nextBucket;
    private int endBucket;
    private @Nullable BucketDivider divider;

    public GroupReader(TaskContext context, int inputIndex, EntryLayout layout) {
        this(context, inputIndex, layout, EntrySorter.DEFAULT_SORTER_COUNT);
    }

    /** The task's {@code sorterCount} sorters share half of its memory budget. */
    public GroupReader(TaskContext context, int inputIndex, EntryLayout layout, int sorterCount) {
        this.context = context;
        this.layout = layout;
        this.bucketCount = context.getTask().getInputs(inputIndex).getBucketCount();
        this.segments = context.openInput(inputIndex);
        this.sorter = new EntrySorter(context, layout, sorterCount);
        this.inputEndBucket = context.getTask().getInputs(inputIndex).getEndBucket();
        this.nextBucket = context.getTask().getInputs(inputIndex).getFirstBucket();
        this.endBucket = inputEndBucket;
    }

    /** Returns the input, of which the caller may read the buckets that it does not select. */
    public List<SegmentReader> getSegments() {
        return segments;
    }

    /** Restricts the next keys to a range of buckets, which follows all that have been read. */
    public void selectBuckets(int firstBucket, int endBucket) {
        this.nextBucket = firstBucket;
        this.endBucket = endBucket;
    }

    /** Returns the raw size of a bucket, which is the next one of every segment that has it. */
    public long sumRawBytes(int bucketIndex) {
        long rawBytes = 0;
        for (SegmentReader segment : segments) {
            rawBytes += segment.sumRawLengths(bucketIndex);
        }
        return rawBytes;
    }

    @Override
    public EntryGroup getGroup() {
        return sorter.getGroup();
    }

    @Override
    public EntryGroup getKeyGroup() {
        return sorter.getGroup();
    }

    @Override
    public boolean loadEntries() {
        return true;
    }

    @Override
    public boolean nextKey() {
        while (!sorter.nextGroup()) {
            if (!sortNextBuckets()) {
                return false;
            }
        }
        return true;
    }

    private boolean sortNextBuckets() {
        if (divider != null && divider.hasPartition()) {
            divider.moveNextPartition(sorter);
        } else if (nextBucket == endBucket) {
            if (endBucket == inputEndBucket) {
                segments.forEach(SegmentReader::checkFullyRead);
            }
            return false;
        } else if (!tryDivideBucket()) {
            do {
                for (SegmentReader segment : segments) {
                    while (segment.hasBlockOf(nextBucket)) {
                        sorter.addBlock(segment);
                    }
                }
                nextBucket++;
            } while (nextBucket < endBucket && sorter.hasCapacity(TARGET_BATCH_BYTES));
        }
        sorter.sortEntries();
        return true;
    }

    /** A frequent key puts most of a bucket in one partition, so both must fit the budget. */
    private boolean tryDivideBucket() {
        long rawBytes = layout.isHashed() ? sumRawBytes(nextBucket) : 0;
        if (rawBytes < MIN_DIVIDED_BYTES || rawBytes > sorter.getBudgetBytes() / 4) {
            return false;
        }
        if (divider == null) {
            divider = new BucketDivider(context, layout, bucketCount, sorter.getBudgetBytes());
        }
        divider.divideBucket(segments, nextBucket++, rawBytes / TARGET_BATCH_BYTES);
        return true;
    }
}
