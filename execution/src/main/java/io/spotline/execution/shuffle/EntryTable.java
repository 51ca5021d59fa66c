package io.spotline.execution.shuffle;

import io.spotline.execution.task.SegmentReader;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.ByteReader;
import io.spotline.format.codec.Codec;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A hash table of one bucket's entries, which keeps the entries of each key in their order. */
public final class EntryTable<V> {
    /** The index that follows the last entry of a key. */
    public static final int NO_ENTRY = -1;

    // Decoding a smaller value again takes less time than the cache miss of a retained object.
    private static final int MIN_RETAINED_ENTRY_BYTES = 64;
    private static final long SLOT_MULTIPLIER = 0x9e3779b97f4a7c15L;

    private final EntryList entries;
    private final Codec<V> codec;
    // Open addressing with linear probing. Each slot has the index of a key's first entry.
    private int[] slots = new int[0];
    private int slotBits;
    private int[] nextIndexes = new int[0];
    private @Nullable Object[] decodedValues = new Object[0];

    @SuppressWarnings("UnusedVariable") // The store keeps the JIT from removing the loads.
    private int prefetchedSum;

    private boolean retainsValues;
    private boolean hasRepeatedKeys;

    public EntryTable(TaskContext context, EntryLayout layout, Codec<V> codec) {
        this.entries = new EntryList(context, layout);
        this.codec = codec;
    }

    public boolean isEmpty() {
        return entries.entryCount == 0;
    }

    /** Replaces the table's entries by those of a bucket. */
    public void loadBucket(List<SegmentReader> segments, int bucketIndex) {
        entries.clearEntries();
        for (SegmentReader segment : segments) {
            while (segment.hasBlockOf(bucketIndex)) {
                entries.addBlock(segment);
            }
        }
        int count = entries.entryCount;
        slotBits = Integer.SIZE + 1 - Integer.numberOfLeadingZeros(count);
        if (slots.length < 1 << slotBits) {
            slots = new int[1 << slotBits];
            nextIndexes = new int[slots.length / 2];
        }
        retainsValues = false;
        for (int index = 0; index < count && !retainsValues; index++) {
            int endOffset =
                    index + 1 < count ? entries.getEntryOffset(index + 1) : entries.dataLength;
            retainsValues = endOffset - entries.getEntryOffset(index) >= MIN_RETAINED_ENTRY_BYTES;
        }
        if (retainsValues) {
            decodedValues = new Object[count];
        }
        hasRepeatedKeys = false;
        Arrays.fill(slots, 0, 1 << slotBits, NO_ENTRY);
        for (int index = count - 1; index >= 0; index--) {
            int slot = findSlot(entries, index);
            nextIndexes[index] = slots[slot];
            hasRepeatedKeys |= slots[slot] != NO_ENTRY;
            slots[slot] = index;
        }
    }

    /**
     * Sets {@code firstIndexes}, from its start, to the first entry with the key of each probe in a
     * range, or to {@link #NO_ENTRY}. It also loads those entries into the processor's cache, whose
     * misses overlap in these loops.
     */
    public void findFirstEntries(
            EntryList probes, int startIndex, int endIndex, int[] firstIndexes) {
        long[] probePrefixes = probes.buffers.prefixes;
        int count = endIndex - startIndex;
        for (int index = 0; index < count; index++) {
            firstIndexes[index] = slots[computeSlot(probePrefixes[startIndex + index])];
        }
        EntryList.Buffers buffers = entries.buffers;
        int sum = 0;
        for (int index = 0; index < count && !isEmpty(); index++) {
            int candidate = Math.max(0, firstIndexes[index]);
            sum +=
                    (int) buffers.prefixes[candidate]
                            + buffers.data[(int) buffers.offsets[candidate]];
        }
        prefetchedSum = sum;
        boolean hasLongKey = entries.layout.hasLongKey();
        for (int index = 0; index < count; index++) {
            int candidate = firstIndexes[index];
            if (candidate != NO_ENTRY
                    && (!hasLongKey
                            || buffers.prefixes[candidate] != probePrefixes[startIndex + index])) {
                firstIndexes[index] = slots[findSlot(probes, startIndex + index)];
            }
        }
    }

    public int findNextEntry(int index) {
        return hasRepeatedKeys ? nextIndexes[index] : NO_ENTRY;
    }

    /** Returns whether {@link #getRetainedValue} is faster than decoding a value again. */
    public boolean retainsValues() {
        return retainsValues;
    }

    public ByteReader openValue(int index) {
        return entries.openValue(index);
    }

    @SuppressWarnings("unchecked")
    public V getRetainedValue(int index) {
        Object value = decodedValues[index];
        if (value == null) {
            value = codec.decode(entries.openValue(index));
            decodedValues[index] = value;
        }
        return (V) value;
    }

    private int computeSlot(long prefix) {
        return (int) ((prefix * SLOT_MULTIPLIER) >>> (Long.SIZE - slotBits));
    }

    /** Returns the slot with the key of a probe, or else the empty slot for it. */
    private int findSlot(EntryList probes, int probeIndex) {
        long prefix = probes.buffers.prefixes[probeIndex];
        long[] prefixes = entries.buffers.prefixes;
        int slot = computeSlot(prefix);
        for (int index;
                (index = slots[slot]) != NO_ENTRY;
                slot = (slot + 1) & ((1 << slotBits) - 1)) {
            if (prefixes[index] == prefix
                    && (entries.layout.hasLongKey()
                            || entries.layout.hasEqualKeys(
                                    entries.buffers.data,
                                    entries.getEntryOffset(index),
                                    probes.buffers.data,
                                    probes.getEntryOffset(probeIndex)))) {
                break;
            }
        }
        return slot;
    }
}
