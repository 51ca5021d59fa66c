package io.spotline.cli.client;

import com.google.common.net.UrlEscapers;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.coordinator.submission.PackedBranches;
import io.spotline.coordinator.submission.SizeLimits;
import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.AttemptPage;
import io.spotline.protocol.message.CacheList;
import io.spotline.protocol.message.ClusterStatus;
import io.spotline.protocol.message.FleetOrders;
import io.spotline.protocol.message.FleetReport;
import io.spotline.protocol.message.JobList;
import io.spotline.protocol.message.JobLog;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.PriceChanged;
import io.spotline.protocol.message.QueryExplanation;
import io.spotline.protocol.message.QueryResult;
import io.spotline.protocol.message.Release;
import io.spotline.protocol.message.RetainedJobList;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.protocol.message.TaskLogPage;
import io.spotline.protocol.message.TokenList;
import io.spotline.protocol.message.TokenRequest;
import io.spotline.protocol.security.ClientCredentials;
import io.spotline.protocol.security.Credentials;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The operations of the REST API. Refusals and timeouts are {@link CommandException}s. */
public final class ApiClient implements AutoCloseable {
    private static final Duration OPTIONAL_REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final long MIN_POLL_MILLIS = 250;
    private static final long MAX_POLL_MILLIS = 2000;

    /** The poll interval is the job's wall time divided by this. */
    private static final int POLL_INTERVAL_DIVISOR = 100;

    /** A report grows with its stages. This keeps the cost of polling independent of the plan. */
    private static final long MIN_POLL_MILLIS_PER_STAGE = 2;

    @FunctionalInterface
    public interface ReportListener {
        void handleReport(JobReport report) throws IOException, InterruptedException;
    }

    private final ClientCredentials credentials;
    private final LeaderConnection connection;

    /** A request fails when no leader has served it for {@code retryTimeout}. */
    public ApiClient(
            List<CoordinatorAddress> addresses,
            ClientCredentials credentials,
            Duration retryTimeout) {
        this.credentials = credentials;
        connection = new LeaderConnection(addresses, credentials, retryTimeout);
    }

    public ApiClient(
            List<CoordinatorAddress> addresses, Credentials bundle, Duration retryTimeout) {
        this(addresses, bundle.getClientCredentials(), retryTimeout);
    }

    public ClientCredentials getCredentials() {
        return credentials;
    }

    public static boolean isJobId(String text) {
        return text.matches("\\p{XDigit}{16}");
    }

    public void uploadJar(Path jar, String jarSha256) throws IOException, InterruptedException {
        connection.sendRequest("PUT", "/v1/jars/" + jarSha256, BodyPublishers.ofFile(jar));
    }

    /** The request's jar must have been uploaded. */
    public JobReport submitJob(SubmitRequest request) throws IOException, InterruptedException {
        String submissionId = UUID.randomUUID().toString();
        try {
            return sendSubmission(request, submissionId);
        } catch (CommandException e) {
            throw withdrawAfterFailure(submissionId, e);
        }
    }

    /** After a failure, the submission can still create a job until it is withdrawn. */
    public JobReport sendSubmission(SubmitRequest request, String submissionId)
            throws IOException, InterruptedException {
        String path = "/v1/jobs?submission_id=" + submissionId;
        try {
            return parseReply(
                            sendMessage("POST", path, PackedBranches.packBranches(request)),
                            JobReport.newBuilder())
                    .build();
        } catch (CommandException e) {
            if (e.getExitCode() == ExitCode.REFUSED) {
                checkLeaderRelease();
            }
            throw e;
        }
    }

    /** Returns the submission's job, with only its id. The submission creates none afterwards. */
    public Optional<JobReport> withdrawSubmission(String submissionId)
            throws IOException, InterruptedException {
        String path = "/v1/submissions/" + submissionId + "/withdraw";
        String reply = connection.sendRequest("POST", path, BodyPublishers.noBody());
        return parseReply(reply, JobList.newBuilder()).getJobsList().stream().findFirst();
    }

