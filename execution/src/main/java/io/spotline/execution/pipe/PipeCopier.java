package io.spotline.execution.pipe;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** A thread that copies a command's pipe to a file, and closes both at the end. Thread-safe. */
final class PipeCopier {
    private static final int BUFFER_BYTES = 64 << 10;

    private final String streamName;
    private final Thread thread;
    private volatile @Nullable Throwable failure;

    PipeCopier(String streamName, ReadableByteChannel pipe, Callable<OutputStream> openFile) {
        this.streamName = streamName;
        thread = CommandProcess.createThread("pipe-" + streamName, () -> copyPipe(pipe, openFile));
        thread.start();
    }

    private void copyPipe(ReadableByteChannel pipe, Callable<OutputStream> openFile) {
        try (pipe) {
            try (OutputStream file = openFile.call()) {
                ByteBuffer buffer = ByteBuffer.wrap(new byte[BUFFER_BYTES]);
                while (pipe.read(buffer.clear()) >= 0) {
                    file.write(buffer.array(), 0, buffer.position());
                }
            } catch (Throwable cause) {
                // Recorded first, because the command then fails with a broken pipe.
                failure = cause;
            }
        } catch (IOException _) {
            // A pipe has no pending write that could fail.
        }
    }

    /** Returns whether the copy has ended. */
    boolean waitForEnd(Duration timeout) throws InterruptedException {
        return thread.join(timeout);
    }

    boolean hasEnded() {
        return !thread.isAlive();
    }

    void stopCopy() {
        thread.interrupt();
    }

    void checkFailure(String argumentText) throws IOException {
        if (failure != null) {
            throw new IOException(
                    "copying the %s of command %s failed: %s"
                            .formatted(streamName, argumentText, failure),
                    failure);
        }
    }
}
