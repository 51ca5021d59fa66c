package io.spotline.storage.object;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs file transfers on a few threads. The first failure cancels the others. */
public final class ParallelTransfers {
    private static final int THREAD_COUNT = 16;
    private static final int REQUEST_THREAD_COUNT = 64;

    public interface Transfer<T> {
        void transferItem(T item) throws IOException;
    }

    private ParallelTransfers() {}

    /** Returns or throws only once no transfer is running. */
    public static <T> void transferAll(List<T> items, Transfer<T> transfer) throws IOException {
        runAll(items, transfer, THREAD_COUNT);
    }

    /** Like {@link #transferAll}, for work that mostly waits for replies. */
    public static <T> void requestAll(List<T> items, Transfer<T> transfer) throws IOException {
        runAll(items, transfer, REQUEST_THREAD_COUNT);
    }

    private static <T> void runAll(List<T> items, Transfer<T> transfer, int threadCount)
            throws IOException {
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            var completions = new ExecutorCompletionService<T>(executor);
            for (T item : items) {
                var _ =
                        completions.submit(
                                () -> {
                                    transfer.transferItem(item);
                                    return item;
                                });
            }
            try {
                for (int index = 0; index < items.size(); index++) {
                    completions.take().get();
                }
            } catch (ExecutionException e) {
                throw unwrapFailure(e);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while transferring files");
            } finally {
                executor.shutdownNow();
            }
        }
    }

    /** Returns the cause of {@code failure} if it is an I/O error, and throws it otherwise. */
    public static IOException unwrapFailure(ExecutionException failure) {
        return switch (failure.getCause()) {
            case IOException cause -> cause;
            case RuntimeException cause -> throw cause;
            case Error cause -> throw cause;
            case null, default -> throw new IllegalStateException(failure);
        };
    }
}
