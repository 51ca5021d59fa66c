package io.spotline.execution.plan;

import io.spotline.api.Command;
import io.spotline.protocol.message.Stage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One operator of the logical graph. */
final class Node {
    /** The part of an aggregation that precedes the shuffle, without the result type. */
    record Combiner(String signature, Class<?> accumulatorType) {}

    final int nodeIndex;
    final Operation operation;
    final Class<?> recordType;
    final List<Node> parents;
    // The kind, types and parameters of the operator, for the fingerprint.
    final String signature;
    // The same for the identities of stages: unambiguous, and without the indexes of other nodes.
    String contentSignature;
    // Starts with the types of the parents' records and keys.
    final List<Object> functions = new ArrayList<>();
    String name;
    boolean isNamedByUser;

    // Null outside branches.
    @Nullable BranchGraph branch;
    // For an aggregation whose last function creates the results, and is not called by the
    // combiner.
    @Nullable Combiner combiner;
    // For a lookup, the node with its table's key and value order.
    @Nullable Node tableShuffle;
    // For an operator that calls the key function of a shuffle that it does not read.
    @Nullable KeyCalls<?, ?> keyCalls;
    // Whether the engine, and not the job, has chosen the keys of this keyed operator.
    boolean hasInternalKeys;
    // For a step of a FileSink, the name of its output.
    @Nullable String outputName;
    // For pipe and pipeByKey.
    @Nullable Command command;
    // Applied to the stage that the node is a narrow operator of.
    Consumer<Stage.Builder> configureStage = _ -> {};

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
        contentSignature = signature;
        this.name = name;
        // A function can reach the code of its arguments through an interface or a library.
        for (Node parent : parents) {
            functions.add(parent.recordType);
            if (parent.operation instanceof Operation.Shuffle shuffle) {
                functions.add(shuffle.key().keyType());
            }
        }
    }

    /**
     * Registers everything that the job passed to the operator and that {@link #signature} lacks,
     * so that workers can compare the values that it captures.
     */
    void addFunctions(Object... newFunctions) {
        Collections.addAll(functions, newFunctions);
    }

    /** Registers options that {@link #signature} lacks. */
    void addOptions(Record options) {
        addFunctions(options.toString());
        contentSignature += Signatures.encodeValue(options);
    }
}
