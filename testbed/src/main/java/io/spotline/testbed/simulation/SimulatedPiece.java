package io.spotline.testbed.simulation;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.PositionRange;
import java.util.ArrayList;
import java.util.List;

/**
 * A file of a divided task: a run, the output of a range for a head, or an extract of that range's
 * input.
 */
final class SimulatedPiece extends SimulatedPartition {
    final SimulatedPartition task;
    final long runId;

    /** 0 for a run. */
    final long pieceId;

    final PositionRange range;
    final boolean isExtract;
    final PartitionContent content;

    /** The workers that have ever reported a copy to a leader. */
    final List<Long> reportedHolderIds = new ArrayList<>(1);

    SimulatedPiece(
            SimulatedPartition task,
            long runId,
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
                                        ? task.inputBytes
                                                / Positions.countExtractedInputs(task.stage.plan)
                                        : (double) task.storedBytes)),
                (long)
                        (sizeFraction
                                * (isExtract
                                        ? task.inputBytes
                                                / Positions.countExtractedInputs(task.stage.plan)
                                        : (double) task.rawBytes)));
        this.task = task;
        this.pieceId = pieceId;
        this.runId = runId;
        this.range = range;
        this.isExtract = isExtract;
        content =
                new PartitionContent(
                        this,
                        pieceId == 0 ? runId : task.computeDigest(0) + pieceId,
                        computeMicros);
    }

    /** Returns the partition or the run for which this piece was written. */
    SimulatedPartition getOutput() {
        return runId == 0 ? task : task.getRun(runId);
    }

    @Override
    boolean isSinkPart() {
        return false;
    }

    @Override
    PartitionKey createKey() {
        return super.createKey().toBuilder().setRunId(runId).setPieceId(pieceId).build();
    }

    @Override
    PartitionInfo.Builder createInfo() {
        return isExtract ? super.createInfo() : super.createInfo().setPieceRange(range);
    }

    @Override
    long computeDigest(long attemptId) {
        return task.computeRunDigest(range, attemptId);
    }

    @Override
    public String toString() {
        return "%s %s %d [%d, %d)"
                .formatted(
                        task,
                        isExtract ? "extract" : pieceId == 0 ? "run" : "piece",
                        pieceId == 0 ? runId : pieceId,
                        range.getFirst(),
                        range.getEnd());
    }
}
