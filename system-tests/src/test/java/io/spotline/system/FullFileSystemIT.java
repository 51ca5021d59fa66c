package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spotline.cli.cluster.Installation;
import io.spotline.protocol.JobStates;
import io.spotline.system.jobs.ShellPipeJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The only worker has a file system that is smaller than its {@code --disk-budget}. */
class FullFileSystemIT extends WorkerFaultFixture {
    private static final int FILE_SYSTEM_BYTES = 64 << 20;
    private static final int FREE_BYTES = 1 << 20;

    /** The file system starts with the directory of a dead worker. */
    private static final String MOUNT_SCRIPT =
            """
            set -e
            mount -t tmpfs -o size=%d none "$0"
            abandoned_directory="$0/spotline-worker-0000000000000001"
            mkdir "$abandoned_directory"
            touch "$abandoned_directory/worker.lock"
            head -c 32M /dev/zero >"$abandoned_directory/partition"
            exec "$@"
            """
                    .formatted(FILE_SYSTEM_BYTES);

    private Path disk;

    @BeforeEach
    void startWorkerOnSmallFileSystem() throws Exception {
        disk = Files.createDirectory(directory.resolve(EXTRA_WORKER));
        List<String> command =
                new ArrayList<>(
                        List.of("unshare", "-Urm", "sh", "-c", MOUNT_SCRIPT, disk.toString()));
        assumeTrue(new ProcessBuilder(command).start().waitFor() == 0, "needs user namespaces");
        startClusterWithOneWorker();
        cluster.revokeWorkers();
        awaitWorkerCount(0);
        command.add(Installation.getLauncher().toString());
        command.addAll(createWorkerArguments());
        command.add("--disk-budget=1g");
        cluster.processes
                .getProcesses()
                .startProcess(EXTRA_WORKER, command, cluster.getStoreVariables());
        awaitWorkerCount(1);
    }

    /** Leaves at most {@link #FREE_BYTES}, as another program would, and returns its file. */
    private Path fillFileSystem() throws Exception {
        Path file =
                Path.of("/proc/" + getSupervisor(EXTRA_WORKER).pid() + "/root" + disk, "filler");
        return Files.write(file, new byte[FILE_SYSTEM_BYTES - FREE_BYTES]);
    }

    private String submitCommand(String script) throws Exception {
        return cluster.submitJob(
                ShellPipeJob.class, Map.of("count", "1", "script", script), TestCluster.OUTPUT_URI);
    }

    private void awaitStall(String jobId) throws Exception {
        cluster.awaitReport(
                jobId,
                "the job stalls on the full disk",
                job -> job.getStallReason().contains("No space left on device"));
    }

    @Test
    void stallsOnFullFileSystemAndMovesTheWork() throws Exception {
        fillFileSystem();

        String jobId = cluster.submitGatedJob("lineage");

        awaitStall(jobId);
        cluster.processes.startWorker(0);
        cluster.awaitCorrectOutput(jobId);
        assertThat(cluster.processes.getProcesses().findProcess(EXTRA_WORKER)).isPresent();
    }

    @Test
    void stallsWhileACommandLacksSpaceWithinTheBudget() throws Exception {
        Path filler = fillFileSystem();

        String jobId =
                submitCommand(
                        "head -c 2M /dev/zero >scratch 2>/dev/null && exec cat; rm scratch; echo No space left on device >&2; exit 1");

        awaitStall(jobId);
        Files.delete(filler);
        awaitNumbers(jobId, 1);
    }

    @Test
    void countsTheFilesOfADeadWorkerAsFreeSpace() throws Exception {
        awaitNumbers(submitCommand("head -c 40M /dev/zero >scratch && sleep 1 && cat"), 1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"fallocate -l 200M scratch", "dd if=/dev/zero of=scratch bs=1M count=200"})
    void failsOversizedCommandWhileTheBudgetIsFree(String script) throws Exception {
        // The budget leaves 5% of the file system to other programs.
        Files.write(fillFileSystem(), new byte[FILE_SYSTEM_BYTES / 64]);

        String jobId = submitCommand(script);

        assertThat(cluster.awaitState(jobId, JobStates.FAILED).getFailure().getMessage())
                .containsAnyOf("No space left on device", "diskBudgetBytes=");
    }

    @Test
    @ExpectedToFail("A worker does not know how many bytes a failed command required")
    void failsOversizedCommandWhileMostOfTheBudgetIsFree() throws Exception {
        Files.write(fillFileSystem(), new byte[FILE_SYSTEM_BYTES / 4]);

        String jobId = submitCommand("fallocate -l 200M scratch");

        assertThat(awaitFailureOrStall(jobId)).isEqualTo(JobStates.FAILED);
    }

    @Test
    @ExpectedToFail("A worker does not know how many bytes a failed command required")
    void failsOversizedCommandWhileMostOfTheBudgetIsOccupied() throws Exception {
        fillFileSystem();

        String jobId = submitCommand("fallocate -l 200M scratch");

        assertThat(awaitFailureOrStall(jobId)).isEqualTo(JobStates.FAILED);
    }

    @Test
    void stallsWhileALargeValidCommandLacksAQuarterOfTheBudget() throws Exception {
        Path filler = Files.write(fillFileSystem(), new byte[FILE_SYSTEM_BYTES / 4]);

        String jobId = submitCommand("fallocate -l 52M scratch && exec cat");

        assertThat(awaitFailureOrStall(jobId)).isEqualTo(JobStates.STALLED);
        Files.delete(filler);
        awaitNumbers(jobId, 1);
    }

    /** Ignores a stall with another cause, such as a worker that is silent under load. */
    private String awaitFailureOrStall(String jobId) throws Exception {
        return cluster.awaitReport(
                        jobId,
                        "the job fails or stalls",
                        job ->
                                job.getState().equals(JobStates.FAILED)
                                        || job.getStallReason().contains("No space left on device"))
                .getState();
    }

    @Test
    void failsJobWhoseCommandWritesToAnotherFullDevice() throws Exception {
        String jobId = submitCommand("cat >/dev/full");

        assertThat(cluster.awaitState(jobId, JobStates.FAILED).getFailure().getMessage())
                .contains("No space left on device");
    }

    @Test
    @ExpectedToFail("A worker does not know which device was full for a failed command")
    void failsCommandOnAnotherFullDeviceWhileTheBudgetIsPartlyOccupied() throws Exception {
        Files.write(fillFileSystem(), new byte[FILE_SYSTEM_BYTES / 4]);

        String jobId = submitCommand("cat >/dev/full");

        assertThat(awaitFailureOrStall(jobId)).isEqualTo(JobStates.FAILED);
    }

    @Test
    void failsJobWhoseTaskExceedsTheEmptyFileSystem() throws Exception {
        String jobId = submitCommand("cat /dev/zero >scratch 2>/dev/null; sleep 600");

        assertThat(cluster.awaitState(jobId, JobStates.FAILED).getFailure().getMessage())
                .contains("diskBudgetBytes=");
    }
}
