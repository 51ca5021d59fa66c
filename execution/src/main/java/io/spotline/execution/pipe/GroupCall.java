package io.spotline.execution.pipe;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.spotline.api.Command;
import io.spotline.api.CommandCall;
import io.spotline.api.Emitter;
import io.spotline.api.InputFormat;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.execution.task.ChecksummedFile;
import io.spotline.format.codec.Utf8;
import io.spotline.format.source.SourceReader;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The command and the files of one key. Job code can catch exceptions, so each failure of the disk
 * or of the command is recorded in the task before it is thrown.
 */
final class GroupCall implements CommandCall {
    private static final int BUFFER_BYTES = 64 << 10;

    @FunctionalInterface
    private interface FileStep<T> {
        T runStep() throws IOException;
    }

    @FunctionalInterface
    private interface FileAction {
        void runAction() throws IOException;
    }

    private final OperatorContext context;
    private final Object key;

    private final CommandDirectory directory;
    private final Map<String, Object> fileKeysByInputName = new HashMap<>();
    private final Map<ChecksummedFile, FileChannel> channelsByInputFile = new LinkedHashMap<>();
    private final OutputFileChecksums outputChecksums = new OutputFileChecksums();
    private final List<Closeable> openInputs = new ArrayList<>();
    private final List<Closeable> openOutputs = new ArrayList<>();
    private @Nullable ChecksummedFile standardInput;
    private volatile boolean isEnded;

    /** {@code key} describes the group in failures. */
    GroupCall(OperatorContext context, Command command, Object key) {

        this.context = context;
        this.key = key;
        directory = runFileStep(() -> new CommandDirectory(context, command));
        runFileStep(this::listFiles).forEach(this::addInputName);
    }

    @Override
    public OutputStream createFile(String fileName) {
        boolean isStandardInput = fileName.equals(STANDARD_STREAM);
        Path path = resolveFile(fileName);
        if (isStandardInput ? standardInput != null : Files.exists(path, NOFOLLOW_LINKS)) {
            throw new IllegalArgumentException(
                    "fileName=\"%s\" exists already".formatted(fileName));
        }
        ChecksummedFile file;
        if (isStandardInput) {
            file = runFileStep(directory::createPrivateFile);
            standardInput = file;
        } else {
            runFileStep(() -> Files.createDirectories(path.getParent()));
            file = new ChecksummedFile(runFileStep(() -> Files.createFile(path)));
            // The descriptor outlives a deletion by the command, and reserves the inode number. A
            // second hard link would too, but gzip refuses such a file.
            channelsByInputFile.put(file, runFileStep(() -> FileChannel.open(path)));
            addInputName(directory.getWorkingDirectory().relativize(path).toString());
        }
        OutputStream stream = new InputFileStream(runFileStep(file::openAppendingStream));
        openInputs.add(stream);
        return stream;
    }

    @Override
    public <T> void writeLines(
            String fileName, Iterable<T> records, Function<? super T, String> formatRecord)
            throws IOException {
        try (OutputStream output = createFile(fileName)) {
            for (T record : records) {
                output.write(
                        Utf8.encodeText(
                                Objects.requireNonNull(
                                        formatRecord.apply(record), "formatRecord returned null")));
                output.write('\n');
            }
        }
    }

    @Override
    public void runCommand(String... extraArguments) {
        checkActive();
        runFileAction(() -> closeStreams(openInputs));
        try {
            runFileAction(() -> runProcess(List.of(extraArguments)));
        } catch (CommandFailedException failure) {
            // A damaged file makes the failure the worker's.
            runFileAction(directory::verifySideFiles);
            runFileAction(this::verifyInputFiles);
            throw context.recordFailure(key, failure);
        }
        List<Path> outputPaths = listOutputFiles().stream().map(this::resolveFile).toList();
        runFileAction(() -> outputChecksums.scanFiles(outputPaths));
        runFileAction(this::verifyInputFiles);
    }

    private void runProcess(List<String> extraArguments) throws IOException {
        try (directory) {
            CommandProcess process = directory.startProcess(extraArguments);
            process.includeBackgroundProcesses();
            if (standardInput != null) {
                try (InputStream input = standardInput.openStream()) {
                    process.writeStream(input);
                }
                Files.delete(standardInput.getPath());
                standardInput = null;
            }
            directory.finishProcess();
        }
    }

    private void verifyInputFiles() throws IOException {
        for (Map.Entry<ChecksummedFile, FileChannel> input : channelsByInputFile.entrySet()) {
            try {
                input.getKey().verifyChannel(input.getValue());
            } catch (IOException exception) {
                throw new IOException(
                        "the disk or the command has modified an input file: "
                                + exception.getMessage(),
                        exception);
            }
        }
    }

    @Override
    public <R> void readFile(String fileName, InputFormat<R> format, Emitter<R> output) {
        checkActive();

        if (fileName.equals(STANDARD_STREAM)) {
            runFileAction(() -> directory.readStandardOutput(format, output));
            return;
        }
        Path path = resolveOutputFile(fileName);
        String description = directory.describeOutput() + " in ./" + fileName;
        runFileAction(
                () ->
                        SourceReader.readFile(
                                () -> outputChecksums.openFile(path),
                                Files.size(path),
                                description,
                                context.task().getEnvironment()::openSource,
                                format,
                                output));
    }

