package io.spotline.execution.pipe;

import io.spotline.api.Command;
import io.spotline.api.InputFormat;
import io.spotline.execution.TaskEnvironment;
import io.spotline.execution.operator.Operator;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.execution.operator.SerialEmitter;
import io.spotline.execution.sink.Utf8;
import io.spotline.execution.source.SourceReader;
import io.spotline.execution.task.ChecksummedFile;
import io.spotline.execution.task.PositionGate;
import io.spotline.execution.task.TaskAbortException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes the records of one task through a command, one process per batch. */
public final class PipeOperator<T, R> extends Operator<T> {
    private record Batch(
            CommandProcess process,
            ChecksummedFile outputFile,
            SideFiles.@Nullable Links sideFiles) {}

    private final OperatorContext context;
    private final Command command;
    private final CommandLocale locale;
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
            CommandLocale locale,
            Function<? super T, String> formatRecord,
            InputFormat<R> outputFormat,
            Operator<R> output) {
        this.context = context;
        this.command = command;
        this.locale = locale;
        this.formatRecord = formatRecord;
        this.outputFormat = outputFormat;
        this.output = new SerialEmitter<>(context, output);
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
            line =
                    Utf8.encodeText(
                            Objects.requireNonNull(
                                    formatRecord.apply(record), "formatRecord returned null"));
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
        TaskEnvironment environment = context.task().getEnvironment();
        Path directory = Files.createTempDirectory(environment.getScratchDirectory(), "pipe");
        Path workingDirectory = Files.createDirectory(directory.resolve("work"));
        SideFiles.Links sideFiles =
                command.sideFileGlobs().isEmpty()
                        ? null
                        : context.getSharedTable(
                                        SideFiles.class, () -> SideFiles.materializeFiles(context))
                                .linkFiles(
                                        workingDirectory,
                                        Files.createDirectory(directory.resolve("links")));
        ChecksummedFile outputFile =
                new ChecksummedFile(Files.createFile(directory.resolve("stdout")));
        return new Batch(
                new CommandProcess(
                        command.arguments(),
                        locale,
                        workingDirectory,
                        outputFile,
                        directory.resolve("stderr"),
                        CommandProcess.IDLE_OUTPUT_TIMEOUT,
                        environment::isCancelled,
                        environment::recordActivity),
                outputFile,
                sideFiles);
    }

    private void finishBatch(Batch finishedBatch) throws IOException {
        finishedBatch.process().finishProcess();
        finishedBatch.process().close();
        verifySideFiles();
        batch = null;
        String description = "output of command " + command.arguments().getFirst();
        output.beginCall();
        try {
            SourceReader.readFile(finishedBatch.outputFile(), description, outputFormat, output);
        } finally {
            output.endCall();
        }
        Files.delete(finishedBatch.outputFile().getPath());
    }

    /** The command reads the files itself, so only a check after its exit covers what it read. */
    private void verifySideFiles() throws IOException {
        if (batch != null && batch.sideFiles() != null) {
            batch.sideFiles().verifyFiles();
        }
    }

    private void killCommand() {
        if (batch != null) {
            batch.process().close();
        }
    }

    private TaskAbortException recordFailure(Throwable cause) {
        context.task().checkCancellation();
        if (cause instanceof CommandFailedException) {
            try {
                verifySideFiles();
            } catch (IOException damage) {
                return context.task().recordIoFailure(damage);
            }
        }
        return cause instanceof IOException exception
                ? context.task().recordIoFailure(exception)
                : context.recordFailure(null, cause);
    }
}
