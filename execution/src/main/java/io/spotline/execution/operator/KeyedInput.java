package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryCursor;
import io.spotline.execution.shuffle.EntryGroup;
import io.spotline.execution.shuffle.GroupSource;
import io.spotline.format.codec.ByteReader;
import io.spotline.format.codec.Bytes;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.Codecs;
import java.util.function.Supplier;

/** Iterates over the keys of a shuffle input, and over the decoded values of each. */
final class KeyedInput<K, V> {
    private final GroupSource groups;
    private final EntryGroup group;
    private final EntryCursor cursor;
    private final Codec<K> keyCodec;
    private final Codec<V> valueCodec;
    private final ByteReader keyReader = new ByteReader();
    private final boolean hasLongKey;
    private long groupNumber;

    KeyedInput(GroupSource groups, KeyDefinition<K, ?> key, Codec<V> codec) {
        this.groups = groups;
        group = groups.getGroup();
        cursor = new EntryCursor(group);
        keyCodec = Codecs.getCodec(key.keyType());
        valueCodec = codec;
        hasLongKey = key.getLongKey() != null;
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

    long getGroupNumber() {
        return groupNumber;
    }

    Codec<V> getValueCodec() {
        return valueCodec;
    }

    @SuppressWarnings("unchecked")
    K decodeKey() {
        if (hasLongKey) {
            return (K) Long.valueOf(Bytes.getLong(group.getData(), group.getKeyOffset()));
        }
        keyReader.setSource(group.getData(), group.getKeyOffset());
        return keyCodec.decode(keyReader);
    }

    boolean nextValue() {
        return cursor.nextEntry();
    }

    ByteReader openValue() {
        return cursor.openValue();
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

    /**
     * Returns a supplier of the current key's values for job code, which are invalid after that
     * key.
     */
    Supplier<Iterable<V>> createValueSupplier(OperatorContext context) {
        return context.specializeTemplate(GroupValues.class, this, valueCodec);
    }
}
