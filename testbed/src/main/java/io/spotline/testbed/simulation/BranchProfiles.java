package io.spotline.testbed.simulation;

import io.spotline.plan.PartitionCounts;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.RunBoundaries;
import io.spotline.protocol.message.StageInput;
import java.util.ArrayList;
import java.util.List;

/** Creates the full-size night of branches; see {@link ScatterPlan} for the names of its stages. */
public final class BranchProfiles {
    private static final double IDEAL_SECONDS = 8000;
    private static final double UNCOMPRESSED_INPUT_BYTES = 30e12;
    private static final double COMPRESSED_BYTES = 7.5e12;
    private static final double SPREAD = 0.05;

    /** The sizes of consecutive samples, relative to their mean. */
    private static final List<Double> SAMPLE_WEIGHTS = List.of(0.5, 0.75, 0.75, 2.0);

    private final List<StageProfile> stages = new ArrayList<>();

    private BranchProfiles() {}

    /**
     * Returns a job with the input and the work of {@link JobProfile#createFullSize}. Each sample
     * is read, aligned, deduplicated, written and called, and the cohort merges the calls.
     */
    public static JobProfile createFullSize(int sampleCount, boolean isInputCompressed) {
        BranchProfiles job = new BranchProfiles();
        double weightSum = 0;
        for (int index = 0; index < sampleCount; index++) {
            weightSum += SAMPLE_WEIGHTS.get(index % SAMPLE_WEIGHTS.size());
        }
        List<StageInput> calls = new ArrayList<>();
        for (int index = 0; index < sampleCount; index++) {
            double share = SAMPLE_WEIGHTS.get(index % SAMPLE_WEIGHTS.size()) / weightSum;
            job.addSample(
                    "S" + (index + 1) + ScatterPlan.NAME_SEPARATOR,
                    share,
                    isInputCompressed ? COMPRESSED_BYTES : UNCOMPRESSED_INPUT_BYTES);
            calls.add(JobProfile.createInput(job.stages.size() - 1, InputKind.INPUT_KIND_NARROW));
        }
        job.addStage("gather", calls, OutputKind.OUTPUT_KIND_SHUFFLED, 300e9, 0.002);
        job.addStage("merge", job.readShuffle(1), OutputKind.OUTPUT_KIND_SINK, 50e9, 0.018);
        return new JobProfile("full-size-branches", job.stages);
    }

    private void addSample(String prefix, double share, double inputBytes) {
        double byteCount = share * COMPRESSED_BYTES;
        stages.add(
                new StageProfile(
                        prefix + "read",
                        List.of(),
                        OutputKind.OUTPUT_KIND_SHUFFLED,
                        PartitionCounts.chooseTaskCount(
                                (long) (share * UNCOMPRESSED_INPUT_BYTES), true),
                        share * inputBytes,
                        byteCount,
                        byteCount,
                        computeSeconds(0.05 * share),
                        SPREAD,
                        0,
                        createDivision(DivisionKind.DIVISION_KIND_BY_ORDINAL)));
        addStage(
                prefix + "align",
                readShuffle(1),
                OutputKind.OUTPUT_KIND_SHUFFLED,
                byteCount,
                0.65 * share);
        addStage(
                prefix + "markdup",
                readShuffle(1),
                OutputKind.OUTPUT_KIND_SHUFFLED,
                byteCount,
                0.1 * share);
        addStage(
                prefix + "bams",
                readShuffle(1),
                OutputKind.OUTPUT_KIND_SINK,
                share * 5e12,
                0.05 * share);
        addStage(
                prefix + "call",
                readShuffle(2),
                OutputKind.OUTPUT_KIND_PARTITIONED,
                share * 300e9,
                0.13 * share);
    }

    /** Reads the stage that is {@code distance} before the next one. */
    private List<StageInput> readShuffle(int distance) {
        return List.of(
                JobProfile.createInput(stages.size() - distance, InputKind.INPUT_KIND_SHUFFLE));
    }

    private void addStage(
            String name,
            List<StageInput> inputs,
            OutputKind kind,
            double byteCount,
            double workShare) {
        stages.add(
                new StageProfile(
                        name,
                        inputs,
                        kind,
                        0,
                        0,
                        byteCount,
                        byteCount,
                        computeSeconds(workShare),
                        SPREAD,
                        0,
                        createDivision(
                                inputs.getFirst().getKind() == InputKind.INPUT_KIND_SHUFFLE
                                        ? DivisionKind.DIVISION_KIND_BY_KEY
                                        : DivisionKind.DIVISION_KIND_BY_ORDINAL)));
    }

    private static DivisionProfile createDivision(DivisionKind kind) {
        return DivisionProfile.createDefault(kind).withRuns(RunBoundaries.RUN_BOUNDARIES_ANY);
    }

    private static double computeSeconds(double workShare) {
        return workShare
                * IDEAL_SECONDS
                * FleetProfile.FULL_SIZE.workerCount()
                * FleetProfile.FULL_SIZE.slotCount();
    }
}
