package io.spotline.testbed.simulation;

import io.spotline.format.source.SplitPlanner;
import io.spotline.plan.PartitionCounts;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.RunBoundaries;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.StageInputReport;
import io.spotline.protocol.message.StageReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;

/**
 * The graph, sizes and task times of a job. The stages are in topological order.
 *
 * @param deadlineSeconds 0 for none; the methods that scale a job do not keep it
 */
public record JobProfile(String name, List<StageProfile> stages, double deadlineSeconds) {
    private static final int FULL_SIZE_STAGE_COUNT = 45;
    private static final double FULL_SIZE_IDEAL_SECONDS = 8000;
    private static final double UNCOMPRESSED_INPUT_BYTES = 30e12;
    private static final int INPUT_OBJECT_COUNT = 64;
    private static final double COMPRESSED_INPUT_BYTES = 7.5e12;
    private static final double MAX_DERIVED_SPREAD = 0.5;

    /** The spread of tasks that read many hash buckets. */
    private static final double SHUFFLE_SPREAD = 0.05;

    /** A worker starts a stage by fetching for one running and one queued task per slot. */
    private static final int INITIAL_FETCHES_PER_SLOT = 2;

    public JobProfile(String name, List<StageProfile> stages) {
        this(name, stages, 0);
    }

    public JobProfile withDeadline(double seconds) {
        return new JobProfile(name, stages, seconds);
    }

