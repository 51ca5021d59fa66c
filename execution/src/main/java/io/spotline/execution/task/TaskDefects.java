package io.spotline.execution.task;

import io.spotline.api.MalformedRecordException;
import io.spotline.storage.object.StorageException;
import java.io.FileNotFoundException;
import java.io.InterruptedIOException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.net.http.HttpTimeoutException;
import java.nio.file.FileSystemException;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Tells the failures of a task's own input or code from those that depend on its machine. */
public final class TaskDefects {
    // A chain of causes can be circular.
    private static final int MAX_CAUSE_COUNT = 100;

    /**
     * What shells, loaders and runtimes print for a missing program, a missing file outside the
     * working directory, a timeout, or a lack of memory or disk space.
     */
    private static final Pattern MACHINE_ERROR =
            Pattern.compile(
                    "^cannot start |command not found|: not found$|Cannot run program|error while loading shared libraries|ModuleNotFoundError"
                            + "|Unable to access jarfile|Can't locate \\S+ in @INC|there is no package called"
                            + "|(^|[\\s'\"])/\\S[^\\n]{0,300}No such file or directory|No such file or directory: '/"
                            + "|\\bKilled\\b|TimeoutExpired|bad_alloc|MemoryError|(?i:out of memory|memory exhausted|(fail(ed)? to|cannot|couldn't|could not|unable to) allocate)"
                            + "|No space left on device|Disk quota exceeded",
                    Pattern.MULTILINE);

    /** An exception that knows its own cause. */
    public interface Classified {
        boolean isTaskDefect();
    }

    private TaskDefects() {}

    /** See {@code Failure.is_task_defect}. Any doubt gives false, so that the job fails. */
    static boolean isTaskDefect(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .limit(MAX_CAUSE_COUNT)
                .noneMatch(TaskDefects::dependsOnMachine);
    }

    private static boolean dependsOnMachine(Throwable cause) {
        return switch (cause) {
            case MalformedRecordException _ -> false;
            case Classified classified -> !classified.isTaskDefect();
            case VirtualMachineError _,
                    LinkageError _,
                    InterruptedException _,
                    TimeoutException _,
                    InterruptedIOException _,
                    HttpTimeoutException _,
                    SocketException _,
                    UnknownHostException _,
                    FileSystemException _,
                    FileNotFoundException _,
                    StorageException _ ->
                    true;
            default -> reportsMachineError(String.valueOf(cause.getMessage()));
        };
    }

    public static boolean reportsMachineError(String message) {
        return MACHINE_ERROR.matcher(message).find();
    }
}
