package io.spotline.execution.pipe;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.execution.Secrets;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;

/** Passes a command's stderr to the job's log, and keeps its end. Thread-safe. */
final class ErrorLog extends OutputStream {
    private static final int MAX_TAIL_BYTES = 2_500;

    private final OutputStream log;
    private OutputStream unredactedLog;
    private boolean isClosed;
    private byte[] tail = new byte[0];

    ErrorLog(OutputStream log) {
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

    /** For a process that serves another task from now on. */
    synchronized void setLog(OutputStream newLog) {
        unredactedLog = newLog;
        tail = new byte[0];
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    /** Discards what a background process writes after {@link #close}. */
    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        try {
            if (!isClosed) {
                log.write(bytes, offset, length);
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

    /** Closes the log, and returns its end without secrets. */
    synchronized String readTail() {
        close();
        return getTail();
    }

    /** Returns the end of what has been written, without secrets. */
    synchronized String getTail() {
        return new String(tail, UTF_8).strip();
    }

    /** Also passes on a last line without a line feed. */
    @Override
    public synchronized void close() {
        isClosed = true;
        try {
            log.close();
        } catch (IOException _) {
            // As above.
        }
    }
}
