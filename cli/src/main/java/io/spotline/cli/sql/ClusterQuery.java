package io.spotline.cli.sql;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.client.JobSubmission;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A SELECT on a running cluster. Only this process can read its rows, so closing it, or a signal,
 * cancels the job and deletes them.
 */
public final class ClusterQuery implements AutoCloseable {
    private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(15);

    private final ApiClient client;
    private final ObjectStore store;
    private final String resultUri;
    private @Nullable JobReport report;
    private boolean isClosed;

    public ClusterQuery(ApiClient client, ObjectStore store)
            throws IOException, InterruptedException {
        this.client = client;
        this.store = store;
        // The workers can write there, whichever machine they are on.
        resultUri =
                client.getClusterStatus().getStoreUri().replaceFirst("/?$", "/query-results/")
                        + UUID.randomUUID();
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    public String getResultUri() {
        return resultUri;
    }

    public synchronized JobReport submitJob(JobSubmission submission)
            throws IOException, InterruptedException {
        if (isClosed) {
            throw new InterruptedException("the process is shutting down");
        }
        report = submission.submitJob(client);
        return report;
    }

    /** Saves {@link #close} the cancellation of a job that has ended. */
    public synchronized void recordReport(JobReport latestReport) {
        report = latestReport;
    }

    /** Returns after {@link #CANCELLATION_TIMEOUT} even if the cluster does not reply. */
    @Override
    public void close() {
        try {
            if (!Thread.ofPlatform().daemon().start(this::discardJob).join(CANCELLATION_TIMEOUT)) {
                printWarning("no reply within " + CANCELLATION_TIMEOUT.toSeconds() + " s");
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized void discardJob() {
        JobReport lastReport = isClosed ? null : report;
        isClosed = true;
        if (lastReport == null) {
            return;
        }
        try {
            if (!JobStates.isTerminal(lastReport.getState())) {
                client.cancelJob(lastReport.getJobId());
                client.awaitJob(lastReport.getJobId(), null, _ -> {});
                System.err.println("spotline: cancelled job " + lastReport.getJobId());
            }
            store.deletePrefix(resultUri);
        } catch (IOException | InterruptedException exception) {
            printWarning(String.valueOf(exception.getMessage()));
        }
    }

    private void printWarning(String cause) {
        System.err.println(
                "spotline: the query may still run, or leave its rows in "
                        + resultUri
                        + ": "
                        + cause);
    }
}
