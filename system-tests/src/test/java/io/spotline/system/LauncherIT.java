package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JVM flags that {@code bin/spotline} derives from the machine. */
class LauncherIT {
    @TempDir private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"OMP_NUM_THREADS", "OMP_THREAD_LIMIT"})
    void workerCoreCountIgnoresOpenMpVariable(String name) throws Exception {
        assertThat(getCoreCountFlag(name, "1")).isEqualTo(getCoreCountFlag(name, ""));
    }

    private String getCoreCountFlag(String variableName, String value) throws Exception {
        return new Launcher(directory)
                .setVariable(variableName, value)
                .setVariable("SPOTLINE_JVM_OPTIONS", "-XX:+PrintFlagsFinal")
                .checkCommand("worker", "--version")
                .output()
                .lines()
                .filter(line -> line.contains(" ActiveProcessorCount "))
                .findFirst()
                .orElseThrow();
    }
}