    /** Returns {@code failure}, with a longer message unless the submission has left no job. */
    public CommandException withdrawAfterFailure(String submissionId, CommandException failure)
            throws InterruptedException {
        Optional<Optional<JobReport>> reply = tryRequest(() -> withdrawSubmission(submissionId));
        if (reply.map(Optional::isEmpty).orElse(failure.isRefusal())) {
            return failure;
        }
        String outcome =
                reply.flatMap(job -> job)
                        .map(
                                job ->
                                        "has created job "
                                                + job.getJobId()
                                                + ", which can still commit")
                        .orElse("may have created a job; check `spotline jobs`");
        return new CommandException(
                failure.getExitCode(), failure.getMessage() + "; the submission " + outcome);
    }

    public QueryExplanation explainQuery(SubmitRequest request)
            throws IOException, InterruptedException {
        return parseReply(
                        sendMessage("POST", "/v1/explain", request), QueryExplanation.newBuilder())
                .build();
    }

    public QueryResult describeResult(String jobId) throws IOException, InterruptedException {
        return getMessage(formatJobPath(jobId) + "/result", QueryResult.newBuilder()).build();
    }

    /** Returns the next bytes of one of the files that {@link #describeResult} lists. */
    public byte[] readResult(String jobId, int fileIndex, long offset)
            throws IOException, InterruptedException {
        String path = formatJobPath(jobId) + "/result/" + fileIndex + "?offset=" + offset;
        return connection.requestBytes("GET", path, BodyPublishers.noBody());
    }

    public void deleteResult(String jobId) throws IOException, InterruptedException {
        connection.sendRequest("DELETE", formatJobPath(jobId) + "/result", BodyPublishers.noBody());
    }

