package io.spotline.scheduler.estimate;

import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.RunBoundaries;
import io.spotline.protocol.message.StageInput;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.StageRun;
import java.util.EnumMap;
import java.util.Map;

/**
 * Predicts the time of the stages that have no result yet, from measured stages of the same class.
 * The class depends on the size of the data that the plan leads to a stage, and on how it is read.
 */
final class StageClasses {
    /** A stage is small if its data is less than this fraction of the largest stage's. */
    private static final double SMALL_FRACTION = 1.0 / 16;

    /** Below this fraction of the largest stage's data, a large stage counts in proportion. */
    private static final double FULL_SIZE_FRACTION = 1.0 / 3;

    /** The CPU time in which the engine fetches, merges, decodes and writes one raw byte. */
    private static final double SHUFFLE_SECONDS_PER_BYTE = 40e-9;

    private enum StageClass {
        /** Reads much data from the store, which it also decompresses and parses. */
        LARGE_SOURCE(2),

        /** Reads much data from a shuffle, or generates it. */
        LARGE(1),
        /** Reads much data from local files, so it neither parses, fetches nor merges. */
        LARGE_NARROW(0.25),
        SMALL(SMALL_FRACTION / 2);

        /** The time relative to {@link #LARGE}, which weighs as much as one measured stage. */
        final double priorWeight;

        StageClass(double priorWeight) {
            this.priorWeight = priorWeight;
        }
    }

    private final JobRun job;
    private final StageClass[] classesByStage;

    /** The weight of each stage as a sample, and its part of its class's mean time. */
    private final double[] sizeWeights;

    /** The measured or expected raw size of each stage. */
    private final double[] outputBytes;

    /** Of the stages with results. */
    private final double storedFraction;

    private final Map<StageClass, Double> secondsByClass = new EnumMap<>(StageClass.class);
    private final Map<StageClass, Double> stageCountsByClass = new EnumMap<>(StageClass.class);

    /** The part of the time of {@link StageClass#LARGE} stages that the job's functions take. */
    private final double functionFraction;

    /** A source without expensive functions does not predict those of the other stages. */
    private final double sourceWeight;

    private double sampleSeconds;
    private double sampleWeight;

    StageClasses(JobRun job) {
        this.job = job;
        classesByStage = new StageClass[job.stages.getPlanStages().size()];
        outputBytes = new double[job.stages.getPlanStages().size()];
        sizeWeights = new double[outputBytes.length];
        double[] inputBytes = new double[outputBytes.length];
        double maxBytes = 0;
        double combinerInputBytes = 0;
        double combinerOutputBytes = 0;
        for (StageRun stage : job.stages.getPlanStages()) {
            if (stage.results.count > 0) {
                outputBytes[stage.index] =
                        stage.results.rawBytes / stage.results.getFinishedFraction();
                double byteCount = findInputBytes(stage, outputBytes);
                inputBytes[stage.index] = Math.max(byteCount, outputBytes[stage.index]);
                maxBytes = Math.max(maxBytes, outputBytes[stage.index]);
                combinerInputBytes += endsInCombiner(stage) ? byteCount : 0;
                combinerOutputBytes += endsInCombiner(stage) ? outputBytes[stage.index] : 0;
            } else {
                maxBytes = Math.max(maxBytes, (double) stage.sourceBytes);
            }
        }
        storedFraction =
                job.stages.getPlanStages().stream()
                                .mapToDouble(stage -> (double) stage.results.storedBytes)
                                .sum()
                        / (1
                                + job.stages.getPlanStages().stream()
                                        .mapToDouble(stage -> (double) stage.results.rawBytes)
                                        .sum());
        // Combiners are assumed to leave little, unless this job's have kept much of a large input.
        boolean keepsCombinedSize =
                combinerOutputBytes > SMALL_FRACTION * maxBytes
                        && combinerOutputBytes > 4 * SMALL_FRACTION * combinerInputBytes;
        for (StageRun stage : job.stages.getPlanStages()) {
            if (stage.results.count == 0 && !stage.isUnused()) {
                inputBytes[stage.index] = findInputBytes(stage, outputBytes);
                outputBytes[stage.index] =
                        endsInCombiner(stage) && !keepsCombinedSize ? 0 : inputBytes[stage.index];
            }
            classesByStage[stage.index] =
                    inputBytes[stage.index] < SMALL_FRACTION * maxBytes
                            ? StageClass.SMALL
                            : stage.sourceBytes > 0
                                    ? StageClass.LARGE_SOURCE
                                    : stage.inputEdges.hasNarrowEdge()
                                            ? StageClass.LARGE_NARROW
                                            : StageClass.LARGE;
            sizeWeights[stage.index] =
                    classesByStage[stage.index] == StageClass.SMALL
                            ? 1
                            : Math.min(
                                    1,
                                    (1 + inputBytes[stage.index])
                                            / (1 + FULL_SIZE_FRACTION * maxBytes));
        }
        functionFraction = estimateFunctionFraction(StageClass.LARGE, inputBytes);
        sourceWeight =
                Math.min(
                        1,
                        1
                                - functionFraction
                                + estimateFunctionFraction(StageClass.LARGE_SOURCE, inputBytes));
    }

