package io.spotline.execution.pipe;

import io.spotline.api.Command;
import io.spotline.api.Emitter;
import io.spotline.api.InputFormat;
import io.spotline.execution.environment.PackedEnvironment;
import io.spotline.execution.external.Dependencies;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.execution.task.ChecksummedFile;
import io.spotline.execution.task.SideOutputCollector;
import io.spotline.execution.task.TaskEnvironment;
import io.spotline.execution.trace.CommandObserver;
import io.spotline.format.source.SourceReader;
import io.spotline.storage.object.StorageUris;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The working directory, the standard streams and the process of one batch or key. */
final class CommandDirectory implements Closeable {
    private final OperatorContext context;
    private final Command command;

    private final Path root;
    private final Path workingDirectory;
    private final SideFiles sideFiles;
    private final @Nullable PackedEnvironment packedEnvironment;
    private final @Nullable CommandObserver observer;
    private @Nullable CommandProcess process;
    private @Nullable ChecksummedFile standardOutput;

    CommandDirectory(OperatorContext context, Command command) throws IOException {
        this.context = context;
        this.command = command;

        root =
                Files.createTempDirectory(
                        context.task().getEnvironment().getScratchDirectory(), "pipe");
        workingDirectory = Files.createDirectory(root.resolve("work"));
        sideFiles = SideFiles.getFiles(context, command);
        sideFiles.linkFiles(workingDirectory);
        packedEnvironment = sideFiles.findEnvironment().orElse(null);
        TaskEnvironment environment = context.task().getEnvironment();
        observer =
                environment.isJobResumable() && command.isTraced()
                        ? new CommandObserver(
                                environment.getDependencyDigester(),
                                packedEnvironment == null
                                        ? List.of(root)
                                        : List.of(root, packedEnvironment.getPinnedDirectory()),
                                /* hasSandbox= */ packedEnvironment != null)
                        : null;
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
            return createProcess(extraArguments);
        } catch (IOException | RuntimeException exception) {
            close();
            throw exception;
        }
    }

    private CommandProcess createProcess(List<String> extraArguments) throws IOException {
        TaskEnvironment environment = context.task().getEnvironment();
        List<String> arguments = new ArrayList<>(command.arguments());
        arguments.addAll(extraArguments);
        standardOutput = new ChecksummedFile(Files.write(root.resolve("stdout"), new byte[0]));
        Map<String, String> variables = new HashMap<>(System.getenv());
        CommandLocale.applyToEnvironment(variables);
        context.task().startSignalSentinel();
        process =
                new CommandProcess(
                        createLauncherArguments(),
                        arguments,
                        variables,
                        observer,
                        workingDirectory,
                        standardOutput,
                        new ErrorFile(
                                root.resolve("stderr"),
                                environment.openLog(StorageUris.getFileName(arguments.getFirst()))),
                        new CommandTimer(command.timeout()),
                        CommandProcess.IDLE_OUTPUT_TIMEOUT,
                        environment::isCancelled,
                        environment::recordActivity);
        return process;
    }

    private List<String> createLauncherArguments() throws IOException {
        return packedEnvironment == null
                ? List.of()
                : packedEnvironment.createLauncherArguments(
                        workingDirectory.toRealPath(),
                        Files.createDirectories(root.resolve("tmp")).toRealPath());
    }

    /** Ends the input of the process, and returns only if it succeeds on intact side files. */
    void finishProcess() throws IOException {
        Objects.requireNonNull(process).finishProcess();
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

    private void recordDependencies() {
        SideOutputCollector sideOutput = context.task().getSideOutput();
        if (sideOutput == null || !context.task().getEnvironment().isJobResumable()) {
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
                context.task().getEnvironment()::openSource,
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
            context.task()
                    .getEnvironment()
                    .recordCommandUsage(
                            process.describeUsage().setOperatorName(context.name()).build());
            process = null;
        }
    }

    void deleteFiles() throws IOException {
        deleteTree(root);
    }

    /** A command can leave directories that are read-only. */
    private static void deleteTree(Path path) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
            try (Stream<Path> children = Files.list(path)) {
                for (Path child : children.toList()) {
                    deleteTree(child);
                }
            }
        }
        Files.deleteIfExists(path);
    }
}
