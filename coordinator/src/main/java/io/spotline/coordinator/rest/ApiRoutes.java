package io.spotline.coordinator.rest;

import static io.spotline.coordinator.rest.Route.BodyType.describeJson;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.spotline.coordinator.leader.LeaderService;
import io.spotline.coordinator.leader.TaskLogQuery;
import io.spotline.coordinator.replication.NotLeaderException;
import io.spotline.coordinator.rest.Route.BodyType;
import io.spotline.coordinator.submission.ErrorCode;
import io.spotline.coordinator.submission.JarRepository;
import io.spotline.coordinator.submission.RequestRefusedException;
import io.spotline.coordinator.submission.SizeLimits;
import io.spotline.coordinator.web.WebPage;
import io.spotline.protocol.message.AttemptPage;
import io.spotline.protocol.message.CacheList;
import io.spotline.protocol.message.ClusterStatus;
import io.spotline.protocol.message.ConnectionCounts;
import io.spotline.protocol.message.CoordinatorStatus;
import io.spotline.protocol.message.ExportReport;
import io.spotline.protocol.message.ExportRequest;
import io.spotline.protocol.message.FleetOrders;
import io.spotline.protocol.message.FleetReport;
import io.spotline.protocol.message.JobList;
import io.spotline.protocol.message.JobLog;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.OutputFileList;
import io.spotline.protocol.message.PoolOffer;
import io.spotline.protocol.message.PriceChanged;
import io.spotline.protocol.message.QueryExplanation;
import io.spotline.protocol.message.QueryResult;
import io.spotline.protocol.message.RetainedJobList;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.protocol.message.TaskLogPage;
import io.spotline.protocol.message.TokenList;
import io.spotline.protocol.message.TokenReport;
import io.spotline.protocol.message.TokenRequest;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The routes of the API and their handlers. */
final class ApiRoutes {
    private static final int MAX_POOL_COUNT = 100;
    private static final JsonFormat.Printer PRINTER =
            JsonFormat.printer().preservingProtoFieldNames().alwaysPrintFieldsWithNoPresence();

    @FunctionalInterface
    private interface JsonHandler {
        Message handleRequest(ApiRequest request) throws IOException, InterruptedException;
    }

    private final CoordinatorView coordinator;
    private final JarRepository jars;
    private final List<Route> routes = new ArrayList<>();

    ApiRoutes(CoordinatorView coordinator, JarRepository jars) {
        this.coordinator = coordinator;
        this.jars = jars;
        addJobRoutes();
        addQueryRoutes();
        addRetentionRoutes();
        addTokenRoutes();
        addClusterRoutes();
    }

    List<Route> getRoutes() {
        return List.copyOf(routes);
    }

