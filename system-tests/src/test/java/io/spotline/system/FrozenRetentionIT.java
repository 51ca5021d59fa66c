package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.cli.client.JobSubmission;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Opens the kinds of stored data that releases 0.3.0 and 0.4.0 introduced. See {@link
 * FrozenReleaseIT}.
 */
class FrozenRetentionIT {
    private static final int RUNS_STAGE_INDEX = 35;

    @Test
    @ExpectedToFail("The list does not compare the release that planned a job")
    void listsNoRetainedJobThatCannotBeResumed(@TempDir Path directory) throws Exception {
        FrozenCluster.extractFixtures("0.3.0", directory);
        try (FrozenCluster cluster = new FrozenCluster(directory)) {
            cluster.startCoordinator();

            String jobId = FrozenReleaseIT.findJob(cluster, "completed").getJobId();
            assertThat(cluster.client.listRetainedJobs().toString()).doesNotContain(jobId);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.4.0", "0.5.0"})
    void opensRetainedDataTaskLogsAndRuns(String version, @TempDir Path directory)
            throws Exception {
        FrozenCluster.extractFixtures(version, directory);
        try (FrozenCluster cluster = new FrozenCluster(directory)) {
            // A restart would discard the runs.
            cluster.editSubmissions(Set.of("stopped-runs"));
            cluster.recoverGroup();
            cluster.startCoordinator();

            String jobId = FrozenReleaseIT.findJob(cluster, "completed").getJobId();
            assertThat(cluster.client.listRetainedJobs().toString()).contains(jobId);
            assertThat(cluster.client.getTaskLogPage(jobId, RUNS_STAGE_INDEX, null, "").toString())
                    .contains("processing key 1");
            JobReport stopped =
                    cluster.client.getJob(
                            FrozenReleaseIT.findJob(cluster, "stopped-runs").getJobId());
            assertThat(stopped.getStages(RUNS_STAGE_INDEX).getCheckpointState()).isEqualTo("saved");
            assertThat(stopped.getStages(RUNS_STAGE_INDEX).getRunCount()).isGreaterThan(1);

            // No job reuses a stage of another release.
            ResumableJob job = new ResumableJob(directory);
            JobSubmission submission =
                    JobSubmission.planJob(
                            job.buildJar(),
                            ResumableJob.CLASS_NAME,
                            Map.of("directory", job.directory.toString()),
                            job.directory.resolve("output").toString(),
                            JobOptions.newBuilder()
                                    .setResumedJobId(jobId)
                                    .addRerunStages("format")
                                    .build());
            assertThatThrownBy(() -> submission.submitJob(cluster.client))
                    .hasMessageContaining("another release");
        }
    }
}