    private double estimateFunctionFraction(StageClass stageClass, double[] inputBytes) {
        double computeSeconds = 0;
        double engineSeconds = 0;
        for (StageRun stage : job.stages.getPlanStages()) {
            if (stage.results.count > 0 && classesByStage[stage.index] == stageClass) {
                computeSeconds +=
                        (1 - stage.counters.storeWaitFraction) * stage.results.computeMicros / 1e6;
                engineSeconds +=
                        stageClass.priorWeight
                                * SHUFFLE_SECONDS_PER_BYTE
                                * inputBytes[stage.index]
                                * stage.results.getFinishedFraction();
            }
        }
        return Math.max(0, computeSeconds - engineSeconds) / (1e-9 + computeSeconds);
    }

    /** Functions take as long behind a narrow input as behind a shuffle. */
    private double getPriorWeight(StageClass stageClass) {
        return stageClass == StageClass.LARGE_NARROW
                ? Math.max(stageClass.priorWeight, functionFraction)
                : stageClass.priorWeight;
    }

    private static double findInputBytes(StageRun stage, double[] outputBytes) {
        double byteCount = (double) stage.sourceBytes;
        for (StageInput input : stage.plan.getInputsList()) {
            if (input.getKind() == InputKind.INPUT_KIND_SHUFFLE
                    || input.getKind() == InputKind.INPUT_KIND_NARROW) {
                byteCount = Math.max(byteCount, outputBytes[input.getStageIndex()]);
            }
        }
        return byteCount;
    }

    private double estimateShuffledBytes(StageRun stage) {
        return storedFraction
                * stage.plan.getInputsList().stream()
                        .filter(input -> input.getKind() == InputKind.INPUT_KIND_SHUFFLE)
                        .mapToDouble(input -> outputBytes[input.getStageIndex()])
                        .sum();
    }

    /** A combiner is the usual reason for which a divisible, shuffled stage restricts its runs. */
    private static boolean endsInCombiner(StageRun stage) {
        return stage.plan.getOutputKind() == OutputKind.OUTPUT_KIND_SHUFFLED
                && stage.plan.getDivision() != DivisionKind.DIVISION_KIND_NONE
                && stage.plan.getRunBoundaries() != RunBoundaries.RUN_BOUNDARIES_ANY;
    }

    /** Records that {@code finishedFraction} of {@code stage} has taken {@code seconds}. */
    void addSample(StageRun stage, double seconds, double finishedFraction) {
        StageClass stageClass = classesByStage[stage.index];
        double weight = sizeWeights[stage.index];
        secondsByClass.merge(stageClass, weight * seconds, Double::sum);
        stageCountsByClass.merge(stageClass, weight * finishedFraction, Double::sum);
        weight *= stageClass == StageClass.LARGE_SOURCE ? sourceWeight : 1;
        sampleSeconds += weight * seconds;
        sampleWeight += weight * finishedFraction * getPriorWeight(stageClass);
    }

    /**
     * Returns the time of all used stages without a result, outside the branches. Requires a
     * sample.
     *
     * @param networkSecondsPerByte the time of the fleet for each stored byte of a shuffle
     */
    double estimateUnstartedSeconds(double networkSecondsPerByte) {
        double seconds = 0;
        for (StageRun stage : job.stages.getPlanStages()) {
            if (stage.results.count == 0
                    && !stage.isUnused()
                    && !stage.plan.getIsTemplate()
                    && !stage.isCompleted()) {
                StageClass stageClass = classesByStage[stage.index];
                double priorSeconds =
                        Math.max(
                                getPriorWeight(stageClass) * sampleSeconds / sampleWeight,
                                networkSecondsPerByte * estimateShuffledBytes(stage));
                seconds +=
                        sizeWeights[stage.index]
                                * (secondsByClass.getOrDefault(stageClass, 0.0) + priorSeconds)
                                / (stageCountsByClass.getOrDefault(stageClass, 0.0) + 1);
            }
        }
        return seconds;
    }
}
