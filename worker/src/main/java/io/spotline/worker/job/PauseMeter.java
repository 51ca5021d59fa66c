package io.spotline.worker.job;

import java.time.Duration;

/**
 * Measures pauses of the process, as by SIGSTOP, as gaps between ticks. Confined to the worker
 * loop.
 */
public final class PauseMeter {
    public static final Duration TICK_INTERVAL = Duration.ofMillis(250);

    /** A shorter gap can result from load. */
    private static final Duration MIN_PAUSE = Duration.ofSeconds(2);

    private long tickNanos;
    private long pausedNanos;

    public PauseMeter(long nowNanos) {
        tickNanos = nowNanos;
    }

    public void recordTick(long nowNanos) {
        if (nowNanos - tickNanos >= MIN_PAUSE.toNanos()) {
            pausedNanos += nowNanos - tickNanos;
        }
        tickNanos = nowNanos;
    }

    /** Returns the length of the pauses since the previous call. */
    public long takePausedMicros(long nowNanos) {
        recordTick(nowNanos);
        long micros = pausedNanos / 1000;
        pausedNanos = 0;
        return micros;
    }
}
