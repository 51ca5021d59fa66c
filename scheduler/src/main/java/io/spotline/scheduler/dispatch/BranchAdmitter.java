package io.spotline.scheduler.dispatch;

import io.spotline.scheduler.lineage.Lineage;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.ScatterRun;
import io.spotline.scheduler.model.StageRun;
import java.util.Iterator;

/**
 * Starts as many branches as keep the slots busy and fit the disks. No result depends on that, so
 * it is not replicated: a new leader starts the branches that have records.
 */
public final class BranchAdmitter {
    /** Covers the tasks that fetch ahead, and the time until a new branch has tasks. */
    private static final int TASKS_PER_SLOT = 2;

    /**
     * A branch with tasks of a few milliseconds spends most of its time waiting for its records.
     */
    private static final int MAX_BRANCHES_PER_SLOT = 16;

    /** Copies stop at this fraction of a disk. */
    private static final double USABLE_DISK_FRACTION = 0.8;

    /** Evictions keep a disk below this fraction, unless its data is in use. */
    private static final double FULL_DISK_FRACTION = 0.85;

    private final Fleet fleet;
    private final Lineage lineage;

    public BranchAdmitter(Fleet fleet, Lineage lineage) {
        this.fleet = fleet;
        this.lineage = lineage;
    }

    /** Starts the branches of one scatter before those of the next. */
    public void admitBranches(JobRun job) {
        boolean followsRunningScatter = false;
        boolean followsDiskUser = false;
        for (ScatterRun scatter : job.branches.getScatters()) {

            if (scatter.hasPendingBranches()) {
                boolean hasSharedInputs =
                        scatter.sharedStages.stream().allMatch(StageRun::isCompleted);
                // The shared inputs may then depend on the earlier scatter.
                // A branch that does not fit starts only if no earlier scatter will free the disks.
                if ((hasSharedInputs || !followsRunningScatter)
                        && (!followsDiskUser || fitsDisks(job, scatter))) {
                    startBranches(job, scatter, hasSharedInputs ? MAX_BRANCHES_PER_SLOT : 1);
                }
                if (scatter.hasPendingBranches()) {
                    return;
                }
            }
            // The template stages have kept the shared stages for the branches that had not
            // started.
            if (!scatter.hasUnstartedBranches()
                    && !scatter.templateStages.isEmpty()
                    && !scatter.templateStages.getFirst().lineage.isAbandoned) {
                scatter.templateStages.forEach(lineage::abandonStage);
            }
            followsRunningScatter |= !scatter.hasEnded();
            followsDiskUser |= job.branches.willFreeDisks(scatter);
        }
    }

    private void startBranches(JobRun job, ScatterRun scatter, int maxBranchesPerSlot) {
        lineage.propagateChanges();
        long freeSlotCount = countFreeSlots(job);
        while (scatter.hasPendingBranches()
                && (!scatter.hasUnblockedRunningBranch()
                        || (scatter.getUnresolvedSlotCount() < freeSlotCount
                                && scatter.getRunningCount()
                                        < maxBranchesPerSlot * fleet.getSlotCount()
                                && fitsDisks(job, scatter)))) {
            job.branches.startNextBranch(scatter);
        }
    }

    private long countFreeSlots(JobRun job) {
        long slotCount = (long) TASKS_PER_SLOT * fleet.getSlotCount() - job.load;
        for (Iterator<StageRun> stages = job.runnableStages.iterator();
                slotCount > 0 && stages.hasNext(); ) {
            StageRun stage = stages.next();
            slotCount -=
                    (long) stage.demand.coreCount() * stage.lineage.runnableRanks.cardinality();
        }
        return slotCount;
    }

    private boolean fitsDisks(JobRun job, ScatterRun nextScatter) {
        int copyCount = job.policy.makesCopies() ? 2 : 1;
        double byteCount = 0;
        // The hits of later scatters are restored later.
        boolean isLater = false;
        for (ScatterRun scatter : job.branches.getScatters()) {
            byteCount +=
                    (isLater ? 0 : scatter.getWaitingBytes())
                            + copyCount * scatter.estimatePeakBytes(scatter == nextScatter ? 1 : 0);
            isLater |= scatter == nextScatter;
        }
        double budgetBytes = fleet.sumDiskBudgetBytes();
        return byteCount <= USABLE_DISK_FRACTION * budgetBytes
                && fleet.getWorkers().stream()
                                .mapToDouble(worker -> (double) worker.getUsedBytes())
                                .sum()
                        <= FULL_DISK_FRACTION * budgetBytes;
    }
}
