package io.spotline.execution.shuffle;

import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Bytes;
import io.spotline.format.codec.Encoder;
import java.util.Arrays;

/**
 * Builds one entry at a time in the format of {@link EntryLayout}: set a key, append the order if
 * the layout has one, then finish the entry with a value. The parts whose size depends on what
 * follows them are written backward from {@code CONTENT_OFFSET}.
 */
public final class EntryBuilder {
    static final int CONTENT_OFFSET = 16;
    private static final int MAX_KEY_SLOT = 3;

    private final EntryLayout layout;
    private final boolean hasOnlyLongKey;
    private final ByteWriter writer = new ByteWriter();
    private long keyWord;
    private int keyLength;
    private int valueOffset;
    private int entryOffset;

    public EntryBuilder(EntryLayout layout) {
        this.layout = layout;
        this.hasOnlyLongKey = layout.hasLongKey() && layout.isHashed() && !layout.hasOrder();
    }

    public void setLongKey(long key) {
        keyWord = key;
        valueOffset = CONTENT_OFFSET;
    }

    public <K> void setEncodedKey(Encoder<K> encoder, K key) {
        encoder.encode(beginKey(), key);
        endKey();
    }

    /** Returns the writer for a key's encoding, after which the caller calls {@link #endKey}. */
    public ByteWriter beginKey() {
        writer.setPosition(CONTENT_OFFSET);
        return writer;
    }

    public void endKey() {
        valueOffset = writer.getPosition();
        keyLength = valueOffset - CONTENT_OFFSET;
        keyWord = layout.computePrefix(writer.getBuffer(), CONTENT_OFFSET, keyLength);
    }

    /** Sets a key from an earlier {@link #getKeyWord} and the key's encoding. */
    void restoreKey(long word, byte[] source, int offset, int length) {
        writer.setPosition(CONTENT_OFFSET);
        writer.writeRawBytes(source, offset, length);
        keyWord = word;
        keyLength = length;
        valueOffset = CONTENT_OFFSET + length;
    }

    /** Sets the key of the entry at {@code offset} in {@code data}. */
    public void copyKey(byte[] data, int offset) {
        if (layout.hasLongKey()) {
            setLongKey(EntryLayout.readLongKey(data, offset));
        } else {
            int keyOffset = layout.findKeyEncoding(data, offset);
            int length = layout.findKeyEnd(data, offset) - keyOffset;
            restoreKey(layout.computePrefix(data, keyOffset, length), data, keyOffset, length);
        }
    }

    /** Returns whether the entry at {@code offset}, which has this prefix, also has this key. */
    public boolean hasKeyOf(byte[] data, int offset) {
        return layout.hasLongKey()
                || compareKeyBytes(
                                data,
                                layout.findKeyEncoding(data, offset),
                                layout.findKeyEnd(data, offset))
                        == 0;
    }

    public <O> void appendOrder(Encoder<O> encoder, O order) {
        int lengthOffset = valueOffset;
        writer.setPosition(lengthOffset);
        writer.writeFixedInt(0);
        encoder.encode(writer, order);
        valueOffset = writer.getPosition();
        Bytes.putInt(writer.getBuffer(), lengthOffset, valueOffset - lengthOffset - Integer.BYTES);
    }

    /** Completes the entry. A further call builds another entry with the same key and order. */
    public <V> void finishEntry(Encoder<V> encoder, V value) {
        encoder.encode(beginValue(), value);
        endValue();
    }

    /**
     * Returns the writer for the value's encoding, after which the caller calls {@link #endValue}.
     */
    public ByteWriter beginValue() {
        writer.setPosition(valueOffset);
        return writer;
    }

    public void endValue() {
        byte[] data = writer.getBuffer();
        int endOffset = writer.getPosition();
        if (layout.hasLongKey() && !layout.hasOrder()) {
            entryOffset = prependLongKey(keyWord, data, CONTENT_OFFSET, endOffset);
            return;
        }
        int offset = CONTENT_OFFSET - Long.BYTES;
        if (layout.hasLongKey()) {
            Bytes.putLong(data, offset, keyWord);
        } else {
            offset =
                    prependLength(
                            data, CONTENT_OFFSET, keyLength, EntryLayout.EXTENDED_KEY_LENGTH, 0);
        }
        entryOffset =
                prependLength(data, offset, endOffset - offset, EntryLayout.EXTENDED_LENGTH, 0);
    }

    /**
     * Completes an entry without an order, in the {@code CONTENT_OFFSET} bytes before its value,
     * and returns its offset.
     */
    static int prependLongKey(long key, byte[] data, int valueOffset, int endOffset) {
        int keySlot = findKeySlot(key, data, valueOffset, endOffset);
        int offset = valueOffset;
        if (keySlot == 0) {
            offset -= Long.BYTES;
            Bytes.putLong(data, offset, key);
        }
        return prependLength(
                data,
                offset,
                endOffset - offset,
                EntryLayout.EXTENDED_LENGTH,
                keySlot << EntryLayout.LENGTH_BITS);
    }

    public long getPrefix() {
        return layout.hasLongKey() ? layout.computePrefix(keyWord) : keyWord;
    }

    public byte[] getBuffer() {
        return writer.getBuffer();
    }

    public int getEntryOffset() {
        return entryOffset;
    }

    public int getEntryLength() {
        return writer.getPosition() - entryOffset;
    }

    /** Returns whether an entry has only a hashed long key and a value. */
    public boolean hasOnlyLongKey() {
        return hasOnlyLongKey;
    }

    /** Returns a long key itself, or the prefix of another key. */
    public long getKeyWord() {
        return keyWord;
    }

    /** Returns the length of the key's encoding at {@code CONTENT_OFFSET}; 0 for a long key. */
    public int getKeyLength() {
        return keyLength;
    }

    int compareKeyBytes(byte[] other, int fromOffset, int toOffset) {
        return Arrays.compareUnsigned(
                getBuffer(),
                CONTENT_OFFSET,
                CONTENT_OFFSET + keyLength,
                other,
                fromOffset,
                toOffset);
    }

    /** Returns 1 + the index of the value's word that equals {@code key}, or 0 without one. */
    private static int findKeySlot(long key, byte[] data, int valueOffset, int endOffset) {
        int wordCount = Math.min((endOffset - valueOffset) >> 3, MAX_KEY_SLOT);
        if (wordCount > 0 && Bytes.getLong(data, valueOffset) == key) {
            return 1;
        } else if (wordCount > 1 && Bytes.getLong(data, valueOffset + 8) == key) {
            return 2;
        } else if (wordCount > 2 && Bytes.getLong(data, valueOffset + 16) == key) {
            return 3;
        }
        return 0;
    }

    private static int prependLength(
            byte[] data, int offset, int length, int extendedLength, int flags) {
        if (length < extendedLength) {
            data[offset - 1] = (byte) (flags | length);
            return offset - 1;
        }
        ByteWriter.checkRecordSize(length);
        Bytes.putInt(data, offset - Integer.BYTES, length);
        data[offset - Integer.BYTES - 1] = (byte) (flags | extendedLength);
        return offset - Integer.BYTES - 1;
    }
}
