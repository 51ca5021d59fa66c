package io.spotline.execution.operator;

import io.spotline.execution.codec.Codec;
import io.spotline.execution.codec.Codecs;
import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.shuffle.EntryCursor;
import io.spotline.execution.shuffle.EntryGroup;
import io.spotline.execution.shuffle.EntrySorter;
import io.spotline.execution.shuffle.KeyTable;
import io.spotline.execution.task.TaskContext;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The values of a table by key. Immutable, so a worker's tasks can share a broadcast one. */
interface BroadcastTable<V> {
    /** The approximate heap cost of a decoded record and its index, beyond twice its encoding. */
    int RECORD_OVERHEAD_BYTES = 96;

    /** Returns the values of the builder's key in value order. */
    List<V> findValues(EntryBuilder key);

    /** A table that tasks share. */
    interface Shared<V> {
        /** Returns a view that fails {@code task} if it finds damage. */
        BroadcastTable<V> openView(TaskContext task);
    }

    /**
     * Returns the table of the step's side input. A broadcast is on the heap if it fits half the
     * memory budget, and the rows of one task if they fit an eighth.
     */
    @SuppressWarnings("MustBeClosedChecker") // The task closes the arena.
    static <K, V> BroadcastTable<V> getTable(OperatorContext context, KeyDefinition<K, V> key) {
        TaskContext task = context.task();
        long budgetBytes = task.getEnvironment().getMemoryBudgetBytes();
        if (!context.hasPartitionedTable()) {
            return context.getSharedTable(
                            key, () -> buildTable(context, key, budgetBytes / 2, Arena::ofAuto))
                    .openView(task);
        }
        return buildTable(
                        new OperatorContext(
                                task, context.name(), context.sideInputIndex() + 1, null),
                        key,
                        budgetBytes / 8,
                        () -> {
                            Arena arena = Arena.ofShared();
                            task.registerResource(arena::close);
                            return arena;
                        })
                .openView(task);
    }

    private static <K, V> Shared<V> buildTable(
            OperatorContext context,
            KeyDefinition<K, V> key,
            long maxHeapBytes,
            Supplier<Arena> createArena) {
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
        if (heapBytes[0] <= maxHeapBytes) {
            BroadcastTable<V> table = buildHeapTable(sorter, keyEncoder.getEntry(), codec);
            return _ -> table;
        }
        try {
            return new MappedTable<>(
                    context.task().createScratchFile(),
                    context.task().createScratchFile(),
                    key.getLayout(),
                    sorter,
                    codec,
                    createArena.get());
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
