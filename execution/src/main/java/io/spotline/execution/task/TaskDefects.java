package io.spotline.execution.task;

import io.spotline.api.MalformedRecordException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import java.util.zip.ZipException;

/** Tells the exceptions of a task's own input or code from those that can depend on its machine. */
public final class TaskDefects {
    // A chain of causes can be circular.
    private static final int MAX_CAUSE_COUNT = 100;

    private static final Pattern ABSOLUTE_PATH =
            Pattern.compile("(?:^|[\\s'\"=(]|\\bfile:/{0,2})(/[\\w.-]+/[\\w./+-]*\\w)");

    /** An exception that knows its own cause. */
    public interface Classified {
        boolean isTaskDefect();
    }

    private TaskDefects() {}

    /** See {@code Failure.is_task_defect}. Any doubt gives false, so that the job fails. */
    static boolean isTaskDefect(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .limit(MAX_CAUSE_COUNT)
                .allMatch(TaskDefects::describesDataOrCode);
    }

    /** Java reports the state of the machine by errors and by checked exceptions. */
    private static boolean describesDataOrCode(Throwable cause) {
        return switch (cause) {
            case Classified classified -> classified.isTaskDefect();
            case MalformedRecordException _,
                    AssertionError _,
                    ZipException _,
                    DataFormatException _,
                    CharacterCodingException _,
                    ParseException _ ->
                    true;
            case RuntimeException _ -> !namesAbsentFile(String.valueOf(cause.getMessage()));
            default -> false;
        };
    }

    /** Libraries also test for a file, and then throw an exception without a cause. */
    private static boolean namesAbsentFile(String message) {
        return ABSOLUTE_PATH
                .matcher(message)
                .results()
                .anyMatch(match -> !Files.exists(Path.of(match.group(1))));
    }
}
