package io.spotline.scheduler.model;

import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stages of one job: those of its plan, followed by those of the branches that have started,
 * and by the stand-ins of cached ones. A loop over all of them takes time in proportion to the
 * branches, so no scheduling pass has one.
 */
public final class JobStages implements Iterable<StageRun> {
    private final List<StageRun> planStages;
    private final JobBranches branches;
    private final CacheHits hits;

    JobStages(List<StageRun> planStages, JobBranches branches, CacheHits hits) {
        this.hits = hits;
        this.planStages = planStages;
        this.branches = branches;
    }

    /**
     * Returns the stage, and starts its branch if needed, as for the record of an earlier leader.
     */
    public StageRun get(int stageIndex) {
        if (stageIndex >= planStages.size() && stageIndex < branches.plans.getStageCount()) {
            branches.startBranch(branches.plans.findBranchIndex(stageIndex));
        }
        return Objects.requireNonNull(findStage(stageIndex));
    }

    @Nullable StageRun findStage(int stageIndex) {
        if (stageIndex < 0 || stageIndex >= branches.plans.getStageCount()) {
            return hits.findStandIn(stageIndex);
        }
        return stageIndex < planStages.size()
                ? planStages.get(stageIndex)
                : branches.findStage(stageIndex);
    }

    /** Returns the stages of {@code StageGraph.stages}, by their indexes. */
    public List<StageRun> getPlanStages() {
        return planStages;
    }

    /** Returns the stages of the plan and of the running branches. */
    public List<StageRun> listActiveStages() {
        return branches.getRunningBranches().isEmpty()
                ? planStages
                : streamStages(branches.getRunningBranches()).toList();
    }

    /** Returns all stages in topological order, and those of branches in the order of the items. */
    public List<StageRun> listInPlanOrder() {
        return stream().sorted(JobRun.STAGE_ORDER).toList();
    }

    public Stream<StageRun> stream() {
        return Stream.concat(streamStages(branches.getStartedBranches()), hits.streamStandIns());
    }

    @Override
    public Iterator<StageRun> iterator() {
        return stream().toList().iterator();
    }

    private Stream<StageRun> streamStages(Collection<BranchRun> selectedBranches) {
        return Stream.concat(
                planStages.stream(),
                selectedBranches.stream().flatMap(branch -> branch.stages.stream()));
    }
}
