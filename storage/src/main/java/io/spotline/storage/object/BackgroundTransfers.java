package io.spotline.storage.object;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs transfers of a bounded total weight while one thread produces more of them. */
public final class BackgroundTransfers implements Closeable {
    public static final int MAX_WEIGHT = 16;

    @FunctionalInterface
    public interface Transfer {
        void runTransfer() throws IOException;
    }

    // Platform threads: a file system call would pin the carriers that S3 requests need.
    private final ExecutorService executor =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("transfer").factory());
    private final Semaphore permits = new Semaphore(MAX_WEIGHT);
    private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

    /** Waits until there is room for {@code weight}. Throws the failure of an earlier transfer. */
    public void startTransfer(int weight, Transfer transfer) throws IOException {
        acquirePermits(weight);
        executor.execute(
                () -> {
                    try {
                        transfer.runTransfer();
                    } catch (Throwable failure) {
                        firstFailure.compareAndSet(null, failure);
                    } finally {
                        permits.release(weight);
                    }
                });
    }

    /** Waits for all transfers, and throws the first failure. */
    public void awaitTransfers() throws IOException {
        acquirePermits(MAX_WEIGHT);
        permits.release(MAX_WEIGHT);
    }

    /** Interrupts the running transfers, and returns once they have ended. */
    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
    }

    private void acquirePermits(int weight) throws IOException {
        try {
            permits.acquire(weight);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while transferring files");
        }
        Throwable failure = firstFailure.get();
        if (failure != null) {
            permits.release(weight);
            throw ParallelTransfers.unwrapFailure(new ExecutionException(failure));
        }
    }
}
