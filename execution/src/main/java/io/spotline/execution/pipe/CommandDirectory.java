package io.spotline.execution.pipe;

import io.spotline.api.Command;
import io.spotline.api.Emitter;
import io.spotline.api.InputFormat;
import io.spotline.execution.environment.PackedEnvironment;
import io.spotline.execution.external.Dependencies;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.execution.sidefile.PrivateCopies;
import io.spotline.execution.task.ChecksummedFile;
import io.spotline.execution.task.SideOutputCollector;
import io.spotline.execution.task.TaskAbortException;
import io.spotline.execution.task.TaskContext;
import io.spotline.execution.task.TaskEnvironment;
import io.spotline.execution.trace.CommandObserver;
import io.spotline.execution.trace.FaultLog;
import io.spotline.execution.trace.TraceListeners;
import io.spotline.format.source.SourceReader;
import io.spotline.storage.object.StorageUris;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileVisitResult;
import java.nio.file.FileVisitor;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The working directory, the standard streams and the process of one batch, key or interpreter. */
final class CommandDirectory implements Closeable {
    private static final String TEMPORARY_NAME = "tmp";

    /** In characters of up to 3 bytes. A path has at most 4,096 bytes. */
    private static final int MAX_RELATIVE_PATH_LENGTH = 512;

    private final Command command;

    private final Path root;
    private final Path workingDirectory;
    private final SideFiles sideFiles;
    private final @Nullable PrivateCopies privateCopies;
    private final @Nullable PackedEnvironment packedEnvironment;
    private final @Nullable CommandObserver observer;
    private volatile @Nullable OperatorContext context;
    private @Nullable ErrorLog errorLog;
    private @Nullable FaultLog faultLog;
    private @Nullable CommandProcess process;
    private @Nullable ChecksummedFile standardOutput;

    CommandDirectory(OperatorContext context, Command command) throws IOException {
        this(
                context,
                command,
                Files.createTempDirectory(
                        context.task().getEnvironment().getScratchDirectory(), "pipe"));
    }

    /** {@code root} is empty, and belongs to this instance. */
    CommandDirectory(OperatorContext context, Command command, Path root) throws IOException {
        this.context = context;
        this.command = command;
        this.root = root;
        workingDirectory = Files.createDirectory(root.resolve("work"));
        sideFiles = SideFiles.getFiles(context, command);
        sideFiles.linkFiles(workingDirectory);
        privateCopies = sideFiles.createPrivateCopies(workingDirectory);
        packedEnvironment = sideFiles.findEnvironment().orElse(null);
        TaskEnvironment environment = context.task().getEnvironment();
        observer =
                command.isTraced()
                        ? new CommandObserver(
                                environment.getDependencyDigester(),
                                packedEnvironment == null
                                        ? List.of(root)
                                        : List.of(root, packedEnvironment.getPinnedDirectory()),
                                /* hasSandbox= */ packedEnvironment != null)
                        : null;
    }

    /** Gives the process's log, activity and cancellation to the task of {@code newContext}. */
    void attachTask(OperatorContext newContext) {
        context = newContext;
        getEnvironment().adoptJobDirectory(root);
        if (errorLog != null) {
            errorLog.setLog(openLog());
        }
        if (faultLog != null) {
            newContext.task().getFailureEvidence().addCommand(newContext.name(), faultLog);
        }
    }

    /** Returns whether the running process is observed as one that {@code task} starts would be. */
    boolean hasFaultObservationOf(TaskContext task) {
        return faultLog == null
                ? !task.getTask().getMayExcludeBranch()
                : faultLog.observesResults() == task.getTask().getDiagnosesFailure();
    }

    /** The process keeps running. */
    void detachTask() {
        context = null;
    }

    OperatorContext getContext() {
        return Objects.requireNonNull(context);
    }

    private TaskEnvironment getEnvironment() {
        return getContext().task().getEnvironment();
    }

