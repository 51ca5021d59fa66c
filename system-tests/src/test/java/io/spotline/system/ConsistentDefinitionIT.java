package io.spotline.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.cluster.LocalCluster;
import io.spotline.protocol.JobStates;
import io.spotline.system.jobs.SaltedJoinJob;
import io.spotline.system.jobs.SampleSheetJob;
import io.spotline.system.jobs.ShellToolJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs whose definition or operators can differ between real processes. */
class ConsistentDefinitionIT {
    @TempDir private Path directory;

    @ParameterizedTest
    @CsvSource({
        "define, captures salt (long)",
        "initializer, SaltedJoinJob$Salts.SALT",
        "late, may hold a random seed"
    })
    void failsJobWithRandomSalt(String origin, String expectedText) throws Exception {
        Launcher.Result result =
                runJob(SaltedJoinJob.class, "--arg=salt=" + origin, "--workers=2")
                        .expectExitCode(1);

        assertThat(result.output() + result.errors())
                .contains("keyBy at SaltedJoinJob.java", expectedText);
        assertThat(directory.resolve("output")).doesNotExist();
    }

    @Test
    void failsJobWithRandomSaltInATaskThatEndsInRuns() throws Exception {
        Launcher.Result result =
                runJob(SaltedJoinJob.class, "--arg=salt=late", "--arg=shuffle=runs", "--workers=2")
                        .expectExitCode(1);

        assertThat(result.output() + result.errors()).contains("may hold a random seed");
        assertThat(directory.resolve("output")).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource({"unordered, join", "ring, join", "ring, runs"})
    void completesDeterministicJob(String origin, String shuffle) throws Exception {
        runJob(
                        SaltedJoinJob.class,
                        "--arg=salt=" + origin,
                        // A larger heap would hide a comparison that copies the ring.
                        "--worker-memory=256m",
                        "--arg=shuffle=" + shuffle,
                        "--workers=2")
                .expectExitCode(0);

        assertThat(TestFiles.concatenateParts(directory.resolve("output")).lines())
                .hasSize(SaltedJoinJob.ROW_COUNT);
    }

    @ParameterizedTest(name = "recovers={0}")
    @ValueSource(booleans = {false, true})
    void keepsLoadedFilesAfterLosingThemAndTheLeader(boolean recovers) throws Exception {
        try (TestCluster cluster = new TestCluster(directory, "keepsLoadedFiles-" + recovers)) {
            String prefixUri = "s3://" + LocalCluster.BUCKET_NAME + "/prefix.txt";
            cluster.store.putBytes(prefixUri, "old-".getBytes(UTF_8));
            Path sheet =
                    Files.writeString(
                            directory.resolve("sheet.csv"),
                            "\uFEFFName,Read count\r\na,2\r\nb,1\r\n");
            cluster.revokeWorkers();
            String jobId =
                    new Launcher(directory, cluster.processes.getDirectory())
                            .checkCommand(
                                    "submit",
                                    cluster.jobsJar,
                                    SampleSheetJob.class.getName(),
                                    "--arg=sheet=sheet.csv",
                                    "--arg=prefix=" + prefixUri,
                                    "--output=" + TestCluster.OUTPUT_URI)
                            .output()
                            .strip();

            Files.delete(sheet);
            cluster.store.putBytes(prefixUri, "new-".getBytes(UTF_8));
            if (recovers) {
                recoverFromDecisionLog(cluster.processes);
            } else {
                cluster.revokeLeader(List.of());
            }
            cluster.startWorkers();

            cluster.awaitState(jobId, JobStates.COMPLETED);
            assertThat(cluster.readOutput()).isEqualTo("old-a0\nold-a1\nold-b0\n");
        }
    }

    @Test
    void refusesOversizedFile() throws Exception {
        Files.write(directory.resolve("large.txt"), new byte[17 << 20]);

        Launcher.Result result =
                runJob(SampleSheetJob.class, "--arg=prefix=large.txt").expectExitCode(3);

        assertThat(result.errors()).contains("large.txt", "exceeds the limit of 16777216");
    }

    @Test
    void namesToolThatPrintsTheDate() throws Exception {
        Launcher.Result result =
                runJob(
                                ShellToolJob.class,
                                "--arg=script=cat; date +%s%N",
                                "--verify-determinism",
                                "--workers=2")
                        .expectExitCode(1);

        assertThat(result.output() + result.errors()).contains("operator 'shell-tool'");
        assertThat(directory.resolve("output")).doesNotExist();
    }

    @Test
    void runsEachTaskOfDeterministicJobTwice() throws Exception {
        Path log = directory.resolve("input.log");

        runJob(
                        ShellToolJob.class,
                        "--arg=script=tee -a '" + log + "'",
                        "--verify-determinism",
                        "--workers=2")
                .expectExitCode(0);

        assertThat(TestFiles.concatenateParts(directory.resolve("output")))
                .isEqualTo("0\n1\n2\n3\n");
        assertThat(Files.readAllLines(log).stream().sorted())
                .containsSubsequence("0", "0", "1", "1", "2", "2", "3", "3");
    }

    /** Only the tracer notices a signal that truncates the output of a single command. */
    @Test
    void tracesTheCommandsOfAJobThatRetainsNothing() throws Exception {
        runJob(
                        ShellToolJob.class,
                        "--arg=script=cat; grep -q 'TracerPid:.[1-9]' /proc/self/status",
                        "--retain=0",
                        "--workers=1")
                .expectExitCode(0);

        assertThat(TestFiles.concatenateParts(directory.resolve("output")))
                .isEqualTo("0\n1\n2\n3\n");
    }

    private static void recoverFromDecisionLog(LocalCluster processes) throws Exception {
        List<String> names =
                IntStream.range(0, 3).mapToObj(LocalCluster::getCoordinatorName).toList();
        // Revoking a process also deletes its disk.
        processes.revokeProcesses(names);
        processes.recoverGroup();
        for (int index = 0; index < names.size(); index++) {
            processes.startCoordinator(index);
        }
    }

    private Launcher.Result runJob(Class<?> jobClass, String... options) throws Exception {
        Stream<Object> arguments =
                Stream.of(
                        "run",
                        TestFiles.createJobsJar(directory),
                        jobClass.getName(),
                        "--output=output");
        return new Launcher(directory)
                .runCommand(Stream.concat(arguments, Stream.of(options)).toArray());
    }
}
