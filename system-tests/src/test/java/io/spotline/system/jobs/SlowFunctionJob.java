package io.spotline.system.jobs;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/** Writes the number 0 after its function has shown a {@code behavior}. */
public final class SlowFunctionJob implements Job {
    /** Several of the worker's checks for a hang. */
    public static final int WORK_SECONDS = 24;

    public enum Behavior {
        BLOCK,
        BLOCK_IN_DEFINE,
        LOOP,
        COMPUTE_IN_POOL,
        SLEEP_BETWEEN_RECORDS
    }

    @Override
    public void define(Pipeline pipeline) {
        Behavior behavior = Behavior.valueOf(pipeline.getArgument("behavior"));
        if (behavior == Behavior.BLOCK_IN_DEFINE
                && System.getenv("SPOTLINE_SUPERVISOR_PID") != null) {
            blockForever();
        }
        pipeline.range(1)
                .<Long>flatMap(
                        Long.class,
                        (number, output) -> {
                            switch (behavior) {
                                case BLOCK, BLOCK_IN_DEFINE -> blockForever();
                                case LOOP -> computeFor(Duration.ofDays(1));
                                case COMPUTE_IN_POOL ->
                                        CompletableFuture.runAsync(
                                                        () ->
                                                                computeFor(
                                                                        Duration.ofSeconds(
                                                                                WORK_SECONDS)))
                                                .join();
                                case SLEEP_BETWEEN_RECORDS -> {
                                    for (int index = 0; index < WORK_SECONDS; index++) {
                                        LockSupport.parkNanos(1_000_000_000);
                                        output.emit(-1L);
                                    }
                                }
                            }
                            output.emit(number);
                        })
                .filter(number -> number >= 0)
                .writeText("numbers", String::valueOf);
    }

    private static void blockForever() {
        new Semaphore(0).acquireUninterruptibly();
    }

    /** Uses a few percent of a core, and ignores interrupts. */
    private static void computeFor(Duration duration) {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < duration.toNanos()) {
            Thread.interrupted();
            LockSupport.parkNanos(100_000);
        }
    }
}
