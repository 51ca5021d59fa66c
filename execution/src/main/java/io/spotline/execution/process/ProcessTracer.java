package io.spotline.execution.process;

import java.util.Set;

/** Follows a process with ptrace. All calls come from the one thread that waits for it. */
public interface ProcessTracer {
    /** Called while {@code pid} waits to execute its program. Returns whether it is traced. */
    boolean attachProcess(int pid);

    /** Must resume {@code pid}, for which {@code wait4} has returned {@code waitStatus}. */
    void handleStop(int pid, int waitStatus);

    void handleExit(int pid);

    /** Returns the signals that the processes have sent to each other so far. */
    Set<Integer> listSentSignals();

    /**
     * Returns the last signal with which another process has asked one of the processes to
     * terminate, or 0. Any thread may call this.
     */
    int getExternalSignal();

    /** Returns whether no signal so far, except SIGKILL, can have affected the processes. */
    boolean excludesSignals();
}
