package io.spotline.scheduler.transfer;

import io.spotline.protocol.message.CheckpointReleased;
import io.spotline.protocol.message.CheckpointRepaired;
import io.spotline.protocol.message.CheckpointSaved;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.lineage.Lineage;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobListener;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Queues the uploads of checkpoints, runs their restores, and proposes and applies their records.
 * The results of nondeterministic stages block their consumers, so their uploads are urgent.
 */
public final class CheckpointTransfers implements JobListener {
    private static final int RESTORES_PER_WORKER = 2;
    private static final int MAX_RESTORE_COUNT = 128;

    /** The restore of a smaller file mostly waits for replies, so more of them run at a time. */
    private static final long SMALL_FILE_BYTES = 256 << 10;

    private static final int SMALL_FILE_FACTOR = 8;

    private record Restore(Partition partition, WorkerState worker, long objectId) {}

    private final Map<Long, Restore> restoresById = new LinkedHashMap<>();

    /** Partitions without an object, of pending checkpoints and of saved ones that need repair. */
    private final Set<Partition> unsavedPartitions = new LinkedHashSet<>();

    private final Map<StageRun, Integer> unsavedCountsByStage = new LinkedHashMap<>();

    /** Completed nondeterministic stages, whose objects exist and whose record is due. */
    private final List<StageRun> uploadedStages = new ArrayList<>();

    private final Fleet fleet;
    private final Lineage lineage;
    private final Attempts attempts;
    private final StoreUploader uploader;
    private final Outbox outbox;

    private long lastPassMicros;
    private int restoreCursor;

    public CheckpointTransfers(
            Fleet fleet,
            Lineage lineage,
            Attempts attempts,
            StoreUploader uploader,
            Outbox outbox) {
        this.uploader = uploader;
        this.fleet = fleet;
        this.lineage = lineage;
        this.attempts = attempts;

        this.outbox = outbox;
    }

    public List<StageRun> getPendingStages(JobRun job) {
        return unsavedCountsByStage.keySet().stream().filter(stage -> stage.job == job).toList();
    }

    /** Starts or resumes a checkpoint. Its lost partitions are rebuilt for it. */
    public void startCheckpoint(StageRun stage) {
        stage.checkpoint.state = CheckpointState.PENDING;
        unsavedCountsByStage.put(stage, 0);
        for (Partition partition : stage.partitions) {
            if (partition.objectId == 0) {
                unsavedPartitions.add(partition);
                unsavedCountsByStage.merge(stage, 1, Integer::sum);
                lineage.addDemand(partition, 1);
            }
        }
        proposeIfUploaded(stage);
    }

    /** Call when {@code stage} has completed, also by the record of an earlier leader. */
    public void applyCompletion(StageRun stage) {
        if (stage.plan.getIsNondeterministic()) {
            uploadedStages.add(stage);
        }
    }

    /** Stops uploading a pending checkpoint. Its objects stay, so it can be resumed. */
    public void suspendCheckpoint(StageRun stage) {
        if (unsavedCountsByStage.remove(stage) != null) {
            stage.checkpoint.state = CheckpointState.NONE;
            for (Partition partition : stage.partitions) {
                if (unsavedPartitions.remove(partition)) {
                    lineage.addDemand(partition, -1);
                }
            }
        }
    }

    /**
     * Gives up the checkpoint of a stage that no rebuild can reach any more. The repair of a later
     * checkpoint or of a part can, so that of a nondeterministic stage stays until the job ends. So
     * does one that is being copied to a cache.
     */
    public void releaseCheckpoint(StageRun stage) {
        boolean hasObjects =
                stage.checkpoint.state != CheckpointState.NONE
                        || stage.checkpoint.uploadedBytes > 0
                        || stage.checkpoint.hasStoreCopies;
        if (hasObjects
                && stage.checkpoint.state != CheckpointState.RELEASED
                && !stage.plan.getIsNondeterministic()) {
            applyRelease(stage);
            outbox.proposeRecord(
                    stage.job.id,
                    MetadataRecord.newBuilder()
                            .setCheckpointReleased(
                                    CheckpointReleased.newBuilder().setStageIndex(stage.index)));
        }
    }

