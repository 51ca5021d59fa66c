package io.spotline.execution.plan;

import io.spotline.execution.operator.KeyDefinition;
import io.spotline.execution.task.SideOutputCollector;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * The calls of a keyed dataset's key function by an operator that bypasses its shuffle. Counters
 * count in the shuffle if that is planned, and else in the first such operator that is.
 */
final class KeyCalls<K, T> {
    /**
     * Refers to no graph or node, because a stage's identity covers all that a function reaches.
     */
    private static final class KeyFunction<K, T> implements Function<T, K> {
        private final Function<? super T, ? extends K> getKey;
        private transient boolean isRepetition;

        KeyFunction(Function<? super T, ? extends K> getKey) {
            this.getKey = getKey;
        }

        @Override
        public K apply(T record) {
            return isRepetition
                    ? SideOutputCollector.callIgnoringCounts(() -> getKey.apply(record))
                    : getKey.apply(record);
        }

        /** Wraps the unboxed variant of {@code getKey}, so that it counts like this function. */
        ToLongFunction<T> wrapLongKey(ToLongFunction<? super T> getLongKey) {
            return record ->
                    isRepetition
                            ? SideOutputCollector.callIgnoringCounts(
                                    () -> getLongKey.applyAsLong(record))
                            : getLongKey.applyAsLong(record);
        }
    }

    private final Graph graph;
    private final Node shuffle;
    private final KeyDefinition<K, T> key;
    private final KeyFunction<K, T> function;

    KeyCalls(Graph graph, Node shuffle, KeyDefinition<K, T> key) {
        this.graph = graph;
        // A shuffle of orderValuesBy or withUnchangedKeys has the function of an earlier one.
        this.shuffle = shuffle.keyCalls == null ? shuffle : shuffle.keyCalls.shuffle;
        this.key = key;
        function = new KeyFunction<>(key.getKey());
    }

    /**
     * Chooses the node that counts the calls of each key function, among those that are planned.
     */
    static void markRepetitions(List<Node> usedNodes) {
        Set<Node> countedShuffles = new HashSet<>(usedNodes);
        for (Node node : usedNodes) {
            KeyCalls<?, ?> calls = node.keyCalls;
            if (calls != null && !countedShuffles.add(calls.shuffle)) {
                // A job without counters keeps its speed, and the identities of its stages.
                calls.function.isRepetition = calls.graph.hasCounters();
            }
        }
    }

    boolean isRepetition() {
        return function.isRepetition;
    }

    /** Returns the key function for an operator to capture instead of this object. */
    Function<T, K> getKeyFunction() {
        return function;
    }

    /**
     * Returns a definition whose functions are {@link #getKeyFunction}, for use before the
     * planning.
     */
    KeyDefinition<K, T> createDefinition() {
        ToLongFunction<? super T> getLongKey = key.getLongKey();
        return new KeyDefinition<>(
                key.recordType(),
                key.keyType(),
                function,
                getLongKey == null ? null : function.wrapLongKey(getLongKey),
                key.isHashed(),
                key.valueOrder());
    }

    /** Call in a task. */
    KeyDefinition<K, T> getDefinition() {
        return isRepetition() ? ignoreCounts(key) : key;
    }

    static <K, T> KeyDefinition<K, T> ignoreCounts(KeyDefinition<K, T> key) {
        Function<? super T, ? extends K> getKey = key.getKey();
        ToLongFunction<? super T> getLongKey = key.getLongKey();
        return new KeyDefinition<>(
                key.recordType(),
                key.keyType(),
                record -> SideOutputCollector.callIgnoringCounts(() -> getKey.apply(record)),
                getLongKey == null
                        ? null
                        : record ->
                                SideOutputCollector.callIgnoringCounts(
                                        () -> getLongKey.applyAsLong(record)),
                key.isHashed(),
                key.valueOrder());
    }
}
