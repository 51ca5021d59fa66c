package io.spotline.testbed.simulation;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.LookupStep;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.StageInputReport;
import io.spotline.protocol.message.StageReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps a report's choice between broadcast and partitioned tables, at any data scale. */
final class LookupProfiles {
    private LookupProfiles() {}

    /** Returns {@code report} without its unused stages, and with consecutive stage indexes. */
    static JobReport removeUnusedStages(JobReport report) {
        JobReport.Builder result = report.toBuilder().clearStages();
        Map<Integer, Integer> newIndexes = new HashMap<>();
        for (int index = 0; index < report.getStagesCount(); index++) {
            if (report.getStages(index).getUnused()) {
                newIndexes.put(index, -1);
                continue;
            }
            StageReport.Builder stage =
                    report.getStages(index).toBuilder().setStageIndex(result.getStagesCount());
            for (StageInputReport.Builder input : stage.getInputsBuilderList()) {
                input.setStageIndex(
                        newIndexes.getOrDefault(input.getStageIndex(), input.getStageIndex()));
            }
            newIndexes.put(index, result.getStagesCount());
            result.addStages(stage);
        }
        return result.build();
    }

    /** Derives the steps from the ADDRESSED inputs. Other stages are absent from the result. */
    static Map<Integer, LookupStep> findLookupSteps(List<StageProfile> stages) {
        Map<Integer, LookupStep> steps = new HashMap<>();
        for (StageProfile stage : stages) {
            for (StageInput input : stage.inputs()) {
                if (input.getKind() == InputKind.INPUT_KIND_ADDRESSED) {
                    steps.put(input.getStageIndex(), LookupStep.LOOKUP_STEP_RESPONSES);
                    stages.get(input.getStageIndex()).inputs().stream()
                            .skip(1)
                            .forEach(
                                    table ->
                                            steps.put(
                                                    table.getStageIndex(),
                                                    LookupStep.LOOKUP_STEP_TABLE));
                }
            }
        }
        return steps;
    }
}
