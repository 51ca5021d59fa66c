package io.spotline.plan;

import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.DependencyChanges;
import io.spotline.protocol.message.DependencySummary;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.Resumption;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.StageReuse;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;

/** The rules by which a stage that runs again makes others run again. */
public final class Resumptions {
    private static final int NO_SCATTER_INDEX = -1;

    private Resumptions() {}

    public static StageReuse createRerun(String reason) {
        return StageReuse.newBuilder().setReason(reason).build();
    }

    /** Returns the rerun of the next stage of {@code resumption}, if an input is not reused. */
    public static Optional<StageReuse> findInputRerun(
            Resumption.Builder resumption, StageGraph graph) {
        for (StageInput input : graph.getStages(resumption.getStagesCount()).getInputsList()) {
            int inputIndex = input.getStageIndex();
            StageReuse producer = resumption.getStages(inputIndex);
            if (!producer.hasResult()) {
                // Reports omit the skipped stages of a lookup, so its own stage gets their reason.
                return Optional.of(
                        ConditionalStages.isConditional(graph.getStages(inputIndex))
                                ? producer
                                : createRerun(
                                        "its input, stage %d, is not reused"
                                                .formatted(inputIndex)));
            }
        }
        return Optional.empty();
    }

    /** Adds the next stage. A sink that runs again needs new segments. */
    public static void addStage(Resumption.Builder resumption, StageGraph graph, StageReuse reuse) {
        if (!reuse.hasResult()) {
            RetainedResults.findSegmentStage(graph.getStages(resumption.getStagesCount()), graph)
                    .stream()
                    .filter(producerIndex -> resumption.getStages(producerIndex).hasResult())
                    .forEach(
                            producerIndex ->
                                    resumption.setStages(
                                            producerIndex,
                                            createRerun("its files must be assembled again")));
        }
        resumption.addStages(reuse);
    }

    /** Returns the dependencies that a worker must confirm, by the index of the reused stage. */
    public static NavigableMap<Integer, DependencySummary> listDependencies(Resumption resumption) {
        NavigableMap<Integer, DependencySummary> summaries = new TreeMap<>();
        for (int index = 0; index < resumption.getStagesCount(); index++) {
            DependencySummary summary =
                    resumption
                            .getStages(index)
                            .getResult()
                            .getCompletion()
                            .getSideOutput()
                            .getDependencies();
            if (summary.getRecordIdsCount() > 0) {
                summaries.put(index, summary);
            }
        }
        return summaries;
    }

    /**
     * Returns the round in which the reuse of each stage is decided: 0 at the job's start, or n + 1
     * after the branches of the scatter n, if that is the last one from which it derives.
     */
    public static int[] computeRounds(StageGraph graph) {
        int[] rounds = new int[graph.getStagesCount()];
        for (int index = 0; index < rounds.length; index++) {
            Stage stage = graph.getStages(index);
            int round = stage.hasGather() ? stage.getGather().getScatterIndex() + 1 : 0;
            for (StageInput input : stage.getInputsList()) {
                round = Math.max(round, rounds[input.getStageIndex()]);
            }
            rounds[index] = round;
            // Segments are reused only together with the stage that assembles them.
            OptionalInt segmentIndex = RetainedResults.findSegmentStage(stage, graph);
            if (segmentIndex.isPresent()) {
                rounds[segmentIndex.getAsInt()] = Math.max(rounds[segmentIndex.getAsInt()], round);
            }
        }
        return rounds;
    }

    /**
     * Returns the {@code scatter_index} of the check of a resumed job's stages in {@code round}.
     */
    public static int encodeRound(int round) {
        return NO_SCATTER_INDEX - round;
    }

    /** Returns a negative number if {@code changes} concerns only the entries of one scatter. */
    public static int findRound(DependencyChanges changes) {
        return changes.hasScatterIndex() ? NO_SCATTER_INDEX - changes.getScatterIndex() : 0;
    }

    /** Returns the submitted resumption without the changed stages and their descendants. */
    public static Resumption applyChanges(
            JobSubmitted submission, Map<Integer, String> differencesByStageIndex) {
        Resumption.Builder resumption = submission.getResumption().toBuilder().clearStages();
        for (StageReuse reuse : submission.getResumption().getStagesList()) {
            Optional<StageReuse> rerun =
                    Optional.ofNullable(differencesByStageIndex.get(resumption.getStagesCount()))
                            .map(Resumptions::createRerun)
                            .or(() -> findInputRerun(resumption, submission.getGraph()));
            addStage(
                    resumption,
                    submission.getGraph(),
                    reuse.hasResult() ? rerun.orElse(reuse) : reuse);
        }
        return resumption.build();
    }
}
