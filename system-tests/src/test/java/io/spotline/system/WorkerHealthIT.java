package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.FreePorts;
import io.spotline.protocol.message.JobReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One worker of four is faulty in a way that fails no task. */
class WorkerHealthIT extends WorkerFaultFixture {
    private static final int HEALTHY_WORKER_COUNT = 3;

    /** Starts the cluster, and returns the faulty worker's id once the status names it. */
    private String startQuarantinedWorker(Map<String, String> variables, String reason)
            throws Exception {
        cluster = new TestCluster(directory, getClass().getSimpleName(), HEALTHY_WORKER_COUNT, 2);
        awaitWorkerCount(HEALTHY_WORKER_COUNT);
        List<String> healthyIds = listWorkerIds();
        startExtraWorker(variables);
        awaitWorkerCount(HEALTHY_WORKER_COUNT + 1);
        String workerId =
                listWorkerIds().stream().filter(id -> !healthyIds.contains(id)).findFirst().get();
        waitUntil(
                "the status of the faulty worker contains '" + reason + "'",
                () ->
                        cluster.client.getClusterStatus().getWorkersList().stream()
                                .filter(worker -> worker.getWorkerId().equals(workerId))
                                .anyMatch(worker -> worker.getQuarantineReason().contains(reason)));
        return workerId;
    }

    private void assertNamed(JobReport report, String workerId, String reason) throws Exception {
        assertThat(readJobLog(report.getJobId()))
                .anyMatch(line -> line.contains(workerId) && line.contains(reason));
        assertThat(report.getBreakdown().getWorkersList())
                .anyMatch(
                        worker ->
                                worker.getWorkerId().equals(workerId)
                                        && worker.getVerdict().contains(reason));
    }

    @Test
    void namesAWorkerWithoutAJitCompiler() throws Exception {
        String reason = "it is slow";
        String workerId = startQuarantinedWorker(Map.of("SPOTLINE_JVM_OPTIONS", "-Xint"), reason);

        JobReport report = cluster.awaitCorrectOutput(cluster.submitGatedJob("adaptive"));

        assertNamed(report, workerId, reason);
    }

    @Test
    void checkpointsEveryStageBesideAWorkerWithoutTheStore() throws Exception {
        String reason = "cannot reach the object store";
        String closedEndpoint = "http://127.0.0.1:" + FreePorts.findPorts(1);
        String workerId =
                startQuarantinedWorker(Map.of("AWS_ENDPOINT_URL", closedEndpoint), reason);

        JobReport report = cluster.awaitCorrectOutput(cluster.submitGatedJob("checkpoint-all"));

        assertNamed(report, workerId, reason);
        assertThat(report.getSavedCheckpointCount()).isGreaterThanOrEqualTo(3);
        assertThat(readJobLog(report.getJobId())).noneMatch(line -> line.contains("failed"));
        assertThat(readWorkerLog(EXTRA_WORKER)).doesNotContain("TRANSFER_KIND_UPLOAD");
    }
}
