package io.spotline.system;

import static io.spotline.system.jobs.SlowFunctionJob.WORK_SECONDS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Job;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.Failure;
import io.spotline.system.jobs.LargeGzipJob;
import io.spotline.system.jobs.ShellPipeJob;
import io.spotline.system.jobs.SlowFunctionJob;
import io.spotline.testbed.store.FaultRule;
import io.spotline.testsupport.Conditions;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A task that hangs on every attempt fails its job, and one that is only slow does not. */
class HangingTaskIT extends WorkerFaultFixture {
    private static final String IDLE_TIMEOUT = "--idle-timeout=4s";
    private static final String RECORD_TIMEOUT = "--record-timeout=9s";

    private int jobCount;

    private String submitJob(Class<? extends Job> jobClass, String... options) throws Exception {
        List<Object> arguments =
                new ArrayList<>(
                        List.of(
                                "submit",
                                cluster.jobsJar,
                                jobClass.getName(),
                                "--output=output-" + jobCount++));
        arguments.addAll(List.of(options));
        return new Launcher(directory, cluster.processes.getDirectory())
                .checkCommand(arguments.toArray())
                .output()
                .strip();
    }

    private String submitFunction(SlowFunctionJob.Behavior behavior, String timeout)
            throws Exception {
        return submitJob(SlowFunctionJob.class, "--arg=behavior=" + behavior, timeout);
    }

    private String submitCommand(String script, int taskCount, String timeout) throws Exception {
        return submitJob(
                ShellPipeJob.class,
                "--arg=count=" + taskCount,
                "--arg=script=" + script,
                "--arg=control=" + getControlFile(""),
                timeout);
    }

    private Failure awaitFailure(String jobId) throws Exception {
        return cluster.awaitState(jobId, JobStates.FAILED).getFailure();
    }

    @Test
    void failsJobWhoseCommandsHangInEverySlotBeforeTheFirstResult() throws Exception {
        startCluster();

        String jobId = submitCommand("echo $$ >>\"$0/pids\"; exec sleep 600", 8, IDLE_TIMEOUT);

        assertThat(awaitFailure(jobId).getMessage()).contains("sleep 600", "--idle-timeout");
        for (String pid : Files.readAllLines(getControlFile("pids"))) {
            Conditions.waitUntil("command " + pid + " has exited", () -> !isSleeping(pid));
        }
    }

    /** The first commands ended long ago, so other processes can have their ids by now. */
    private static boolean isSleeping(String pid) {
        return ProcessHandle.of(Long.parseLong(pid))
                .flatMap(process -> process.info().commandLine())
                .filter(command -> command.endsWith("sleep 600"))
                .isPresent();
    }

    @Test
    void failsJobsWhoseCodeBlocksOrLoopsAndNamesTheLine() throws Exception {
        startCluster();

        String blockedJobId = submitFunction(SlowFunctionJob.Behavior.BLOCK, IDLE_TIMEOUT);
        String undefinedJobId =
                submitFunction(SlowFunctionJob.Behavior.BLOCK_IN_DEFINE, IDLE_TIMEOUT);
        String loopingJobId = submitFunction(SlowFunctionJob.Behavior.LOOP, RECORD_TIMEOUT);

        assertThat(awaitFailure(loopingJobId).getMessage())
                .contains("SlowFunctionJob.computeFor", "--record-timeout");
        assertThat(awaitFailure(blockedJobId).getMessage())
                .contains("SlowFunctionJob.blockForever", "--idle-timeout");
        assertThat(awaitFailure(undefinedJobId).getStackTrace()).contains("SlowFunctionJob.define");
    }

    @Test
    void countsNoWaitOfABranchForTheStoreAsHanging() throws Exception {
        startCluster("--memory=512m", "--fetch-budget=1m");
        String inputUri = "s3://" + LocalCluster.BUCKET_NAME + "/input/lines";
        cluster.store.putBytes(
                inputUri, ("0\t" + "x".repeat(1000) + "\n").repeat(1000).getBytes(UTF_8));
        String jobId = submitHeldSource(inputUri);

        cluster.awaitState(
                submitCommand("sleep 7; cat", 1, "--idle-timeout=1m"), JobStates.COMPLETED);
        releaseUpload();

        cluster.awaitState(jobId, JobStates.COMPLETED);
        assertThat(readJobLog(jobId)).noneMatch(message -> message.contains("hangs"));
    }

    /** Returns once the store holds the read that follows the submission's and the prefetch. */
    private String submitHeldSource(String inputUri) throws Exception {
        cluster.storeFaults.addRule(
                FaultRule.createRule("GET", "input/lines", FaultRule.Action.HOLD_BEFORE)
                        .withSkip(2)
                        .withCount(Integer.MAX_VALUE));
        String jobId =
                submitJob(
                        LargeGzipJob.BranchWithLookup.class,
                        "--input=" + inputUri,
                        "--arg=count=1",
                        "--arg=control=" + directory,
                        "--record-timeout=4s");
        cluster.storeFaults.awaitHeldRequest(Conditions.TIMEOUT);
        return jobId;
    }

    @Test
    void completesJobsThatComputeSilentlyOrEmitSlowly() throws Exception {
        startCluster();
        String loop = "for index in $(seq %d); do %s; done; cat";

        List<String> jobIds =
                List.of(
                        submitFunction(SlowFunctionJob.Behavior.COMPUTE_IN_POOL, IDLE_TIMEOUT),
                        submitFunction(
                                SlowFunctionJob.Behavior.SLEEP_BETWEEN_RECORDS, RECORD_TIMEOUT),
                        submitCommand(
                                loop.formatted(WORK_SECONDS, "sleep 1; seq 3000000 >/dev/null"),
                                1,
                                IDLE_TIMEOUT),
                        submitCommand(
                                "exec bash -c 'for index in {1..%d}; do read -t 1 -u 3; echo waiting >&2; done 3<> <(:); cat'"
                                        .formatted(WORK_SECONDS),
                                1,
                                IDLE_TIMEOUT),
                        submitCommand(
                                loop.formatted(WORK_SECONDS, "sleep 1; echo line"),
                                1,
                                RECORD_TIMEOUT));

        for (String jobId : jobIds) {
            cluster.awaitState(jobId, JobStates.COMPLETED);
            assertThat(readJobLog(jobId)).noneMatch(message -> message.contains("hangs"));
        }
    }
}
