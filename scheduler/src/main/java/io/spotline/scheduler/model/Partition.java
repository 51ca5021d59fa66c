package io.spotline.scheduler.model;

import io.spotline.plan.Positions;
import io.spotline.protocol.SideOutputs;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferKind;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The stored output of one {@link Task}, and where it is. */
public sealed class Partition permits Piece {
    public final StageRun stage;

    /** Into {@link StageRun#partitions}. It is the task's index unless the stage has runs. */
    public int index;

    /** See {@code PartitionKey.run_id}. */
    public final long runId;

    public final Task task;

    /** Whether an attempt has succeeded, which fixes the digest and the sizes. */
    public boolean hasResult;

    public long digest;
    public long recordCount;
    public long rawBytes;
    public long storedBytes;
    public long computeMicros;

    /** When this leader accepted the first result; 0 if an earlier one did. */
    public long resultMicros;

    /** Null once the stage has completed, and in a job without counters or a rejects output. */
    public @Nullable FileSideOutput sideOutput;

    /** The sink's part file or the checkpoint object; 0 if there is none or it is corrupt. */
    public long objectId;

    /** Of the sink's part file, from the worker that has verified it; otherwise 0. */
    public long versionDigest;

    /** The object that copies this file alone, outside any checkpoint; 0 if there is none. */
    public long storeCopyId;

    public boolean isUploading;
    public boolean isRestoring;

    /** Whether this partition of a reused stage must be computed again, to compare its digest. */
    public boolean isSampled;

    // Immutable lists that are replaced on change: most are empty or short, and there are millions.
    public List<WorkerState> holders = List.of();
    public List<WorkerState> plannedHolders = List.of();

    /** The file's shards on the relays; null unless it has a holder or can be decoded. */
    public @Nullable Codeword codeword;

    /** The holders that readers have been told about. */
    public @Nullable WorkerState primaryHolder;

    public @Nullable WorkerState alternateHolder;

    /** The number of tasks and uploads that wait for this partition in particular. */
    public int demandCount;

    /** Exceeds the stage's copy count if the holders so far cannot upload or serve it well. */
    public byte minCopyCount;

    /** The most holders that a copy has led to. */
    private byte maxHolderCount;

    private boolean isUnloaded;

    Partition(StageRun stage, int index) {
        this(stage, index, Positions.WHOLE_TASK, 0);
    }

    Partition(StageRun stage, int taskIndex, PositionRange range, long runId) {
        this.stage = stage;
        this.runId = runId;
        index = taskIndex;
        task = new Task(this, range);
    }

    /** Creates a piece or a run of {@code task}. */
    Partition(Task task, PartitionInfo info) {
        this.task = task;
        stage = task.stage;
        index = task.index;
        runId = info.getKey().getRunId();
        setResult(info);
    }

    void clearSideOutput() {
        sideOutput = null;
    }

    final void setResult(PartitionInfo info) {
        hasResult = true;
        digest = info.getDigest();
        recordCount = info.getRecordCount();
        rawBytes = info.getRawBytes();
        storedBytes = info.getStoredBytes();
        computeMicros = info.getComputeMicros();
        sideOutput = info.hasSideOutput() ? new FileSideOutput(info.getSideOutput()) : null;
    }

    /** Returns the number of workers without a notice that should hold this file. */
    public int getTargetCopyCount() {
        // Shards that cannot be decoded protect nothing, so a second whole copy replaces them.
        boolean lacksShards =
                codeword != null && codeword.isSendingExhausted && !codeword.isDecodable();
        return Math.max(minCopyCount, stage.copies.getHolderTarget(lacksShards));
    }

    /**
     * Call before a copy's destination becomes a holder. Returns whether it replaces a lost one.
     */
    public boolean recordCopy() {
        boolean isReplacement = holders.size() < maxHolderCount;
        maxHolderCount = (byte) Math.max(maxHolderCount, holders.size() + 1);
        return isReplacement;
    }

    public PartitionKey createKey() {
        return PartitionKey.newBuilder()
                .setJobId(stage.job.id)
                .setStageIndex(stage.index)
                .setPartitionIndex(task.index)
                .setRunId(runId)
                .build();
    }

    public Transfer.Builder createTransfer(long transferId, TransferKind kind) {
        Transfer.Builder transfer =
                Transfer.newBuilder()
                        .setTransferId(transferId)
                        .setKind(kind)
                        .setKey(createKey())
                        .setDigest(digest)
                        .setBucketSampleStride(stage.layout.getBucketSampleStride());
        if (kind == TransferKind.TRANSFER_KIND_RESTORE) {
            transfer.setObjectUri(
                    stage.job.reuse.findObjectUri(this, isCheckpointed() ? objectId : storeCopyId));
        }
        return sideOutput == null ? transfer : transfer.setSideOutput(sideOutput.createMessage());
    }

