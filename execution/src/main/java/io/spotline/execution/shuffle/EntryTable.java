package io.spotline.execution.shuffle;

import io.spotline.execution.task.SegmentReader;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.ByteReader;
import io.spotline.format.codec.Bytes;
import io.spotline.format.codec.Codec;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A hash table of one bucket's entries, which keeps the entries of each key in their order. */
public final class EntryTable<V> {
    /** The index that follows the last entry of a key. */
    public static final int NO_ENTRY = -1;

    /** The limit on the probes of one {@link #findFirstEntries}. */
    public static final int MAX_PROBE_COUNT = 256;

    // Decoding a smaller value again takes less time than the cache miss of a retained object.
    private static final int MIN_RETAINED_ENTRY_BYTES = 64;
    private static final long SLOT_MULTIPLIER = 0x9e3779b97f4a7c15L;
    // A bucket of 4 MiB has at most 2^21 entries.
    private static final int INDEX_BITS = 22;
    private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
    private static final int EMPTY_SLOT = -1;

    private final EntryList entries;
    private final Codec<V> codec;
    // Open addressing with linear probing. The low INDEX_BITS of a slot are the index of a key's
    // first entry. Its other bits, the tag, are from the key's hash, so few other keys are
    // compared.
    private int[] slots = new int[0];
    private int slotBits;
    private int[] nextIndexes = new int[0];
    private @Nullable Object[] decodedValues = new Object[0];

    // By probe of the current batch.
    private final int[] firstIndexes = new int[MAX_PROBE_COUNT];
    // The probes whose search continues, and after the search those with a candidate.
    private final int[] selectedProbes = new int[MAX_PROBE_COUNT];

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

    /** Replaces the table's entries by those of a bucket of at most 4 MiB. */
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
        Arrays.fill(slots, 0, 1 << slotBits, EMPTY_SLOT);
        insertEntries();
    }

    private void insertEntries() {
        long[] prefixes = entries.buffers.prefixes;
        for (int index = entries.entryCount - 1; index >= 0; index--) {
            int slot = findSlot(entries, index);
            if (slots[slot] != EMPTY_SLOT && !hasRepeatedKeys) {
                hasRepeatedKeys = true;
                Arrays.fill(nextIndexes, index, entries.entryCount, NO_ENTRY);
            }
            if (hasRepeatedKeys) {
                nextIndexes[index] = getIndex(slots[slot]);
            }
            slots[slot] = computeTag(prefixes[index]) | index;
        }
    }

    /**
     * Looks up {@code count} probes from {@code startIndex}, which the getters then number from 0.
     * The loops that miss the cache have no branch on what they load, so their misses overlap.
     *
     * @return the number of candidates: the probes with a match, and a few others
     */
    public int findFirstEntries(EntryList probes, int startIndex, int count) {
        long[] prefixes = probes.buffers.prefixes;
        loadFirstSlots(prefixes, startIndex, count);
        resolveCollisions(prefixes, startIndex, selectCollisions(prefixes, startIndex, count));
        int candidateCount = selectCandidates(count);
        prefetchCandidates(candidateCount);
        verifyCandidates(probes, startIndex, candidateCount);
        return candidateCount;
    }

    private void loadFirstSlots(long[] prefixes, int startIndex, int count) {
        for (int probe = 0; probe < count; probe++) {
            firstIndexes[probe] = slots[computeSlot(prefixes[startIndex + probe])];
        }
    }

    private int selectCollisions(long[] prefixes, int startIndex, int count) {
        int collisionCount = 0;
        for (int probe = 0; probe < count; probe++) {
            selectedProbes[collisionCount] = probe;
            collisionCount +=
                    countCollisions(firstIndexes[probe], computeTag(prefixes[startIndex + probe]));
        }
        return collisionCount;
    }

    private void resolveCollisions(long[] prefixes, int startIndex, int count) {
        for (int index = 0; index < count; index++) {
            int probe = selectedProbes[index];
            long prefix = prefixes[startIndex + probe];
            firstIndexes[probe] = slots[findTag(computeSlot(prefix) + 1, computeTag(prefix))];
        }
    }

    private int selectCandidates(int count) {
        int candidateCount = 0;
        for (int probe = 0; probe < count; probe++) {
            int index = getIndex(firstIndexes[probe]);
            firstIndexes[probe] = index;
            selectedProbes[candidateCount] = probe;
            candidateCount += ~index >>> 31;
        }
        return candidateCount;
    }

    private void prefetchCandidates(int count) {
        byte[] data = entries.buffers.data;
        int sum = 0;
        for (int index = 0; index < count; index++) {
            int offset = entries.getEntryOffset(firstIndexes[selectedProbes[index]]);
            sum += data[offset] + data[offset + Bytes.PADDING_BYTES - Long.BYTES];
        }
        prefetchedSum = sum;
    }

    private void verifyCandidates(EntryList probes, int startIndex, int count) {
        for (int index = 0; index < count; index++) {
            int probe = selectedProbes[index];
            if (!entries.hasEqualKey(firstIndexes[probe], probes, startIndex + probe)) {
                firstIndexes[probe] = getIndex(slots[findSlot(probes, startIndex + probe)]);
            }
        }
    }

    /** Returns the probe of a candidate. They ascend. */
    public int getCandidate(int candidateIndex) {
        return selectedProbes[candidateIndex];
    }

    /** Returns the first entry with the key of a probe, or {@link #NO_ENTRY}. */
    public int getFirstEntry(int probe) {
        return firstIndexes[probe];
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

    /** Returns the bits of a slot above its index, which are below those of computeSlot. */
    private static int computeTag(long prefix) {
        return (int) ((prefix * SLOT_MULTIPLIER) >>> 9) & Integer.MAX_VALUE & ~INDEX_MASK;
    }

    /** Returns 1 if the content of a slot is not empty and lacks {@code tag}, and otherwise 0. */
    private static int countCollisions(int content, int tag) {
        return (-((content ^ tag) >>> INDEX_BITS) & ~content) >>> 31;
    }

    /** Returns the index in the content of a slot, or {@link #NO_ENTRY} for an empty one. */
    private static int getIndex(int content) {
        return (content & INDEX_MASK) | (content >> 31);
    }

    /** Returns the slot with the key of a probe, or else the empty slot for it. */
    private int findSlot(EntryList probes, int probeIndex) {
        long prefix = probes.buffers.prefixes[probeIndex];
        int tag = computeTag(prefix);
        int slot = findTag(computeSlot(prefix), tag);
        while (slots[slot] != EMPTY_SLOT
                && !entries.hasEqualKey(getIndex(slots[slot]), probes, probeIndex)) {
            slot = findTag(slot + 1, tag);
        }
        return slot;
    }

    /** Returns the first slot from {@code startSlot} that is empty or has {@code tag}. */
    private int findTag(int startSlot, int tag) {
        int slotMask = (1 << slotBits) - 1;
        int slot = startSlot & slotMask;
        while (countCollisions(slots[slot], tag) > 0) {
            slot = (slot + 1) & slotMask;
        }
        return slot;
    }
}
