package io.spotline.scheduler.model;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * What is {@linkplain StageRun#isLoaded loaded} of one job's ended branches, and what waits to be.
 * A branch counts with the partitions of all its stages other than the gathered ones. Those have
 * the same limit, and count one by one.
 */
public final class LoadedBranches {
    /** Rebuilds start at once up to this multiple of the limit. */
    private static final int REBUILD_LIMIT_FACTOR = 2;

    /** Above this multiple of the limit, no branch waits for its checkpoint. */
    private static final int HARD_LIMIT_FACTOR = 4;

    private final SequencedMap<BranchRun, Integer> partitionCountsByBranch = new LinkedHashMap<>();
    private final SequencedSet<BranchRun> waitingBranches = new LinkedHashSet<>();
    private final SequencedSet<StageRun> gatheredStages = new LinkedHashSet<>();

    /** The hits whose restores have yet to start, in the order of the items. */
    private final Map<ScatterRun, SequencedSet<BranchRun>> waitingHitsByScatter = new HashMap<>();

    private long gatheredPartitionCount;
    private long maxPartitionCount = Integer.MAX_VALUE;
    private long partitionCount;

    public void setMaxPartitionCount(int maxPartitionCount) {
        this.maxPartitionCount = maxPartitionCount;
    }

    /** Call when {@code stage} has been loaded, and when its branch has ended. */
    void updateStage(StageRun stage) {
        BranchRun branch = stage.branch;
        if (branch == null || !hasEnded(branch) || !stage.isLoaded()) {
            return;
        }
        if (!stage.isGathered()) {
            addBranch(branch);
        } else if (gatheredStages.add(stage)) {
            gatheredPartitionCount += stage.partitions.size();
        }
    }

    /** Call when {@code stage} has been unloaded. */
    void removeStage(StageRun stage) {
        if (gatheredStages.remove(stage)) {
            gatheredPartitionCount -= stage.partitions.size();
        }
    }

    void addHit(BranchRun hit) {
        waitingHitsByScatter.computeIfAbsent(hit.scatter, _ -> new LinkedHashSet<>()).add(hit);
    }

    public boolean hasWaitingHit() {
        return !waitingHitsByScatter.isEmpty();
    }

    /** Returns the next hit of {@code scatter} whose restores are to start, if any. */
    public @Nullable BranchRun admitWaitingHit(ScatterRun scatter) {
        SequencedSet<BranchRun> hits = waitingHitsByScatter.get(scatter);
        if (hits == null) {
            return null;
        }
        if (hits.size() == 1) {
            waitingHitsByScatter.remove(scatter);
        }
        return hits.removeFirst();
    }

    /** Returns whether {@code stage} is a stand-in that no demand may load yet. */
    public boolean isWaitingStandIn(StageRun stage) {
        if (stage.isLoaded() || stage.branch == null) {
            return false;
        }
        SequencedSet<BranchRun> hits = waitingHitsByScatter.get(stage.branch.scatter);
        return hits != null && hits.contains(stage.branch);
    }

    /** Returns whether {@code task} reads a stand-in that no demand may load yet. */
    public boolean awaitsHit(Task task) {
        return hasWaitingHit()
                && task.stage.plan.hasGather()
                && task.stage.inputEdges.listProducers(task).stream()
                        .anyMatch(this::isWaitingStandIn);
    }

    public boolean exceedsGatheredLimit() {
        return gatheredPartitionCount > maxPartitionCount;
    }

    public int getGatheredStageCount() {
        return gatheredStages.size();
    }

    /** Returns the oldest gathered stage, and makes it the newest. There must be one. */
    public StageRun rotateGatheredStages() {
        gatheredStages.addLast(gatheredStages.getFirst());
        return gatheredStages.getLast();
    }

    private static boolean hasEnded(BranchRun branch) {
        return branch.state != BranchRun.State.RUNNING && branch.state != BranchRun.State.FAILING;
    }

    private void addBranch(BranchRun branch) {
        if (!partitionCountsByBranch.containsKey(branch)) {
            int count =
                    branch.stages.stream()
                            .filter(stage -> !stage.isGathered())
                            .mapToInt(stage -> stage.partitions.size())
                            .sum();
            partitionCountsByBranch.put(branch, count);
            partitionCount += count;
        }
    }

    /** Returns whether the tasks of {@code branch} may run now. If not, it starts to wait. */
    public boolean requestTasks(BranchRun branch) {
        if (!hasEnded(branch) || partitionCountsByBranch.containsKey(branch)) {
            return true;
        }
        if (!hasRoomForRebuild() || !waitingBranches.isEmpty()) {
            waitingBranches.add(branch);
            return false;
        }
        addBranch(branch);
        return true;
    }

    public boolean hasRoomForRebuild() {
        return partitionCount <= REBUILD_LIMIT_FACTOR * maxPartitionCount;
    }

    /** Returns the branch that has waited longest, if any. Its tasks may then run. */
    public @Nullable BranchRun admitWaitingBranch() {
        BranchRun branch = waitingBranches.isEmpty() ? null : waitingBranches.removeFirst();
        if (branch != null) {
            addBranch(branch);
        }
        return branch;
    }

    public boolean isWaiting(BranchRun branch) {
        return waitingBranches.contains(branch);
    }

    public boolean exceedsLimit() {
        return partitionCount > maxPartitionCount;
    }

    public boolean exceedsHardLimit() {
        return partitionCount > HARD_LIMIT_FACTOR * maxPartitionCount;
    }

    public int getBranchCount() {
        return partitionCountsByBranch.size();
    }

    /** Returns the oldest branch, and makes it the newest. There must be one. */
    public BranchRun rotateBranches() {
        var oldest = partitionCountsByBranch.firstEntry();
        partitionCountsByBranch.putLast(oldest.getKey(), oldest.getValue());
        return oldest.getKey();
    }

    /** Call once the stages of {@code branch} have been unloaded. */
    public void removeBranch(BranchRun branch) {
        Integer count = partitionCountsByBranch.remove(branch);
        partitionCount -= count == null ? 0 : count;
    }
}
