package io.spotline.execution.pipe;

import io.spotline.api.Command;
import io.spotline.api.InputFormat;
import io.spotline.execution.operator.Operator;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.execution.operator.SerialEmitter;
import io.spotline.execution.task.PositionGate;
import io.spotline.execution.task.TaskAbortException;
import io.spotline.format.codec.Utf8;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes the records of one task through a command, one process per batch. */
public final class PipeOperator<T, R> extends Operator<T> {
    private record Batch(CommandDirectory directory, CommandProcess process) {}

    private final OperatorContext context;
    private final Command command;

    private final Function<? super T, String> formatRecord;
    private final InputFormat<R> outputFormat;
    private final SerialEmitter<R> output;
    private @Nullable Batch batch;
    private long batchBytes;
    private long batchCount;

    /** Whether the current batch is in the attempt's range. */
    private boolean isBatchAdmitted;

    public PipeOperator(
            OperatorContext context,
            Command command,
            Function<? super T, String> formatRecord,
            InputFormat<R> outputFormat,
            Operator<R> output) {
        this.context = context;
        this.command = command;

        this.formatRecord = formatRecord;
        this.outputFormat = outputFormat;
        this.output = SerialEmitter.createEmitter(context, output);
        context.task().registerResource(this::killCommand);
    }

    @Override
    public void emit(T record) {
        PositionGate gate = context.gate();
        if (batchBytes == 0) {
            context.task().checkCancellation();
            isBatchAdmitted = gate == null || gate.admitOrdinal(batchCount++);
        }
        if (gate != null && gate.isPassed()) {
            return;
        }
        context.task().recordActivity();
        byte[] line;
        try {
            String text =
                    Objects.requireNonNull(
                            formatRecord.apply(record), "formatRecord returned null");
            if (outputFormat instanceof OutputLinesFormat && text.endsWith("\r")) {
                throw new IllegalArgumentException(
                        "the result of formatRecord ends with CR, which the command's output would lose as part of a CRLF; remove or escape it, or pass an InputFormat to pipe");
            }
            line = Utf8.encodeText(text);
        } catch (Throwable cause) {
            throw context.recordFailure(record, cause);
        }
        if (gate != null) {
            gate.getInputDigester().addLine(line);
        }
        try {
            if (isBatchAdmitted) {
                if (batch == null) {
                    batch = startBatch();
                }
                batch.process().writeLine(line);
            }
            batchBytes += line.length + 1;
            if (batchBytes >= command.batchBytes()) {
                batchBytes = 0;
                if (batch != null) {
                    finishBatch(batch);
                }
            }
        } catch (Throwable cause) {
            throw recordFailure(cause);
        }
    }

    @Override
    public void finishInput() {
        if (context.gate() != null) {
            context.task().setPositionCount(batchCount);
        }
        try {
            if (batch != null) {
                finishBatch(batch);
            }
        } catch (Throwable cause) {
            throw recordFailure(cause);
        }
    }

    private Batch startBatch() throws IOException {
        CommandDirectory directory = new CommandDirectory(context, command);
        return new Batch(directory, directory.startProcess(List.of()));
    }

    private void finishBatch(Batch finishedBatch) throws IOException {
        finishedBatch.directory().finishProcess();
        batch = null;
        output.beginCall();
        try {
            finishedBatch.directory().readStandardOutput(outputFormat, output);
        } finally {
            output.endCall();
        }
        finishedBatch.directory().deleteFiles();
    }

    private void killCommand() {
        if (batch != null) {
            batch.directory().close();
        }
    }

    private TaskAbortException recordFailure(Throwable cause) {
        context.task().checkCancellation();
        if (cause instanceof CommandFailedException && batch != null) {
            try {
                batch.directory().verifySideFiles();
            } catch (IOException damage) {
                return context.task().recordIoFailure(damage);
            }
        }
        return cause instanceof IOException exception
                ? context.task().recordIoFailure(exception)
                : context.recordFailure(null, cause);
    }
}
