package io.spotline.scheduler;

import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.protocol.message.TaskSucceeded;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.TransferOutcome;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Applies what workers report about their tasks and transfers. */
final class WorkerEvents {

    private final Map<Long, JobRun> jobsById;

    private final Attempts attempts;
    private final PartitionCatalog catalog;
    private final Replicator replicator;
    private final CheckpointTransfers checkpoints;
    private final FailureHandler failures;
    private final DeterminismVerifier verifier;
    private final ProtectionPlanner planner;
    private final Outbox outbox;

    WorkerEvents(Map<Long, JobRun> jobsById, SchedulerParts parts) {
        this.jobsById = jobsById;

        this.attempts = parts.attempts;
        this.catalog = parts.catalog;
        this.replicator = parts.replicator;
        this.checkpoints = parts.checkpoints;
        this.failures = parts.failures;
        this.verifier = parts.verifier;
        this.planner = parts.planner;
        this.outbox = parts.outbox;
    }

    private @Nullable Partition findPartition(PartitionKey key) {
        JobRun job = jobsById.get(key.getJobId());
        return job == null ? null : job.findPartition(key);
    }

    /** Takes over the partitions and attempts that a registering worker already has. */
    void adoptInventory(WorkerState worker, Registration registration) {
        for (PartitionInfo info : registration.getPartitionsList()) {
            Partition partition = findPartition(info.getKey());
            if (partition == null) {
                // Metadata that was recovered from the decision log can be older than the worker.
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
            if (partition == null || partition.isAvailable() || partition.isRestorable()) {
                outbox.getMessage(worker).addCancelledAttemptIds(task.getAttemptId());
            } else {
                // Whether it has a slot is unknown; assuming so keeps it from being moved.
                Attempt attempt =
                        attempts.addAttempt(
                                task.getAttemptId(), partition, worker, task.getInputsFetched());
                attempt.hasStarted = task.getInputsFetched();
                attempt.progressMicros -= task.getSlotMicros();
            }
        }
        for (RunningTask suspect : registration.getCrash().getSuspectsList()) {
            Partition partition = findPartition(suspect.getKey());
            if (partition != null) {
                failures.recordCrash(
                        partition, suspect.getAttemptId(), worker, registration.getCrash());
            }
        }
    }

    void applyFetch(WorkerState worker, long attemptId, boolean hasStarted) {
        Attempt attempt = worker.attemptsById.get(attemptId);
        if (attempt != null && hasStarted) {
            attempts.markStarted(attempt);
        } else if (attempt != null) {
            attempts.markFetched(attempt);
        }
    }

    void applySuccess(WorkerState worker, TaskSucceeded result) {
        Partition partition = findPartition(result.getPartition().getKey());
        if (partition == null) {
            return;
        }
        StageRun stage = partition.stage;
        Attempt attempt = worker.attemptsById.get(result.getAttemptId());
        if (attempt != null) {
            attempts.removeAttempt(attempt);
            if (partition.hasResult) {
                stage.rebuiltCount++;
                stage.job.counters.setRebuiltPartitionCount(
                        stage.job.counters.getRebuiltPartitionCount() + 1);
                stage.job.addRecomputedMicros(result.getPartition().getComputeMicros());
            }
        }
        failures.recordSuccess(partition, worker);
        worker.hasFinishedTask = true;
        stage.job.jarHolder = worker;
        if (stage.resultCount == 0) {
            planner.requestEvaluation();
        }
        if (!worker.isQuarantined && verifier.verifyResult(partition, worker, result)) {
            catalog.acceptPartition(partition, result.getPartition(), worker);
        }
    }

    void applyFailure(WorkerState worker, TaskFailed result) {
        Attempt attempt = worker.attemptsById.get(result.getAttemptId());
        if (attempt == null) {
            return;
        }
        Partition partition = attempt.partition;
        JobRun job = partition.stage.job;
        attempts.removeAttempt(attempt);
        job.addRecomputedMicros(result.getComputeMicros());
        failures.recordFailure(partition, worker, result.getKind(), result.getFailure());
    }

    void applyTransfer(WorkerState worker, TransferFinished result) {
        Partition partition = findPartition(result.getPartition().getKey());
        if (partition == null) {
            return;
        }
        boolean isSuccess = result.getOutcome() == TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED;
        switch (result.getKind()) {
            case TRANSFER_KIND_COPY -> {
                replicator.finishCopy(worker, result.getTransferId(), isSuccess);
                if (isSuccess) {
                    JobReport.Builder counters = partition.stage.job.counters;
                    counters.setCopiedBytes(
                            counters.getCopiedBytes() + (double) partition.storedBytes);
                    planner.recordCopy(partition.storedBytes, result.getCopyCpuMicros());
                }
            }
            case TRANSFER_KIND_RESTORE -> checkpoints.finishRestore(partition, result);
            case TRANSFER_KIND_UPLOAD -> checkpoints.finishUpload(partition, result);
            case UNRECOGNIZED -> {}
        }
        if (isSuccess
                && result.getKind() != TransferKind.TRANSFER_KIND_UPLOAD
                && !worker.isQuarantined) {
            catalog.acceptPartition(partition, result.getPartition(), worker);
        }
    }

    void applyCorruption(WorkerState worker, PartitionKey key) {
        Partition partition = findPartition(key);
        if (partition == null) {
            return;
        }
        worker.quarantinedPartitions.remove(partition);
        if (partition.holders.contains(worker)) {
            JobRun job = partition.stage.job;
            job.counters.setCorruptPartitionCount(job.counters.getCorruptPartitionCount() + 1);
            outbox.logMessage(
                    job.id,
                    "the file of partition "
                            + partition.index
                            + " of "
                            + partition.stage
                            + " on "
                            + worker
                            + " is corrupt or absent");
            catalog.removeHolder(partition, worker);
        }
    }
}
