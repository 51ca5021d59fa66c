package io.spotline.testbed.simulation;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.RunBoundaries;
import io.spotline.protocol.message.StageInput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Generates random stage graphs with all input kinds, unions and several sinks. */
final class RandomJobs {
    /** Fits the smallest disk budget of {@link RandomSchedule} with any spread. */
    private static final double MAX_MEAN_PARTITION_BYTES = 20e6;

    private RandomJobs() {}

    /**
     * If {@code readsShufflesLocally}, every second stage has narrow edges from shuffled ones too.
     */
    static JobProfile generateJob(SplittableRandom random, boolean readsShufflesLocally) {
        int innerStageCount = random.nextInt(1, 10);
        int maxTaskCount = random.nextInt(2, 30);
        double maxTaskSeconds = random.nextDouble(0.2, 10);
        List<StageProfile> stages = new ArrayList<>();
        Set<Integer> unreadStages = new LinkedHashSet<>();
        while (stages.size() < innerStageCount || !unreadStages.isEmpty()) {
            int stageIndex = stages.size();
            boolean mustBeSink = stageIndex >= innerStageCount;
            List<StageInput> inputs =
                    generateInputs(
                            random,
                            stages,
                            List.copyOf(unreadStages),
                            mustBeSink,
                            readsShufflesLocally && stageIndex % 2 == 1);
            inputs.forEach(input -> unreadStages.remove(input.getStageIndex()));
            OutputKind outputKind;
            if (mustBeSink || random.nextInt(10) == 0) {
                outputKind = OutputKind.OUTPUT_KIND_SINK;
            } else {
                outputKind =
                        random.nextInt(3) == 0
                                ? OutputKind.OUTPUT_KIND_PARTITIONED
                                : OutputKind.OUTPUT_KIND_SHUFFLED;
                unreadStages.add(stageIndex);
            }
            String name = "stage-" + stageIndex;
            int sourceTaskCount = random.nextInt(maxTaskCount) + 1;
            double rawBytes = TaskCounts.findRawBytes(random.nextInt(maxTaskCount) + 1);
            stages.add(
                    new StageProfile(
                            name, inputs, outputKind, sourceTaskCount, 0, rawBytes, 0, 1, 0, 0));
            double largestFraction = findLargestTaskSeconds(stages);
            stages.set(
                    stageIndex,
                    new StageProfile(
                            name,
                            inputs,
                            outputKind,
                            sourceTaskCount,
                            inputs.isEmpty() && random.nextInt(5) > 0 ? sourceTaskCount * 10e6 : 0,
                            rawBytes,
                            random.nextInt(20) == 0
                                    ? 0
                                    : random.nextDouble(1e3, MAX_MEAN_PARTITION_BYTES)
                                            / largestFraction,
                            maxTaskSeconds * random.nextDouble(0.05, 1) / largestFraction,
                            random.nextDouble(0.9),
                            0,
                            generateDivision(random, inputs)));
        }
        return new JobProfile("random", stages);
    }

    private static DivisionProfile generateDivision(
            SplittableRandom random, List<StageInput> inputs) {
        if (random.nextInt(4) == 0) {
            return DivisionProfile.NONE;
        }
        boolean readsShuffle =
                !inputs.isEmpty() && inputs.getFirst().getKind() == InputKind.INPUT_KIND_SHUFFLE;
        boolean isKeyed = readsShuffle && random.nextInt(4) > 0;
        boolean hasOffsets =
                inputs.stream().filter(Positions::isMainInput).count() == 1
                        && Positions.isMainInput(inputs.getFirst())
                        && inputs.getFirst().getStageIndex() % 2 == 0;
        RunBoundaries boundaries =
                chooseElement(
                        random,
                        List.of(
                                RunBoundaries.RUN_BOUNDARIES_NONE,
                                RunBoundaries.RUN_BOUNDARIES_ANY,
                                isKeyed
                                        ? RunBoundaries.RUN_BOUNDARIES_STEPS
                                        : RunBoundaries.RUN_BOUNDARIES_ANY));
        return new DivisionProfile(
                        isKeyed
                                ? DivisionKind.DIVISION_KIND_BY_KEY
                                : hasOffsets
                                        ? DivisionKind.DIVISION_KIND_BY_OFFSET
                                        : DivisionKind.DIVISION_KIND_BY_ORDINAL,
                        chooseElement(random, List.of(1, 3, 20, 1000, 100_000)),
                        chooseElement(random, List.of(0.0, 0.3, 0.99)))
                .withRuns(boundaries);
    }

    /** Returns the longest task of the last stage, in the engine's layout. */
    private static double findLargestTaskSeconds(List<StageProfile> stages) {
        SimulatedJob job =
                new SimulatedJob(
                        1, new JobProfile("draft", stages), JobOptions.getDefaultInstance());
        return Arrays.stream(job.stages.getLast().partitions)
                .mapToDouble(partition -> partition.taskSeconds)
                .max()
                .orElseThrow();
    }

    private static List<StageInput> generateInputs(
            SplittableRandom random,
            List<StageProfile> stages,
            List<Integer> unreadStages,
            boolean mustBeSink,
            boolean isNarrow) {
        List<Integer> readableStages =
                IntStream.range(0, stages.size())
                        .filter(index -> !stages.get(index).isSink())
                        .boxed()
                        .toList();
        List<StageInput> inputs = new ArrayList<>();
        if (readableStages.isEmpty()) {
            return inputs;
        }
        if (mustBeSink || random.nextInt(6) > 0) {
            int firstIndex =
                    chooseElement(random, unreadStages.isEmpty() ? readableStages : unreadStages);
            InputKind kind = chooseMainKind(stages.get(firstIndex), isNarrow);
            inputs.add(JobProfile.createInput(firstIndex, kind));
            List<Integer> compatibleStages =
                    readableStages.stream()
                            .filter(index -> chooseMainKind(stages.get(index), isNarrow) == kind)
                            .toList();
            while (random.nextInt(3) == 0) {
                inputs.add(JobProfile.createInput(chooseElement(random, compatibleStages), kind));
            }
        }
        while (random.nextInt(4) == 0) {
            inputs.add(
                    JobProfile.createInput(
                            chooseElement(random, readableStages),
                            random.nextBoolean()
                                    ? InputKind.INPUT_KIND_BROADCAST
                                    : InputKind.INPUT_KIND_SUMMARY));
        }
        return inputs;
    }

    private static InputKind chooseMainKind(StageProfile input, boolean isNarrow) {
        return input.outputKind() == OutputKind.OUTPUT_KIND_SHUFFLED && !isNarrow
                ? InputKind.INPUT_KIND_SHUFFLE
                : InputKind.INPUT_KIND_NARROW;
    }

    static <T> T chooseElement(SplittableRandom random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
