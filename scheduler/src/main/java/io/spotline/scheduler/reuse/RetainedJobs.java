package io.spotline.scheduler.reuse;

import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.CheckpointSaved;
import io.spotline.protocol.message.DataSaved;
import io.spotline.protocol.message.JobFiles;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RetainedData;
import io.spotline.protocol.message.RetainedUpload;
import io.spotline.protocol.message.RetainedUploadFinished;
import io.spotline.protocol.message.RetentionOrder;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.transfer.StoreUploader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * Tells the workers which ended jobs keep their files, and copies to the store those that a resumed
 * job would read first, because spot workers do not last until a fix. The workers evict retained
 * files by themselves, so this tracks only the files that it copies.
 */
public final class RetainedJobs {
    /** Files without a known holder are given up after this time without a report or an upload. */
    private static final long HOLDER_TIMEOUT_MICROS = 10_000_000;

    /** The same for files whose uploads fail. */
    private static final long UPLOAD_TIMEOUT_MICROS = 600_000_000;

    private record FileId(PartitionKey key, long digest) {}

    private record Upload(Save save, FileId file, WorkerState worker) {}

    private static final class Save {
        final long jobId;
        final RetainedData data;
        final Map<FileId, Long> unsavedBytesByFile = new HashMap<>();

        /** Only unsaved files that have a holder. */
        final SequencedMap<FileId, Deque<WorkerState>> holdersByFile = new LinkedHashMap<>();

        long progressMicros;

        Save(long jobId, RetainedData data) {
            this.jobId = jobId;
            this.data = data;
            data.getSavingStageIndexesList()
                    .forEach(index -> unsavedBytesByFile.putAll(measureFiles(index)));
        }

        /** Returns the stored bytes of each file of the stage, in the order of its rows. */
        Map<FileId, Long> measureFiles(int stageIndex) {
            StageCompleted completion = data.getStages(stageIndex).getResult().getCompletion();
            Map<FileId, Long> files = new LinkedHashMap<>();
            for (int row = 0; row < completion.getDigestsCount(); row++) {
                long digest = completion.getDigests(row);
                PartitionKey.Builder key =
                        PartitionKey.newBuilder()
                                .setJobId(jobId)
                                .setStageIndex(stageIndex)
                                .setPartitionIndex(RetainedResults.getTaskIndex(completion, row))
                                .setRunId(RetainedResults.isRun(completion, row) ? digest : 0);
                files.put(new FileId(key.build(), digest), completion.getStoredBytes(row));
            }
            return files;
        }
    }

    private final Map<Long, RetentionOrder> ordersByJobId = new HashMap<>();
    private final Map<Long, Save> savesByJobId = new LinkedHashMap<>();
    private final Map<PartitionKey, Upload> uploadsByKey = new LinkedHashMap<>();
    private final Fleet fleet;
    private final Outbox outbox;
    private final StoreUploader uploader;

    public RetainedJobs(Fleet fleet, StoreUploader uploader, Outbox outbox) {
        this.uploader = uploader;
        this.fleet = fleet;
        this.outbox = outbox;
    }

    public boolean isSaving() {
        return !savesByJobId.isEmpty();
    }

    /** Call in the pass that tells the workers of the job's end. */
    public void addJob(long jobId, RetainedData data) {
        RetentionOrder.Builder order =
                RetentionOrder.newBuilder()
                        .setJobId(jobId)
                        .addAllReportedStageIndexes(data.getSavingStageIndexesList());
        for (int index = 0; index < data.getStagesCount(); index++) {
            if (data.getStages(index).getResult().hasCompletion()
                    && !data.getSavingStageIndexesList().contains(index)) {
                order.addStageIndexes(index);
            }
        }
        order.addAllStageIndexes(data.getSavingStageIndexesList());
        ordersByJobId.put(jobId, order.build());
        fleet.getWorkers().forEach(worker -> outbox.getMessage(worker).addRetentionOrders(order));
        if (data.getSavingStageIndexesCount() > 0) {
            savesByJobId.put(jobId, new Save(jobId, data));
        }
    }

    public void releaseJob(long jobId) {
        savesByJobId.remove(jobId);
        if (ordersByJobId.remove(jobId) != null) {
            for (WorkerState worker : fleet.getWorkers()) {
                LeaderMessage.Builder message = outbox.getMessage(worker).addEndedJobIds(jobId);
                List<RetentionOrder> orders =
                        message.getRetentionOrdersList().stream()
                                .filter(order -> order.getJobId() != jobId)
                                .toList();
                message.clearRetentionOrders().addAllRetentionOrders(orders);
            }
        }
    }

