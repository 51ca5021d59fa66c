package io.spotline.execution.plan;

import io.spotline.api.Job;
import io.spotline.execution.InvalidJobException;
import io.spotline.execution.capture.Readers;
import io.spotline.execution.jvm.JobDefaultsScope;
import io.spotline.execution.loader.JobClassLoader;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.protocol.message.JobStart;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import java.io.IOError;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Consumer;

/** Runs {@link Job#define} and plans the resulting graph. */
public final class JobLoader {
    private JobLoader() {}

    /** Like {@link #loadJob(Path, String, Map, ObjectStore)}, with the default store. */
    public static LoadedJob loadJob(Path jar, String className, Map<String, String> arguments)
            throws InvalidJobException {
        try (ObjectStore store = ObjectStores.createDefault()) {
            return loadJob(jar, className, arguments, store);
        }
    }

    /** Loads a job that has no cache. */
    public static LoadedJob loadJob(
            Path jar, String className, Map<String, String> arguments, ObjectStore store)
            throws InvalidJobException {
        return loadJob(jar, className, new DefinitionContext.Client(arguments, store, false));
    }

    /** Loads {@code className} from {@code jar} in a class loader of its own, for a submission. */
    public static LoadedJob loadJob(Path jar, String className, DefinitionContext.Client context)
            throws InvalidJobException {
        try (var _ = JobDefaultsScope.openScope()) {
            return loadJob(jar, className, context, _ -> {});
        }
    }

    /**
     * Loads a submitted job on a worker.
     *
     * @param jvmWideCallListener is called with a description, before a class is defined or a
     *     reflective call is made that could change the whole JVM; it throws to prevent that
     * @throws InvalidJobException also if the graph or a captured value differs from the submission
     */
    public static LoadedJob loadSubmittedJob(
            Path jar, JobStart start, Consumer<String> jvmWideCallListener)
            throws InvalidJobException {
        return loadJob(
                jar,
                start.getDefinition().getClassName(),
                new DefinitionContext.Worker(start),
                jvmWideCallListener);
    }

    /** Loads a submitted job that may change the whole JVM. */
    public static LoadedJob loadSubmittedJob(Path jar, JobStart start) throws InvalidJobException {
        return loadSubmittedJob(jar, start, _ -> {});
    }

    /** Plans a job that is already instantiated, to run it in this process. */
    public static LoadedJob loadJob(Job job, Map<String, String> arguments)
            throws InvalidJobException {
        try (ObjectStore store = ObjectStores.createDefault();
                var _ = JobDefaultsScope.openScope()) {
            return planJob(job, new DefinitionContext.Local(arguments, store), () -> {});
        }
    }

    private static LoadedJob loadJob(
            Path jar,
            String className,
            DefinitionContext context,
            Consumer<String> jvmWideCallListener)
            throws InvalidJobException {
        JobClassLoader classLoader;
        try {
            classLoader = new JobClassLoader(jar, jvmWideCallListener);
        } catch (IOException exception) {
            throw new InvalidJobException(jar + " is not a readable jar: " + exception, exception);
        }

        if (context instanceof DefinitionContext.Worker(JobStart start)
                && start.getGraph().getHasCommands()) {
            classLoader.observeReads(
                    start.getDefinition().getJarSha256(), Readers.selectOwnClasses(className));
        }
        if (context instanceof DefinitionContext.Client client) {
            classLoader.observeGlobalState();
            if (client.identifiesBranches()) {
                classLoader.observeInitializers();
            }
        }
        try {
            return planJob(createJob(classLoader, jar, className), context, classLoader::closeJar);
        } catch (InvalidJobException exception) {
            classLoader.closeJar();
            throw exception;
        }
    }

    private static Job createJob(ClassLoader classLoader, Path jar, String className)
            throws InvalidJobException {
        ClassLoader callerLoader = Thread.currentThread().getContextClassLoader();
        Thread.currentThread().setContextClassLoader(classLoader);
        try {
            Class<?> jobClass = Class.forName(className, false, classLoader);
            if (!Job.class.isAssignableFrom(jobClass)) {
                throw new InvalidJobException(
                        className + " does not implement " + Job.class.getName(), null);
            }
            return jobClass.asSubclass(Job.class).getConstructor().newInstance();
        } catch (ClassNotFoundException exception) {
            throw new InvalidJobException(jar + " has no class " + className, exception);
        } catch (InvocationTargetException | ExceptionInInitializerError exception) {
            throw new InvalidJobException(
                    "Initializing " + className + " failed: " + exception.getCause(), exception);
        } catch (ReflectiveOperationException exception) {
            throw new InvalidJobException(
                    className + " must be a public class with a public no-argument constructor",
                    exception);
        } catch (LinkageError | IOError error) {
            throw new InvalidJobException("Cannot load " + className + ": " + error, error);
        } finally {
            Thread.currentThread().setContextClassLoader(callerLoader);
        }
    }

    private static LoadedJob planJob(Job job, DefinitionContext context, Runnable releaseClasses)
            throws InvalidJobException {
        try {
            return PlannedJob.planJob(job, context, releaseClasses);
        } catch (Throwable cause) {
            String problem =
                    cause instanceof IllegalArgumentException && cause.getMessage() != null
                            ? cause.getMessage()
                            : cause.toString();
            throw new InvalidJobException(problem + findJobLine(job, cause), cause);
        }
    }

    /** Returns the innermost line of the job's package in the stack trace, as a message suffix. */
    private static String findJobLine(Job job, Throwable cause) {
        String packageName = job.getClass().getPackageName();
        return Arrays.stream(cause.getStackTrace())
                .takeWhile(frame -> !frame.getClassName().equals(PlannedJob.class.getName()))
                .filter(frame -> getPackageName(frame.getClassName()).equals(packageName))
                .findFirst()
                .map(frame -> " (at " + frame.getFileName() + ":" + frame.getLineNumber() + ")")
                .orElse("");
    }

    private static String getPackageName(String className) {
        return className.substring(0, Math.max(0, className.lastIndexOf('.')));
    }
}
