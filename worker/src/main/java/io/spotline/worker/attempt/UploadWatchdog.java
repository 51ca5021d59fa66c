package io.spotline.worker.attempt;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Decides that an upload to a directory, or another of the {@link MountCalls}, is blocked. A call
 * on a blocked mount neither returns nor fails, not even after the mount is replaced. Time advances
 * only by calls, so a pause of the process does not count. Confined to the worker loop.
 */
final class UploadWatchdog {
    static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** A sync shows no progress, so while the volume answers, it may be as slow as this. */
    private static final long MIN_SYNC_BYTES_PER_SECOND = 100_000;

    private final Duration syncTimeout;
    private final LongSupplier progressCounter;
    private final Consumer<Runnable> lookupStarter;
    private final AtomicBoolean isLookupPending = new AtomicBoolean();
    private long lastProgressCount;
    private Duration inactiveTime = Duration.ZERO;
    private Duration lookupTime = Duration.ZERO;

    /**
     * @param lookupStarter starts a lookup on the volume, and runs its argument once that returns
     */
    UploadWatchdog(long byteCount, LongSupplier progressCounter, Consumer<Runnable> lookupStarter) {
        syncTimeout = TIMEOUT.plusSeconds(byteCount / MIN_SYNC_BYTES_PER_SECOND);
        this.progressCounter = progressCounter;
        this.lookupStarter = lookupStarter;
    }

    /** Call once per {@code interval}. Returns whether the upload is blocked. */
    boolean checkProgress(Duration interval) {
        long progressCount = progressCounter.getAsLong();
        if (progressCount != lastProgressCount) {
            lastProgressCount = progressCount;
            inactiveTime = Duration.ZERO;
            lookupTime = Duration.ZERO;
            return false;
        }
        inactiveTime = inactiveTime.plus(interval);
        if (isLookupPending.getAndSet(true)) {
            lookupTime = lookupTime.plus(interval);
        } else {
            lookupTime = Duration.ZERO;
            lookupStarter.accept(() -> isLookupPending.set(false));
        }
        return lookupTime.compareTo(TIMEOUT) >= 0 || inactiveTime.compareTo(syncTimeout) >= 0;
    }
}
