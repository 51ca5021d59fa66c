package io.spotline.coordinator.cache;

import io.spotline.protocol.message.CacheUse;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The submissions of one tenure that have recorded a use of a cache. No leader commits a submission
 * of an earlier one. Thread-safe.
 */
final class OpenSubmissions {
    private static final long MAX_SUBMISSION_MICROS = TimeUnit.HOURS.toMicros(1);

    private final Map<Long, Long> endMicrosByJobId = new ConcurrentHashMap<>();

    void addSubmission(long jobId, long nowMicros) {
        endMicrosByJobId.values().removeIf(endMicros -> endMicros <= nowMicros);
        endMicrosByJobId.put(jobId, nowMicros + MAX_SUBMISSION_MICROS);
    }

    /** Returns whether {@code use}, whose job is unknown, can still get one. */
    boolean canBeInSubmission(CacheUse use, long nowMicros) {
        return nowMicros < endMicrosByJobId.getOrDefault(use.getJobId(), Long.MIN_VALUE);
    }
}