    public void applyRelease(StageRun stage) {
        suspendCheckpoint(stage);
        stage.checkpoint.state = CheckpointState.RELEASED;
        stage.getLoadedPartitions().forEach(unsavedPartitions::remove);
        stage.lineage.restorableIndexes.stream()
                .mapToObj(stage.partitions::get)
                .forEach(lineage::markChanged);
    }

    public void applySave(StageRun stage, CheckpointSaved record) {
        stage.job.savedCheckpointCount++;
        stage.job.savedCheckpointBytes += stage.results.storedBytes;
        if (stage.checkpoint.state != CheckpointState.RELEASED && stage.branch == null) {
            outbox.logMessage(stage.job.id, "saved the checkpoint of " + stage);
        }
        adoptCheckpoint(stage, record.getObjectIdsList());
    }

    /** Takes {@code objectIds}, which this job or the one that it resumes has saved. */
    public void adoptCheckpoint(StageRun stage, List<Long> objectIds) {
        stage.checkpoint.wasSaved = true;
        stage.job.advancedStages.addAll(stage.consumers);
        if (stage.checkpoint.state != CheckpointState.RELEASED) {
            suspendCheckpoint(stage);
            stage.checkpoint.state = CheckpointState.SAVED;
            if (!stage.isLoaded()) {
                stage.loader.adoptObjectIds(objectIds);
            }
            for (Partition partition : stage.getLoadedPartitions()) {
                partition.recordObject(objectIds.get(partition.index));
                lineage.markChanged(partition);
                // Promise: progress never rolls back past a saved checkpoint.
                partition.task.attempts.forEach(attempts::cancelAttempt);
            }
        }
        Lineage.updateRetention(stage);
    }

    public void applyRepair(StageRun stage, CheckpointRepaired record) {
        Partition partition = stage.partitions.get(record.getPartitionIndex());
        partition.recordObject(record.getObjectId());
        // The leader that counted the corruption can die before its next accounting record.
        JobRun job = stage.job;
        job.counters.setCorruptCheckpointPartitionCount(
                Math.max(job.counters.getCorruptCheckpointPartitionCount(), ++job.repairCount));
        unsavedPartitions.remove(partition);
        lineage.markChanged(partition);
    }

    /** Records an object that a worker has uploaded, for this leader or an earlier one. */
    public void acceptObject(Partition partition, long objectId) {
        StageRun stage = partition.stage;
        if (partition.objectId != 0
                || stage.checkpoint.state == CheckpointState.RELEASED
                || stage.checkpoint.state == CheckpointState.SAVED) {
            return;
        }
        partition.recordObject(objectId);
        stage.checkpoint.uploadedBytes += partition.storedBytes;
        stage.checkpoint.uploadedCount++;
        if (stage.plan.getIsNondeterministic()) {
            lineage.markChanged(partition);
            stage.job.advancedStages.add(stage);
        }
        if (unsavedPartitions.remove(partition)) {
            lineage.addDemand(partition, -1);
            unsavedCountsByStage.merge(stage, -1, Integer::sum);
            proposeIfUploaded(stage);
        }
    }

    private void proposeIfUploaded(StageRun stage) {
        if (unsavedCountsByStage.remove(stage, 0)) {
            stage.checkpoint.state = CheckpointState.PROPOSED;
            CheckpointSaved.Builder record =
                    CheckpointSaved.newBuilder().setStageIndex(stage.index);
            stage.partitions.forEach(partition -> record.addObjectIds(partition.objectId));
            outbox.proposeRecord(
                    stage.job.id, MetadataRecord.newBuilder().setCheckpointSaved(record));
        }
    }

