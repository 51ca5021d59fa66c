package io.spotline.cli.sql;

import com.google.common.io.ByteSource;
import io.spotline.cli.client.ApiClient;
import io.spotline.cli.client.PlanningPendingException;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.QueryResult;
import io.spotline.protocol.message.SubmitRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A script that a running cluster plans. Nobody else awaits the rows of a SELECT, so closing it, or
 * a signal, cancels its job and deletes them.
 */
public final class ClusterQuery implements AutoCloseable {
    private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    @FunctionalInterface
    private interface PlanningCall<T> {
        T sendRequest() throws IOException, InterruptedException;
    }

    private final ApiClient client;
    private final SubmitRequest request;
    private final @Nullable Duration timeout;
    private final long startNanos = System.nanoTime();
    private final String submissionId = UUID.randomUUID().toString();
    private boolean isSubmissionPending;
    private @Nullable JobReport report;
    private volatile boolean isClosed;

    /** {@code timeout} limits the wait for the planning. */
    public ClusterQuery(ApiClient client, SubmitRequest request, @Nullable Duration timeout) {
        this.client = client;
        this.request = request;
        this.timeout = timeout;
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    public String explainPlans() throws IOException, InterruptedException {
        return awaitPlanning(() -> client.explainQuery(request)).getPlan();
    }

    public JobReport submitJob() throws IOException, InterruptedException {
        setSubmissionPending(true);
        try {
            JobReport firstReport =
                    awaitPlanning(() -> client.sendSubmission(request, submissionId));
            recordReport(firstReport);
            return firstReport;
        } catch (CommandException exception) {
            CommandException failure = client.withdrawAfterFailure(submissionId, exception);
            setSubmissionPending(!failure.isRefusal());
            throw failure;
        }
    }

    private synchronized void setSubmissionPending(boolean isPending) throws InterruptedException {
        if (isClosed) {
            throw new InterruptedException("the process is shutting down");
        }
        isSubmissionPending = isPending;
    }

    private <T> T awaitPlanning(PlanningCall<T> call) throws IOException, InterruptedException {
        for (String lastReason = ""; ; Thread.sleep(RETRY_DELAY)) {
            try {
                return call.sendRequest();
            } catch (PlanningPendingException exception) {
                String reason = String.valueOf(exception.getMessage());
                if (timeout != null && System.nanoTime() - startNanos > timeout.toNanos()) {
                    throw new CommandException(ExitCode.TIMEOUT, "--timeout expired; " + reason);
                } else if (!reason.equals(lastReason)) {
                    System.err.println("waiting: " + reason);
                }
                lastReason = reason;
            }
        }
    }

    /** Saves {@link #close} the cancellation of a job that has ended. */
    public synchronized void recordReport(JobReport latestReport) {
        report = latestReport;
    }

    public void printResult(String jobId, ResultFormat format)
            throws IOException, InterruptedException {
        QueryResult result = client.describeResult(jobId);
        List<ByteSource> files =
                IntStream.range(0, result.getFileLengthsCount())
                        .<ByteSource>mapToObj(
                                index ->
                                        new ResultFile(
                                                client, jobId, index, result.getFileLengths(index)))
                        .toList();
        RowPrinter.printRows(result.getColumnsList(), ByteSource.concat(files), format, System.out);
    }

    /** Returns after {@link #CANCELLATION_TIMEOUT} even if the cluster does not reply. */
    @Override
    public void close() {
        isClosed = true;
        try {
            if (request.getOutputUri().isEmpty()
                    && !Thread.ofPlatform()
                            .daemon()
                            .start(this::discardJob)
                            .join(CANCELLATION_TIMEOUT)) {
                printWarning("no reply within " + CANCELLATION_TIMEOUT.toSeconds() + " s");
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized void discardJob() {
        JobReport lastReport = report;
        report = null;
        boolean needsWithdrawal = isSubmissionPending && lastReport == null;
        isSubmissionPending = false;
        try {
            if (needsWithdrawal) {
                lastReport = client.withdrawSubmission(submissionId).orElse(null);
            }
            if (lastReport == null) {
                return;
            }
            if (!JobStates.isTerminal(lastReport.getState())) {
                client.cancelJob(lastReport.getJobId());
                System.err.println("spotline: cancelled job " + lastReport.getJobId());
            }
            client.deleteResult(lastReport.getJobId());
        } catch (IOException | InterruptedException exception) {
            printWarning(String.valueOf(exception.getMessage()));
        }
    }

    private static void printWarning(String cause) {
        System.err.println(
                "spotline: the query may still run, or keep its rows for a day: " + cause);
    }
}
