package io.spotline.scheduler.disk;

import io.spotline.scheduler.lineage.Lineage;
import io.spotline.scheduler.lineage.LocationPublisher;
import io.spotline.scheduler.model.BranchRun;
import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobListener;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.LoadedBranches;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.ScatterRun;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.transfer.CheckpointTransfers;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Bounds the partitions that the leader and the workers keep for a job's ended and cached branches.
 * The oldest branches lose their files and are unloaded, and so do the gathered stages that are
 * saved and have been read. Rebuilds and hits are loaded only as fast as they are served. See
 * journal/leader-memory.md.
 */
public final class BranchUnloader implements JobListener {
    /** Bounds the time of one call. */
    private static final int MAX_VISITED_BRANCH_COUNT = 512;

    /** Hits are loaded until this many restores wait, which is several times those that can run. */
    private static final int MIN_WAITING_RESTORE_COUNT = 4096;

    private final Fleet fleet;
    private final Lineage lineage;
    private final LocationPublisher locations;
    private final CheckpointTransfers checkpoints;
    private final DiskReclaimer reclaimer;
    private final int maxLoadedPartitionCount;

    public BranchUnloader(
            Fleet fleet,
            Lineage lineage,
            LocationPublisher locations,
            CheckpointTransfers checkpoints,
            DiskReclaimer reclaimer,
            int maxLoadedPartitionCount) {
        this.fleet = fleet;
        this.lineage = lineage;
        this.locations = locations;
        this.checkpoints = checkpoints;
        this.reclaimer = reclaimer;
        this.maxLoadedPartitionCount = maxLoadedPartitionCount;
    }

    @Override
    public void addJob(JobRun job) {
        job.branches.loaded.setMaxPartitionCount(maxLoadedPartitionCount);
    }

    /** Call after the leases of a pass. Beyond the limit, an idle fleet gets one more branch. */
    public void admitRebuilds(JobRun job) {
        LoadedBranches loaded = job.branches.loaded;
        boolean needsWork = fleet.hasIdleSlot() || job.load == 0;
        for (BranchRun branch;
                (needsWork || loaded.hasRoomForRebuild())
                        && (branch = loaded.admitWaitingBranch()) != null;
                needsWork = false) {
            lineage.reviewBranch(branch);
        }
    }

    /**
     * Loads the next hits if few restores wait, and lets the tasks that read them demand their
     * inputs. Hits wait for earlier scatters, because the disks may hold only one scatter's files.
     */
    public void admitHits(JobRun job) {
        if (!job.branches.loaded.hasWaitingHit()) {
            return;
        }
        for (ScatterRun scatter : job.branches.getScatters()) {
            if (countWaitingRestores(job) >= MIN_WAITING_RESTORE_COUNT) {
                return;
            }
            admitHits(job.branches.loaded, scatter);
            if (job.branches.willFreeDisks(scatter)) {
                return;
            }
        }
    }

    private void admitHits(LoadedBranches loaded, ScatterRun scatter) {
        int loadedCount = 0;
        boolean hasAdmittedHit = false;
        for (BranchRun hit;
                loadedCount < MIN_WAITING_RESTORE_COUNT
                        && (hit = loaded.admitWaitingHit(scatter)) != null;
                hasAdmittedHit = true) {
            for (StageRun standIn : hit.getStages()) {
                loadedCount +=
                        standIn.isLoaded() || standIn.isSink() ? 0 : standIn.partitions.size();
            }
            lineage.reviewBranch(hit);
        }
        if (hasAdmittedHit) {
            scatter.gatherStages.forEach(stage -> stage.partitions.forEach(lineage::markChanged));
            lineage.propagateChanges();
        }
    }

    private static int countWaitingRestores(JobRun job) {
        return job.restorableStages.stream()
                .filter(stage -> !stage.isYieldingDisks())
                .limit(MIN_WAITING_RESTORE_COUNT)
                .mapToInt(stage -> stage.lineage.restorableIndexes.cardinality())
                .sum();
    }

    public void unloadBranches(JobRun job) {
        if (!job.isEnding) {
            unloadOldestBranches(job);
        }
        if (!job.isEnding && job.branches.loaded.exceedsGatheredLimit()) {
            unloadGatheredStages(job);
        }
    }