    private void addJobRoutes() {
        addJsonRoute(
                "GET /v1/jars/{jar_sha256}",
                "Succeeds if the store has the jar.",
                null,
                Empty.getDescriptor(),
                this::findJar);
        addJsonRoute(
                "PUT /v1/jars/{jar_sha256}",
                "Stores a job jar under its SHA-256.",
                new BodyType("application/java-archive", null),
                Empty.getDescriptor(),
                this::storeJar);
        addJsonRoute(
                "POST /v1/jobs?submission_id",
                "Submits a graph, a jar or SQL. A repeated idempotency_key returns the same job.",
                describeJson(SubmitRequest.getDescriptor()),
                JobReport.getDescriptor(),
                request ->
                        getLeader()
                                .submitJob(
                                        request.parseSubmission(),
                                        request.getText("submission_id"),
                                        request.getCaller()));
        addJsonRoute(
                "POST /v1/submissions/{submission_id}/withdraw",
                "Stops a submission from creating a job, and lists the id of one that it has created.",
                null,
                JobList.getDescriptor(),
                request ->
                        getLeader()
                                .withdrawSubmission(
                                        request.getPathParameter("submission_id"),
                                        request.getCaller()));
        addJsonRoute(
                "GET /v1/jobs",
                "Lists the retained jobs, oldest first.",
                null,
                JobList.getDescriptor(),
                _ -> getLeader().listJobs());
        addJsonRoute(
                "GET /v1/jobs/{job_id}?" + ApiRequest.WAIT_PARAMETER,
                "Returns a job's report, when the job ends or after wait_seconds.",
                null,
                JobReport.getDescriptor(),
                // The server has waited, without a thread of the handlers.
                request -> getLeader().getJob(request.getJobId()));
        addJsonRoute(
                "GET /v1/jobs/{job_id}/attempts?" + ApiRequest.SINCE_PARAMETER,
                "Returns a page of the job's attempts that have ended under the current leader.",
                null,
                AttemptPage.getDescriptor(),
                request ->
                        getLeader()
                                .listAttempts(
                                        request.getJobId(),
                                        request.getSeconds(ApiRequest.SINCE_PARAMETER)));
        addJsonRoute(
                "POST /v1/jobs/{job_id}/cancel",
                "Cancels a job whose commit has not been decided.",
                null,
                JobReport.getDescriptor(),
                request -> getLeader().cancelJob(getOwnedJobId(request)));
        addJsonRoute(
                "GET /v1/jobs/{job_id}/logs",
                "Returns a job's log.",
                null,
                JobLog.getDescriptor(),
                request -> getLeader().getJobLog(request.getJobId()));
        addJsonRoute(
                "GET /v1/jobs/{job_id}/task-logs?stage&task&page_token",
                "Returns a page of the lines that the job's code and its commands have printed.",
                null,
                TaskLogPage.getDescriptor(),
                request ->
                        getLeader()
                                .readTaskLogs(
                                        new TaskLogQuery(
                                                request.getJobId(),
                                                request.findIndex("stage"),
                                                request.findIndex("task"),
                                                request.getText("page_token"))));
        addJsonRoute(
                "GET /v1/jobs/{job_id}/files?output_name",
                "Lists the committed files of a completed job, in order.",
                null,
                OutputFileList.getDescriptor(),
                request ->
                        getLeader().listFiles(request.getJobId(), request.getText("output_name")));
        addJsonRoute(
                "POST /v1/jobs/{job_id}/export",
                "Copies a completed job's S3 output to plain keys. Repeat it until is_complete.",
                describeJson(ExportRequest.getDescriptor()),
                ExportReport.getDescriptor(),
                request ->
                        getLeader()
                                .exportFiles(
                                        request.getJobId(),
                                        request.getCaller(),
                                        request.parseBody(ExportRequest.newBuilder()).build()));
    }

    private void addQueryRoutes() {
        addJsonRoute(
                "POST /v1/explain",
                "Plans a submission's SQL, and runs nothing.",
                describeJson(SubmitRequest.getDescriptor()),
                QueryExplanation.getDescriptor(),
                request -> getLeader().explainQuery(request.parseSubmission()));
        addJsonRoute(
                "GET /v1/jobs/{job_id}/result",
                "Describes the result of a completed SELECT.",
                null,
                QueryResult.getDescriptor(),
                request -> getLeader().describeResult(getOwnedJobId(request)));
        routes.add(
                new Route(
                        "GET",
                        "/v1/jobs/{job_id}/result/{file_index}",
                        "offset",
                        "Returns up to 4 MiB of one of the result's files.",
                        null,
                        new BodyType("application/octet-stream", null),
                        request ->
                                getLeader()
                                        .readResult(
                                                getOwnedJobId(request),
                                                request.getPathIndex("file_index"),
                                                request.getOffset("offset"))));
        addJsonRoute(
                "DELETE /v1/jobs/{job_id}/result",
                "Deletes the result of an ended SELECT.",
                null,
                Empty.getDescriptor(),
                request -> {
                    getLeader().deleteResult(getOwnedJobId(request));
                    return Empty.getDefaultInstance();
                });
    }

