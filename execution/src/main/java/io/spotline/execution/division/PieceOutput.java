package io.spotline.execution.division;

import io.spotline.execution.operator.Operator;
import io.spotline.execution.task.RangeEnvironment;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.HeapSizes;
import io.spotline.format.column.Schema;
import io.spotline.format.partition.PartitionWriter;
import io.spotline.plan.Positions;
import io.spotline.protocol.message.PartitionInfo;
import java.io.IOException;

/** Writes the records at the cut to pieces: one more at each boundary that the gate signals. */
public final class PieceOutput<T> extends Operator<T> {
    private static final int FLUSH_BYTES = 60 << 10;

    private final TaskContext task;
    private final RangeEnvironment environment;
    private final Codec<T> codec;
    private final Schema schema;
    private final CopyBudget budget;
    private final HeapSizes.Estimator estimator;
    private final ByteWriter buffer = ByteWriter.createExactWriter();
    private PartitionWriter file;
    private long firstPosition;
    private long recordCount;
    private long pieceBytes;

    public PieceOutput(TaskContext task, RangeEnvironment environment, Class<T> type) {
        this.task = task;
        this.environment = environment;
        codec = new PieceCodec<>(type);
        schema = Schema.describeCodec(type);
        budget = CopyBudget.createBudget(task);
        estimator = HeapSizes.getEstimator(type);
        firstPosition = task.getTask().getRange().getFirst();
        file = openFile();
        task.registerResource(() -> file.close());
        environment.getGate().setBoundaryListener(this::startNextPiece);
    }

    private PartitionWriter openFile() {
        try {
            PartitionWriter writer =
                    new PartitionWriter(
                            task.getEnvironment().getOutputFile(),
                            1,
                            task.getEnvironment().getCompression());
            writer.setSchema(schema);
            return writer;
        } catch (IOException exception) {
            throw task.recordIoFailure(exception);
        }
    }

    @Override
    public void emit(T record) {
        task.recordActivity();
        if (!budget.admitRecord(
                record, estimator.estimateBytes(record, /* samplesLists= */ true))) {
            throw task.recordIndivisibility(budget.describeRefusal());
        }
        int startOffset = buffer.getPosition();
        try {
            codec.encode(buffer, record);
        } catch (RuntimeException cause) {
            // An undivided run never stores these records, so they need not be encodable.
            throw task.recordIndivisibility(cause.toString());
        }
        if (buffer.getPosition() == startOffset) {
            throw task.recordIndivisibility("a record has no bytes");
        }
        recordCount++;
        if (buffer.getPosition() >= FLUSH_BYTES) {
            try {
                flushBuffer();
            } catch (IOException exception) {
                throw task.recordIoFailure(exception);
            }
        }
    }

    private void startNextPiece(long position) {
        try {
            task.storePiece(environment, finishPiece(position));
            file = openFile();
        } catch (IOException exception) {
            throw task.recordIoFailure(exception);
        }
    }

    @Override
    public void finishInput() {
        try {
            task.setResult(finishPiece(environment.getGate().getEndPosition()));
        } catch (IOException exception) {
            throw task.recordIoFailure(exception);
        }
    }

    private PartitionInfo finishPiece(long endPosition) throws IOException {
        flushBuffer();
        PartitionInfo info =
                file.finishFile(recordCount).toBuilder()
                        .setPieceRange(Positions.createRange(firstPosition, endPosition))
                        .setInputDigests(environment.getGate().getInputDigester().finishRange())
                        .build();
        file.close();
        firstPosition = endPosition;
        recordCount = 0;
        pieceBytes = 0;
        return info;
    }

    private void flushBuffer() throws IOException {
        // Also fails after an error of a later operator that a function has caught.
        task.checkFailure();
        pieceBytes += buffer.getPosition();
        if (pieceBytes > environment.getMaxPieceBytes()) {
            throw task.recordIndivisibility(
                    "a piece exceeds maxPieceBytes=%d, which follows from the worker's --disk-budget"
                            .formatted(environment.getMaxPieceBytes()));
        }
        file.appendRecords(0, buffer.getBuffer(), 0, buffer.getPosition());
        buffer.setPosition(0);
    }
}
