package io.spotline.scheduler.membership;

import io.spotline.protocol.message.AttemptSplit;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.PieceStored;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.ShardsStored;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.protocol.message.TaskSucceeded;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.protocol.message.UploadStarted;
import io.spotline.scheduler.accounting.CopyAccountant;
import io.spotline.scheduler.disk.DiskReclaimer;
import io.spotline.scheduler.dispatch.CommandRepeater;
import io.spotline.scheduler.dispatch.DeterminismVerifier;
import io.spotline.scheduler.division.Divisions;
import io.spotline.scheduler.failure.FailureHandler;
import io.spotline.scheduler.grid.ShardCatalog;
import io.spotline.scheduler.grid.ShardRepairer;
import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.Division;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.Piece;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.progress.PartRebuilder;
import io.spotline.scheduler.progress.PartitionCatalog;
import io.spotline.scheduler.protection.ProtectionPlanner;
import io.spotline.scheduler.transfer.CheckpointTransfers;
import io.spotline.scheduler.transfer.Replicator;
import io.spotline.scheduler.transfer.StoreCopier;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies what workers report about their tasks and transfers. */
public final class WorkerEvents {

    private final Map<Long, JobRun> jobsById;

    private final Attempts attempts;
    private final PartitionCatalog catalog;
    private final Divisions divisions;
    private final Replicator replicator;
    private final ShardCatalog shards;
    private final ShardRepairer shardRepairer;
    private final CheckpointTransfers checkpoints;
    private final StoreCopier storeCopier;
    private final DiskReclaimer reclaimer;
    private final FailureHandler failures;
    private final PartRebuilder partRebuilder;
    private final DeterminismVerifier verifier;
    private final CommandRepeater repeater;
    private final ProtectionPlanner planner;
    private final CopyAccountant copyAccountant;

    private final Outbox outbox;

    public WorkerEvents(
            Map<Long, JobRun> jobsById,
            Attempts attempts,
            PartitionCatalog catalog,
            Divisions divisions,
            Replicator replicator,
            ShardCatalog shards,
            ShardRepairer shardRepairer,
            CheckpointTransfers checkpoints,
            StoreCopier storeCopier,
            DiskReclaimer reclaimer,
            FailureHandler failures,
            PartRebuilder partRebuilder,
            DeterminismVerifier verifier,
            CommandRepeater repeater,
            ProtectionPlanner planner,
            CopyAccountant copyAccountant,
            Outbox outbox) {
        this.jobsById = jobsById;
        this.attempts = attempts;
        this.catalog = catalog;
        this.divisions = divisions;
        this.replicator = replicator;
        this.shards = shards;
        this.shardRepairer = shardRepairer;
        this.checkpoints = checkpoints;
        this.storeCopier = storeCopier;
        this.reclaimer = reclaimer;
        this.failures = failures;
        this.partRebuilder = partRebuilder;
        this.verifier = verifier;
        this.repeater = repeater;
        this.planner = planner;
        this.copyAccountant = copyAccountant;

        this.outbox = outbox;
    }

    private @Nullable Partition findPartition(PartitionKey key) {
        JobRun job = jobsById.get(key.getJobId());
        return job == null ? null : job.findPartition(key);
    }

    /**
     * Returns the partition to which a file of {@code worker} belongs, or deletes the file. Its
     * stage has completed with other runs, or metadata from the decision log is older than the
     * worker.
     */
    private @Nullable Partition findPartitionOrDelete(WorkerState worker, PartitionInfo file) {
        Partition partition = findPartition(file.getKey());
        if (partition == null || partition.needsSideOutputOf(file)) {
            outbox.getMessage(worker).addDeletedPartitions(file.getKey());
            return null;
        }
        return partition;
    }

