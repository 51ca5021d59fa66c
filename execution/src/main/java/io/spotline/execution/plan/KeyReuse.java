package io.spotline.execution.plan;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Finds the shuffles and sorts that repeat earlier ones. See journal/key-reuse.md. */
final class KeyReuse {
    // The operators of a fused tree share the stack, the memory budget and one fetch.
    private static final int MAX_FUSED_KEYED_OPERATOR_COUNT = 8;
    private static final int MAX_FUSED_NARROW_OPERATOR_COUNT = 16;
    // Writing and reading a shuffle once more takes about as long as three sorts.
    private static final int MIN_SORTING_CONSUMER_COUNT = 4;

    private final Function<Node, List<Node>> getConsumers;
    private final Set<Node> omittedShuffles = new HashSet<>();
    // The keyed operators that share their stage with another one.
    private final Set<Node> fusedOperators = new HashSet<>();
    private final Map<Node, Integer> treeSizesByOperator = new HashMap<>();

    /** {@code nodes} are in topological order, and all lead to an output. */
    KeyReuse(List<Node> nodes, Function<Node, List<Node>> getConsumers) {
        this.getConsumers = getConsumers;
        for (Node node : nodes) {
            if (canFuse(node)) {
                treeSizesByOperator.put(node, 1);
                node.parents.forEach(shuffle -> tryToOmitShuffle(shuffle, node));
            }
        }
    }

    /** Returns whether the producer and the consumer of {@code shuffle} run in one stage. */
    boolean isOmitted(Node shuffle) {
        return omittedShuffles.contains(shuffle);
    }

    /** Returns whether the keyed operator runs one key at a time, together with another one. */
    boolean isFused(Node operator) {
        return fusedOperators.contains(operator);
    }

    /** Returns whether the consumer sorts its inputs, and does not divide frequent keys. */
    boolean canReadSortedShuffle(Node consumer) {
        return consumer.operation instanceof Operation.Keyed
                || consumer.operation instanceof Operation.Aggregate
                || isFused(consumer);
    }

    boolean isSortedRepeatedly(Node shuffle) {
        return getConsumers.apply(shuffle).stream().filter(this::canReadSortedShuffle).count()
                >= MIN_SORTING_CONSUMER_COUNT;
    }

    private void tryToOmitShuffle(Node shuffle, Node consumer) {
        Operation.Shuffle operation = (Operation.Shuffle) shuffle.operation;
        if (!operation.hasUnchangedKeys() || !hasOneConsumer(shuffle)) {
            return;
        }
        Node producer = shuffle.parents.getFirst();
        for (int count = 0;
                count < MAX_FUSED_NARROW_OPERATOR_COUNT
                        && isStatelessWithoutTable(producer)
                        && hasOneConsumer(producer);
                count++) {
            producer = producer.parents.getFirst();
        }
        if (!canFuse(producer)
                || producer.hasInternalKeys
                || !hasOneConsumer(producer)
                || ((Operation.Shuffle) producer.parents.getFirst().operation).key().keyType()
                        != operation.key().keyType()) {
            return;
        }
        int treeSize =
                treeSizesByOperator.getOrDefault(consumer, 1)
                        + treeSizesByOperator.getOrDefault(producer, 1);
        if (treeSize <= MAX_FUSED_KEYED_OPERATOR_COUNT) {
            treeSizesByOperator.put(consumer, treeSize);
            omittedShuffles.add(shuffle);
            fusedOperators.add(producer);
            fusedOperators.add(consumer);
        }
    }

    private boolean hasOneConsumer(Node node) {
        return getConsumers.apply(node).size() == 1;
    }

    private static boolean isStatelessWithoutTable(Node node) {
        return node.operation instanceof Operation.Narrow narrow
                && narrow.state() == Operation.State.NONE
                && node.parents.size() == 1;
    }

    private static boolean canFuse(Node node) {
        return (node.operation instanceof Operation.Keyed && node.command == null)
                || node.operation instanceof Operation.Join
                || node.operation instanceof Operation.Aggregate;
    }
}
