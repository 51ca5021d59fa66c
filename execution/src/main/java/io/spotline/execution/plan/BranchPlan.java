package io.spotline.execution.plan;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.execution.capture.OperatorFunctions;
import io.spotline.execution.operator.KeyDefinition;
import io.spotline.protocol.message.BranchTask;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageInput;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The stages of one branch. The inputs of a stage are indexes into {@code stages}, or are -1 - i
 * for the shared dataset whose node has the index i.
 *
 * @param gatheredStageIndexes by {@code Gather.dataset_index}
 * @param planDigest covers the branch's name and the signatures of its nodes
 * @param keys those by which the branch's lookups can index a table
 */
record BranchPlan(
        List<PlannedStage> stages,
        List<Integer> gatheredStageIndexes,
        List<OperatorFunctions> operators,
        long planDigest,
        List<KeyDefinition<?, ?>> keys) {
    /** Returns what stands for the stage of {@code origin} while a branch is planned. */
    static PlannedStage createSharedStage(Node origin) {
        return PlannedStage.createPlaceholder(
                Stage.newBuilder()
                        .setIsTemplate(true)
                        .addInputs(StageInput.newBuilder().setStageIndex(-1 - origin.nodeIndex))
                        .build());
    }

    /**
     * Throws {@link IllegalArgumentException} unless the stage of {@code task} has the structure of
     * {@code template}. The names of its operators can differ, because they include call sites.
     */
    void checkStage(BranchTask task, Stage template) {
        int index = task.getShapeStageIndex();
        Stage stage =
                index < stages.size() ? stages.get(index).stage() : Stage.getDefaultInstance();
        if (stage.getOperatorNamesCount() != template.getOperatorNamesCount()
                || stage.getOutputKind() != template.getOutputKind()
                || stage.getLookupStep() != template.getLookupStep()
                || stages.size() != task.getStageCount()) {
            throw new IllegalArgumentException(
                    "The branch \"%s\" has %d stages with the operators %s at index %d on a worker, but %d with %s at submission"
                            .formatted(
                                    task.getName(),
                                    stages.size(),
                                    stage.getOperatorNamesList(),
                                    index,
                                    task.getStageCount(),
                                    template.getOperatorNamesList()));
        }
    }

    /** Plans {@code branch}, whose readers outside it gather the datasets {@code gatheredNodes}. */
    static BranchPlan planBranch(
            BranchGraph branch,
            List<Node> gatheredNodes,
            Function<List<Node>, List<PlannedStage>> planStages) {
        List<Integer> gatheredIndexes = new ArrayList<>();
        Operation export =
                new Operation.Export(
                        (stageIndexes, _) -> {
                            gatheredIndexes.addAll(stageIndexes);
                            return List.of();
                        });
        branch.addNode(export, String.class, gatheredNodes, "gather", branch.name);
        List<PlannedStage> stages = new ArrayList<>();
        List<Integer> newIndexes = new ArrayList<>();
        for (PlannedStage planned : planStages.apply(branch.nodes)) {
            if (planned.stage().getIsTemplate()) {
                newIndexes.add(planned.stage().getInputs(0).getStageIndex());
                continue;
            }
            Stage.Builder stage = planned.stage().toBuilder();
            stage.getInputsBuilderList()
                    .forEach(input -> input.setStageIndex(newIndexes.get(input.getStageIndex())));
            newIndexes.add(stages.size());
            stages.add(planned.withStage(stage.build()));
        }
        HashStream64 hash = Hashing.xxh3_64().hashStream().putString(branch.name);
        Graph.hashNodes(branch.nodes, hash);
        return new BranchPlan(
                stages,
                gatheredIndexes.stream().map(newIndexes::get).toList(),
                Graph.listOperatorFunctions(branch.nodes),
                hash.getAsLong(),
                branch.nodes.stream()
                        .map(node -> node.tableShuffle)
                        .filter(shuffle -> shuffle != null && shuffle.branch != null)
                        .<KeyDefinition<?, ?>>map(
                                shuffle -> ((Operation.Shuffle) shuffle.operation).key())
                        .toList());
    }
}
