package io.spotline.execution.shuffle;

import io.spotline.execution.task.BufferPool;
import io.spotline.execution.task.SegmentReader;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.ByteReader;
import io.spotline.format.codec.Bytes;
import java.util.Arrays;

/** Entries in one array, in the order of their addition, with the offset and prefix of each. */
public final class EntryList {
    /** The entries differ in the distance from their start to their long key, or have none. */
    static final int NO_DISTANCE = -1;

    private static final BufferPool<Buffers> BUFFER_POOL = new BufferPool<>(Buffers::new);

    /** The arrays, which outlive the task. A sort overwrites the offsets and prefixes. */
    static final class Buffers {
        byte[] data = new byte[1024];
        long[] offsets = new long[256];
        long[] prefixes = new long[256];
        final RadixSorter sorter = new RadixSorter();
    }

    private final TaskContext context;
    final EntryLayout layout;
    final Buffers buffers;
    int dataLength;
    int entryCount;
    // The distances from the start of every entry to its long key and to its value.
    int keyDistance = NO_DISTANCE;
    int valueDistance = NO_DISTANCE;
    // The length of every entry with a long key, which saves the cache miss for an offset.
    private int commonLength = NO_DISTANCE;

    private final ByteReader reader = new ByteReader();

    public EntryList(TaskContext context, EntryLayout layout) {
        this.context = context;
        this.layout = layout;
        this.buffers = BUFFER_POOL.borrowBuffer(context);
    }

    public int getEntryCount() {
        return entryCount;
    }

    public int getEntryOffset(int index) {
        return commonLength != NO_DISTANCE ? index * commonLength : (int) buffers.offsets[index];
    }

    /** Returns a reader at the value of an entry. */
    public ByteReader openValue(int index) {
        byte[] data = buffers.data;
        int offset = getEntryOffset(index);
        reader.setSource(
                data,
                valueDistance != NO_DISTANCE
                        ? offset + valueDistance
                        : layout.findValue(data, offset));
        return reader;
    }

    /** Returns whether there are entries, and {@link #touchEntry} applies to all. */
    boolean canTouchEntries() {
        // The distances determine the key slot, and with the length the whole header.
        return entryCount > 0
                && commonLength != NO_DISTANCE
                && commonLength <= EntryLayout.EXTENDED_LENGTH
                && keyDistance != NO_DISTANCE
                && valueDistance != NO_DISTANCE;
    }

    /**
     * Prefetches an entry by storing the common header in it and in its successor or the padding.
     * The misses of stores overlap better than those of loads; see journal/cache-misses.md.
     */
    void touchEntry(int offset, byte header) {
        buffers.data[offset] = header;
        buffers.data[offset + commonLength] = header;
    }

    public void clearEntries() {
        dataLength = 0;
        entryCount = 0;
    }

    public void addBlock(SegmentReader segment) {
        int length = segment.getRawLength();
        segment.readBlock(reserveData(length), dataLength);
        int previousCount = entryCount;
        indexEntries(dataLength + length);
        context.countInputRecords(entryCount - previousCount);
    }

    void addEntry(byte[] source, int offset, int length) {
        System.arraycopy(source, offset, reserveData(length), dataLength, length);
        indexEntries(dataLength + length);
    }

    private byte[] reserveData(int length) {
        int capacity = dataLength + length + Bytes.PADDING_BYTES;
        if (capacity > buffers.data.length) {
            buffers.data = Arrays.copyOf(buffers.data, capacity + dataLength / 2);
        }
        return buffers.data;
    }

    private void indexEntries(int endOffset) {
        while (dataLength < endOffset) {
            if (entryCount == buffers.offsets.length) {
                buffers.offsets = Arrays.copyOf(buffers.offsets, entryCount + entryCount / 2);
                buffers.prefixes = Arrays.copyOf(buffers.prefixes, buffers.offsets.length);
            }
            if (layout.hasLongKey()) {
                indexLongKeys(endOffset);
            } else {
                indexEncodedKeys(endOffset);
            }
        }
    }

    private void indexEncodedKeys(int endOffset) {
        byte[] data = buffers.data;
        long[] offsets = buffers.offsets;
        long[] prefixes = buffers.prefixes;
        int offset = dataLength;
        int count = entryCount;
        for (; offset < endOffset && count < offsets.length; count++) {
            offsets[count] = offset;
            prefixes[count] = layout.readPrefix(data, offset);
            offset = EntryLayout.findEnd(data, offset);
        }
        dataLength = offset;
        entryCount = count;
    }

    /**
     * Indexes the next entry, and the following ones with the same header and length. Their offsets
     * depend on no load, so the processor overlaps the iterations.
     */
    private void indexLongKeys(int endOffset) {
        byte[] data = buffers.data;
        long[] offsets = buffers.offsets;
        long[] prefixes = buffers.prefixes;
        int offset = dataLength;
        int count = entryCount;
        int length = EntryLayout.findEnd(data, offset) - offset;
        int distance = layout.findKeyEncoding(data, offset) - offset;
        recordDistances(
                distance,
                layout.hasOrder() ? NO_DISTANCE : layout.findValue(data, offset) - offset);
        commonLength = count == 0 || commonLength == length ? length : NO_DISTANCE;
        long header = Bytes.getLong(data, offset);
        long headerMask = EntryLayout.computeHeaderMask(data, offset);
        do {
            offsets[count] = offset;
            prefixes[count++] = layout.computePrefix(Bytes.getLong(data, offset + distance));
            offset += length;
        } while (offset < endOffset
                && count < offsets.length
                && ((Bytes.getLong(data, offset) ^ header) & headerMask) == 0);
        dataLength = offset;
        entryCount = count;
    }

    private void recordDistances(int toKey, int toValue) {
        keyDistance = entryCount == 0 || keyDistance == toKey ? toKey : NO_DISTANCE;
        valueDistance = entryCount == 0 || valueDistance == toValue ? toValue : NO_DISTANCE;
    }
}
