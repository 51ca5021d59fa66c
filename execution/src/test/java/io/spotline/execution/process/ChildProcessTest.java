package io.spotline.execution.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ChildProcessTest {
    private static final Map<String, String> PATH_ONLY = Map.of("PATH", System.getenv("PATH"));

    private record Result(ProcessExit exit, String output) {}

    @TempDir Path directory;

    @Test
    void passesArgumentsUnchanged() throws Exception {
        assertThat(runProcess(PATH_ONLY, "printf", "%s|", "", "-a b", "$(x) *\n", "é").output)
                .isEqualTo("|-a b|$(x) *\n|é|");
    }

    @Test
    void passesVariablesThatAShellWouldDropOrExecute() throws Exception {
        Path startupFile = Files.writeString(directory.resolve("startup"), "exit 3");
        Map<String, String> environment =
                Map.of(
                        "PATH",
                        System.getenv("PATH"),
                        "a.b",
                        "1",
                        "BASH_ENV",
                        startupFile.toString(),
                        "BASH_FUNC_cd%%",
                        "() { exit 4; }");

        assertThat(runProcess(environment, "env").output.lines())
                .contains("a.b=1", "BASH_ENV=" + startupFile, "BASH_FUNC_cd%%=() { exit 4; }");
    }

    @Test
    void programHasOnlyTheStandardDescriptors() throws Exception {
        assertThat(runProcess(PATH_ONLY, "sh", "-c", "ls /proc/$$/fd; :").output)
                .isEqualTo("0\n1\n2\n");
    }

    @Test
    void reportsTheSignalThatEndsTheProgram() throws Exception {
        assertThat(runProcess(PATH_ONLY, "sh", "-c", "kill -TERM $$").exit.getSignal())
                .isEqualTo(15);
    }

    @Test
    void reportsTheCpuTimeOfDescendantsButNotTheMemoryOfTheJvm() throws Exception {
        ProcessExit exit =
                runProcess(PATH_ONLY, "sh", "-c", "perl -e '1 while (times)[0] < 0.2'; :").exit;

        assertThat(exit.cpuTime()).isGreaterThanOrEqualTo(Duration.ofMillis(200));
        assertThat(exit.peakResidentBytes()).isLessThan(20 << 20);
    }

    @Test
    void refusesAnArgumentWithANullCharacter() {
        assertThatThrownBy(() -> runProcess(PATH_ONLY, "echo", "a\0b"))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("null character");
    }

    private Result runProcess(Map<String, String> environment, String... arguments)
            throws Exception {
        try (ChildProcess process =
                new ChildProcess(List.of(arguments), environment, directory, null)) {
            process.executeProgram();
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            ByteBuffer buffer = ByteBuffer.wrap(new byte[4096]);
            while (process.getOutput().read(buffer.clear()) >= 0) {
                output.write(buffer.array(), 0, buffer.position());
            }
            assertThat(process.waitForExit(Duration.ofSeconds(60))).isTrue();
            return new Result(process.findExit().orElseThrow(), output.toString(UTF_8));
        }
    }
}
