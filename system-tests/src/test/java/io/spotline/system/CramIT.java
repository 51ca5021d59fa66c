package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.execution.local.LocalRunner;
import io.spotline.protocol.JobStates;
import io.spotline.storage.output.OutputReader;
import io.spotline.system.jobs.CramJob;
import io.spotline.testbed.store.FaultRule;
import io.spotline.testbed.store.HeldRequest;
import io.spotline.testsupport.Conditions;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A reference and an index on S3 are pinned inputs. */
class CramIT extends WorkerFaultFixture {
    private static final String INPUT_URI = "s3://spotline/input";

    private String jobId;
    private HeldRequest referenceRequest;

    @BeforeEach
    void holdJobAtItsReference() throws Exception {
        startClusterWithOneWorker();
        AlignedReads.writeFiles(directory, 2, 8000);
        Shell.runScript(
                directory,
                AlignedReads.SCRIPT_PREFIX
                        + "samtools view -T ref.fa --write-index -o reads.cram sorted.bam");
        for (String name : List.of("ref.fa", "ref.fa.fai", "reads.cram", "reads.cram.crai")) {
            cluster.store.putFile(INPUT_URI + "/" + name, directory.resolve(name));
        }
        cluster.storeFaults.addRule(
                FaultRule.createRule("GET", "ref\\.fa$", FaultRule.Action.HOLD_BEFORE).withSkip(2));
        jobId =
                cluster.submitJob(
                        CramJob.class, Map.of("input", INPUT_URI), TestCluster.OUTPUT_URI);
        referenceRequest = cluster.storeFaults.awaitHeldRequest(Conditions.TIMEOUT);
    }

    @Test
    void writesTheBytesOfALocalRunDespiteALostWorker() throws Exception {
        cluster.revokeWorkers();
        cluster.storeFaults.releaseRequest(referenceRequest);
        cluster.startWorkers();

        cluster.awaitState(jobId, JobStates.COMPLETED);
        new OutputReader(cluster.store)
                .downloadOutput(TestCluster.OUTPUT_URI, directory.resolve("output"));
        LocalRunner.runJob(
                new CramJob(),
                Map.of("input", directory.toString()),
                directory.resolve("expected"));
        for (String path : List.of("copy/copy.cram", "copy/copy.cram.crai", "region/region.txt")) {
            assertThat(directory.resolve("output/" + path))
                    .isNotEmptyFile()
                    .hasSameBinaryContentAs(directory.resolve("expected/" + path));
        }
    }

    @Test
    void failsIfTheReferenceChanges() throws Exception {
        cluster.store.putBytes(
                INPUT_URI + "/ref.fa", new byte[(int) Files.size(directory.resolve("ref.fa"))]);
        cluster.storeFaults.releaseRequest(referenceRequest);

        assertThat(cluster.awaitState(jobId, JobStates.FAILED).getFailure().getMessage())
                .contains(INPUT_URI + "/ref.fa was modified");
    }
}
