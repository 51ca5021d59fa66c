package io.spotline.scheduler.cluster;

import io.spotline.protocol.message.BranchShape;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import java.util.function.IntFunction;

/**
 * The plan has a shared stage 0 and the cohort's sink 4. Each branch has a source (template 1), a
 * gathered stage that reads it and the shared one (2), and a sink (3).
 */
final class BranchGraphs {
    static final int COHORT_INDEX = 4;

    private BranchGraphs() {}

    private static StageInput createInput(int stageIndex, InputKind kind) {
        return StageInput.newBuilder().setStageIndex(stageIndex).setKind(kind).build();
    }

    static void replaceStages(
            StageGraph.Builder graph,
            int branchCount,
            long sourceBytes,
            IntFunction<String> getUri) {
        graph.clearStages();
        graph.addStagesBuilder().setName("shared").getSourceBuilder().addTasksBuilder();
        graph.addStagesBuilder().setName("read").setIsTemplate(true);
        graph.addStagesBuilder()
                .setName("call")
                .setIsTemplate(true)
                .addInputs(createInput(0, InputKind.INPUT_KIND_BROADCAST));
        graph.addStagesBuilder()
                .setName("write")
                .setIsTemplate(true)
                .setOutputKind(OutputKind.OUTPUT_KIND_SINK)
                .setOutputName("files");
        graph.addStagesBuilder()
                .setName("cohort")
                .setOutputKind(OutputKind.OUTPUT_KIND_SINK)
                .setOutputName("cohort")
                .getGatherBuilder();
        graph.addScattersBuilder()
                .setBranchCount(branchCount)
                .setFirstTemplateIndex(1)
                .setTemplateCount(3)
                .addSharedStageIndexes(0);
        BranchShape.Builder shape = graph.addBranchShapesBuilder().addGatheredStageIndexes(1);
        shape.addStagesBuilder().setTemplateIndex(1).setSourceIndex(0);
        shape.addStagesBuilder()
                .setTemplateIndex(2)
                .addInputs(createInput(0, InputKind.INPUT_KIND_NARROW))
                .addInputs(createInput(-1, InputKind.INPUT_KIND_BROADCAST));
        shape.addStagesBuilder()
                .setTemplateIndex(3)
                .addInputs(createInput(0, InputKind.INPUT_KIND_NARROW));
        for (int index = 0; index < branchCount; index++) {
            graph.addBranchesBuilder()
                    .setName("b" + index)
                    .addSourcesBuilder()
                    .setGlob(getUri.apply(index))
                    .addTasksBuilder()
                    .setEstimatedBytes(sourceBytes)
                    .addSplitsBuilder()
                    .setUri(getUri.apply(index));
        }
    }
}
