package io.spotline.execution.pipe;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * One run of a command. A {@link CommandFailedException} is the command's own failure; an {@link
 * IOException} is a cancellation or a fault of the machine.
 *
 * <p>A machine that shuts down signals all of the worker's processes, and a command may react by
 * exiting with status 0 and partial output. An idle sentinel process runs beside the command to
 * reveal such a signal, whatever the command's exit status.
 */
final class CommandProcess implements Closeable {
    private static final List<String> SENTINEL_ARGUMENTS = List.of("cat");
    private static final Duration CANCELLATION_POLL_INTERVAL = Duration.ofMillis(50);
    // Signals to several processes are not simultaneous, so a failure waits for the sentinel's.
    private static final Duration SIGNAL_TIMEOUT = Duration.ofMillis(200);
    private static final int SIGNAL_STATUS_BASE = 128;
    private static final int MAX_STDERR_BYTES = 2_500;
    private static final int INPUT_BUFFER_BYTES = 64 << 10;

    private final List<String> arguments;
    private final Path errorFile;
    private final BooleanSupplier isCancelled;
    private final Process sentinel;
    private final Process process;
    private final OutputStream input;

    CommandProcess(
            List<String> arguments,
            Path workingDirectory,
            Path outputFile,
            Path errorFile,
            BooleanSupplier isCancelled) {
        this.arguments = arguments;
        this.errorFile = errorFile;
        this.isCancelled = isCancelled;
        ProcessBuilder builder =
                new ProcessBuilder(arguments)
                        .directory(workingDirectory.toFile())
                        .redirectOutput(outputFile.toFile())
                        .redirectError(errorFile.toFile());
        // Output must not depend on the worker's locale or time zone.
        builder.environment().put("LC_ALL", "C");
        builder.environment().put("TZ", "UTC");
        this.sentinel = startProcess(new ProcessBuilder(SENTINEL_ARGUMENTS));
        try {
            this.process = startProcess(builder);
        } catch (CommandFailedException exception) {
            sentinel.destroyForcibly();
            throw exception;
        }
        this.input = new BufferedOutputStream(process.getOutputStream(), INPUT_BUFFER_BYTES);
        Thread.ofPlatform().daemon().name("pipe-watchdog").start(this::killOnCancellation);
    }

    /** Writes {@code line} and a line feed, blocking while the command is busy. */
    void writeLine(byte[] line) throws IOException {
        try {
            input.write(line);
            input.write('\n');
        } catch (IOException brokenPipe) {
            throw describeUnreadInput();
        }
    }

    /** Ends the input, and returns only if the command succeeds undisturbed. */
    void finishProcess() throws IOException {
        try {
            input.close();
        } catch (IOException brokenPipe) {
            throw describeUnreadInput();
        }
        waitForSuccess();
    }

    /** Kills the command and its descendants if they still run. */
    @Override
    public void close() {
        killProcessTree();
        process.destroyForcibly();
        sentinel.destroyForcibly();
    }

    private static Process startProcess(ProcessBuilder builder) {
        try {
            return builder.start();
        } catch (IOException exception) {
            throw new CommandFailedException(
                    "cannot start %s; install it on every worker: %s"
                            .formatted(builder.command(), exception.getMessage()));
        }
    }

    private CommandFailedException describeUnreadInput() throws IOException {
        waitForSuccess();
        return describeFailure("exited before it had read all of its input");
    }

    private void waitForSuccess() throws IOException {
        int status;
        try {
            status = process.waitFor();
            if (isCancelled.getAsBoolean()) {
                throw new InterruptedIOException("command " + arguments + " was cancelled");
            }
            if (status != 0) {
                sentinel.waitFor(SIGNAL_TIMEOUT);
            }
            sentinel.getOutputStream().close();
            if (sentinel.waitFor() != 0) {
                throw new InterruptedIOException(
                        "command %s was interrupted by signal %d to the worker's processes"
                                .formatted(arguments, sentinel.exitValue() - SIGNAL_STATUS_BASE));
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for command " + arguments);
        }
        if (status > SIGNAL_STATUS_BASE) {
            int signal = status - SIGNAL_STATUS_BASE;
            throw describeFailure("exited with status " + status + " (signal " + signal + ")");
        }
        if (status != 0) {
            throw describeFailure("exited with status " + status);
        }
    }

    private CommandFailedException describeFailure(String cause) throws IOException {
        try (InputStream errors = Files.newInputStream(errorFile)) {
            errors.skipNBytes(Math.max(0, Files.size(errorFile) - MAX_STDERR_BYTES));
            String errorText = new String(errors.readNBytes(MAX_STDERR_BYTES), UTF_8).strip();
            return new CommandFailedException(
                    "command %.500s %s. End of stderr:\n%s".formatted(arguments, cause, errorText));
        }
    }

    private void killOnCancellation() {
        try {
            while (!process.waitFor(CANCELLATION_POLL_INTERVAL)) {
                if (isCancelled.getAsBoolean()) {
                    killProcessTree();
                }
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private void killProcessTree() {
        if (process.isAlive()) {
            // The parent goes first: it could otherwise outlive a child and exit with status 0.
            List<ProcessHandle> descendants = process.descendants().toList();
            process.toHandle().destroyForcibly();
            descendants.forEach(ProcessHandle::destroyForcibly);
        }
    }
}
