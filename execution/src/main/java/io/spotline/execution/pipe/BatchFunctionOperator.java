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
    private final OperatorContext context;
    private final BatchFunction<T, R> function;
    private final BatchGate gate;
    private final BatchWriter<T> writer;
    private final BatchReader<R> reader;
    private final int maxRowCount;
    private final long maxBytes;
    private final Operator<R> output;
    private @Nullable Interpreter interpreter;
    private long batchIndex;

    BatchFunctionOperator(
            OperatorContext context, BatchFunction<T, R> function, Operator<R> output) {
        this.context = context;
        this.function = function;
        this.output = output;
        gate = new BatchGate(context);
        writer = function.getArrowInputType().createWriter();
        reader = function.getArrowResultType().createReader();
        maxRowCount = function.python().batchRowCount();
        maxBytes = function.getCommand().batchBytes();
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
        if (writer.getRowCount() >= maxRowCount || writer.getValueBytes() >= maxBytes) {
            finishBatch();
        }
    }

    @Override
    public void finishInput() {
        gate.finishInput();
        if (writer.getRowCount() > 0) {
            finishBatch();
        }
        if (interpreter != null) {
            InterpreterPool.getPool(context.task()).releaseInterpreter(interpreter);
            interpreter = null;
        }
    }

    private void finishBatch() {
        List<MessagePart> message = writer.takeMessage();
        HashStream64 digest = Hashing.xxh3_64().hashStream();
        for (MessagePart part : message) {
            digest.putBytes(part.array(), 0, part.length());
        }
        gate.digestInput(Longs.toByteArray(digest.getAsLong()));
        gate.endBatch();
        long seed =
                digest.putInt(context.task().getPartitionIndex()).putLong(batchIndex++).getAsLong();
        if (!gate.isBatchAdmitted()) {
            return;
        }
        try {
            callFunction(message, seed);
        } catch (Throwable cause) {
            throw CommandDirectory.recordFailure(
                    context, interpreter == null ? null : interpreter.getDirectory(), cause);
        }
    }

    private void callFunction(List<MessagePart> message, long seed) throws IOException {
        if (interpreter == null) {
            interpreter =
                    InterpreterPool.getPool(context.task()).takeInterpreter(context, function);
        }
        Interpreter current = interpreter;
        current.startBatch(message, seed);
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
