package io.spotline.execution.pipe;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.Command;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.arrow.BatchReader;
import io.spotline.format.arrow.MessagePart;
import io.spotline.protocol.message.CommandUsage;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A Python process that has loaded one function, and forks for each batch. It serves one task at a
 * time, and is closed after any failure. {@code spotline_runner.py} describes the protocol.
 */
final class Interpreter implements BatchReader.Source, Closeable {
    private static final String RUNNER_NAME = "spotline_runner.py";
    private static final List<String> SCRIPT_NAMES = List.of(RUNNER_NAME, "spotline_results.py");
    private static final long BATCH_MARKER = 1;
    private static final int STATUS_BYTES = 16;
    private static final int STATUS_MARKER = 0x544f5053;

    record Key(BatchFunction<?, ?> function, SideFiles sideFiles) {}

    private final Key key;
    private final CommandDirectory directory;
    private final Runnable dependencyRecorder;
    private @Nullable CommandProcess process;
    private @Nullable OperatorContext context;
    private Map<Path, Object> initialFiles = Map.of();
    private boolean isBatchOpen;
    private double cpuSeconds;
    private double reportedCpuSeconds;
    private int unreportedProcessCount;

    /** The process starts with the first batch. */
    Interpreter(OperatorContext context, Key key) throws IOException {
        this.key = key;
        directory =
                new CommandDirectory(
                        context,
                        key.function.getCommand(),
                        context.task().getEnvironment().createJobDirectory());
        dependencyRecorder = directory::recordDependencies;
        attachTask(context);
    }

    CommandDirectory getDirectory() {
        return directory;
    }

    boolean canServe(Key otherKey) {
        return key.equals(otherKey) && process != null && process.findExit().isEmpty();
    }

    void attachTask(OperatorContext newContext) {
        context = newContext;
        directory.attachTask(newContext);
        newContext.task().addDependencyRecorder(dependencyRecorder);
    }

    /** Gives the task the dependencies of all batches so far, also of those of earlier tasks. */
    void finishTask() {
        directory.recordDependencies();
        detachTask();
    }

    private void detachTask() {
        OperatorContext current = Objects.requireNonNull(context);
        if (process != null) {
            CommandUsage usage =
                    process.describeUsage()
                            .setOperatorName(current.name())
                            .setProcessCount(unreportedProcessCount)
                            .setCpuSeconds(cpuSeconds - reportedCpuSeconds)
                            .build();
            current.task().getEnvironment().recordCommandUsage(usage);
        }
        unreportedProcessCount = 0;
        reportedCpuSeconds = cpuSeconds;
        current.task().removeDependencyRecorder(dependencyRecorder);
        directory.detachTask();
        context = null;
    }

    /** Adds rows to the current batch, or starts one. */
    void writeMessage(List<MessagePart> message) throws IOException {
        if (!isBatchOpen) {
            isBatchOpen = true;
            getTask().watchSignals();
            if (process == null) {
                startProcess();
            }
            getProcess().restartTimer();
            writeNumber(BATCH_MARKER);
        }
        writeFrame(message);
    }

    /** Ends the batch. Its result follows, as an IPC stream. */
    void finishInput(long seed) throws IOException {
        isBatchOpen = false;
        writeFrame(List.of());
        writeNumber(seed);
    }

    /** Returns whether the next batch can run here, on the files that this one has found. */
    boolean finishBatch() throws IOException {
        boolean acceptsBatch = readStatus();
        directory.verifySideFiles();
        return acceptsBatch && directory.listFileVersions().equals(initialFiles);
    }

    private void startProcess() throws IOException {
        for (String name : SCRIPT_NAMES) {
            try (InputStream script =
                    Objects.requireNonNull(Interpreter.class.getResourceAsStream(name))) {
                Files.copy(script, directory.getWorkingDirectory().resolve(name));
            }
        }
        BatchFunction<?, ?> function = key.function;
        Command command = function.getCommand();
        process = directory.createProcess(List.of(RUNNER_NAME, "" + command.coreCount()));
        unreportedProcessCount++;
        for (byte[] frame :
                List.of(
                        function.python().definition().getBytes(UTF_8),
                        function.getArrowInputType().getSchema(),
                        function.getArrowResultType().getSchema())) {
            writeFrame(List.of(new MessagePart(frame)));
        }
        readStatus();
        initialFiles = directory.listFileVersions();
    }

    private void writeNumber(long value) throws IOException {
        getProcess()
                .writeBytes(
                        ByteBuffer.allocate(Long.BYTES).order(LITTLE_ENDIAN).putLong(value).array(),
                        Long.BYTES);
    }

    private void writeFrame(List<MessagePart> parts) throws IOException {
        writeNumber(parts.stream().mapToLong(MessagePart::length).sum());
        for (MessagePart part : parts) {
            getProcess().writeBytes(part.array(), part.length());
        }
    }

    /** Returns whether the process accepts another batch. */
    private boolean readStatus() throws IOException {
        ByteBuffer status = ByteBuffer.allocate(STATUS_BYTES).order(LITTLE_ENDIAN);
        readFully(status.array(), STATUS_BYTES);
        getProcess().checkExternalSignal();
        if (status.getInt() != STATUS_MARKER) {
            throw new CommandFailedException(
                    "the interpreter %s wrote \"%s\" to its standard output before it ran the function"
                            .formatted(
                                    key.function.getCommand().arguments(),
                                    new String(status.array(), UTF_8)));
        }
        if (status.get() != 0) {
            getTask().startSignalSentinel();
        }
        cpuSeconds = status.getDouble(Long.BYTES);
        return status.get() != 0;
    }

    @Override
    public void readFully(byte[] target, int length) throws IOException {
        getProcess().readResponse(target, length);
    }

    private CommandProcess getProcess() {
        return Objects.requireNonNull(process);
    }

    private TaskContext getTask() {
        return Objects.requireNonNull(context).task();
    }

    @Override
    public void close() {
        if (process != null) {
            process.close();
        }
        if (context != null) {
            detachTask();
        }
        try {
            directory.deleteFiles();
        } catch (IOException _) {
            // The worker deletes its data directory when it stops.
        }
    }
}
