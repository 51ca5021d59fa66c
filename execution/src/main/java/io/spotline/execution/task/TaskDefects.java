package io.spotline.execution.task;

import java.nio.charset.CharacterCodingException;
import java.text.ParseException;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import java.util.zip.ZipException;

/** Tells the exceptions of a task's own input or code from those that can depend on its machine. */
public final class TaskDefects {
    // A chain of causes can be circular.
    private static final int MAX_CAUSE_COUNT = 100;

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
            case RuntimeException _,
                    AssertionError _,
                    ZipException _,
                    DataFormatException _,
                    CharacterCodingException _,
                    ParseException _ ->
                    true;
            default -> false;
        };
    }
}
