package io.spotline.system;

import static io.spotline.system.TestCluster.OUTPUT_URI;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.cluster.LocalCluster;
import io.spotline.coordinator.StoreEraser;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.Failure;
import io.spotline.system.jobs.GatedJob;
import io.spotline.system.jobs.MisbehavingJob;
import io.spotline.system.jobs.MisbehavingJob.Fault;
import io.spotline.system.jobs.ShellPipeJob;
import io.spotline.system.jobs.SleepingJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Job code that ends the worker's JVM, and the supervisor that replaces it. */
class WorkerCrashIT extends WorkerFaultFixture {
    @ParameterizedTest
    @CsvSource({
        "EXIT, System.exit(0)",
        "EXIT_IN_OWN_THREAD, System.exit(4)",
        "EXIT_IN_COMMON_POOL, System.exit(6)",
        "SEGMENTATION_FAULT, SIGSEGV",
        "KILL, SIGKILL"
    })
    void failsOnlyTheCrashingJobAndNamesItsTask(Fault fault, String expectedCause)
            throws Exception {
        startCluster();
        List<ProcessHandle> supervisors =
                List.of(
                        getSupervisor(FIRST_WORKER),
                        getSupervisor(TestCluster.listWorkerNames().getLast()));
        String crashingJobId = submitFault(fault);
        String healthyJobId =
                cluster.submitJob(
                        SleepingJob.class, Map.of("count", "24", "millis", "500"), OUTPUT_URI);

        Failure failure = cluster.awaitState(crashingJobId, JobStates.FAILED).getFailure();

        assertThat(failure.getMessage())
                .contains(expectedCause, "partition " + MisbehavingJob.BAD_NUMBER);
        awaitNumbers(healthyJobId, 24);
        awaitWorkerCount(2);
        assertThat(supervisors).allMatch(ProcessHandle::isAlive);
    }

    @Test
    void joinsAClusterThatIsCreatedAgainWithoutItsData() throws Exception {
        startClusterWithOneWorker();
        ProcessHandle supervisor = getSupervisor(FIRST_WORKER);
        // The second leader has a later epoch than the first one of a new cluster.
        cluster.revokeLeader(List.of());
        cluster.holdStage(1);
        cluster.submitGatedJob("lineage");
        cluster.awaitStageStart(1);
        List<String> previousIds = listWorkerIds();
        List<String> names =
                IntStream.range(0, 3).mapToObj(LocalCluster::getCoordinatorName).toList();
        cluster.processes.revokeProcesses(names);
        new StoreEraser(cluster.store, cluster.processes.getStoreLayout().storeUri())
                .deleteObjects();

        for (int index = 0; index < names.size(); index++) {

            cluster.processes.startCoordinator(index);
        }

        awaitWorkerCount(0);
        awaitReplacement(previousIds);
        assertThat(supervisor.isAlive()).isTrue();
        assertThat(cluster.client.getClusterStatus().getWorkers(0).getStoredBytes()).isZero();
        cluster.releaseStage(1);
        cluster.awaitCorrectOutput(cluster.submitGatedJob("lineage"));
    }

    @Test
    void failsJobWhoseDefineEndsTheJvm() throws Exception {
        startClusterWithOneWorker();

        String jobId = submitFault(Fault.EXIT_IN_DEFINE);

        assertThat(cluster.awaitState(jobId, JobStates.FAILED).getFailure().getMessage())
                .contains("System.exit(5)");
        cluster.awaitCorrectOutput(cluster.submitGatedJob("lineage"));
    }

    @Test
    void keepsIntactPartitionsOverTwoCrashesAndRebuildsTheTruncatedOne() throws Exception {
        startClusterWithOneWorker();
        cluster.holdStage(1);
        String jobId = cluster.submitGatedJob("lineage");
        cluster.awaitStageStart(1);
        List<String> workerIds = listWorkerIds();
        getJvm(FIRST_WORKER).destroyForcibly();
        awaitReplacement(workerIds);
        assertThat(cluster.countAttempts(0)).isEqualTo(GatedJob.SEED_COUNT);

        workerIds = listWorkerIds();
        cluster.processes.getProcesses().pauseProcess(FIRST_WORKER);
        Path partitionFile =
                TestFiles.listFiles(cluster.processes.getDiskDirectory(FIRST_WORKER)).stream()
                        .filter(file -> file.getFileName().toString().startsWith(jobId + "-0-"))
                        .findFirst()
                        .orElseThrow();
        Files.writeString(partitionFile, "truncated");
        getJvm(FIRST_WORKER).destroyForcibly();
        cluster.processes.getProcesses().resumeProcess(FIRST_WORKER);
        awaitReplacement(workerIds);
        cluster.releaseStage(1);

        assertThat(cluster.awaitCorrectOutput(jobId).getRevocationCount()).isZero();
        assertThat(cluster.countAttempts(0)).isEqualTo(GatedJob.SEED_COUNT + 1);
    }

