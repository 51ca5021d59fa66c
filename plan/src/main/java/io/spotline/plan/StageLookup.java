package io.spotline.plan;

import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.TaskSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/** Finds stages by their indexes, also those of branches. */
public record StageLookup(int planVersion, IntFunction<Stage> stagesByIndex) {
    /**
     * Creates the stages of a branch for each call, unless it was the previous call's too. Their
     * sources stay packed. Not thread-safe.
     */
    public static StageLookup createForGraph(StageGraph graph) {
        BranchPlans plans = new BranchPlans(graph);
        Map<Integer, List<Stage>> stagesByBranch = new HashMap<>();
        return new StageLookup(
                graph.getPlanVersion(),
                stageIndex -> {
                    if (stageIndex < graph.getStagesCount()) {
                        return graph.getStages(stageIndex);
                    }
                    int branchIndex = plans.findBranchIndex(stageIndex);
                    stagesByBranch.keySet().retainAll(Set.of(branchIndex));
                    return stagesByBranch
                            .computeIfAbsent(branchIndex, plans::createPackedStages)
                            .get(stageIndex - plans.getFirstStageIndex(branchIndex));
                });
    }

    /** For a worker. Of the other stages of branches, only those of side files are not empty. */
    public static StageLookup createForTask(StageGraph graph, TaskSpec task) {
        Stage taskStage =
                TaskStages.bindInputs(graph.getStages(TaskStages.getPlanIndex(task)), task);
        return new StageLookup(
                graph.getPlanVersion(),
                stageIndex ->
                        stageIndex < graph.getStagesCount()
                                ? graph.getStages(stageIndex)
                                : task.getBranch()
                                        .getSideFileStagesOrDefault(
                                                stageIndex,
                                                stageIndex == task.getKey().getStageIndex()
                                                        ? taskStage
                                                        : Stage.getDefaultInstance()));
    }

    public Stage getStage(int stageIndex) {
        return stagesByIndex.apply(stageIndex);
    }
}
