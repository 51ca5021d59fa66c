package io.spotline.execution.shuffle;

import io.spotline.execution.task.SegmentReader;
import io.spotline.execution.task.TaskContext;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the keys of a shuffle input in sorted order. Buckets are ranges of that order, so
 * only as many are sorted at a time as fit in the processor's cache.
 */
public final class GroupReader {
    private static final int TARGET_BATCH_BYTES = 128 << 10;

    private final List<SegmentReader> segments;
    private final EntrySorter sorter;
    private final int endBucket;
    private int nextBucket;
    private @Nullable LongPredicate prefixFilter;

    public GroupReader(TaskContext context, int inputIndex, EntryLayout layout) {
        this.segments = context.openInput(inputIndex);
        this.sorter = new EntrySorter(context, layout);
        this.nextBucket = context.getTask().getInputs(inputIndex).getFirstBucket();
        this.endBucket = context.getTask().getInputs(inputIndex).getEndBucket();
    }

    public EntryGroup getGroup() {
        return sorter.getGroup();
    }

    /** Omits the keys whose prefix fails {@code filter}, from the next unsorted bucket on. */
    public void setPrefixFilter(LongPredicate filter) {
        prefixFilter = filter;
    }

    /** Moves {@link #getGroup} to the next key. */
    public boolean nextGroup() {
        while (!sorter.nextGroup()) {
            if (!sortNextBuckets()) {
                return false;
            }
        }
        return true;
    }

    private boolean sortNextBuckets() {
        if (nextBucket == endBucket) {
            for (SegmentReader segment : segments) {
                segment.checkFullyRead();
            }
            return false;
        }
        do {
            for (SegmentReader segment : segments) {
                while (segment.hasBlockOf(nextBucket)) {
                    sorter.addBlock(segment, prefixFilter);
                }
            }
            nextBucket++;
        } while (nextBucket < endBucket && sorter.hasCapacity(TARGET_BATCH_BYTES));
        sorter.sortEntries();
        return true;
    }
}
