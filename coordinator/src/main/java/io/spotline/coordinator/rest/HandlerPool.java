package io.spotline.coordinator.rest;

import io.spotline.coordinator.submission.ByteBudget;
import io.spotline.coordinator.submission.ErrorCode;
import io.spotline.coordinator.submission.RequestRefusedException;
import io.spotline.coordinator.submission.SizeLimits;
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
 * that read it. So do the bodies and the unsent replies of each route, in bytes.
 */
final class HandlerPool implements AutoCloseable {
    private static final int MAX_THREADS_PER_ROUTE = 32;
    private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(30);

    private static final long MAX_BODY_BYTES_PER_ROUTE = SizeLimits.MAX_REQUEST_BYTES;
    static final long MAX_REPLY_BYTES_PER_ROUTE = 128 << 20;

    /** Counts in the budget of its route until it is closed. */
    record Reply(byte[] body, ByteBudget.Reservation memory) implements AutoCloseable {
        @Override
        public void close() {
            memory.close();
        }
    }

    private record RouteLimits(Semaphore permits, ByteBudget bodies, ByteBudget replies) {
        RouteLimits(Route route) {
            this(
                    new Semaphore(MAX_THREADS_PER_ROUTE, /* fair= */ true),
                    new ByteBudget("the bodies of " + route.path(), MAX_BODY_BYTES_PER_ROUTE),
                    new ByteBudget(
                            "the unsent replies of " + route.path(), MAX_REPLY_BYTES_PER_ROUTE));
        }
    }

    private final Map<Route, RouteLimits> limitsByRoute = new ConcurrentHashMap<>();
    private final ExecutorService executor =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("rest-", 0).factory());

    /** {@code bodyBytes} is the size of the request's body, if the handler loads all of it. */
    Reply runHandler(Route route, long bodyBytes, Callable<byte[]> handler)
            throws IOException, InterruptedException {
        RouteLimits limits = limitsByRoute.computeIfAbsent(route, RouteLimits::new);
        try (ByteBudget.Reservation bodyMemory = limits.bodies.openReservation()) {
            bodyMemory.addBytes(bodyBytes);
            acquirePermit(route, limits.permits);
            try {
                // A reply that waits for memory keeps its permit, which limits their number.
                return reserveReply(callHandler(handler), limits.replies);
            } finally {
                limits.permits.release();
            }
        }
    }

    private static Reply reserveReply(byte[] body, ByteBudget budget)
            throws RequestRefusedException {
        ByteBudget.Reservation memory = budget.openReservation();
        memory.addBytes(body.length);
        return new Reply(body, memory);
    }

    private static void acquirePermit(Route route, Semaphore permits)
            throws RequestRefusedException, InterruptedException {
        if (!permits.tryAcquire(QUEUE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
            throw ErrorCode.STORE_UNREACHABLE.createException(
                    "the request has waited %d s behind %d others to %s %s; check for a blocked mount, and repeat it"
                            .formatted(
                                    QUEUE_TIMEOUT.toSeconds(),
                                    MAX_THREADS_PER_ROUTE,
                                    route.method(),
                                    route.path()));
        }
    }

    private byte[] callHandler(Callable<byte[]> handler) throws IOException, InterruptedException {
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
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
