package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.execution.local.LocalRunner;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.JobStates;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.output.OutputReader;
import io.spotline.system.jobs.NamedFilesJob;
import io.spotline.testbed.store.FaultRule;
import io.spotline.testbed.store.FaultRule.Action;
import io.spotline.testbed.store.HeldRequest;
import io.spotline.testsupport.Conditions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Single files, files per key and Parquet, on clusters that lose processes while they write them.
 */
class NamedFilesIT {
    private static final String LIST_DIGESTS =
            "find . -type f ! -name _manifest.json -print0 | sort -z | xargs -0 md5sum";

    @TempDir private Path directory;

    @Test
    void writesTheSameBytesToS3DespiteLostWorkersAndLeader() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, "named-files-s3")) {
            cluster.storeFaults.addRule(
                    FaultRule.createRule("PUT", "/segments/", Action.HOLD_BEFORE));
            cluster.storeFaults.addRule(
                    FaultRule.createRule("POST", "large\\.bin$", Action.HOLD_AFTER));
            cluster.storeFaults.addRule(
                    FaultRule.createRule("PUT", "_manifest\\.json$", Action.HOLD_BEFORE));
            String jobId = cluster.submitJob(NamedFilesJob.class, Map.of(), TestCluster.OUTPUT_URI);

            // First during the upload of a segment, and then during the assembly of its file.

            for (int lossIndex = 0; lossIndex < 2; lossIndex++) {
                HeldRequest request = cluster.storeFaults.awaitHeldRequest(Conditions.TIMEOUT);
                cluster.revokeWorkers();
                cluster.storeFaults.releaseRequest(request);
                cluster.startWorkers();
            }
            HeldRequest publication = cluster.storeFaults.awaitHeldRequest(Conditions.TIMEOUT);
            assertThat(
                            cluster.store.findObject(
                                    OutputLayout.getManifestUri(TestCluster.OUTPUT_URI)))
                    .isEmpty();

            cluster.revokeLeader(List.of());
            cluster.awaitState(jobId, JobStates.COMPLETED);
            cluster.storeFaults.releaseRequest(publication);

            OutputManifest manifest =
                    new OutputReader(cluster.store)
                            .downloadOutput(TestCluster.OUTPUT_URI, directory.resolve("output"));
            checkOutput();
            waitUntil(
                    "only the committed files remain",
                    () ->
                            cluster.store.listObjects(TestCluster.OUTPUT_URI + "/_parts/").size()
                                    == manifest.files().size());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebuildsDamagedSegments(boolean isDeleted) throws Exception {
        try (TestCluster cluster = new TestCluster(directory, "named-files-damaged", 2, 1)) {
            cluster.storeFaults.addRule(
                    FaultRule.createRule("GET", "/segments/", Action.HOLD_BEFORE));
            String jobId = cluster.submitJob(NamedFilesJob.class, Map.of(), TestCluster.OUTPUT_URI);
            HeldRequest request = cluster.storeFaults.awaitHeldRequest(Conditions.TIMEOUT);
            for (ObjectInfo object : cluster.store.listObjects(TestCluster.OUTPUT_URI + "/")) {
                if (object.uri().contains("/segments/") && isDeleted) {
                    cluster.store.deleteObject(object.uri());
                } else if (object.uri().contains("/segments/")) {
                    cluster.store.putBytes(object.uri(), new byte[(int) object.length()]);
                }
            }
            cluster.storeFaults.releaseRequest(request);

            cluster.awaitState(jobId, JobStates.COMPLETED);
            new OutputReader(cluster.store)
                    .downloadOutput(TestCluster.OUTPUT_URI, directory.resolve("output"));
            checkOutput();
        }
    }

    @Test
    void writesTheSameBytesToADirectoryDespiteLostWorkers() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, "named-files-directory", 2, 1)) {
            String outputUri = StorageUris.formatFileUri(directory.resolve("output"));
            String jobId = cluster.submitJob(NamedFilesJob.class, Map.of(), outputUri);
            Path attempts =
                    StorageUris.getPath(
                            OutputLayout.getAttemptsUri(outputUri, Identifiers.parseId(jobId)));
            waitUntil(
                    "a task writes",
                    () -> Files.exists(attempts) || Files.exists(directory.resolve("output")));
            cluster.revokeWorkers();
            cluster.startWorkers();
            cluster.awaitState(jobId, JobStates.COMPLETED);

            checkOutput();
            waitUntil("the attempts are deleted", () -> !Files.exists(attempts));
        }
    }

    private void checkOutput() throws Exception {
        Path output = directory.resolve("output");
        LocalRunner.runJob(new NamedFilesJob(), Map.of(), directory.resolve("expected"));
        assertThat(Shell.runScript(output, LIST_DIGESTS))
                .isEqualTo(Shell.runScript(directory.resolve("expected"), LIST_DIGESTS));
        for (Path index : TestFiles.listFiles(output)) {
            Path file = Path.of(index.toString().replaceFirst("\\.(bai|tbi)$", ""));
            assertThat(Files.getLastModifiedTime(index))
                    .as("%s", index)
                    .isGreaterThanOrEqualTo(Files.getLastModifiedTime(file));
        }
        int readCount = NamedFilesJob.SEED_COUNT * NamedFilesJob.READS_PER_SEED;
        assertThat(
                        Shell.runScript(
                                        output,
                                        "samtools quickcheck bams/*.bam; for bam in bams/*.bam; do samtools view -c \"$bam\" chr1; done; tabix variants/variants.vcf.gz chr1 | wc -l")
                                .lines())
                .map(Integer::parseInt)
                .containsExactlyInAnyOrder(readCount / 10, readCount - readCount / 10, readCount);
    }
}
