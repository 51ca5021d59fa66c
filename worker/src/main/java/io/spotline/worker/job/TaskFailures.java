package io.spotline.worker.job;

import io.spotline.execution.JobFrames;
import io.spotline.execution.Secrets;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.environment.InvalidEnvironmentException;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.Stage;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreAccessDeniedException;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Classifies the failures that arise outside a job's code. */
public final class TaskFailures {
    private static final int MAX_TEXT_LENGTH = 32 << 10;
    // A chain of causes can be circular.
    private static final int MAX_CAUSE_COUNT = 100;

    private TaskFailures() {}

    /** Bounds the texts that come from user code, so that a report always fits in a message. */
    public static Failure.Builder truncateFailure(Failure failure) {
        return failure.toBuilder()
                .setMessage(truncateText(failure.getMessage()))
                .setInput(truncateText(failure.getInput()))
                .setStackTrace(truncateText(failure.getStackTrace()));
    }

    private static String truncateText(String originalText) {
        String text = Secrets.redactText(JobFrames.removeLoaderName(originalText));
        return text.length() <= MAX_TEXT_LENGTH ? text : text.substring(0, MAX_TEXT_LENGTH) + "...";
    }

    public static TaskFailedException createFailure(FailureKind kind, String message) {
        return new TaskFailedException(
                kind, Failure.newBuilder().setMessage(message).build(), null);
    }

    public static TaskFailedException createFailure(
            FailureKind kind, String message, Throwable cause) {
        StringWriter stackTrace = new StringWriter();
        cause.printStackTrace(new PrintWriter(stackTrace));
        Failure.Builder failure =
                Failure.newBuilder().setMessage(message).setStackTrace(stackTrace.toString());
        if (cause instanceof StorageException storageException) {
            failure.setInput(storageException.getUri());
        }
        return new TaskFailedException(kind, failure.build(), cause);
    }

    /** Returns the failure of an attempt whose job may not run in this JVM. It never counts. */
    static TaskFailedException createJvmRefusal() {
        return createFailure(FailureKind.FAILURE_KIND_CANCELLED, "the job needs another JVM");
    }

    /**
     * {@code thread} runs the hanging attempt of {@code stage}, which has started {@code commands}.
     */
    public static Failure.Builder describeHang(
            Stage stage, String cause, Thread thread, List<String> commands) {
        StackTraceElement[] frames = thread.getStackTrace();
        String location =
                commands.isEmpty()
                        ? Stream.of(frames)
                                .filter(JobFrames::isJobFrame)
                                .findFirst()
                                .map(frame -> " at " + frame)
                                .orElse("")
                        : " in the commands " + commands;
        return truncateFailure(
                Failure.newBuilder()
                        .setMessage("the task hangs" + location + ": " + cause)
                        .setStageName(stage.getName())
                        .setOperatorName(String.join(", ", stage.getOperatorNamesList()))
                        .setStackTrace(
                                Stream.of(frames)
                                        .map(frame -> "\tat " + frame + "\n")
                                        .collect(Collectors.joining()))
                        .build());
    }

    /**
     * Returns whether {@code failure} is an I/O error that the job cannot have caused by itself.
     */
    public static boolean isExternal(TaskFailedException failure) {
        return failure.getCause() instanceof StorageException || isOutOfSpace(failure);
    }

    public static boolean isOutOfSpace(TaskFailedException failure) {
        return TaskFailedException.reportsFullDisk(failure.getFailure().getMessage());
    }

    public static boolean isOutOfMemory(Throwable failure) {
        // Later uses of a class whose initialization has failed get only the text of that error.
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .limit(MAX_CAUSE_COUNT)
                .anyMatch(
                        cause ->
                                cause instanceof OutOfMemoryError
                                        || (cause instanceof ExceptionInInitializerError
                                                && cause.toString()
                                                        .contains(
                                                                OutOfMemoryError.class.getName())));
    }

    private static boolean isAbsentFile(String uri) {
        return !StorageUris.isS3Uri(uri) && !Files.exists(StorageUris.getPath(uri));
    }

    /** Classifies a failure of the object store or of the local disk. */
    public static TaskFailedException classifyException(IOException cause) {
        FailureKind kind =
                switch (cause) {
                    // Only a retry elsewhere shows whether this worker merely lacks a mount.
                    case ObjectChangedException e when isAbsentFile(e.getUri()) ->
                            FailureKind.FAILURE_KIND_TASK;
                    case ObjectChangedException _ -> FailureKind.FAILURE_KIND_FATAL;
                    case StoreUnavailableException _ -> FailureKind.FAILURE_KIND_STORE;
                    case StoreAccessDeniedException _ -> FailureKind.FAILURE_KIND_WORKER;
                    case StorageException _, InvalidEnvironmentException _ ->
                            FailureKind.FAILURE_KIND_TASK;
                    default -> FailureKind.FAILURE_KIND_WORKER;
                };
        String message =
                cause instanceof StorageException || cause instanceof InvalidEnvironmentException
                        ? String.valueOf(cause.getMessage())
                        : "I/O error on the worker: " + cause;
        return createFailure(kind, message, cause);
    }
}