    private boolean isCancelled() {
        OperatorContext current = context;
        return current != null && current.task().getEnvironment().isCancelled();
    }

    private void recordActivity() {
        OperatorContext current = context;
        if (current != null) {
            current.task().recordActivity();
        }
    }

    private OutputStream openLog() {
        return getEnvironment().openLog(StorageUris.getFileName(command.arguments().getFirst()));
    }

    Path getWorkingDirectory() {
        return workingDirectory;
    }

    /** Returns a new file that is outside the working directory. */
    ChecksummedFile createPrivateFile() throws IOException {
        return new ChecksummedFile(Files.createTempFile(root, "input", null));
    }

    /** Starts a process, whose standard output replaces that of an earlier one. */
    CommandProcess startProcess(List<String> extraArguments) throws IOException {
        try {
            standardOutput = new ChecksummedFile(Files.write(root.resolve("stdout"), new byte[0]));
            getContext().task().startSignalSentinel();
            return createProcess(extraArguments);
        } catch (IOException | RuntimeException exception) {
            close();
            throw exception;
        }
    }

    /** Starts a process whose standard output the caller reads, if there was no earlier one. */
    CommandProcess createProcess(List<String> extraArguments) throws IOException {
        List<String> arguments = new ArrayList<>(command.arguments());
        arguments.addAll(extraArguments);
        Map<String, String> variables = new HashMap<>(System.getenv());
        CommandLocale.applyToEnvironment(variables);
        errorLog = new ErrorLog(openLog());
        TaskContext task = getContext().task();
        if (task.getTask().getMayExcludeBranch()) {
            faultLog =
                    new FaultLog(
                            root.toRealPath(),
                            task.getTask().getDiagnosesFailure(),
                            errorLog::getTail);
            task.getFailureEvidence().addCommand(getContext().name(), faultLog);
        }
        process =
                new CommandProcess(
                        createLauncherArguments(),
                        arguments,
                        variables,
                        observer,
                        new TraceListeners(
                                faultLog,
                                privateCopies == null ? null : privateCopies::isolateFile),
                        workingDirectory,
                        standardOutput,
                        errorLog,
                        new CommandTimer(command.timeout()),
                        CommandProcess.IDLE_OUTPUT_TIMEOUT,
                        this::isCancelled,
                        this::recordActivity);
        return process;
    }

    private List<String> createLauncherArguments() throws IOException {
        return packedEnvironment == null
                ? List.of()
                : packedEnvironment.createLauncherArguments(
                        workingDirectory.toRealPath(),
                        Files.createDirectories(root.resolve(TEMPORARY_NAME)).toRealPath());
    }

    /** Ends the input of the process, and returns only if it succeeds on intact side files. */
    void finishProcess() throws IOException {
        Objects.requireNonNull(process).finishProcess();
        if (process.isUnsignalled()) {
            getContext().task().recordUnsignalledCommand();
        }
        close();
        verifySideFiles();
        recordDependencies();
    }

    /** Call before an output file is read, because it can be a link to any file. */
    void recordOutputFile(Path file) throws IOException {
        if (observer != null && !file.toRealPath().startsWith(root.toRealPath())) {
            observer.recordRead(file);
            recordDependencies();
        }
    }

    /** Gives the task the dependencies of all processes so far. */
    void recordDependencies() {
        SideOutputCollector sideOutput = getContext().task().getSideOutput();
        if (sideOutput == null || !getEnvironment().isJobResumable()) {
            return;
        }
        Dependencies dependencies = new Dependencies();
        if (observer == null) {
            dependencies.markUnproven("its command runs withoutTracing()");
        } else {
            dependencies = observer.collectDependencies();
        }
        sideOutput.addDependencies(dependencies);
    }

    /** The command reads the files itself, so only a check after its exit covers what it read. */
    void verifySideFiles() throws IOException {
        sideFiles.verifyFiles();
        if (privateCopies != null) {
            privateCopies.verifyFiles();
        }
    }

