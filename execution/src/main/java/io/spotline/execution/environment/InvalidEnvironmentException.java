package io.spotline.execution.environment;

import java.io.IOException;

/**
 * An environment's archive cannot be unpacked. Unlike other I/O errors, that is the job's fault.
 */
public final class InvalidEnvironmentException extends IOException {
    private static final long serialVersionUID = 1L;

    InvalidEnvironmentException(String message) {
        super(message);
    }
}
