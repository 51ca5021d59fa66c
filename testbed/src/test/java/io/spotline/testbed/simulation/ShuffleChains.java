package io.spotline.testbed.simulation;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.OutputKind;
import java.util.ArrayList;
import java.util.List;

/** Jobs of equal stages, each of which reads the shuffle of the previous one. */
final class ShuffleChains {
    private ShuffleChains() {}

    /**
     * Returns indivisible stages, from a source to a sink. See {@link StageProfile} for the units.
     */
    static List<StageProfile> createStages(
            int stageCount,
            int taskCount,
            double sourceBytes,
            double storedBytes,
            double computeSeconds,
            double spread) {
        List<StageProfile> stages = new ArrayList<>();
        for (int index = 0; index < stageCount; index++) {
            boolean isSource = index == 0;
            stages.add(
                    new StageProfile(
                            "stage-" + index,
                            isSource
                                    ? List.of()
                                    : List.of(
                                            JobProfile.createInput(
                                                    index - 1, InputKind.INPUT_KIND_SHUFFLE)),
                            index == stageCount - 1
                                    ? OutputKind.OUTPUT_KIND_SINK
                                    : OutputKind.OUTPUT_KIND_SHUFFLED,
                            isSource ? taskCount : 0,
                            isSource ? sourceBytes : 0,
                            TaskCounts.findRawBytes(taskCount),
                            storedBytes,
                            computeSeconds,
                            spread,
                            0));
        }
        return stages;
    }
}