    public void finishUpload(Partition partition, TransferFinished result) {
        boolean isTracked = uploader.finishUpload(result.getTransferId(), result.getOutcome());
        if (result.getOutcome() != TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED) {

            // Other partitions go first, in case only this holder cannot reach the store.
            if (unsavedPartitions.remove(partition)) {
                unsavedPartitions.add(partition);
            }
            return;
        }
        JobRun job = partition.stage.job;
        StoreUploader.countUpload(partition);
        if (partition.stage.plan.getIsNondeterministic()
                && result.getPartition().getDigest() != partition.digest) {
            // The result was lost and replaced during its upload.
            return;
        }
        if (partition.stage.checkpoint.state != CheckpointState.SAVED) {
            acceptObject(partition, result.getTransferId());
        } else if (isTracked && unsavedPartitions.remove(partition)) {
            outbox.proposeRecord(
                    job.id,
                    MetadataRecord.newBuilder()
                            .setCheckpointRepaired(
                                    CheckpointRepaired.newBuilder()
                                            .setStageIndex(partition.stage.index)
                                            .setPartitionIndex(partition.index)
                                            .setObjectId(result.getTransferId())));
        }
    }

    public void finishRestore(Partition partition, TransferFinished result) {
        Restore restore = removeRestore(result.getTransferId());
        JobRun job = partition.stage.job;
        TransferOutcome outcome = RestoreFailures.reviewRestore(partition, result, outbox);
        if (outcome == TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED) {
            countRestore(partition);
        } else if (restore != null && outcome == TransferOutcome.TRANSFER_OUTCOME_FAILED) {
            fleet.startBackoff(restore.worker(), outbox.getNowMicros());
        } else if (restore != null
                && partition.isCheckpointed()
                && partition.objectId == restore.objectId()) {
            partition.discardObject();
            unsavedPartitions.add(partition);
            job.counters.setCorruptCheckpointPartitionCount(
                    job.counters.getCorruptCheckpointPartitionCount() + 1);
            outbox.logMessage(
                    job.id,
                    "checkpoint object of "
                            + partition.task
                            + " is corrupt or absent"
                            + (partition.isIrreplaceable() ? "" : "; repairing it from lineage"));
        }
    }

    static void countRestore(Partition file) {
        JobReport.Builder counters = file.stage.job.counters;
        file.stage.counters.recordRestore();
        counters.setRestoredPartitionCount(counters.getRestoredPartitionCount() + 1)
                .setRestoredBytes(counters.getRestoredBytes() + (double) file.storedBytes);
    }

    public void removeWorker(WorkerState worker) {
        uploader.removeWorker(worker);
        removeRestores(restore -> restore.worker() == worker);
    }

    @Override
    public void removeJob(JobRun job) {
        removeRestores(restore -> restore.partition().stage.job == job);
        unsavedPartitions.removeIf(partition -> partition.stage.job == job);
        lineage.getUnsavedResults().removeIf(partition -> partition.stage.job == job);
        uploadedStages.removeIf(stage -> stage.job == job);
        unsavedCountsByStage.keySet().removeIf(stage -> stage.job == job);
    }

    public boolean isTransferring(WorkerState worker) {
        return uploader.isWriting(worker)
                || restoresById.values().stream().anyMatch(restore -> restore.worker() == worker);
    }

    private void removeRestores(Predicate<Restore> predicate) {
        restoresById.entrySet().stream()
                .filter(entry -> predicate.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::removeRestore);
    }

    private @Nullable Restore removeRestore(long transferId) {
        Restore restore = restoresById.remove(transferId);
        if (restore != null) {
            restore.partition().isRestoring = false;
            restore.partition().stage.checkpoint.restoreCount--;
            lineage.markChanged(restore.partition());
        }
        return restore;
    }

