package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spotline.execution.environment.EnvironmentTools;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.StageReport;
import io.spotline.system.jobs.BatchFunctionJob;
import io.spotline.testsupport.TestEnvironments;
import io.spotline.testsupport.TestPython;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

@EnabledIfEnvironmentVariable(named = TestPython.VARIABLE_NAME, matches = ".+")
class BatchFunctionIT {
    private static final int ROW_COUNT = 400;
    private static final JobOptions RETAINING =
            JobOptions.newBuilder().setRetainsCompleted(true).build();

    @TempDir private Path directory;
    private final Map<String, String> arguments =
            new HashMap<>(Map.of("count", "" + ROW_COUNT, "timeout", "PT0S", "environment", ""));
    private int jobCount;

    @Test
    void retriesOnlyTheAttemptsOfCrashedAndHangingInterpreters() throws Exception {
        writeFunction(
                """
                def is_first(name):
                    try:
                        os.mkdir(DIRECTORY + '/' + name)
                    except FileExistsError:
                        return False
                    return True

                def run(batch):
                    numbers = batch[0].to_pylist()
                    print('printed', numbers[0])
                    yield batch
                    if 0 in numbers and is_first('crash'):
                        os.abort()
                    if 150 in numbers and is_first('kill'):
                        os.kill(os.getppid(), 15)
                    if 399 in numbers and is_first('hang'):
                        time.sleep(3600)
                """);
        arguments.put("timeout", "PT30S");
        try (TestCluster cluster = new TestCluster(directory, "BatchFunctionIT-faults")) {
            JobReport report = runJob(cluster, JobOptions.getDefaultInstance());

            assertThat(readNumbers(cluster)).isEqualTo(listNumbers(0));
            assertThat(List.of("crash", "kill", "hang"))
                    .allMatch(name -> Files.exists(directory.resolve(name)));
            assertThat(report.getRevocationCount()).isZero();
            Launcher launcher = new Launcher(directory, cluster.processes.getDirectory());
            assertThat(launcher.checkCommand("logs", report.getJobId(), "--all-tasks").output())
                    .contains("printed 0\n", "killed by SIGABRT");
        }
    }

    @Test
    void rebuildsTheBytesOfAFunctionWithStateAfterLosingAllWorkers() throws Exception {
        writeFunction(
                """
                import random
                calls = []

                def run(batch):
                    calls.append(batch)
                    if 399 in batch[0].to_pylist():
                        open(DIRECTORY + '/reached', 'w').close()
                        while os.path.exists(DIRECTORY + '/hold'):
                            time.sleep(0.05)
                    return {'value': [len(calls) * 10**9 + random.randrange(10**9)]}
                """);
        try (TestCluster cluster = new TestCluster(directory, "BatchFunctionIT-loss")) {
            runJob(cluster, JobOptions.getDefaultInstance());
            String expected = cluster.readOutput(getOutputUri());
            Files.move(directory.resolve("reached"), directory.resolve("hold"));

            String jobId = submitJob(cluster, JobOptions.getDefaultInstance());
            waitUntil("the last batch runs", () -> Files.exists(directory.resolve("reached")));
            cluster.revokeWorkers();
            Files.delete(directory.resolve("hold"));
            cluster.startWorkers();
            cluster.awaitState(jobId, JobStates.COMPLETED);

            assertThat(cluster.readOutput(getOutputUri())).isEqualTo(expected).startsWith("1");
        }
    }

    @Test
    void reusesTheStageUntilAModuleOrAFileOfOneBatchChanges() throws Exception {
        Path library = Files.createDirectory(directory.resolve("library"));
        Files.writeString(library.resolve("constants.py"), "OFFSET = 1");
        FileTime lateTime =
                Files.getLastModifiedTime(Files.writeString(library.resolve("late"), "0"));
        writeFunction(
                """
                sys.path.append(DIRECTORY + '/library')
                import constants

                def run(batch):
                    numbers = batch[0].to_pylist()
                    late = int(open(DIRECTORY + '/library/late').read()) if 399 in numbers else 0
                    return {'value': [n + constants.OFFSET + late * (n == 399) for n in numbers]}
                """);
        try (TestCluster cluster = new TestCluster(directory, "BatchFunctionIT-reuse")) {
            JobReport first = runJob(cluster, RETAINING);
            assertReused(resumeJob(cluster, first));
            assertThat(readNumbers(cluster)).isEqualTo(listNumbers(1));

            Files.writeString(library.resolve("late"), "5");
            assertThat(resumeJob(cluster, first).getReuseDescription()).contains("library/late");
            assertThat(readNumbers(cluster)).endsWith(405L);

            Files.setLastModifiedTime(Files.writeString(library.resolve("late"), "0"), lateTime);
            Files.writeString(library.resolve("constants.py"), "OFFSET = 20");
            assertThat(resumeJob(cluster, first).getReuseDescription()).contains("constants");
            assertThat(readNumbers(cluster)).isEqualTo(listNumbers(20));
        }
    }

    @Test
    void runsAndReusesTheInterpreterOfAnEnvironment() throws Exception {
        assumeTrue(EnvironmentTools.findFault().isEmpty(), "this machine cannot run environments");
        writeFunction(
                "import packed\ndef run(batch): return {'value': batch[0].to_numpy() + packed.OFFSET}");
        String script =
                "#!/bin/sh\nPYTHONPATH=$CONDA_PREFIX/lib exec '%s' \"$@\"\n"
                        .formatted(TestPython.getPath());
        Path environment =
                TestEnvironments.packCondaEnvironment(
                        directory,
                        Map.of("bin/packed-python", script, "lib/packed.py", "OFFSET = 7"));
        arguments.putAll(Map.of("python", "packed-python", "environment", environment.toString()));
        try (TestCluster cluster = new TestCluster(directory, "BatchFunctionIT-environment")) {
            JobReport first = runJob(cluster, RETAINING);

            assertThat(readNumbers(cluster)).isEqualTo(listNumbers(7));
            assertReused(resumeJob(cluster, first));
        }
    }

    private void writeFunction(String code) throws Exception {
        Path module =
                Files.writeString(
                        directory.resolve("function.py"),
                        "import os, sys, time\nDIRECTORY = '%s'\n%s".formatted(directory, code));
        arguments.putAll(Map.of("module", module.toString(), "python", TestPython.getPath()));
    }

    private String getOutputUri() {
        return TestCluster.OUTPUT_URI + jobCount;
    }

    private String submitJob(TestCluster cluster, JobOptions options) throws Exception {
        jobCount++;
        return cluster.submitJob(BatchFunctionJob.class, arguments, getOutputUri(), options);
    }

    private JobReport runJob(TestCluster cluster, JobOptions options) throws Exception {
        return cluster.awaitState(submitJob(cluster, options), JobStates.COMPLETED);
    }

    /** Returns the function's stage. */
    private StageReport resumeJob(TestCluster cluster, JobReport earlier) throws Exception {
        JobOptions options = JobOptions.newBuilder().setResumedJobId(earlier.getJobId()).build();
        return runJob(cluster, options).getStagesList().stream()
                .filter(stage -> stage.getName().startsWith("function"))
                .findFirst()
                .orElseThrow();
    }

    private static void assertReused(StageReport stage) {
        assertThat(stage.getReused()).as(stage.getReuseDescription()).isTrue();
    }

    private List<Long> readNumbers(TestCluster cluster) throws Exception {
        return cluster.readOutput(getOutputUri()).lines().map(Long::valueOf).sorted().toList();
    }

    private static List<Long> listNumbers(long first) {
        return LongStream.range(first, first + ROW_COUNT).boxed().toList();
    }
}
