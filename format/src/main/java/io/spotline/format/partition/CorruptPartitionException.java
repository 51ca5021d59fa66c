package io.spotline.format.partition;

import java.io.IOException;

/** The bytes of a partition file or block fail verification. */
public final class CorruptPartitionException extends IOException {
    private static final long serialVersionUID = 1L;

    public CorruptPartitionException(String message) {
        super(message);
    }

    public CorruptPartitionException(String message, Throwable cause) {
        super(message, cause);
    }
}
