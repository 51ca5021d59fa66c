package io.spotline.scheduler.model;

import io.spotline.protocol.message.HeavyBucket;
import io.spotline.protocol.message.InputDigests;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file that exists only while a task is divided: the output of a range of the task, or an extract
 * of its input. Workers hold and copy it like a partition. A run is a piece until its stage
 * completes.
 */
public final class Piece extends Partition {
    public final long id;

    /** Null for an extract. */
    public final @Nullable PositionRange range;

    public final InputDigests inputDigests;

    final List<Long> sampledBucketBytes;
    final HeavyBucket largestBucket;

    /** Whether the result of a head includes this piece and its compute time. */
    public boolean isConsumed;

    private final Division division;
    private boolean isRemoved;

    Piece(Division division, PartitionInfo info) {
        super(division.task, info);
        this.division = division;
        id = getId(info.getKey());
        inputDigests = info.getInputDigests();
        sampledBucketBytes = info.getSampledBucketBytesList();
        largestBucket = info.getLargestBucket();
        range = info.hasPieceRange() ? info.getPieceRange() : null;
    }

    public static long getId(PartitionKey key) {
        return key.getPieceId() != 0 ? key.getPieceId() : key.getRunId();
    }

    /** Returns whether this is neither an extract nor a run. */
    public boolean isOutputForHead() {
        return range != null && !isRun();
    }

    void markRemoved() {
        isRemoved = true;
    }

    public boolean isRun() {
        return id == runId;
    }

    @Override
    public boolean isCurrent() {
        return !isRemoved && task.division == division;
    }

    @Override
    public PartitionKey createKey() {
        return isRun() ? super.createKey() : super.createKey().toBuilder().setPieceId(id).build();
    }

    @Override
    public Transfer.Builder createTransfer(long transferId, TransferKind kind) {
        Transfer.Builder transfer = super.createTransfer(transferId, kind);
        return range == null
                ? transfer
                : transfer.setPieceRange(range).setInputDigests(inputDigests);
    }

    @Override
    public boolean isAvailable() {
        return isOnWorkers();
    }

    @Override
    public int getTargetCopyCount() {
        if (range == null || !isCurrent() || division.isRetained) {
            return 0;
        }
        if (!isRun()) {
            return division.getCopyCount();
        }
        return Math.max(
                super.getTargetCopyCount(),
                stage.copies.grid == null ? division.getCopyCount() : 0);
    }
}
