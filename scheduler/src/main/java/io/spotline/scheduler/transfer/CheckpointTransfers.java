package io.spotline.scheduler.transfer;

import io.spotline.protocol.message.CheckpointReleased;
import io.spotline.protocol.message.CheckpointRepaired;
import io.spotline.protocol.message.CheckpointSaved;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.scheduler.estimate.StoreBandwidthEstimator;
import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.lineage.Lineage;
import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobListener;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Paces the object store traffic of checkpoints, and proposes and applies their records. A few
 * uploads run at full speed, so that a revocation wastes little, and they yield to restores, input
 * and output, which block progress. So do the results of nondeterministic stages, which go first.
 */
public final class CheckpointTransfers implements JobListener {
    private static final int YIELDING_UPLOAD_COUNT = 2;
    private static final int MIN_UPLOAD_COUNT = 4;
    private static final int MAX_UPLOAD_COUNT = 32;

    /**
     * While uploads are this small and quick, request latency limits throughput, so more of them
     * run.
     */
    private static final long MIN_UPLOAD_BYTES = 32L << 20;

    private static final long MIN_YIELDING_UPLOAD_BYTES = 8L << 20;

    private static final long MAX_LATENCY_MICROS = 250_000;

    private static final int RESTORES_PER_WORKER = 2;
    private static final int MAX_RESTORE_COUNT = 128;
    private static final long RETRY_DELAY_MICROS = 200_000;
    private static final int FAILING_WRITER_THRESHOLD = 2;
    static final Comparator<WorkerState> WRITER_ORDER =
            Comparator.<WorkerState, Boolean>comparing(holder -> !holder.reachesStore)
                    .thenComparingInt(holder -> holder.failedUploadCount)
                    .thenComparing(holder -> holder.isDraining || !holder.isHealthy());

    private record StoreTransfer(
            Partition partition, WorkerState worker, long objectId, long startMicros) {}

    private final Map<Long, StoreTransfer> uploadsById = new LinkedHashMap<>();
    private final Map<Long, StoreTransfer> restoresById = new LinkedHashMap<>();

    /** Partitions without an object, of pending checkpoints and of saved ones that need repair. */
    private final Set<Partition> unsavedPartitions = new LinkedHashSet<>();

    private final Map<StageRun, Integer> unsavedCountsByStage = new LinkedHashMap<>();

    /** Completed nondeterministic stages, whose objects exist and whose record is due. */
    private final List<StageRun> uploadedStages = new ArrayList<>();

    private final Fleet fleet;
    private final Lineage lineage;
    private final Attempts attempts;
    private final Replicator replicator;
    private final Outbox outbox;
    private final StoreBandwidthEstimator bandwidth;
    private long uploadingBytes;
    private long lastUploadMicros = MAX_LATENCY_MICROS;
    private long retryMicros;
    private long lastPassMicros;
    private int restoreCursor;

