package io.spotline.execution.task;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * An idle process that runs from a task's first command to the task's end. A machine that shuts
 * down signals all processes, and a command may react by exiting with status 0 and partial output.
 * The sentinel's exit reveals such a signal. Like the commands, it has a session of its own.
 */
final class SignalSentinel implements AutoCloseable {
    // Signals to several processes are not simultaneous, and have no defined order.
    private static final Duration SIGNAL_TIMEOUT = Duration.ofMillis(200);
    private static final int SIGNAL_STATUS_BASE = 128;

    private final Process process;

    /** The worker attributes a process to its job by {@code workingDirectory}. */
    SignalSentinel(Path workingDirectory) throws IOException {
        process = new ProcessBuilder("setsid", "cat").directory(workingDirectory.toFile()).start();
    }

    /**
     * Throws if the sentinel has received a signal.
     *
     * @param waitsForSignal whether to wait {@code SIGNAL_TIMEOUT} for a further one
     */
    void checkNoSignal(boolean waitsForSignal) throws IOException {
        boolean wasInterrupted = Thread.interrupted();
        try {
            if ((waitsForSignal || !echoesByte()) && process.waitFor(SIGNAL_TIMEOUT)) {
                throw new InterruptedIOException(
                        "a command was interrupted by signal %d to the worker's processes"
                                .formatted(process.exitValue() - SIGNAL_STATUS_BASE));
            }
        } catch (InterruptedException exception) {
            wasInterrupted = true;
            throw new InterruptedIOException("interrupted while waiting for the signal sentinel");
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** A process with a pending fatal signal makes no further system call. */
    private boolean echoesByte() throws InterruptedException {
        try {
            process.getInputStream().readNBytes(process.getInputStream().available());
            process.getOutputStream().write(0);
            process.getOutputStream().flush();
            for (int elapsedMillis = 0;
                    process.getInputStream().available() == 0;
                    elapsedMillis++) {
                if (elapsedMillis == SIGNAL_TIMEOUT.toMillis()
                        || process.waitFor(Duration.ofMillis(1))) {
                    return false;
                }
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }
}
