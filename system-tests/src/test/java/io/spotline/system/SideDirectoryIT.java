package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.client.JobSubmission;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.system.jobs.SideDirectoryJob;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Side directories in the object store, for a nondeterministic command. */
class SideDirectoryIT {
    private static final String BUCKET_URI = "s3://" + LocalCluster.BUCKET_NAME;

    @TempDir private Path directory;

    @Test
    void providesObjectsAndCommittedOutputsAndReusesTheResult() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, getClass().getSimpleName(), 1, 2)) {
            cluster.store.putBytes(BUCKET_URI + "/ref/index/.hidden", new byte[3]);
            cluster.store.putBytes(BUCKET_URI + "/ref/empty", new byte[0]);
            cluster.store.putBytes(BUCKET_URI + "/ref2/other", new byte[1]);

            JobReport first =
                    runJob(
                            cluster,
                            "ref",
                            "first",
                            JobOptions.newBuilder().setRetainsCompleted(true));
            JobReport resumed =
                    runJob(
                            cluster,
                            "ref",
                            "resumed",
                            JobOptions.newBuilder().setResumedJobId(first.getJobId()));
            JobReport chained = runJob(cluster, "first", "chained", JobOptions.newBuilder());

            String text = cluster.readOutput(first.getOutputUri());
            assertThat(text.lines())
                    .filteredOn(line -> !line.startsWith("random="))
                    .containsExactlyInAnyOrder("ref/index/.hidden 3", "ref/empty 0");
            assertThat(cluster.readOutput(resumed.getOutputUri())).isEqualTo(text);
            assertThat(cluster.readOutput(chained.getOutputUri()))
                    .containsPattern("ref/lines/[^/]* " + text.length());
        }
    }

    private static JobReport runJob(
            TestCluster cluster, String inputName, String outputName, JobOptions.Builder options)
            throws Exception {
        JobSubmission submission =
                JobSubmission.planJob(
                        cluster.jobsJar,
                        SideDirectoryJob.class.getName(),
                        Map.of("directory", BUCKET_URI + "/" + inputName),
                        BUCKET_URI + "/" + outputName,
                        options.build(),
                        cluster.store);
        return cluster.awaitState(
                submission.submitJob(cluster.client).getJobId(), JobStates.COMPLETED);
    }
}
