package io.spotline.scheduler;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Decides which tasks must run. Three rules:
 *
 * <ol>
 *   <li>A partition is required until its first result, and while something demands it.
 *   <li>A required partition without a holder is restored if it is in a saved checkpoint, and is
 *       otherwise computed.
 *   <li>A task that must be computed demands its inputs until an attempt has fetched them.
 * </ol>
 *
 * <p>Demand over an all-to-all edge is one counter per stage, and changes spread through a queue,
 * so the cost is proportional to the change and independent of the lineage's depth.
 */
final class Lineage {
    private final Deque<Partition> changedPartitions = new ArrayDeque<>();

    /** Call after a change to the holders, attempts, result or checkpoint of {@code partition}. */
    void markChanged(Partition partition) {
        partition.stage.missingIndexes.set(partition.index, !partition.isAvailable());
        changedPartitions.add(partition);
    }

    void addDemand(Partition partition, int demandChange) {
        partition.demandCount += demandChange;
        changedPartitions.add(partition);
    }

    /** Replaces the demand of an unresolved stage by that of its tasks. */
    void activateStage(StageRun stage) {
        stage.partitions.forEach(this::markChanged);
        propagateChanges();
        for (StageRun input : stage.inputs) {
            addWideDemand(input, -1);
        }
    }

    void propagateChanges() {
        for (Partition partition; (partition = changedPartitions.poll()) != null; ) {
            updatePartition(partition);
        }
    }

    private void updatePartition(Partition partition) {
        StageRun stage = partition.stage;
        boolean isAbsent = partition.isRequired() && !partition.isAvailable();
        boolean mustRestore = isAbsent && partition.isRestorable() && !partition.isRestoring;
        boolean mustCompute = isAbsent && !partition.isRestorable();
        boolean isRunnable = mustCompute && partition.attempts.isEmpty();
        stage.restorableIndexes.set(partition.index, mustRestore);
        stage.runnableRanks.set(partition.rank, isRunnable);
        if (mustRestore) {
            stage.job.restorableStages.add(stage);
        } else if (isRunnable) {
            stage.job.runnableStages.add(stage);
        }
        boolean demandsInputs = mustCompute && !hasFetchedInputs(partition);
        if (demandsInputs != partition.demandsInputs) {
            partition.demandsInputs = demandsInputs;
            addInputDemand(partition, demandsInputs ? 1 : -1);
        }
    }

    private static boolean hasFetchedInputs(Partition partition) {
        for (Attempt attempt : partition.attempts) {
            if (attempt.hasFetchedInputs) {
                return true;
            }
        }
        return false;
    }

    private void addInputDemand(Partition task, int demandChange) {
        StageRun stage = task.stage;
        for (Partition input : stage.findNarrowInputs(task)) {
            addDemand(input, demandChange);
        }
        stage.demandingTaskCount += demandChange;
        if (stage.demandingTaskCount == Math.max(demandChange, 0)) {
            for (int inputIndex = 0; inputIndex < stage.inputs.size(); inputIndex++) {
                if (!stage.isNarrowInput(inputIndex)) {
                    addWideDemand(stage.inputs.get(inputIndex), demandChange);
                }
            }
        }
    }

    private void addWideDemand(StageRun stage, int demandChange) {
        stage.wideDemandCount += demandChange;
        if (stage.wideDemandCount == Math.max(demandChange, 0)) {
            stage.missingIndexes.stream()
                    .forEach(index -> changedPartitions.add(stage.partitions.get(index)));
        }
    }

    /**
     * Call after {@code changedStage} completes or its checkpoint is saved. A stage stops retaining
     * its inputs once it is complete and either durable or itself no longer retained.
     */
    static void updateRetention(StageRun changedStage) {
        Deque<StageRun> stages = new ArrayDeque<>(List.of(changedStage));
        for (StageRun stage; (stage = stages.poll()) != null; ) {
            boolean isDurable = stage.isSink() || stage.checkpointState == CheckpointState.SAVED;
            if (!stage.retainsInputs || !stage.isCompleted || (stage.isRetained() && !isDurable)) {
                continue;
            }
            stage.retainsInputs = false;
            for (StageRun input : stage.inputs) {
                if (--input.retentionCount == 0) {
                    input.copyCount = 0;
                    input.job.retainedStages.remove(input);
                    input.job.obsoleteStages.add(input);
                    stages.add(input);
                }
            }
        }
    }
}
