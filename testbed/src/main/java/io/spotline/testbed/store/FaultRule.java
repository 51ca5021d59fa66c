package io.spotline.testbed.store;

import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A fault that the store injects into matching requests. The first rule that applies is used.
 *
 * @param method GET, HEAD, PUT, POST (start and completion of multipart uploads), DELETE (also in
 *     batches), LIST, or {@code *} for all
 * @param keyPattern a regular expression that is searched in {@code bucket/key}; the key of a LIST
 *     is its prefix
 * @param skip how many matching requests pass first
 * @param count how many matching requests are affected after those
 * @param delayMillis for {@link Action#DELAY}
 */
public record FaultRule(
        String method, String keyPattern, Action action, int skip, int count, long delayMillis) {
    private static final Set<String> METHODS =
            Set.of("GET", "HEAD", "PUT", "POST", "DELETE", "LIST", "*");

    /** What happens to an affected request. */
    public enum Action {
        /** Waits before applying the request. */
        DELAY,
        /** Replies 503 SlowDown without applying the request. */
        SLOW_DOWN,
        /** Replies 409 ConditionalRequestConflict without applying the request. */
        CONFLICT,
        /** Replies 403 AccessDenied without applying the request. */
        DENY,
        /** Replies 400 InvalidRequest without applying the request. */
        INVALID_REQUEST,
        /** Replies 500 InternalError without applying the request. */
        INTERNAL_ERROR,
        /** Applies the request, then closes the connection without a reply. */
        DROP_REPLY,
        /** Closes the connection after half of an object's requested bytes. */
        TRUNCATE_REPLY,
        /** Receives the request, and applies it once released, even if its client is gone. */
        HOLD_BEFORE,
        /** Applies the request, and replies once released. */
        HOLD_AFTER
    }

    public FaultRule {
        Objects.requireNonNull(action, "action");
        Pattern.compile(keyPattern);
        if (!METHODS.contains(method)) {
            throw new IllegalArgumentException("method=" + method + " is not one of " + METHODS);
        }
    }

    /** Returns a rule that affects the first matching request. */
    public static FaultRule createRule(String method, String keyPattern, Action action) {
        return new FaultRule(method, keyPattern, action, 0, 1, 0);
    }

    public FaultRule withSkip(int newSkip) {
        return new FaultRule(method, keyPattern, action, newSkip, count, delayMillis);
    }

    /** Pass {@link Integer#MAX_VALUE} for all requests until the rules are cleared. */
    public FaultRule withCount(int newCount) {
        return new FaultRule(method, keyPattern, action, skip, newCount, delayMillis);
    }
}
