package io.spotline.execution.pipe;

/** A failure that is the command's own, and so counts against the task's retry limit. */
final class CommandFailedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    CommandFailedException(String message) {
        super(message);
    }
}