    /** Returns a value that changes if the process creates, modifies or deletes an own file. */
    Map<Path, Object> listFileVersions() throws IOException {
        Map<Path, Object> versions = new HashMap<>();
        FileVisitor<Path> visitor =
                new SimpleFileVisitor<>() {
                    @Override
                    public FileVisitResult preVisitDirectory(
                            Path path, BasicFileAttributes unused) {
                        // Its time changes also with a file that is deleted again.
                        versions.put(path, "directory");
                        return FileVisitResult.CONTINUE;
                    }

                    @Override
                    public FileVisitResult visitFile(Path path, BasicFileAttributes unused)
                            throws IOException {
                        Map<String, Object> version =
                                new HashMap<>(
                                        Files.readAttributes(
                                                path,
                                                "unix:fileKey,size,lastModifiedTime,ctime,nlink",
                                                LinkOption.NOFOLLOW_LINKS));
                        // A side file's ctime changes whenever another directory links it.
                        if (!Objects.equals(version.remove("nlink"), 1)) {
                            version.remove("ctime");
                        }
                        versions.put(path, version);
                        return FileVisitResult.CONTINUE;
                    }

                    @Override
                    public FileVisitResult visitFileFailed(Path path, IOException unused) {
                        // A path that is too long or unreadable counts as changed.
                        versions.put(path, new Object());
                        return FileVisitResult.CONTINUE;
                    }
                };
        Files.walkFileTree(workingDirectory, visitor);
        if (packedEnvironment != null) {
            Files.walkFileTree(root.resolve(TEMPORARY_NAME), visitor);
        }
        return versions;
    }

    /** A command that fails on damaged side files in its {@code directory} is not at fault. */
    static TaskAbortException recordFailure(
            OperatorContext context, @Nullable CommandDirectory directory, Throwable cause) {
        context.task().checkCancellation();
        if (cause instanceof CommandFailedException && directory != null) {
            try {
                directory.verifySideFiles();
            } catch (IOException damage) {
                return context.task().recordIoFailure(damage);
            }
        }
        return cause instanceof IOException exception
                ? context.task().recordIoFailure(exception)
                : context.recordFailure(null, cause);
    }

    ChecksummedFile getStandardOutput() {
        if (standardOutput == null) {
            throw new IllegalStateException(
                    "runCommand must precede a read of the standard output");
        }
        return standardOutput;
    }

    <R> void readStandardOutput(InputFormat<R> format, Emitter<R> output) throws IOException {
        ChecksummedFile file = getStandardOutput();
        SourceReader.readFile(
                file::openStream,
                file.getLength(),
                describeOutput(),
                getEnvironment()::openSource,
                format,
                output);
    }

    String describeOutput() {
        return "output of command " + command.arguments().getFirst();
    }

    /** Kills the process if it still runs. */
    @Override
    public void close() {
        if (process != null) {
            process.close();
            getEnvironment()
                    .recordCommandUsage(
                            process.describeUsage().setOperatorName(getContext().name()).build());
            process = null;
        }
    }

    void deleteFiles() throws IOException {
        Queue<Path> trees = new ArrayDeque<>(List.of(root));
        while (!trees.isEmpty()) {
            deleteTree(trees.remove(), trees);
        }
    }

    /**
     * A command can leave directories that are read-only, or too deep for a path. The latter are
     * moved beside {@code root}, and added to {@code movedTrees}.
     */
    private void deleteTree(Path path, Queue<Path> movedTrees) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
            if (path.toString().length() - root.toString().length() > MAX_RELATIVE_PATH_LENGTH) {
                Path target = Files.createTempDirectory(root.getParent(), "deleted");
                movedTrees.add(Files.move(path, target, StandardCopyOption.ATOMIC_MOVE));
                return;
            }
            try (Stream<Path> children = Files.list(path)) {
                for (Path child : children.toList()) {
                    deleteTree(child, movedTrees);
                }
            }
        }
        Files.deleteIfExists(path);
    }
}
