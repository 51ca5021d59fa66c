package io.spotline.execution.pipe;

import io.spotline.execution.process.ProcessExit;
import io.spotline.execution.task.TaskDefects;
import java.util.Collections;
import java.util.HashSet;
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

    /**
     * Call if the command has ended by itself, and not after a timeout. A pipeline or a script
     * often replaces the status of a killed or missing program by its own. A signal that the
     * command has sent itself, as to a helper process, is no evidence against the machine.
     */
    CommandFailedException withExit(ProcessExit exit, boolean isKilledForMemory) {
        Set<Integer> statuses = new HashSet<>(exit.tracedStatuses());
        exit.sentSignals()
                .forEach(signal -> statuses.remove(ProcessExit.SIGNAL_STATUS_BASE + signal));
        String message = String.valueOf(getMessage());
        isTaskDefect =
                exit.status() != 0
                        && !MACHINE_STATUSES.contains(exit.status())
                        && !isKilledForMemory
                        && Collections.disjoint(MACHINE_STATUSES, statuses)
                        && !TaskDefects.reportsMachineError(
                                exit.sentSignals().contains(ProcessExit.SIGKILL)
                                        ? message.replace("Killed", "")
                                        : message);
        return this;
    }

    CommandFailedException markTaskDefect() {
        isTaskDefect = !TaskDefects.reportsMachineError(String.valueOf(getMessage()));
        return this;
    }

    @Override
    public boolean isTaskDefect() {
        return isTaskDefect;
    }
}
