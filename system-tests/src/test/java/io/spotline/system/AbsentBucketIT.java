package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.cluster.LocalCluster;
import io.spotline.protocol.JobStates;
import io.spotline.system.jobs.GatedJob;
import io.spotline.testbed.store.FaultRule;
import io.spotline.testsupport.Conditions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The bucket of an output that may be published is absent for some time. */
class AbsentBucketIT extends WorkerFaultFixture {
    private static final String OUTPUT_URI = "s3://results/output";

    private Path bucketDirectory;

    @BeforeEach
    void createBucket() throws Exception {
        startClusterWithOneWorker();
        bucketDirectory =
                Files.createDirectory(
                        cluster.processes
                                .getDiskDirectory(LocalCluster.STORE_NAME)
                                .resolve("results"));
    }

    @Test
    void completesAPublishedJobOnceItsBucketReturns() throws Exception {
        cluster.storeFaults.addRule(
                FaultRule.createRule("PUT", "_manifest\\.json$", FaultRule.Action.HOLD_AFTER));
        String jobId = cluster.submitJob(GatedJob.class, Map.of("random", "false"), OUTPUT_URI);
        cluster.storeFaults.awaitHeldRequest(Conditions.TIMEOUT);

        Path movedBucket = Files.move(bucketDirectory, directory.resolve("moved-bucket"));
        cluster.revokeLeader(List.of());

        awaitBucketStall(jobId);
        Files.move(movedBucket, bucketDirectory);
        cluster.awaitState(jobId, JobStates.COMPLETED);
        assertThat(cluster.readOutput(OUTPUT_URI)).isEqualTo(GatedJob.computeExpectedOutput());
    }

    @Test
    void cancelsARecoveredJobOnlyOnceItsBucketReturns() throws Exception {
        cluster.holdStage(0);
        String jobId = cluster.submitJob(GatedJob.class, Map.of("random", "false"), OUTPUT_URI);
        List<String> names =
                IntStream.range(0, 3).mapToObj(LocalCluster::getCoordinatorName).toList();
        cluster.processes.revokeProcesses(names);
        Path movedBucket = Files.move(bucketDirectory, directory.resolve("moved-bucket"));
        cluster.processes.recoverGroup();
        for (int index = 0; index < names.size(); index++) {
            cluster.processes.startCoordinator(index);
        }

        Thread cancellation =
                Thread.startVirtualThread(new FutureTask<>(() -> cluster.client.cancelJob(jobId)));
        try {
            awaitBucketStall(jobId);
            Files.move(movedBucket, bucketDirectory);
            cluster.awaitState(jobId, JobStates.CANCELLED);
        } finally {
            cancellation.interrupt();
        }
    }

    private void awaitBucketStall(String jobId) throws Exception {
        cluster.awaitReport(
                jobId,
                "the job waits for its bucket",
                job -> job.getStallReason().contains("s3://results does not exist"));
    }
}
