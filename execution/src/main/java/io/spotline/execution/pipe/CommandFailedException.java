package io.spotline.execution.pipe;

import io.spotline.execution.task.TaskDefects;

/** A failure that is the command's own, and so counts against the task's retry limit. */
final class CommandFailedException extends RuntimeException implements TaskDefects.Classified {
    private static final long serialVersionUID = 1L;

    private boolean isTaskDefect;

    CommandFailedException(String message) {
        super(message);
    }

    /** Call if the command has ended by itself, without a timeout or a signal from outside. */
    CommandFailedException markTaskDefect() {
        isTaskDefect = true;
        return this;
    }

    @Override
    public boolean isTaskDefect() {
        return isTaskDefect;
    }
}
