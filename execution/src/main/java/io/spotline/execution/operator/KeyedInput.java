package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryCursor;
import io.spotline.execution.shuffle.EntryGroup;
import io.spotline.execution.shuffle.GroupSource;
import io.spotline.format.codec.ByteReader;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.Codecs;
import java.util.Iterator;
import java.util.NoSuchElementException;

/** Iterates over the keys of a shuffle input, and over the decoded values of each. */
final class KeyedInput<K, V> {
    private final GroupSource groups;
    private final EntryGroup group;
    private final EntryCursor cursor;
    private final Codec<K> keyCodec;
    private final Codec<V> valueCodec;
    private final ByteReader keyReader = new ByteReader();
    private long groupNumber;

    KeyedInput(GroupSource groups, KeyDefinition<K, ?> key, Codec<V> codec) {
        this.groups = groups;
        group = groups.getGroup();
        cursor = new EntryCursor(group);
        keyCodec = Codecs.getCodec(key.keyType());
        valueCodec = codec;
    }

    static <K, V> KeyedInput<K, V> openInput(
            KeyedReader.Sources sources, int index, KeyDefinition<K, V> key) {
        return new KeyedInput<>(
                sources.openSource(index, key), key, Codecs.getCodec(key.recordType()));
    }

    /** See {@link GroupSource#nextKey}. */
    boolean nextKey() {
        groupNumber++;
        return groups.nextKey();
    }

    EntryGroup getKeyGroup() {
        return groups.getKeyGroup();
    }

    /** Moves before the first value of the current key, and returns whether there is one. */
    boolean loadValues() {
        boolean hasValues = groups.loadEntries();
        cursor.rewindCursor();
        return hasValues;
    }

    EntryGroup getGroup() {
        return group;
    }

    K decodeKey() {
        keyReader.setSource(group.getData(), group.getKeyOffset());
        return keyCodec.decode(keyReader);
    }

    boolean nextValue() {
        return cursor.nextEntry();
    }

    V decodeValue() {
        return cursor.decodeValue(valueCodec);
    }

    <U> U decodeValue(Codec<U> codec) {
        return cursor.decodeValue(codec);
    }

    byte getLastValueByte() {
        return cursor.getData()[cursor.getEntryOffset() + cursor.getEntryLength() - 1];
    }

    int getValueBytes() {
        return cursor.getEntryLength();
    }

    void rewindValues() {
        cursor.rewindCursor();
    }

    /** Returns the values of the current key for user code. They are invalid after that key. */
    Iterable<V> getValues() {
        long validGroupNumber = groupNumber;
        return () -> new ValueIterator(validGroupNumber);
    }

    private final class ValueIterator implements Iterator<V> {
        private final EntryCursor entries = new EntryCursor(group);
        private final long validGroupNumber;
        private boolean isPositioned;

        ValueIterator(long validGroupNumber) {
            this.validGroupNumber = validGroupNumber;
            entries.rewindCursor();
        }

        @Override
        public boolean hasNext() {
            if (validGroupNumber != groupNumber) {
                throw new IllegalStateException(
                        "The values of a key are valid only during the call that receives them");
            }
            isPositioned = isPositioned || entries.nextEntry();
            return isPositioned;
        }

        @Override
        public V next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            isPositioned = false;
            return entries.decodeValue(valueCodec);
        }
    }
}
