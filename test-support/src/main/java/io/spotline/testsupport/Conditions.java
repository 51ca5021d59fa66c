package io.spotline.testsupport;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Supplier;

/** Polls conditions that other threads or processes make true. */
public final class Conditions {
    /** A module sets this with the Maven property of the same name. */
    public static final Duration TIMEOUT =
            Duration.ofSeconds(Long.getLong("spotline.waitTimeoutSeconds", 60));

    private static final long MIN_POLL_MILLIS = 2;
    private static final long MAX_POLL_MILLIS = 20;

    private Conditions() {}

    /** Throws {@link AssertionError} unless {@code condition} holds within {@link #TIMEOUT}. */
    public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        waitUntil(condition, () -> "waiting until " + description);
    }

    /** Like {@link #waitUntil(String, Callable)}, with a message that is created at the timeout. */
    public static void waitUntil(Callable<Boolean> condition, Supplier<String> failureMessage)
            throws Exception {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        for (long pollMillis = MIN_POLL_MILLIS; !condition.call(); pollMillis++) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new AssertionError(
                        "timed out after %d s: %s"
                                .formatted(TIMEOUT.toSeconds(), failureMessage.get()));
            }
            Thread.sleep(Math.min(pollMillis, MAX_POLL_MILLIS));
        }
    }
}
