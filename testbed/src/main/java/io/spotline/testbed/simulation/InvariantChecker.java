package io.spotline.testbed.simulation;

import io.spotline.plan.Positions;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.CheckpointRepaired;
import io.spotline.protocol.message.CheckpointSaved;
import io.spotline.protocol.message.CommitDecided;
import io.spotline.protocol.message.CommittedOutput;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.protocol.message.WorkerEvent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Checks the scheduler's messages and records against the promises, using the true state. */
final class InvariantChecker {
    private static final double STALL_REPORT_DELAY_SECONDS = 2;
    private static final double MAX_IDLE_SECONDS = 90;
    private static final Set<TaskAttempt.Phase> WORKING_PHASES =
            Set.of(
                    TaskAttempt.Phase.FETCHING,
                    TaskAttempt.Phase.COMPUTING,
                    TaskAttempt.Phase.READING_PIECES,
                    TaskAttempt.Phase.UPLOADING);

    /** Whether any worker has died, paused, lost its connection or lost a file. */
    boolean hasWorkerFault;

    private final SimulatedCluster cluster;
    private final Map<SimulatedJob, Double> shortageStartSeconds = new HashMap<>();
    private final Map<SimulatedJob, Double> idleStartSeconds = new HashMap<>();
    private long electionMicros = Long.MIN_VALUE;

    InvariantChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void recordElection() {
        electionMicros = cluster.clock.getNowMicros();
        shortageStartSeconds.clear();
        idleStartSeconds.clear();
    }

    /** A leader whose one or two workers are all broken cannot tell that from a defective job. */
    void recordReport(SimulatedWorker worker) {
        if (worker.tasks.failureKind != null
                && cluster.leader.countActiveWorkers() < 3
                && cluster.leader.countActiveWorkers()
                        <= cluster.getLiveWorkers().stream()
                                .filter(other -> other.tasks.failureKind != null)
                                .count()) {
            worker.getJobs().forEach(job -> job.hasFailureCause = true);
        }
    }

    void checkMessage(LeaderMessage message) {
        for (long jobId : message.getEndedJobIdsList()) {
            require(
                    cluster.getJob(jobId).hasEnded(),
                    "job %s was ended on a worker before job_ended",
                    jobId);
        }
        for (PartitionKey key : message.getDeletedPartitionsList()) {
            cluster.getPartition(key).wasDeletedByLeader = true;
        }
        for (TaskSpec spec : message.getTasksList()) {
            require(
                    !message.getCancelledAttemptIdsList().contains(spec.getAttemptId()),
                    "one message cancels and then leases attempt_id=%d",
                    spec.getAttemptId());
            checkTask(spec);
        }
        message.getTransfersList().forEach(this::checkTransfer);
    }

    static void checkLocationUpdate(SimulatedStage stage, LocationUpdate update) {
        if (update.getDigestsCount() > 0) {
            require(
                    update.getDigestsList().equals(getCompletion(stage).getDigestsList())
                            && update.getTaskIndexesList()
                                    .equals(getCompletion(stage).getTaskIndexesList())
                            && update.getPrimaryHoldersCount() == stage.files.length,
                    "the full location table of %s differs from its committed digests",
                    stage);
        }
    }

