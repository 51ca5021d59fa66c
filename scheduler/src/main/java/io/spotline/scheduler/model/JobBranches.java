package io.spotline.scheduler.model;

import io.spotline.plan.BranchPlans;
import io.spotline.plan.ConditionalStages;
import io.spotline.plan.ExcludedItems;
import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.message.BranchLookup;
import io.spotline.protocol.message.BranchShape;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.CachedStage;
import io.spotline.protocol.message.ControlFiles;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The branches of one job. A branch has stages only once it has started. */
public final class JobBranches {
    public final BranchPlans plans;
    public final LoadedBranches loaded = new LoadedBranches();
    private final JobRun job;
    private final StageGraph graph;
    private final List<ScatterRun> scatters = new ArrayList<>();
    private final @Nullable BranchRun[] branchesByIndex;

    /** The branches that do not start, because the cache may have them or has them. */
    private final BitSet withheldIndexes = new BitSet();

    private final int[] unconditionalCountsByShape;
    private final List<BranchRun> startedBranches = new ArrayList<>();
    private final Set<BranchRun> runningBranches = new LinkedHashSet<>();
    private final List<BranchRun> endedBranches = new ArrayList<>();
    private final SortedMap<Integer, Failure> failuresByBranchIndex = new TreeMap<>();

    /** Null until it is needed after the last failure. */
    private @Nullable BitSet unusedStageIndexes;

    JobBranches(JobRun job, List<StageRun> planStages) {
        this.job = job;
        graph = job.submission.getGraph();
        plans = new BranchPlans(graph);
        branchesByIndex = new BranchRun[graph.getBranchesCount()];
        for (int index = 0; index < graph.getScattersCount(); index++) {
            scatters.add(new ScatterRun(graph, index, planStages));
        }
        unconditionalCountsByShape =
                graph.getBranchShapesList().stream()
                        .mapToInt(JobBranches::countUnconditionalStages)
                        .toArray();
        List<BranchLookup> lookups = job.submission.getCacheLookup().getBranchesList();
        for (int index = 0; index < branchesByIndex.length; index++) {
            if (index < lookups.size() && CacheEntries.isHit(lookups.get(index))) {
                withheldIndexes.set(index);
                getScatter(index).undecidedCount++;
            } else {
                addPendingBranch(index);
            }
        }
    }

    private ScatterRun getScatter(int branchIndex) {
        return scatters.get(plans.getScatterIndex(branchIndex));
    }

    private void addPendingBranch(int branchIndex) {
        ScatterRun scatter = getScatter(branchIndex);
        scatter.pendingIndexes.add(branchIndex);
        scatter.computedCount++;
        scatter.totalSourceBytes += BranchRun.estimateSourceBytes(graph.getBranches(branchIndex));
    }

    /** Returns whether the cache entry of a branch awaits its checks. */
    boolean isUndecided(int branchIndex) {
        return withheldIndexes.get(branchIndex) && !job.cache.hits.isHit(branchIndex);
    }

    /** Has a branch computed instead of taken from the cache. Does nothing if it is already. */
    public void releaseBranch(int branchIndex) {
        if (!withheldIndexes.get(branchIndex)) {
            return;
        }
        if (isUndecided(branchIndex)) {
            getScatter(branchIndex).undecidedCount--;
        } else {
            job.cache.withdrawHit(branchIndex);
            job.addUsedStageCount(countUnconditionalStages(branchIndex));
        }
        withheldIndexes.clear(branchIndex);
        addPendingBranch(branchIndex);
    }

    /** Creates the hit of an undecided branch. Its stand-ins have no results yet. */
    BranchRun createHit(int branchIndex, CacheEntry entry) {
        ScatterRun scatter = getScatter(branchIndex);
        BranchRun hit = new BranchRun(scatter, branchIndex, graph.getBranches(branchIndex), -1);
        hit.state = BranchRun.State.CACHED;
        for (CachedStage cached : entry.getStagesList()) {
            if (!cached.hasCompletion()) {
                continue;
            }
            int stageIndex = plans.getFirstStageIndex(branchIndex) + cached.getShapeStageIndex();
            StageRun standIn = job.cache.hits.createStandIn(hit, stageIndex);
            hit.stages.add(standIn);
            if (!standIn.isSink()) {
                scatter.cachedBytes +=
                        cached.getCompletion().getStoredBytesList().stream()
                                .mapToLong(Long::longValue)
                                .sum();
            }
            for (StageRun gatherStage : scatter.gatherStages) {
                if (!gatherStage.isCompleted()
                        && findGatheredIndex(branchIndex, gatherStage) == stageIndex) {
                    gatherStage.connectGatheredInput(standIn);
                }
            }
        }
        loaded.addHit(hit);
        job.addUsedStageCount(hit.stages.size() - countUnconditionalStages(branchIndex));
        scatter.undecidedCount--;
        advanceIfEnded(scatter);
        return hit;
    }