    private void addRetentionRoutes() {
        addJsonRoute(
                "GET /v1/caches",
                "Lists the result caches.",
                null,
                CacheList.getDescriptor(),
                _ -> getLeader().listCaches());
        addJsonRoute(
                "DELETE /v1/caches/{name}",
                "Deletes a result cache that no unfinished job uses.",
                null,
                Empty.getDescriptor(),
                request -> {
                    getLeader().deleteCache(request.getPathParameter("name"), request.getCaller());
                    return Empty.getDefaultInstance();
                });
        addJsonRoute(
                "GET /v1/retained",
                "Lists the ended jobs that retain data and can be resumed, oldest first.",
                null,
                RetainedJobList.getDescriptor(),
                _ -> getLeader().listRetainedJobs());
        addJsonRoute(
                "DELETE /v1/retained/{job_id}",
                "Deletes the data that an ended job retains.",
                null,
                Empty.getDescriptor(),
                request -> {
                    getLeader().deleteRetainedData(getOwnedJobId(request));
                    return Empty.getDefaultInstance();
                });
    }

    private void addTokenRoutes() {
        addJsonRoute(
                "GET /v1/tokens",
                "Lists the named tokens.",
                null,
                TokenList.getDescriptor(),
                _ -> getLeader().listTokens());
        addJsonRoute(
                "PUT /v1/tokens/{name}",
                "Creates a named token.",
                describeJson(TokenRequest.getDescriptor()),
                TokenReport.getDescriptor(),
                request ->
                        getLeader()
                                .createToken(
                                        request.getPathParameter("name"),
                                        request.parseBody(TokenRequest.newBuilder()).build()));
        addJsonRoute(
                "DELETE /v1/tokens/{name}",
                "Revokes a named token.",
                null,
                Empty.getDescriptor(),
                request -> {
                    getLeader().revokeToken(request.getPathParameter("name"));
                    return Empty.getDefaultInstance();
                });
    }

    private void addClusterRoutes() {
        Descriptor statistics = RevocationStatistics.getDescriptor();
        addJsonRoute(
                "GET /v1/cluster",
                "Returns the coordinators, the workers and the state of the store.",
                null,
                ClusterStatus.getDescriptor(),
                _ -> coordinator.addReleases(getLeader().getClusterStatus()));
        addJsonRoute(
                "PUT /v1/prices/{pool}",
                "Sets a pool's price as a share of the on-demand price, and its prices in dollars.",
                describeJson(PriceChanged.getDescriptor()),
                PriceChanged.getDescriptor(),
                this::setPrice);
        addJsonRoute(
                "POST /v1/fleet",
                "Takes a driver's report of its machines, and returns its orders.",
                describeJson(FleetReport.getDescriptor()),
                FleetOrders.getDescriptor(),
                this::exchangeFleetReport);
        addJsonRoute(
                "GET /v1/statistics",
                "Returns the revocation statistics.",
                null,
                statistics,
                _ -> getLeader().getStatistics());
        addJsonRoute(
                "PUT /v1/statistics",
                "Replaces the revocation statistics.",
                describeJson(statistics),
                statistics,
                this::setStatistics);
        addJsonRoute(
                "POST /v1/store-probe",
                "Succeeds if this coordinator can write to the store.",
                null,
                Empty.getDescriptor(),
                _ -> {
                    coordinator.probeStore();
                    return Empty.getDefaultInstance();
                });
        addJsonRoute(
                "GET /v1/connections",
                "Returns the number of workers that are connected to this coordinator.",
                null,
                ConnectionCounts.getDescriptor(),
                _ -> coordinator.countConnections());
        addJsonRoute(
                "GET /health",
                "Returns this coordinator's role, with status 503 unless it is leader or follower.",
                null,
                CoordinatorStatus.getDescriptor(),
                this::getHealth);
        routes.add(
                new Route(
                        "GET",
                        "/",
                        "",
                        "Returns the web page, which holds no data and asks for the token.",
                        null,
                        new BodyType(WebPage.MEDIA_TYPE, null),
                        _ -> WebPage.formatLivePage().getBytes(UTF_8)));
        routes.add(
                new Route(
                        "GET",
                        "/metrics",
                        "",
                        "Returns Prometheus metrics.",
                        null,
                        new BodyType(PrometheusMetrics.MEDIA_TYPE, null),
                        _ -> PrometheusMetrics.encodeMetrics(coordinator)));
        routes.add(
                new Route(
                        "GET",
                        "/v1/openapi.json",
                        "",
                        "Returns this description.",
                        null,
                        new BodyType(Route.JSON_MEDIA_TYPE, null),
                        _ -> OpenApiDocument.formatDocument(routes).getBytes(UTF_8)));
    }

