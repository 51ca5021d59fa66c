package io.spotline.execution;

import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.FailureKind;
import org.jspecify.annotations.Nullable;

/** The failure of a task attempt, classified for the scheduler. */
public final class TaskFailedException extends Exception {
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

    /**
     * The JDK has no exception class for ENOSPC or EDQUOT, and a command reports them on stderr.
     */
    public static boolean reportsFullDisk(String message) {
        return message.contains("No space left on device")
                || message.contains("Disk quota exceeded");
    }

    public FailureKind getKind() {
        return kind;
    }

    public Failure getFailure() {
        return failure;
    }
}