    /**
     * Returns the full-size job: a chain of 45 all-to-all stages of 1 to 7 TB that reads 30 TB, or
     * 7.5 TB if {@code isInputCompressed}, and writes 300 GB. Its ideal time on {@link
     * FleetProfile#FULL_SIZE} is 8,000 s.
     */
    public static JobProfile createFullSize(boolean isInputCompressed) {
        Random sizes = new Random(7);
        List<StageProfile> stages = new ArrayList<>();
        double inputBytes = isInputCompressed ? COMPRESSED_INPUT_BYTES : UNCOMPRESSED_INPUT_BYTES;
        FleetProfile fleet = FleetProfile.FULL_SIZE;
        double stageSeconds =
                FULL_SIZE_IDEAL_SECONDS
                        * fleet.workerCount()
                        * fleet.slotCount()
                        / FULL_SIZE_STAGE_COUNT;
        for (int index = 0; index < FULL_SIZE_STAGE_COUNT; index++) {
            boolean isSource = index == 0;
            boolean isSink = index == FULL_SIZE_STAGE_COUNT - 1;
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
                            isSource ? planSourceTaskCount(UNCOMPRESSED_INPUT_BYTES) : 0,
                            isSource ? inputBytes : 0,
                            outputBytes,
                            outputBytes,
                            stageSeconds,
                            SHUFFLE_SPREAD,
                            0,
                            DivisionProfile.createDefault(
                                            isSource
                                                    ? DivisionKind.DIVISION_KIND_BY_ORDINAL
                                                    : DivisionKind.DIVISION_KIND_BY_KEY)
                                    .withRuns(RunBoundaries.RUN_BOUNDARIES_ANY)));
        }
        return new JobProfile("full-size", stages);
    }

    /** Returns the profile of a job that has completed on {@code network}. */
    public static JobProfile fromReport(JobReport fullReport, NetworkProfile network) {
        JobReport report = LookupProfiles.removeUnusedStages(fullReport);
        if (!report.getState().equals(JobStates.COMPLETED) || report.getStagesCount() == 0) {
            throw new IllegalArgumentException(
                    "the report has state='%s' and %d stages; expected a completed job with stages"
                            .formatted(report.getState(), report.getStagesCount()));
        }
        List<StageProfile> stages = new ArrayList<>();
        for (StageReport stage : report.getStagesList()) {
            stages.add(createStageProfile(report, stage, stages.size(), network));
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
            double growth =
                    (double)
                                    PartitionCounts.chooseTaskCount(
                                            (long) (stage.sourceBytes() * dataScale))
                            / PartitionCounts.chooseTaskCount((long) stage.sourceBytes());
            int sourceTaskCount =
                    stage.isSource()
                            ? Math.clamp(
                                    Math.round(stage.sourceTaskCount() * growth),
                                    1,
                                    PartitionCounts.MAX_TASK_COUNT)
                            : 0;
            // The number of partitions, and so of their summaries, grows with the square root.
            double stageScale = stage.readsOnlySummaries() ? Math.sqrt(dataScale) : dataScale;
            scaledStages.add(
                    new StageProfile(
                            stage.name(),
                            stage.inputs(),
                            stage.outputKind(),
                            sourceTaskCount,
                            stage.sourceBytes() * dataScale,
                            stage.rawBytes() * stageScale,
                            stage.storedBytes() * stageScale,
                            stage.computeSeconds() * stageScale,
                            stage.spread(),
                            stage.slowestTaskFactor(),
                            stage.division()));
        }
        return new JobProfile(name, scaledStages);
    }

    /** Returns this job with the same bytes, and {@code computeSeconds} of work in all. */
    public JobProfile scaleWorkTo(double computeSeconds) {
        double factor =
                computeSeconds / stages.stream().mapToDouble(StageProfile::computeSeconds).sum();
        return new JobProfile(name, stages.stream().map(stage -> stage.scaleWork(factor)).toList());
    }

    /** Returns this job with tasks that each run as one attempt. */
    public JobProfile removeDivision() {
        return new JobProfile(
                name,
                stages.stream().map(stage -> stage.withDivision(DivisionProfile.NONE)).toList());
    }

    static StageInput createInput(int stageIndex, InputKind kind) {
        return StageInput.newBuilder().setStageIndex(stageIndex).setKind(kind).build();
    }

    private static int planSourceTaskCount(double inputBytes) {
        Source source = Source.newBuilder().setGlob("s3://input/*").setSplittable(true).build();
        InputSplit object =
                InputSplit.newBuilder()
                        .setUri("s3://input/reads.txt")
                        .setObjectLength((long) (inputBytes / INPUT_OBJECT_COUNT))
                        .build();
        try {
            return SplitPlanner.planTasks(
                            source,
                            Collections.nCopies(INPUT_OBJECT_COUNT, object),
                            (_, byteCount) -> new byte[byteCount])
                    .size();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /**
     * Estimates the part of {@code stage}'s reported compute time in which its tasks waited for the
     * CPU because of shuffle fetches. The simulation adds that time again.
     */
    private static double estimateFetchDelaySeconds(
            JobReport report, StageReport stage, List<StageInput> inputs, NetworkProfile network) {
        double wallSeconds = Math.max(report.getWallSeconds(), 1e-6);
        double workerCount = report.getBilledWorkerSeconds() / wallSeconds;
        double slotCount = report.getBilledSlotSeconds() / wallSeconds;
        double cpuSeconds = 0;
        for (StageInput input : inputs) {
            if (input.getKind() == InputKind.INPUT_KIND_SHUFFLE) {
                StageReport producer = report.getStages(input.getStageIndex());
                cpuSeconds +=
                        network.computeFetchCpuSeconds(
                                producer.getStoredBytes(),
                                stage.getTaskCount()
                                        * Math.min(workerCount, producer.getTaskCount()));
            }
        }
        double overlapFraction = 1 - INITIAL_FETCHES_PER_SLOT * slotCount / stage.getTaskCount();
        return Math.clamp(
                cpuSeconds * overlapFraction, 0, Math.max(0, stage.getComputeSeconds()) * 2 / 3);
    }

    private static StageProfile createStageProfile(
            JobReport report, StageReport stage, int stageIndex, NetworkProfile network) {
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
        // The longest task probably ran on one of the slowest workers.
        double slowestTaskFactor =
                stage.getMaxTaskSeconds() / meanSeconds * network.computeSpeed(0);
        boolean readsShuffle =
                inputs.stream().anyMatch(input -> input.getKind() == InputKind.INPUT_KIND_SHUFFLE);
        return new StageProfile(
                stage.getName(),
                inputs,
                OutputKind.valueOf("OUTPUT_KIND_" + stage.getOutputKind().toUpperCase(Locale.ROOT)),
                taskCount,
                stage.getSourceBytes(),
                stage.getRawBytes(),
                stage.getStoredBytes(),
                stage.getComputeSeconds()
                        - estimateFetchDelaySeconds(report, stage, inputs, network),
                Math.clamp(
                        slowestTaskFactor - 1,
                        0,
                        readsShuffle ? SHUFFLE_SPREAD : MAX_DERIVED_SPREAD),
                slowestTaskFactor,
                DivisionProfile.createDefault(findDivisionKind(stage, stageIndex, readsShuffle))
                        .withRuns(findRunBoundaries(stage)));
    }

    /** A report of an earlier release does not say which stages end in a combiner. */
    private static RunBoundaries findRunBoundaries(StageReport stage) {
        return stage.getRunBoundaries().isEmpty()
                ? RunBoundaries.RUN_BOUNDARIES_ANY
                : RunBoundaries.valueOf(
                        "RUN_BOUNDARIES_" + stage.getRunBoundaries().toUpperCase(Locale.ROOT));
    }

    private static DivisionKind findDivisionKind(
            StageReport stage, int stageIndex, boolean readsShuffle) {
        String division = stage.getDivision();
        if (division.isEmpty()) {
            // A report of 0.1.0. Its operators include the reader, and a sink's writer.
            int minOperatorCount = stage.getOutputKind().equals("sink") ? 3 : 2;
            division =
                    readsShuffle
                            ? "key"
                            : stage.getOperatorNamesCount() >= minOperatorCount
                                    ? "ordinal"
                                    : "none";
        }
        return switch (division) {
            case "none" -> DivisionKind.DIVISION_KIND_NONE;
            case "offset" -> DivisionKind.DIVISION_KIND_BY_OFFSET;
            case "ordinal" -> DivisionKind.DIVISION_KIND_BY_ORDINAL;
            case String name when name.equals("key") && readsShuffle ->
                    DivisionKind.DIVISION_KIND_BY_KEY;
            default ->
                    throw new IllegalArgumentException(
                            "stage %d has division='%s'; expected none, offset, ordinal, or key with a shuffle input"
                                    .formatted(stageIndex, division));
        };
    }
}
