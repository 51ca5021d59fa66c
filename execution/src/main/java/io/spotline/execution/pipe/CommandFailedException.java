package io.spotline.execution.pipe;

import io.spotline.execution.process.ProcessExit;
import io.spotline.execution.task.TaskDefects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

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
        SortedSet<Integer> statuses = new TreeSet<>(exit.tracedStatuses());
        statuses.retainAll(MACHINE_STATUSES);
        exit.sentSignals()
                .forEach(signal -> statuses.remove(ProcessExit.SIGNAL_STATUS_BASE + signal));
        String message = String.valueOf(getMessage());
        if (exit.status() == 0 || MACHINE_STATUSES.contains(exit.status()) || isKilledForMemory) {
            return this;
        }
        if (!statuses.isEmpty()) {
            return new CommandFailedException(
                    "%s\nOne of its processes had status %d, as after %s, so the failure may depend on the worker."
                            .formatted(
                                    message.stripTrailing(),
                                    statuses.first(),
                                    statuses.first() < ProcessExit.SIGNAL_STATUS_BASE
                                            ? "a missing program (test for an optional one with 'command -v')"
                                            : "a signal from outside"));
        }
        isTaskDefect =
                !TaskDefects.reportsMachineError(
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
