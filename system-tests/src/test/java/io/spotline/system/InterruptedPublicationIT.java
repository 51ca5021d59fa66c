package io.spotline.system;

import static io.spotline.system.TestCluster.OUTPUT_URI;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.testbed.store.FaultRule;
import io.spotline.testsupport.Conditions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader dies during the PUT of a manifest. */
class InterruptedPublicationIT extends WorkerFaultFixture {
    @Test
    void failsJobWhosePartsWereDeletedWhileThePutWasRefused() throws Exception {
        startCluster();
        cluster.storeFaults.addRule(
                FaultRule.createRule("PUT", "_manifest\\.json$", FaultRule.Action.SLOW_DOWN)
                        .withCount(Integer.MAX_VALUE));
        String jobId = cluster.submitGatedJob("lineage");
        cluster.awaitReport(
                jobId, "the job stalls", job -> job.getStallReason().contains("cannot publish"));

        cluster.store.deletePrefix(OUTPUT_URI);
        cluster.revokeLeader(List.of());
        cluster.storeFaults.clearRules();

        cluster.awaitState(jobId, JobStates.FAILED);
        assertThat(cluster.store.findObject(OutputLayout.getManifestUri(OUTPUT_URI))).isEmpty();
    }

    @Test
    void failsJobWhoseOutputWasMovedBeforeARefusedListing() throws Exception {
        startCluster();
        cluster.storeFaults.addRule(
                FaultRule.createRule("PUT", "_manifest\\.json$", FaultRule.Action.HOLD_AFTER)
                        .withCount(Integer.MAX_VALUE));
        String jobId = cluster.submitGatedJob("lineage");
        cluster.storeFaults.awaitHeldRequest(Conditions.TIMEOUT);

        cluster.store.deletePrefix(OUTPUT_URI);
        cluster.storeFaults.addRule(
                FaultRule.createRule("LIST", "/output/", FaultRule.Action.INVALID_REQUEST)
                        .withCount(Integer.MAX_VALUE));
        cluster.revokeLeader(List.of());
        cluster.awaitReport(
                jobId, "the job stalls", job -> job.getStallReason().contains("cannot publish"));
        cluster.storeFaults.clearRules();

        assertThat(cluster.awaitState(jobId, JobStates.FAILED).getFailure().getMessage())
                .contains("deleted or moved before the job had completed");
        assertThat(cluster.store.findObject(OutputLayout.getManifestUri(OUTPUT_URI))).isEmpty();
    }

    @Test
    void failsJobWhosePartsWereDeletedBeforeThePutWasApplied() throws Exception {
        startCluster();
        String jobId = deleteOutputBeforeThePut();

        cluster.storeFaults.clearRules();
        cluster.storeFaults.releaseAllRequests();

        assertThat(cluster.awaitState(jobId, JobStates.FAILED).getFailure().getMessage())
                .contains("all of its files were deleted");
    }

    private String deleteOutputBeforeThePut() throws Exception {
        // Under load, the leader can repeat the PUT.
        cluster.storeFaults.addRule(
                FaultRule.createRule("PUT", "_manifest\\.json$", FaultRule.Action.HOLD_BEFORE)
                        .withCount(Integer.MAX_VALUE));
        String jobId = cluster.submitGatedJob("lineage");
        cluster.storeFaults.awaitHeldRequest(Conditions.TIMEOUT);
        cluster.store.deletePrefix(OUTPUT_URI);
        return jobId;
    }

    @Test
    void completesNoJobWhosePartsWereDeletedBeforeThePut() throws Exception {
        startCluster();
        String jobId = deleteOutputBeforeThePut();

        cluster.revokeLeader(List.of());

        JobReport report =
                cluster.awaitReport(
                        jobId, "the job has ended", job -> JobStates.isTerminal(job.getState()));
        assertThat(cluster.store.findObject(OutputLayout.getManifestUri(OUTPUT_URI)).isPresent())
                .as("the manifest exists in state=%s", report.getState())
                .isEqualTo(report.getState().equals(JobStates.COMPLETED));
    }
}
