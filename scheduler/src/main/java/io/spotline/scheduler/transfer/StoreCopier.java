package io.spotline.scheduler.transfer;

import io.spotline.protocol.message.Transfer;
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
import java.util.HashMap;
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

    private record Restore(Partition file, WorkerState worker) {}

    private final Map<Long, Restore> restoresById = new LinkedHashMap<>();
    private final Map<Long, Partition> uploadedFilesById = new HashMap<>();
    private final SequencedSet<Partition> uploadCandidates = new LinkedHashSet<>();
    private final Set<Partition> restoringFiles = new HashSet<>();
    private final Fleet fleet;
    private final Lineage lineage;
    private final StoreUploader uploader;
    private final Outbox outbox;
    private final StoreCopyRecorder recorder;

    private int restoreCursor;

    public StoreCopier(Fleet fleet, Lineage lineage, StoreUploader uploader, Outbox outbox) {
        this.uploader = uploader;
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
        restoresById.entrySet().stream()
                .filter(
                        entry ->
                                entry.getValue().file.stage.job.isEnding
                                        || !canTransfer(entry.getValue().worker))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::removeRestore);
        startRestores();
        recorder.proposeRecordIfDue();

        while (!uploadCandidates.isEmpty() && uploader.hasStoreCopyCapacity()) {
            Partition file = uploadCandidates.removeFirst();
            if (lacksCopy(file)
                    && !uploadedFilesById.containsValue(file)
                    && !file.holders.isEmpty()
                    && canTransfer(StoreUploader.chooseWriter(file.holders))
                    && policy.test(file)) {
                startUpload(file);
            }
        }
    }

    static boolean canTransfer(WorkerState worker) {
        return worker.isRegistered && !worker.isUnreachable() && !worker.hasStoreQuarantine;
    }

    private void startUpload(Partition file) {
        markCopied(file.stage);
        Transfer.Builder transfer = createTransfer(file, TransferKind.TRANSFER_KIND_UPLOAD);
        long transferId = transfer.getTransferId();
        Runnable endListener =
                () -> {
                    uploadedFilesById.remove(transferId);
                    offerFile(file);
                };
        if (uploader.tryUpload(file, transfer, endListener)) {
            uploadedFilesById.put(transferId, file);
        }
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
                && restoresById.size() < MAX_TRANSFER_COUNT) {
            Partition file = lostFiles.removeFirst();
            if (!isInUse(file) || file.isAvailable() || restoringFiles.contains(file)) {
                continue;
            }
            if (file.stage.job.awaitedJob != null || file.stage.isYieldingDisks()) {
                suspendedFiles.add(file);
            } else if (file.hasStoreCopy()) {
                restoreCursor = (restoreCursor + 1) % workers.size();
                startRestore(file, workers.get(restoreCursor));
            } else {
                lineage.markChanged(file.task.partition);
            }
        }
        lostFiles.addAll(suspendedFiles);
    }

    private void startRestore(Partition file, WorkerState worker) {
        Transfer.Builder transfer = createTransfer(file, TransferKind.TRANSFER_KIND_RESTORE);
        restoringFiles.add(file);
        restoresById.put(transfer.getTransferId(), new Restore(file, worker));
        outbox.getMessage(worker).addTransfers(transfer);
    }

    private Transfer.Builder createTransfer(Partition file, TransferKind kind) {
        return file.createTransfer(outbox.createId(), kind)
                .setStoreCopy(true)
                .setObjectId(file.storeCopyId)
                .setComputeMicros(file.computeMicros);
    }

    /** Applies the end of a transfer. The caller accepts a restored file. */
    public void finishTransfer(TransferFinished result) {
        Partition uploadedFile = uploadedFilesById.get(result.getTransferId());
        Restore restore = restoresById.get(result.getTransferId());
        if (uploadedFile != null) {
            finishUpload(uploadedFile, result);
        } else if (restore != null) {
            finishRestore(restore, RestoreFailures.reviewRestore(restore.file, result, outbox));
            removeRestore(result.getTransferId());
        }
    }

    private void finishUpload(Partition file, TransferFinished result) {
        if (result.getOutcome() == TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED) {
            StoreUploader.countUpload(file);
            // A file that was lost meanwhile is already being recomputed.
            if (file.isAvailable()) {
                file.storeCopyId = result.getTransferId();
                recorder.markChanged(file.stage);
            }
        }
        uploader.finishUpload(result.getTransferId(), result.getOutcome());
    }

    private void finishRestore(Restore restore, TransferOutcome outcome) {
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

    private void removeRestore(long transferId) {
        Partition file = Objects.requireNonNull(restoresById.remove(transferId)).file;
        restoringFiles.remove(file);
        if (isInUse(file)) {
            lineage.markChanged(file.task.partition);
        }
    }
}