    /** Call before {@code record} is applied. */
    void checkRecord(SimulatedJob job, MetadataRecord record) {
        switch (record.getRecordCase()) {
            case STAGE_COMPLETED -> {
                StageCompleted completion = record.getStageCompleted();
                checkCompletion(job.getStage(completion.getStageIndex()), completion);
            }
            case CHECKPOINT_SAVED -> {
                CheckpointSaved saved = record.getCheckpointSaved();
                SimulatedStage stage = job.getStage(saved.getStageIndex());
                require(
                        !stage.isCheckpointReleased,
                        "%s was checkpointed after its release",
                        stage);
                checkObjects(stage, saved.getObjectIdsList());
            }
            case CHECKPOINT_REPAIRED -> {
                CheckpointRepaired repair = record.getCheckpointRepaired();
                SimulatedStage stage = job.getStage(repair.getStageIndex());
                require(
                        stage.checkpointObjectIds.length > 0,
                        "%s has no checkpoint to repair",
                        stage);
                if (!stage.isCheckpointReleased) {
                    checkObject(stage.files[repair.getPartitionIndex()], repair.getObjectId());
                }
            }
            case CHECKPOINT_RELEASED -> {
                SimulatedStage stage = job.getStage(record.getCheckpointReleased().getStageIndex());
                require(
                        !stage.hasSavedCheckpoint()
                                || !hasUncoveredConsumer(
                                        stage, SimulatedStage::hasSavedCheckpoint, _ -> false),
                        "the checkpoint of %s was released before newer ones covered its consumers",
                        stage);
            }
            case COMMIT_DECIDED -> checkCommit(job, record.getCommitDecided());
            case JOB_ENDED -> checkJobEnd(job, record.getJobEnded());
            default -> {}
        }
    }

    void recordEvent(WorkerEvent event) {
        if (event.hasTaskSucceeded()) {
            recordProgress(event.getTaskSucceeded().getPartition());
        } else if (event.hasTransferFinished()
                && event.getTransferFinished().getOutcome()
                        == TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED) {
            recordProgress(event.getTransferFinished().getPartition());
        }
    }

    private void recordProgress(PartitionInfo result) {
        idleStartSeconds.remove(cluster.getJob(result.getKey().getJobId()));
    }

    /** Checks that an unfinished job for which no worker does anything is not plainly running. */
    void checkIdleReport(SimulatedJob job) {
        boolean isWorking =
                job.isCommitDecided
                        || job.hasEnded()
                        || cluster.getLiveWorkers().stream()
                                .flatMap(worker -> worker.tasks.getAttempts().stream())
                                .anyMatch(
                                        attempt ->
                                                attempt.partition.stage.job == job
                                                        && WORKING_PHASES.contains(attempt.phase));
        Optional<JobReport> report =
                isWorking ? Optional.empty() : cluster.leader.createJobReport(job);
        if (report.isEmpty() || !report.get().getState().equals(JobStates.RUNNING)) {
            idleStartSeconds.remove(job);
            return;
        }
        double nowSeconds = cluster.clock.getNowSeconds();
        double idleSeconds = nowSeconds - idleStartSeconds.computeIfAbsent(job, _ -> nowSeconds);
        require(
                idleSeconds < cluster.control.registrationGraceSeconds() + MAX_IDLE_SECONDS,
                "job %s is reported as running without progress",
                job.jobId);
    }

    /** Checks that a job is reported as stalled while it has too few workers. */
    void checkStallReport(SimulatedJob job) {
        int minWorkerCount = Math.max(1, job.submission.getOptions().getMinWorkerCount());
        Optional<JobReport> report =
                cluster.leader.getConnectionCount() < minWorkerCount
                        ? cluster.leader.createJobReport(job)
                        : Optional.empty();
        if (report.isEmpty() || !report.get().getState().equals(JobStates.RUNNING)) {
            shortageStartSeconds.remove(job);
            return;
        }
        double nowSeconds = cluster.clock.getNowSeconds();
        double shortageSeconds =
                nowSeconds - shortageStartSeconds.computeIfAbsent(job, _ -> nowSeconds);
        require(
                shortageSeconds
                        < cluster.control.registrationGraceSeconds() + STALL_REPORT_DELAY_SECONDS,
                "job %s is reported as running with fewer than min_worker_count workers",
                job.jobId);
    }

