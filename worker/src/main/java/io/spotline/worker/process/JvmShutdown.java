package io.spotline.worker.process;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps the JVM's shutdown apart from running tasks. A shutdown starts the hooks of job code and
 * its libraries, which may delete files or close resources that a task still reads.
 */
public final class JvmShutdown {
    private static final Duration HOOK_TIMEOUT = Duration.ofSeconds(1);
    private static final Thread UNREGISTERED_HOOK = new Thread(() -> {});

    private JvmShutdown() {}

    /** Makes SIGTERM, SIGINT and SIGHUP run {@code action} instead of starting the shutdown. */
    public static void interceptSignals(Runnable action) {
        // This is the JDK's only signal API. javac's warning on direct use cannot be suppressed.
        try {
            Class<?> signalClass = Class.forName("sun.misc.Signal");
            Class<?> handlerClass = Class.forName("sun.misc.SignalHandler");
            Object handler =
                    Proxy.newProxyInstance(
                            handlerClass.getClassLoader(),
                            new Class<?>[] {handlerClass},
                            (_, _, _) -> {
                                action.run();
                                return null;
                            });
            for (String name : List.of("TERM", "INT", "HUP")) {
                signalClass
                        .getMethod("handle", signalClass, handlerClass)
                        .invoke(
                                null,
                                signalClass.getConstructor(String.class).newInstance(name),
                                handler);
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(
                    "cannot install signal handlers; run the worker without -Xrs, and with the module jdk.unsupported",
                    e);
        }
    }

    /** Never returns if shutdown hooks may have started, so that the caller's result is unused. */
    public static void blockIfStarted() {
        try {
            Runtime.getRuntime().removeShutdownHook(UNREGISTERED_HOOK);
        } catch (IllegalStateException shutdownInProgress) {
            while (true) {
                Thread.interrupted();
                LockSupport.park();
            }
        }
    }

    /** Halts the JVM after {@code HOOK_TIMEOUT}, because a hook of job code may never return. */
    public static void scheduleHalt(int exitStatus) {
        Thread.ofPlatform()
                .daemon()
                .start(
                        () -> {
                            LockSupport.parkNanos(HOOK_TIMEOUT.toNanos());
                            Runtime.getRuntime().halt(exitStatus);
                        });
    }
}
