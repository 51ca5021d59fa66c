package io.spotline.worker.concurrent;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The cancellation state of one operation. Unlike a cancelled future, the operation always runs and
 * returns a result, so it can release what it holds. Thread-safe.
 */
public final class Cancellation {
    private final List<Run> runs = new ArrayList<>();
    private volatile boolean isCancelled;

    public boolean isCancelled() {
        return isCancelled;
    }

    /** Sets the flag, for code that polls it. */
    public void requestCancellation() {
        isCancelled = true;
    }

    /**
     * Sets the flag and interrupts the threads that are in {@link #runInterruptibly}. It waits for
     * none: the interrupt of a thread in a file channel returns only with that thread's system
     * call, which is never on a blocked mount.
     */
    public synchronized void interruptThreads() {
        isCancelled = true;
        runs.forEach(
                run ->
                        Thread.ofPlatform()
                                .daemon()
                                .name("interrupter")
                                .start(run::interruptThread));
    }

    /** Runs {@code work} on the calling thread, and returns with its interrupt status cleared. */
    public <T> T runInterruptibly(Supplier<T> work) {
        Run run = new Run();
        synchronized (this) {
            runs.add(run);
            if (isCancelled) {
                run.interruptThread();
            }
        }
        try {
            return work.get();
        } finally {
            synchronized (this) {
                runs.remove(run);
            }
            run.endRun();
        }
    }

    private static final class Run {
        private final Thread thread = Thread.currentThread();
        private boolean hasEnded;

        synchronized void interruptThread() {
            if (!hasEnded) {
                thread.interrupt();
            }
        }

        synchronized void endRun() {
            hasEnded = true;
            Thread.interrupted();
        }
    }
}
