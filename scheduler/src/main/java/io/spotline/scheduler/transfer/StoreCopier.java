package io.spotline.scheduler.transfer;

import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.scheduler.lineage.Lineage;
import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.Piece;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Copies single finished files to the object store before their stage completes, and restores them
 * when no worker has them. The reader of such a store copy verifies the digest.
 */
public final class StoreCopier {
    /** Files outside these bounds are not offered to the policy. */
    private static final long MIN_COMPUTE_MICROS = 250_000;

    private static final long MAX_FILE_BYTES = 64L << 20;

    static final int MAX_TRANSFER_COUNT = 64;

    /** No further upload starts beyond this size, because tasks and checkpoints share the store. */
    private static final long MAX_UPLOADING_BYTES = 8L << 20;

    private static final long RETRY_DELAY_MICROS = 500_000;

    private record StoreTransfer(TransferKind kind, Partition file, WorkerState worker) {
        boolean isUpload() {
            return kind == TransferKind.TRANSFER_KIND_UPLOAD;
        }
    }

    private final Map<Long, StoreTransfer> transfersById = new LinkedHashMap<>();
    private final SequencedSet<Partition> uploadCandidates = new LinkedHashSet<>();
    private final Set<Partition> transferringFiles = new HashSet<>();
    private final Fleet fleet;
    private final Lineage lineage;
    private final Outbox outbox;
    private final StoreCopyRecorder recorder;

    private long uploadingBytes;
    private long uploadRetryMicros;
    private int restoreCursor;

    public StoreCopier(Fleet fleet, Lineage lineage, Outbox outbox) {
        this.fleet = fleet;
        this.lineage = lineage;
        this.outbox = outbox;
        recorder = new StoreCopyRecorder(outbox);
    }

    /** Call when {@code file} has a new holder. */
    public void offerFile(Partition file) {
        if (lacksCopy(file)) {
            uploadCandidates.add(file);
        }
    }

    /** Gives the store copy of {@code run}, if any, to {@code partition}, which replaces it. */
    public void moveCopy(Piece run, Partition partition) {
        partition.storeCopyId = run.storeCopyId;
    }

    /** Forgets the store copy of {@code file}, so that it is not restored. */
    public void discardCopy(Partition file) {
        file.storeCopyId = 0;
    }

    /**
     * Gives {@code file} a store copy that the resumed job or an earlier leader has made; 0 is
     * none.
     */
    public void adoptCopy(Partition file, long objectId) {
        file.storeCopyId = objectId;
        lineage.markChanged(file.task.partition);
    }

    void markCopied(StageRun stage) {
        stage.checkpoint.hasStoreCopies = true;
    }

    List<WorkerState> listRestoreWorkers() {
        return fleet.getWorkersByLoad().stream()
                .filter(worker -> canTransfer(worker) && fleet.mayUseStore(worker))
                .toList();
    }

    /** The partitions of a completed stage are left to its checkpoint. */
    private static boolean lacksCopy(Partition file) {
        return file.storeCopyId == 0
                && file.computeMicros >= MIN_COMPUTE_MICROS
                && file.storedBytes <= MAX_FILE_BYTES
                && (file instanceof Piece piece
                        ? piece.range != null
                        : !file.stage.isCompleted() && !file.stage.plan.getIsNondeterministic())
                && file.stage.checkpoint.state != CheckpointState.RELEASED
                && isInUse(file);
    }

    private static boolean isInUse(Partition file) {
        return !file.stage.job.isEnding && file.isCurrent();
    }