    /** A leader of an earlier release reports only the first field that it does not know. */
    private void checkLeaderRelease() throws IOException, InterruptedException {
        Release release = getClusterStatus().getRelease();
        if (!Releases.isCompatible(release)) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    Releases.formatMismatch("the leader", release, "this client"));
        }
    }

    public JobReport getJob(String jobId) throws IOException, InterruptedException {
        return getMessage(formatJobPath(jobId), JobReport.newBuilder()).build();
    }

    public AttemptPage listAttempts(String jobId, double sinceEpochSeconds)
            throws IOException, InterruptedException {
        String query = String.format(Locale.ROOT, "?since_epoch_seconds=%.6f", sinceEpochSeconds);
        return getMessage(formatJobPath(jobId) + "/attempts" + query, AttemptPage.newBuilder())
                .build();
    }

    /** The list's order is that of submission, which the leaders' clocks need not give. */
    public String findLatestJobId() throws IOException, InterruptedException {
        List<JobReport> jobs = listJobs().getJobsList();
        if (jobs.isEmpty()) {
            throw new CommandException(ExitCode.REFUSED, "the cluster has no jobs");
        }
        return jobs.getLast().getJobId();
    }

    public JobList listJobs() throws IOException, InterruptedException {
        return getMessage("/v1/jobs", JobList.newBuilder()).build();
    }

    public JobLog getJobLog(String jobId) throws IOException, InterruptedException {
        return getMessage(formatJobPath(jobId) + "/logs", JobLog.newBuilder()).build();
    }

    /** A null index selects all stages or tasks, and an empty {@code pageToken} the first page. */
    public TaskLogPage getTaskLogPage(
            String jobId,
            @Nullable Integer stageIndex,
            @Nullable Integer taskIndex,
            String pageToken)
            throws IOException, InterruptedException {
        String query =
                "?page_token="
                        + URLEncoder.encode(pageToken, StandardCharsets.UTF_8)
                        + (stageIndex == null ? "" : "&stage=" + stageIndex)
                        + (taskIndex == null ? "" : "&task=" + taskIndex);
        return getMessage(formatJobPath(jobId) + "/task-logs" + query, TaskLogPage.newBuilder())
                .build();
    }

    public JobReport cancelJob(String jobId) throws IOException, InterruptedException {
        String path = formatJobPath(jobId) + "/cancel";
        String reply = connection.sendRequest("POST", path, BodyPublishers.noBody());
        return parseReply(reply, JobReport.newBuilder()).build();
    }

    public RetainedJobList listRetainedJobs() throws IOException, InterruptedException {
        return getMessage("/v1/retained", RetainedJobList.newBuilder()).build();
    }

    /**
     * Clears the retention time of a final report unless the leader confirms it within {@link
     * #OPTIONAL_REQUEST_TIMEOUT}. The data may have been released, and a store outage blocks the
     * reply.
     */
    public JobReport omitReleasedData(JobReport report) throws InterruptedException {
        return report.getRetainedUntilEpochSeconds() == 0 || isRetentionConfirmed(report.getJobId())
                ? report
                : report.toBuilder().clearRetainedUntilEpochSeconds().build();
    }

    private boolean isRetentionConfirmed(String jobId) throws InterruptedException {
        return tryRequest(this::listRetainedJobs).stream()
                .flatMap(list -> list.getJobsList().stream())
                .anyMatch(job -> job.getJobId().equals(jobId));
    }

    /**
     * Returns the unfinished jobs, or none unless a leader lists them within {@link
     * #OPTIONAL_REQUEST_TIMEOUT}.
     */
    public List<JobReport> findUnfinishedJobs() throws InterruptedException {
        return tryRequest(this::listJobs).stream()
                .flatMap(list -> list.getJobsList().stream())
                .filter(job -> !JobStates.isTerminal(job.getState()))
                .toList();
    }

    /** Returns empty unless a leader replies within {@link #OPTIONAL_REQUEST_TIMEOUT}. */
    public Optional<String> findStoreUri() throws InterruptedException {
        return tryRequest(this::getClusterStatus).map(ClusterStatus::getStoreUri);
    }

    private static <T> Optional<T> tryRequest(Callable<T> call) throws InterruptedException {
        FutureTask<T> request = new FutureTask<>(call);
        Thread.startVirtualThread(request);
        try {
            return Optional.of(request.get(OPTIONAL_REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS));
        } catch (ExecutionException | TimeoutException _) {
            return Optional.empty();
        } finally {
            request.cancel(true);
        }
    }

    public CacheList listCaches() throws IOException, InterruptedException {
        return getMessage("/v1/caches", CacheList.newBuilder()).build();
    }

    public void deleteCache(String name) throws IOException, InterruptedException {
        if (!name.matches(CacheEntries.NAME_REGEX)) {
            throw new CommandException(
                    ExitCode.REFUSED, "'" + name + "' is not the name of a cache");
        }
        connection.sendRequest("DELETE", "/v1/caches/" + name, BodyPublishers.noBody());
    }

    public void deleteRetainedData(String jobId) throws IOException, InterruptedException {
        connection.sendRequest(
                "DELETE", "/v1/retained/" + checkJobId(jobId), BodyPublishers.noBody());
    }

    public TokenList listTokens() throws IOException, InterruptedException {
        return getMessage("/v1/tokens", TokenList.newBuilder()).build();
    }

    public void createToken(String name, String role, String token)
            throws IOException, InterruptedException {
        sendMessage(
                "PUT",
                formatTokenPath(name),
                TokenRequest.newBuilder().setRole(role).setToken(token).build());
    }

    public void revokeToken(String name) throws IOException, InterruptedException {
        connection.sendRequest("DELETE", formatTokenPath(name), BodyPublishers.noBody());
    }

    private static String formatTokenPath(String name) {
        return "/v1/tokens/" + UrlEscapers.urlPathSegmentEscaper().escape(name);
    }

    public ClusterStatus getClusterStatus() throws IOException, InterruptedException {
        return getMessage("/v1/cluster", ClusterStatus.newBuilder()).build();
    }

    public void setPrice(int pool, double price) throws IOException, InterruptedException {
        setPrice(PriceChanged.newBuilder().setPool(Integer.toString(pool)).setPrice(price).build());
    }

    /** Sets the fields of {@code price} that are present. */
    public void setPrice(PriceChanged price) throws IOException, InterruptedException {
        sendMessage("PUT", "/v1/prices/" + price.getPool(), price);
    }

    public FleetOrders exchangeFleetReport(FleetReport report)
            throws IOException, InterruptedException {
        return parseReply(sendMessage("POST", "/v1/fleet", report), FleetOrders.newBuilder())
                .build();
    }

    public RevocationStatistics getStatistics() throws IOException, InterruptedException {
        return getMessage("/v1/statistics", RevocationStatistics.newBuilder()).build();
    }

    public void setStatistics(RevocationStatistics statistics)
            throws IOException, InterruptedException {
        sendMessage("PUT", "/v1/statistics", statistics);
    }

    /** Makes later requests outlast a store outage, for {@code timeout} if that is not null. */
    public void enableStoreWait(@Nullable Duration timeout) {
        long startNanos = System.nanoTime();
        connection.setStoreWaitCondition(
                () -> timeout == null || System.nanoTime() - startNanos < timeout.toNanos());
    }

    /**
     * Passes the job's report to {@code listener} periodically, and returns the last one. Its state
     * is terminal unless {@code timeout} expired.
     */
    public JobReport awaitJob(String jobId, @Nullable Duration timeout, ReportListener listener)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        enableStoreWait(timeout);
        JobReport report = getJob(jobId);
        while (true) {
            listener.handleReport(report);
            boolean isExpired =
                    timeout != null && System.nanoTime() - startNanos >= timeout.toNanos();
            if (isExpired || JobStates.isTerminal(report.getState())) {
                return report;
            }
            long intervalMillis = computePollMillis(report);
            if (timeout != null) {
                long remainingMillis =
                        timeout.minusNanos(System.nanoTime() - startNanos).toMillis();
                intervalMillis =
                        Math.min(intervalMillis, Math.max(MIN_POLL_MILLIS, remainingMillis));
            }
            // The leader replies early if the job ends.
            String query = "?wait_seconds=" + intervalMillis / 1e3;
            report = getMessage(formatJobPath(jobId) + query, JobReport.newBuilder()).build();
        }
    }

    private static long computePollMillis(JobReport report) {
        long intervalMillis = (long) (report.getWallSeconds() * 1000 / POLL_INTERVAL_DIVISOR);
        return Math.max(
                Math.clamp(intervalMillis, MIN_POLL_MILLIS, MAX_POLL_MILLIS),
                MIN_POLL_MILLIS_PER_STAGE * report.getStagesCount());
    }

    @Override
    public void close() {
        connection.close();
    }

    private String sendMessage(String method, String path, Message message)
            throws IOException, InterruptedException {
        String json =
                JsonFormat.printer()
                        .preservingProtoFieldNames()
                        .omittingInsignificantWhitespace()
                        .print(message);
        BodyPublisher body = BodyPublishers.ofString(json);
        // The server's refusal can be lost when it closes the connection during the upload.
        CommandException.checkLimit(
                "the request's size in bytes", body.contentLength(), SizeLimits.MAX_REQUEST_BYTES);
        return connection.sendRequest(method, path, body);
    }

    private <B extends Message.Builder> B getMessage(String path, B builder)
            throws IOException, InterruptedException {
        return parseReply(connection.sendRequest("GET", path, BodyPublishers.noBody()), builder);
    }

    private static <B extends Message.Builder> B parseReply(String json, B builder)
            throws IOException {
        JsonFormat.parser().ignoringUnknownFields().merge(json, builder);
        return builder;
    }

    private static String formatJobPath(String jobId) throws CommandException {
        return "/v1/jobs/" + checkJobId(jobId);
    }

    private static String checkJobId(String jobId) throws CommandException {
        if (!isJobId(jobId)) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "invalid job id '" + jobId + "'; expected 16 hexadecimal digits");
        }
        return jobId;
    }
}
