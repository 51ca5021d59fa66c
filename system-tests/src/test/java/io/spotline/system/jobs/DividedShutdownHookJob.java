package io.spotline.system.jobs;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.util.concurrent.locks.LockSupport;

/**
 * Copies the lines of {@code input}, slowly enough that its attempts store pieces. It writes -1
 * instead once its shutdown hook has run. The hook never returns.
 */
public final class DividedShutdownHookJob implements Job {
    private static final long ROW_NANOS = 50_000_000;

    /** Initialized by the first row on each JVM. */
    private static final class Hook {
        static volatile boolean hasRun;

        static {
            Runtime.getRuntime().addShutdownHook(new Thread(Hook::runHook));
        }

        static void runHook() {
            hasRun = true;
            while (true) {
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
                            LockSupport.parkNanos(ROW_NANOS);
                            return Hook.hasRun ? "-1" : line;
                        })
                .writeText("numbers", line -> line);
    }
}
