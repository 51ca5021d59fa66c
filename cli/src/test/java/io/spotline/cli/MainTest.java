package io.spotline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.command.CommandLines;
import io.spotline.cli.error.ExitCode;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MainTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    demo --workers 0                         | --workers
                    demo --time-scale NaN                    | positive number
                    demo --policy fastest                    | expected one of [adaptive
                    demo --scale huge                        | tiny, small or large
                    demo --trace absent.csv                  | absent.csv does not exist
                    demo --input absent                      | --input=absent
                    demo --history pom.xml                   | pom.xml is not a RevocationStatistics
                    demo --timeout soon                      | not a duration
                    worker --memory 1k                       | heap size
                    worker                                   | --coordinators is required
                    coordinator --address nowhere            | expected host:port
                    submit job.jar Job                       | --output
                    jobs --coordinators 127.0.0.1:7000       | requires --credentials
                    """)
    void rejectsInvalidArgumentsInOneLine(String arguments, String expectedText) {
        StringWriter errors = new StringWriter();

        int exitCode =
                CommandLines.createCommandLine()
                        .setErr(new PrintWriter(errors))
                        .execute(arguments.split(" ", -1));

        assertThat(errors.toString())
                .startsWith("spotline: ")
                .contains(expectedText)
                .hasLineCount(1);
        assertThat(exitCode).isEqualTo(ExitCode.USAGE.getNumber());
    }
}
