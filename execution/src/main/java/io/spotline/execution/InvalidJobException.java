package io.spotline.execution;

import org.jspecify.annotations.Nullable;

/** A job cannot be loaded or defines an invalid graph. The message is addressed to its author. */
public final class InvalidJobException extends Exception {
    private static final long serialVersionUID = 1L;

    public InvalidJobException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
