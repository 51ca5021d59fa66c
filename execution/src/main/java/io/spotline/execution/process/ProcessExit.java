package io.spotline.execution.process;

import java.time.Duration;

/**
 * How a process has ended. The usage includes the descendants for which it has waited.
 *
 * @param status the exit status, or 128 plus the number of the signal that ended the process
 * @param cpuTime the user and system time
 * @param peakResidentBytes the peak of the largest single process. Without a {@link ProcessTracer},
 *     the kernel reports at least the peak of this JVM, so a smaller one is 0.
 */
public record ProcessExit(int status, Duration cpuTime, long peakResidentBytes) {
    private static final int MAX_SIGNAL = 64;

    public static final int SIGNAL_STATUS_BASE = 128;
    public static final int SIGKILL = 9;

    /**
     * Returns the number of the signal, or 0. As in a shell, a status of 128 plus one counts as
     * that signal.
     */
    public int getSignal() {
        int signal = status - SIGNAL_STATUS_BASE;
        return signal > 0 && signal <= MAX_SIGNAL ? signal : 0;
    }
}
