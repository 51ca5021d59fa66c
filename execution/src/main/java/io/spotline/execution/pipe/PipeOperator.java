package io.spotline.execution.pipe;

import io.spotline.api.Command;
import io.spotline.api.InputFormat;
import io.spotline.execution.operator.Operator;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.execution.operator.SerialEmitter;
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
    private final BatchGate gate;
    private @Nullable Batch batch;
    private long batchBytes;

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
        gate = new BatchGate(context);
        context.task().registerResource(this::killCommand);
    }

    @Override
    public void emit(T record) {
        if (!gate.acceptRecord()) {
            return;
        }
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
        gate.digestInput(line);
        try {
            if (gate.isBatchAdmitted()) {
                if (batch == null) {
                    batch = startBatch();
                }
                batch.process().writeLine(line);
            }
            batchBytes += line.length + 1;
            if (batchBytes >= command.batchBytes()) {
                batchBytes = 0;
                gate.endBatch();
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
        gate.finishInput();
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
        return CommandDirectory.recordFailure(
                context, batch == null ? null : batch.directory(), cause);
    }
}
