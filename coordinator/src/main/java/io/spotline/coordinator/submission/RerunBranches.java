package io.spotline.coordinator.submission;

import io.spotline.plan.BranchPlans;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Finds the branches that {@code --rerun} excludes from the cache. */
public final class RerunBranches {
    private final StageGraph graph;
    private final BranchPlans plans;
    private final BitSet stageIndexes = new BitSet();

    private RerunBranches(JobSubmitted job) {
        graph = job.getGraph();
        plans = new BranchPlans(graph);
        job.getResumption().getRerunStageIndexesList().forEach(stageIndexes::set);
        for (int index = 0; index < graph.getStagesCount(); index++) {
            if (followsRerun(graph.getStages(index))) {
                stageIndexes.set(index);
            }
        }
    }

    /** Returns the named stages, and those outside branches that derive from one. */
    static BitSet findStageIndexes(JobSubmitted job) {
        return job.getResumption().getRerunStageIndexesCount() == 0
                ? new BitSet()
                : new RerunBranches(job).stageIndexes;
    }

    /** Returns the branches that have a named stage, or derive from one. */
    public static BitSet findBranchIndexes(JobSubmitted job) {
        BitSet indexes = new BitSet();
        if (job.getResumption().getRerunStageIndexesCount() > 0) {
            IntStream.range(0, job.getGraph().getBranchesCount())
                    .filter(new RerunBranches(job)::isRerun)
                    .forEach(indexes::set);
        }
        return indexes;
    }

    /** A template's inputs are those of any branch, so {@link #isRerun} uses a branch's own. */
    private boolean followsRerun(Stage stage) {
        if (stage.hasGather()) {
            int scatterIndex = stage.getGather().getScatterIndex();
            if (IntStream.range(
                            BranchPlans.findFirstBranchIndex(graph, scatterIndex),
                            BranchPlans.findFirstBranchIndex(graph, scatterIndex + 1))
                    .anyMatch(this::isRerun)) {
                return true;
            }
        }
        return !stage.getIsTemplate()
                && stage.getInputsList().stream()
                        .anyMatch(input -> stageIndexes.get(input.getStageIndex()));
    }

    private boolean isRerun(int branchIndex) {
        return plans.getShape(branchIndex).getStagesList().stream()
                        .anyMatch(stage -> stageIndexes.get(stage.getTemplateIndex()))
                || plans.listSharedStageIndexes(branchIndex).stream().anyMatch(stageIndexes::get);
    }
}
