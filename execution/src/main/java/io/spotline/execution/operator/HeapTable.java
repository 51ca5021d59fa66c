package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.shuffle.EntryCursor;
import io.spotline.execution.shuffle.EntryGroup;
import io.spotline.execution.shuffle.EntrySorter;
import io.spotline.execution.shuffle.KeyTable;
import io.spotline.format.codec.Codec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table of decoded values. */
final class HeapTable<V> implements BroadcastTable<V> {
    private final KeyTable keys = new KeyTable();
    // By key index: the value of a key that has only one, which saves the cache miss of a list.
    private final Object[] valuesOrLists;

    /** Consumes the groups of {@code sorter}. */
    HeapTable(EntrySorter sorter, EntryBuilder groupKey, Codec<V> codec) {
        List<Object> elements = new ArrayList<>();
        EntryGroup group = sorter.getGroup();
        EntryCursor cursor = new EntryCursor(group);
        List<V> values = new ArrayList<>();
        while (sorter.nextGroup()) {
            groupKey.copyKey(group.getData(), group.getFirstEntryOffset());
            keys.addKey(groupKey, keys.findKey(groupKey));
            values.clear();
            cursor.rewindCursor();
            while (cursor.nextEntry()) {
                values.add(cursor.decodeValue(codec));
            }
            elements.add(values.size() == 1 ? values.getFirst() : new Values(List.copyOf(values)));
        }
        valuesOrLists = elements.toArray();
    }

    private record Values(List<?> list) {}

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
