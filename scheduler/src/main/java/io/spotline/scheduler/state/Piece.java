package io.spotline.scheduler.state;

import io.spotline.protocol.message.InputDigests;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.PositionRange;
import org.jspecify.annotations.Nullable;

/**
 * A file that exists only while a task is divided: the output of a range of the task, or an extract
 * of its input. Workers hold and copy it like a partition.
 */
public final class Piece extends Partition {
    public final long id;

    /** Null for an extract. */
    public final @Nullable PositionRange range;

    public final InputDigests inputDigests;

    private final Division division;

    Piece(Division division, PartitionInfo info) {
        super(division.task, info);
        this.division = division;
        id = info.getKey().getPieceId();
        inputDigests = info.getInputDigests();
        range = info.hasPieceRange() ? info.getPieceRange() : null;
    }

    /** Returns whether the task can still use this piece. */
    public boolean isCurrent() {
        return task.division == division && division.findPiece(id) == this;
    }

    @Override
    public PartitionKey createKey() {
        return super.createKey().toBuilder().setPieceId(id).build();
    }

    @Override
    public boolean isAvailable() {
        return !holders.isEmpty();
    }

    @Override
    public int getTargetCopyCount() {
        return range != null && isCurrent() ? division.getCopyCount() : 0;
    }
}
