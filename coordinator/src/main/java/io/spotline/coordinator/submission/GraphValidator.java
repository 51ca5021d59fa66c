package io.spotline.coordinator.submission;

import io.spotline.plan.BranchPlans;
import io.spotline.plan.ConditionalStages;
import io.spotline.plan.GraphSources;
import io.spotline.plan.PartitionCounts;
import io.spotline.protocol.SideOutputs;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.LookupStep;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.manifest.OutputLayout;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;

/** Checks the rules of plan.proto, on which the scheduler relies. */
final class GraphValidator {
    private final StageGraph graph;
    private final BitSet consumedStages = new BitSet();
    private final Set<String> outputNames = new HashSet<>();
    private final Set<String> branchOutputNames = new HashSet<>();

    private GraphValidator(StageGraph graph) {
        this.graph = graph;
    }

    static void validateGraph(StageGraph graph) throws RequestRefusedException {
        long conditionalCount =
                graph.getStagesList().stream().filter(ConditionalStages::isConditional).count();
        SizeLimits.checkLimit(
                "the stage count",
                graph.getStagesCount() - conditionalCount,
                SizeLimits.MAX_STAGE_COUNT);
        SizeLimits.checkLimit(
                "the conditional stage count", conditionalCount, SizeLimits.MAX_STAGE_COUNT);
        if (graph.getStagesCount() == 0) {
            throw ErrorCode.INVALID_GRAPH.createException("the graph has no stage");
        }
        if (graph.getStageIdentitiesCount() > 0
                && graph.getStageIdentitiesCount() != graph.getStagesCount()) {
            throw ErrorCode.INVALID_GRAPH.createException(
                    "stage_identities is not parallel to stages");
        }
        if (GraphSources.streamSources(graph).anyMatch(Source::hasPackedTasks)) {
            throw ErrorCode.INVALID_GRAPH.createException(
                    "a source has packed_tasks, which only the leader sets");
        }
        GraphValidator validator = new GraphValidator(graph);
        for (int stageIndex = graph.getStagesCount() - 1; stageIndex >= 0; stageIndex--) {
            validator.validateStage(stageIndex, graph::getStages);
        }
        BranchValidator.validateBranches(graph);
        validator.validateBranchStages();
        try {
            validator.validateSideOutputs();
            ConditionalStages.shareSourceTasks(graph);
        } catch (IllegalArgumentException e) {
            throw ErrorCode.INVALID_GRAPH.createException(String.valueOf(e.getMessage()));
        }
    }

    /** Later stages have been validated. */
    private void validateStage(int stageIndex, IntFunction<Stage> getStage)
            throws RequestRefusedException {
        Stage stage = getStage.apply(stageIndex);
        try {
            if (stage.getIsTemplate()) {
                stage.getInputsList()
                        .forEach(input -> checkEarlierStage(input.getStageIndex(), stageIndex));
                stage.getInputsList().forEach(input -> consumedStages.set(input.getStageIndex()));
            } else {
                validateInputs(stageIndex, stage, getStage);
                validateOutput(stageIndex, stage);
            }
        } catch (IllegalArgumentException e) {
            throw ErrorCode.INVALID_GRAPH.createException(
                    "stage %d (%s): %s".formatted(stageIndex, stage.getName(), e.getMessage()));
        }
    }

    /** Validates the first branch of each shape. */
    private void validateBranchStages() throws RequestRefusedException {
        BranchPlans plans = new BranchPlans(graph);
        BitSet shapeIndexes = new BitSet();
        for (int branchIndex = 0; branchIndex < graph.getBranchesCount(); branchIndex++) {
            if (shapeIndexes.get(graph.getBranches(branchIndex).getShapeIndex())) {
                continue;
            }
            shapeIndexes.set(graph.getBranches(branchIndex).getShapeIndex());
            int firstIndex = plans.getFirstStageIndex(branchIndex);
            List<Stage> stages = plans.createStages(branchIndex);
            plans.getShape(branchIndex)
                    .getGatheredStageIndexesList()
                    .forEach(index -> consumedStages.set(firstIndex + index));
            for (int index = firstIndex + stages.size() - 1; index >= firstIndex; index--) {
                validateStage(
                        index,
                        other ->
                                other < firstIndex
                                        ? graph.getStages(other)
                                        : stages.get(other - firstIndex));
            }
        }
    }

    private static void checkEarlierStage(int inputIndex, int stageIndex) {
        checkRule(
                inputIndex >= 0 && inputIndex < stageIndex,
                "input stage_index=" + inputIndex + " is not an earlier stage");
    }

