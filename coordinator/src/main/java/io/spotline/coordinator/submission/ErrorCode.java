package io.spotline.coordinator.submission;

import java.util.Locale;

/** The values of {@code ApiError.code}, with their HTTP statuses. */
public enum ErrorCode {
    INVALID_REQUEST(400),
    INCOMPATIBLE_RELEASE(400),
    INVALID_GRAPH(400),
    INVALID_QUERY(400),
    PLANNING_FAILED(400),
    UNKNOWN_POLICY(400),
    BAD_JAR(400),
    MISSING_INPUT(400),
    ACCESS_DENIED(400),
    UNAUTHORIZED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    METHOD_NOT_ALLOWED(405),
    OUTPUT_EXISTS(409),
    OUTPUT_RESERVED(409),
    IDEMPOTENCY_CONFLICT(409),
    SUBMISSION_WITHDRAWN(409),
    NOT_CANCELLABLE(409),
    NOT_RESUMABLE(409),
    TOKEN_EXISTS(409),
    LIMIT_EXCEEDED(413),
    INTERNAL_ERROR(500),
    NOT_LEADER(503),
    PLANNING(503),
    STORE_UNREACHABLE(503),
    DISK_FAILURE(503);

    private final int httpStatus;

    ErrorCode(int httpStatus) {
        this.httpStatus = httpStatus;
    }

    public int getHttpStatus() {
        return httpStatus;
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public RequestRefusedException createException(String message) {
        return new RequestRefusedException(this, message);
    }
}
