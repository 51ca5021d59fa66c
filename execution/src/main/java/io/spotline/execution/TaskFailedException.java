package io.spotline.execution;

import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.FailureKind;
import org.jspecify.annotations.Nullable;

/** The failure of a task attempt, classified for the scheduler. */
public final class TaskFailedException extends Exception {
    /** The JDK has no exception class for ENOSPC, and a command reports it on its stderr. */
    public static final String ENOSPC_MESSAGE = "No space left on device";

    private static final long serialVersionUID = 1L;

    private final FailureKind kind;
    private final Failure failure;

    public TaskFailedException(FailureKind kind, Failure failure, @Nullable Throwable cause) {
        super(Secrets.redactText(failure.getMessage()), cause);
        this.kind = kind;
        this.failure =
                failure.toBuilder()
                        .setMessage(Secrets.redactText(failure.getMessage()))
                        .setInput(Secrets.redactText(failure.getInput()))
                        .setStackTrace(
                                Secrets.redactText(
                                        JobFrames.removeLoaderName(failure.getStackTrace())))
                        .build();
    }

    public FailureKind getKind() {
        return kind;
    }

    public Failure getFailure() {
        return failure;
    }
}