    /** Call in the pass that tells {@code worker} which of its jobs have ended. */
    public void addWorker(WorkerState worker, Registration registration) {
        registration.getJobIdsList().stream()
                .map(ordersByJobId::get)
                .filter(Objects::nonNull)
                .forEach(outbox.getMessage(worker)::addRetentionOrders);
    }

    public void applyFiles(WorkerState worker, JobFiles files) {
        Save save = savesByJobId.get(files.getJobId());
        if (save == null) {
            return;
        }
        for (PartitionInfo info : files.getPartitionsList()) {
            FileId file = new FileId(info.getKey(), info.getDigest());
            if (save.unsavedBytesByFile.containsKey(file)) {
                save.holdersByFile.computeIfAbsent(file, _ -> new ArrayDeque<>()).add(worker);
                save.progressMicros = outbox.getNowMicros();
            }
        }
    }

    public void finishUpload(WorkerState worker, RetainedUploadFinished result) {
        Upload upload = uploadsByKey.get(result.getKey());
        if (upload == null || upload.worker != worker) {
            return;
        }
        uploader.finishUpload(result.getKey(), result.getOutcome());
        Save save = upload.save;
        Deque<WorkerState> holders = Objects.requireNonNull(save.holdersByFile.remove(upload.file));
        if (result.getOutcome() == TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED) {
            save.unsavedBytesByFile.remove(upload.file);
            save.progressMicros = outbox.getNowMicros();
            return;
        }
        // Other holders and other files go first.
        holders.remove(worker);
        if (result.getOutcome() == TransferOutcome.TRANSFER_OUTCOME_FAILED) {
            holders.add(worker);
        }
        save.holdersByFile.put(upload.file, holders);
    }

    public void startUploads() {
        for (Iterator<Save> saves = savesByJobId.values().iterator(); saves.hasNext(); ) {
            Save save = saves.next();
            long nowMicros = outbox.getNowMicros();
            if (save.progressMicros == 0) {
                save.progressMicros = nowMicros;
            }
            startUploads(save);
            if (save.unsavedBytesByFile.isEmpty()
                    || nowMicros - save.progressMicros
                            > (save.holdersByFile.isEmpty()
                                    ? HOLDER_TIMEOUT_MICROS
                                    : UPLOAD_TIMEOUT_MICROS)) {
                saves.remove();
                proposeSave(save);
            }
        }
    }

    private void startUploads(Save save) {
        var entries = save.holdersByFile.entrySet().iterator();
        while (uploader.hasCapacity(/* isUrgent= */ false) && entries.hasNext()) {
            Map.Entry<FileId, Deque<WorkerState>> entry = entries.next();
            FileId file = entry.getKey();
            entry.getValue().removeIf(holder -> !holder.isRegistered);
            WorkerState writer = entry.getValue().peek();
            if (writer == null) {
                entries.remove();
            } else if (uploadsByKey.putIfAbsent(file.key, new Upload(save, file, writer)) == null) {
                RetainedUpload order =
                        RetainedUpload.newBuilder()
                                .setKey(file.key)
                                .setDigest(file.digest)
                                .setUri(
                                        RetainedResults.formatObjectUri(
                                                RetainedResults.formatCopyPrefix(
                                                        save.data.getCheckpointUri(),
                                                        file.key.getStageIndex()),
                                                file.key.getPartitionIndex(),
                                                file.digest))
                                .build();
                uploader.startUpload(
                        order,
                        writer,
                        save.unsavedBytesByFile.getOrDefault(file, 0L),
                        () -> uploadsByKey.remove(file.key));
            }
        }
    }

    private void proposeSave(Save save) {
        DataSaved.Builder record = DataSaved.newBuilder();
        for (int stageIndex : save.data.getSavingStageIndexesList()) {
            CheckpointSaved.Builder stage = record.addStagesBuilder().setStageIndex(stageIndex);
            save.measureFiles(stageIndex)
                    .keySet()
                    .forEach(
                            file ->
                                    stage.addObjectIds(
                                            save.unsavedBytesByFile.containsKey(file)
                                                    ? 0
                                                    : file.digest));
        }
        outbox.proposeRecord(save.jobId, MetadataRecord.newBuilder().setDataSaved(record));
        if (!save.unsavedBytesByFile.isEmpty()) {
            outbox.logMessage(
                    save.jobId,
                    "%d retained partitions could not be copied to the store; a resumed job may have to recompute them"
                            .formatted(save.unsavedBytesByFile.size()));
        }
    }
}
