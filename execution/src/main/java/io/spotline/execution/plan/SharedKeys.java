package io.spotline.execution.plan;

import io.spotline.execution.operator.NarrowOperators;
import io.spotline.execution.operator.OperatorContext.Rejection;
import io.spotline.execution.operator.OperatorFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Counts the calls of a key function once for all branches, each of which repeats them. In a job
 * with counters, a branch reads the records of a shared keyed dataset through a node outside the
 * branches that calls the function, and ignores its own counts.
 */
final class SharedKeys {
    // The nodes are part of the fingerprint.
    private static final int MIN_PLAN_VERSION = 6;

    private final Graph graph;
    private final List<GraphKeyedDataset<?, ?>> pendingDatasets = new ArrayList<>();
    private final Map<Node, Node> countingNodesByShuffle = new HashMap<>();

    SharedKeys(Graph graph) {
        this.graph = graph;
    }

    void addDataset(GraphKeyedDataset<?, ?> keyed) {
        if (keyed.shuffle.branch == null && graph.planVersion >= MIN_PLAN_VERSION) {
            pendingDatasets.add(keyed);
        }
    }

    /** Call before a scatter is added. A node is planned only if a branch reads it. */
    void addCountingNodes() {
        pendingDatasets.forEach(this::addCountingNode);
        pendingDatasets.clear();
    }

    /** Call before the branches are defined, of which a worker defines only some. */
    void removeNodesUnlessCounting() {
        if (!graph.hasCounters()) {
            countingNodesByShuffle.clear();
        }
    }

    /** Returns the node that a branch reads instead of the parent of {@code shuffle}, if any. */
    @Nullable Node findCountingNode(Node shuffle) {
        return countingNodesByShuffle.get(shuffle);
    }

    private <K, T> void addCountingNode(GraphKeyedDataset<K, T> keyed) {
        KeyCalls<K, T> calls = keyed.createKeyCalls();
        Function<T, K> getKey = calls.getKeyFunction();
        OperatorFactory<T, T> factory =
                NarrowOperators.createMap(
                        record -> {
                            K _ = getKey.apply(record);
                            return record;
                        });
        Node node =
                keyed.dataset
                        .addNarrow(
                                "keyBy (counters)",
                                Operation.State.NONE,
                                keyed.dataset.type,
                                factory.withRejection(Rejection.FORBIDDEN))
                        .addFunctions(keyed.shuffle.functions.toArray())
                        .node;
        node.name = keyed.shuffle.name;
        node.keyCalls = calls;
        countingNodesByShuffle.put(keyed.shuffle, node);
    }
}
