package io.spotline.worker.concurrent;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Detects a worker loop that has stopped running actions, as on a disk that no longer answers. The
 * heartbeats come from another thread, so the leader would wait for such a worker forever.
 */
public final class LoopWatchdog {
    // Counting ticks instead of reading a clock keeps a pause of the process from expiring the
    // timeout.
    private static final int TICKS_PER_TIMEOUT = 20;

    private LoopWatchdog() {}

    /**
     * Calls {@code failureHandler} once, on {@code timer}, if {@code loop} is blocked for {@code
     * timeout}.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The task ends with the timer.
    public static void watchLoop(
            WorkerLoop loop,
            EventLoop timer,
            Duration timeout,
            Consumer<Throwable> failureHandler) {
        AtomicInteger silentTickCount = new AtomicInteger();
        long tickNanos = timeout.toNanos() / TICKS_PER_TIMEOUT;
        timer.scheduleWithFixedDelay(
                () -> {
                    if (silentTickCount.getAndIncrement() == TICKS_PER_TIMEOUT) {
                        failureHandler.accept(
                                new TimeoutException(
                                        "the worker loop has been blocked for "
                                                + timeout.toMillis()
                                                + " ms"));
                    }
                    loop.postAction(() -> silentTickCount.set(0));
                },
                tickNanos,
                tickNanos,
                TimeUnit.NANOSECONDS);
    }
}