    /** Restores lost files, and then uploads the offered ones that {@code policy} accepts. */
    public void startTransfers(Predicate<Partition> policy) {
        // These transfers may never be reported.
        transfersById.entrySet().stream()
                .filter(entry -> isAbandoned(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::removeTransfer);
        startRestores();
        recorder.proposeRecordIfDue();
        while (!uploadCandidates.isEmpty()
                && transfersById.size() < MAX_TRANSFER_COUNT
                && uploadingBytes < MAX_UPLOADING_BYTES
                && outbox.getNowMicros() >= uploadRetryMicros) {
            Partition file = uploadCandidates.removeFirst();
            if (lacksCopy(file) && !transferringFiles.contains(file) && policy.test(file)) {
                startUpload(file);
            }
        }
    }

    private static boolean isAbandoned(StoreTransfer transfer) {
        return transfer.file.stage.job.isEnding || !canTransfer(transfer.worker);
    }

    static boolean canTransfer(WorkerState worker) {
        return worker.isRegistered && !worker.isUnreachable() && !worker.hasStoreQuarantine;
    }

    private void startUpload(Partition file) {
        file.holders.stream()
                .filter(StoreCopier::canTransfer)
                .min(CheckpointTransfers.WRITER_ORDER)
                .ifPresent(
                        writer -> {
                            markCopied(file.stage);
                            uploadingBytes += file.storedBytes;
                            startTransfer(TransferKind.TRANSFER_KIND_UPLOAD, file, writer);
                        });
    }

    private void startRestores() {
        SequencedSet<Partition> lostFiles = lineage.getLostFilesWithStoreCopy();
        if (lostFiles.isEmpty()) {
            return;
        }
        List<WorkerState> workers = listRestoreWorkers();
        List<Partition> suspendedFiles = new ArrayList<>();
        while (!lostFiles.isEmpty()
                && !workers.isEmpty()
                && transfersById.size() < MAX_TRANSFER_COUNT) {
            Partition file = lostFiles.removeFirst();
            if (!isInUse(file) || file.isAvailable() || transferringFiles.contains(file)) {
                continue;
            }
            if (file.stage.job.awaitedJob != null || file.stage.isYieldingDisks()) {
                suspendedFiles.add(file);
            } else if (file.hasStoreCopy()) {
                restoreCursor = (restoreCursor + 1) % workers.size();
                startTransfer(TransferKind.TRANSFER_KIND_RESTORE, file, workers.get(restoreCursor));
            } else {
                lineage.markChanged(file.task.partition);
            }
        }
        lostFiles.addAll(suspendedFiles);
    }

    private void startTransfer(TransferKind kind, Partition file, WorkerState worker) {
        long transferId = outbox.createId();
        transferringFiles.add(file);
        transfersById.put(transferId, new StoreTransfer(kind, file, worker));
        outbox.getMessage(worker)
                .addTransfers(
                        file.createTransfer(transferId, kind)
                                .setStoreCopy(true)
                                .setObjectId(file.storeCopyId)
                                .setComputeMicros(file.computeMicros));
    }

    /** Applies the end of a transfer. The caller accepts a restored file. */
    public void finishTransfer(TransferFinished result) {
        StoreTransfer transfer = transfersById.get(result.getTransferId());
        if (transfer == null) {
            return;
        }
        if (transfer.isUpload()) {
            finishUpload(transfer, result);
        } else {
            finishRestore(transfer, RestoreFailures.reviewRestore(transfer.file, result, outbox));
        }
        removeTransfer(result.getTransferId());
    }

    private void finishUpload(StoreTransfer upload, TransferFinished result) {
        Partition file = upload.file;
        if (result.getOutcome() != TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED) {
            uploadRetryMicros = outbox.getNowMicros() + RETRY_DELAY_MICROS;
        } else {
            JobReport.Builder counters = file.stage.job.counters;
            counters.setUploadedBytes(counters.getUploadedBytes() + (double) file.storedBytes);
            // A file that was lost meanwhile is already being recomputed.
            if (file.isAvailable()) {
                file.storeCopyId = result.getTransferId();
                recorder.markChanged(file.stage);
            }
        }
    }

    private void finishRestore(StoreTransfer restore, TransferOutcome outcome) {
        Partition file = restore.file;
        if (outcome == TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED) {
            CheckpointTransfers.countRestore(file);
        } else if (outcome == TransferOutcome.TRANSFER_OUTCOME_FAILED) {
            fleet.startBackoff(restore.worker, outbox.getNowMicros());
        } else {
            file.storeCopyId = 0;
            outbox.logMessage(
                    file.stage.job.id,
                    "a store copy of " + file.task + " is corrupt or absent; recomputing it");
        }
    }

    private void removeTransfer(long transferId) {
        StoreTransfer transfer = Objects.requireNonNull(transfersById.remove(transferId));
        Partition file = transfer.file;
        transferringFiles.remove(file);
        if (transfer.isUpload()) {
            uploadingBytes -= file.storedBytes;
            offerFile(file);
        } else if (isInUse(file)) {
            lineage.markChanged(file.task.partition);
        }
    }
}
