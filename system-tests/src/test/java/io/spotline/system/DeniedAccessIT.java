package io.spotline.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.protocol.JobStates;
import io.spotline.system.jobs.LargeGzipJob;
import io.spotline.system.jobs.ParseNumbersJob;
import io.spotline.testbed.store.FaultRule;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What the store denies a job is found at its submission. */
class DeniedAccessIT extends WorkerFaultFixture {
    private static final String INPUT_URI = "s3://spotline/input/rows.tsv";

    @Test
    void refusesJobUntilItMayReadItsInputAndWriteItsOutput() throws Exception {
        startClusterWithOneWorker();
        cluster.store.putBytes(INPUT_URI, "1\t2\n".getBytes(UTF_8));

        denyRequests("GET", "input/rows");
        assertThatThrownBy(this::submitJob)
                .hasMessageContainingAll("an input cannot be read", INPUT_URI);
        assertThatThrownBy(
                        () ->
                                cluster.submitJob(
                                        LargeGzipJob.BranchWithLookup.class,
                                        Map.of("input", INPUT_URI, "count", "1"),
                                        TestCluster.OUTPUT_URI))
                .hasMessageContainingAll("an input cannot be read", INPUT_URI);
        denyRequests("PUT", "output/");
        assertThatThrownBy(this::submitJob)
                .hasMessageContaining(TestCluster.OUTPUT_URI + " cannot be written");
        assertThat(cluster.store.listObjects(TestCluster.OUTPUT_URI)).isEmpty();

        cluster.storeFaults.clearRules();
        cluster.awaitState(submitJob(), JobStates.COMPLETED);
    }

    private void denyRequests(String method, String keyPattern) throws Exception {
        cluster.storeFaults.clearRules();
        cluster.storeFaults.addRule(
                FaultRule.createRule(method, keyPattern, FaultRule.Action.DENY)
                        .withCount(Integer.MAX_VALUE));
    }

    private String submitJob() throws Exception {
        return cluster.submitJob(
                ParseNumbersJob.class, Map.of("input", INPUT_URI), TestCluster.OUTPUT_URI);
    }
}
