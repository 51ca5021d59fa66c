package io.spotline.system;

import static io.spotline.system.ResumeFixture.createOptions;
import static io.spotline.system.ResumeFixture.createResumeOptions;
import static io.spotline.system.ResumeFixture.findStage;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.cli.error.ExitCode;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.WorkerStatus;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.system.jobs.NumberBranchesJob;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retained data and resumed jobs outlive workers, leaders and whole groups. */
class ResumeRecoveryIT {
    @TempDir Path directory;

    @Test
    void savedFilesOutliveAllWorkersAndTheCoordinatorsDisks() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, "ResumeRecoveryIT")) {
            ResumeFixture fixture = new ResumeFixture(cluster, directory);
            JobReport failed = fixture.failJob(createOptions("lineage"));
            fixture.awaitSavedData(failed);
            cluster.recoverWithoutWorkers();
            cluster.startWorkers();
            Path jar = fixture.buildFixedJar();

            JobReport resumed =
                    fixture.completeJob(jar, createResumeOptions(failed, "format"), Map.of());

            fixture.checkFixedOutput(resumed);
            assertThat(resumed.getStagesList()).filteredOn(stage -> !stage.getReused()).hasSize(1);
            assertThat(resumed.getRestoredPartitionCount() + resumed.getRebuiltPartitionCount())
                    .isPositive();

            for (ObjectInfo object : fixture.listObjects(failed)) {
                if (object.uri().contains("/checkpoints/")
                        && !object.uri().contains("/dependencies/")) {
                    cluster.store.putBytes(object.uri(), new byte[(int) object.length()]);
                }
            }
            resumed = fixture.completeJob(jar, createResumeOptions(failed, "format"), Map.of());
            fixture.checkFixedOutput(resumed);
            assertThat(findStage(resumed, "hash").getRebuiltTaskCount())
                    .isGreaterThanOrEqualTo(findStage(resumed, "hash").getTaskCount());
        }
    }

    @Test
    void objectsOfADeletedJobStayWhileItsSuccessorsNeedThem() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, "ResumeRecoveryIT")) {
            ResumeFixture fixture = new ResumeFixture(cluster, directory);
            fixture.job.writeFile("slow", "");
            JobReport first = fixture.failJob(createOptions("checkpoint-all"));
            Path jar = fixture.buildFixedJar();
            String secondId = fixture.startHeldJob(jar, createResumeOptions(first, "format"));
            cluster.client.deleteRetainedData(first.getJobId());
            JobReport second = cluster.client.cancelJob(secondId);
            int leaderIndex = cluster.revokeLeader(TestCluster.listWorkerNames());
            cluster.processes.startCoordinator(leaderIndex);
            cluster.startWorkers();

            String thirdId = fixture.startHeldJob(jar, createResumeOptions(second));
            cluster.client.deleteRetainedData(secondId);
            waitUntil(
                    "the coordinator has rejoined",
                    () -> LocalCluster.listVoterIds(cluster.client.getClusterStatus()).size() == 3);
            cluster.revokeLeader(TestCluster.listWorkerNames());
            cluster.startWorkers();
            fixture.releaseHeldJob();
            JobReport third = cluster.awaitState(thirdId, JobStates.COMPLETED);

            fixture.checkFixedOutput(third);
            assertThat(third.getCorruptCheckpointPartitionCount()).isZero();
            assertThat(third.getRestoredPartitionCount()).isPositive();
            assertThat(findStage(third, "hash").getRebuiltTaskCount())
                    .isLessThan(findStage(third, "hash").getTaskCount() / 2);
            waitUntil(
                    "the objects are deleted",
                    () ->
                            fixture.listObjects(first).isEmpty()
                                    && fixture.listObjects(second).isEmpty());
        }
    }

    @Test
    void partitionsOfACancelledJobOutliveTheLeaderAndTheWorkersJvms() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, "ResumeRecoveryIT")) {
            ResumeFixture fixture = new ResumeFixture(cluster, directory);
            fixture.job.writeFile("slow", "");
            Path jar = fixture.buildFixedJar();
            JobReport cancelled =
                    cluster.client.cancelJob(fixture.startHeldJob(jar, createOptions("lineage")));
            fixture.releaseHeldJob();
            List<String> previousIds = listWorkerIds(cluster);
            cluster.revokeLeader(List.of());
            waitUntil(
                    "the workers have registered",
                    () -> listWorkerIds(cluster).containsAll(previousIds));
            for (String name : TestCluster.listWorkerNames()) {
                cluster.processes
                        .getProcesses()
                        .findProcess(name)
                        .orElseThrow()
                        .children()
                        .filter(child -> child.info().command().orElse("").endsWith("/java"))
                        .forEach(ProcessHandle::destroyForcibly);
            }
            waitUntil(
                    "the JVMs are replaced",
                    () ->
                            listWorkerIds(cluster).stream()
                                            .filter(id -> !previousIds.contains(id))
                                            .count()
                                    == TestCluster.WORKER_COUNT);

            JobReport resumed = fixture.completeJob(jar, createResumeOptions(cancelled), Map.of());

            fixture.checkFixedOutput(resumed);
            assertThat(resumed.getRestoredPartitionCount()).isZero();
            assertThat(resumed.getStagesList()).allMatch(stage -> stage.getRebuiltTaskCount() <= 1);
        }
    }

    private static List<String> listWorkerIds(TestCluster cluster) throws Exception {
        return cluster.client.getClusterStatus().getWorkersList().stream()
                .map(WorkerStatus::getWorkerId)
                .toList();
    }

    @Test
    void runResumesFromItsStateDirectory() throws Exception {
        ResumableJob job = new ResumableJob(directory);
        job.writeFile("slow", "");
        Launcher launcher = new Launcher(directory);
        List<Object> options =
                List.of(
                        ResumableJob.CLASS_NAME,
                        "--arg",
                        "directory=" + job.directory,
                        "--output",
                        "output",
                        "--workers",
                        2,
                        "--cores",
                        2,
                        "--json",
                        "--state-directory",
                        "state");
        String jobId =
                launcher.runCommand(
                                Stream.concat(Stream.of("run", job.buildJar()), options.stream())
                                        .toArray())
                        .expectExitCode(ExitCode.JOB_FAILED.getNumber())
                        .parseJson()
                        .get("job_id")
                        .getAsString();

        JsonObject report =
                launcher.checkCommand(
                                Stream.of(
                                                List.of(
                                                        "run",
                                                        job.buildJar(
                                                                ResumableJob.BUG,
                                                                ResumableJob.FIX)),
                                                options,
                                                List.of("--resume", jobId))
                                        .flatMap(List::stream)
                                        .toArray())
                        .parseJson();

        assertThat(TestFiles.concatenateParts(directory.resolve("output")).lines().sorted())
                .containsExactlyElementsOf(ResumableJob.computeExpectedLines());
        assertThat(report.get("restored_partition_count").getAsInt()).isPositive();
        assertThat(report.get("rebuilt_partition_count").getAsInt()).isLessThan(10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--cache=nightly", "--retain-completed"})
    void refusesToKeepDataInATemporaryStore(String option) throws Exception {
        Launcher.Result result =
                new Launcher(directory)
                        .runCommand(
                                "run",
                                TestFiles.createJobsJar(directory),
                                NumberBranchesJob.class.getName(),
                                "--output=output",
                                option);

        assertThat(result.exitCode()).isNotZero();
        assertThat(result.errors()).contains("require --state-directory");
    }
}
