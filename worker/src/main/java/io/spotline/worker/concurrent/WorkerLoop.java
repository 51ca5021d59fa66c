package io.spotline.worker.concurrent;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The event loop that owns the worker's state, and a thread pool for blocking I/O. Anything that an
 * action throws, {@link OutOfMemoryError} included, may have left that state inconsistent, so it
 * goes to the failure handler, which stops the worker. Actions submitted after shutdown are
 * dropped.
 */
public final class WorkerLoop implements AutoCloseable {
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(1);

    private static final int MAX_DISK_THREAD_COUNT = 64;

    private final EventLoop eventLoop;
    private final Consumer<Throwable> failureHandler;
    private final ExecutorService blockingPool =
            Executors.newCachedThreadPool(
                    Thread.ofPlatform()
                            .daemon()
                            .inheritInheritableThreadLocals(false)
                            .name("worker-io-", 0)
                            .factory());

    private final Queue<Runnable> diskActions = new ArrayDeque<>();
    private int diskThreadCount;

    public WorkerLoop(EventLoop eventLoop, Consumer<Throwable> failureHandler) {
        this.eventLoop = eventLoop;
        this.failureHandler = failureHandler;
    }

    /** Runs {@code action} on the loop, after the actions that are already queued. */
    public void postAction(Runnable action) {
        try {
            eventLoop.execute(() -> runGuarded(action));
        } catch (RejectedExecutionException _) {
            // The worker has stopped.
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // runGuarded handles failures.
    public void scheduleAction(Duration delay, Runnable action) {
        try {
            eventLoop.schedule(() -> runGuarded(action), delay.toNanos(), TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException _) {
            // The worker has stopped.
        }
    }

    /** Starts {@code action} at once on a pool thread. */
    public void runBlocking(Runnable action) {
        try {
            blockingPool.execute(() -> runGuarded(action));
        } catch (RejectedExecutionException _) {
            // The worker has stopped.
        }
    }

    /** Runs {@code work} on a pool thread, then {@code resultHandler} on the loop. */
    public <T> void runBlocking(Supplier<T> work, Consumer<T> resultHandler) {
        runBlocking(
                () -> {
                    T result = work.get();
                    postAction(() -> resultHandler.accept(result));
                });
    }

    /**
     * Like {@link #runBlocking}, but with a bounded number of threads, because one task can have
     * thousands of inputs. {@code action} must wait only for the local disk.
     */
    public void runDiskAction(Runnable action) {
        synchronized (diskActions) {
            diskActions.add(action);
            if (diskThreadCount == MAX_DISK_THREAD_COUNT) {
                return;
            }
            diskThreadCount++;
        }
        runBlocking(
                () -> {
                    for (Runnable next; (next = takeDiskAction()) != null; ) {
                        runGuarded(next);
                    }
                });
    }

    private @Nullable Runnable takeDiskAction() {
        synchronized (diskActions) {
            diskThreadCount -= diskActions.isEmpty() ? 1 : 0;
            return diskActions.poll();
        }
    }

    /** Runs {@code action} on the calling thread. */
    public void runGuarded(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException | Error e) {
            failureHandler.accept(e);
        }
    }

    /** Interrupts the pool threads and waits briefly for them. */
    @Override
    public void close() {
        stopExecutor(blockingPool);
    }

    /** Interrupts the threads of {@code executor} and waits briefly for them. */
    public static void stopExecutor(ExecutorService executor) {
        executor.shutdownNow();
        try {
            executor.awaitTermination(SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
