package io.spotline.execution;

import io.spotline.api.Job;
import io.spotline.execution.plan.PlannedJob;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.jar.JarFile;

/** Runs {@link Job#define} and plans the resulting graph. */
public final class JobLoader {
    private JobLoader() {}

    /** Loads {@code className} from {@code jar} in a class loader of its own. */
    public static LoadedJob loadJob(Path jar, String className, Map<String, String> arguments)
            throws InvalidJobException {
        JobClassLoader classLoader;
        try {
            // A class loader would report an unreadable jar as a missing class.
            new JarFile(jar.toFile()).close();
            classLoader = new JobClassLoader(jar);
        } catch (IOException exception) {
            throw new InvalidJobException(jar + " is not a readable jar: " + exception, exception);
        }
        try {
            return planJob(
                    createJob(classLoader, jar, className), arguments, classLoader::closeJar);
        } catch (InvalidJobException exception) {
            classLoader.closeJar();
            throw exception;
        }
    }

    /** Plans a job that is already instantiated. */
    public static LoadedJob loadJob(Job job, Map<String, String> arguments)
            throws InvalidJobException {
        return planJob(job, arguments, () -> {});
    }

    private static Job createJob(ClassLoader classLoader, Path jar, String className)
            throws InvalidJobException {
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
        } catch (LinkageError error) {
            throw new InvalidJobException("Cannot load " + className + ": " + error, error);
        }
    }

    private static LoadedJob planJob(
            Job job, Map<String, String> arguments, Runnable releaseClasses)
            throws InvalidJobException {
        try {
            return PlannedJob.planJob(job, arguments, releaseClasses);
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
