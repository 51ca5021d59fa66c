package io.spotline.scheduler.disk;

import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.grid.ShardCatalog;
import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.Piece;
import io.spotline.scheduler.model.StageGrid;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.progress.PartitionCatalog;
import io.spotline.scheduler.transfer.CheckpointTransfers;
import io.spotline.scheduler.transfer.CopyPlacement;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Deletes partitions that nothing can need, and evicts others when a disk passes its budget. */
public final class DiskReclaimer {
    /**
     * Partitions that are evicted when a disk passes {@code startFraction}, down to {@code
     * endFraction}. Both are above the fraction up to which {@link CopyPlacement} accepts them, so
     * an evicted copy moves to an emptier disk or is not made again.
     */
    private record EvictionClass(
            double startFraction, double endFraction, Predicate<Partition> includes) {}

    /** Cheapest to lose first. */
    private static final List<EvictionClass> EVICTION_CLASSES =
            List.of(
                    new EvictionClass(
                            0.7,
                            0.65,
                            partition ->
                                    isBacking(partition)
                                            && (partition.holders.size() > 1
                                                    || partition.isRestorable())),
                    new EvictionClass(0.82, 0.78, DiskReclaimer::isBacking),
                    new EvictionClass(0.9, 0.85, partition -> partition.countSafeHolders() > 1),
                    // The survivors of later levels must leave room for the level that is rebuilt.
                    new EvictionClass(
                            0.9,
                            0.85,
                            file -> !(file instanceof Piece) && file.stage.isBehindDeepRebuild()),
                    new EvictionClass(
                            1,
                            0.9,
                            file -> !(file instanceof Piece) && file.stage.isBehindRebuild()));

    /** The disk of a failing worker is evicted down to this fraction of its budget. */
    private static final double FAILING_WORKER_FRACTION = 0.3;

    /** Above this fraction of one disk, the shards that nothing can read are evicted. */
    private static final double MAX_UNUSED_SHARD_FRACTION = 0.5;

    /** Above this fraction of one disk, its shards of older stages are evicted. */
    private static final double MAX_BACKING_SHARD_FRACTION = 0.7;

    /** The same for stages in use. At 0.8 the worker would refuse further shards for its cells. */
    private static final double MAX_USED_SHARD_FRACTION = 0.78;

    /**
     * While workers retire, unprotected data is evicted above this fraction, to make room for
     * theirs.
     */
    private static final double MAX_SHRINKING_FRACTION = 0.4;

    /** A stage with more work per stored byte, 100 s per GB, is worth its writeback. */
    private static final double MAX_DISPOSABLE_MICROS_PER_BYTE = 0.1;

    private static final double RESCAN_FRACTION = 0.01;

    /** One checkpoint can make millions of copies obsolete, and no task is leased during a pass. */
    static final int MAX_DELETIONS_PER_INTERVAL = 25_000;

    static final long DELETION_INTERVAL_MICROS = 200_000;

    /** What every worker keeps free while a stage has tasks to run; see {@link #reserveSpace}. */
    private final Map<StageRun, Long> reservedBytesByStage = new LinkedHashMap<>();

    private final Fleet fleet;
    private final PartitionCatalog catalog;
    private final CheckpointTransfers checkpoints;
    private final CopyPlacement placement;
    private final ShardCatalog shards;
    private final Outbox outbox;
    private long intervalEndMicros;
    private int deletionCount;

    public DiskReclaimer(
            Fleet fleet,
            PartitionCatalog catalog,
            CheckpointTransfers checkpoints,
            CopyPlacement placement,
            ShardCatalog shards,
            Outbox outbox) {
        this.shards = shards;
        this.fleet = fleet;
        this.catalog = catalog;
        this.checkpoints = checkpoints;
        this.placement = placement;
        this.outbox = outbox;
    }

