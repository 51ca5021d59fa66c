package io.spotline.execution.shuffle;

import io.spotline.execution.task.SegmentReader;
import io.spotline.execution.task.TaskContext;
import java.util.List;

/**
 * Iterates over the keys of a shuffle input in sorted order. Buckets are ranges of that order, so
 * only as many are sorted at a time as fit in the processor's cache.
 */
public final class GroupReader implements GroupSource {
    private static final int TARGET_BATCH_BYTES = 128 << 10;

    private final List<SegmentReader> segments;
    private final EntrySorter sorter;
    private final int inputEndBucket;
    private int nextBucket;
    private int endBucket;

    public GroupReader(TaskContext context, int inputIndex, EntryLayout layout) {
        this(context, inputIndex, layout, EntrySorter.DEFAULT_SORTER_COUNT);
    }

    /** The task's {@code sorterCount} sorters share half of its memory budget. */
    public GroupReader(TaskContext context, int inputIndex, EntryLayout layout, int sorterCount) {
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
        if (nextBucket == endBucket) {
            if (endBucket == inputEndBucket) {
                segments.forEach(SegmentReader::checkFullyRead);
            }
            return false;
        }
        do {
            for (SegmentReader segment : segments) {
                while (segment.hasBlockOf(nextBucket)) {
                    sorter.addBlock(segment);
                }
            }
            nextBucket++;
        } while (nextBucket < endBucket && sorter.hasCapacity(TARGET_BATCH_BYTES));
        sorter.sortEntries();
        return true;
    }
}
