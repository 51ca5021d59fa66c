package io.spotline.system;

import static io.spotline.system.jobs.ResourceBoundJob.ACCUMULATOR_KEY_COUNT;
import static io.spotline.system.jobs.ResourceBoundJob.SEED_COUNT;
import static io.spotline.system.jobs.ResourceBoundJob.STATEFUL_TASK_COUNT;
import static io.spotline.system.jobs.ResourceBoundJob.VALUES_PER_SEED;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.client.JobSubmission;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobOptions;
import io.spotline.system.jobs.ResourceBoundJob;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither division nor a combiner exhausts the disk or the heap of a job that fits a worker. */
class ResourceLimitsIT {
    @TempDir private Path directory;

    @Test
    void completesAlthoughItsPiecesWouldExceedTheDiskBudget() throws Exception {
        assertThat(sumCounts("expansion", "--disk-budget=16m"))
                .isEqualTo((long) SEED_COUNT * VALUES_PER_SEED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"state-before-gate", "state-behind-cut"})
    void completesAlthoughTwoProcessorsWouldExceedTheHeap(String kind) throws Exception {
        assertThat(sumCounts(kind, "--disk-budget=1g"))
                .isEqualTo((long) STATEFUL_TASK_COUNT * SEED_COUNT);
    }

    @Test
    void flushesAccumulatorsThatWouldExceedTheHeap() throws Exception {
        assertThat(sumCounts("accumulators", "--disk-budget=2g"))
                .isEqualTo(2L * ACCUMULATOR_KEY_COUNT);
    }

    private long sumCounts(String kind, String diskOption) throws Exception {
        try (TestCluster cluster =
                new TestCluster(
                        directory, "resourceLimits-" + kind, 3, 1, "--memory=256m", diskOption)) {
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
