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
    // Transient, so that the digest of a function that captures this object omits the graph.
    private final transient Graph graph;
    private final transient Node shuffle;
    private final KeyDefinition<K, T> key;
    private transient boolean isRepetition;

    KeyCalls(Graph graph, Node shuffle, KeyDefinition<K, T> key) {
        this.graph = graph;
        this.shuffle = shuffle;
        this.key = key;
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
                calls.isRepetition = calls.graph.hasCounters();
            }
        }
    }

    boolean isRepetition() {
        return isRepetition;
    }

    /** Call in a task. */
    K getKey(T record) {
        return isRepetition
                ? SideOutputCollector.callIgnoringCounts(() -> key.getKey().apply(record))
                : key.getKey().apply(record);
    }

    /** Returns a definition whose functions are {@link #getKey}, for use before the planning. */
    KeyDefinition<K, T> createDefinition() {
        return KeyDefinition.defineKey(
                key.recordType(), key.keyType(), this::getKey, key.isHashed());
    }

    /** Call in a task. */
    KeyDefinition<K, T> getDefinition() {
        return isRepetition ? ignoreCounts(key) : key;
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
