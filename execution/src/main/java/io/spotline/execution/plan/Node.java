package io.spotline.execution.plan;

import java.util.List;

/** One operator of the logical graph. */
final class Node {
    final int nodeIndex;
    final Operation operation;
    final Class<?> recordType;
    final List<Node> parents;
    // The kind, types and parameters of the operator, for the fingerprint.
    final String signature;
    String name;
    boolean isNamedByUser;

    Node(
            int nodeIndex,
            Operation operation,
            Class<?> recordType,
            List<Node> parents,
            String signature,
            String name) {
        this.nodeIndex = nodeIndex;
        this.operation = operation;
        this.recordType = recordType;
        this.parents = parents;
        this.signature = signature;
        this.name = name;
    }
}
