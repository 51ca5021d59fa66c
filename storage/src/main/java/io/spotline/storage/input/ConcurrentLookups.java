package io.spotline.storage.input;

import io.spotline.storage.object.ParallelTransfers;
import io.spotline.storage.object.ParallelTransfers.Transfer;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Overlaps the latencies of many small requests to S3. The calling thread works too, and further
 * threads come from one budget of the process, so nested calls neither multiply nor wait for it.
 */
public final class ConcurrentLookups {
    /** At 30 ms each, these stay below the 5,500 requests per second of one S3 prefix. */
    static final int MAX_THREAD_COUNT = 160;

    private static final Semaphore THREAD_PERMITS = new Semaphore(MAX_THREAD_COUNT);

    private ConcurrentLookups() {}

    /**
     * Returns once no lookup is running. Throws the failure that a loop over {@code items} would.
     * Not for local files: a blocked mount would keep the carriers of the virtual threads.
     */
    public static <T> void lookUpAll(List<T> items, Transfer<T> lookup) throws IOException {
        AtomicInteger nextIndex = new AtomicInteger();
        NavigableMap<Integer, Throwable> failuresByIndex = new ConcurrentSkipListMap<>();
        Runnable loop =
                () -> {
                    int index;
                    while (failuresByIndex.isEmpty()
                            && (index = nextIndex.getAndIncrement()) < items.size()) {
                        try {
                            lookup.transferItem(items.get(index));
                        } catch (IOException | RuntimeException | Error e) {
                            failuresByIndex.put(index, e);
                        }
                    }
                };
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int threadCount = 0;
                    threadCount < items.size() - 1 && THREAD_PERMITS.tryAcquire();
                    threadCount++) {
                threads.execute(
                        () -> {
                            try {
                                loop.run();
                            } finally {
                                THREAD_PERMITS.release();
                            }
                        });
            }
            loop.run();
        }
        Map.Entry<Integer, Throwable> first = failuresByIndex.firstEntry();
        if (first != null) {
            throw ParallelTransfers.unwrapFailure(new ExecutionException(first.getValue()));
        }
    }
}
