package io.spotline.execution.pipe;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The session and process group of one command. Its {@code kill 0} does not reach the worker, and a
 * notice to the worker's process group does not reach it. A watchdog process kills the session at
 * the end of its stdin, so that the command also ends if the JVM is killed. Thread-safe.
 */
public final class CommandSession {
    private static final String MARKER_VARIABLE = "SPOTLINE_COMMAND";

    /** Is in the environment of commands, by which the worker finds their orphans. */
    public static final String MARKER_ASSIGNMENT = MARKER_VARIABLE + "=1";

    /** The watchdog's {@code $0}, which ends its command line. */
    public static final String WATCHDOG_NAME = "spotline-watchdog";

    /** Starts the message of a {@code setsid} that cannot execute its program. */
    static final String START_ERROR_PREFIX = "setsid: ";

    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(5);

    // The loop finds the session's other process groups, such as that of `timeout`.
    private static final String WATCHDOG_SCRIPT =
            """
            read -r session_id || exit 0
            read -r end_of_input
            kill -s KILL -- "-$session_id"
            set -- $(grep -slE "\\) . [0-9]+ [0-9]+ $session_id " /proc/[0-9]*/stat)
            for path; do
              path=${path%/stat}
              kill -s KILL "${path#/proc/}"
            done
            """;

    private final Process watchdog;

    CommandSession(Path workingDirectory) throws IOException {
        watchdog =
                createBuilder(List.of("sh", "-c", WATCHDOG_SCRIPT, WATCHDOG_NAME), workingDirectory)
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .redirectError(ProcessBuilder.Redirect.DISCARD)
                        .start();
    }

    /**
     * Returns the builder of a process that leads a new session. The worker attributes a process to
     * its job by {@code workingDirectory}.
     */
    static ProcessBuilder createBuilder(List<String> arguments, Path workingDirectory) {
        ProcessBuilder builder =
                new ProcessBuilder(
                                Stream.concat(Stream.of("setsid", "--"), arguments.stream())
                                        .toList())
                        .directory(workingDirectory.toFile());
        builder.environment().put(MARKER_VARIABLE, "1");
        return builder;
    }

    /** {@code leader} comes from {@link #createBuilder}. */
    void watchLeader(Process leader) throws IOException {
        OutputStream input = watchdog.getOutputStream();
        input.write((leader.pid() + "\n").getBytes(US_ASCII));
        input.flush();
    }

    /** Ends the watchdog, and leaves the session's processes running. */
    void releaseSession() {
        // Process.destroyForcibly would also close the stdin, which the watchdog acts on.
        watchdog.toHandle().destroyForcibly();
    }

    /** Kills the session's processes, unless it has been released. */
    void killSession() {
        try {
            watchdog.getOutputStream().close();
        } catch (IOException _) {
            // The watchdog has exited. The worker kills the orphans at the job's end.
        }
        waitForExit(watchdog, KILL_TIMEOUT);
    }

    /** Also waits on a thread that was interrupted before the call, as in a cancelled task. */
    static void waitForExit(Process process, Duration timeout) {
        boolean wasInterrupted = Thread.interrupted();
        try {
            process.waitFor(timeout);
        } catch (InterruptedException _) {
            wasInterrupted = true;
        }
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
