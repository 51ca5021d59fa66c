package io.spotline.protocol;

import java.time.Duration;

/**
 * A job's limits on the time for which an attempt neither consumes nor emits a record. An option of
 * 0 selects the default.
 */
public final class HangTimeouts {
    private static final Duration DEFAULT_IDLE_TIMEOUT = Duration.ofMinutes(30);
    private static final Duration DEFAULT_RECORD_TIMEOUT = Duration.ofHours(6);

    private HangTimeouts() {}

    public static Duration getIdleTimeout(double optionSeconds) {
        return convertTimeout(optionSeconds, DEFAULT_IDLE_TIMEOUT);
    }

    public static Duration getRecordTimeout(double optionSeconds) {
        return convertTimeout(optionSeconds, DEFAULT_RECORD_TIMEOUT);
    }

    private static Duration convertTimeout(double seconds, Duration defaultTimeout) {
        return seconds > 0 ? Duration.ofMillis((long) (seconds * 1000)) : defaultTimeout;
    }
}
