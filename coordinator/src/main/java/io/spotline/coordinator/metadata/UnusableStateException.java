package io.spotline.coordinator.metadata;

import java.io.IOException;

/** Stored state is corrupt, too new, or contradicts the settings. A retry cannot succeed. */
public sealed class UnusableStateException extends IOException permits NewerFormatException {
    private static final long serialVersionUID = 1;

    public UnusableStateException(String message) {
        super(message);
    }
}
