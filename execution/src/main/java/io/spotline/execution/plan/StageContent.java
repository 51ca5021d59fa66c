package io.spotline.execution.plan;

import io.spotline.execution.capture.OperatorFunctions;
import java.util.ArrayList;
import java.util.List;

/**
 * Everything of the logical graph that affects one stage's output. A planner that makes an output
 * depend on a later node, as a combiner does, must add that here: a resumed job would otherwise
 * reuse the stage after a change of that node.
 */
final class StageContent {
    final List<String> signatures = new ArrayList<>();
    final List<OperatorFunctions> operators = new ArrayList<>();
    final List<String> commandArguments = new ArrayList<>();

    /** The names by which {@code --rerun} selects the stage's functions. */
    final List<String> operatorNames = new ArrayList<>();

    void addNode(Node node) {
        addSignature(node.contentSignature);
        if (node.tableShuffle != null) {
            addSignature(node.tableShuffle.signature);
        }
        if (node.keyCalls != null && node.keyCalls.isRepetition()) {
            addSignature("repeated key calls");
        }
        addFunctions(node, node.recordType, node.functions);
        if (node.command != null) {
            commandArguments.addAll(node.command.arguments());
        }
    }

    /** Adds an aggregation without the result type and function, which only its reader uses. */
    void addCombiner(Node aggregate) {
        addSignature("combiner");
        Node.Combiner combiner = aggregate.combiner;
        if (combiner == null) {
            addNode(aggregate);
        } else {
            addSignature(combiner.signature());
            addFunctions(
                    aggregate,
                    combiner.accumulatorType(),
                    aggregate.functions.subList(0, aggregate.functions.size() - 1));
        }
    }

    void addSignature(String signature) {
        signatures.add(signature);
    }

    /** For a stage that is named after a node, but runs none of its functions. */
    void clearNodes() {
        signatures.clear();
        operators.clear();
        operatorNames.clear();
    }

    private void addFunctions(Node node, Class<?> recordType, List<Object> functions) {
        operatorNames.add(node.name);
        if (node.outputName != null) {
            operatorNames.add(Planner.formatSinkName(node.outputName));
        }
        operators.add(new OperatorFunctions(node.name, recordType, functions));
    }
}
