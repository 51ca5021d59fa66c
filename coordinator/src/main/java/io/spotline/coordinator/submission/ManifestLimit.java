package io.spotline.coordinator.submission;

import io.spotline.plan.ConditionalStages;
import io.spotline.plan.SourceTasks;
import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.Branch;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.ShapeStage;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import java.util.List;

/**
 * Refuses a job whose files cannot fit its manifest. The counts of keys, and of tasks after a
 * shuffle, depend on the data; each counts as 1 here, and the commit checks them.
 */
final class ManifestLimit {
    private long fileCount;
    private long byteCount;

    private ManifestLimit() {}

    /** Call once the sources of {@code graph} have their tasks. */
    static void checkGraph(StageGraph graph) throws RequestRefusedException {
        ManifestLimit limit = new ManifestLimit();
        limit.addSharedStages(graph);
        graph.getBranchesList().forEach(branch -> limit.addBranch(graph, branch));
        if (limit.byteCount > OutputManifest.MAX_BYTES) {
            throw ErrorCode.LIMIT_EXCEEDED.createException(
                    "the manifest of the job's %d files would have %d bytes, which exceeds the limit of %d; write fewer outputs with parts, use toFile, or divide the job"
                            .formatted(limit.fileCount, limit.byteCount, OutputManifest.MAX_BYTES));
        }
    }

    private void addSharedStages(StageGraph graph) {
        int[] taskCounts = new int[graph.getStagesCount()];
        for (int index = 0; index < taskCounts.length; index++) {
            Stage stage = graph.getStages(index);
            taskCounts[index] =
                    countTasks(
                            stage,
                            SourceTasks.countTasks(stage.getSource()),
                            stage.getInputsList(),
                            taskCounts);
            if (RetainedResults.isSink(stage) && !stage.getIsTemplate()) {
                addParts(
                        stage.getOutputName(),
                        "",
                        stage.getFileSuffix().equals(FileLists.SUFFIX) ? 1 : taskCounts[index]);
            }
        }
    }

    private void addBranch(StageGraph graph, Branch branch) {
        List<ShapeStage> stages = graph.getBranchShapes(branch.getShapeIndex()).getStagesList();
        int[] taskCounts = new int[stages.size()];
        for (int index = 0; index < taskCounts.length; index++) {
            ShapeStage stage = stages.get(index);
            Stage template = graph.getStages(stage.getTemplateIndex());
            int sourceTaskCount =
                    stage.hasSourceIndex()
                            ? SourceTasks.countTasks(branch.getSources(stage.getSourceIndex()))
                            : 0;
            taskCounts[index] =
                    countTasks(template, sourceTaskCount, stage.getInputsList(), taskCounts);
            if (RetainedResults.isSink(template)) {
                int partCount =
                        stage.getInputsList().stream()
                                .mapToInt(StageInput::getStageIndex)
                                .filter(
                                        input ->
                                                input >= 0
                                                        && graph.getStages(
                                                                        stages.get(input)
                                                                                .getTemplateIndex())
                                                                .getWritesBranchParts())
                                .map(input -> taskCounts[input])
                                .sum();
                addParts(template.getOutputName(), branch.getName() + "/", Math.max(1, partCount));
            }
        }
    }

    /** Returns a lower bound. {@code taskCounts} has those of the earlier stages. */
    private static int countTasks(
            Stage stage, int sourceTaskCount, List<StageInput> inputs, int[] taskCounts) {
        if (ConditionalStages.endsInCondition(inputs)) {
            return 1;
        }
        if (sourceTaskCount > 0 || stage.getFixedTaskCount() > 0) {
            return sourceTaskCount > 0 ? sourceTaskCount : stage.getFixedTaskCount();
        }
        return inputs.stream()
                .filter(
                        input ->
                                input.getKind() == InputKind.INPUT_KIND_NARROW
                                        && input.getStageIndex() >= 0)
                .mapToInt(input -> taskCounts[input.getStageIndex()])
                .max()
                .orElse(1);
    }

    /**
     * The suffix of a branch's parts is unknown, and the usual ones have 4 characters. Only the
     * length of {@code branchPrefix} counts, because it is not encoded and need not be a valid
     * path.
     */
    private void addParts(String outputName, String branchPrefix, int partCount) {
        fileCount += partCount;
        byteCount +=
                partCount
                        * OutputManifest.estimateEntryBytes(
                                branchPrefix
                                        + OutputLayout.getFinalPath(
                                                outputName, ".tsv", 0, partCount));
    }
}
