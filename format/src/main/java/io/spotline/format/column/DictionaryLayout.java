package io.spotline.format.column;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.Objects;

/**
 * For arrays that repeat: the number of distinct ones, their lengths, the index of each row's array
 * among them, and their content.
 */
final class DictionaryLayout extends ArrayLayout {
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private final Numbers entryIndexes = new Numbers(context);
    private final Numbers entryLengths = new Numbers(context);
    private int[] entryOffsets = new int[0];
    // 1 + the index of an entry, or 0. A collision replaces the entry, which can then be repeated.
    private int[] slots = new int[0];

    DictionaryLayout(ArrayValues arrays) {
        super(arrays);
    }

    @Override
    int estimateTimeCost() {
        return arrays.lengths.count / 2 + arrays.contentBytes / 64;
    }

    @Override
    void writeArrays() {
        int count = arrays.lengths.count;
        int slotCount = Integer.highestOneBit(Math.max(8 * count, 256));
        slots = BlockContext.ensureLength(slots, slotCount);
        Arrays.fill(slots, 0, slotCount, 0);
        entryOffsets = BlockContext.ensureLength(entryOffsets, count + 1);
        byte[] rows = context.rows;
        byte[] entries = content.reserveBytes(arrays.contentBytes);
        long[] indexes = entryIndexes.setCount(count);
        long[] lengths = entryLengths.setCount(count);
        int entryCount = 0;
        for (int index = 0; index < count; index++) {
            int start = arrays.starts[index];
            int byteCount = arrays.getByteCount(index);
            int slot = (int) HASHER.hashBytesToLong(rows, start, byteCount) & (slotCount - 1);
            int entry = slots[slot] - 1;
            if (entry < 0
                    || !Arrays.equals(
                            rows,
                            start,
                            start + byteCount,
                            entries,
                            entryOffsets[entry],
                            entryOffsets[entry + 1])) {
                entry = entryCount++;
                slots[slot] = entryCount;
                lengths[entry] = arrays.lengths.values[index];
                System.arraycopy(rows, start, entries, entryOffsets[entry], byteCount);
                entryOffsets[entryCount] = entryOffsets[entry] + byteCount;
            }
            indexes[index] = entry;
        }
        entryLengths.count = entryCount;
        context.buffer.writeUnsigned(entryCount);
        entryLengths.writeValues();
        entryIndexes.writeColumn();
        content.writeContent(entryOffsets[entryCount]);
    }

    @Override
    void readArrays(int count) {
        int entryCount = context.buffer.readCount(count);
        entryLengths.readValues(entryCount);
        entryLengths.sumLengths(context.unclaimedBytes >> arrays.elementShift);
        entryOffsets = BlockContext.ensureLength(entryOffsets, entryCount + 1);
        for (int entry = 0; entry < entryCount; entry++) {
            entryOffsets[entry + 1] =
                    entryOffsets[entry] + ((int) entryLengths.values[entry] << arrays.elementShift);
        }
        entryIndexes.readColumn(count);
        long[] lengths = arrays.lengths.setCount(count);
        for (int index = 0; index < count; index++) {
            int entry = Objects.checkIndex((int) entryIndexes.values[index], entryCount);
            lengths[index] = entryLengths.values[entry];
        }
        arrays.claimContent();
        content.readContent(entryOffsets[entryCount]);
    }

    @Override
    void restoreArrays() {
        byte[] entries = content.getBytes();
        for (int index = 0; index < arrays.lengths.count; index++) {
            System.arraycopy(
                    entries,
                    entryOffsets[(int) entryIndexes.values[index]],
                    context.rows,
                    arrays.starts[index],
                    arrays.getByteCount(index));
        }
    }
}
