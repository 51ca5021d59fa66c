package io.spotline.execution.shuffle;

import io.spotline.execution.codec.Bytes;
import io.spotline.execution.task.BufferPool;
import io.spotline.execution.task.SegmentReader;
import io.spotline.execution.task.TaskContext;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Sorts entries in memory without moving them.
 *
 * <p>Each entry has a <i>reference</i>: a long with the significant bits of its prefix above its
 * offset. Sorting references is therefore stable. Entries whose references tie above the offset
 * nearly always have one key; {@link #nextGroup} verifies that and otherwise compares them in full.
 */
final class EntryBatch {
    // A smaller batch is still in the core's cache after the sort.
    private static final int MIN_PREFETCHED_BATCH_BYTES = 256 << 10;
    private static final int PREFETCH_COUNT = 96;
    private static final int MIN_PREFETCH_DISTANCE = 16;
    private static final int MAX_PREFETCHED_ENTRY_BYTES = 256;
    private static final int CACHE_LINE_BYTES = 64;
    private static final BufferPool<Buffers> BUFFER_POOL = new BufferPool<>(Buffers::new);

    private static final class Buffers {
        byte[] data = new byte[1024];
        long[] references = new long[256];
        // The prefixes until the sort, and then its temporary storage.
        long[] prefixes = new long[256];
        final RadixSorter sorter = new RadixSorter();
    }

    private final EntryLayout layout;
    private final EntryGroup group;
    private final Buffers buffers;
    private int dataLength;
    private int entryCount;
    private int nextIndex;
    // The entries from nextIndex to this index have been sorted by full comparison.
    private int comparedEndIndex;
    private int prefetchedEndIndex;

    @SuppressWarnings("UnusedVariable") // The store keeps the JIT from removing the loads.
    private int prefetchedSum;

    EntryBatch(TaskContext context, EntryGroup group) {
        this.layout = group.layout;
        this.group = group;
        this.buffers = BUFFER_POOL.borrowBuffer(context);
    }

    long getUsedBytes() {
        return dataLength + 2L * Long.BYTES * entryCount;
    }

    void clearEntries() {
        dataLength = 0;
        entryCount = 0;
        nextIndex = 0;
        comparedEndIndex = 0;
    }

    void addBlock(SegmentReader segment, @Nullable LongPredicate prefixFilter) {
        int length = segment.getRawLength();
        segment.readBlock(reserveData(length), dataLength);
        indexEntries(prefixFilter == null ? length : filterEntries(length, prefixFilter));
    }

    /**
     * Compacts the {@code length} bytes after the batch's entries, and returns their new length.
     */
    private int filterEntries(int length, LongPredicate prefixFilter) {
        byte[] data = buffers.data;
        int targetOffset = dataLength;
        for (int offset = dataLength, endOffset; offset < dataLength + length; offset = endOffset) {
            endOffset = EntryLayout.findEnd(data, offset);
            if (prefixFilter.test(layout.readPrefix(data, offset))) {
                System.arraycopy(data, offset, data, targetOffset, endOffset - offset);
                targetOffset += endOffset - offset;
            }
        }
        return targetOffset - dataLength;
    }

    void addEntry(byte[] source, int offset, int length) {
        System.arraycopy(source, offset, reserveData(length), dataLength, length);
        indexEntries(length);
    }

    void sortEntries() {
        int offsetBits = Integer.SIZE - Integer.numberOfLeadingZeros(dataLength);
        buffers.sorter.sortReferences(buffers.references, buffers.prefixes, entryCount, offsetBits);
        exposeEntries((1L << offsetBits) - 1);
        prefetchedEndIndex = dataLength < MIN_PREFETCHED_BATCH_BYTES ? Integer.MAX_VALUE : 0;
    }

    /** Makes all entries, in the order in which they were added, the current group. */
    void exposeAsGroup() {
        exposeEntries(-1);
        group.startIndex = 0;
        group.endIndex = entryCount;
    }

    /** Moves the group to the next key of a sorted batch. */
    boolean nextGroup() {
        int startIndex = nextIndex;
        if (startIndex == entryCount) {
            return false;
        }
        if (startIndex > prefetchedEndIndex - MIN_PREFETCH_DISTANCE) {
            prefetchEntries(Math.max(startIndex, prefetchedEndIndex));
        }
        long[] references = group.references;
        long first = references[startIndex];
        int endIndex = startIndex + 1;
        if (endIndex < entryCount && (references[endIndex] ^ first) <= group.offsetMask) {
            endIndex = findGroupEnd(startIndex);
        }
        group.startIndex = startIndex;
        group.endIndex = endIndex;
        nextIndex = endIndex;
        return true;
    }

    /**
     * Loads the cache lines of the next entries. Their misses overlap in this loop, whereas each
     * one would stall a reader, whose branches depend on the entry.
     */
    private void prefetchEntries(int startIndex) {
        long[] references = group.references;
        byte[] data = group.data;
        long offsetMask = group.offsetMask;
        int endIndex = Math.min(startIndex + PREFETCH_COUNT, entryCount);
        int meanEntryBytes = Math.min(dataLength / entryCount, MAX_PREFETCHED_ENTRY_BYTES);
        int lastOffset = dataLength;
        int sum = 0;
        for (int distance = 0; distance < meanEntryBytes; distance += CACHE_LINE_BYTES) {
            int endDistance = Math.min(distance + CACHE_LINE_BYTES, meanEntryBytes);
            for (int index = startIndex; index < endIndex; index++) {
                int offset = (int) (references[index] & offsetMask);
                sum += data[offset] + data[Math.min(offset + endDistance, lastOffset)];
            }
        }
        prefetchedSum = sum;
        prefetchedEndIndex = endIndex < entryCount ? endIndex : Integer.MAX_VALUE;
    }

    private int findGroupEnd(int startIndex) {
        long[] references = group.references;
        byte[] data = group.data;
        long offsetMask = group.offsetMask;
        long first = references[startIndex];
        int firstOffset = (int) (first & offsetMask);
        int endIndex = startIndex + 1;
        boolean isSorted = !layout.hasOrder();
        for (; endIndex < entryCount && (references[endIndex] ^ first) <= offsetMask; endIndex++) {
            int offset = (int) (references[endIndex] & offsetMask);
            if (!layout.hasEqualKeys(data, firstOffset, data, offset)) {
                isSorted = false;
                break;
            }
        }
        if (isSorted || startIndex < comparedEndIndex) {
            return endIndex;
        }
        sortTies(startIndex);
        return findGroupEnd(startIndex);
    }

    private void sortTies(int startIndex) {
        long[] references = group.references;
        int endIndex = startIndex + 1;
        while (endIndex < entryCount
                && (references[endIndex] ^ references[startIndex]) <= group.offsetMask) {
            endIndex++;
        }
        mergeSort(references, startIndex, endIndex);
        comparedEndIndex = endIndex;
    }

    private void mergeSort(long[] references, int startIndex, int endIndex) {
        if (endIndex - startIndex < 2) {
            return;
        }
        int middleIndex = (startIndex + endIndex) >>> 1;
        mergeSort(references, startIndex, middleIndex);
        mergeSort(references, middleIndex, endIndex);
        if (compareEntries(references[middleIndex - 1], references[middleIndex]) <= 0) {
            return;
        }
        long[] left = buffers.prefixes;
        int leftCount = middleIndex - startIndex;
        System.arraycopy(references, startIndex, left, 0, leftCount);
        int leftIndex = 0;
        int rightIndex = middleIndex;
        for (int index = startIndex; leftIndex < leftCount; index++) {
            boolean isRightFirst =
                    rightIndex < endIndex
                            && compareEntries(references[rightIndex], left[leftIndex]) < 0;
            references[index] = isRightFirst ? references[rightIndex++] : left[leftIndex++];
        }
    }

    private int compareEntries(long leftReference, long rightReference) {
        byte[] data = group.data;
        int left = (int) (leftReference & group.offsetMask);
        int right = (int) (rightReference & group.offsetMask);
        int comparison =
                Long.compare(layout.readPrefix(data, left), layout.readPrefix(data, right));
        return comparison != 0 ? comparison : layout.compareAfterPrefix(data, left, data, right);
    }

    private void exposeEntries(long offsetMask) {
        group.data = buffers.data;
        group.references = buffers.references;
        group.offsetMask = offsetMask;
        group.spillFile = null;
    }

    private byte[] reserveData(int length) {
        int capacity = dataLength + length + Bytes.PADDING_BYTES;
        if (capacity > buffers.data.length) {
            buffers.data = Arrays.copyOf(buffers.data, capacity + dataLength / 2);
        }
        return buffers.data;
    }

    private void indexEntries(int length) {
        byte[] data = buffers.data;
        long[] references = buffers.references;
        long[] prefixes = buffers.prefixes;
        int count = entryCount;
        int endOffset = dataLength + length;
        for (int offset = dataLength;
                offset < endOffset;
                offset = EntryLayout.findEnd(data, offset)) {
            if (count == references.length) {
                references = Arrays.copyOf(references, count + count / 2);
                prefixes = Arrays.copyOf(prefixes, references.length);
                buffers.references = references;
                buffers.prefixes = prefixes;
            }
            references[count] = offset;
            prefixes[count++] = layout.readPrefix(data, offset);
        }
        entryCount = count;
        dataLength = endOffset;
    }
}