    /** Takes over the partitions and attempts that a registering worker already has. */
    public void adoptInventory(WorkerState worker, Registration registration) {
        for (PartitionInfo info : registration.getPartitionsList()) {
            Partition partition = findPartitionOrDelete(worker, info);
            if (partition == null) {
                continue;
            }
            verifier.observeResult(partition.stage, info);
            if (partition.stage.isPiece(info.getKey())) {
                divisions.acceptPiece(partition.task, info, worker);
                continue;
            }
            if (verifier.isUnverified(partition)) {
                outbox.getMessage(worker).addDeletedPartitions(info.getKey());
                continue;
            }
            catalog.acceptPartition(partition, info, worker);
            if (info.getObjectId() != 0
                    && !partition.stage.isSink()
                    && partition.digest == info.getDigest()) {
                checkpoints.acceptObject(partition, info.getObjectId());
            }
        }
        for (RunningTask task : registration.getTasksList()) {
            Partition partition = findPartition(task.getKey());
            // The extracts that an attempt may be fetching are not adopted.
            if (partition == null) {
                outbox.getMessage(worker).addCancelledAttemptIds(task.getAttemptId());
            } else if (partition.isAvailable()
                    || partition.isRestorable()
                    || task.getPublishesRuns() != partition.task.publishesRuns()
                    // It can be waiting for a stand-in that its branch has replaced since.
                    || (!task.getInputsFetched() && partition.stage.plan.hasGather())
                    || (task.hasRange()
                            && (!task.getInputsFetched() || partition.task.isIndivisible))) {
                attempts.cancelLease(
                        worker, task.getAttemptId(), partition.stage, task.getSlotMicros());
            } else {
                if (task.hasRange()) {
                    divisions.divideTask(partition.task);
                }
                attempts.adoptAttempt(partition.task, worker, task);
            }
        }
        for (RunningTask suspect : registration.getCrash().getSuspectsList()) {
            Partition partition = findPartition(suspect.getKey());
            if (partition != null) {
                // The error can also strike one of the worker's own threads, which restarts its
                // JVM.
                if (registration
                                .getCrash()
                                .getCause()
                                .contains(OutOfMemoryError.class.getSimpleName())
                        && partition.stage.isDivisible()) {
                    divisions.forbidDivision(partition.task, "a worker ran out of heap");
                }
                failures.recordCrash(
                        partition.task, suspect.getAttemptId(), worker, registration.getCrash());
            }
        }
    }

    public void applyFetch(WorkerState worker, long attemptId, boolean hasStarted) {
        Attempt attempt = worker.attemptsById.get(attemptId);
        if (attempt != null && hasStarted) {
            attempts.markStarted(attempt);
        } else if (attempt != null) {
            attempts.markFetched(attempt);
        }
    }

    public void applyScan(WorkerState worker, long attemptId) {
        Attempt attempt = worker.attemptsById.get(attemptId);
        if (attempt != null) {
            attempts.markScanned(attempt);
        }
    }

    public void applyActivity(WorkerState worker, long attemptId) {
        Attempt attempt = worker.attemptsById.get(attemptId);
        if (attempt != null) {
            attempt.activityMicros = outbox.getNowMicros();
        }
    }

    public void applyPublication(WorkerState worker, long attemptId) {
        Attempt attempt = worker.attemptsById.get(attemptId);
        if (attempt != null) {
            attempt.setSlotEnd(Math.min(attempt.slotEndMicros, outbox.getNowMicros()));
        }
    }

    public void applyUpload(WorkerState worker, UploadStarted upload) {
        Attempt attempt = worker.attemptsById.get(upload.getAttemptId());
        if (attempt != null) {
            attempts.markUploading(attempt, upload.getByteCount());
        }
    }

    private JobRun.@Nullable CancelledAttempt removeCancelledAttempt(long attemptId) {
        return jobsById.values().stream()
                .map(job -> job.cancelledAttemptsById.remove(attemptId))
                .filter(Objects::nonNull)
                .findAny()
                .orElse(null);
    }

    public void applySplit(WorkerState worker, AttemptSplit split) {
        Partition partition = findPartition(split.getKey());
        if (partition != null) {
            divisions.applySplit(partition.task, worker, split);
        } else {
            split.getRangesList().stream()
                    .flatMap(range -> range.getExtractsList().stream())
                    .forEach(
                            extract ->
                                    outbox.getMessage(worker)
                                            .addDeletedPartitions(extract.getKey()));
        }
    }

    public void applyWaitForPieces(WorkerState worker, long attemptId) {
        Attempt attempt = worker.attemptsById.get(attemptId);
        if (attempt != null) {
            attempts.markAwaitingPieces(attempt);
        }
    }

    public void applyPiece(WorkerState worker, PieceStored event) {
        Attempt attempt = worker.attemptsById.get(event.getAttemptId());
        if (attempt != null) {
            attempts.raiseFirst(attempt, event.getPiece().getPieceRange().getEnd());
        }
        Partition partition = findPartitionOrDelete(worker, event.getPiece());
        if (partition != null) {
            acceptFile(partition, event.getPiece(), worker);
        }
    }

