package io.spotline.scheduler.progress;

import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Stage;
import io.spotline.scheduler.accounting.StageAdvice;
import io.spotline.scheduler.grid.ShardCatalog;
import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.lineage.Lineage;
import io.spotline.scheduler.lineage.LocationPublisher;
import io.spotline.scheduler.model.ImmutableLists;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.Piece;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.transfer.Replicator;
import io.spotline.scheduler.transfer.StoreCopier;
import java.util.List;

/** Records which workers hold which partitions, and checks every reported digest. */
public final class PartitionCatalog {
    private final Lineage lineage;
    private final Attempts attempts;
    private final LocationPublisher locations;
    private final Replicator replicator;
    private final StoreCopier storeCopier;
    private final ShardCatalog shards;
    private final JobProgress progress;
    private final Outbox outbox;

    public PartitionCatalog(
            Lineage lineage,
            Attempts attempts,
            LocationPublisher locations,
            Replicator replicator,
            StoreCopier storeCopier,
            ShardCatalog shards,
            JobProgress progress,
            Outbox outbox) {
        this.lineage = lineage;
        this.attempts = attempts;
        this.locations = locations;
        this.replicator = replicator;
        this.storeCopier = storeCopier;
        this.shards = shards;
        this.progress = progress;
        this.outbox = outbox;
    }

    /**
     * Accepts a partition that {@code worker} has computed or received, unless its digest differs.
     */
    public void acceptPartition(Partition partition, PartitionInfo info, WorkerState worker) {
        StageRun stage = partition.stage;
        partition.task.clearMeasurement();
        if (!partition.hasResult) {
            stage.results.recordResult(partition, info);
            partition.resultMicros = outbox.getNowMicros();
        } else if (partition.digest != info.getDigest()) {
            if (!stage.plan.getIsNondeterministic() && !partition.isAvailable()) {
                rejectDigest(partition, info.getDigest());
                return;
            }
            if (!isReplaceable(partition, info)) {
                discardDuplicate(partition, worker);
                return;
            }
            stage.results.replaceResult(partition, info);
        }
        if (stage.isSink()) {
            if (partition.objectId == 0) {
                partition.recordObject(info.getObjectId(), info.getVersionDigest());
            }
            worker.recordSinkPart(stage);
            lineage.markChanged(partition);
            cancelRedundantAttempts(partition);
        } else {
            acceptCopy(partition, worker);
        }
    }

    /** A file without the side output is a copy from after a completion that has been undone. */
    private static boolean isReplaceable(Partition partition, PartitionInfo file) {
        return !partition.isAvailable()
                && !partition.isIrreplaceable()
                && (file.hasSideOutput() || partition.sideOutput == null);
    }

    /** Accepts a copy whose digest the caller has checked. {@code partition} is not of a sink. */
    public void acceptCopy(Partition partition, WorkerState worker) {
        addHolder(partition, worker);
        cancelRedundantAttempts(partition);
    }

    /** Readers verify the first result's digest, so a second attempt's other bytes reach nobody. */
    private void discardDuplicate(Partition partition, WorkerState worker) {
        StageRun stage = partition.stage;
        if (!stage.plan.getIsNondeterministic()) {
            if (stage.hasCommand() && !stage.isSink()) {
                stage.counters.recordDifferingResult();
            }
            outbox.logMessage(
                    stage.job.id,
                    "discarded a second result of partition %d of %s from %s, whose digest differs from the first; a rebuild of this stage can fail the job as nondeterministic%s"
                            .formatted(
                                    partition.task.index,
                                    stage,
                                    worker,
                                    StageAdvice.suggestDeclaration(stage)));
        }
        // A worker that already held the partition has kept that file.
        if (!partition.holders.contains(worker)) {
            deleteCopy(partition, worker);
        }
    }

    /** Call if {@code worker} has a file with another {@code digest} than its completed stage. */
    void rejectCopy(Partition partition, long digest, WorkerState worker) {
        if (partition.stage.plan.getIsNondeterministic()) {
            discardDuplicate(partition, worker);
        } else {
            rejectDigest(partition, digest);
        }
    }

    /** Fails the job, because {@code digest} differs from that of the partition's first result. */
    private void rejectDigest(Partition partition, long digest) {
        StageRun stage = partition.stage;
        if (stage.job.reuse.getStage(stage.index).hasResult()) {
            progress.failStaleReuse(
                    stage,
                    "a rebuild of partition %d gave other records".formatted(partition.task.index));
        } else {
            progress.failJob(stage.job, describeNondeterminism(partition, digest));
        }
    }

