package io.spotline.coordinator.submission;

import static io.spotline.coordinator.submission.GraphValidator.checkRule;

import io.spotline.protocol.message.Branch;
import io.spotline.protocol.message.BranchShape;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.Scatter;
import io.spotline.protocol.message.ShapeStage;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks the indexes of a graph's scatters, shapes and branches, on which {@link BranchPlans}
 * relies.
 */
final class BranchValidator {
    private final StageGraph graph;

    /** The number of sources that each validated shape needs. */
    private final Map<Integer, Integer> sourceCountsByShape = new HashMap<>();

    private BranchValidator(StageGraph graph) {
        this.graph = graph;
    }

    static void validateBranches(StageGraph graph) throws RequestRefusedException {
        try {
            new BranchValidator(graph).validateScatters();
        } catch (IllegalArgumentException e) {
            throw ErrorCode.INVALID_GRAPH.createException(
                    "the scatters are invalid: " + e.getMessage());
        }
        SizeLimits.checkLimit(
                "the stage count of all branches",
                graph.getBranchesList().stream()
                        .mapToLong(
                                branch ->
                                        graph.getBranchShapes(branch.getShapeIndex())
                                                .getStagesCount())
                        .sum(),
                SizeLimits.MAX_BRANCH_STAGE_COUNT);
    }

    private void validateScatters() {
        int branchIndex = 0;
        int endIndex = 0;
        int templateCount = 0;
        int[] datasetCounts = countGatheredDatasets();
        for (int scatterIndex = 0; scatterIndex < graph.getScattersCount(); scatterIndex++) {
            Scatter scatter = graph.getScatters(scatterIndex);
            checkRule(
                    scatter.getFirstTemplateIndex() >= endIndex,
                    "first_template_index is not ascending");
            checkIndex(
                    "template_count",
                    scatter.getTemplateCount(),
                    graph.getStagesCount() - scatter.getFirstTemplateIndex() + 1);
            endIndex = scatter.getFirstTemplateIndex() + scatter.getTemplateCount();
            templateCount += scatter.getTemplateCount();
            checkRule(
                    graph
                            .getStagesList()
                            .subList(scatter.getFirstTemplateIndex(), endIndex)
                            .stream()
                            .allMatch(
                                    stage ->
                                            stage.getIsTemplate()
                                                    && !stage.hasSource()
                                                    && !stage.hasGather()),
                    "a stage of template_count is not a template, or has a source");
            scatter.getSharedStageIndexesList()
                    .forEach(
                            index ->
                                    checkIndex(
                                            "shared_stage_indexes",
                                            index,
                                            scatter.getFirstTemplateIndex()));
            checkIndex(
                    "branch_count",
                    scatter.getBranchCount(),
                    graph.getBranchesCount() - branchIndex + 1);
            sourceCountsByShape.clear();
            for (Branch branch :
                    graph.getBranchesList()
                            .subList(branchIndex, branchIndex + scatter.getBranchCount())) {
                checkIndex("shape_index", branch.getShapeIndex(), graph.getBranchShapesCount());
                int datasetCount = datasetCounts[scatterIndex];
                int sourceCount =
                        sourceCountsByShape.computeIfAbsent(
                                branch.getShapeIndex(),
                                index ->
                                        validateShape(
                                                graph.getBranchShapes(index),
                                                scatter,
                                                datasetCount));
                checkRule(
                        branch.getSourcesCount() == sourceCount,
                        "a branch has other sources than its shape");
                checkRule(
                        branch.getSourcesList().stream()
                                .allMatch(source -> source.getRangeCount() >= 0),
                        "range_count is negative");
            }
            branchIndex += scatter.getBranchCount();
        }
        checkRule(branchIndex == graph.getBranchesCount(), "a branch belongs to no scatter");
        checkRule(
                graph.getStagesList().stream().filter(Stage::getIsTemplate).count()
                        == templateCount,
                "a template belongs to no scatter");
    }

    private int[] countGatheredDatasets() {
        int[] datasetCounts = new int[graph.getScattersCount()];
        for (int stageIndex = 0; stageIndex < graph.getStagesCount(); stageIndex++) {
            Stage stage = graph.getStages(stageIndex);
            checkRule(!stage.getIsInBranch(), "is_in_branch is set");
            if (stage.hasGather()) {
                int scatterIndex = stage.getGather().getScatterIndex();
                checkIndex("scatter_index", scatterIndex, graph.getScattersCount());
                checkIndex(
                        "dataset_index",
                        stage.getGather().getDatasetIndex(),
                        graph.getStagesCount());
                checkRule(
                        graph.getScatters(scatterIndex).getFirstTemplateIndex() <= stageIndex,
                        "a stage precedes the scatter that it gathers");
                datasetCounts[scatterIndex] =
                        Math.max(
                                datasetCounts[scatterIndex],
                                stage.getGather().getDatasetIndex() + 1);
            }
        }
        return datasetCounts;
    }

    /** Returns the number of the shape's sources. */
    private int validateShape(BranchShape shape, Scatter scatter, int datasetCount) {
        int sourceCount = 0;
        for (int index = 0; index < shape.getStagesCount(); index++) {
            ShapeStage stage = shape.getStages(index);
            checkIndex(
                    "template_index",
                    stage.getTemplateIndex() - scatter.getFirstTemplateIndex(),
                    scatter.getTemplateCount());
            for (StageInput input : stage.getInputsList()) {
                checkIndex(
                        "stage_index",
                        input.getStageIndex() + scatter.getSharedStageIndexesCount(),
                        index + scatter.getSharedStageIndexesCount());
            }
            if (stage.hasSourceIndex()) {
                checkIndex("source_index", stage.getSourceIndex(), sourceCount + 1);
                sourceCount = Math.max(sourceCount, stage.getSourceIndex() + 1);
            }
        }
        checkRule(
                shape.getGatheredStageIndexesCount() == datasetCount,
                "a shape has other gathered_stage_indexes than its scatter");
        for (int index : shape.getGatheredStageIndexesList()) {
            checkIndex("gathered_stage_indexes", index, shape.getStagesCount());
            checkRule(
                    graph.getStages(shape.getStages(index).getTemplateIndex()).getOutputKind()
                            == OutputKind.OUTPUT_KIND_PARTITIONED,
                    "a gathered stage is not partitioned");
        }
        return sourceCount;
    }

    private static void checkIndex(String fieldName, int index, int count) {
        checkRule(index >= 0 && index < count, fieldName + " is out of range");
    }
}
