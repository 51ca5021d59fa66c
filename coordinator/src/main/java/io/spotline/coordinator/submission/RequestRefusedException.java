package io.spotline.coordinator.submission;

import java.io.IOException;

/** An error to report to the client. */
public sealed class RequestRefusedException extends IOException permits StalePlanException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    RequestRefusedException(ErrorCode code, String message) {
        super(message);
        this.code = code;
    }

    public ErrorCode getCode() {
        return code;
    }
}
