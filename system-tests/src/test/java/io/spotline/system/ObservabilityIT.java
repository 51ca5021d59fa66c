package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.client.JobSubmission;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.execution.local.LocalRunner;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.StorageUris;
import io.spotline.system.jobs.ObservedJob;
import io.spotline.system.jobs.PrintingJob;
import io.spotline.testbed.store.FaultRule;
import io.spotline.testsupport.Conditions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counters, rejected records, task logs and priorities, on real processes. */
class ObservabilityIT extends WorkerFaultFixture {
    private static final int ROW_COUNT = 1000;

    /** 9 malformed lines, and 9 multiples each of 101, 103 and 107. */
    private static final int BAD_COUNT = 36;

    private Launcher.Result runCommand(Object... arguments) throws Exception {
        return new Launcher(directory, cluster.processes.getDirectory()).runCommand(arguments);
    }

    private List<String> readLogs(Object... arguments) throws Exception {
        return runCommand(Stream.concat(Stream.of("logs"), Stream.of(arguments)).toArray())
                .expectExitCode(0)
                .output()
                .lines()
                .toList();
    }

    private Map<String, String> createArguments(int maxBadCount, int delayMillis) throws Exception {
        Path input =
                Files.write(
                        directory.resolve("rows.tsv"),
                        IntStream.rangeClosed(1, ROW_COUNT)
                                .mapToObj(
                                        number ->
                                                number
                                                        + "\ttext"
                                                        + (number % 111 == 0 ? "\nbad line" : ""))
                                .toList());
        return Map.of(
                "input",
                input.toString(),
                "max_bad",
                String.valueOf(maxBadCount),
                "delay_millis",
                String.valueOf(delayMillis),
                "control",
                directory.resolve("control").toString());
    }

    private void assertResult(JobReport report, String outputUri, Path expectedOutput)
            throws Exception {
        assertThat(report.getCountersMap())
                .isEqualTo(
                        Map.of(
                                "read",
                                (long) ROW_COUNT,
                                "mapped",
                                (long) ROW_COUNT,
                                "grouped",
                                (long) ObservedJob.KEY_COUNT,
                                "piped",
                                ROW_COUNT - 9L,
                                "unused",
                                0L));
        assertThat(report.getRejectedRecordCount()).isEqualTo(BAD_COUNT);
        assertThat(expectedOutput.resolve("rejects/part-00000.tsv"))
                .content()
                .hasLineCount(BAD_COUNT);
        assertThat(cluster.readOutput(outputUri))
                .isEqualTo(TestFiles.concatenateParts(expectedOutput));
    }

    private Path runLocally() throws Exception {
        Path output = directory.resolve("expected");
        LocalRunner.runJob(new ObservedJob(), createArguments(BAD_COUNT, 0), output);
        return output;
    }

    @ParameterizedTest
    @ValueSource(strings = {"adaptive", "lineage"})
    void countsAndRejectsEachRecordOnceUnderFaults(String policy) throws Exception {
        startCluster();
        awaitWorkerCount(TestCluster.WORKER_COUNT);
        Path expectedOutput = runLocally();
        long localGateCount = cluster.countAttempts(0);
        cluster.holdStage(0);
        String jobId =
                cluster.submitJob(
                        ObservedJob.class,
                        createArguments(BAD_COUNT, 12),
                        TestCluster.OUTPUT_URI,
                        policy);

        cluster.awaitReport(jobId, "a task is divided", job -> job.getSplitCount() > 0);
        int leaderIndex = cluster.revokeLeader(List.of(FIRST_WORKER));
        cluster.processes.startCoordinator(leaderIndex);
        cluster.processes.startWorker(0);
        waitUntil("the last stage runs", () -> cluster.countAttempts(0) > localGateCount);
        cluster.revokeLeader(TestCluster.listWorkerNames());
        cluster.releaseStage(0);
        cluster.startWorkers();
        JobReport report = cluster.awaitState(jobId, JobStates.COMPLETED);

        assertResult(report, TestCluster.OUTPUT_URI, expectedOutput);
        assertThat(report.getRebuiltPartitionCount() + report.getRestoredPartitionCount())
                .isPositive();
        assertThat(runCommand("report", jobId).output())
                .containsPattern("bad records +36\n")
                .containsPattern("counter read +1000\n");
        assertThat(readLogs(jobId, "--all-tasks"))
                .anyMatch(line -> line.endsWith("stdout: mapped " + ROW_COUNT))
                .anyMatch(
                        line ->
                                line.endsWith(
                                        "stderr: INFO: opened file://"
                                                + directory.resolve("rows.tsv")))
                .anyMatch(line -> line.endsWith("sh: tool is running"));
    }

