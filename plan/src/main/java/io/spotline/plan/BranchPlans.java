package io.spotline.plan;

import io.spotline.protocol.message.Branch;
import io.spotline.protocol.message.BranchShape;
import io.spotline.protocol.message.BranchTask;
import io.spotline.protocol.message.Gather;
import io.spotline.protocol.message.Scatter;
import io.spotline.protocol.message.ShapeStage;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import java.util.List;
import java.util.stream.IntStream;

/** Derives the stages of a job's branches from its templates; see journal/branches.md. */
public final class BranchPlans {
    private final StageGraph graph;

    /** By branch, followed by the number of all stages. */
    private final int[] firstStageIndexes;

    /** By branch. */
    private final int[] scatterIndexes;

    public BranchPlans(StageGraph graph) {
        this.graph = graph;
        firstStageIndexes = new int[graph.getBranchesCount() + 1];
        firstStageIndexes[0] = graph.getStagesCount();
        scatterIndexes = new int[graph.getBranchesCount()];
        int branchIndex = 0;
        for (int scatterIndex = 0; scatterIndex < graph.getScattersCount(); scatterIndex++) {
            int endIndex = branchIndex + graph.getScatters(scatterIndex).getBranchCount();
            for (; branchIndex < endIndex; branchIndex++) {
                scatterIndexes[branchIndex] = scatterIndex;
                firstStageIndexes[branchIndex + 1] =
                        firstStageIndexes[branchIndex] + getShape(branchIndex).getStagesCount();
            }
        }
    }

    /**
     * Returns the index of the first branch of a scatter, or for the scatter count that of none.
     */
    public static int findFirstBranchIndex(StageGraph graph, int scatterIndex) {
        return graph.getScattersList().subList(0, scatterIndex).stream()
                .mapToInt(Scatter::getBranchCount)
                .sum();
    }

    /** Returns the number of stages, with those of all branches. */
    public int getStageCount() {
        return firstStageIndexes[firstStageIndexes.length - 1];
    }

    public int getFirstStageIndex(int branchIndex) {
        return firstStageIndexes[branchIndex];
    }

    public int getScatterIndex(int branchIndex) {
        return scatterIndexes[branchIndex];
    }

    public BranchShape getShape(int branchIndex) {
        return graph.getBranchShapes(graph.getBranches(branchIndex).getShapeIndex());
    }

    /** Returns the branch of a stage that is not in {@code StageGraph.stages}. */
    public int findBranchIndex(int stageIndex) {
        // Branches without stages share their first index with the next one.
        int lowIndex = 0;
        int highIndex = scatterIndexes.length;
        while (highIndex - lowIndex > 1) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            if (firstStageIndexes[middleIndex] <= stageIndex) {
                lowIndex = middleIndex;
            } else {
                highIndex = middleIndex;
            }
        }
        return lowIndex;
    }

    /** Returns the index of the stage's template stage, or outside branches {@code stageIndex}. */
    public int findTemplateIndex(int stageIndex) {
        if (stageIndex < graph.getStagesCount()) {
            return stageIndex;
        }
        int branchIndex = findBranchIndex(stageIndex);
        return getShape(branchIndex)
                .getStages(stageIndex - firstStageIndexes[branchIndex])
                .getTemplateIndex();
    }

    /** Returns the index of the stage with the dataset of {@code gather} in a branch. */
    public int findGatheredStageIndex(int branchIndex, Gather gather) {
        return firstStageIndexes[branchIndex]
                + getShape(branchIndex).getGatheredStageIndexes(gather.getDatasetIndex());
    }

    /** Returns {@link #findGatheredStageIndex} for each branch of the scatter of {@code gather}. */
    public List<Integer> listGatheredStageIndexes(Gather gather) {
        return IntStream.range(0, scatterIndexes.length)
                .filter(index -> scatterIndexes[index] == gather.getScatterIndex())
                .mapToObj(index -> findGatheredStageIndex(index, gather))
                .toList();
    }

    /** Returns the stages of a branch. Their size limits follow from its own sources alone. */
    public List<Stage> createStages(int branchIndex) {
        return createStages(
                branchIndex,
                graph.getBranches(branchIndex).getSourcesList().stream()
                        .map(SourceTasks::unpackTasks)
                        .toList());
    }

    /**
     * Like {@link #createStages}, but creates no splits: only {@link SourceTasks} can read the
     * sources.
     */
    public List<Stage> createPackedStages(int branchIndex) {
        return createStages(branchIndex, graph.getBranches(branchIndex).getSourcesList());
    }

    private List<Stage> createStages(int branchIndex, List<Source> sources) {
        Scatter scatter = graph.getScatters(scatterIndexes[branchIndex]);
        StageGraph.Builder stages =
                StageGraph.newBuilder()
                        .setHasDefaultBroadcastLimit(graph.getHasDefaultBroadcastLimit());
        for (ShapeStage shapeStage : getShape(branchIndex).getStagesList()) {
            Stage.Builder stage =
                    graph.getStages(shapeStage.getTemplateIndex()).toBuilder()
                            .clearIsTemplate()
                            .setIsInBranch(true)
                            .clearInputs();
            for (StageInput input : shapeStage.getInputsList()) {
                int index = input.getStageIndex();
                stage.addInputs(
                        input.toBuilder()
                                .setStageIndex(
                                        index >= 0
                                                ? firstStageIndexes[branchIndex] + index
                                                : scatter.getSharedStageIndexes(-1 - index)));
            }
            if (shapeStage.hasSourceIndex()) {
                stage.setSource(sources.get(shapeStage.getSourceIndex()));
            }
            stages.addStages(stage);
        }
        InputLimits.scaleLimits(stages);
        return stages.getStagesList();
    }

    /** Returns what a worker needs to define the stage {@code stageIndex} of a branch. */
    public BranchTask describeTask(int stageIndex) {
        int branchIndex = findBranchIndex(stageIndex);
        Branch branch = graph.getBranches(branchIndex);
        int shapeStageIndex = stageIndex - firstStageIndexes[branchIndex];
        ShapeStage stage = getShape(branchIndex).getStages(shapeStageIndex);
        BranchTask.Builder task =
                BranchTask.newBuilder()
                        .setBranchIndex(branchIndex)
                        .setName(branch.getName())
                        .setDigests(branch.getDigests())
                        .setShapeStageIndex(shapeStageIndex)
                        .setStageCount(getShape(branchIndex).getStagesCount())
                        .setTemplateIndex(stage.getTemplateIndex());
        if (stage.hasSourceIndex()) {
            task.setSource(SourceTasks.removeTasks(branch.getSources(stage.getSourceIndex())));
        }
        return task.build();
    }

    /** Returns the shared stages that a branch reads, in the order of their first readers. */
    public List<Integer> listSharedStageIndexes(int branchIndex) {
        Scatter scatter = graph.getScatters(scatterIndexes[branchIndex]);
        return getShape(branchIndex).getStagesList().stream()
                .flatMap(stage -> stage.getInputsList().stream())
                .map(StageInput::getStageIndex)
                .filter(index -> index < 0)
                .distinct()
                .map(index -> scatter.getSharedStageIndexes(-1 - index))
                .toList();
    }
}
