package io.spotline.execution;

/** A job's definition on a worker differs from its submission, so no retry can be trusted. */
public final class DefinitionMismatchException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    public DefinitionMismatchException(IllegalArgumentException difference) {
        super(difference.getMessage(), difference);
    }
}
