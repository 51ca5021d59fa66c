package io.spotline.execution.pipe;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.primitives.Longs;
import io.spotline.execution.operator.Operator;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.format.arrow.BatchReader;
import io.spotline.format.arrow.BatchWriter;
import io.spotline.format.arrow.MessagePart;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes the records of one task through a Python function. A {@link
 * io.spotline.execution.task.ClassSpecializer} template.
 */
final class BatchFunctionOperator<T, R> extends Operator<T> implements Closeable {
    /** A batch is sent in messages of this size, which stay in the CPU's cache. */
    private static final int MESSAGE_BYTES = 256 << 10;

    private final OperatorContext context;
    private final BatchFunction<T, R> function;
    private final BatchGate gate;
    private final BatchWriter<T> writer;
    private final BatchReader<R> reader;
    private final Operator<R> output;
    private final HashStream64 batchDigest = Hashing.xxh3_64().hashStream();
    private @Nullable Interpreter interpreter;
    private long batchIndex;

    // What the current batch may have beyond its sent messages.
    private int remainingRowCount;
    private long remainingBytes;

    BatchFunctionOperator(
            OperatorContext context, BatchFunction<T, R> function, Operator<R> output) {
        this.context = context;
        this.function = function;
        this.output = output;
        gate = new BatchGate(context);
        writer = function.getArrowInputType().createWriter();
        reader = function.getArrowResultType().createReader();
        resetBatch();
        context.task().registerResource(this);
    }

    @Override
    public void emit(T record) {
        if (!gate.acceptRecord()) {
            return;
        }
        try {
            writer.appendRecord(record);
        } catch (Throwable cause) {
            throw context.recordFailure(record, cause);
        }
        long valueBytes = writer.getValueBytes();
        boolean isFull = writer.getRowCount() >= remainingRowCount || valueBytes >= remainingBytes;
        if (isFull || valueBytes >= MESSAGE_BYTES) {
            sendRows(/* endsBatch= */ isFull);
        }
    }

    @Override
    public void finishInput() {
        gate.finishInput();
        if (writer.getRowCount() > 0 || remainingRowCount < function.python().batchRowCount()) {
            sendRows(/* endsBatch= */ true);
        }
        if (interpreter != null) {
            InterpreterPool.getPool(context.task()).releaseInterpreter(interpreter);
            interpreter = null;
        }
    }

    private void resetBatch() {
        remainingRowCount = function.python().batchRowCount();
        remainingBytes = function.getCommand().batchBytes();
        batchDigest.reset();
    }

    private void sendRows(boolean endsBatch) {
        remainingRowCount -= writer.getRowCount();
        remainingBytes -= writer.getValueBytes();
        List<MessagePart> message = writer.takeMessage();
        for (MessagePart part : message) {
            batchDigest.putBytes(part.array(), 0, part.length());
        }
        try {
            if (gate.isBatchAdmitted()) {
                getInterpreter().writeMessage(message);
            }
            if (endsBatch) {
                finishBatch();
            }
        } catch (Throwable cause) {
            throw CommandDirectory.recordFailure(
                    context, interpreter == null ? null : interpreter.getDirectory(), cause);
        }
    }

    private Interpreter getInterpreter() throws IOException {
        if (interpreter == null) {
            interpreter =
                    InterpreterPool.getPool(context.task()).takeInterpreter(context, function);
        }
        return interpreter;
    }

    private void finishBatch() throws IOException {
        gate.digestInput(Longs.toByteArray(batchDigest.getAsLong()));
        gate.endBatch();
        long seed =
                batchDigest
                        .putInt(context.task().getPartitionIndex())
                        .putLong(batchIndex++)
                        .getAsLong();
        resetBatch();
        if (!gate.isBatchAdmitted()) {
            return;
        }
        Interpreter current = getInterpreter();
        current.finishInput(seed);
        while (reader.readBatch(current)) {
            emitResults();
            context.task().checkCancellation();
        }
        if (!current.finishBatch()) {
            current.finishTask();
            close();
        }
    }

    private void emitResults() {
        for (int row = 0, rowCount = reader.getRowCount(); row < rowCount; row++) {
            output.emit(reader.getRecord(row));
        }
    }

    @Override
    public void close() {
        if (interpreter != null) {
            interpreter.close();
            interpreter = null;
        }
    }
}
