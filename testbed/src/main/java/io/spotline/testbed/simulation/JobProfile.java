package io.spotline.testbed.simulation;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.PartitionCounts;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.StageInputReport;
import io.spotline.protocol.message.StageReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;

/** The graph, sizes and task times of a job. The stages are in topological order. */
public record JobProfile(String name, List<StageProfile> stages) {
    private static final int NIGHT_STAGE_COUNT = 45;
    private static final int NIGHT_TASK_COUNT = 25_600;
    private static final double NIGHT_TASK_SECONDS = 26;
    private static final double COMPRESSED_INPUT_BYTES = 7.5e12;
    private static final double MAX_DERIVED_SPREAD = 0.5;

    /**
     * Returns the full-size night: a chain of 45 all-to-all stages of 1 to 7 TB that reads 30 TB,
     * or 7.5 TB if {@code isInputCompressed}, and writes 300 GB.
     */
    public static JobProfile createFullSizeNight(boolean isInputCompressed) {
        Random sizes = new Random(7);
        List<StageProfile> stages = new ArrayList<>();
        double inputBytes = isInputCompressed ? COMPRESSED_INPUT_BYTES : 30e12;
        for (int index = 0; index < NIGHT_STAGE_COUNT; index++) {
            boolean isSource = index == 0;
            boolean isSink = index == NIGHT_STAGE_COUNT - 1;
            double intermediateBytes =
                    isSource ? COMPRESSED_INPUT_BYTES : 1e12 + 6e12 * sizes.nextDouble();
            double outputBytes = isSink ? 300e9 : intermediateBytes;
            stages.add(
                    new StageProfile(
                            "stage-" + index,
                            isSource
                                    ? List.of()
                                    : List.of(createInput(index - 1, InputKind.INPUT_KIND_SHUFFLE)),
                            isSink ? OutputKind.OUTPUT_KIND_SINK : OutputKind.OUTPUT_KIND_SHUFFLED,
                            NIGHT_TASK_COUNT,
                            isSource ? inputBytes : 0,
                            outputBytes,
                            outputBytes,
                            NIGHT_TASK_COUNT * NIGHT_TASK_SECONDS,
                            0.3,
                            0));
        }
        return new JobProfile("full-size-night", stages);
    }

    /** Returns the profile of a completed job. */
    public static JobProfile fromReport(JobReport report) {
        if (!report.getState().equals(JobStates.COMPLETED) || report.getStagesCount() == 0) {
            throw new IllegalArgumentException(
                    "the report has state='%s' and %d stages; expected a completed job with stages"
                            .formatted(report.getState(), report.getStagesCount()));
        }
        List<StageProfile> stages = new ArrayList<>();
        for (StageReport stage : report.getStagesList()) {
            stages.add(createStageProfile(stage, stages.size()));
        }
        return new JobProfile(report.getName(), stages);
    }

    /**
     * Returns this job on {@code dataScale} times the data. Bytes and compute time grow linearly,
     * and task counts as in a real job.
     */
    public JobProfile scaleData(double dataScale) {
        if (dataScale == 1) {
            return this;
        }
        List<StageProfile> scaledStages = new ArrayList<>();
        for (StageProfile stage : stages) {
            double growth = (double) chooseTaskCount(stage, dataScale) / chooseTaskCount(stage, 1);
            int taskCount =
                    Math.clamp(
                            Math.round(stage.taskCount() * growth),
                            1,
                            computeMaxTaskCount(stage.inputs(), scaledStages));
            scaledStages.add(
                    new StageProfile(
                            stage.name(),
                            stage.inputs(),
                            stage.outputKind(),
                            taskCount,
                            stage.sourceBytes() * dataScale,
                            stage.rawBytes() * dataScale,
                            stage.storedBytes() * dataScale,
                            stage.computeSeconds() * dataScale,
                            stage.spread(),
                            stage.slowestTaskSeconds()
                                    * dataScale
                                    * stage.taskCount()
                                    / taskCount));
        }
        return new JobProfile(name, scaledStages);
    }

    static StageInput createInput(int stageIndex, InputKind kind) {
        return StageInput.newBuilder().setStageIndex(stageIndex).setKind(kind).build();
    }

    /** A stage never has more tasks than its narrow inputs have partitions. */
    static int computeMaxTaskCount(List<StageInput> inputs, List<StageProfile> earlierStages) {
        int narrowPartitionCount =
                inputs.stream()
                        .filter(input -> input.getKind() == InputKind.INPUT_KIND_NARROW)
                        .mapToInt(input -> earlierStages.get(input.getStageIndex()).taskCount())
                        .sum();
        return narrowPartitionCount > 0
                ? Math.min(narrowPartitionCount, PartitionCounts.MAX_TASK_COUNT)
                : PartitionCounts.MAX_TASK_COUNT;
    }

    private int chooseTaskCount(StageProfile stage, double dataScale) {
        double inputBytes = stage.sourceBytes();
        for (StageInput input : stage.inputs()) {
            if (input.getKind() == InputKind.INPUT_KIND_NARROW
                    || input.getKind() == InputKind.INPUT_KIND_SHUFFLE) {
                inputBytes += stages.get(input.getStageIndex()).rawBytes();
            }
        }
        return PartitionCounts.chooseTaskCount((long) (inputBytes * dataScale));
    }

    private static StageProfile createStageProfile(StageReport stage, int stageIndex) {
        int taskCount = stage.getTaskCount();
        if (taskCount < 1 || taskCount > PartitionCounts.MAX_TASK_COUNT) {
            throw new IllegalArgumentException(
                    "stage %d has task_count=%d; expected 1 to %d"
                            .formatted(stageIndex, taskCount, PartitionCounts.MAX_TASK_COUNT));
        }
        List<StageInput> inputs = new ArrayList<>();
        for (StageInputReport input : stage.getInputsList()) {
            if (input.getStageIndex() < 0 || input.getStageIndex() >= stageIndex) {
                throw new IllegalArgumentException(
                        "stage %d reads stage_index=%d; expected an earlier stage"
                                .formatted(stageIndex, input.getStageIndex()));
            }
            String kindName = "INPUT_KIND_" + input.getKind().toUpperCase(Locale.ROOT);
            inputs.add(createInput(input.getStageIndex(), InputKind.valueOf(kindName)));
        }
        double meanSeconds = Math.max(stage.getComputeSeconds() / taskCount, 1e-6);
        return new StageProfile(
                stage.getName(),
                inputs,
                OutputKind.valueOf("OUTPUT_KIND_" + stage.getOutputKind().toUpperCase(Locale.ROOT)),
                taskCount,
                stage.getSourceBytes(),
                stage.getRawBytes(),
                stage.getStoredBytes(),
                stage.getComputeSeconds(),
                Math.clamp(stage.getMaxTaskSeconds() / meanSeconds - 1, 0, MAX_DERIVED_SPREAD),
                stage.getMaxTaskSeconds());
    }
}