    public int findGatheredIndex(int branchIndex, StageRun gatherStage) {
        return plans.findGatheredStageIndex(branchIndex, gatherStage.plan.getGather());
    }

    public List<ScatterRun> getScatters() {
        return Collections.unmodifiableList(scatters);
    }

    public List<BranchRun> getStartedBranches() {
        return Collections.unmodifiableList(startedBranches);
    }

    public Set<BranchRun> getRunningBranches() {
        return Collections.unmodifiableSet(runningBranches);
    }

    /** Returns the branches that have ended, in that order. */
    public List<BranchRun> getEndedBranches() {
        return Collections.unmodifiableList(endedBranches);
    }

    public int getPendingCount() {
        return branchesByIndex.length - startedBranches.size() - job.cache.hits.getCount();
    }

    /** Returns the number of the branches' stages that run whatever the size of their tables. */
    int countUnconditionalStages() {
        return IntStream.range(0, branchesByIndex.length).map(this::countUnconditionalStages).sum();
    }

    private int countUnconditionalStages(int branchIndex) {
        return unconditionalCountsByShape[graph.getBranches(branchIndex).getShapeIndex()];
    }

    private static int countUnconditionalStages(BranchShape shape) {
        return (int)
                shape.getStagesList().stream()
                        .filter(stage -> !ConditionalStages.endsInCondition(stage.getInputsList()))
                        .count();
    }

    /** Returns null unless the branch of the stage has started. */
    @Nullable StageRun findStage(int stageIndex) {
        BranchRun branch = branchesByIndex[plans.findBranchIndex(stageIndex)];
        return branch == null
                ? null
                : branch.stages.get(stageIndex - plans.getFirstStageIndex(branch.index));
    }

    Stage createStagePlan(int stageIndex) {
        int branchIndex = plans.findBranchIndex(stageIndex);
        return plans.createStages(branchIndex)
                .get(stageIndex - plans.getFirstStageIndex(branchIndex));
    }

    /** Starts the pending branch of {@code scatter} with the most input. There must be one. */
    public void startNextBranch(ScatterRun scatter) {
        while (branchesByIndex[scatter.pendingIndexes.element()] != null) {
            scatter.pendingIndexes.remove();
        }
        startBranch(scatter.pendingIndexes.remove());
    }

    /** Returns the branch, and creates its stages unless it has started. */
    public BranchRun startBranch(int branchIndex) {
        BranchRun branch = branchesByIndex[branchIndex];
        if (branch != null) {
            return branch;
        }
        // The records of an earlier leader show that it has computed the branch.
        releaseBranch(branchIndex);
        ScatterRun scatter = getScatter(branchIndex);
        branch =
                new BranchRun(
                        scatter,
                        branchIndex,
                        graph.getBranches(branchIndex),
                        startedBranches.size());
        branchesByIndex[branchIndex] = branch;
        startedBranches.add(branch);
        runningBranches.add(branch);
        scatter.startedCount++;
        scatter.runningCount++;
        scatter.runningSourceBytes += branch.sourceBytes;
        for (Stage plan : plans.createStages(branchIndex)) {
            int stageIndex = plans.getFirstStageIndex(branchIndex) + branch.stages.size();
            StageRun stage =
                    new StageRun(
                            job.stages.get(plans.findTemplateIndex(stageIndex)),
                            branch,
                            stageIndex,
                            plan);
            job.connectStage(stage, job.stages::get);
            branch.stages.add(stage);
            scatter.unresolvedSlotCount += countInitialSlots(stage);
        }
        for (StageRun gatherStage : scatter.gatherStages) {
            StageRun producer = job.stages.get(findGatheredIndex(branchIndex, gatherStage));
            if (job.cache.hits.isDamaged(branchIndex)) {
                gatherStage.connectReplacement(producer);
            } else if (!gatherStage.isCompleted()) {
                // A conditional stage can be skipped before the branches end.
                gatherStage.connectGatheredInput(producer);
            }
        }
        job.updateDepths(branch.stages);
        completeIfFinished(branch);
        return branch;
    }

    /**
     * Returns the slots that {@code stage} needs at once, if no stage of its branch precedes it.
     */
    private static long countInitialSlots(StageRun stage) {
        boolean isInitial =
                !ConditionalStages.isConditional(stage.plan)
                        && stage.inputs.stream().allMatch(input -> input.branch == null);
        return isInitial
                ? (long) stage.demand.coreCount()
                        * Math.max(1, stage.plan.getSource().getTasksCount())
                : 0;
    }

    /** Call before {@code stage} gets its tasks. */
    void recordResolution(StageRun stage) {
        if (stage.branch != null && !stage.branch.isCached()) {
            stage.branch.scatter.unresolvedSlotCount -= countInitialSlots(stage);
        }
    }