    @Override
    public InputStream openFile(String fileName) {
        checkActive();
        InputStream file =
                runFileStep(
                        () ->
                                fileName.equals(STANDARD_STREAM)
                                        ? directory.getStandardOutput().openStream()
                                        : outputChecksums.openFile(resolveOutputFile(fileName)));
        openOutputs.add(file);
        return new BufferedInputStream(
                new FilterInputStream(file) {
                    @Override
                    public int read(byte[] bytes, int offset, int length) {
                        context.task().checkCancellation();
                        return runFileStep(() -> file.read(bytes, offset, length));
                    }
                },
                BUFFER_BYTES);
    }

    @Override
    public List<String> listOutputFiles() {
        checkActive();
        return runFileStep(this::listFiles).stream().filter(name -> !isInputFile(name)).toList();
    }

    private boolean isInputFile(String name) {
        Object fileKey = fileKeysByInputName.get(name);
        return fileKey != null && fileKey.equals(readFileKey(name));
    }

    private void addInputName(String name) {
        fileKeysByInputName.put(name, readFileKey(name));
    }

    /** Returns the device and inode, which differ once the command has replaced the file. */
    private Object readFileKey(String name) {
        Path path = directory.getWorkingDirectory().resolve(name);
        return runFileStep(() -> Files.readAttributes(path, BasicFileAttributes.class)).fileKey();
    }

    private List<String> listFiles() throws IOException {
        Path root = directory.getWorkingDirectory();
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(Files::isRegularFile)
                    .map(path -> root.relativize(path).toString())
                    .sorted()
                    .toList();
        } catch (UncheckedIOException exception) {
            throw new IOException(exception);
        }
    }

    private Path resolveFile(String fileName) {
        checkActive();
        Path root = directory.getWorkingDirectory().normalize();
        Path path = root.resolve(fileName).normalize();
        if (fileName.startsWith("/") || !path.startsWith(root) || path.equals(root)) {
            throw new IllegalArgumentException(
                    "fileName=\"%s\" must be a relative path within the working directory"
                            .formatted(fileName));
        }
        return path;
    }

    private Path resolveOutputFile(String fileName) {
        Path path = resolveFile(fileName);
        if (!Files.isRegularFile(path)) {
            throw new CommandFailedException(
                            "the %s has no file \"%s\"; its files are %.500s"
                                    .formatted(
                                            directory.describeOutput(),
                                            fileName,
                                            listOutputFiles()))
                    .markTaskDefect();
        }
        runFileAction(() -> directory.recordOutputFile(path));
        return path;
    }

    private void checkActive() {
        if (isEnded) {
            throw new IllegalStateException(
                    "A CommandCall is valid only during the call that receives it");
        }
        context.task().checkFailure();
    }

    /** Call when the function has returned or thrown. */
    void endCall() {
        isEnded = true;
        runFileAction(() -> closeStreams(new ArrayList<>(channelsByInputFile.values())));
        runFileAction(() -> closeStreams(openInputs));
        runFileAction(() -> closeStreams(openOutputs));
        runFileAction(directory::deleteFiles);
    }

    private static void closeStreams(List<Closeable> streams) throws IOException {
        while (!streams.isEmpty()) {
            streams.removeLast().close();
        }
    }

    private void runFileAction(FileAction action) {
        runFileStep(
                () -> {
                    action.runAction();
                    return true;
                });
    }

    private <T> T runFileStep(FileStep<T> step) {
        try {
            return step.runStep();
        } catch (IOException exception) {
            context.task().checkCancellation();
            throw context.task().recordIoFailure(exception);
        }
    }

    /** Records the failures of the disk, and refuses bytes that the command would not get. */
    private final class InputFileStream extends OutputStream {
        private final OutputStream file;
        private final byte[] buffer = new byte[BUFFER_BYTES];
        private int bufferedCount;
        private boolean isClosed;

        InputFileStream(OutputStream file) {
            this.file = file;
        }

        @Override
        public void write(int value) {
            reserveSpace();
            buffer[bufferedCount++] = (byte) value;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            Objects.checkFromIndexSize(offset, length, bytes.length);
            for (int index = 0; index < length; ) {
                int byteCount = Math.min(length - index, reserveSpace());
                System.arraycopy(bytes, offset + index, buffer, bufferedCount, byteCount);
                bufferedCount += byteCount;
                index += byteCount;
            }
        }

        /** Returns the number of free bytes in the buffer, which is positive. */
        private int reserveSpace() {
            if (isClosed) {
                throw new IllegalStateException(
                        "An input file was written after its close or after runCommand");
            }
            if (bufferedCount == buffer.length) {
                context.task().checkCancellation();
                runFileAction(() -> file.write(buffer));
                bufferedCount = 0;
            }
            return buffer.length - bufferedCount;
        }

        @Override
        public void close() {
            if (!isClosed) {
                isClosed = true;
                runFileAction(
                        () -> {
                            try (file) {
                                file.write(buffer, 0, bufferedCount);
                            }
                        });
            }
        }
    }
}
