package io.spotline.system.jobs;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.util.concurrent.locks.LockSupport;

/**
 * Copies the lines of {@code input}, slowly enough that its attempts store pieces. It writes -1
 * instead once its shutdown hook has run. On a worker, the hook never returns.
 */
public final class DividedShutdownHookJob implements Job {
    private static final long ROW_NANOS = 50_000_000;

    /** The submission also initializes this class, in the JVM of the tests. */
    private static final class Hook {
        static volatile boolean hasRun;
        static volatile boolean hasProcessedRow;

        static {
            Runtime.getRuntime().addShutdownHook(new Thread(Hook::runHook));
        }

        static void runHook() {
            hasRun = true;
            while (hasProcessedRow) {
                LockSupport.park();
            }
        }
    }

    @Override
    public void define(Pipeline pipeline) {
        pipeline.readText(pipeline.getArgument("input"))
                .map(
                        String.class,
                        line -> {
                            Hook.hasProcessedRow = true;
                            LockSupport.parkNanos(ROW_NANOS);
                            return Hook.hasRun ? "-1" : line;
                        })
                .writeText("numbers", line -> line);
    }
}
