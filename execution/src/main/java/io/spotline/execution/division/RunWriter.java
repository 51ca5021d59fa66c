package io.spotline.execution.division;

import io.spotline.execution.operator.BucketOutput;
import io.spotline.execution.task.RangeEnvironment;
import io.spotline.execution.task.TaskContext;
import io.spotline.plan.Positions;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PositionRange;
import java.io.IOException;
import java.util.List;

/**
 * Ends the files of one attempt in a stage with runs. Each has the format of a partition, so a head
 * only concatenates their buckets.
 */
public final class RunWriter {
    private final TaskContext task;
    private final BucketOutput<?> output;
    private final RangeEnvironment environment;
    private long firstPosition;

    public RunWriter(TaskContext task, BucketOutput<?> output, RangeEnvironment environment) {
        this.task = task;
        this.output = output;
        this.environment = environment;
        firstPosition = Positions.getLeasedRange(task.getTask()).getFirst();
        environment.getGate().setBoundaryListener(this::storeRun);
    }

    private void storeRun(long endPosition) {
        try {
            task.storePiece(environment, writeRun(endPosition));
        } catch (IOException exception) {
            throw task.recordIoFailure(exception);
        }
    }

    /** Writes the attempt's result. Call after the operators before the output have finished. */
    public void finishRange() {
        long endPosition = task.closeRange(environment.getGate());
        PositionRange outputRange = Positions.getOutputRange(task.getTask());
        if (outputRange.equals(Positions.createRange(firstPosition, endPosition))) {
            task.setResult(output.writeFile(outputRange, List.of(), 0));
        } else if (Positions.isHead(task.getTask())) {
            task.checkFailure();
            output.endStep();
            output.releaseMemory();
            RangeEnvironment.Pieces pieces = task.awaitPieces(environment);
            task.setResult(
                    output.writeFile(outputRange, task.openPieces(pieces), pieces.recordCount()));
        } else {
            task.setResult(writeRun(endPosition));
        }
    }

    private PartitionInfo writeRun(long endPosition) {
        // Also fails after an error of the output that a function has caught.
        task.checkFailure();
        PositionRange range = Positions.createRange(firstPosition, endPosition);
        firstPosition = endPosition;
        return output.writeFile(range, List.of(), 0).toBuilder()
                .setPieceRange(range)
                .setInputDigests(environment.getGate().getInputDigester().finishRange())
                .build();
    }
}
