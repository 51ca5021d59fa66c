package io.spotline.plan;

import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.DependencyChanges;
import io.spotline.protocol.message.DependencySummary;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.Resumption;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.StageReuse;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The rules by which a stage that runs again makes others run again. */
public final class Resumptions {
    /** The {@code scatter_index} of the check of a resumed job's stages. */
    public static final int NO_SCATTER_INDEX = -1;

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

    /** Returns the submitted resumption without the changed stages and their descendants. */
    public static Resumption applyChanges(JobSubmitted submission, DependencyChanges changes) {
        Resumption.Builder resumption = submission.getResumption().toBuilder().clearStages();
        for (StageReuse reuse : submission.getResumption().getStagesList()) {
            Optional<StageReuse> rerun =
                    Optional.ofNullable(
                                    changes.getDifferencesByStageIndexMap()
                                            .get(resumption.getStagesCount()))
                            .map(Resumptions::createRerun)
                            .or(() -> findInputRerun(resumption, submission.getGraph()));
            addStage(
                    resumption,
                    submission.getGraph(),
                    reuse.hasResult() ? rerun.orElse(reuse) : reuse);
        }
        return resumption.build();
    }

    /** Returns whether {@code changes} concerns the resumed stages, and not only one scatter. */
    public static boolean concernsStages(DependencyChanges changes) {
        return !changes.hasScatterIndex() || changes.getScatterIndex() == NO_SCATTER_INDEX;
    }
}
