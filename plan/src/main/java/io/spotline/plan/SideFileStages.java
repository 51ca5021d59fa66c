package io.spotline.plan;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraphOrBuilder;
import io.spotline.protocol.message.StageInput;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the stages of side files. Each glob or directory is one source stage. A command has a
 * broadcast input from that stage, or from the union of several.
 */
public final class SideFileStages {
    /** Earlier plans identify a source of side files only by the name of its operator. */
    private static final int MIN_MARKED_PLAN_VERSION = 5;

    private SideFileStages() {}

    public static boolean isSource(StageGraphOrBuilder graph, int stageIndex) {
        Stage stage = graph.getStages(stageIndex);
        return stage.getSource().hasSideFiles()
                || (graph.getPlanVersion() < MIN_MARKED_PLAN_VERSION
                        && stage.hasSource()
                        && stage.getOperatorNamesList().stream()
                                .anyMatch(name -> name.startsWith("side files at ")));
    }

    /** Returns the sources of side files that a stage is or unites; empty for any other stage. */
    public static List<Integer> listSources(StageGraphOrBuilder graph, int stageIndex) {
        if (isSource(graph, stageIndex)) {
            return List.of(stageIndex);
        }
        return graph.getStages(stageIndex).getInputsList().stream()
                .filter(input -> input.getKind() == InputKind.INPUT_KIND_NARROW)
                .map(StageInput::getStageIndex)
                .filter(inputStageIndex -> isSource(graph, inputStageIndex))
                .toList();
    }

    /** Returns the sources of the side files of the commands of stage {@code stageIndex}. */
    public static List<Integer> listInputSources(StageGraphOrBuilder graph, int stageIndex) {
        List<Integer> sourceIndexes = new ArrayList<>();
        for (StageInput input : graph.getStages(stageIndex).getInputsList()) {
            if (input.getKind() == InputKind.INPUT_KIND_BROADCAST) {
                sourceIndexes.addAll(listSources(graph, input.getStageIndex()));
            }
        }
        return sourceIndexes;
    }
}