    public CheckpointTransfers(
            Fleet fleet,
            Lineage lineage,
            Attempts attempts,
            Replicator replicator,
            StoreBandwidthEstimator bandwidth,
            Outbox outbox) {
        this.replicator = replicator;
        this.fleet = fleet;
        this.lineage = lineage;
        this.attempts = attempts;
        this.bandwidth = bandwidth;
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
     * checkpoint or of a part can, so that of a nondeterministic stage stays until the job ends.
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
        stage.partitions.forEach(unsavedPartitions::remove);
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
            for (Partition partition : stage.partitions) {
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
        StoreTransfer upload = uploadsById.get(result.getTransferId());
        boolean isTracked = removeTransfer(result.getTransferId());
        if (upload != null) {
            recordUploadOutcome(upload, result.getOutcome());
        }
        if (result.getOutcome() != TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED) {
            retryMicros = outbox.getNowMicros() + RETRY_DELAY_MICROS;
            // Other partitions go first, in case only this holder cannot reach the store.
            if (unsavedPartitions.remove(partition)) {
                unsavedPartitions.add(partition);
            }
            return;
        }
        JobRun job = partition.stage.job;
        job.counters.setUploadedBytes(
                job.counters.getUploadedBytes() + (double) partition.storedBytes);
        if (isTracked) {
            bandwidth.addUpload(partition.storedBytes);
        }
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

    /** A partition whose holders all fail their uploads is copied to one more worker. */
    private void recordUploadOutcome(StoreTransfer upload, TransferOutcome outcome) {
        WorkerState writer = upload.worker();
        writer.failedUploadCount =
                outcome == TransferOutcome.TRANSFER_OUTCOME_FAILED
                        ? writer.failedUploadCount + 1
                        : 0;
        Partition partition = upload.partition();
        if (writer.reachesStore
                && partition.holders.stream()
                        .allMatch(holder -> holder.failedUploadCount >= FAILING_WRITER_THRESHOLD)) {
            replicator.addHolder(partition);
        }
    }

    public void finishRestore(Partition partition, TransferFinished result) {
        StoreTransfer restore = restoresById.get(result.getTransferId());
        removeTransfer(result.getTransferId());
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
        removeTransfers(transfer -> transfer.worker() == worker);
    }

    @Override
    public void removeJob(JobRun job) {
        removeTransfers(transfer -> transfer.partition().stage.job == job);
        unsavedPartitions.removeIf(partition -> partition.stage.job == job);
        lineage.getUnsavedResults().removeIf(partition -> partition.stage.job == job);
        uploadedStages.removeIf(stage -> stage.job == job);
        unsavedCountsByStage.keySet().removeIf(stage -> stage.job == job);
    }

    public boolean isTransferring(WorkerState worker) {
        return Stream.concat(uploadsById.values().stream(), restoresById.values().stream())
                .anyMatch(transfer -> transfer.worker() == worker);
    }

    private void removeTransfers(Predicate<StoreTransfer> predicate) {
        Stream.concat(uploadsById.entrySet().stream(), restoresById.entrySet().stream())
                .filter(entry -> predicate.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::removeTransfer);
    }

    private boolean removeTransfer(long transferId) {
        StoreTransfer upload = uploadsById.remove(transferId);
        if (upload != null) {
            upload.partition().isUploading = false;
            uploadingBytes -= upload.partition().storedBytes;
            lastUploadMicros = outbox.getNowMicros() - upload.startMicros();
        }
        StoreTransfer restore = restoresById.remove(transferId);
        if (restore != null) {
            restore.partition().isRestoring = false;
            restore.partition().stage.checkpoint.restoreCount--;
            lineage.markChanged(restore.partition());
        }
        return upload != null || restore != null;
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
        boolean mustYield = !restoresById.isEmpty() || attempts.isStoreInUse();
        if (nowMicros >= retryMicros) {
            startUploads(lineage.getUnsavedResults(), /* mustYield= */ false);
            startUploads(unsavedPartitions, mustYield);
        }
        uploadedStages.stream()
                .filter(stage -> stage.checkpoint.state == CheckpointState.NONE)
                .forEach(this::startCheckpoint);
        uploadedStages.clear();
        bandwidth.observeInterval(
                elapsedSeconds,
                uploadsById.size(),
                !mustYield && uploadsById.size() >= MIN_UPLOAD_COUNT,
                uploadingBytes >= MIN_YIELDING_UPLOAD_BYTES || !isLatencyBound(mustYield));
    }

    private boolean isLatencyBound(boolean mustYield) {
        return uploadingBytes < (mustYield ? MIN_YIELDING_UPLOAD_BYTES : MIN_UPLOAD_BYTES)
                && lastUploadMicros < MAX_LATENCY_MICROS;
    }

    private void startRestores(JobRun job) {
        int maxRestoreCount =
                Math.min(MAX_RESTORE_COUNT, RESTORES_PER_WORKER * fleet.getWorkersByLoad().size());
        for (Iterator<StageRun> stages = job.restorableStages.iterator();
                stages.hasNext() && restoresById.size() < maxRestoreCount; ) {
            StageRun stage = stages.next();
            if (stage.isYieldingDisks()) {
                continue;
            }
            List<WorkerState> workers =
                    fleet.getWorkersByLoad().stream().filter(fleet::mayUseStore).toList();
            for (int index;
                    restoresById.size() < maxRestoreCount
                            && (index = stage.lineage.restorableIndexes.nextSetBit(0)) >= 0; ) {
                Partition partition = stage.partitions.get(index);
                stage.lineage.restorableIndexes.clear(index);
                partition.isRestoring = true;
                stage.checkpoint.restoreCount++;
                restoreCursor = (restoreCursor + 1) % workers.size();
                startTransfer(
                        TransferKind.TRANSFER_KIND_RESTORE,
                        partition,
                        workers.get(restoreCursor),
                        restoresById);
            }
            if (stage.lineage.restorableIndexes.isEmpty()) {
                stages.remove();
            }
        }
    }

    private void startUploads(Set<Partition> partitions, boolean mustYield) {
        int maxUploadCount =
                mustYield
                        ? YIELDING_UPLOAD_COUNT
                        : Math.clamp(
                                fleet.getWorkerCount() / 6, MIN_UPLOAD_COUNT, MAX_UPLOAD_COUNT);
        for (Partition partition : partitions) {
            if (uploadsById.size()
                    >= (isLatencyBound(mustYield) ? MAX_UPLOAD_COUNT : maxUploadCount)) {
                return;
            }
            if (!partition.isUploading
                    && !partition.holders.isEmpty()
                    && (!partition.stage.job.isEnding || partition.stage.job.cache.isSaving())) {
                WorkerState writer = Collections.min(partition.holders, WRITER_ORDER);
                // Without a holder that reaches the store, the upload waits for another copy.
                if (fleet.mayUseStore(writer) || !replicator.addHolder(partition)) {
                    partition.isUploading = true;
                    uploadingBytes += partition.storedBytes;
                    startTransfer(
                            TransferKind.TRANSFER_KIND_UPLOAD, partition, writer, uploadsById);
                }
            }
        }
    }

    private void startTransfer(
            TransferKind kind,
            Partition partition,
            WorkerState worker,
            Map<Long, StoreTransfer> transfersById) {
        long transferId = outbox.createId();
        transfersById.put(
                transferId,
                new StoreTransfer(partition, worker, partition.objectId, outbox.getNowMicros()));
        outbox.getMessage(worker)
                .addTransfers(
                        partition.createTransfer(transferId, kind).setObjectId(partition.objectId));
    }
}
