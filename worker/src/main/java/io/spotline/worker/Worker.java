package io.spotline.worker;

import java.io.IOException;

/** A running worker. Thread-safe. */
public final class Worker implements AutoCloseable {
    private Worker() {}

    /** Returns once the partition server listens. The worker finds the leader in the background. */
    @SuppressWarnings("DoNotCallSuggester")
    public static Worker start(WorkerConfig config) throws IOException {
        throw new IOException("the worker is not implemented yet");
    }

    public long getWorkerId() {
        return 0;
    }

    /** Reports a revocation notice of the configured duration. Returns at once; idempotent. */
    public void beginDrain() {}

    /**
     * Blocks until the worker has stopped: it was closed, the leader released it, its notice
     * expired, or it failed. The caller then ends the process.
     *
     * @return false if the worker stopped because of a failure, which it has logged
     */
    public boolean awaitTermination() throws InterruptedException {
        return true;
    }

    /** Stops at once and deletes the worker's files. */
    @Override
    public void close() {}
}