    /**
     * Call when {@code stage} has completed or is skipped, while its inputs still count as in use.
     */
    public void recordCompletion(StageRun stage) {
        BranchRun branch = stage.branch;
        if (branch != null && !branch.isCached()) {
            branch.completedStageCount++;
            branch.peakBytes =
                    Math.max(
                            branch.peakBytes,
                            branch.stages.stream()
                                    .filter(StageRun::isFrontier)
                                    .mapToLong(other -> other.results.storedBytes)
                                    .sum());
            completeIfFinished(branch);
        }
    }

    private void completeIfFinished(BranchRun branch) {
        if (branch.completedStageCount < branch.stages.size() || branch.isExcluded()) {
            return;
        }
        branch.state = BranchRun.State.COMPLETED;
        job.addRejectedRecordCount(branch.rejectedRecordCount);
        job.cache.recordCompletion(branch);
        ScatterRun scatter = branch.scatter;
        scatter.completedCount++;
        scatter.completedSourceBytes += branch.sourceBytes;
        scatter.completedPeakBytes += branch.peakBytes;
        for (StageRun stage : branch.stages) {
            scatter.completedComputeMicros += stage.results.computeMicros;
            scatter.gatheredBytes += stage.isGathered() ? stage.results.storedBytes : 0;
        }
        endBranch(branch);
    }

    /** Returns the failures of definitions and of applied records, in the order of the items. */
    public Collection<Failure> getFailures() {
        return ExcludedItems.listFailures(graph, failuresByBranchIndex);
    }

    /** Returns whether only failed branches read {@code stage}, directly or through others. */
    public boolean isUnused(StageRun stage) {
        if (unusedStageIndexes == null) {
            unusedStageIndexes =
                    ExcludedItems.findUnusedStages(graph, plans, failuresByBranchIndex.keySet());
        }
        return unusedStageIndexes.get(stage.index);
    }

    /** Returns the number of items whose branches or definitions are failing or have failed. */
    public int countExcludedBranches() {
        return scatters.stream().mapToInt(scatter -> scatter.excludedCount).sum()
                + ExcludedItems.countFailedDefinitions(graph);
    }

    /** Returns whether the job can continue without the branch of {@code stage}, if it has one. */
    public boolean mayExcludeBranch(StageRun stage) {
        return stage.branch != null
                && job.submission.getOptions().getMaxFailedBranchCount() > 0
                && !job.cache.hits.isDamaged(stage.branch.index);
    }

    public void addControlFiles(ControlFiles record) {
        StageRun template = job.stages.get(record.getStageIndex());
        scatters.stream()
                .filter(scatter -> scatter.templateStages.contains(template))
                .forEach(scatter -> scatter.controls.recordFiles(template, record.getFilesList()));
    }

    public void markFailing(BranchRun branch) {
        if (!branch.isExcluded()) {
            branch.state = BranchRun.State.FAILING;
            branch.scatter.excludedCount++;
        }
    }

    /**
     * Removes {@code branch} from the stages that the job must complete, and from those that gather
     * it.
     */
    public void markFailed(BranchRun branch, Failure failure) {
        markFailing(branch);
        branch.state = BranchRun.State.FAILED;
        failuresByBranchIndex.put(branch.index, failure);
        unusedStageIndexes = null;
        for (StageRun stage : branch.stages) {
            job.removeIncompleteStage(stage);
            branch.scatter.unresolvedSlotCount -= stage.isResolved() ? 0 : countInitialSlots(stage);
            branch.scatter.gatherStages.forEach(
                    gatherStage -> gatherStage.disconnectGatheredInput(stage));
        }
        endBranch(branch);
    }

    private void endBranch(BranchRun branch) {
        runningBranches.remove(branch);
        endedBranches.add(branch);
        branch.stages.forEach(job.heavyStages::remove);
        branch.stages.forEach(loaded::updateStage);
        ScatterRun scatter = branch.scatter;
        scatter.runningCount--;
        scatter.runningSourceBytes -= branch.sourceBytes;
        advanceIfEnded(scatter);
    }

    private void advanceIfEnded(ScatterRun scatter) {
        if (scatter.hasEnded()) {
            job.advancedStages.addAll(scatter.gatherStages);
        }
    }

    /**
     * Returns whether {@code scatter} has work that needs no later scatter, and after which its
     * files can be deleted. An order of the {@link DiskSchedule} can make it wait for any stage.
     */
    public boolean willFreeDisks(ScatterRun scatter) {
        return job.diskSchedule.order == DiskSchedule.Order.CONCURRENT
                && (scatter.hasUnblockedBranch()
                        || scatter.isBeingGathered()
                        || job.cache.isSaving(scatter));
    }

    /**
     * Returns whether {@code stage} gathers a dataset of branches of which some have not ended or
     * lack the checkpoints for their cache entries, or whether its reuse depends on their results.
     */
    public boolean isAwaitedBy(StageRun stage) {
        return job.reuse.isUndecided(stage.index)
                || (stage.plan.hasGather()
                        && !isGatherable(scatters.get(stage.plan.getGather().getScatterIndex())));
    }

    public boolean isGatherable(ScatterRun scatter) {
        return scatter.hasEnded() && !job.cache.isUploading(scatter);
    }
}
