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
    public static final int SIGNAL_STATUS_BASE = 128;

    /** Returns the number of the signal, or 0. As in a shell, a status above 128 counts as one. */
    public int getSignal() {
        return Math.max(0, status - SIGNAL_STATUS_BASE);
    }
}
