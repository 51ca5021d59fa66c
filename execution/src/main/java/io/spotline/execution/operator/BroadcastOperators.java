package io.spotline.execution.operator;

import io.spotline.api.Lookup;
import io.spotline.api.LookupFunction;
import io.spotline.execution.shuffle.EntryBuilder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operators whose side input is a table. Their output for a record depends only on it. */
public final class BroadcastOperators {
    /** Checking every key of an attempt's first records lets small tests find an undeclared key. */
    private static final int CHECKED_RECORD_COUNT = 256;

    private BroadcastOperators() {}

    public static <T, K, V, R> OperatorFactory<T, R> createLookup(
            KeyDefinition<K, V> tableKey, LookupFunction<T, K, V, R> function) {
        return (context, output) -> {
            SerialEmitter<R> emitter = SerialEmitter.createEmitter(context, output);
            Lookup<K, V> table =
                    new TableLookup<>(
                            BroadcastTable.getTable(context, tableKey, _ -> {}),
                            KeyEncoder.createEncoder(tableKey),
                            emitter);
            return context.specializeTemplate(
                    LookupOperator.class, context, function, table, emitter);
        };
    }

    /**
     * A partitioned table has all rows of a key or none, so only an empty result needs the check
     * that its key is declared.
     */
    public static <T, K, V, R> OperatorFactory<T, R> createDeclaredLookup(
            PartitionedLookup<T, K, V> lookup, LookupFunction<T, K, V, R> function) {
        return (context, output) ->
                new Operator<>() {
                    private final BroadcastTable<V> table =
                            BroadcastTable.getTable(
                                    context, lookup.tableKey(), this::checkDeclared);
                    private final SerialEmitter<R> emitter =
                            SerialEmitter.createEmitter(context, output);
                    private final boolean isPartitioned = context.hasPartitionedTable();
                    private final DeclaredKeys<T, K, V> declaredKeys = new DeclaredKeys<>(lookup);
                    private final Lookup<K, V> checkedTable =
                            new TableLookup<>(
                                    this::findValues,
                                    KeyEncoder.createEncoder(lookup.tableKey()),
                                    emitter);
                    private final Lookup<K, V> uncheckedTable =
                            new TableLookup<>(
                                    table, KeyEncoder.createEncoder(lookup.tableKey()), emitter);
                    private final Operator<T> checkedLookup =
                            context.specializeTemplate(
                                    LookupOperator.class, context, function, checkedTable, emitter);
                    private final Operator<T> uncheckedLookup =
                            context.specializeTemplate(
                                    LookupOperator.class,
                                    context,
                                    function,
                                    uncheckedTable,
                                    emitter);
                    private long recordCount;

                    @Override
                    public void emit(T record) {
                        if (++recordCount <= CHECKED_RECORD_COUNT || isPartitioned) {
                            declaredKeys.setRecord(record);
                            checkedLookup.emit(record);
                        } else {
                            uncheckedLookup.emit(record);
                        }
                    }

                    private List<V> findValues(EntryBuilder key) {
                        List<V> values = table.findValues(key);
                        if (values.isEmpty() || recordCount <= CHECKED_RECORD_COUNT) {
                            checkDeclared(key);
                        }
                        return values;
                    }

                    private void checkDeclared(EntryBuilder key) {
                        if (!declaredKeys.containsKey(key)) {
                            // Recorded first, so that the task fails even if the function catches
                            // it.
                            throw context.recordFailure(
                                    declaredKeys.getRecord(),
                                    new IllegalArgumentException(
                                            "The function looked up a key that emitKeys does not emit for the record"));
                        }
                    }
                };
    }

    public static <K, T, U, R> OperatorFactory<T, R> createJoin(
            KeyDefinition<K, T> leftKey,
            KeyDefinition<K, U> tableKey,
            JoinDefinition<T, U, R> join) {

        int maxMatchCount = join.usesFirstMatchOnly() ? 1 : Integer.MAX_VALUE;
        return (context, output) ->
                context.specializeTemplate(
                        BroadcastJoin.class,
                        context,
                        BroadcastTable.getTable(context, tableKey, _ -> {}),
                        KeyEncoder.createEncoder(context, leftKey),
                        join.joinPair(),
                        join.mapUnmatched(),
                        maxMatchCount,
                        output);
    }

    /**
     * A function's threads share {@code keyEncoder}, so the lock of its {@code emitter} guards
     * that.
     */
    private record TableLookup<K, V>(
            BroadcastTable<V> table, KeyEncoder<K, V> keyEncoder, SerialEmitter<?> emitter)
            implements Lookup<K, V> {
        @Override
        public List<V> getAll(K key) {
            boolean isBiased = emitter.acquireLock();
            try {
                return table.findValues(keyEncoder.encodeKey(key));
            } finally {
                emitter.releaseLock(isBiased);
            }
        }

        @Override
        public List<V> getAll(long key) {
            boolean isBiased = emitter.acquireLock();
            try {
                return table.findValues(keyEncoder.encodeLongKey(key));
            } finally {
                emitter.releaseLock(isBiased);
            }
        }

        @Override
        public @Nullable V getFirst(K key) {
            boolean isBiased = emitter.acquireLock();
            try {
                return table.findFirstValue(keyEncoder.encodeKey(key));
            } finally {
                emitter.releaseLock(isBiased);
            }
        }

        @Override
        public @Nullable V getFirst(long key) {
            boolean isBiased = emitter.acquireLock();
            try {
                return table.findFirstValue(keyEncoder.encodeLongKey(key));
            } finally {
                emitter.releaseLock(isBiased);
            }
        }
    }
}
