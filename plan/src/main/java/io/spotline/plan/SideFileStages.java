package io.spotline.plan;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageInput;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the stages of side files. Each glob or directory is one source stage. A command has a
 * broadcast input from that stage, or from the union of several.
 */
public final class SideFileStages {
    /** Earlier plans identify a source of side files only by the name of its operator. */
    private static final int MIN_MARKED_PLAN_VERSION = 5;

    private SideFileStages() {}

    public static boolean isSource(StageLookup stages, int stageIndex) {
        Stage stage = stages.getStage(stageIndex);
        return stage.getSource().hasSideFiles()
                || (stages.planVersion() < MIN_MARKED_PLAN_VERSION
                        && stage.hasSource()
                        && stage.getOperatorNamesList().stream()
                                .anyMatch(name -> name.startsWith("side files at ")));
    }

    /** Returns the sources of side files that a stage is or unites; empty for any other stage. */
    public static List<Integer> listSources(StageLookup stages, int stageIndex) {
        if (isSource(stages, stageIndex)) {
            return List.of(stageIndex);
        }
        return stages.getStage(stageIndex).getInputsList().stream()
                .filter(input -> input.getKind() == InputKind.INPUT_KIND_NARROW)
                .map(StageInput::getStageIndex)
                .filter(inputStageIndex -> isSource(stages, inputStageIndex))
                .toList();
    }

    /** Returns the sources of the side files of the commands of stage {@code stageIndex}. */
    public static List<Integer> listInputSources(StageLookup stages, int stageIndex) {
        List<Integer> sourceIndexes = new ArrayList<>();
        for (StageInput input : stages.getStage(stageIndex).getInputsList()) {
            if (input.getKind() == InputKind.INPUT_KIND_BROADCAST) {
                sourceIndexes.addAll(listSources(stages, input.getStageIndex()));
            }
        }
        return sourceIndexes;
    }

    /**
     * Returns what a worker needs to know of the side files of a stage of a branch; see {@code
     * BranchTask}.
     */
    public static Map<Integer, Stage> describeBranchStages(StageLookup stages, int stageIndex) {
        Stream<Integer> inputIndexes =
                stages.getStage(stageIndex).getInputsList().stream()
                        .filter(StageInput::getIsSideFiles)
                        .map(StageInput::getStageIndex);
        return Stream.of(
                        listSources(stages, stageIndex).stream(),
                        listInputSources(stages, stageIndex).stream(),
                        inputIndexes)
                .flatMap(indexes -> indexes)
                .filter(index -> stages.getStage(index).getIsInBranch())
                .distinct()
                .collect(Collectors.toMap(index -> index, stages::getStage));
    }
}
