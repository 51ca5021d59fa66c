package io.spotline.execution.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.MalformedRecordException;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.TestJobs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskDefectsTest {
    private static boolean isTaskDefect(UnaryOperator<Dataset<String>> addOperator) {
        Job job =
                pipeline ->
                        addOperator
                                .apply(pipeline.range(1).map(String.class, String::valueOf))
                                .writeText("lines", line -> line);
        return catchThrowableOfType(
                        TaskFailedException.class,
                        () -> TestJobs.runJob(job, TestJobs.LARGE_BUDGET))
                .getFailure()
                .getIsTaskDefect();
    }

    private static boolean isTaskDefect(Command command) {
        return isTaskDefect(lines -> lines.pipe(command, line -> line));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '#',
            value = {
                "exit 1 # true",
                "kill -SEGV $$ # true",
                "kill -ABRT $$ # true",
                "kill -KILL $$ # false",
                "kill -TERM $$ # false",
                "absent-program # false",
                "absent-program | false # false",
                "/absent/program | false # false",
                "cat /absent/table # false",
                "cat absent-table # true",
                "echo x > /dev/full # false",
                "echo 'sort: memory exhausted' >&2; exit 2 # false",
                "perl -MAbsent -e1 # false",
                "exit 255 # true",
                "sh -c 'kill -KILL $$' | cat; echo 'Cannot allocate memory' >&2; exit 1 # false"
            })
    void classifiesExitOfCommand(String script, boolean expected) {
        assertThat(
                        isTaskDefect(
                                Command.create(
                                        "bash", "-c", "ulimit -c 0; cat > /dev/null; " + script)))
                .isEqualTo(expected);
    }

    @Test
    void attributesTimeoutAndMissingProgramToMachine() {
        assertThat(isTaskDefect(Command.create("sleep", "60").withTimeout(Duration.ofMillis(100))))
                .isFalse();
        assertThat(isTaskDefect(Command.create("absent-program"))).isFalse();
    }

    private static boolean isTaskDefect(RuntimeException exception) {
        return isTaskDefect(
                lines ->
                        lines.filter(
                                _ -> {
                                    throw exception;
                                }));
    }

    @Test
    void classifiesExceptionOfFunctionByItsCauses() {
        assertThat(isTaskDefect(new NumberFormatException("x"))).isTrue();
        assertThat(isTaskDefect(new MalformedRecordException("Killed is not a base"))).isTrue();
        assertThat(isTaskDefect(new UncheckedIOException(new NoSuchFileException("/mnt/table"))))
                .isFalse();
        assertThat(isTaskDefect(new IllegalStateException(new OutOfMemoryError()))).isFalse();
        assertThat(
                        isTaskDefect(
                                new UncheckedIOException(
                                        new IOException("No space left on device"))))
                .isFalse();
    }
}
