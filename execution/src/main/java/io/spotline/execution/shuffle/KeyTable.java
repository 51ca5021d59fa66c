package io.spotline.execution.shuffle;

import io.spotline.format.codec.Bytes;
import java.util.Arrays;

/**
 * Numbers distinct keys from 0 in insertion order, by open addressing with linear probing. Threads
 * may share a table that is no longer modified.
 */
public final class KeyTable {
    private static final int INITIAL_CAPACITY = 256;
    private static final int SLOTS_PER_KEY = 4;
    private static final long SLOT_MULTIPLIER = 0xbf58476d1ce4e5b9L;

    // 1 + the key's index, or 0 for an empty slot.
    private int[] slots = new int[INITIAL_CAPACITY * SLOTS_PER_KEY];
    private long[] keyWords = new long[INITIAL_CAPACITY];
    private int[] keyOffsets = new int[INITIAL_CAPACITY + 1];
    private byte[] keyBytes = new byte[Bytes.PADDING_BYTES];
    private int keyCount;

    /** Returns the index of the builder's key, or a negative number to pass to {@link #addKey}. */
    public int findKey(EntryBuilder key) {
        long word = key.getKeyWord();
        int mask = slots.length - 1;
        for (int slot = computeSlot(word); ; slot = slot + 1 & mask) {
            int index = slots[slot] - 1;
            if (index < 0) {
                return ~slot;
            }
            if (keyWords[index] == word && (key.getKeyLength() == 0 || hasKeyBytes(index, key))) {
                return index;
            }
        }
    }

    /** Returns the index of a key that may equal the long {@code key}, or else 0. */
    public int guessIndex(long key) {
        return Math.max(0, slots[computeSlot(key)] - 1);
    }

    /** Returns the long key with {@code index}, or the prefix of another key. */
    public long getKeyWord(int index) {
        return keyWords[index];
    }

    /** Adds the key for which {@link #findKey} has just returned {@code findResult}. */
    public int addKey(EntryBuilder key, int findResult) {
        int index = keyCount++;
        slots[~findResult] = index + 1;
        keyWords[index] = key.getKeyWord();
        int length = key.getKeyLength();
        if (length > 0) {
            int offset = keyOffsets[index];
            if (offset + length + Bytes.PADDING_BYTES > keyBytes.length) {
                keyBytes = Arrays.copyOf(keyBytes, 2 * (offset + length + Bytes.PADDING_BYTES));
            }
            System.arraycopy(
                    key.getBuffer(), EntryBuilder.CONTENT_OFFSET, keyBytes, offset, length);
            keyOffsets[index + 1] = offset + length;
        }
        if (keyCount == keyWords.length) {
            growTable();
        }
        return index;
    }

    /** Sets the key of {@code target} to the key with {@code index}. */
    public void loadKey(int index, EntryBuilder target) {
        if (target.hasOnlyLongKey()) {
            target.setLongKey(keyWords[index]);
        } else {
            int offset = keyOffsets[index];
            target.restoreKey(keyWords[index], keyBytes, offset, keyOffsets[index + 1] - offset);
        }
    }

    public void clearKeys() {
        Arrays.fill(slots, 0);
        keyCount = 0;
    }

    private boolean hasKeyBytes(int index, EntryBuilder key) {
        int offset = keyOffsets[index];
        int length = keyOffsets[index + 1] - offset;
        return length == key.getKeyLength()
                && EntryLayout.hasEqualBytes(
                        keyBytes, offset, key.getBuffer(), EntryBuilder.CONTENT_OFFSET, length);
    }

    /** Differs from the prefix, whose high bits are equal for all keys of a shuffle bucket. */
    private int computeSlot(long word) {
        long hash = (word ^ word >>> 29) * SLOT_MULTIPLIER;
        return (int) (hash >>> 32 >>> Integer.numberOfLeadingZeros(slots.length - 1));
    }

    private void growTable() {
        keyWords = Arrays.copyOf(keyWords, 2 * keyCount);
        keyOffsets = Arrays.copyOf(keyOffsets, 2 * keyCount + 1);
        slots = new int[2 * keyCount * SLOTS_PER_KEY];
        for (int index = 0; index < keyCount; index++) {
            int slot = computeSlot(keyWords[index]);
            while (slots[slot] != 0) {
                slot = slot + 1 & slots.length - 1;
            }
            slots[slot] = index + 1;
        }
    }
}