    /** {@code operation} is the method, a space, the path and optionally {@code ?name&name}. */
    private void addJsonRoute(
            String operation,
            String summary,
            @Nullable BodyType requestType,
            Descriptor responseSchema,
            JsonHandler handler) {
        String[] parts = (operation + "?").split("[ ?]", -1);
        routes.add(
                new Route(
                        parts[0],
                        parts[1],
                        parts[2],
                        summary,
                        requestType,
                        describeJson(responseSchema),
                        request -> encodeJson(handler.handleRequest(request))));
    }

    static byte[] encodeJson(Message message) throws InvalidProtocolBufferException {
        return (PRINTER.print(message) + "\n").getBytes(UTF_8);
    }

    private LeaderService getLeader() throws NotLeaderException {
        return coordinator.getLeaderService();
    }

    private long getOwnedJobId(ApiRequest request) throws IOException, InterruptedException {
        return getLeader().checkOwner(request.getJobId(), request.getCaller());
    }

    private Message getHealth(ApiRequest request) {
        CoordinatorStatus status = coordinator.getStatus();
        if (!List.of("leader", "follower").contains(status.getRole())) {
            request.setReplyStatus(HttpURLConnection.HTTP_UNAVAILABLE);
        }
        return status;
    }

    private Message findJar(ApiRequest request) throws IOException, InterruptedException {
        String sha256 = request.getPathParameter("jar_sha256");
        if (!jars.containsJar(getLeader().getJarGeneration(), sha256)) {
            throw ErrorCode.NOT_FOUND.createException("there is no jar " + sha256);
        }
        return Empty.getDefaultInstance();
    }

    private Message storeJar(ApiRequest request) throws IOException, InterruptedException {
        // A follower also refuses an oversized jar, so that the client does not send it twice.
        InputStream body = request.openBody(SizeLimits.MAX_JAR_BYTES);
        jars.storeJar(getLeader().getJarGeneration(), request.getPathParameter("jar_sha256"), body);
        return Empty.getDefaultInstance();
    }

    private Message setPrice(ApiRequest request) throws IOException, InterruptedException {
        String pool = request.getPathParameter("pool");
        SizeLimits.checkLimit("the length of pool", pool.length(), SizeLimits.MAX_NAME_LENGTH);
        PriceChanged price = request.parseBody(PriceChanged.newBuilder()).setPool(pool).build();
        if (!(price.getPrice() > 0 && Double.isFinite(price.getPrice()))) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "price=" + price.getPrice() + " must be a positive number");
        }
        checkNumbers(price);
        return getLeader().setPrice(price);
    }

    private Message exchangeFleetReport(ApiRequest request)
            throws IOException, InterruptedException {
        FleetReport report = request.parseBody(FleetReport.newBuilder()).build();
        SizeLimits.checkLimit("the number of pools", report.getPoolsCount(), MAX_POOL_COUNT);
        for (PoolOffer offer : report.getPoolsList()) {
            SizeLimits.checkLimit(
                    "the length of pool", offer.getPool().length(), SizeLimits.MAX_NAME_LENGTH);
            checkNumbers(offer);
        }
        return getLeader().exchangeFleetReport(report);
    }

    private Message setStatistics(ApiRequest request) throws IOException, InterruptedException {
        RevocationStatistics statistics =
                request.parseBody(RevocationStatistics.newBuilder()).build();
        checkNumbers(statistics);
        for (Message pool : statistics.getPoolsList()) {
            checkNumbers(pool);
        }
        getLeader().setStatistics(statistics);
        return statistics;
    }

    private static void checkNumbers(Message message) throws RequestRefusedException {
        for (var field : message.getAllFields().entrySet()) {
            if (field.getValue() instanceof Double value
                    && !(value >= 0 && Double.isFinite(value))) {
                throw ErrorCode.INVALID_REQUEST.createException(
                        field.getKey().getName() + "=" + value + " must be finite and at least 0");
            }
        }
    }
}
