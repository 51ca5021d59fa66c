package io.spotline.testbed.simulation;

import io.spotline.protocol.message.Branch;
import io.spotline.protocol.message.BranchShape;
import io.spotline.protocol.message.ShapeStage;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Converts the stages of a profile to a submission's graph. A stage named {@code <branch>::<stage>}
 * belongs to a branch. Such stages come first, branch by branch. The next stage gathers the last
 * stage of each branch, and no later one reads a branch.
 */
final class ScatterPlan {
    static final String NAME_SEPARATOR = "::";

    private final List<Stage> stages;
    private final int branchStageCount;
    private final Map<Stage, Integer> indexesByTemplate = new LinkedHashMap<>();
    private final Map<BranchShape, Integer> indexesByShape = new LinkedHashMap<>();
    private final StageGraph.Builder graph = StageGraph.newBuilder();

    /** The inputs of {@code stages} are indexes into it. */
    ScatterPlan(List<Stage> stages) {
        this.stages = stages;
        branchStageCount = (int) stages.stream().takeWhile(Stage::getIsInBranch).count();
        for (int firstIndex = 0, endIndex = 1; endIndex <= branchStageCount; endIndex++) {
            if (!getBranchName(endIndex).equals(getBranchName(firstIndex))) {
                addBranch(firstIndex, endIndex);
                firstIndex = endIndex;
            }
        }
        graph.addAllBranchShapes(indexesByShape.keySet());
        if (branchStageCount > 0) {
            graph.addScattersBuilder()
                    .setBranchCount(graph.getBranchesCount())
                    .setTemplateCount(indexesByTemplate.size());
        }
        for (int index = branchStageCount; index < stages.size(); index++) {
            Stage.Builder stage = stages.get(index).toBuilder();
            stage.getInputsBuilderList()
                    .forEach(input -> input.setStageIndex(convertIndex(input.getStageIndex())));
            if (index > 0 && index == branchStageCount) {
                stage.clearInputs().getGatherBuilder();
            }
            graph.addStages(stage);
        }
    }

    private String getBranchName(int index) {
        return index < branchStageCount
                ? stages.get(index).getName().split(NAME_SEPARATOR, 2)[0]
                : "";
    }

    /** Returns a stage's name without that of its branch. */
    static String getTemplateName(String stageName) {
        return List.of(stageName.split(NAME_SEPARATOR, 2)).getLast();
    }

    private void addBranch(int firstIndex, int endIndex) {
        Branch.Builder branch = graph.addBranchesBuilder().setName(getBranchName(firstIndex));
        BranchShape.Builder shape =
                BranchShape.newBuilder().addGatheredStageIndexes(endIndex - 1 - firstIndex);
        for (Stage stage : stages.subList(firstIndex, endIndex)) {
            String name = getTemplateName(stage.getName());
            Stage template =
                    stage.toBuilder()
                            .setName(name)
                            .clearOperatorNames()
                            .addOperatorNames(name)
                            .clearInputs()
                            .clearSource()
                            .clearIsInBranch()
                            .setIsTemplate(true)
                            .build();
            ShapeStage.Builder shapeStage = ShapeStage.newBuilder();
            List<StageInput> templateInputs = new ArrayList<>();
            for (StageInput input : stage.getInputsList()) {
                int index = input.getStageIndex() - firstIndex;
                shapeStage.addInputs(input.toBuilder().setStageIndex(index));
                templateInputs.add(
                        input.toBuilder()
                                .setStageIndex(shape.getStages(index).getTemplateIndex())
                                .build());
            }
            if (indexesByTemplate.putIfAbsent(template, indexesByTemplate.size()) == null) {
                graph.addStages(template.toBuilder().addAllInputs(templateInputs));
            }
            if (stage.hasSource()) {
                shapeStage.setSourceIndex(branch.getSourcesCount());
                branch.addSources(stage.getSource());
            }
            shape.addStages(
                    shapeStage.setTemplateIndex(
                            Objects.requireNonNull(indexesByTemplate.get(template))));
        }
        branch.setShapeIndex(
                indexesByShape.computeIfAbsent(shape.build(), _ -> indexesByShape.size()));
    }

    /** Returns the index under which the scheduler knows the profile's stage {@code index}. */
    int convertIndex(int index) {
        return indexesByTemplate.size()
                + (index < branchStageCount
                        ? stages.size() - branchStageCount + index
                        : index - branchStageCount);
    }

    StageGraph getGraph() {
        return graph.build();
    }
}
