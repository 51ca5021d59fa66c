package io.spotline.system;

import static io.spotline.system.jobs.SlowFunctionJob.WORK_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Job;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.Failure;
import io.spotline.system.jobs.ShellPipeJob;
import io.spotline.system.jobs.SlowFunctionJob;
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
            awaitExit(Long.parseLong(pid));
        }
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
