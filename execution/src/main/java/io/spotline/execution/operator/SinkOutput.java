package io.spotline.execution.operator;

import io.spotline.execution.task.SideOutputCollector;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.sink.PartWriter;
import java.io.IOException;

/** The output of a SINK stage. */
public final class SinkOutput<T> extends Operator<T> {
    private static final int CANCELLATION_POLL_INTERVAL = 4096;

    private final OperatorContext context;
    private final PartWriter<T> file;
    private long recordCount;

    public SinkOutput(OperatorContext context, PartWriter.Factory<T> factory) {
        this.context = context;
        TaskContext task = context.task();
        try {
            file =
                    task.registerResource(
                            factory.openWriter(
                                    task.getEnvironment().getOutputFile(),
                                    task.getPartitionIndex()));
        } catch (IOException exception) {
            throw task.recordIoFailure(exception);
        }
    }

    @Override
    public void emit(T record) {
        context.task().recordActivity();
        try {
            file.writeRecord(requireRecord(record));
        } catch (IOException exception) {
            throw context.task().recordIoFailure(exception);
        } catch (Throwable cause) {
            throw context.recordFailure(record, cause);
        }
        if (++recordCount % CANCELLATION_POLL_INTERVAL == 0) {
            context.task().checkCancellation();
        }
    }

    @Override
    public void finishInput() {
        try {
            PartWriter.Summary summary = file.finishFile();
            SideOutputCollector sideOutput = context.task().getSideOutput();
            if (sideOutput != null) {
                file.describeColumns().ifPresent(sideOutput::addTsvColumns);
            }
            context.task()
                    .getResult()
                    .setDigest(summary.digest())
                    .setRecordCount(summary.recordCount())
                    .setRawBytes(summary.length())
                    .setStoredBytes(summary.length());
        } catch (IOException exception) {
            throw context.task().recordIoFailure(exception);
        }
    }
}
