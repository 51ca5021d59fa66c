package io.spotline.execution.pipe;

import io.spotline.execution.task.TaskDefects;
import java.util.Set;

/** A failure that is the command's own, and so counts against the task's retry limit. */
final class CommandFailedException extends RuntimeException implements TaskDefects.Classified {
    private static final long serialVersionUID = 1L;

    /**
     * A shell's for a missing program, and those of SIGHUP, SIGINT, SIGBUS, SIGKILL, SIGTERM,
     * SIGXCPU and SIGXFSZ.
     */
    private static final Set<Integer> MACHINE_STATUSES =
            Set.of(126, 127, 129, 130, 135, 137, 143, 152, 153);

    private boolean isTaskDefect;

    CommandFailedException(String message) {
        super(message);
    }

    /** Call if the command has ended by itself with {@code status}, and not after a timeout. */
    CommandFailedException withExitStatus(int status) {
        isTaskDefect = !MACHINE_STATUSES.contains(status);
        return this;
    }

    @Override
    public boolean isTaskDefect() {
        return isTaskDefect;
    }
}