    private void acceptFile(Partition partition, PartitionInfo info, WorkerState worker) {
        if (partition.stage.isPiece(info.getKey())) {
            divisions.acceptPiece(partition.task, info, worker);
        } else if (!worker.isUnreachable()) {
            catalog.acceptPartition(partition, info, worker);
        }
    }

    public void applyShards(WorkerState worker, ShardsStored event) {
        JobRun job = jobsById.get(event.getKey().getJobId());
        StageRun stage = job == null ? null : job.findStage(event.getKey().getStageIndex());
        if (stage != null) {
            copyAccountant.addShards(stage, event);
            shards.applyShards(stage, worker, event);
        }
    }

    private static void addTaskTimes(JobReport.Builder counters, TaskSucceeded result) {
        counters.setTaskRunningSeconds(
                        counters.getTaskRunningSeconds() + result.getRunningMicros() / 1e6)
                .setTaskUserCpuSeconds(
                        counters.getTaskUserCpuSeconds() + result.getUserCpuMicros() / 1e6);
    }

    public void applySuccess(WorkerState worker, TaskSucceeded result) {
        Partition partition = findPartitionOrDelete(worker, result.getPartition());
        if (partition == null) {
            return;
        }
        StageRun stage = partition.stage;
        addTaskTimes(stage.job.counters, result);
        result.getCommandsList().forEach(stage.counters.commands::addUsage);
        verifier.observeResult(stage, result.getPartition());
        Attempt attempt = worker.attemptsById.get(result.getAttemptId());
        failures.recordControl(partition, attempt, worker, result);
        if (attempt != null && attempt.isRepetition) {
            repeater.compareResult(attempt, result.getPartition());
            return;
        }
        repeater.observeResult(stage);
        if (stage.isPiece(result.getPartition().getKey())) {
            if (attempt != null) {
                attempts.removeAttempt(attempt);
            }
            failures.recordWorkerSuccess(stage, worker);
            stage.job.jarHolder = worker;
            divisions.acceptPiece(partition.task, result.getPartition(), worker);
            return;
        }
        if (attempt != null) {
            attempts.finishAttempt(attempt);
            long reusedMicros = divisions.consumePieces(attempt);
            if (partition.hasResult) {
                stage.addRecomputedMicros(result.getPartition().getComputeMicros() - reusedMicros);
            }
        }
        // The result of an attempt that has just been cancelled is accepted too.
        JobRun.CancelledAttempt cancelled =
                stage.job.cancelledAttemptsById.remove(result.getAttemptId());
        if (cancelled != null && !worker.isUnreachable()) {
            // Its true time replaces the estimate. A first result is counted when it is accepted.
            stage.addRecomputedMicros(
                    (partition.hasResult ? result.getPartition().getComputeMicros() : 0)
                            - cancelled.slotMicros());
        }
        if (partition.hasResult && !partition.isAvailable() && !worker.isUnreachable()) {
            stage.counters.recordRebuild();
            stage.job.counters.setRebuiltPartitionCount(
                    stage.job.counters.getRebuiltPartitionCount() + 1);
        }
        failures.recordSuccess(partition.task, worker);

        stage.job.jarHolder = worker;
        if (stage.results.count == 0) {
            planner.requestEvaluation(stage);
        }
        if (!worker.isUnreachable() && verifier.verifyResult(partition.task, worker, result)) {
            catalog.acceptPartition(partition, result.getPartition(), worker);
        }
    }

