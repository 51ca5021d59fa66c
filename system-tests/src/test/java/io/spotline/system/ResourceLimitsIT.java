package io.spotline.system;

import static io.spotline.system.jobs.ResourceBoundJob.ACCUMULATOR_KEY_COUNT;
import static io.spotline.system.jobs.ResourceBoundJob.SEED_COUNT;
import static io.spotline.system.jobs.ResourceBoundJob.STATEFUL_TASK_COUNT;
import static io.spotline.system.jobs.ResourceBoundJob.VALUES_PER_SEED;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.client.JobSubmission;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobOptions;
import io.spotline.system.jobs.GrowingOutputJob;
import io.spotline.system.jobs.ManyLookupsJob;
import io.spotline.system.jobs.ResourceBoundJob;
import io.spotline.system.jobs.SleepingJob;
import io.spotline.testsupport.Conditions;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Neither division nor a combiner exhausts the disk or the heap of a job that fits a worker. */
class ResourceLimitsIT {
    @TempDir private Path directory;

    @Test
    void completesAlthoughItsPiecesWouldExceedTheDiskBudget() throws Exception {
        assertThat(sumCounts("expansion", "--disk-budget=16m"))
                .isEqualTo((long) SEED_COUNT * VALUES_PER_SEED);
    }

    @Test
    void completesAlthoughTwoProcessorsBeforeTheGateWouldExceedTheHeap() throws Exception {
        assertThat(sumCounts("state-before-gate", "--disk-budget=1g"))
                .isEqualTo((long) ResourceBoundJob.GATED_TASK_COUNT * SEED_COUNT);
    }

    @Test
    void completesAlthoughTwoProcessorsWouldExceedTheHeap() throws Exception {
        assertThat(sumCounts("state", "--disk-budget=1g"))
                .isEqualTo((long) STATEFUL_TASK_COUNT * SEED_COUNT);
    }

    @Test
    void flushesAccumulatorsThatWouldExceedTheHeap() throws Exception {
        assertThat(sumCounts("accumulators", "--disk-budget=2g"))
                .isEqualTo(2L * ACCUMULATOR_KEY_COUNT);
    }

    /** Three copies take 24 MB of each disk's 42 MB, and the task needs 24 more. */
    @Test
    void evictsTheCopiesThatFillTheDiskOfALargeTask() throws Exception {
        try (TestCluster cluster =
                new TestCluster(directory, "resourceLimits-copies", 3, 1, "--disk-budget=40m")) {
            cluster.holdStage(GrowingOutputJob.GATE_INDEX);
            String jobId =
                    cluster.submitJob(
                            GrowingOutputJob.class, Map.of(), TestCluster.OUTPUT_URI, "copies-3");
            // The result of a duplicated task is a copy too, but adds nothing to copied_bytes.
            Conditions.waitUntil(
                    "each worker has the first shuffle",
                    () ->
                            cluster.client.getClusterStatus().getWorkersList().stream()
                                            .filter(worker -> worker.getStoredBytes() >= 24e6)
                                            .count()
                                    == 3);
            cluster.releaseStage(GrowingOutputJob.GATE_INDEX);
            cluster.awaitState(jobId, JobStates.COMPLETED);

            assertThat(cluster.readOutput()).hasLineCount(GrowingOutputJob.ROW_COUNT);
            assertThat(cluster.client.getJobLog(jobId).getEntriesList())
                    .anyMatch(entry -> entry.getMessage().startsWith("evicting copies"))
                    .noneMatch(entry -> entry.getMessage().contains("quarantine"));
        }
    }

    @Test
    void countsLookupTablesInTheDiskBudget() throws Exception {
        try (TestCluster cluster =
                new TestCluster(
                        directory,
                        "resourceLimits-lookups",
                        1,
                        1,
                        "--disk-budget=60m",
                        "--memory-budget=32m",
                        "--compression=zstd")) {
            String jobId =
                    cluster.submitJob(ManyLookupsJob.class, Map.of(), TestCluster.OUTPUT_URI);

            cluster.awaitReport(
                    jobId,
                    "the job has ended or stalled",
                    report ->
                            JobStates.isTerminal(report.getState())
                                    || report.getStallReason().contains("diskBudgetBytes"));

            assertThat(cluster.client.getJobLog(jobId).getEntriesList())
                    .anyMatch(entry -> entry.getMessage().contains("diskBudgetBytes"));
        }
    }

    private long sumCounts(String kind, String diskOption) throws Exception {
        try (TestCluster cluster =
                new TestCluster(
                        directory, "resourceLimits-" + kind, 3, 1, "--memory=256m", diskOption)) {
            if (kind.equals("state")) {
                // After revocations, long tasks are divided to store their progress while others
                // wait.
                cluster.awaitState(
                        cluster.submitJob(
                                SleepingJob.class,
                                Map.of("count", "3", "millis", "100"),
                                TestCluster.OUTPUT_URI + "-first"),
                        JobStates.COMPLETED);
                cluster.revokeWorkers();
                cluster.startWorkers();
            }
            String jobId =
                    JobSubmission.planJob(
                                    cluster.jobsJar,
                                    ResourceBoundJob.class.getName(),
                                    Map.of("kind", kind),
                                    TestCluster.OUTPUT_URI,
                                    JobOptions.getDefaultInstance())
                            .submitJob(cluster.client)
                            .getJobId();
            cluster.awaitState(jobId, JobStates.COMPLETED);
            return cluster.readOutput().lines().mapToLong(Long::parseLong).sum();
        }
    }
}
