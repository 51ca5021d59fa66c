package io.spotline.execution.pipe;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgramDigesterTest {
    @TempDir Path directory;

    @Test
    void coversTheScriptsOfAShellPipelineButNotItsLog() throws IOException {
        Path script = Files.writeString(directory.resolve("score.py"), "print(1)");
        Path log = Files.writeString(directory.resolve("score.log"), "first");
        List<String> arguments =
                List.of("bash", "-c", "sort|python3 '%s' 2>> %s".formatted(script, log));
        Map<String, Long> digest = ProgramDigester.digestPrograms(arguments);

        Files.writeString(log, "second");
        assertThat(ProgramDigester.digestPrograms(arguments)).isEqualTo(digest);
        Files.writeString(script, "print(20)");
        assertThat(ProgramDigester.digestPrograms(arguments)).isNotEqualTo(digest);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '#',
            quoteCharacter = '"',
            value = {
                "sort 2>/dev/null|%s # tool",
                "sort | '%s' # lab tool",
                "java -cp %s:/other.jar Tool # tool.jar",
                "awk -f%s # script"
            })
    void coversPathInAnySyntax(String command, String fileName) throws IOException {
        Path file = Files.writeString(directory.resolve(fileName), "1");
        List<String> arguments = List.of("bash", "-c", command.formatted(file));
        Map<String, Long> digest = ProgramDigester.digestPrograms(arguments);

        Files.writeString(file, "20");
        assertThat(ProgramDigester.digestPrograms(arguments)).isNotEqualTo(digest);
    }

    @Test
    void findsProgramsOnThePath() {
        assertThat(ProgramDigester.digestPrograms(List.of("cat")))
                .isNotEqualTo(ProgramDigester.digestPrograms(List.of("spotline-absent-program")));
    }
}