    private void validateInputs(int stageIndex, Stage stage, IntFunction<Stage> getStage) {
        Set<InputKind> kinds = EnumSet.noneOf(InputKind.class);
        for (StageInput input : stage.getInputsList()) {
            int inputIndex = input.getStageIndex();
            checkEarlierStage(inputIndex, stageIndex);
            checkRule(
                    !getStage.apply(inputIndex).getIsTemplate(),
                    "input stage " + inputIndex + " is a template");
            OutputKind inputOutputKind = getStage.apply(inputIndex).getOutputKind();
            checkRule(input.getKind() != InputKind.UNRECOGNIZED, "an input kind is unknown");
            checkRule(
                    inputOutputKind != OutputKind.OUTPUT_KIND_SINK,
                    "input stage " + inputIndex + " is a sink");
            checkRule(
                    (input.getKind() != InputKind.INPUT_KIND_SHUFFLE
                                    && input.getKind() != InputKind.INPUT_KIND_ADDRESSED)
                            || inputOutputKind == OutputKind.OUTPUT_KIND_SHUFFLED,
                    "the output of shuffle input stage " + inputIndex + " is not shuffled");
            Stage producer = getStage.apply(inputIndex);
            checkRule(
                    !ConditionalStages.isConditional(producer)
                            || input.getKind() == InputKind.INPUT_KIND_ADDRESSED
                            || (input.getKind() == InputKind.INPUT_KIND_SHUFFLE
                                    && stage.getInputsList()
                                            .getLast()
                                            .equals(producer.getInputsList().getLast())),
                    "it needs input stage " + inputIndex + ", which can be skipped");
            kinds.add(input.getKind());
            consumedStages.set(inputIndex);
        }
        kinds.retainAll(Set.of(InputKind.INPUT_KIND_NARROW, InputKind.INPUT_KIND_SHUFFLE));
        checkRule(
                kinds.size() + (stage.hasSource() ? 1 : 0) + (stage.hasGather() ? 1 : 0) <= 1,
                "it combines more than one of a source, narrow inputs and shuffle inputs");
        checkRule(
                !stage.getDivisibleRanges()
                        || (stage.getInputsCount() > 0
                                && stage.getInputs(0).getKind() == InputKind.INPUT_KIND_SHUFFLE),
                "it has divisible_ranges, but input 0 is not a shuffle");
        checkRule(
                !stage.getDivisibleRightInput()
                        || (stage.getInputsCount() > 1
                                && stage.getInputs(1).getKind() == InputKind.INPUT_KIND_SHUFFLE),
                "it has divisible_right_input, but input 1 is not a shuffle");
        checkRule(
                stage.getLookupStep() == LookupStep.LOOKUP_STEP_NONE
                        || ConditionalStages.isConditional(stage),
                "it has a lookup_step, but is not conditional");
        checkRule(
                !ConditionalStages.isConditional(stage)
                        || stage.getOutputKind() == OutputKind.OUTPUT_KIND_SHUFFLED,
                "it is conditional, but its output is not shuffled");
        checkRule(stage.getSource().getRangeCount() >= 0, "range_count is negative");
        checkRule(
                stage.getFixedTaskCount() >= 0
                        && stage.getFixedTaskCount() <= PartitionCounts.MAX_TASK_COUNT,
                "fixed_task_count is not between 0 and " + PartitionCounts.MAX_TASK_COUNT);
    }

    /** Later stages have been validated. */
    private void validateOutput(int stageIndex, Stage stage) {
        checkRule(stage.getOutputKind() != OutputKind.UNRECOGNIZED, "output_kind is unknown");
        if (stage.getOutputKind() != OutputKind.OUTPUT_KIND_SINK) {
            checkRule(consumedStages.get(stageIndex), "it does not lead to a sink");
            return;
        }
        if (stage.getIsInBranch()) {
            checkRule(
                    stage.getFileSuffix().equals(FileLists.SUFFIX),
                    "it is a sink of a branch, but writes no file list");
            if (!branchOutputNames.add(stage.getOutputName())) {
                return;
            }
        }
        validateOutputName(stage.getOutputName(), stage.getFileSuffix());
    }

    private void validateOutputName(String outputName, String fileSuffix) {
        String path = OutputLayout.getFinalPath(outputName, fileSuffix, 0, 1);
        checkRule(!path.startsWith("_"), "output_name starts with '_', which is reserved");
        checkRule(outputNames.add(outputName), "another sink has output_name=" + outputName);
    }

    private void validateSideOutputs() {
        checkRule(
                graph.getCounterNamesCount() <= SideOutputs.MAX_COUNTER_COUNT,
                "there are over " + SideOutputs.MAX_COUNTER_COUNT + " counter_names");
        if (graph.hasRejectsOutput()) {
            int maxCount = graph.getRejectsOutput().getMaxRecordCount();
            checkRule(
                    maxCount >= 0 && maxCount <= SideOutputs.MAX_REJECTED_RECORD_COUNT,
                    "max_record_count="
                            + maxCount
                            + " is not between 0 and "
                            + SideOutputs.MAX_REJECTED_RECORD_COUNT);
            validateOutputName(
                    graph.getRejectsOutput().getOutputName(), SideOutputs.REJECTS_FILE_SUFFIX);
        }
    }

    static void checkRule(boolean isSatisfied, String violation) {
        if (!isSatisfied) {
            throw new IllegalArgumentException(violation);
        }
    }
}