    private void checkTask(TaskSpec spec) {
        SimulatedPartition partition = cluster.getPartition(spec.getKey());
        SimulatedStage stage = partition.stage;
        require(
                spec.getLayout().getTaskCount() == stage.partitions.length
                        && spec.getInputsCount()
                                == (spec.getStageInputsCount() > 0
                                        ? spec.getStageInputsCount()
                                        : stage.profile.inputs().size()),
                "the task for %s has a wrong layout or input count",
                partition);
        for (int inputIndex = 0; inputIndex < spec.getInputsCount(); inputIndex++) {
            require(
                    stage.getInputStage(spec, inputIndex).completion != null,
                    "the task for %s was sent before stage_completed of its inputs was committed",
                    partition);
        }
        if (stage.completion != null) {
            Predicate<SimulatedStage> isDamaged = other -> !other.corruptObjectIds.isEmpty();
            require(
                    isDamaged.test(stage)
                            || hasUncoveredConsumer(
                                    stage,
                                    other ->
                                            other.hasSavedCheckpoint()
                                                    && other.isCheckpointDelivered,
                                    isDamaged),
                    "%s reruns although saved checkpoints or finished sinks cover its consumers",
                    partition);
        }
        require(
                hasWorkerFault
                        || partition.wasDeletedByLeader
                        || partition.firstSuccessMicros >= electionMicros,
                "%s reruns after a failover although no worker was lost",
                partition);
    }

    private void checkTransfer(Transfer transfer) {
        SimulatedPartition partition = cluster.getPartition(transfer.getKey());
        if (partition instanceof SimulatedPiece piece && piece.pieceId != 0) {
            require(
                    (transfer.getKind() == TransferKind.TRANSFER_KIND_COPY
                                    || transfer.getStoreCopy())
                            && transfer.getDigest() == piece.content.digest()
                            && transfer.getPieceRange().equals(piece.range),
                    "a transfer of %s is not a copy with its digest and range",
                    piece);
            return;
        }
        SimulatedStage stage = partition.stage;
        if (transfer.getKind() == TransferKind.TRANSFER_KIND_RESTORE && !transfer.getStoreCopy()) {
            require(
                    stage.hasSavedCheckpoint()
                            && stage.checkpointObjectIds[partition.rowIndex]
                                    == transfer.getObjectId(),
                    "%s is restored from an object that is not in a saved, unreleased checkpoint",
                    partition);
        }
        require(
                stage.completion == null
                        || stage.completion.getDigests(partition.rowIndex) == transfer.getDigest(),
                "a transfer of %s has another digest than the committed one",
                partition);
    }

    /**
     * Returns whether some consumer of {@code stage} may still have to run: it is incomplete or
     * damaged, or it has no checkpoint and the same holds for one of its own consumers.
     */
    private static boolean hasUncoveredConsumer(
            SimulatedStage stage,
            Predicate<SimulatedStage> hasCheckpoint,
            Predicate<SimulatedStage> isDamaged) {
        List<SimulatedStage> stages = stage.job.stages;
        boolean[] isRead = new boolean[stages.size()];
        for (int index = stages.size() - 1; index > stage.profileIndex; index--) {
            SimulatedStage consumer = stages.get(index);
            if (consumer.completion == null
                    || isDamaged.test(consumer)
                    || (isRead[index] && !hasCheckpoint.test(consumer))) {
                consumer.profile.inputs().forEach(input -> isRead[input.getStageIndex()] = true);
            }
        }
        return isRead[stage.profileIndex];
    }

