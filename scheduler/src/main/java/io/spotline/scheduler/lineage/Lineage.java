package io.spotline.scheduler.lineage;

import io.spotline.plan.SourceSplits;
import io.spotline.scheduler.model.BranchRun;
import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which tasks must run. Three rules:
 *
 * <ol>
 *   <li>A partition is required until its first result, and while something demands it.
 *   <li>A required partition without a holder is restored if it is in a saved checkpoint or has a
 *       store copy, and is otherwise computed, unless it is irreplaceable.
 *   <li>A task that must be computed demands its inputs until an attempt has fetched them.
 * </ol>
 *
 * <p>The first run of a sequential split also waits for the scan of the split before it. A {@link
 * Task#isControl control} runs although its partition is not required.
 *
 * <p>Demand over an all-to-all edge is one counter per stage, and changes spread through a queue,
 * so the cost is proportional to the change and independent of the lineage's depth.
 */
public final class Lineage {
    private final Deque<Partition> changedPartitions = new ArrayDeque<>();
    private final SequencedSet<Task> changedDivisions = new LinkedHashSet<>();
    private final SequencedSet<Partition> lostFilesWithStoreCopy = new LinkedHashSet<>();
    private final SequencedSet<Partition> unsavedResults = new LinkedHashSet<>();

    private boolean isTakingOver;

    /**
     * Postpones all decisions on the stages of branches. Until the workers have registered, every
     * file seems lost, and the demand for it would load its whole branch.
     */
    public void startTakeover() {
        isTakingOver = true;
    }

    public void finishTakeover(Collection<JobRun> jobs) {
        isTakingOver = false;
        for (JobRun job : jobs) {
            job.branches.getStartedBranches().stream()
                    .filter(branch -> !branch.isPostponed)
                    .forEach(this::reviewBranch);
            job.cache.hits.listIntactHits().forEach(this::reviewBranch);
        }
    }

    /** Makes the decisions on the partitions of {@code branch} that have been postponed. */
    public void reviewBranch(BranchRun branch) {
        for (StageRun stage : branch.getStages()) {
            if (stage.isLoaded()
                    || (!stage.isExcluded()
                            && (!stage.isCompleted()
                                    || (stage.lineage.hasWideDemand()
                                            && !stage.job.branches.loaded.isWaitingStandIn(
                                                    stage))))) {
                stage.partitions.forEach(this::markChanged);
            }
        }
        propagateChanges();
    }

    /** Call after a change to the holders, attempts, result or checkpoint of {@code partition}. */
    public void markChanged(Partition partition) {
        if (partition.isCurrent()) {
            partition.stage.lineage.missingIndexes.set(partition.index, !partition.isAvailable());
            changedPartitions.add(partition);
        }
    }

    public void addDemand(Partition partition, int demandChange) {
        partition.addDemand(demandChange, changedPartitions);
    }

    /** Replaces the demand of an unresolved stage by that of its tasks. */
    public void activateStage(StageRun stage) {
        for (int index = 0; index < stage.plan.getSource().getTasksCount(); index++) {
            stage.lineage.scanWaitingIndexes.set(
                    index,
                    stage.isResolved()
                            && SourceSplits.continuesScan(stage.plan.getSource(), index));
        }
        // The completion of a stand-in follows at once, and that of a replayed stage probably does.
        if (stage.branch == null || !(isTakingOver || stage.branch.isCached())) {
            stage.partitions.forEach(this::markChanged);
        }
        propagateChanges();
        stage.inputEdges.endUnresolvedDemand(changedPartitions);
    }

    /** Ends the demand of {@code stage}, and releases its inputs. Call at most once per stage. */
    public void abandonStage(StageRun stage) {
        stage.lineage.isAbandoned = true;
        if (!stage.isCompleted()) {
            if (!stage.isResolved()) {
                stage.inputEdges.endUnresolvedDemand(changedPartitions);
            }
            endFirstReads(stage);
        }
        updateRetention(stage);
    }

    /** Has {@code gatherStage} read {@code producer} instead of its stand-in. */
    public void replaceInput(StageRun gatherStage, StageRun standIn, StageRun producer) {
        gatherStage.replaceInput(standIn, producer, changedPartitions);
    }

    /** Call once no first run of a task of {@code stage} reads its inputs any more. */
    public static void endFirstReads(StageRun stage) {
        for (StageRun input : stage.inputs) {
            input.progress.completedConsumerCount += stage.keepsInputs() ? 0 : 1;
            if (!input.isFrontier()) {
                stage.job.frontierStages.remove(input);
                stage.job.consumedStages.add(input);
            }
        }
    }

    public void propagateChanges() {
        for (Partition partition; (partition = changedPartitions.poll()) != null; ) {
            if (partition.isCurrent() && !isPostponed(partition.stage.branch)) {
                updatePartition(partition);
            }
        }
    }

    private boolean isPostponed(@Nullable BranchRun branch) {
        return branch != null && (isTakingOver || branch.isPostponed);
    }

    private void updatePartition(Partition partition) {
        StageRun stage = partition.stage;
        Task task = partition.task;
        boolean isAbsent = partition.isRequired() && !partition.isAvailable();
        boolean mustRestore = isAbsent && partition.isRestorable() && !partition.isRestoring;
        boolean mustCompute =
                (partition.mustBeComputed() || (task.isControl && !stage.isExcluded()))
                        && (stage.branch == null
                                ? !stage.job.branches.loaded.awaitsHit(task)
                                : stage.job.branches.loaded.requestTasks(stage.branch));
        if (stage.plan.getIsNondeterministic()
                && partition.isAvailable()
                && !partition.isIrreplaceable()) {
            unsavedResults.add(partition);
        } else if (stage.plan.getIsNondeterministic()) {
            unsavedResults.remove(partition);
        }
        if (!mustCompute || task.division != null) {
            markScanned(task);
        }
        boolean isRunnable =
                mustCompute
                        && task.attempts.isEmpty()
                        && task.division == null
                        && !task.awaitsScan();
        stage.lineage.restorableIndexes.set(
                partition.index, mustRestore && partition.isCheckpointed());
        stage.lineage.runnableRanks.set(task.rank, isRunnable);
        if (mustRestore && !partition.isCheckpointed()) {
            requestStoreCopy(partition);
        } else if (mustRestore) {
            stage.job.restorableStages.add(stage);
        } else if (isRunnable) {
            stage.job.runnableStages.add(stage);
        }
        if (task.division == null) {
            updateDemand(task, mustCompute && !task.hasFetchedInputs());
        } else {
            changedDivisions.add(task);
        }
    }

    /**
     * Call when the access point after the splits of {@code task} is saved. It outlives the worker,
     * and a task that misses it scans the earlier ranges itself.
     */
    public void markScanned(Task task) {
        StageRun stage = task.stage;
        if (stage.lineage.scanWaitingIndexes.get(task.index + 1)) {
            stage.lineage.scanWaitingIndexes.clear(task.index + 1);
            markChanged(stage.partitions.get(task.index + 1));
        }
    }

    /** Returns the results whose stages cannot complete until they are uploaded. */
    public SequencedSet<Partition> getUnsavedResults() {
        return unsavedResults;
    }

    /** Call for a lost partition or piece that has a store copy. */
    public void requestStoreCopy(Partition file) {
        lostFilesWithStoreCopy.add(file);
    }

    /** Returns the requests of {@link #requestStoreCopy}. The caller removes those it serves. */
    public SequencedSet<Partition> getLostFilesWithStoreCopy() {
        return lostFilesWithStoreCopy;
    }

    /** The caller of {@link #takeChangedDivision} decides this for a divided task. */
    public void updateDemand(Task task, boolean demandsInputs) {
        task.stage.inputEdges.updateDemand(task, demandsInputs, changedPartitions);
    }

    /** Removes and returns a divided task whose partition or attempts have changed, if any. */
    public @Nullable Task takeChangedDivision() {
        return changedDivisions.isEmpty() ? null : changedDivisions.removeFirst();
    }

    /**
     * Call after {@code changedStage} completes or its checkpoint is saved. A stage stops retaining
     * its inputs once it is complete and either durable or itself no longer retained.
     */
    public static void updateRetention(StageRun changedStage) {
        Deque<StageRun> stages = new ArrayDeque<>(List.of(changedStage));
        for (StageRun stage; (stage = stages.poll()) != null; ) {
            boolean isDurable = stage.isSink() || stage.checkpoint.state == CheckpointState.SAVED;
            boolean needsInputs =
                    !stage.isCompleted()
                            || stage.keepsInputs()
                            || (stage.isRetained() && !isDurable);
            if (!stage.lineage.retainsInputs || (needsInputs && !stage.lineage.isAbandoned)) {
                continue;
            }
            stage.lineage.retainsInputs = false;
            for (StageRun input : stage.inputs) {
                input.lineage.releasedConsumerCount++;
                if (!input.isRetained()) {
                    input.copies.stopCopying();
                    input.job.retainedStages.remove(input);
                    input.job.obsoleteStages.add(input);
                    stages.add(input);
                }
            }
        }
    }
}