    public void startTransfers(List<JobRun> jobs) {
        long nowMicros = outbox.getNowMicros();
        double elapsedSeconds = lastPassMicros == 0 ? 0 : (nowMicros - lastPassMicros) / 1e6;
        lastPassMicros = nowMicros;
        for (JobRun job : jobs) {
            if (!getPendingStages(job).isEmpty()) {
                job.counters.setCheckpointPendingSeconds(
                        job.counters.getCheckpointPendingSeconds() + elapsedSeconds);
            }
            startRestores(job);
        }
        uploader.setStoreBusy(!restoresById.isEmpty() || attempts.isStoreInUse());
        startUploads(lineage.getUnsavedResults(), /* isUrgent= */ true);
        if (jobs.size() != 1 || !isWritingOutput(jobs.getFirst())) {
            startUploads(unsavedPartitions, /* isUrgent= */ false);
        }
        uploadedStages.stream()
                .filter(stage -> stage.checkpoint.state == CheckpointState.NONE)
                .forEach(this::startCheckpoint);
        uploadedStages.clear();
        uploader.observeBandwidth(elapsedSeconds);
    }

    /**
     * Each second of the store's cap that a checkpoint takes from the output delays the job's end.
     */
    private static boolean isWritingOutput(JobRun job) {
        return job.policy.isAdaptive()
                && job.branches.getScatters().isEmpty()
                && job.runningStages.stream()
                        .anyMatch(
                                stage ->
                                        stage.isSink()
                                                && stage.attempts.stream()
                                                        .anyMatch(Attempt::isUploading));
    }

    private void startRestores(JobRun job) {
        int maxRestoreCount =
                Math.min(MAX_RESTORE_COUNT, RESTORES_PER_WORKER * fleet.getWorkersByLoad().size());
        for (Iterator<StageRun> stages = job.restorableStages.iterator();
                stages.hasNext() && restoresById.size() < SMALL_FILE_FACTOR * maxRestoreCount; ) {
            StageRun stage = stages.next();
            if (stage.isYieldingDisks()) {
                continue;
            }
            List<WorkerState> workers =
                    fleet.getWorkersByLoad().stream().filter(fleet::mayUseStore).toList();
            for (int index; (index = stage.lineage.restorableIndexes.nextSetBit(0)) >= 0; ) {
                Partition partition = stage.partitions.get(index);
                int factor = partition.storedBytes < SMALL_FILE_BYTES ? SMALL_FILE_FACTOR : 1;
                if (restoresById.size() >= factor * maxRestoreCount) {
                    return;
                }
                stage.lineage.restorableIndexes.clear(index);
                partition.isRestoring = true;
                stage.checkpoint.restoreCount++;
                restoreCursor = (restoreCursor + 1) % workers.size();
                startRestore(partition, workers.get(restoreCursor));
            }
            stages.remove();
        }
    }

    private void startRestore(Partition partition, WorkerState worker) {
        Transfer.Builder transfer = createTransfer(partition, TransferKind.TRANSFER_KIND_RESTORE);
        restoresById.put(
                transfer.getTransferId(), new Restore(partition, worker, partition.objectId));
        outbox.getMessage(worker).addTransfers(transfer);
    }

    private void startUploads(Set<Partition> partitions, boolean isUrgent) {
        for (Partition partition : partitions) {
            if (!uploader.hasCapacity(isUrgent)) {
                return;
            }
            if (!partition.isUploading
                    && !partition.holders.isEmpty()
                    && (!partition.stage.job.isEnding || partition.stage.job.cache.isSaving())) {
                partition.isUploading =
                        uploader.tryUpload(
                                partition,
                                createTransfer(partition, TransferKind.TRANSFER_KIND_UPLOAD),
                                () -> partition.isUploading = false);
            }
        }
    }

    private Transfer.Builder createTransfer(Partition partition, TransferKind kind) {
        return partition.createTransfer(outbox.createId(), kind).setObjectId(partition.objectId);
    }
}
