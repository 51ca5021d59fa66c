package io.spotline.coordinator.rest;

import io.spotline.coordinator.submission.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Runs handlers on platform threads, because a file operation on a blocked mount would keep the
 * carrier of a virtual thread. Each route has its own limit, so such a mount delays only the routes
 * that read it.
 */
final class HandlerPool implements AutoCloseable {
    private static final int MAX_THREADS_PER_ROUTE = 32;
    private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(30);

    private final Map<Route, Semaphore> permitsByRoute = new ConcurrentHashMap<>();
    private final ExecutorService executor =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("rest-", 0).factory());

    byte[] runHandler(Route route, Callable<byte[]> handler)
            throws IOException, InterruptedException {
        Semaphore permits =
                permitsByRoute.computeIfAbsent(
                        route, _ -> new Semaphore(MAX_THREADS_PER_ROUTE, /* fair= */ true));
        if (!permits.tryAcquire(QUEUE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
            throw ErrorCode.STORE_UNREACHABLE.createException(
                    "the request has waited %d s behind %d others to %s %s; check for a blocked mount, and repeat it"
                            .formatted(
                                    QUEUE_TIMEOUT.toSeconds(),
                                    MAX_THREADS_PER_ROUTE,
                                    route.method(),
                                    route.path()));
        }
        try {
            return executor.submit(handler).get();
        } catch (RejectedExecutionException _) {
            throw new InterruptedException("the coordinator is closing");
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException cause -> throw cause;
                case InterruptedException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case null, default -> throw new IllegalStateException(e);
            }
        } finally {
            permits.release();
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
