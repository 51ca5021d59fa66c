package io.spotline.coordinator.tenure;

import java.io.IOException;

/** Another leader or a recovery has extended the decision log. */
public final class FencedException extends IOException {
    private static final long serialVersionUID = 1;

    FencedException(long entryNumber) {
        super("another leader or a recovery has written decision log entry " + entryNumber);
    }
}