    private void unloadGatheredStages(JobRun job) {
        LoadedBranches loaded = job.branches.loaded;
        Set<StageRun> readStages =
                job.runningStages.stream()
                        .filter(stage -> stage.plan.hasGather())
                        .flatMap(stage -> stage.attempts.stream())
                        .flatMap(
                                attempt ->
                                        attempt
                                                .task
                                                .stage
                                                .inputEdges
                                                .listProducers(attempt.task)
                                                .stream())
                        .collect(Collectors.toSet());
        for (int remainingCount =
                        Math.min(MAX_VISITED_BRANCH_COUNT, loaded.getGatheredStageCount());
                remainingCount > 0 && loaded.exceedsGatheredLimit();
                remainingCount--) {
            StageRun stage = loaded.rotateGatheredStages();
            if (!stage.lineage.hasWideDemand()
                    && (stage.checkpoint.state == CheckpointState.SAVED || !stage.isRetained())
                    && stage.isCompleted()
                    && !isActive(stage)
                    && !readStages.contains(stage)
                    && stage.consumers.stream()
                            .noneMatch(consumer -> consumer.branch != null && isActive(consumer))
                    && stage.partitions.stream()
                            .allMatch(partition -> partition.demandCount == 0)) {
                unloadStage(stage);
            }
        }
    }

    private void unloadOldestBranches(JobRun job) {
        LoadedBranches loaded = job.branches.loaded;
        for (int remainingCount = Math.min(MAX_VISITED_BRANCH_COUNT, loaded.getBranchCount());
                remainingCount > 0 && loaded.exceedsLimit();
                remainingCount--) {
            lineage.propagateChanges();
            BranchRun branch = loaded.rotateBranches();
            if (!loaded.isWaiting(branch)
                    && branch.getStages().stream().noneMatch(BranchUnloader::isActive)
                    && (saveGatheredStages(job, branch) || loaded.exceedsHardLimit())
                    && unloadStages(branch)) {
                loaded.removeBranch(branch);
            }
        }
    }

    private static boolean isActive(StageRun stage) {
        return (stage.branch != null && stage.branch.isPostponed)
                || stage.hasPendingWork()
                || !stage.attempts.isEmpty()
                || !stage.lineage.runnableRanks.isEmpty();
    }

    /**
     * Without the files of its branch, each loss of a gathered partition repeats the whole branch.
     * So a job that has had a rebuild saves the gathered stages first, whatever its policy.
     *
     * @return false while their checkpoints are awaited
     */
    private boolean saveGatheredStages(JobRun job, BranchRun branch) {
        List<StageRun> gatheredStages =
                branch.getStages().stream()
                        .filter(
                                stage ->
                                        stage.isGathered()
                                                && stage.isRetained()
                                                && stage.isResolved())
                        .toList();
        if (job.counters.getRebuiltPartitionCount() > 0) {
            gatheredStages.stream()
                    .filter(stage -> stage.checkpoint.state == CheckpointState.NONE)
                    .forEach(checkpoints::startCheckpoint);
        }
        return gatheredStages.stream().noneMatch(BranchUnloader::isBeingSaved);
    }

    private static boolean isBeingSaved(StageRun stage) {
        return switch (stage.checkpoint.state) {
            case PENDING, PROPOSED -> true;
            case SAVED -> !stage.getLoadedPartitions().stream().allMatch(Partition::isCheckpointed);
            case NONE, RELEASED -> false;
        };
    }

    /**
     * Returns whether only gathered stages are left, and the incomplete ones of a failed branch.
     */
    private boolean unloadStages(BranchRun branch) {
        boolean isUnloaded = true;
        for (StageRun stage : branch.getStages()) {
            if (stage.isLoaded() && stage.isCompleted() && !stage.isGathered()) {
                isUnloaded &= unloadStage(stage);
            }
        }
        return isUnloaded;
    }

    private boolean unloadStage(StageRun stage) {
        if (isBeingSaved(stage) || stage.lineage.hasWideDemand() || !reclaimer.deleteFiles(stage)) {
            return false;
        }
        if (stage.checkpoint.state == CheckpointState.NONE) {
            // That deletes its store copies, and their list in the replicated state.
            checkpoints.releaseCheckpoint(stage);
        }
        lineage.propagateChanges();
        // The dispatcher and the subscriptions refer to tasks and partitions.
        if (stage.job.runnableStages.contains(stage)
                || !locations.releaseStage(stage)
                || !stage.partitions.stream().allMatch(Partition::isIdle)) {
            return false;
        }
        stage.loader.unloadStage();
        return true;
    }
}
