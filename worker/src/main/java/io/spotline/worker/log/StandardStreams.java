package io.spotline.worker.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.execution.Secrets;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import org.jspecify.annotations.Nullable;

/**
 * Copies what an attempt's threads write to {@code System.out} and {@code System.err} to its log.
 */
public final class StandardStreams {
    private static final InheritableThreadLocal<@Nullable AttemptLog> CURRENT_LOG =
            new InheritableThreadLocal<>();

    private StandardStreams() {}

    /** Call once, before a job's logging library can keep the original streams. */
    public static void replaceStreams() {
        System.setOut(createStream("stdout", System.out));
        System.setErr(createStream("stderr", System.err));
    }

    /** All jobs share the returned stream, so its {@code close} only flushes. */
    static PrintStream createStream(String source, PrintStream original) {
        return new PrintStream(new CopyingStream(source, original), true, UTF_8) {
            @Override
            public void close() {
                flush();
            }
        };
    }

    /**
     * Runs {@code action}, whose output and that of the threads that it starts goes to {@code log}.
     */
    public static void runWithLog(AttemptLog log, Runnable action) {
        CURRENT_LOG.set(log);
        try {
            action.run();
        } finally {
            CURRENT_LOG.remove();
        }
    }

    private static final class CopyingStream extends OutputStream {
        private final String source;
        private final OutputStream original;

        CopyingStream(String source, PrintStream original) {
            this.source = source;
            this.original = Secrets.redactStream(original, this);
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            AttemptLog log = CURRENT_LOG.get();
            // The common pool's threads work for all jobs, whichever attempt has started them.
            if (log != null && !ForkJoinPool.commonPool().equals(ForkJoinTask.getPool())) {
                log.getStream(source).write(bytes, offset, length);
            }
            original.write(bytes, offset, length);
        }

        @Override
        public void flush() throws IOException {
            original.flush();
        }
    }
}
