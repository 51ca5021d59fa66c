package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spotline.cli.cluster.Installation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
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

    /** The cgroup's files are on a tmpfs in a private mount namespace. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "echo 50000 100000 >cpu.max",
                "mkdir cpu; echo 50000 >cpu/cpu.cfs_quota_us; echo 100000 >cpu/cpu.cfs_period_us"
            })
    void workerCoreCountRespectsTheCpuQuota(String createQuota) throws Exception {
        Launcher launcher =
                new Launcher(directory)
                        .setScript(Path.of("unshare"))
                        .setVariable("SPOTLINE_JVM_OPTIONS", "-XX:+PrintFlagsFinal");
        assumeTrue(
                launcher.runCommand("--map-root-user", "--mount", "true").exitCode() == 0,
                "mount namespaces are not permitted");
        String membership = Files.readString(Path.of("/proc/self/cgroup"));
        assumeTrue(
                Pattern.compile(createQuota.contains("cfs") ? "[:,]cpu[:,]" : "0::")
                        .matcher(membership)
                        .find(),
                "the kernel does not use this version of cgroups");

        String output =
                launcher.checkCommand(
                                "--map-root-user",
                                "--mount",
                                "sh",
                                "-ec",
                                "mount -t tmpfs tmpfs /sys/fs/cgroup; cd /sys/fs/cgroup; "
                                        + createQuota
                                        + "; exec \"$0\" worker --version",
                                Installation.getLauncher())
                        .output();

        assertThat(output).containsPattern(" ActiveProcessorCount += 1 ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"x86_64", "aarch_64"})
    void installationHasEpoll(String architecture) {
        assertThat(
                        Installation.getLauncher()
                                .resolveSibling(
                                        "../lib/native/META-INF/native/libnetty_transport_native_epoll_"
                                                + architecture
                                                + ".so"))
                .exists();
    }

    /** All commands share one entry point, so this also covers the logs of coordinators. */
    @Test
    void commandIgnoresTheLocaleOfTheMachine() throws Exception {
        String output =
                new Launcher(directory)
                        .setVariable("SPOTLINE_JVM_OPTIONS", "-Duser.language=ar -Duser.country=EG")
                        .checkCommand(
                                "simulate", "--trace=none", "--workers=4", "--data-scale=0.0001")
                        .output();

        assertThat(output).containsPattern("[0-9]").doesNotContainPattern("\\p{InArabic}|\\?");
    }

    @ParameterizedTest
    @ValueSource(strings = {"_JAVA_OPTIONS", "JAVA_TOOL_OPTIONS", "SPOTLINE_JVM_OPTIONS"})
    void usesTheCollectorThatAVariableSelects(String variableName) throws Exception {
        String output =
                new Launcher(directory)
                        .setVariable(variableName, "-XX:+UseParallelGC -XX:+PrintCommandLineFlags")
                        .checkCommand("--version")
                        .output();

        assertThat(output).contains("-XX:+UseParallelGC").doesNotContain("UseSerialGC");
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
