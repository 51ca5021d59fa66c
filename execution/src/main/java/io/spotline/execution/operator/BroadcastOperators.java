package io.spotline.execution.operator;

import io.spotline.api.Lookup;
import io.spotline.api.LookupFunction;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The operators whose side input is a broadcast table. */
public final class BroadcastOperators {
    private BroadcastOperators() {}

    public static <T, K, V, R> OperatorFactory<T, R> createLookup(
            KeyDefinition<K, V> tableKey, LookupFunction<T, K, V, R> function) {
        return (context, output) -> {
            Lookup<K, V> table =
                    new TableLookup<>(
                            BroadcastTable.getTable(context, tableKey), new KeyEncoder<>(tableKey));
            return new Operator<>() {
                @Override
                public void emit(T record) {
                    try {
                        function.apply(record, table, output);
                    } catch (Throwable cause) {
                        throw context.recordFailure(record, cause);
                    }
                }
            };
        };
    }

    public static <K, T, U, R> OperatorFactory<T, R> createJoin(
            KeyDefinition<K, T> leftKey,
            KeyDefinition<K, U> tableKey,
            JoinDefinition<T, U, R> join) {
        BiFunction<? super T, ? super U, ? extends R> joinPair = join.joinPair();
        Function<? super T, ? extends R> mapUnmatched = join.mapUnmatched();
        return (context, output) -> {
            BroadcastTable<U> table = BroadcastTable.getTable(context, tableKey);
            KeyEncoder<K, T> keyEncoder = new KeyEncoder<>(leftKey);
            return new Operator<>() {
                @Override
                public void emit(T record) {
                    try {
                        List<U> matches = table.findValues(keyEncoder.encodeKeyOf(record));
                        int matchCount = matches.size();
                        if (matchCount == 0 && mapUnmatched != null) {
                            output.emit(requireRecord(mapUnmatched.apply(record)));
                        }
                        for (int index = 0; index < matchCount && joinPair != null; index++) {
                            output.emit(requireRecord(joinPair.apply(record, matches.get(index))));
                        }
                    } catch (Throwable cause) {
                        throw context.recordFailure(record, cause);
                    }
                }
            };
        };
    }

    private record TableLookup<K, V>(BroadcastTable<V> table, KeyEncoder<K, V> keyEncoder)
            implements Lookup<K, V> {
        @Override
        public List<V> getAll(K key) {
            return table.findValues(keyEncoder.encodeKey(key));
        }

        @Override
        public List<V> getAll(long key) {
            return table.findValues(keyEncoder.encodeLongKey(key));
        }

        @Override
        public @Nullable V getFirst(K key) {
            return findFirst(getAll(key));
        }

        @Override
        public @Nullable V getFirst(long key) {
            return findFirst(getAll(key));
        }

        private @Nullable V findFirst(List<V> values) {
            return values.isEmpty() ? null : values.get(0);
        }
    }
}
