package io.spotline.execution.shuffle;

import io.spotline.execution.task.SegmentReader;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.Bytes;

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

    private final EntryLayout layout;
    private final EntryGroup group;
    private final EntryList entries;
    private int nextIndex;
    // The entries from nextIndex to this index have been sorted by full comparison.
    private int comparedEndIndex;
    private int prefetchedEndIndex;

    @SuppressWarnings("UnusedVariable") // The store keeps the JIT from removing the loads.
    private int prefetchedSum;

    EntryBatch(TaskContext context, EntryGroup group) {
        this.layout = group.layout;
        this.group = group;
        this.entries = new EntryList(context, layout);
    }

    long getUsedBytes() {
        return entries.dataLength + 2L * Long.BYTES * entries.entryCount;
    }

    void clearEntries() {
        entries.clearEntries();
        nextIndex = 0;
        comparedEndIndex = 0;
    }

    void addBlock(SegmentReader segment) {
        entries.addBlock(segment);
    }

    void addEntry(byte[] source, int offset, int length) {
        entries.addEntry(source, offset, length);
    }

    void sortEntries() {
        EntryList.Buffers buffers = entries.buffers;
        int offsetBits = Integer.SIZE - Integer.numberOfLeadingZeros(entries.dataLength);
        boolean isReordered =
                buffers.sorter.sortReferences(
                        buffers.offsets, buffers.prefixes, entries.entryCount, offsetBits);
        exposeEntries((1L << offsetBits) - 1);
        prefetchedEndIndex =
                isReordered && entries.dataLength >= MIN_PREFETCHED_BATCH_BYTES
                        ? 0
                        : Integer.MAX_VALUE;
    }

    /** Makes all entries, in the order in which they were added, the current group. */
    void exposeAsGroup() {
        exposeEntries(-1);
        group.startIndex = 0;
        group.endIndex = entries.entryCount;
        group.prefix = entries.buffers.prefixes[0];
    }

    /** Moves the group to the next key of a sorted batch. */
    boolean nextGroup() {
        int entryCount = entries.entryCount;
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
        int offset = (int) (references[startIndex] & group.offsetMask);
        group.prefix =
                entries.keyDistance != EntryList.NO_DISTANCE
                        ? layout.computePrefix(
                                Bytes.getLong(group.data, offset + entries.keyDistance))
                        : layout.readPrefix(group.data, offset);
        nextIndex = endIndex;
        return true;
    }

    /**
     * Loads the cache lines of the next entries. Their misses overlap in this loop, whereas each
     * one would stall a reader, whose branches depend on the entry.
     */
    private void prefetchEntries(int startIndex) {
        int endIndex = Math.min(startIndex + PREFETCH_COUNT, entries.entryCount);
        if (entries.canTouchEntries()) {
            byte header = group.data[0];
            for (int index = startIndex; index < endIndex; index++) {
                entries.touchEntry((int) (group.references[index] & group.offsetMask), header);
            }
        } else {
            loadEntries(startIndex, endIndex);
        }
        prefetchedEndIndex = endIndex < entries.entryCount ? endIndex : Integer.MAX_VALUE;
    }

    private void loadEntries(int startIndex, int endIndex) {
        long[] references = group.references;
        byte[] data = group.data;
        long offsetMask = group.offsetMask;
        int lastOffset = entries.dataLength;
        int meanEntryBytes = Math.min(lastOffset / entries.entryCount, MAX_PREFETCHED_ENTRY_BYTES);
        int sum = 0;
        for (int distance = 0; distance < meanEntryBytes; distance += CACHE_LINE_BYTES) {
            int endDistance = Math.min(distance + CACHE_LINE_BYTES, meanEntryBytes);
            for (int index = startIndex; index < endIndex; index++) {
                int offset = (int) (references[index] & offsetMask);
                sum += data[offset] + data[Math.min(offset + endDistance, lastOffset)];
            }
        }
        prefetchedSum = sum;
    }

    private int findGroupEnd(int startIndex) {
        long[] references = group.references;
        byte[] data = group.data;
        long offsetMask = group.offsetMask;
        long first = references[startIndex];
        int firstOffset = (int) (first & offsetMask);
        int entryCount = entries.entryCount;
        int keyDistance = entries.keyDistance;
        int endIndex = startIndex + 1;
        if (keyDistance != EntryList.NO_DISTANCE) {
            long key = Bytes.getLong(data, firstOffset + keyDistance);
            while (endIndex < entryCount
                    && (references[endIndex] ^ first) <= offsetMask
                    && Bytes.getLong(data, (int) (references[endIndex] & offsetMask) + keyDistance)
                            == key) {
                endIndex++;
            }
        } else {
            while (endIndex < entryCount
                    && (references[endIndex] ^ first) <= offsetMask
                    && layout.hasEqualKeys(
                            data, firstOffset, data, (int) (references[endIndex] & offsetMask))) {
                endIndex++;
            }
        }
        boolean isSorted =
                !layout.hasOrder()
                        && (endIndex == entryCount || (references[endIndex] ^ first) > offsetMask);
        if (isSorted || startIndex < comparedEndIndex) {
            return endIndex;
        }
        sortTies(startIndex);
        return findGroupEnd(startIndex);
    }

    private void sortTies(int startIndex) {
        long[] references = group.references;
        int endIndex = startIndex + 1;
        while (endIndex < entries.entryCount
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
        long[] left = entries.buffers.prefixes;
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
        group.data = entries.buffers.data;
        group.references = entries.buffers.offsets;
        group.offsetMask = offsetMask;
        group.valueDistance = entries.valueDistance;
        group.spillFile = null;
    }
}