    /** {@code timeout} moves to a process group of its own. */
    @ParameterizedTest
    @ValueSource(strings = {"", "timeout 600"})
    void killsTheCommandsOfACrashedJvm(String prefix) throws Exception {
        startClusterWithOneWorker();
        String script =
                "if mkdir \"$0/first\"; then exec %s sh -c 'echo $$ >\"$0/pid\"; exec sleep 600' \"$0\"; fi; cat"
                        .formatted(prefix);
        String jobId =
                cluster.submitJob(
                        ShellPipeJob.class, Map.of("count", "1", "script", script), OUTPUT_URI);
        waitUntil("the command runs", () -> getControlFile("pid").toFile().length() > 0);

        getJvm(FIRST_WORKER).destroyForcibly();

        awaitExit(Long.parseLong(Files.readString(getControlFile("pid")).strip()));
        awaitNumbers(jobId, 1);
    }

    @Test
    void killOfTheSupervisorAloneEndsTheJvm() throws Exception {
        startClusterWithOneWorker();
        ProcessHandle jvm = getJvm(FIRST_WORKER);

        getSupervisor(FIRST_WORKER).destroyForcibly();

        awaitExit(jvm.pid());
        awaitWorkerCount(0);
    }

    @Test
    void reportsCrashAfterAKillOfBothProcessesFromANamedRecord() throws Exception {
        startClusterWithOneWorker();
        cluster.processes.revokeProcesses(List.of(FIRST_WORKER));
        awaitWorkerCount(0);
        Map<String, String> variables =
                Map.of("SPOTLINE_CRASH_RECORD", directory.resolve("crash-record").toString());
        startExtraWorker(variables);
        String script = "if mkdir \"$0/first\"; then echo $$ >\"$0/pid\"; exec sleep 600; fi; cat";
        String jobId =
                cluster.submitJob(
                        ShellPipeJob.class, Map.of("count", "1", "script", script), OUTPUT_URI);
        waitUntil("the command runs", () -> getControlFile("pid").toFile().length() > 0);

        ProcessHandle jvm = getJvm(EXTRA_WORKER);
        getSupervisor(EXTRA_WORKER).destroyForcibly();
        awaitExit(jvm.pid());
        ProcessHandle.of(Long.parseLong(Files.readString(getControlFile("pid")).strip()))
                .ifPresent(ProcessHandle::destroyForcibly);
        startExtraWorker(variables);

        awaitNumbers(jobId, 1);
        assertThat(readJobLog(jobId))
                .anyMatch(message -> message.contains("crashed with signal 9"));
    }

    @Test
    void delaysRepeatedRestarts() throws Exception {
        startClusterWithOneWorker();
        String delayMessage = "the next starts in 1 s";

        waitUntil(
                "a restart is delayed",
                () -> {
                    List<String> workerIds = listWorkerIds();
                    getJvm(FIRST_WORKER).destroyForcibly();
                    awaitReplacement(workerIds);
                    return readWorkerLog(FIRST_WORKER).contains(delayMessage);
                });

        assertThat(readWorkerLog(FIRST_WORKER)).contains("6 JVMs ended");
    }

    @Test
    void exitsWithStatusZeroAfterANoticeDuringTheStartOfTheJvm() throws Exception {
        Launcher launcher = new Launcher(directory);
        // The JVM creates this file, and waits for its deletion before it runs any Java code.
        Path pauseFile = directory.resolve("paused");
        launcher.setVariable(
                "SPOTLINE_JVM_OPTIONS",
                "-XX:+UnlockDiagnosticVMOptions -XX:+PauseAtStartup -XX:PauseAtStartupFile="
                        + pauseFile);
        Launcher.RunningCommand worker = launcher.startCommand("worker");
        try {
            waitUntil("the JVM is paused", () -> Files.exists(pauseFile));
        } finally {
            worker.process().destroy();
        }

        worker.awaitResult().expectExitCode(0);
    }

    @Test
    void exitsWithTheStatusOfANoticeOrOfAFailedStart() throws Exception {
        startCluster();
        Launcher launcher = new Launcher(directory);
        cluster.getStoreVariables().forEach(launcher::setVariable);
        Launcher.RunningCommand worker = launcher.startCommand(createWorkerArguments().toArray());
        try {
            awaitWorkerCount(3);
        } finally {
            worker.process().destroy();
        }

        assertThat(worker.awaitResult().expectExitCode(0).errors()).contains("Draining");
        assertThat(directory.resolve(EXTRA_WORKER)).isEmptyDirectory();
        launcher.runCommand("worker").expectExitCode(2);
    }
}
