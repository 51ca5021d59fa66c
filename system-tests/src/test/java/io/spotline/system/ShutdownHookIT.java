package io.spotline.system;

import static io.spotline.system.TestCluster.OUTPUT_URI;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.system.jobs.DividedShutdownHookJob;
import io.spotline.system.jobs.MisbehavingJob.Fault;
import io.spotline.system.jobs.ShutdownHookJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No result of a task is used if the shutdown hooks of its job started before its end. */
class ShutdownHookIT extends WorkerFaultFixture {
    @Test
    void runsHooksOnlyAfterTheDrain() throws Exception {
        String jobId = startJobWithHook();
        ProcessHandle supervisor = getSupervisor(FIRST_WORKER);

        supervisor.destroy();
        waitUntil("the worker drains", () -> readWorkerLog(FIRST_WORKER).contains("Draining"));
        assertThat(getControlFile("hook")).doesNotExist();
        startExtraWorker(Map.of());
        Files.createFile(getControlFile("released"));

        awaitNumbers(jobId, 1);
        awaitExit(supervisor.pid());
        assertThat(getControlFile("hook")).exists();
    }

    @Test
    void discardsTheResultOfATaskThatEndsAfterAnotherJobCalledExit() throws Exception {
        String jobId = startJobWithHook();

        submitFault(Fault.EXIT);
        waitUntil("the hook has run", () -> Files.exists(getControlFile("hook")));
        Files.createFile(getControlFile("released"));

        awaitNumbers(jobId, 1);
    }

    @Test
    void discardsThePiecesThatEndAfterAnotherJobCalledExit() throws Exception {
        cluster = new TestCluster(directory, getClass().getSimpleName(), 3, 2);
        int rowCount = 1200;
        Path input = directory.resolve("input");
        Files.write(input, IntStream.range(0, rowCount).mapToObj(String::valueOf).toList());
        submitFault(Fault.EXIT_AFTER_RELEASE);
        String jobId =
                cluster.submitJob(
                        DividedShutdownHookJob.class,
                        Map.of("input", input.toString()),
                        OUTPUT_URI,
                        "adaptive");
        cluster.awaitReport(
                jobId,
                "several pieces are stored",
                job -> job.getSplitCount() > 0 && job.getComputeSeconds() > 10);

        Files.createFile(getControlFile("released"));

        awaitNumbers(jobId, rowCount);
    }

    private String startJobWithHook() throws Exception {
        startClusterWithOneWorker();
        String jobId = cluster.submitJob(ShutdownHookJob.class, Map.of(), OUTPUT_URI);
        waitUntil("the task runs", () -> Files.exists(getControlFile("started")));
        return jobId;
    }
}