    public void applyFailure(WorkerState worker, TaskFailed result) {
        Attempt attempt = worker.attemptsById.get(result.getAttemptId());
        if (attempt == null) {
            JobRun.CancelledAttempt cancelled = removeCancelledAttempt(result.getAttemptId());
            if (cancelled != null) {
                cancelled
                        .stage()
                        .addRecomputedMicros(
                                Math.max(0, result.getComputeMicros() - cancelled.slotMicros()));
            }
            return;
        }
        attempts.removeAttempt(attempt);
        attempt.task.stage.addRecomputedMicros(result.getComputeMicros());
        result.getCommandsList().forEach(attempt.task.stage.counters.commands::addUsage);
        if (attempt.isRepetition) {
            if (attempt.task.isControl) {
                failures.recordFailure(attempt, result);
            }
            return;
        }
        if (result.getKind() == FailureKind.FAILURE_KIND_INDIVISIBLE) {
            divisions.forbidDivision(attempt.task, result.getFailure().getMessage());
        } else if (!(result.getOutOfMemory() && divisions.handleOutOfMemory(attempt))) {
            boolean isPreempted =
                    result.getExceedsDiskBudget()
                            && result.getRequiredDiskBytes() <= worker.diskBudgetBytes
                            && reclaimer.reserveSpace(attempt.task.stage, worker);
            failures.recordFailure(
                    attempt,
                    isPreempted
                            ? result.toBuilder().setKind(FailureKind.FAILURE_KIND_PREEMPTED).build()
                            : result);
        }
        // The store has answered, but an object that the task has read is absent or damaged.
        if (result.getKind() == FailureKind.FAILURE_KIND_TASK && result.getIsExternal()) {
            partRebuilder.rebuildSegments(attempt.task.stage);
        }
    }

    public void applyTransfer(WorkerState worker, TransferFinished result) {
        PartitionInfo info = result.getPartition();
        JobRun job = jobsById.get(info.getKey().getJobId());
        if (job == null) {
            return;
        }
        boolean isSuccess = result.getOutcome() == TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED;
        Partition partition =
                isSuccess ? findPartitionOrDelete(worker, info) : findPartition(info.getKey());
        switch (result.getKind()) {
            case TRANSFER_KIND_COPY ->
                    replicator.finishCopy(worker, result.getTransferId(), isSuccess);
            case TRANSFER_KIND_DECODE -> shardRepairer.finishDecoding(result);
            case TRANSFER_KIND_RESTORE, TRANSFER_KIND_UPLOAD ->
                    finishStoreTransfer(partition, result);
            case UNRECOGNIZED -> {}
        }
        if (result.getExceedsDiskBudget()
                && result.getKind() == TransferKind.TRANSFER_KIND_RESTORE) {
            failures.recordFullDisk(job, worker);
        }
        if (isSuccess && result.getKind() != TransferKind.TRANSFER_KIND_COPY) {
            job.progressClock.recordConfirmedProgress(outbox.getNowMicros());
        }
        if (!isSuccess || result.getKind() == TransferKind.TRANSFER_KIND_UPLOAD) {
            return;
        }
        if (result.getKind() != TransferKind.TRANSFER_KIND_RESTORE) {
            copyAccountant.addFile(
                    job,
                    findFile(info.getKey()),
                    info.getStoredBytes(),
                    result.getKind() == TransferKind.TRANSFER_KIND_DECODE);
        }
        if (partition != null
                && (result.getKind() != TransferKind.TRANSFER_KIND_RESTORE || result.getStoreCopy())
                && !partition.stage.isPiece(info.getKey())
                && verifier.isAwaitingRebuild(partition)) {
            outbox.getMessage(worker).addDeletedPartitions(info.getKey());
        } else if (partition != null) {
            acceptFile(partition, info, worker);
        }
    }

    private void finishStoreTransfer(@Nullable Partition partition, TransferFinished result) {
        if (result.getStoreCopy()) {
            storeCopier.finishTransfer(result);
        } else if (partition != null && result.getKind() == TransferKind.TRANSFER_KIND_UPLOAD) {
            checkpoints.finishUpload(partition, result);
        } else if (partition != null) {
            checkpoints.finishRestore(partition, result);
            catalog.checkRestoredObject(partition);
        }
    }

    /** Returns the partition, run or piece that {@code key} denotes. */
    private @Nullable Partition findFile(PartitionKey key) {
        Partition partition = findPartition(key);
        if (partition == null || !partition.stage.isPiece(key)) {
            return partition;
        }
        Division division = partition.task.division;
        return division == null ? null : division.findPiece(Piece.getId(key));
    }

    public void applyCorruption(WorkerState worker, PartitionKey key) {
        Partition partition = findFile(key);
        if (partition == null) {
            return;
        }
        worker.unreachablePartitions.remove(partition);
        if (partition.holders.contains(worker)) {
            JobRun job = partition.stage.job;
            job.counters.setCorruptPartitionCount(job.counters.getCorruptPartitionCount() + 1);
            outbox.logMessage(
                    job.id,
                    "the file of " + partition.task + " on " + worker + " is corrupt or absent");
            catalog.removeHolder(partition, worker);
        }
    }
}
