package io.spotline.testbed.simulation;

/** The scheduler broke a promise, an invariant or the protocol. */
public final class InvariantViolationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    InvariantViolationException(String message) {
        super(message);
    }
}
