package io.spotline.cli.client;

import java.io.IOException;

/** The leader has not yet planned a request without a graph, which the caller must repeat. */
public final class PlanningPendingException extends IOException {
    private static final long serialVersionUID = 1;

    PlanningPendingException(String message) {
        super(message);
    }
}