    /**
     * Returns whether {@code file} cannot be a first result, because it lacks its counts. It is a
     * copy from after a completion of the stage that a leader change or a recovery has undone.
     */
    public boolean needsSideOutputOf(PartitionInfo file) {
        return !hasResult
                && !file.hasSideOutput()
                && SideOutputs.isUsedBy(stage.job.submission.getGraph());
    }

    public boolean isAvailable() {
        return stage.isSink() ? objectId != 0 : isOnWorkers();
    }

    final boolean isOnWorkers() {
        return !holders.isEmpty() || (codeword != null && codeword.isDecodable());
    }

    /** Returns false once runs have replaced this partition, or it is discarded or unloaded. */
    public boolean isCurrent() {
        return !isUnloaded && stage.partitions.get(index) == this;
    }

    /** Returns whether the stage has freed this object. Loading the stage creates another one. */
    public boolean isUnloaded() {
        return isUnloaded;
    }

    void markUnloaded() {
        isUnloaded = true;
    }

    /** Returns whether no worker has, gets or computes the file, and nothing waits for it. */
    public boolean isIdle() {
        return holders.isEmpty()
                && plannedHolders.isEmpty()
                && codeword == null
                && demandCount == 0
                && !isUploading
                && !isRestoring
                && task.attempts.isEmpty()
                && task.division == null
                && !task.demandsInputs
                && (objectId != 0 || !stage.isSink());
    }

    /** Takes the result from {@code record}. The sums of the stage include it already. */
    void restoreResult(StageCompleted record) {
        hasResult = true;
        digest = record.getDigests(index);
        recordCount = record.getRecordCounts(index);
        rawBytes = record.getRawBytes(index);
        storedBytes = record.getStoredBytes(index);
        computeMicros = record.getComputeMicros(index);
        adoptObject(record);
    }

    /** Takes the part file or the checkpoint object from {@code record}, if that has one. */
    public void adoptObject(StageCompleted record) {
        recordObject(findObjectId(record), findVersionDigest(record));
    }

    boolean hasObjectOf(StageCompleted record) {
        return objectId == findObjectId(record) && versionDigest == findVersionDigest(record);
    }

    private long findObjectId(StageCompleted record) {
        return index < record.getObjectIdsCount() ? record.getObjectIds(index) : 0;
    }

    private long findVersionDigest(StageCompleted record) {
        return index < record.getVersionDigestsCount() ? record.getVersionDigests(index) : 0;
    }

    void renumber(int newIndex) {
        index = newIndex;
    }

    public boolean isRequired() {
        return (!hasResult || demandCount > 0 || stage.lineage.wideDemandCount > 0)
                && !stage.isExcluded();
    }

    public boolean mustBeComputed() {
        return isRequired() && !isAvailable() && !isRestorable() && !isIrreplaceable();
    }

    /** Returns whether another execution could give other records, and this result is final. */
    public boolean isIrreplaceable() {
        return stage.plan.getIsNondeterministic()
                && (objectId != 0 || stage.progress.isCompletionProposed);
    }

    public boolean isRestorable() {
        return !isSampled && (isCheckpointed() || hasStoreCopy());
    }

    /** The release of a stage's checkpoint also deletes its store copies. */
    public boolean hasStoreCopy() {
        return storeCopyId != 0 && stage.checkpoint.state != CheckpointState.RELEASED;
    }

    public boolean isCheckpointed() {
        return stage.checkpoint.state == CheckpointState.SAVED && objectId != 0;
    }

    /** Returns the number of holders that are healthy and have no revocation notice. */
    public int countSafeHolders() {
        int safeCount = 0;
        for (int holderIndex = 0; holderIndex < holders.size(); holderIndex++) {
            WorkerState holder = holders.get(holderIndex);
            safeCount += holder.isHealthy() && !holder.isDraining ? 1 : 0;
        }
        return safeCount;
    }

    /** Records {@code objectId} as the part file or the checkpoint object; 0 is none. */
    public void recordObject(long objectId) {
        recordObject(objectId, 0);
    }

    public void recordObject(long objectId, long versionDigest) {
        this.objectId = objectId;
        this.versionDigest = versionDigest;
    }

    /** Forgets a checkpoint object that is corrupt or absent. */
    public void discardObject() {
        objectId = 0;
    }

    /** Changes {@link #demandCount}, and adds this partition to {@code changedPartitions}. */
    public void addDemand(int demandChange, Queue<Partition> changedPartitions) {
        demandCount += demandChange;
        changedPartitions.add(this);
    }
}
