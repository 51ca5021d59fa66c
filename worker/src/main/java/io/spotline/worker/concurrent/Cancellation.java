package io.spotline.worker.concurrent;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The cancellation state of one operation. Unlike a cancelled future, the operation always runs and
 * returns a result, so it can release what it holds. Thread-safe.
 */
public final class Cancellation {
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean isCancelled;

    public boolean isCancelled() {
        return isCancelled;
    }

    /** Sets the flag, for code that polls it. */
    public void requestCancellation() {
        isCancelled = true;
    }

    /** Sets the flag and interrupts the threads that are in {@link #runInterruptibly}. */
    public synchronized void interruptThreads() {
        isCancelled = true;
        threads.forEach(Thread::interrupt);
    }

    /** Runs {@code work} on the calling thread, and returns with its interrupt status cleared. */
    public <T> T runInterruptibly(Supplier<T> work) {
        Thread thread = Thread.currentThread();
        synchronized (this) {
            threads.add(thread);
            if (isCancelled) {
                thread.interrupt();
            }
        }
        try {
            return work.get();
        } finally {
            synchronized (this) {
                threads.remove(thread);
                Thread.interrupted();
            }
        }
    }
}
