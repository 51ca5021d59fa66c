package io.spotline.cli.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the log file of a local cluster's worker, to which jobs print. Several processes append to
 * the open file, so it is copied and truncated instead of renamed.
 */
public final class LogRotation {
    static final String FILE_VARIABLE = "SPOTLINE_LOG_FILE";
    private static final long MAX_FILE_BYTES = 64 << 20;

    private LogRotation() {}

    /** Checks this process's log file every second, if {@link ProcessTable} has started it. */
    public static void startRotation() {
        String file = System.getenv(FILE_VARIABLE);
        if (file != null) {
            var _ =
                    Executors.newSingleThreadScheduledExecutor(
                                    Thread.ofPlatform().name("log-rotation").daemon().factory())
                            .scheduleWithFixedDelay(
                                    () -> rotateFile(Path.of(file), MAX_FILE_BYTES),
                                    0,
                                    1,
                                    TimeUnit.SECONDS);
        }
    }

    /**
     * If {@code file} exceeds {@code maxBytes}, moves its last {@code maxBytes} to FILE.1 and
     * empties it.
     */
    static void rotateFile(Path file, long maxBytes) {
        try {
            if (Files.size(file) > maxBytes) {
                moveTail(file, maxBytes);
            }
        } catch (IOException _) {
            // The file is deleted or its disk is full, so an error message could not be logged.
        }
    }

    private static void moveTail(Path file, long maxBytes) throws IOException {
        try (FileChannel log = FileChannel.open(file, READ, WRITE)) {
            try (FileChannel copy =
                    FileChannel.open(Path.of(file + ".1"), CREATE, TRUNCATE_EXISTING, WRITE)) {
                long offset = Math.max(0, log.size() - maxBytes);
                offset += log.transferTo(offset, maxBytes, copy);
                // Adds the lines that were appended during the first transfer.
                log.transferTo(offset, maxBytes, copy);
            } finally {
                log.truncate(0);
            }
        }
    }
}
