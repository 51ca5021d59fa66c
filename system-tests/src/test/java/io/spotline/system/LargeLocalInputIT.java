package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.cluster.LocalCluster;
import io.spotline.protocol.JobStates;
import io.spotline.system.jobs.GatedLinesJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Changes during a job to a local input that is too large for the submission to hash. */
class LargeLocalInputIT extends WorkerFaultFixture {
    private static final int LINE_COUNT = 257;

    @Test
    void survivesAHardLinkAndChmodButNotAnEdit() throws Exception {
        Path input =
                Files.write(
                        directory.resolve("input"),
                        Collections.nCopies(LINE_COUNT, "a".repeat(1 << 20)));
        startClusterWithOneWorker();

        String jobId = submitAndAwaitDigest(input, TestCluster.OUTPUT_URI);
        Files.createLink(directory.resolve("backup"), input);
        Files.setPosixFilePermissions(input, PosixFilePermissions.fromString("rw-------"));
        cluster.releaseStage(0);
        cluster.awaitState(jobId, JobStates.COMPLETED);
        assertThat(cluster.readOutput()).isEqualTo("a\n".repeat(LINE_COUNT));

        String editedJobId = submitAndAwaitDigest(input, TestCluster.OUTPUT_URI + "-edited");
        FileTime time = Files.getLastModifiedTime(input);
        Files.createLink(directory.resolve("second-backup"), input);
        Files.writeString(input, "b", StandardOpenOption.WRITE);
        Files.setLastModifiedTime(input, time);
        cluster.releaseStage(0);
        assertThat(cluster.awaitState(editedJobId, JobStates.FAILED).getFailure().getMessage())
                .contains("was modified");
    }

    private String submitAndAwaitDigest(Path input, String outputUri) throws Exception {
        cluster.holdStage(0);
        String jobId =
                cluster.submitJob(
                        GatedLinesJob.class, Map.of("input", input.toString()), outputUri);
        waitUntil(
                "the input's digest is stored",
                () ->
                        cluster.store.listObjects("s3://" + LocalCluster.BUCKET_NAME + "/").stream()
                                .anyMatch(
                                        object ->
                                                object.uri().contains(jobId + "/input-digests/")));
        return jobId;
    }
}