    /**
     * Call after a restore of {@code partition}. If only the store had the result, fails the job,
     * or has the branch of a hit computed.
     */
    public void checkRestoredObject(Partition partition) {
        StageRun stage = partition.stage;
        if (!partition.isIrreplaceable() || partition.objectId != 0) {
            return;
        }
        if (stage.branch != null && stage.branch.isCached()) {
            stage.job.branches.releaseBranch(stage.branch.index);
        } else {
            progress.failJob(
                    stage.job,
                    Failure.newBuilder()
                            .setMessage(
                                    "the store has lost the saved result of %s, which is not computed again, because its command is declared withNondeterministicOutput(); submit the job again, or resume it with --rerun %d"
                                            .formatted(partition.task, stage.planIndex))
                            .setStageName(stage.plan.getName())
                            .setBranchName(stage.getBranchName())
                            .build());
        }
    }

    private void cancelRedundantAttempts(Partition partition) {
        if (!partition.task.attempts.isEmpty() && partition.isAvailable()) {
            partition.task.attempts.stream()
                    .filter(attempt -> !attempt.isRepetition)
                    .forEach(attempts::cancelAttempt);
        }
    }

    public void addHolder(Partition partition, WorkerState worker) {
        if (partition.isUnloaded()) {
            // The stage was unloaded while the worker was unreachable.
            addHolder(partition.stage.partitions.get(partition.index), worker);
        } else if (partition instanceof Piece piece && !piece.isCurrent()) {
            deleteCopy(piece, worker);
        } else if (worker.isUnreachable()) {
            keepUnreachableCopy(partition, worker);
        } else if (!partition.holders.contains(worker)) {
            boolean wasAvailable = partition.isAvailable();
            partition.stage.copies.holderCount += partition instanceof Piece ? 0 : 1;
            partition.holders = ImmutableLists.addElement(partition.holders, worker);
            worker.addPartition(partition);
            if (!partition.stage.isRetained() && !(partition instanceof Piece)) {
                partition.stage.job.obsoleteStages.add(partition.stage);
            }
            announceHolders(partition, !wasAvailable);
            storeCopier.offerFile(partition);
        }
    }

    /**
     * Keeps a copy for the return of {@code worker}, unless it is needed only while a task runs.
     */
    public void keepUnreachableCopy(Partition partition, WorkerState worker) {
        if (partition instanceof Piece piece && !piece.isRun()) {
            outbox.getMessage(worker).addDeletedPartitions(piece.createKey());
        } else {
            worker.unreachablePartitions.add(partition);
        }
    }

    public void removeHolder(Partition partition, WorkerState worker) {
        if (partition.holders.contains(worker)) {

            partition.stage.copies.holderCount -= partition instanceof Piece ? 0 : 1;
            partition.holders = ImmutableLists.removeElement(partition.holders, worker);
            worker.removePartition(partition);
            announceHolders(partition, !partition.isAvailable());
        }
    }

    public void deleteCopy(Partition partition, WorkerState worker) {
        outbox.getMessage(worker).addDeletedPartitions(partition.createKey());
        removeHolder(partition, worker);
    }

    /** Deletes all copies of {@code file} on workers, and forgets its shards and its store copy. */
    public void deleteFile(Partition file) {
        storeCopier.discardCopy(file);
        shards.discardCodeword(file);
        file.holders.forEach(holder -> deleteCopy(file, holder));
    }

    /** Gives the copies and the shards of {@code run} to {@code partition}, which replaces it. */
    public void replaceRun(Piece run, Partition partition) {
        List<WorkerState> holders = run.holders;
        storeCopier.moveCopy(run, partition);
        holders.forEach(holder -> addHolder(partition, holder));
        shards.moveCodeword(run, partition);
        holders.forEach(holder -> removeHolder(run, holder));
    }

    private void announceHolders(Partition partition, boolean hasAvailabilityChanged) {
        if (partition instanceof Piece) {
            lineage.markChanged(partition.task.partition);
        } else {
            if (hasAvailabilityChanged) {
                lineage.markChanged(partition);
                attempts.markAvailabilityChanged(partition.stage);
            } else if (partition.task.division != null) {
                // A second copy ends the retention of the pieces.
                lineage.markChanged(partition);
            }
            locations.updateHolders(partition);
        }
        replicator.markChanged(partition);
        shards.markChanged(partition);
    }

    private static Failure describeNondeterminism(Partition partition, long digest) {
        Stage plan = partition.stage.plan;
        String operatorNames = String.join(", ", plan.getOperatorNamesList());
        return Failure.newBuilder()
                .setMessage(
                        String.format(
                                "nondeterministic function: two runs of partition %d of %s gave different records (digests %s and %s)."
                                        + " One of the operators [%s] depends on something other than its input, such as time, random numbers or shared state%s",
                                partition.task.index,
                                partition.stage,
                                Identifiers.formatId(partition.digest),
                                Identifiers.formatId(digest),
                                operatorNames,
                                StageAdvice.suggestDeclaration(partition.stage)))
                .setStageName(plan.getName())
                .setBranchName(partition.stage.getBranchName())
                .setOperatorName(operatorNames)
                .setInput("partition " + partition.task.index)
                .build();
    }
}
