package io.spotline.cli.sql;

import com.google.common.base.Throwables;
import io.spotline.cli.client.ApiClient;
import io.spotline.cli.client.JobSubmission;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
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

    /** A client, and the store of its cluster. */
    public record Connection(ApiClient client, String storeUri) {}

    public ClusterQuery(Connection connection, ObjectStore store) {
        client = connection.client;
        this.store = store;
        // The workers can write there, whichever machine they are on.
        resultUri = connection.storeUri.replaceFirst("/?$", "/query-results/") + UUID.randomUUID();
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        // The first request to a store is slow. Reading the result reports any failure.
        var _ = startTask(() -> store.findObject(resultUri));
    }

    public static Future<Connection> startConnecting(Callable<ApiClient> createClient) {
        return startTask(
                () -> {
                    ApiClient client = createClient.call();
                    return new Connection(client, client.getClusterStatus().getStoreUri());
                });
    }

    public static Connection awaitConnection(Future<Connection> connection)
            throws IOException, InterruptedException {
        try {
            return connection.get();
        } catch (ExecutionException exception) {
            Throwable cause = Objects.requireNonNull(exception.getCause());
            Throwables.throwIfUnchecked(cause);
            throw cause instanceof IOException failure ? failure : new IOException(cause);
        }
    }

    private static <T> Future<T> startTask(Callable<T> action) {
        FutureTask<T> task = new FutureTask<>(action);
        Thread.ofPlatform().daemon().start(task);
        return task;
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
