package io.spotline.worker.transfer;

import io.spotline.execution.TaskFailedException;
import io.spotline.format.partition.BucketReport;
import io.spotline.format.partition.CorruptPartitionException;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.ObjectFault;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.worker.concurrent.Cancellation;
import io.spotline.worker.disk.DataDirectory;
import io.spotline.worker.disk.DiskBudgetException;
import io.spotline.worker.disk.PartitionId;
import io.spotline.worker.disk.PartitionStore;
import io.spotline.worker.disk.StoredPartition;
import io.spotline.worker.job.DiskMonitor;
import io.spotline.worker.job.TaskServices;
import io.spotline.worker.job.WorkerJob;
import io.spotline.worker.shuffle.PeerDownloader;
import io.spotline.worker.stripe.ShardDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One COPY, RESTORE, UPLOAD or DECODE. The bytes move on a pool thread, and the loop records the
 * result.
 */
public final class PartitionTransfer implements DiskMonitor.FileWriter {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionTransfer.class);

    private final TaskServices services;
    private final PartitionStore partitions;
    private final WorkerJob job;
    private final Transfer transfer;
    private final PartitionId id;
    private final Path downloadFile;
    private final Path shardDirectory;
    private final Cancellation cancellation = new Cancellation();
    private boolean isFinished;
    private volatile String errorMessage = "";
    private volatile boolean exceedsDiskBudget;
    private volatile ObjectFault objectFault = ObjectFault.OBJECT_FAULT_NONE;

    /** {@code newFile} is a verified download that is not yet in the inventory. */
    private record Result(TransferOutcome outcome, PartitionInfo info, @Nullable Path newFile) {}

    public PartitionTransfer(TaskServices services, WorkerJob job, Transfer transfer) {
        this.services = services;
        this.job = job;
        this.transfer = transfer;
        partitions = services.fetchContext().partitions();
        id = PartitionId.fromKey(transfer.getKey());
        downloadFile = partitions.allocateFile(id);
        shardDirectory = services.fetchContext().directory().allocatePath("decode", "");
    }

    @Override
    public WorkerJob getJob() {
        return job;
    }

    public void startTransfer(Runnable finishListener) {
        // Looking the partition up here orders it before the leader's later deletions.
        StoredPartition existing = partitions.acquirePartition(id, transfer.getDigest());
        if (existing == null && transfer.getKind() == TransferKind.TRANSFER_KIND_UPLOAD) {
            partitions.reportIfAbsent(id, transfer.getDigest());
        }
        services.getLoop()
                .runBlocking(
                        () -> cancellation.runInterruptibly(() -> runTransfer(existing)),
                        result -> {
                            isFinished = true;
                            finishListener.run();
                            finishTransfer(result);
                        });
    }

    public void cancelTransfer() {
        cancellation.interruptThreads();
    }

    @Override
    public LongSupplier createSizeProbe() {
        return transfer.getKind() == TransferKind.TRANSFER_KIND_DECODE
                ? () -> downloadFile.toFile().length() + DataDirectory.measureTree(shardDirectory)
                : downloadFile.toFile()::length;
    }

    @Override
    public boolean isFinished() {
        return isFinished;
    }

    @Override
    public void abortWriting(TaskFailedException cause) {
        LOG.info("{} of partition {} is aborted: {}", transfer.getKind(), id, cause.getMessage());
        errorMessage = String.valueOf(cause.getMessage());
        exceedsDiskBudget = cause.getCause() instanceof DiskBudgetException;
        cancelTransfer();
    }

    private Result runTransfer(@Nullable StoredPartition existing) {
        try {
            boolean isValid = existing != null && partitions.verifyPartition(existing);
            if (transfer.getKind() != TransferKind.TRANSFER_KIND_UPLOAD) {
                return existing != null && isValid
                        ? createSuccess(existing.getInfo(), null)
                        : downloadPartition();
            }
            return existing != null && isValid
                    ? uploadPartition(existing)
                    : createFailure(TransferOutcome.TRANSFER_OUTCOME_SOURCE_INVALID);
        } catch (IOException | IllegalArgumentException e) {
            if (!cancellation.isCancelled()) {
                LOG.info("{} of partition {} failed: {}", transfer.getKind(), id, e.toString());
                errorMessage = e.toString();
                objectFault = classifyObjectFault(e);
            }
            return createFailure(
                    isSourceInvalid(e)
                            ? TransferOutcome.TRANSFER_OUTCOME_SOURCE_INVALID
                            : TransferOutcome.TRANSFER_OUTCOME_FAILED);
        } finally {
            if (existing != null) {
                existing.releasePartition();
            }
        }
    }

    private ObjectFault classifyObjectFault(Exception failure) {
        if (transfer.getKind() != TransferKind.TRANSFER_KIND_RESTORE
                || !(failure instanceof StorageException)
                || (failure instanceof StoreUnavailableException e && !e.isInternalError())
                || isSourceInvalid(failure)
                || !canReadJar()) {
            return ObjectFault.OBJECT_FAULT_NONE;
        }
        return failure instanceof StoreUnavailableException
                ? ObjectFault.OBJECT_FAULT_INTERNAL_ERROR
                : ObjectFault.OBJECT_FAULT_REFUSED;
    }

    /** Tells an unreadable object from an outage of the store and from a fault of this worker. */
    private boolean canReadJar() {
        String uri = job.getDefinition().getJarUri();
        try {
            return services.store()
                    .callOnce(
                            store -> {
                                try (InputStream input =
                                        store.openRange(store.headObject(uri), 0, 1)) {
                                    return input.read() >= 0;
                                }
                            });
        } catch (IOException _) {
            return false;
        }
    }

    private boolean isSourceInvalid(Exception failure) {
        return transfer.getKind() != TransferKind.TRANSFER_KIND_UPLOAD
                && (failure instanceof CorruptPartitionException
                        || failure instanceof PeerDownloader.FileAbsentException
                        || failure instanceof ObjectNotFoundException
                        || failure instanceof ObjectChangedException);
    }

    private Result uploadPartition(StoredPartition partition) throws IOException {
        String uri = getCheckpointUri(transfer.getTransferId());
        services.store()
                .callOnce(
                        store -> {
                            store.putFile(uri, partition.getPath());
                            return uri;
                        });
        // The file may have been damaged while the store delayed the upload.
        if (!partitions.verifyPartition(partition)) {
            return createFailure(TransferOutcome.TRANSFER_OUTCOME_SOURCE_INVALID);
        }
        return createSuccess(
                partition.getInfo().toBuilder().setObjectId(transfer.getTransferId()).build(),
                null);
    }

    private Result downloadPartition() throws IOException {
        Path file = downloadFile;
        boolean isCopy = transfer.getKind() == TransferKind.TRANSFER_KIND_COPY;
        long startNanos = services.networkMeter().getThreadNanos();
        try {
            long computeMicros =
                    switch (transfer.getKind()) {
                        case TRANSFER_KIND_COPY -> copyFromPeer(file);
                        case TRANSFER_KIND_DECODE ->
                                ShardDecoder.decodeFile(
                                        services.fetchContext(), transfer, shardDirectory, file);
                        default -> restoreFromStore(file);
                    };
            BucketReport report =
                    new BucketReport(transfer.getBucketSampleStride(), id.partitionIndex());
            PartitionInfo info =
                    StoredPartition.verifyFile(file, transfer.getDigest(), report).toBuilder()
                            .setKey(transfer.getKey())
                            .setComputeMicros(computeMicros)
                            .build();
            if (transfer.hasPieceRange()) {
                info =
                        info.toBuilder()
                                .setPieceRange(transfer.getPieceRange())
                                .setInputDigests(transfer.getInputDigests())
                                .build();
            }
            if (transfer.hasSideOutput()) {
                info = info.toBuilder().setSideOutput(transfer.getSideOutput()).build();
            }
            if (transfer.getKind() != TransferKind.TRANSFER_KIND_RESTORE) {
                services.networkMeter().addStoringTime(startNanos);
            }
            return createSuccess(info, file);
        } catch (IOException e) {
            DataDirectory.deleteTree(file);
            if (isCopy && e instanceof CorruptPartitionException) {
                services.getLoop().postAction(this::requestSourceVerification);
            }
            throw e;
        }
    }

    private void requestSourceVerification() {
        services.fetchContext()
                .peers()
                .requestVerification(transfer.getSource(), id, transfer.getDigest());
    }

    private long copyFromPeer(Path file) throws IOException {

        return services.createDownloader()
                .downloadPartition(transfer.getSource(), id, transfer.getDigest(), file);
    }

    /** Returns the compute time, which the object does not record, from the transfer. */
    private long restoreFromStore(Path file) throws IOException {
        return services.store()
                .callOnce(
                        store -> {
                            store.downloadFile(
                                    transfer.getObjectUri().isEmpty()
                                            ? getCheckpointUri(transfer.getObjectId())
                                            : transfer.getObjectUri(),
                                    file);
                            return transfer.getComputeMicros();
                        });
    }

    private String getCheckpointUri(long objectId) {
        return StorageUris.joinUri(
                job.getDefinition().getCheckpointUri(),
                id.stageIndex()
                        + (transfer.getStoreCopy() ? "/copy-" : "/")
                        + id.partitionIndex()
                        + "-"
                        + Identifiers.formatId(objectId));
    }

    private static Result createSuccess(PartitionInfo info, @Nullable Path newFile) {
        return new Result(TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED, info, newFile);
    }

    private Result createFailure(TransferOutcome outcome) {
        return new Result(
                outcome, PartitionInfo.newBuilder().setKey(transfer.getKey()).build(), null);
    }

    private void finishTransfer(Result result) {
        Path newFile = result.newFile();
        if (job.isEnded()) {
            if (newFile != null) {
                services.getLoop().runBlocking(() -> DataDirectory.deleteTree(newFile));
            }
            return;
        }
        if (result.outcome() == TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED
                && !updateInventory(result)) {
            result = createFailure(TransferOutcome.TRANSFER_OUTCOME_FAILED);
        }

        services.events()
                .reportEvent(
                        WorkerEvent.newBuilder()
                                .setTransferFinished(
                                        TransferFinished.newBuilder()
                                                .setTransferId(transfer.getTransferId())
                                                .setKind(transfer.getKind())
                                                .setStoreCopy(transfer.getStoreCopy())
                                                .setOutcome(result.outcome())
                                                .setErrorMessage(errorMessage)
                                                .setObjectFault(objectFault)
                                                .setExceedsDiskBudget(exceedsDiskBudget)
                                                .setPartition(result.info())));
    }

    /** Returns false if a download does not leave the partition in the inventory. */
    private boolean updateInventory(Result result) {
        if (transfer.getKind() == TransferKind.TRANSFER_KIND_UPLOAD) {
            if (!transfer.getStoreCopy()) {
                partitions.recordObjectId(result.info());
            }
            return true;
        }
        try {
            if (result.newFile() != null) {
                partitions.addPartition(result.info(), transfer.getTransferId(), result.newFile());
            }
        } catch (IOException e) {
            LOG.info("{} of partition {} failed: {}", transfer.getKind(), id, e.getMessage());
            errorMessage = String.valueOf(e.getMessage());
            exceedsDiskBudget = e instanceof DiskBudgetException;
        }
        return partitions.findPartition(id, transfer.getDigest()) != null;
    }
}
