package io.spotline.system;

import static io.spotline.system.TestCluster.OUTPUT_URI;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.client.JobSubmission;
import io.spotline.cli.cluster.Installation;
import io.spotline.cli.cluster.TraceRun;
import io.spotline.examples.nightly.GenerateReads;
import io.spotline.examples.nightly.NightlyDigests;
import io.spotline.examples.nightly.NightlyDigests.InputId;
import io.spotline.examples.nightly.NightlyPipeline;
import io.spotline.examples.nightly.Scale;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.storage.output.OutputReader;
import io.spotline.system.jobs.MisbehavingJob;
import io.spotline.system.jobs.SleepingJob;
import io.spotline.testbed.store.FaultRule;
import io.spotline.testbed.trace.Trace;
import io.spotline.testbed.trace.TraceGenerator;
import io.spotline.testbed.trace.TraceProfile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * The nightly pipeline under the {@code crash} trace, with a misconfigured worker in the fleet and
 * a job whose task crashes its JVM. docs/internals/testing.md has the properties for a larger run.
 */
class CombinedFaultsIT extends WorkerFaultFixture {
    private static final Scale SCALE =
            Scale.parseName(System.getProperty("spotline.scale", "tiny"));
    private static final int WORKER_COUNT = Integer.getInteger("spotline.workerCount", 4);
    private static final int TIME_SCALE = Integer.getInteger("spotline.timeScale", 1500);
    private static final String WORKER_MEMORY = System.getProperty("spotline.workerMemory", "512m");
    private static final long SEED = 1;
    private static final int BURST_COUNT = 2;

    @Test
    void completesNightlyPipelineBesideBrokenWorkerAndCrashingJob() throws Exception {
        JobSubmission submission = planNightlyPipeline();
        Trace trace = TraceGenerator.generateTrace(TraceProfile.CRASH, SEED, 0);
        cluster =
                new TestCluster(
                        directory,
                        getClass().getSimpleName(),
                        WORKER_COUNT,
                        2,
                        "--memory=" + WORKER_MEMORY);
        startExtraWorker(Map.of("AWS_SECRET_ACCESS_KEY", "wrong"));
        awaitWorkerCount(WORKER_COUNT + 1);
        // On a fast machine, the job could otherwise end before the bursts.
        cluster.storeFaults.addRule(
                FaultRule.createRule("PUT", "/metrics/", FaultRule.Action.HOLD_BEFORE)
                        .withCount(Integer.MAX_VALUE));

        try (TraceRun run = new TraceRun(cluster.processes, cluster.client, trace, TIME_SCALE)) {
            String jobId = run.submitJob(submission).getJobId();
            String crashingJobId = submitFault(MisbehavingJob.Fault.SEGMENTATION_FAULT);
            waitUntil("each burst has killed a leader", () -> countLeaderKills() == BURST_COUNT);
            awaitFailureOfExtraWorker();
            releaseUpload();

            assertThat(
                            cluster.awaitState(crashingJobId, JobStates.FAILED)
                                    .getFailure()
                                    .getMessage())
                    .contains("SIGSEGV", "partition " + MisbehavingJob.BAD_NUMBER);
            JobReport report = cluster.awaitState(jobId, JobStates.COMPLETED);
            System.out.printf(
                    "wall_seconds=%.1f revocation_count=%d leader_change_count=%d%n",
                    report.getWallSeconds(),
                    report.getRevocationCount(),
                    report.getLeaderChangeCount());
            assertThat(report.getRevocationCount()).isPositive();
            assertThat(run.getFailedStepCount()).isZero();
        }

        Path outputDirectory = directory.resolve("output");
        new OutputReader(cluster.store).downloadOutput(OUTPUT_URI, outputDirectory);
        assertThat(NightlyDigests.computeDigests(outputDirectory))
                .isEqualTo(NightlyDigests.getExpectedDigests(new InputId(SCALE, SEED)));
    }

    /**
     * The pipeline's input is local and its jar comes from peers, so the leader may have given the
     * misconfigured worker no task that uses the store. Every task of a {@link SleepingJob} does.
     */
    private void awaitFailureOfExtraWorker() throws Exception {
        waitUntil(
                "the misconfigured worker has failed an attempt",
                () -> {
                    if (!hasExtraWorkerFailed()) {
                        cluster.awaitState(
                                submitSideJob(
                                        SleepingJob.class, Map.of("count", "24", "millis", "500")),
                                JobStates.COMPLETED);
                    }
                    return hasExtraWorkerFailed();
                });
    }

    private boolean hasExtraWorkerFailed() throws Exception {
        return readWorkerLog(EXTRA_WORKER).contains("FAILURE_KIND_WORKER");
    }

    private JobSubmission planNightlyPipeline() throws Exception {
        Path inputDirectory = directory.resolve("input");
        GenerateReads.writeInputs(inputDirectory, SCALE.getPairCount(), SEED, true);
        return JobSubmission.planJob(
                Installation.getExamplesJar(),
                NightlyPipeline.class.getName(),
                Map.of("input", inputDirectory.toString()),
                OUTPUT_URI,
                JobOptions.getDefaultInstance());
    }

    private long countLeaderKills() throws Exception {
        return Files.readAllLines(cluster.processes.getFaultLogFile()).stream()
                .filter(line -> line.contains(",kill_leader,"))
                .count();
    }
}