    private static void checkCompletion(SimulatedStage stage, StageCompleted completion) {
        require(
                completion.getTaskIndexesCount() == 0 || stage.layout.getRunStep() > 0,
                "stage_completed of %s has runs, which its layout does not allow",
                stage);
        int taskIndex = 0;
        long position = 0;
        for (int row = 0; row < completion.getDigestsCount(); row++) {
            SimulatedPartition file = stage.findFile(completion, row);
            PositionRange range =
                    file instanceof SimulatedPiece run ? run.range : Positions.WHOLE_TASK;
            require(
                    file.partitionIndex == taskIndex
                            && range.getFirst() == position
                            && position % Positions.getStep(stage.layout) == 0
                            && (completion.getFirstPositionsCount() == 0
                                    || completion.getFirstPositions(row) == position),
                    "%s does not continue the files before it in stage_completed",
                    file);
            require(
                    file.hasSucceeded()
                            && (stage.isNondeterministic
                                    || completion.getDigests(row) == file.computeDigest(0)),
                    "stage_completed has a digest that no attempt of %s produced",
                    file);
            taskIndex += range.getEnd() == Positions.END ? 1 : 0;
            position = range.getEnd() % Positions.END;
        }
        require(
                taskIndex == stage.partitions.length,
                "stage_completed of %s does not cover all tasks",
                stage);
    }

    private static void checkCommit(SimulatedJob job, CommitDecided commit) {
        Map<String, List<SimulatedStage>> sinksByOutputName =
                job.stages.stream()
                        .filter(stage -> stage.profile.isSink())
                        .collect(Collectors.groupingBy(sink -> sink.plan.getOutputName()));
        require(
                commit.getOutputsCount() == sinksByOutputName.size(),
                "the commit of job %s has a wrong number of outputs",
                job.jobId);
        for (CommittedOutput output : commit.getOutputsList()) {
            int endIndex = 0;
            for (SimulatedStage sink :
                    Objects.requireNonNull(sinksByOutputName.remove(output.getOutputName()))) {
                int firstIndex = endIndex;
                endIndex += sink.partitions.length;
                require(
                        endIndex <= output.getObjectIdsCount(),
                        "the commit lacks parts of %s",
                        sink);
                checkObjects(sink, output.getObjectIdsList().subList(firstIndex, endIndex));
                require(
                        output.getDigestsList()
                                        .subList(firstIndex, endIndex)
                                        .equals(getCompletion(sink).getDigestsList())
                                && output.getLengthsList()
                                        .subList(firstIndex, endIndex)
                                        .equals(
                                                Arrays.stream(sink.partitions)
                                                        .map(partition -> partition.storedBytes)
                                                        .toList()),
                        "the commit of %s has wrong digests or lengths",
                        sink);
            }
            require(
                    endIndex == output.getObjectIdsCount(),
                    "the commit has further parts of %s",
                    output.getOutputName());
        }
    }

    private static void checkJobEnd(SimulatedJob job, JobReport report) {
        if (report.getState().equals(JobStates.FAILED)) {
            require(
                    job.hasFailureCause && !job.isCommitDecided,
                    "a job without a fault of its own failed: %s",
                    report.getFailure().getMessage());
        }
        require(
                report.getState().equals(JobStates.COMPLETED) == job.isCommitDecided,
                "state=%s of job_ended contradicts the commit decision",
                report.getState());
    }

    private static void checkObjects(SimulatedStage stage, List<Long> objectIds) {
        require(
                objectIds.size() == stage.files.length,
                "a record does not list one object per partition of %s",
                stage);
        for (SimulatedPartition partition : stage.files) {
            checkObject(partition, objectIds.get(partition.rowIndex));
        }
    }

    private static void checkObject(SimulatedPartition partition, long objectId) {
        PartitionContent content = partition.stage.objects.get(objectId);
        require(
                content != null
                        && content.partition().equals(partition)
                        && content.digest()
                                == getCompletion(partition.stage).getDigests(partition.rowIndex),
                "a record lists an object for %s that is absent or has another digest",
                partition);
    }

    private static StageCompleted getCompletion(SimulatedStage stage) {
        if (stage.completion == null) {
            throw new InvariantViolationException(
                    "the output of %s was used before its stage_completed was committed"
                            .formatted(stage));
        }
        return stage.completion;
    }

    static void require(boolean condition, String format, Object subject) {
        if (!condition) {
            throw new InvariantViolationException(format.formatted(subject));
        }
    }
}
