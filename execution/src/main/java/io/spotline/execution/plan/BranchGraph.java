package io.spotline.execution.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The nodes of one branch. Their indexes start at 0, so they do not depend on the rest of the job.
 */
final class BranchGraph {
    final GraphScatter<?, ?> scatter;
    final int itemIndex;
    final String name;
    final List<Node> nodes = new ArrayList<>();

    /** Only this thread adds nodes, because the tasks of other branches can run meanwhile. */
    final Thread thread = Thread.currentThread();

    /** In lower case. */
    final Set<String> outputNames = new HashSet<>();

    /** The source lines of the calls that have added nodes, in the order of the calls. */
    final List<String> callSites = new ArrayList<>();

    /** Those of an earlier definition of this branch, if there is one. */
    final List<String> earlierCallSites;

    private final Map<Node, Node> importsByOrigin = new HashMap<>();

    BranchGraph(
            GraphScatter<?, ?> scatter, int itemIndex, String name, List<String> earlierCallSites) {
        this.earlierCallSites = earlierCallSites;
        this.scatter = scatter;
        this.itemIndex = itemIndex;
        this.name = name;
    }

    Node addNode(
            Operation operation,
            Class<?> recordType,
            List<Node> parents,
            String signature,
            String nodeName) {
        // These change what their parent's stage stores, or must be stages of the branch.
        boolean needsOwnParents =
                operation instanceof Operation.Sort
                        || operation instanceof Operation.Index
                        || operation instanceof Operation.Export;
        List<Node> ownParents =
                parents.stream()
                        .map(this::importNode)
                        .map(
                                parent ->
                                        needsOwnParents
                                                        && parent.operation
                                                                instanceof Operation.Shared
                                                ? addNode(
                                                        new Operation.Union(),
                                                        parent.recordType,
                                                        List.of(parent),
                                                        "copy",
                                                        parent.name)
                                                : parent)
                        .toList();
        Node node = new Node(nodes.size(), operation, recordType, ownParents, signature, nodeName);
        node.branch = this;
        nodes.add(node);
        return node;
    }

    /**
     * Returns the branch's node for {@code origin}. A shared shuffle is repeated in the branch,
     * because its plan depends on its readers.
     */
    private Node importNode(Node origin) {
        if (origin.branch == this) {
            return origin;
        }
        if (origin.branch != null) {
            throw new IllegalArgumentException(
                    "\"%s\" belongs to the definition of another branch; define a shared dataset before scatter"
                            .formatted(origin.name));
        }
        if (!scatter.canShare(origin)) {
            throw new IllegalArgumentException(
                    "A branch reads \"%s\", which is defined after its scatter"
                            .formatted(origin.name));
        }
        Node node = importsByOrigin.get(origin);
        if (node == null) {
            if (origin.operation instanceof Operation.Shuffle shuffle) {
                Node countingNode = scatter.graph.sharedKeys.findCountingNode(origin);
                node =
                        addNode(
                                countingNode == null
                                        ? shuffle
                                        : new Operation.Shuffle(
                                                KeyCalls.ignoreCounts(shuffle.key()),
                                                shuffle.hasUnchangedKeys()),
                                origin.recordType,
                                countingNode == null ? origin.parents : List.of(countingNode),
                                origin.signature,
                                origin.name);
                node.functions.clear();
                node.functions.addAll(origin.functions);
            } else {
                node =
                        addNode(
                                new Operation.Shared(origin),
                                origin.recordType,
                                List.of(),
                                "shared " + origin.nodeIndex,
                                origin.name);
                node.contentSignature = "shared";
            }
            importsByOrigin.put(origin, node);
        }
        return node;
    }
}
