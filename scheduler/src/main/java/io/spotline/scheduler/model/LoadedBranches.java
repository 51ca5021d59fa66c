package io.spotline.scheduler.model;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The ended branches of one job that have {@linkplain StageRun#isLoaded loaded} stages other than
 * the gathered ones, and those that wait to be loaded for a rebuild. A branch counts with the
 * partitions of all those stages.
 */
public final class LoadedBranches {
    /** Rebuilds start at once up to this multiple of the limit. */
    private static final int REBUILD_LIMIT_FACTOR = 2;

    /** Above this multiple of the limit, no branch waits for its checkpoint. */
    private static final int HARD_LIMIT_FACTOR = 4;

    private final SequencedMap<BranchRun, Integer> partitionCountsByBranch = new LinkedHashMap<>();
    private final SequencedSet<BranchRun> waitingBranches = new LinkedHashSet<>();
    private long maxPartitionCount = Integer.MAX_VALUE;
    private long partitionCount;

    public void setMaxPartitionCount(int maxPartitionCount) {
        this.maxPartitionCount = maxPartitionCount;
    }

    /** Call when {@code stage} has been loaded, and when its branch has ended. */
    void updateStage(StageRun stage) {
        BranchRun branch = stage.branch;
        if (branch != null && hasEnded(branch) && stage.isLoaded() && !stage.isGathered()) {
            addBranch(branch);
        }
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
