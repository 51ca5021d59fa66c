package io.spotline.coordinator.replication;

import java.io.IOException;

/** This coordinator does not lead, or no longer leads. A proposal may still have been committed. */
public final class NotLeaderException extends IOException {
    private static final long serialVersionUID = 1;

    public NotLeaderException(String message) {
        super(message);
    }
}
