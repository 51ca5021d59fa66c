package io.spotline.scheduler;

import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/** Deletes partitions that nothing can need, and evicts others when a disk passes its budget. */
final class DiskReclaimer {
    private static final double EVICTION_START_SHARE = 0.7;
    private static final double EVICTION_END_SHARE = 0.6;

    private static final double LAST_COPY_EVICTION_SHARE = 0.65;

/** Copies of the frontier are given up only when task output is about to fail. */
    private static final double FRONTIER_EVICTION_SHARE = 0.85;

    private static final double RESCAN_SHARE = 0.02;

private final Fleet fleet;
    private final PartitionCatalog catalog;
    private final CheckpointTransfers checkpoints;
    private final CopyPlacement placement;

    DiskReclaimer(
            Fleet fleet,
            PartitionCatalog catalog,
            CheckpointTransfers checkpoints,
            CopyPlacement placement) {
        this.fleet = fleet;
        this.catalog = catalog;
        this.checkpoints = checkpoints;
        this.placement = placement;
    }

    void deleteObsoleteStages(JobRun job) {
        for (Iterator<StageRun> stages = job.obsoleteStages.iterator(); stages.hasNext(); ) {
            StageRun stage = stages.next();
            checkpoints.releaseCheckpoint(stage);
            // The repair of a corrupt checkpoint can bring an obsolete stage back for a while.
            if (!stage.hasActiveReader()) {
                stage.partitions.forEach(
                        partition ->
                                partition.holders.forEach(
                                        holder -> catalog.deleteCopy(partition, holder)));
                placement.removeStage(stage);
                stages.remove();
            }
        }
    }

    /** Evicts surplus copies before last ones, and within each class the oldest stage first. */
    void evictPartitions(boolean rescansAll) {
        for (WorkerState worker : fleet.getWorkers()) {
            // A disk with nothing to evict is scanned again rarely, unless its content changes.
if (worker.getDiskShare() > EVICTION_START_SHARE && (rescansAll || Math.abs(worker.getDiskShare() - worker.scannedDiskShare) > RESCAN_SHARE)) {
                evictPartitions(
                        worker,
                        EVICTION_END_SHARE,
                        partition ->
                                isBacking(partition)
                                        && (partition.holders.size() > 1
                                                || partition.isRestorable()));
                evictPartitions(worker, LAST_COPY_EVICTION_SHARE, DiskReclaimer::isBacking);
                evictPartitions(
                        worker,
                        FRONTIER_EVICTION_SHARE,
                        partition -> partition.countSafeHolders() > 1); worker.scannedDiskShare = worker.getDiskShare();
            }
        }
    }

    private static boolean isBacking(Partition partition) {
        StageRun stage = partition.stage;
        return !stage.isFrontier() && partition.demandCount == 0 && !stage.hasActiveReader();
    }

    private void evictPartitions(
            WorkerState worker, double targetShare, Predicate<Partition> isEvictable) {
        if (worker.getDiskShare() <= targetShare) {
            return;
        }
        List<Partition> candidates =
                worker.partitions.stream()
                        .filter(isEvictable)
                        .sorted(Comparator.comparingInt(partition -> partition.stage.index))
                        .toList();
        for (Partition partition : candidates) {
            if (worker.getDiskShare() <= targetShare) {
                return;
            }
            partition.stage.isEvicted = true;
            partition.stage.copyCount =
                    Math.min(partition.stage.copyCount, partition.stage.isFrontier() ? 1 : 0);
            catalog.deleteCopy(partition, worker);
        }
    }
}
