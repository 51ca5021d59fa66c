package io.spotline.execution.process;

/** Follows a process with ptrace. All calls come from the one thread that waits for it. */
public interface ProcessTracer {
    /**
     * Called while {@code pid} waits to execute its program. Returns whether it and its descendants
     * are traced until they exit.
     */
    boolean attachProcess(int pid);

    /** Must resume {@code pid}, for which {@code wait4} has returned {@code waitStatus}. */
    void handleStop(int pid, int waitStatus);

    void handleExit(int pid, int waitStatus);

    /**
     * Returns the last signal that has affected one of the processes, and that they have not caused
     * themselves, or 0. Any thread may call this.
     */
    int findExternalSignal() throws InterruptedException;

    /** Returns whether no signal so far, except SIGKILL, can have affected the processes. */
    boolean excludesSignals();
}
