package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.shuffle.EntryCursor;
import io.spotline.execution.shuffle.EntryGroup;
import io.spotline.execution.shuffle.EntrySorter;
import io.spotline.execution.shuffle.KeyTable;
import io.spotline.format.codec.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A table of decoded values. Threads may share it after {@link #finishTable}. */
final class HeapTable<V> implements BroadcastTable<V> {
    private final KeyTable keys = new KeyTable();
    // By key index: the value of a key that has only one, which saves the cache miss of a list.
    private Object[] valuesOrLists = new Object[1];
    private int keyCount;

    private record Values(List<Object> list) {}

    /** The values of a key keep their order. */
    void addValue(EntryBuilder key, V value) {
        int index = keys.findKey(key);
        if (index < 0) {
            keys.addKey(key, index);
            if (keyCount == valuesOrLists.length) {
                valuesOrLists = Arrays.copyOf(valuesOrLists, 2 * keyCount);
            }
            valuesOrLists[keyCount++] = value;
        } else if (valuesOrLists[index] instanceof Values values) {
            values.list.add(value);
        } else {
            valuesOrLists[index] =
                    new Values(new ArrayList<>(List.of(valuesOrLists[index], value)));
        }
    }

    /** Consumes the groups of {@code sorter}. */
    void addGroups(EntrySorter sorter, EntryBuilder groupKey, Codec<V> codec) {
        EntryGroup group = sorter.getGroup();
        EntryCursor cursor = new EntryCursor(group);
        while (sorter.nextGroup()) {
            groupKey.copyKey(group.getData(), group.getFirstEntryOffset());
            cursor.rewindCursor();
            while (cursor.nextEntry()) {
                addValue(groupKey, cursor.decodeValue(codec));
            }
        }
    }

    /** Passes on the values, and releases each one's memory. The table is unusable afterwards. */
    @SuppressWarnings("unchecked")
    void drainValues(Consumer<V> consumer) {
        while (keyCount > 0) {
            Object element = valuesOrLists[--keyCount];
            valuesOrLists[keyCount] = List.of();
            (element instanceof Values values ? values.list : List.of(element))
                    .forEach(value -> consumer.accept((V) value));
        }
    }

    /** Makes the lists immutable, since job code receives them. */
    HeapTable<V> finishTable() {
        for (int index = 0; index < keyCount; index++) {
            if (valuesOrLists[index] instanceof Values values) {
                valuesOrLists[index] = new Values(List.copyOf(values.list));
            }
        }
        return this;
    }

    @Override
    @SuppressWarnings("unchecked")
    public List<V> findValues(EntryBuilder key) {
        int index = keys.findKey(key);
        if (index < 0) {
            return List.of();
        }
        Object element = valuesOrLists[index];
        return element instanceof Values values ? (List<V>) values.list : List.of((V) element);
    }

    @Override
    @SuppressWarnings("unchecked")
    public @Nullable V findFirstValue(EntryBuilder key) {
        int index = keys.findKey(key);
        if (index < 0) {
            return null;
        }
        Object element = valuesOrLists[index];
        return (V) (element instanceof Values values ? values.list.getFirst() : element);
    }
}
