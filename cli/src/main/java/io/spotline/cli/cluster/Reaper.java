package io.spotline.cli.cluster;

import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * A separate process that kills the registered process groups and deletes directories when its
 * standard input closes. The kernel closes that pipe however this JVM ends, SIGKILL included.
 */
final class Reaper implements AutoCloseable {
    private static final String SCRIPT =
            """
            trap '' HUP INT TERM
            declare -A pids=()
            suffix=
            while IFS= read -rd '' message; do
              case $message in
                +*) pids[${message:1}]=1 ;;
                -*) unset "pids[${message:1}]" ;;
                @*) decisions=${message:1}; IFS= read -rd '' prefix; IFS= read -rd '' suffix ;;
                /*) set -- "$@" "$message" ;;
              esac
            done
            for pid in "${!pids[@]}"; do kill -KILL -- "-$pid" "$pid"; done
            if [[ $suffix ]]; then
              sleep 0.1
              for path in "$prefix"????????????????"$suffix"; do
                grep -rqF -- "${path:${#prefix}:16}" "$decisions" && set -- "$@" "$path"
              done
            fi
            # A process that is still exiting can create a file during the deletion.
            for _ in {1..50}; do
              # A command can leave a read-only directory.
              rm -rf -- "$@" || find "$@" -type d -exec chmod u+rwx {} ';'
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

    /**
     * Adds the attempts beside the local {@code outputUri} of each job whose id is in the decision
     * log. A submission creates them after it is logged, and before its client knows the id.
     */
    synchronized void addAttempts(String outputUri, Path decisionsDirectory) throws IOException {
        String path = StorageUris.getPath(OutputLayout.getAttemptsUri(outputUri, 0)).toString();
        String jobId = HexFormat.of().toHexDigits(0L);
        int index = path.lastIndexOf(jobId);
        sendMessage(
                String.join(
                        "\0",
                        "@" + decisionsDirectory,
                        path.substring(0, index),
                        path.substring(index + jobId.length())));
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