    public void deleteObsoleteStages(JobRun job) {
        job.consumedStages.removeIf(
                stage -> !isDisposable(stage) || (!stage.hasActiveReader() && deleteCopies(stage)));
        for (Iterator<StageRun> stages = job.obsoleteStages.iterator(); stages.hasNext(); ) {
            StageRun stage = stages.next();
            if (job.cache.needsCheckpoint(stage)) {
                continue;
            }
            checkpoints.releaseCheckpoint(stage);
            // The repair of a corrupt checkpoint can bring an obsolete stage back for a while.
            if (!stage.hasActiveReader() && deleteFiles(stage)) {
                stages.remove();
            }
        }
    }

    /** Deletes the shards and, within the rate limit, the copies. Returns whether none remains. */
    boolean deleteFiles(StageRun stage) {
        shards.deleteGrid(stage);
        boolean isDeleted = deleteCopies(stage);
        if (isDeleted) {
            placement.removeStage(stage);
        }
        return isDeleted;
    }

    /**
     * Returns whether to delete a consumed stage although a rebuild could read it. Its pages then
     * usually leave the page cache before the kernel writes them; see journal/disk-writeback.md.
     * After a job's first rebuild, nothing is disposable, so a second loss does not repeat the job.
     */
    private static boolean isDisposable(StageRun stage) {
        return stage.job.policy == PolicyKind.NONE
                && stage.job.counters.getRebuiltPartitionCount() == 0
                && !stage.job.submission.getDefinition().getVerifyDeterminism()
                && stage.branch == null
                && !stage.plan.getIsNondeterministic()
                // CommandRepeater reads a command's input again.
                && stage.consumers.stream().noneMatch(StageRun::hasCommand)
                && stage.results.computeMicros
                        <= MAX_DISPOSABLE_MICROS_PER_BYTE * stage.results.storedBytes;
    }

    /** Deletes as many copies as the rate limit allows, and returns whether none remains. */
    private boolean deleteCopies(StageRun stage) {
        if (outbox.getNowMicros() >= intervalEndMicros) {
            intervalEndMicros = outbox.getNowMicros() + DELETION_INTERVAL_MICROS;
            deletionCount = 0;
        }
        for (Partition partition : stage.getLoadedPartitions()) {
            if (deletionCount >= MAX_DELETIONS_PER_INTERVAL) {
                return false;
            }
            deletionCount += partition.holders.size();
            partition.holders.forEach(holder -> catalog.deleteCopy(partition, holder));
        }
        return true;
    }

    /**
     * Call when an attempt of {@code stage} has not fitted on the disk of {@code worker}. Its retry
     * can go to any worker, so all of them free twice the space that it had.
     *
     * @return whether an eviction can let a retry succeed, so that the failure does not count
     */
    public boolean reserveSpace(StageRun stage, WorkerState worker) {
        boolean hasEvictableFile =
                worker.partitions.stream()
                        .anyMatch(
                                file ->
                                        EVICTION_CLASSES.stream()
                                                .anyMatch(
                                                        evictionClass ->
                                                                evictionClass
                                                                        .includes()
                                                                        .test(file)));
        long reservedBytes = 2 * (worker.diskBudgetBytes - worker.getUsedBytes());
        boolean isLarger = reservedBytes > reservedBytesByStage.getOrDefault(stage, 0L);
        if (!hasEvictableFile && !(isLarger && !worker.cells.isEmpty())) {
            return false;
        }
        if (isLarger) {
            reservedBytesByStage.put(stage, reservedBytes);
            outbox.logMessage(
                    stage.job.id,
                    "evicting copies to keep %d bytes of each disk for the tasks of %s"
                            .formatted(reservedBytes, stage));
        }
        worker.scannedDiskFraction = 0;
        return true;
    }

    private long updateReservation() {
        reservedBytesByStage
                .keySet()
                .removeIf(
                        stage ->
                                stage.job.isEnding
                                        || (stage.isCompleted()
                                                && stage.attempts.isEmpty()
                                                && stage.lineage.runnableRanks.isEmpty()));
        return reservedBytesByStage.values().stream().max(Long::compare).orElse(0L);
    }

