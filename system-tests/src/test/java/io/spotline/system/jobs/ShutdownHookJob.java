package io.spotline.system.jobs;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.io.File;
import java.util.concurrent.locks.LockSupport;

/**
 * One task that registers a shutdown hook, creates {@code started}, and waits until {@code
 * released} exists or the hook has run. It writes 0, or -1 if the hook has run. The hook creates
 * {@code hook} and never returns.
 */
public final class ShutdownHookJob implements Job {
    private static volatile boolean hasHookRun;

    @Override
    public void define(Pipeline pipeline) {
        String control = pipeline.getArgument("control");
        pipeline.range(1)
                .map(
                        Long.class,
                        number -> {
                            Runtime.getRuntime()
                                    .addShutdownHook(new Thread(() -> runHook(control)));
                            new File(control, "started").mkdir();
                            while (!hasHookRun && !new File(control, "released").exists()) {
                                LockSupport.parkNanos(1_000_000);
                            }
                            return hasHookRun ? -1 : number;
                        })
                .writeText("numbers", String::valueOf);
    }

    private static void runHook(String control) {
        hasHookRun = true;
        new File(control, "hook").mkdir();
        while (true) {
            LockSupport.park();
        }
    }
}
