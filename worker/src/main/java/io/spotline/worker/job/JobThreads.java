package io.spotline.worker.job;

import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.process.JobIdentity;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that run one job's code. They end with the job, and its thread-local values with
 * them. Thread-safe.
 */
public final class JobThreads {
    private static final long IDLE_TIMEOUT_SECONDS = 60;
    // The JVM's error report identifies a thread by its name, so all jobs share the counter.
    private static final ThreadFactory THREAD_FACTORY =
            Thread.ofPlatform()
                    .daemon()
                    .inheritInheritableThreadLocals(false)
                    .name("worker-slot-", 0)
                    .factory();

    private final WorkerLoop loop;
    private final JobIdentity identity;
    private final ThreadPoolExecutor executor =
            new ThreadPoolExecutor(
                    0,
                    Integer.MAX_VALUE,
                    IDLE_TIMEOUT_SECONDS,
                    TimeUnit.SECONDS,
                    new SynchronousQueue<>(),
                    THREAD_FACTORY,
                    new ThreadPoolExecutor.DiscardPolicy());

    JobThreads(WorkerLoop loop, JobIdentity identity) {
        this.loop = loop;
        this.identity = identity;
    }

    JobIdentity getIdentity() {
        return identity;
    }

    /** Starts {@code action} at once. */
    public void startAction(Runnable action) {
        executor.execute(() -> loop.runGuarded(action));
    }

    /** Makes each thread end as soon as it is idle. Actions can still be started. */
    void releaseThreads() {
        executor.setKeepAliveTime(0, TimeUnit.SECONDS);
    }

    /** Interrupts the threads and waits briefly for them, as the worker stops. */
    void stopThreads() {
        WorkerLoop.stopExecutor(executor);
    }
}
