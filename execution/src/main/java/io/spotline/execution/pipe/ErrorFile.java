package io.spotline.execution.pipe;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.execution.Secrets;
import java.io.FileInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;

/** The file that receives a command's stderr, and its copy in the job's log. Thread-safe. */
final class ErrorFile {
    private static final int MAX_TAIL_BYTES = 2_500;

    private final Path path;
    private final OutputStream log;
    private OutputStream unredactedLog;
    private long copiedBytes;
    private byte[] tail = new byte[0];

    ErrorFile(Path path, OutputStream log) {
        this.path = path;
        this.unredactedLog = log;
        this.log =
                Secrets.redactStream(
                        new FilterOutputStream(OutputStream.nullOutputStream()) {
                            @Override
                            public void write(byte[] bytes, int offset, int length)
                                    throws IOException {
                                appendToTail(bytes, offset, length);
                                unredactedLog.write(bytes, offset, length);
                            }

                            @Override
                            public void close() throws IOException {
                                unredactedLog.close();
                            }
                        },
                        this);
    }

    Path getPath() {
        return path;
    }

    /** For a process that serves another task from now on. */
    synchronized void setLog(OutputStream newLog) {
        unredactedLog = newLog;
        tail = new byte[0];
    }

    /** Copies what the command has written since the previous call. */
    synchronized void copyNewBytes() {
        long length = path.toFile().length();
        if (length <= copiedBytes) {
            return;
        }
        // Unlike a channel, this stream also works on an interrupted thread.
        try (InputStream input = new FileInputStream(path.toFile())) {
            input.skipNBytes(copiedBytes);
            byte[] buffer = new byte[8 << 10];
            for (int byteCount;
                    copiedBytes < length && (byteCount = input.read(buffer)) > 0;
                    copiedBytes += byteCount) {
                log.write(buffer, 0, byteCount);
            }
        } catch (IOException _) {
            // The log must not fail a task.
        }
    }

    /** Adds {@code line}, a message of the engine, to the log. */
    synchronized void logLine(String line) {
        try {
            unredactedLog.write((line + "\n").getBytes(UTF_8));
        } catch (IOException _) {
            // The log must not fail a task.
        }
    }

    private synchronized void appendToTail(byte[] bytes, int offset, int length) {
        byte[] joined = Arrays.copyOf(tail, tail.length + length);
        System.arraycopy(bytes, offset, joined, tail.length, length);
        tail =
                Arrays.copyOfRange(
                        joined, Math.max(0, joined.length - MAX_TAIL_BYTES), joined.length);
    }

    /** Ends the copy, and returns the end of the file without secrets. */
    synchronized String readTail() {
        finishCopy();
        return new String(tail, UTF_8).strip();
    }

    /** Also copies a last line without a line feed. */
    synchronized void finishCopy() {
        try (log) {
            copyNewBytes();
        } catch (IOException _) {
            // As above.
        }
    }
}
