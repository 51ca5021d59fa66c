package io.spotline.testbed.simulation;

import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.PositionRange;
import java.util.ArrayList;
import java.util.List;

/** A file of a divided task: the output of a range, or an extract of that range's input. */
final class SimulatedPiece extends SimulatedPartition {
    final SimulatedPartition task;
    final long pieceId;
    final PositionRange range;
    final boolean isExtract;
    final PartitionContent content;

    /** The workers that have ever reported a copy to a leader. */
    final List<Long> reportedHolderIds = new ArrayList<>(1);

    SimulatedPiece(
            SimulatedPartition task,
            long pieceId,
            PositionRange range,
            boolean isExtract,
            double sizeFraction,
            long computeMicros) {
        super(
                task.stage,
                task.partitionIndex,
                0,
                0,
                (long)
                        (sizeFraction
                                * (isExtract
                                        ? task.inputBytes / task.stage.countShuffleInputs()
                                        : (double) task.storedBytes)),
                (long)
                        (sizeFraction
                                * (isExtract
                                        ? task.inputBytes / task.stage.countShuffleInputs()
                                        : (double) task.rawBytes)));
        this.task = task;
        this.pieceId = pieceId;
        this.range = range;
        this.isExtract = isExtract;
        content = new PartitionContent(this, task.computeDigest(0) + pieceId, computeMicros);
    }

    @Override
    boolean isSinkPart() {
        return false;
    }

    @Override
    PartitionKey createKey() {
        return super.createKey().toBuilder().setPieceId(pieceId).build();
    }

    @Override
    PartitionInfo.Builder createInfo() {
        return isExtract ? super.createInfo() : super.createInfo().setPieceRange(range);
    }

    /** No location table lists a piece. */
    @Override
    void refreshAvailability(SimulatedWorker holder) {}

    @Override
    public String toString() {
        return "%s %s %d [%d, %d)"
                .formatted(
                        task,
                        isExtract ? "extract" : "piece",
                        pieceId,
                        range.getFirst(),
                        range.getEnd());
    }
}
