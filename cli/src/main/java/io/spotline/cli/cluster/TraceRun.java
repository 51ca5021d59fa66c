package io.spotline.cli.cluster;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.client.JobSubmission;
import io.spotline.protocol.message.JobReport;
import io.spotline.testbed.chaos.ChaosDriver;
import io.spotline.testbed.chaos.ReplayConfig;
import io.spotline.testbed.trace.Trace;
import java.io.IOException;
import java.time.Instant;

/** Replays a trace against a local cluster from a job's submission until it is closed. */
public final class TraceRun implements AutoCloseable {
    private final ApiClient client;
    private final ChaosDriver driver;

    public TraceRun(LocalCluster cluster, ApiClient client, Trace trace, double timeScale)
            throws IOException {
        this.client = client;
        driver =
                new ChaosDriver(
                        trace,
                        new ReplayConfig(timeScale, 0, cluster.getWorkerSlotCount(), true),
                        new LocalChaosTarget(cluster, client),
                        cluster.getFaultLogFile());
    }

    /** The trace and the job's wall time share their origin. */
    public JobReport submitJob(JobSubmission submission) throws IOException, InterruptedException {
        driver.setInitialPrices();
        JobReport report = submission.submitJob(client);
        driver.startReplay(Instant.ofEpochMilli((long) (report.getSubmittedEpochSeconds() * 1e3)));
        return report;
    }

    public int getFailedStepCount() {
        return driver.getFailedStepCount();
    }

    @Override
    public void close() throws IOException {
        driver.close();
    }
}
