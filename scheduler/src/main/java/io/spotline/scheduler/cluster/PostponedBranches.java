package io.spotline.scheduler.cluster;

import io.spotline.scheduler.model.BranchRun;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.StageRun;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Adopts the files of completed branches in batches, between a new leader's first scheduling
 * passes. A night has 650,000 of them, and no running branch reads one.
 */
final class PostponedBranches {
    private record Entry(JobRun job, BranchRun branch) {}

    private final Queue<Entry> entries = new ArrayDeque<>();
    private final SchedulerComponents components;
    private final int batchPartitionCount;

    PostponedBranches(SchedulerComponents components, int batchPartitionCount) {
        this.components = components;
        this.batchPartitionCount = batchPartitionCount;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /**
     * Postpones the completed branches of {@code job}, except those that have a running rebuild.
     */
    void addJob(JobRun job) {
        for (BranchRun branch : job.branches.getEndedBranches()) {
            if (branch.getState() == BranchRun.State.COMPLETED
                    && branch.getStages().stream().allMatch(stage -> stage.attempts.isEmpty())) {
                branch.isPostponed = true;
                entries.add(new Entry(job, branch));
            }
        }
    }

    void adoptBatch() {
        for (int partitionCount = 0;
                partitionCount <= batchPartitionCount && !entries.isEmpty(); ) {
            Entry entry = entries.remove();
            entry.branch.getStages().forEach(components.inventories::adoptCopies);
            entry.branch.isPostponed = false;
            if (components.jobsById.containsKey(entry.job.id)) {
                components.lineage.reviewBranch(entry.branch);
                for (StageRun stage : entry.branch.getStages()) {
                    components.planner.addStage(stage);
                    partitionCount += 1 + stage.getLoadedPartitions().size();
                }
            }
        }
    }
}
