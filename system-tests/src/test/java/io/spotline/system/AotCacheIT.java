package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.cluster.Installation;
import io.spotline.system.Launcher.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The launcher's use of the ahead-of-time cache, in a copy of the installation. */
class AotCacheIT {
    private static final String NO_CACHE_MESSAGE = "without the ahead-of-time cache";
    private static final Path HOME = Installation.getLauncher().getParent().getParent();

    @TempDir private Path directory;
    private Launcher launcher;

    @BeforeEach
    void copyInstallation() throws Exception {
        copyWithTimes(HOME.resolve("bin"));
        copyWithTimes(HOME.resolve("lib"));
        launcher = new Launcher(directory).setScript(directory.resolve("bin/spotline"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"worker", "coordinator"})
    void serviceStartsWithoutTrainingRun(String command) throws Exception {
        assertThat(startJvm(command).errors()).contains(NO_CACHE_MESSAGE);
        assertThat(directory.resolve("cache")).doesNotExist();
    }

    @Test
    void copiedCacheOlderThanJdkIsUsedUntilJarChanges() throws Exception {
        copyCache();
        for (Path file : TestFiles.listFiles(directory.resolve("cache"))) {
            Files.setLastModifiedTime(file, FileTime.from(Instant.EPOCH));
        }

        launcher.setVariable("SPOTLINE_JVM_OPTIONS", "-XX:AOTMode=on -Xlog:aot*=info");
        assertThat(startJvm("worker").output())
                .contains(directory.resolve("cache/worker.aot").toString())
                .doesNotContain("AOT code entries");

        Files.setLastModifiedTime(
                directory.resolve("lib/spotline.jar"), FileTime.from(Instant.EPOCH));
        launcher.setVariable("SPOTLINE_JVM_OPTIONS", "");
        assertThat(startJvm("worker").errors()).contains(NO_CACHE_MESSAGE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"worker --cores=15", "worker --cores=192", "coordinator", "simulate"})
    void defaultHeapOfLargeMachineIsCompatibleWithCache(String commandLine) throws Exception {
        copyCache();

        // The heap is sized for 1 TB of memory, but only reserved, so this runs on any machine.
        launcher.setVariable(
                "SPOTLINE_JVM_OPTIONS", "-XX:MaxRAM=1t -Xms64m -XX:AOTMode=on -Xlog:aot=info");
        Result result =
                launcher.checkCommand((Object[]) (commandLine + " --version").split(" ", -1));

        assertThat(result.output()).contains("Using AOT-linked classes: true");
    }

    @Test
    void recordsTheWorkersCacheInOneJvm() throws Exception {
        copyCache();

        assertThat(directory.resolve("cache/training.log"))
                .content()
                .containsOnlyOnce("AOTCache creation is complete: worker.aot");
    }

    @Test
    void endsTheChildProcessesOfAKilledTrainingRun() throws Exception {
        Launcher.RunningCommand training =
                launcher.startCommand("train", Files.createDirectory(directory.resolve("run")));
        List<ProcessHandle> children;
        try {
            waitUntil(
                    "a SQL client waits for its job",
                    () -> Files.readString(training.errorFile()).contains(" s  running"));
            children = training.process().children().toList();
        } finally {
            training.process().destroyForcibly();
        }

        try {
            assertThat(children).isNotEmpty();
            waitUntil(
                    "the child processes have ended",
                    () -> children.stream().noneMatch(ProcessHandle::isAlive));
        } finally {
            children.forEach(ProcessHandle::destroy);
        }
    }

    private void copyCache() throws Exception {
        new Launcher(directory).checkCommand("create-cache");
        copyWithTimes(HOME.resolve("cache"));
    }

    private Result startJvm(String command) throws Exception {
        return launcher.checkCommand(command, "--version");
    }

    private void copyWithTimes(Path source) throws Exception {
        ProcessBuilder builder =
                new ProcessBuilder("cp", "-a", source.toString(), directory.toString());
        assertThat(builder.start().waitFor()).isZero();
    }
}
