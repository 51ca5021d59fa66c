package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.shuffle.EntryLayout;
import io.spotline.execution.shuffle.EntrySorter;
import io.spotline.execution.task.SideOutputCollector;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.Codecs;
import io.spotline.format.codec.HeapSizes;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The values of a table by key. Immutable, so a worker's tasks can share a broadcast one. */
interface BroadcastTable<V> {
    /** The approximate heap cost of a record's index, beyond its encoding, which is sorted. */
    int RECORD_OVERHEAD_BYTES = 64;

    /** Returns the values of the builder's key in value order. */
    List<V> findValues(EntryBuilder key);

    /** Returns the first of {@link #findValues}, if any. */
    default @Nullable V findFirstValue(EntryBuilder key) {
        List<V> values = findValues(key);
        return values.isEmpty() ? null : values.get(0);
    }

    /** A table that tasks share. */
    interface Shared<V> {
        /**
         * Returns a view that fails {@code task} if it finds damage; null after the table's
         * release.
         */
        @Nullable BroadcastTable<V> openView(TaskContext task);
    }

    /**
     * Returns the table of the step's side input. A broadcast is on the heap if it fits half the
     * memory budget, and the rows of one task if they fit an eighth.
     *
     * @param checkUnrequestedKey can name a more specific cause before the task fails for a key
     *     that it did not request
     */
    static <K, V> BroadcastTable<V> getTable(
            OperatorContext context,
            KeyDefinition<K, V> key,
            Consumer<EntryBuilder> checkUnrequestedKey) {
        TaskContext task = context.task();
        Codec<V> codec = Codecs.getCodec(key.recordType());
        KeyEncoder<K, V> keyEncoder = KeyEncoder.createEncoder(key);
        Function<V, EntryBuilder> encodeRow = row -> keyEncoder.encodeEntry(row, codec);
        if (!context.hasPartitionedTable()) {
            long maxHeapBytes = task.getEnvironment().getMemoryBudgetBytes() / 2;
            Supplier<Shared<V>> buildShared =
                    () -> buildTable(context, key.getLayout(), codec, encodeRow, maxHeapBytes);
            BroadcastTable<V> view;
            do {
                view = context.getSharedTable(key, buildShared).openView(task);
            } while (view == null);
            return view;
        }
        if (!ResponseCodec.isUsedBy(task)) {
            return buildTaskTable(context, key.getLayout(), codec, encodeRow);
        }
        ResponseCodec<K, V> responseCodec = new ResponseCodec<>(key);
        BroadcastTable<Object> responses =
                buildTaskTable(
                        context,
                        key.getLayout(),
                        responseCodec,
                        response -> responseCodec.encodeEntry(keyEncoder, response));
        return entry -> {
            List<Object> values = responses.findValues(entry);
            if (values.isEmpty()) {
                checkUnrequestedKey.accept(entry);
                throw context.recordFailure(
                        null,
                        new IllegalStateException(
                                "The lookup needs a key that its stage '(requests)' did not request from the partitioned table,"
                                        + " so the operators before the lookup gave other records when that stage repeated them."
                                        + " Make them deterministic, or store their records with repartition() before the lookup"));
            }
            return selectRows(values);
        };
    }

    @SuppressWarnings("unchecked") // The responses of a key are one AbsentKey, or rows.
    private static <V> List<V> selectRows(List<Object> responses) {
        if (responses.size() > 1) {
            return (List<V>) responses;
        }
        Object response = responses.getFirst();
        return response instanceof ResponseCodec.AbsentKey ? List.of() : List.of((V) response);
    }

    private static <V> BroadcastTable<V> buildTaskTable(
            OperatorContext context,
            EntryLayout layout,
            Codec<V> codec,
            Function<V, EntryBuilder> encodeEntry) {
        TaskContext task = context.task();
        Shared<V> table =
                buildTable(
                        new OperatorContext(
                                task,
                                context.name(),
                                context.sideInputIndex() + 1,
                                null,
                                context.isBehindCut()),
                        layout,
                        codec,
                        encodeEntry,
                        task.getEnvironment().getMemoryBudgetBytes() / 8);
        if (table instanceof MappedTable<V> mappedTable) {
            task.registerResource(mappedTable::releaseResources);
        }
        return Objects.requireNonNull(table.openView(task));
    }

    private static long estimateRowBytes(Object row) {
        return row instanceof ResponseCodec.AbsentKey ? 0 : HeapSizes.estimateBytes(row);
    }

    private static <V> Shared<V> buildTable(
            OperatorContext context,
            EntryLayout layout,
            Codec<V> codec,
            Function<V, EntryBuilder> encodeEntry,
            long maxHeapBytes) {
        EntrySorter sorter = new EntrySorter(context.task(), layout);
        long[] heapBytes = {0};
        // The key function runs on each worker, so it must not count.
        SideOutputCollector.runWithCollector(
                null,
                () ->
                        RecordCollector.readSideInput(
                                context,
                                codec,
                                record -> {
                                    try {
                                        EntryBuilder entry = encodeEntry.apply(record);
                                        heapBytes[0] +=
                                                entry.getEntryLength()
                                                        + estimateRowBytes(record)
                                                        + RECORD_OVERHEAD_BYTES;
                                        sorter.addEntry(entry);
                                    } catch (Throwable cause) {
                                        throw context.recordFailure(record, cause);
                                    }
                                }));
        sorter.sortEntries();
        if (heapBytes[0] <= maxHeapBytes) {
            BroadcastTable<V> table = new HeapTable<>(sorter, new EntryBuilder(layout), codec);
            return _ -> table;
        }
        try {
            return new MappedTable<>(
                    context.task().createScratchFile(),
                    context.task().createScratchFile(),
                    layout,
                    sorter,
                    codec,
                    context.task().getEnvironment());
        } catch (IOException exception) {
            throw context.task().recordIoFailure(exception);
        }
    }
}
