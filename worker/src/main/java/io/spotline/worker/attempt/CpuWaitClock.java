package io.spotline.worker.attempt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Reads the time that one thread has spent in the kernel's run queue: ready to run, while other
 * threads had the CPUs. Sleeping and waiting for a command or for I/O do not count. The clock
 * stands still after the thread's end, and on a kernel without scheduler statistics.
 */
final class CpuWaitClock {
    private static final Path PROC = Path.of("/proc");

    private volatile @Nullable Path statisticsFile;
    private long waitNanos;

    /** Makes the calling thread the measured one. */
    void attachThread() {
        try {
            statisticsFile =
                    PROC.resolve(Files.readSymbolicLink(PROC.resolve("thread-self")))
                            .resolve("schedstat");
        } catch (IOException _) {
            statisticsFile = null;
        }
    }

    /** Returns the total since the thread's start. Used by one thread at a time. */
    long readNanos() {
        Path file = statisticsFile;
        try {
            if (file != null) {
                // The fields are the running time, the waiting time and the number of time slices.
                waitNanos = Long.parseLong(Files.readString(file).split(" ", -1)[1]);
            }
        } catch (IOException _) {
            statisticsFile = null;
        }
        return waitNanos;
    }
}
