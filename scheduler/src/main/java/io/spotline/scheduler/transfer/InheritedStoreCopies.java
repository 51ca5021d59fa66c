package io.spotline.scheduler.transfer;

import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.StoreCopies;
import io.spotline.protocol.message.StoreCopy;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.Piece;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Takes over the store copies that an earlier leader has recorded. A file that neither a worker nor
 * a completion record describes is restored first, because only the file has the sizes of its
 * buckets. Its stage starts no task meanwhile.
 */
public final class InheritedStoreCopies {
    /** After this many failed restores, a file is recomputed. */
    private static final int MAX_FAILURE_COUNT = 3;

    private record Entry(StageRun stage, StoreCopy copy, int failureCount) {
        PartitionKey createKey() {
            return PartitionKey.newBuilder()
                    .setJobId(stage.job.id)
                    .setStageIndex(stage.index)
                    .setPartitionIndex(copy.getPartitionIndex())
                    .setPieceId(copy.getPieceId())
                    .setRunId(copy.getRunId())
                    .build();
        }
    }

    private record Restore(Entry entry, WorkerState worker) {}

    private final List<Entry> newEntries = new ArrayList<>();
    private final Queue<Entry> queuedEntries = new ArrayDeque<>();
    private final Map<Long, Restore> restoresById = new LinkedHashMap<>();
    private final Fleet fleet;
    private final StoreCopier storeCopier;
    private final Outbox outbox;
    private int restoreCursor;

    public InheritedStoreCopies(Fleet fleet, StoreCopier storeCopier, Outbox outbox) {
        this.fleet = fleet;
        this.storeCopier = storeCopier;
        this.outbox = outbox;
    }

    public void addCopies(JobRun job, StoreCopies record) {
        StageRun stage = job.stages.get(record.getStageIndex());
        storeCopier.markCopied(stage);
        stage.checkpoint.inheritedCopyCount += record.getCopiesCount();
        record.getCopiesList().forEach(copy -> newEntries.add(new Entry(stage, copy, 0)));
    }

    /** Call before each dispatch, once the workers' inventories have been adopted. */
    public void adoptCopies() {
        for (Map.Entry<Long, Restore> restore : List.copyOf(restoresById.entrySet())) {
            if (restore.getValue().entry.stage.job.isEnding
                    || !StoreCopier.canTransfer(restore.getValue().worker)) {
                newEntries.add(restore.getValue().entry);
                restoresById.remove(restore.getKey());
            }
        }
        for (Entry entry : newEntries) {
            if (needsRestore(entry)) {
                queuedEntries.add(entry);
            } else {
                finishEntry(entry);
            }
        }
        newEntries.clear();
        if (!queuedEntries.isEmpty()) {
            startRestores(storeCopier.listRestoreWorkers());
        }
    }

    private void startRestores(List<WorkerState> workers) {
        while (!queuedEntries.isEmpty()
                && !workers.isEmpty()
                && restoresById.size() < StoreCopier.MAX_TRANSFER_COUNT) {
            Entry entry = queuedEntries.remove();
            if (needsRestore(entry)) {
                restoreCursor = (restoreCursor + 1) % workers.size();
                startRestore(entry, workers.get(restoreCursor));
            } else {
                finishEntry(entry);
            }
        }
    }

    private static boolean needsRestore(Entry entry) {
        boolean isUnfinished =
                !entry.stage.progress.isCompletionProposed
                        && !entry.stage.partitions.get(entry.copy.getPartitionIndex()).hasResult;
        return !entry.stage.job.isEnding
                && (isUnfinished || isPieceOfLostResult(entry))
                && findFile(entry) == null;
    }

    private static boolean isPieceOfLostResult(Entry entry) {
        Partition result = entry.stage.job.findPartition(entry.createKey());
        return entry.copy.getPieceId() != 0 && result != null && result.mustBeComputed();
    }

    private static @Nullable Partition findFile(Entry entry) {
        PartitionKey key = entry.createKey();
        Partition file = entry.stage.job.findPartition(key);
        if (file != null && entry.stage.isPiece(key)) {
            file =
                    file.task.division == null
                            ? null
                            : file.task.division.findPiece(Piece.getId(key));
        }
        return file != null && file.hasResult && file.digest == entry.copy.getDigest()
                ? file
                : null;
    }

    private void startRestore(Entry entry, WorkerState worker) {
        StoreCopy copy = entry.copy;
        Transfer.Builder transfer =
                Transfer.newBuilder()
                        .setTransferId(outbox.createId())
                        .setKind(TransferKind.TRANSFER_KIND_RESTORE)
                        .setStoreCopy(true)
                        .setKey(entry.createKey())
                        .setDigest(copy.getDigest())
                        .setObjectId(copy.getObjectId())
                        .setComputeMicros(copy.getComputeMicros())
                        .setBucketSampleStride(entry.stage.layout.getBucketSampleStride());
        if (copy.hasPieceRange()) {
            transfer.setPieceRange(copy.getPieceRange()).setInputDigests(copy.getInputDigests());
        }
        if (copy.hasSideOutput()) {
            transfer.setSideOutput(copy.getSideOutput());
        }
        restoresById.put(transfer.getTransferId(), new Restore(entry, worker));
        outbox.getMessage(worker).addTransfers(transfer);
    }

    public boolean hasRestore(long transferId) {
        return restoresById.containsKey(transferId);
    }

    /** Returns the accepted file, if any, of a transfer of {@link #hasRestore}. */
    public @Nullable Partition findRestoredFile(long transferId) {
        return findFile(Objects.requireNonNull(restoresById.get(transferId)).entry);
    }

    /** Call for a transfer of {@link #hasRestore}, after its file, if any, has been accepted. */
    public void finishRestore(TransferFinished result) {
        Restore restore = Objects.requireNonNull(restoresById.remove(result.getTransferId()));
        Entry entry = restore.entry;
        Partition file = findFile(entry);
        if (result.getOutcome() == TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED && file != null) {
            CheckpointTransfers.countRestore(file);
        }
        if (result.getOutcome() == TransferOutcome.TRANSFER_OUTCOME_FAILED
                && entry.failureCount + 1 < MAX_FAILURE_COUNT) {
            fleet.startBackoff(restore.worker, outbox.getNowMicros());
            queuedEntries.add(new Entry(entry.stage, entry.copy, entry.failureCount + 1));
        } else {
            finishEntry(entry);
        }
    }

    private void finishEntry(Entry entry) {
        entry.stage.checkpoint.inheritedCopyCount--;
        Partition file = findFile(entry);
        if (file != null && !entry.stage.job.isEnding) {
            storeCopier.adoptCopy(file, entry.copy.getObjectId());
        }
    }
}
