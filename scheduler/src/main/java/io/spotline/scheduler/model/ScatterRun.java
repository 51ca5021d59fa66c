package io.spotline.scheduler.model;

import io.spotline.plan.BranchPlans;
import io.spotline.protocol.message.Scatter;
import io.spotline.protocol.message.StageGraph;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;

/** Sums over the branches of one scatter. Only {@link JobBranches} changes the counts. */
public final class ScatterRun {
    /** Until a branch has completed, its input and its output are assumed to be stored together. */
    private static final double INITIAL_PEAK_FACTOR = 2;

    /** Counts for each branch, so that the size of one without sources can be estimated too. */
    private static final long BASE_SOURCE_BYTES = 1 << 20;

    public final List<StageRun> templateStages;
    public final List<StageRun> sharedStages;

    /** The stages that gather a dataset of the branches. */
    public final List<StageRun> gatherStages;

    public final BranchControls controls = new BranchControls();

    final int firstBranchIndex;
    final int branchCount;

    /** Has all pending branches, and others too. Those with the most input are first. */
    final Queue<Integer> pendingIndexes;

    /** The number of branches that the job computes: those that no cache entry withholds. */
    int computedCount;

    /** The number of branches whose cache entries await their checks. */
    int undecidedCount;

    int startedCount;
    int runningCount;
    int completedCount;

    /** The branches that are failing or have failed. */
    int excludedCount;

    /** The slots for the first stages of the running branches, until those are resolved. */
    long unresolvedSlotCount;

    long runningSourceBytes;
    long completedSourceBytes;
    long completedPeakBytes;
    long completedComputeMicros;

    /** When the first stage of a branch started, and when the latest one ended. */
    private long startMicros = Long.MAX_VALUE;

    private long endMicros;

    /** Of the branches that the job computes. */
    long totalSourceBytes;

    /** The stored size of the gathered datasets of the hits. */
    long cachedBytes;

    /** The stored size of the gathered datasets of the completed branches. */
    long gatheredBytes;

    ScatterRun(StageGraph graph, int scatterIndex, List<StageRun> stages) {
        Scatter plan = graph.getScatters(scatterIndex);
        templateStages =
                stages.subList(
                        plan.getFirstTemplateIndex(),
                        plan.getFirstTemplateIndex() + plan.getTemplateCount());
        sharedStages = plan.getSharedStageIndexesList().stream().map(stages::get).toList();
        gatherStages =
                stages.stream()
                        .filter(
                                stage ->
                                        stage.plan.hasGather()
                                                && stage.plan.getGather().getScatterIndex()
                                                        == scatterIndex)
                        .toList();
        firstBranchIndex = BranchPlans.findFirstBranchIndex(graph, scatterIndex);
        branchCount = plan.getBranchCount();
        long[] sourceBytes =
                graph
                        .getBranchesList()
                        .subList(firstBranchIndex, firstBranchIndex + branchCount)
                        .stream()
                        .mapToLong(BranchRun::estimateSourceBytes)
                        .toArray();
        pendingIndexes =
                new PriorityQueue<>(
                        Comparator.<Integer>comparingLong(
                                        index -> -sourceBytes[index - firstBranchIndex])
                                .thenComparingInt(index -> index));
    }

    public boolean hasPendingBranches() {
        return startedCount < computedCount;
    }

    public boolean hasEnded() {
        return !hasPendingBranches() && runningCount == 0 && undecidedCount == 0;
    }

    /**
     * Returns whether a branch can still start, if only because its cache entry turns out damaged.
     */
    public boolean hasUnstartedBranches() {
        return startedCount < branchCount;
    }

    IntStream streamBranchIndexes() {
        return IntStream.range(firstBranchIndex, firstBranchIndex + branchCount);
    }

    /** Returns whether at most one of the branches is not excluded. */
    public boolean hasOneBranchLeft() {
        return excludedCount + 1 >= branchCount;
    }

    /** Returns whether a branch can still run that does not wait for a control. */
    public boolean hasUnblockedBranch() {
        return hasPendingBranches() || undecidedCount > 0 || hasUnblockedRunningBranch();
    }

    public boolean hasUnblockedRunningBranch() {
        return runningCount > controls.countWaitingBranches();
    }

    /** Returns whether an incomplete gathering stage waits for no branch and no other stage. */
    boolean isBeingGathered() {
        return hasEnded()
                && gatherStages.stream()
                        .anyMatch(stage -> !stage.isCompleted() && hasPlanInputs(stage));
    }

    /** The first run or the rebuild of such an input can need a later scatter. */
    private static boolean hasPlanInputs(StageRun stage) {
        return stage.plan.getInputsList().stream()
                .map(input -> stage.job.stages.get(input.getStageIndex()))
                .allMatch(input -> input.isCompleted() && input.lineage.missingIndexes.isEmpty());
    }

    public int getRunningCount() {
        return runningCount;
    }

    public long getUnresolvedSlotCount() {
        return unresolvedSlotCount;
    }

    /** Returns the size of the gathered datasets that wait for their readers. */
    public long getWaitingBytes() {
        return gatherStages.stream().allMatch(StageRun::isCompleted)
                ? 0
                : gatheredBytes + cachedBytes;
    }

    /**
     * Returns the disk space for one copy of the running branches, and of {@code addedCount} more.
     */
    public double estimatePeakBytes(int addedCount) {
        double addedBytes =
                (double) addedCount
                        * (totalSourceBytes - completedSourceBytes - runningSourceBytes)
                        / Math.max(1, computedCount - startedCount);
        double peakFactor =
                completedCount == 0
                        ? INITIAL_PEAK_FACTOR
                        : completedPeakBytes
                                / weighBranches((double) completedSourceBytes, completedCount);
        return peakFactor
                * weighBranches(runningSourceBytes + addedBytes, runningCount + addedCount);
    }

    public int getBranchCount() {
        return branchCount;
    }

    public int getPendingCount() {
        return computedCount - startedCount;
    }

    public long getStartMicros() {
        return startMicros;
    }

    public long getEndMicros() {
        return endMicros;
    }

    public long getCompletedComputeMicros() {
        return completedComputeMicros;
    }

    public double weighCompletedBranches() {
        return weighBranches((double) completedSourceBytes, completedCount);
    }

    public double weighRunningBranches() {
        return weighBranches((double) runningSourceBytes, runningCount);
    }

    public double weighPendingBranches() {
        // The rest includes the failed branches.
        int restCount = computedCount - completedCount - runningCount;
        return weighBranches(
                        (double) (totalSourceBytes - completedSourceBytes - runningSourceBytes),
                        restCount)
                * getPendingCount()
                / Math.max(1, restCount);
    }

    /** Call when a stage of a branch has started or ended. */
    public void recordStageTime(long timeMicros) {
        startMicros = Math.min(startMicros, timeMicros);
        endMicros = Math.max(endMicros, timeMicros);
    }

    /** Returns a size to which the work of branches is assumed to be proportional. */
    public static double weighBranches(double sourceBytes, int branchCount) {
        return sourceBytes + (double) BASE_SOURCE_BYTES * branchCount;
    }

    /** Returns the size of the gathered datasets of all branches, of which {@code stage} is one. */
    public double estimateGatheredBytes(StageRun stage) {
        return (gatheredBytes + stage.results.estimateStoredBytes())
                * computedCount
                / (completedCount + 1);
    }
}
