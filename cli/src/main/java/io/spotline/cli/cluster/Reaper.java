package io.spotline.cli.cluster;

import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;

/**
 * A separate process that kills the registered process groups and deletes directories when its
 * standard input closes. The kernel closes that pipe however this JVM ends, SIGKILL included.
 */
final class Reaper implements AutoCloseable {
    private static final String SCRIPT =
            """
            trap '' HUP INT TERM
            declare -A pids=()
            while IFS= read -rd '' message; do
              case $message in
                +*) pids[${message:1}]=1 ;;
                -*) unset "pids[${message:1}]" ;;
                /*) set -- "$@" "$message" ;;
              esac
            done
            for pid in "${!pids[@]}"; do kill -KILL -- "-$pid" "$pid"; done
            # A process that is still exiting can create a file during the deletion.
            for _ in {1..50}; do
              rm -rf -- "$@"
              sleep 0.1
              ls -d -- "$@" | grep -q . || break
            done
            """;

    private final Process process;
    private final Writer input;
    private boolean closed;

    Reaper(Path directory) throws IOException {
        process =
                new ProcessBuilder(
                                "setsid",
                                "bash",
                                "-c",
                                SCRIPT,
                                "spotline-reaper",
                                directory.toString())
                        .redirectOutput(Redirect.DISCARD)
                        .redirectError(Redirect.DISCARD)
                        .start();
        input = process.outputWriter();
    }

    /** Throws {@link IOException} after {@link #close}. */
    synchronized void addProcess(long pid) throws IOException {
        sendMessage("+" + pid);
    }

    synchronized void addDirectory(Path directory) throws IOException {
        sendMessage(directory.toAbsolutePath().toString());
    }

    /** Must follow the exit of {@code pid}, which the system may then reuse. */
    synchronized void removeProcess(long pid) throws IOException {
        if (!closed) {
            sendMessage("-" + pid);
        }
    }

    private void sendMessage(String message) throws IOException {
        input.write(message + "\0");
        input.flush();
    }

    /** Returns once the directories are deleted. */
    @Override
    public void close() throws IOException {
        synchronized (this) {
            closed = true;
            input.close();
        }
        // Without the lock: onExit shares a thread pool with the callers of removeProcess.
        process.onExit().join();
    }
}