    /** A disk with nothing to evict is scanned again only after its content has changed. */
    public void evictPartitions() {
        boolean isShrinking =
                fleet.getDrainingWorkers().stream().anyMatch(worker -> worker.isRetiring);
        long reservedBytes = updateReservation();
        for (WorkerState worker : fleet.getWorkers()) {
            worker.reservedBytes = reservedBytes;
            boolean isFailing = worker.isFailing();
            if (isFailing
                    || Math.abs(worker.getClaimedFraction() - worker.scannedDiskFraction)
                            > RESCAN_FRACTION) {
                if (worker.getClaimedFraction() > MAX_UNUSED_SHARD_FRACTION) {
                    shards.evictUnusedShards(worker);
                }
                if (isShrinking && worker.getClaimedFraction() > MAX_SHRINKING_FRACTION) {
                    evictUnprotectedData(worker);
                }
                for (EvictionClass evictionClass : EVICTION_CLASSES) {
                    if (worker.getClaimedFraction()
                            > (isFailing
                                    ? FAILING_WORKER_FRACTION
                                    : evictionClass.startFraction())) {
                        evictPartitions(
                                worker,
                                isFailing ? FAILING_WORKER_FRACTION : evictionClass.endFraction(),
                                evictionClass.includes());
                    }
                }
                evictShards(worker);
                worker.scannedDiskFraction = worker.getClaimedFraction();
            }
        }
    }

    private void evictUnprotectedData(WorkerState worker) {
        evictPartitions(
                worker, 0, partition -> isBacking(partition) && isUnprotected(partition.stage));
        worker.cells.stream()
                .map(cell -> cell.row().grid.stage)
                .distinct()
                .filter(DiskReclaimer::isUnprotected)
                .toList()
                .forEach(shards::deleteGrid);
    }

    private static boolean isUnprotected(StageRun stage) {
        return stage.job.policy.makesCopies()
                && stage.copies.targetCount == 0
                && stage.checkpoint.state != CheckpointState.PENDING
                && !isInUse(stage);
    }

    /**
     * The other relays keep their shards, because the survivors of a burst fill up long before
     * them.
     */
    private void evictShards(WorkerState worker) {
        List<StageGrid> grids =
                worker.cells.stream()
                        .map(cell -> cell.row().grid)
                        .distinct()
                        .sorted(
                                Comparator.comparing((StageGrid grid) -> needsShards(grid.stage))
                                        .thenComparingInt(
                                                grid ->
                                                        isInUse(grid.stage)
                                                                        && !needsShards(grid.stage)
                                                                ? -grid.stage.index
                                                                : grid.stage.index))
                        .toList();
        for (StageGrid grid : grids) {

            if (worker.getClaimedFraction()
                    > (needsShards(grid.stage)
                            ? MAX_USED_SHARD_FRACTION
                            : worker.isFailing()
                                    ? FAILING_WORKER_FRACTION
                                    : MAX_BACKING_SHARD_FRACTION)) {
                shards.evictRelay(worker, grid);
            }
        }
    }

    private static boolean needsShards(StageRun stage) {
        return isInUse(stage) && !stage.isBehindDeepRebuild();
    }

    private static boolean isInUse(StageRun stage) {
        return stage.isFrontier() || stage.hasActiveReader();
    }

    private static boolean isBacking(Partition partition) {
        StageRun stage = partition.stage;
        return !(partition instanceof Piece)
                && !stage.isFrontier()
                && partition.demandCount == 0
                && !stage.hasActiveReader();
    }

    private void evictPartitions(
            WorkerState worker, double targetFraction, Predicate<Partition> isEvictable) {
        List<Partition> candidates =
                worker.partitions.stream()
                        .filter(isEvictable)
                        .sorted(
                                Comparator.<Partition>comparingDouble(
                                                partition ->
                                                        partition.stage.risk.burst.exposureSeconds)
                                        .thenComparingInt(partition -> partition.stage.index))
                        .toList();
        for (Partition partition : candidates) {
            if (worker.getClaimedFraction() <= targetFraction) {
                return;
            }

            catalog.deleteCopy(partition, worker);
        }
    }
}
