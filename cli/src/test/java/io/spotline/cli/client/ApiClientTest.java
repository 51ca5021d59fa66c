package io.spotline.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.protocol.security.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ApiClientTest {
    private static final String JOB_ID = "00000000000000ab";
    private static final String REPORT = "{\"job_id\": \"" + JOB_ID + "\", \"newer_field\": 1}";
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

    private final List<HttpServer> servers = new ArrayList<>();
    private Credentials credentials;

    @BeforeEach
    void createCredentials(@TempDir Path directory) throws IOException {
        credentials = Credentials.createBundle(directory.resolve("credentials"));
    }

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void followsLeaderHint() throws Exception {
        CoordinatorAddress leader = startServer(exchange -> sendReply(exchange, 200, REPORT));
        String hint = "{\"code\": \"not_leader\", \"leader_api_address\": \"" + leader + "\"}";
        CoordinatorAddress follower = startServer(exchange -> sendReply(exchange, 503, hint));

        try (ApiClient client = new ApiClient(List.of(follower), credentials, RETRY_TIMEOUT)) {
            assertThat(client.getJob(JOB_ID).getJobId()).isEqualTo(JOB_ID);
        }
    }

    @Test
    void omitsRetentionThatAStoreOutageLeavesUnconfirmed() throws Exception {
        CoordinatorAddress leader =
                startServer(
                        exchange -> sendReply(exchange, 503, "{\"code\": \"store_unreachable\"}"));
        JobReport report = JobReport.newBuilder().setJobId(JOB_ID).build();

        try (ApiClient client = new ApiClient(List.of(leader), credentials, RETRY_TIMEOUT)) {
            assertThat(
                            client.omitReleasedData(
                                    report.toBuilder().setRetainedUntilEpochSeconds(1).build()))
                    .isEqualTo(report);
        }
    }

    @Test
    void repeatsSubmissionWithSameKeyAfterLostReply() throws Exception {
        List<String> bodies = new CopyOnWriteArrayList<>();
        CoordinatorAddress leader =
                startServer(
                        exchange -> {
                            if (exchange.getRequestMethod().equals("POST")) {
                                bodies.add(
                                        new String(
                                                exchange.getRequestBody().readAllBytes(), UTF_8));
                            }
                            if (bodies.size() > 1) {
                                sendReply(exchange, 200, REPORT);
                            }
                            exchange.close();
                        });

        try (ApiClient client = new ApiClient(List.of(leader), credentials, RETRY_TIMEOUT)) {
            client.submitJob(SubmitRequest.newBuilder().setIdempotencyKey("key-1").build());
        }

        assertThat(bodies).hasSize(2).allMatch(body -> body.contains("key-1"));
    }

    @Test
    void namesBothReleasesWhenAnEarlierLeaderRefusesTheSubmission() throws Exception {
        CoordinatorAddress leader =
                startServer(
                        exchange -> {
                            if (exchange.getRequestMethod().equals("POST")) {
                                sendReply(exchange, 400, "{\"message\": \"Cannot find field\"}");
                            } else {
                                sendReply(exchange, 200, "{\"leader_id\": \"c0\"}");
                            }
                        });

        try (ApiClient client = new ApiClient(List.of(leader), credentials, RETRY_TIMEOUT)) {
            assertThatThrownBy(() -> client.submitJob(SubmitRequest.getDefaultInstance()))
                    .hasMessageContainingAll(
                            "the leader has release 0.1.0",
                            "this client has release " + Releases.CURRENT.getName());
        }
    }

    @Test
    void skipsCoordinatorThatAcceptsButNeverReplies() throws Exception {
        CoordinatorAddress leader = startServer(exchange -> sendReply(exchange, 200, REPORT));
        try (ServerSocket paused = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
                ApiClient client =
                        new ApiClient(
                                List.of(createAddress(paused.getLocalPort()), leader),
                                credentials,
                                RETRY_TIMEOUT)) {
            assertThat(client.getJob(JOB_ID).getJobId()).isEqualTo(JOB_ID);
        }
    }

    @Test
    void waitsForSlowLeaderThatAnswersProbes() throws Exception {
        AtomicReference<HttpExchange> pendingExchange = new AtomicReference<>();
        List<String> paths = new CopyOnWriteArrayList<>();
        CoordinatorAddress leader =
                startServer(
                        exchange -> {
                            paths.add(exchange.getRequestURI().getPath());
                            if (!pendingExchange.compareAndSet(null, exchange)) {
                                sendReply(exchange, 200, "{}");
                            }
                            if (paths.size() == 3) {
                                sendReply(pendingExchange.get(), 200, REPORT);
                            }
                        });

        try (ApiClient client = new ApiClient(List.of(leader), credentials, Duration.ZERO)) {
            assertThat(client.getJob(JOB_ID).getJobId()).isEqualTo(JOB_ID);
        }
        assertThat(paths).containsOnlyOnce("/v1/jobs/" + JOB_ID);
    }

    @Test
    void selectsTheLatestJobByOrderInsteadOfTime() throws Exception {
        String list = "{'jobs': [{'job_id': 'a', 'submitted_epoch_seconds': 9}, {'job_id': 'b'}]}";
        CoordinatorAddress leader =
                startServer(exchange -> sendReply(exchange, 200, list.replace('\'', '"')));

        try (ApiClient client = new ApiClient(List.of(leader), credentials, RETRY_TIMEOUT)) {
            assertThat(client.findLatestJobId()).isEqualTo("b");
        }
    }

    @Test
    void awaitsJobWithATimeoutFromTheMiddleOfAStoreOutage() throws Exception {
        AtomicInteger requestCount = new AtomicInteger();
        CoordinatorAddress leader =
                startServer(
                        exchange -> {
                            if (requestCount.getAndIncrement() > 30) {
                                sendReply(exchange, 200, "{\"state\": \"completed\"}");
                            } else {
                                sendReply(exchange, 503, "{\"code\": \"store_unreachable\"}");
                            }
                        });

        try (ApiClient client =
                new ApiClient(List.of(leader), credentials, Duration.ofSeconds(1))) {
            assertThat(client.awaitJob(JOB_ID, Duration.ofHours(4), _ -> {}).getState())
                    .isEqualTo("completed");
        }
    }

    @Test
    void awaitsJobBeyondTheRetryTimeoutWhileTheLeaderWaitsForTheStore() throws Exception {
        AtomicInteger requestCount = new AtomicInteger();
        CoordinatorAddress leader =
                startServer(
                        exchange -> {
                            int requestIndex = requestCount.getAndIncrement();
                            if (requestIndex == 0 || requestIndex > 30) {
                                sendReply(
                                        exchange,
                                        200,
                                        requestIndex == 0 ? REPORT : "{\"state\": \"completed\"}");
                            } else {
                                sendReply(exchange, 503, "{\"code\": \"store_unreachable\"}");
                            }
                        });

        try (ApiClient client =
                new ApiClient(List.of(leader), credentials, Duration.ofSeconds(1))) {
            assertThat(client.awaitJob(JOB_ID, null, _ -> {}).getState()).isEqualTo("completed");
        }
    }

    @Test
    void reportsUnavailableGroupWithEachCause() throws Exception {
        String error = "{\"code\": \"not_leader\", \"message\": \"no quorum\"}";
        CoordinatorAddress follower = startServer(exchange -> sendReply(exchange, 503, error));

        try (ApiClient client = new ApiClient(List.of(follower), credentials, Duration.ZERO)) {
            assertThatExceptionOfType(CommandException.class)
                    .isThrownBy(client::listJobs)
                    .withMessageContainingAll(follower.toString(), "no quorum")
                    .matches(e -> e.getExitCode() == ExitCode.UNAVAILABLE);
        }
    }

    private CoordinatorAddress startServer(HttpHandler handler) throws IOException {
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        HttpServer server = HttpServer.create(address, 0, "/", handler);
        servers.add(server);
        server.start();
        return createAddress(server.getAddress().getPort());
    }

    private static CoordinatorAddress createAddress(int port) {
        return new CoordinatorAddress("127.0.0.1", port);
    }

    private static void sendReply(HttpExchange exchange, int statusCode, String body)
            throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(statusCode, body.length());
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
