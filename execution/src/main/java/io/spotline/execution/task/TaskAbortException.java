package io.spotline.execution.task;

import io.spotline.execution.TaskFailedException;

/** Unwinds the operators of a failed task. */
public final class TaskAbortException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final TaskFailedException failure;

    TaskAbortException(TaskFailedException failure) {
        super(failure.getMessage(), failure, false, false);
        this.failure = failure;
    }

    public TaskFailedException getFailure() {
        return failure;
    }
}
