package io.spotline.execution.operator;

import io.spotline.execution.codec.Codec;
import io.spotline.execution.codec.Codecs;
import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.shuffle.EntryCursor;
import io.spotline.execution.shuffle.EntryGroup;
import io.spotline.execution.shuffle.EntrySorter;
import io.spotline.execution.shuffle.KeyTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The values of a broadcast dataset by key. Immutable, and shared by a worker's tasks. */
interface BroadcastTable<V> {
    /** The approximate heap cost of a decoded record and its index, beyond twice its encoding. */
    int RECORD_OVERHEAD_BYTES = 96;

    /** Returns the values of the builder's key in value order. */
    List<V> findValues(EntryBuilder key);

    /**
     * Returns the table of the step's side input: on the heap if it fits half the memory budget.
     */
    static <K, V> BroadcastTable<V> getTable(OperatorContext context, KeyDefinition<K, V> key) {
        return context.getSharedTable(key, () -> buildTable(context, key));
    }

    private static <K, V> BroadcastTable<V> buildTable(
            OperatorContext context, KeyDefinition<K, V> key) {
        Codec<V> codec = Codecs.getCodec(key.recordType());
        KeyEncoder<K, V> keyEncoder = new KeyEncoder<>(key);
        EntrySorter sorter = new EntrySorter(context.task(), key.getLayout());
        long[] heapBytes = {0};
        RecordCollector.readSideInput(
                context,
                codec,
                record -> {
                    try {
                        EntryBuilder entry = keyEncoder.encodeEntry(record, codec);
                        heapBytes[0] += 2L * entry.getEntryLength() + RECORD_OVERHEAD_BYTES;
                        sorter.addEntry(entry);
                    } catch (Throwable cause) {
                        throw context.recordFailure(record, cause);
                    }
                });
        sorter.sortEntries();
        if (heapBytes[0] <= context.task().getEnvironment().getMemoryBudgetBytes() / 2) {
            return buildHeapTable(sorter, keyEncoder.getEntry(), codec);
        }
        try {
            return new MappedTable<>(context.task(), key.getLayout(), sorter, codec);
        } catch (IOException exception) {
            throw context.task().recordIoFailure(exception);
        }
    }

    private static <V> BroadcastTable<V> buildHeapTable(
            EntrySorter sorter, EntryBuilder groupKey, Codec<V> codec) {
        KeyTable keys = new KeyTable();
        List<List<V>> valuesByKeyIndex = new ArrayList<>();
        EntryGroup group = sorter.getGroup();
        EntryCursor cursor = new EntryCursor(group);
        while (sorter.nextGroup()) {
            groupKey.copyKey(group.getData(), group.getFirstEntryOffset());
            keys.addKey(groupKey, keys.findKey(groupKey));
            List<V> values = new ArrayList<>();
            cursor.rewindCursor();
            while (cursor.nextEntry()) {
                values.add(cursor.decodeValue(codec));
            }
            valuesByKeyIndex.add(List.copyOf(values));
        }
        return key -> {
            int index = keys.findKey(key);
            return index >= 0 ? valuesByKeyIndex.get(index) : List.of();
        };
    }
}
