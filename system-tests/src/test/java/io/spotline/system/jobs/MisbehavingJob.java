package io.spotline.system.jobs;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Writes the numbers 0 to 7. The task of {@link #BAD_NUMBER} first performs the {@code fault}. */
public final class MisbehavingJob implements Job {
    public static final int BAD_NUMBER = 3;
    private static final int IDLE_THREAD_COUNT = 1_000;
    private static final int THREAD_LOCAL_BYTES = 32 << 20;
    private static final ThreadLocal<Object> CACHE = new ThreadLocal<>();

    public enum Fault {
        NONE,
        EXIT,
        EXIT_AFTER_RELEASE,
        EXIT_IN_OWN_THREAD,
        EXIT_IN_COMMON_POOL,
        EXIT_IN_DEFINE,
        SEGMENTATION_FAULT,
        KILL,
        THREAD_LOCAL,
        FUTURE_WITH_TIMEOUT,
        INTERRUPTIBLE_THREAD,
        ENDLESS_THREAD,
        BLOCKED_COMMON_POOL,
        IDLE_THREADS,
        SHUTDOWN_HOOK,
        CHILD_PROCESS,
        SECRET_ON_INHERITED_STDOUT,
        EXCESSIVE_INHERITED_STDOUT,
        INTERRUPTIBLE_TASK,
        ENDLESS_LOOP
    }

    @Override
    public void define(Pipeline pipeline) {
        Fault fault = Fault.valueOf(pipeline.getArgument("fault"));
        Path control = Path.of(pipeline.getArgument("control"));
        if (fault == Fault.EXIT_IN_DEFINE && System.getenv("SPOTLINE_SUPERVISOR_PID") != null) {
            // The leader leases the tasks after it has started the job.
            LockSupport.parkNanos(500_000_000);
            System.exit(5);
        }
        pipeline.range(8)
                .map(
                        Long.class,
                        number -> {
                            try {
                                performFault(number == BAD_NUMBER ? fault : Fault.NONE, control);
                            } catch (Throwable e) {
                                throw new IllegalStateException(e);
                            }
                            return number;
                        })
                .writeText("numbers", String::valueOf);
    }

    private static void performFault(Fault fault, Path control) throws Throwable {
        switch (fault) {
            case NONE, EXIT_IN_DEFINE -> {}
            case EXIT -> System.exit(0);
            case EXIT_AFTER_RELEASE -> {
                while (!Files.exists(control.resolve("released"))) {
                    Thread.sleep(10);
                }
                System.exit(0);
            }
            case EXIT_IN_OWN_THREAD -> Thread.ofPlatform().start(() -> System.exit(4)).join();
            case EXIT_IN_COMMON_POOL -> CompletableFuture.runAsync(() -> System.exit(6)).join();
            case SEGMENTATION_FAULT -> readNullPointer();
            case KILL -> {
                runShell("kill -KILL " + ProcessHandle.current().pid());
                loopForever();
            }
            case THREAD_LOCAL -> CACHE.set(new Object[] {CACHE, new byte[THREAD_LOCAL_BYTES]});
            case FUTURE_WITH_TIMEOUT ->
                    new CompletableFuture<>().completeOnTimeout(0, 1, TimeUnit.MILLISECONDS).join();
            case INTERRUPTIBLE_THREAD ->
                    Thread.ofPlatform().start(() -> awaitInterrupt(control.resolve("interrupted")));
            case ENDLESS_THREAD -> Thread.ofPlatform().start(MisbehavingJob::loopForever);
            case BLOCKED_COMMON_POOL -> {
                for (int index = 0; index < ForkJoinPool.getCommonPoolParallelism(); index++) {
                    ForkJoinPool.commonPool().execute(MisbehavingJob::blockForever);
                }
            }
            case IDLE_THREADS -> {
                for (int index = 0; index < IDLE_THREAD_COUNT; index++) {
                    Thread.ofPlatform().start(MisbehavingJob::blockForever);
                }
            }
            case SHUTDOWN_HOOK -> Runtime.getRuntime().addShutdownHook(new Thread(() -> {}));
            case CHILD_PROCESS -> runShell("sleep 600 & echo $! >" + control.resolve("child"));
            case SECRET_ON_INHERITED_STDOUT ->
                    new ProcessBuilder("printenv", "AWS_SECRET_ACCESS_KEY")
                            .inheritIO()
                            .start()
                            .waitFor();
            case EXCESSIVE_INHERITED_STDOUT ->
                    new ProcessBuilder(
                                    "sh",
                                    "-c",
                                    "yes $(printf %0999d 0) | head -n 60000; printf %01048570d 0; printenv AWS_SECRET_ACCESS_KEY; yes $(printf %0999d 0) | head -n 10000")
                            .inheritIO()
                            .start()
                            .waitFor();
            case INTERRUPTIBLE_TASK -> {
                Files.writeString(control.resolve("started"), "");
                awaitInterrupt(control.resolve("interrupted"));
            }
            case ENDLESS_LOOP -> {
                Files.writeString(control.resolve("looping"), "");
                loopForever();
            }
        }
    }

    @SuppressWarnings("restricted")
    private static void readNullPointer() throws Throwable {
        Linker linker = Linker.nativeLinker();
        linker.downcallHandle(
                        linker.defaultLookup().findOrThrow("strlen"),
                        FunctionDescriptor.ofVoid(ValueLayout.JAVA_LONG))
                .invokeExact(0L);
    }

    private static void runShell(String script) throws IOException, InterruptedException {
        new ProcessBuilder("sh", "-c", script).start().waitFor();
    }

    private static void awaitInterrupt(Path signalFile) {
        while (!Thread.interrupted()) {
            LockSupport.park();
        }
        signalFile.toFile().mkdir();
    }

    private static void blockForever() {
        while (true) {
            Thread.interrupted();
            LockSupport.park();
        }
    }

    private static void loopForever() {
        while (true) {
            Thread.onSpinWait();
        }
    }
}
