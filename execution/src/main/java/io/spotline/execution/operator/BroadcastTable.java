package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.task.BroadcastCache;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.Codecs;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The values of a table by key. Immutable, so a worker's tasks can share a broadcast one. */
interface BroadcastTable<V> {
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
     * memory budget, and the rows of one task if they fit an eighth. Both must also fit the
     * worker's {@code TableBudget}.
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
        TableBuilder.Encoding<V> rows =
                new TableBuilder.Encoding<>(
                        key.getLayout(),
                        codec,
                        keyEncoder::encodeKeyOf,
                        row -> keyEncoder.encodeEntry(row, codec));
        if (!context.hasPartitionedTable()) {
            long maxHeapBytes = task.getEnvironment().getMemoryBudgetBytes() / 2;
            Supplier<Shared<V>> buildShared =
                    () ->
                            new TableBuilder<>(context, rows, maxHeapBytes, /* mayEvict= */ true)
                                    .buildTable();
            // Tables that evicted each other in turn would be built for every task.
            Supplier<Shared<V>> rebuildShared =
                    () ->
                            new TableBuilder<>(context, rows, maxHeapBytes, /* mayEvict= */ false)
                                    .buildTable();
            BroadcastTable<V> view;
            do {
                view = context.getSharedTable(key, buildShared, rebuildShared).openView(task);
            } while (view == null);
            return view;
        }
        if (!ResponseCodec.isUsedBy(task)) {
            return buildTaskTable(context, rows);
        }
        ResponseCodec<K, V> responseCodec = new ResponseCodec<>(key);
        Function<Object, EntryBuilder> encodeResponse =
                response -> responseCodec.encodeEntry(keyEncoder, response);
        BroadcastTable<Object> responses =
                buildTaskTable(
                        context,
                        new TableBuilder.Encoding<>(
                                key.getLayout(), responseCodec, encodeResponse, encodeResponse));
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
            OperatorContext context, TableBuilder.Encoding<V> encoding) {
        TaskContext task = context.task();
        Shared<V> table =
                new TableBuilder<>(
                                new OperatorContext(
                                        task,
                                        context.name(),
                                        context.sideInputIndex() + 1,
                                        null,
                                        context.isBehindCut()),
                                encoding,
                                task.getEnvironment().getMemoryBudgetBytes() / 8,
                                /* mayEvict= */ true)
                        .buildTable();
        if (table instanceof BroadcastCache.Releasable releasable) {
            task.registerResource(releasable::releaseResources);
        }
        return Objects.requireNonNull(table.openView(task));
    }
}