    @Test
    void countsVerifiedTasksOnceAndNamesTheRecordBeyondTheLimit() throws Exception {
        startCluster();
        Path expectedOutput = runLocally();
        String outputUri = StorageUris.formatFileUri(directory.resolve("verified"));
        String jobId =
                JobSubmission.planJob(
                                cluster.jobsJar,
                                ObservedJob.class.getName(),
                                createArguments(BAD_COUNT, 0),
                                outputUri,
                                JobOptions.getDefaultInstance())
                        .editRequest(request -> request.setVerifyDeterminism(true))
                        .submitJob(cluster.client)
                        .getJobId();
        assertResult(cluster.awaitState(jobId, JobStates.COMPLETED), outputUri, expectedOutput);

        jobId =
                cluster.submitJob(
                        ObservedJob.class,
                        createArguments(BAD_COUNT - 1, 0),
                        TestCluster.OUTPUT_URI);

        Failure failure = cluster.awaitState(jobId, JobStates.FAILED).getFailure();
        assertThat(failure.getMessage())
                .isEqualTo(
                        "bad record 36 exceeds maxCount=35 of allowBadRecords: a multiple of 107");
        assertThat(failure.getInput()).contains("record Row[number=");
        assertThat(cluster.store.findObject(OutputLayout.getManifestUri(TestCluster.OUTPUT_URI)))
                .isEmpty();
    }

    @Test
    void linesOutliveTheirWorkerAndALeaderThatHasNotStoredThem() throws Exception {
        startCluster();
        cluster.storeFaults.addRule(
                FaultRule.createRule("PUT", "/task-logs/", FaultRule.Action.HOLD_BEFORE));
        cluster.holdStage(1);
        String jobId =
                cluster.submitJob(PrintingJob.class, Map.of("count", "2"), TestCluster.OUTPUT_URI);
        cluster.storeFaults.awaitHeldRequest(Conditions.TIMEOUT);
        cluster.processes.startCoordinator(cluster.revokeLeader(List.of()));
        waitUntil(
                "the worker has repeated its lines",
                () -> readLogs(jobId, "--stage=0").size() == 2);

        cluster.storeFaults.releaseAllRequests();
        cluster.revokeLeader(TestCluster.listWorkerNames());

        assertThat(readLogs(jobId, "--stage=0", "--task=0"))
                .map(line -> line.replaceFirst(".*Z  0/0 \\p{XDigit}{16}  ", ""))
                .containsExactly("stderr: number ?0", "stderr: number ?1");
        assertThat(runCommand("logs", jobId, "--branch=p4").errors())
                .contains("no line of a branch named p4");
        assertThat(runCommand("logs", jobId, "--stage=1").expectExitCode(3).errors())
                .contains("there is no stage 1");
        assertThat(runCommand("logs", jobId, "--task=-1").expectExitCode(3).errors())
                .contains("task=INDEX");
    }

    @Test
    void boundsTheLinesOfEachAttemptAndStoresNothingForASilentJob() throws Exception {
        startCluster();
        cluster.awaitState(
                submitSideJob(PrintingJob.class, Map.of("count", "0")), JobStates.COMPLETED);
        assertThat(listLogObjects()).isEmpty();

        String jobId = submitSideJob(PrintingJob.class, Map.of("count", "100000", "fail", "50000"));
        int attemptCount =
                cluster.awaitState(jobId, JobStates.FAILED).getFailure().getAttemptCount();

        List<String> lines = readLogs(jobId, "--stage=0");
        for (String suffix : List.of("number ?0", " lines omitted)", "number ?50000")) {
            assertThat(lines)
                    .filteredOn(line -> line.endsWith(suffix))
                    .hasSizeGreaterThanOrEqualTo(attemptCount);
        }
        assertThat(listLogObjects().stream().mapToLong(ObjectInfo::length).sum())
                .isLessThan((attemptCount + 1) * 270_000L);
        assertThat(readLogs(jobId, "--task=0", "--json").getFirst())
                .contains("\"line_number\":1.0", "\"text\":\"number \\u001b0\"");
    }

    private List<ObjectInfo> listLogObjects() throws Exception {
        return cluster.store.listObjects("s3://" + LocalCluster.BUCKET_NAME + "/").stream()
                .filter(object -> object.uri().contains("/task-logs/"))
                .toList();
    }

    @Test
    void higherPriorityOvertakesJobsThatWereSubmittedEarlier() throws Exception {
        cluster = new TestCluster(directory, getClass().getSimpleName(), 1, 1);
        cluster.holdStage(0);
        Map<String, String> arguments = Map.of("count", "0");
        String runningId = submitSideJob(PrintingJob.class, arguments);
        cluster.awaitStageStart(0);
        submitSideJob(PrintingJob.class, arguments);
        String waitingId = submitSideJob(PrintingJob.class, arguments);
        Path urgentControl = Files.createDirectory(directory.resolve("urgent"));
        String urgentId =
                runCommand(
                                "submit",
                                cluster.jobsJar,
                                PrintingJob.class.getName(),
                                "--arg=count=0",
                                "--arg=control=" + urgentControl,
                                "--output=" + TestCluster.OUTPUT_URI,
                                "--priority=1")
                        .expectExitCode(0)
                        .output()
                        .strip();

        cluster.releaseOneTask(0);
        cluster.awaitState(runningId, JobStates.COMPLETED);
        cluster.releaseOneTask(0);

        assertThat(cluster.awaitState(urgentId, JobStates.COMPLETED).getPriority()).isEqualTo(1);
        assertThat(cluster.client.getJob(waitingId).getState()).isEqualTo(JobStates.RUNNING);
    }
}
