package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
import static io.spotline.coordinator.TestGroup.parseError;
import static io.spotline.coordinator.TestGroup.parseReply;
import static io.spotline.coordinator.TestGroup.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.spotline.coordinator.submission.SizeLimits;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.message.ApiError;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.PriceChanged;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.protocol.transport.MessageCodec;
import io.spotline.scheduler.ClusterScheduler;
import io.spotline.scheduler.Scheduler;
import io.spotline.storage.StorageUris;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The REST API and the life of a job, on a group of one. */
class ApiTest {
    @TempDir Path directory;
    private TestGroup group;

    @BeforeEach
    void startGroup() throws Exception {
        group = new TestGroup(directory, 1);
        group.startAllMembers();
    }

    @AfterEach
    void stopGroup() {
        group.close();
    }

    @Test
    void requiresTokenOnAllRoutesButHealth() throws Exception {
        JsonObject paths =
                JsonParser.parseString(group.callLeader("GET", "/v1/openapi.json").body())
                        .getAsJsonObject()
                        .getAsJsonObject("paths");
        assertThat(paths.keySet()).contains("/v1/jobs", "/metrics");
        for (String template : paths.keySet()) {
            for (String method : paths.getAsJsonObject(template).keySet()) {
                if (template.startsWith("/v1/") || template.equals("/metrics")) {
                    String path = template.replaceAll("\\{\\w+}", "0123456789abcdef");
                    assertError(
                            group.sendRequest(
                                    0, method.toUpperCase(Locale.ROOT), path, new byte[0], ""),
                            "unauthorized",
                            "token");
                }
            }
        }
        for (String path : List.of("/v1/jobs", "/absent")) {
            assertError(
                    group.sendRequest(0, "GET", path, new byte[0], "wrong"),
                    "unauthorized",
                    "token");
        }
        assertThat(group.getHealth(0).getRole()).isEqualTo("leader");
    }

    @Test
    void publishesOutputAndDeletesTemporaryData() throws Exception {
        String jobId = group.submitJob("output");
        Path checkpoint =
                Files.createDirectories(directory.resolve("store/checkpoints/" + jobId + "/0"));
        Files.writeString(checkpoint.resolve("0-1"), "partition");
        assertThat(group.getJob(jobId).getState()).isEqualTo("stalled");

        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            JobReport report = group.waitForJobEnd(jobId);
            assertThat(report.getState()).isEqualTo("completed");
            assertThat(report.getLeaderChangeCount()).isZero();
            assertThat(group.callLeader("GET", "/metrics").body())
                    .contains("spotline_leader 1.0", "spotline_jobs{state=\"completed\"} 1.0");
        }

        waitUntil(
                "the temporary data is deleted",
                () ->
                        Files.notExists(checkpoint)
                                && Files.notExists(directory.resolve(".spotline-" + jobId)));
        assertThat(directory.resolve("output/rows/part-00000.txt")).hasContent("0");
        assertThat(group.submitJob("output")).isEqualTo(jobId);
        assertError(
                group.postJob(group.createRequest("output").setIdempotencyKey("other")),
                "output_exists",
                "output");
        assertError(
                group.callLeader("POST", "/v1/jobs/" + jobId + "/cancel"),
                "not_cancellable",
                "completed");
    }

    @Test
    void createsOneJobFromConcurrentRequestsWithOneKey() throws Exception {
        SubmitRequest request = group.createRequest("output").build();
        Callable<String> submission = () -> group.submitJob(request.toBuilder());
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<String>> jobIds = executor.invokeAll(Collections.nCopies(8, submission));
            for (Future<String> jobId : jobIds) {
                assertThat(group.listJobIds()).containsExactly(jobId.get());
            }
        }
        assertError(
                group.postJob(request.toBuilder().putArguments("a", "b")),
                "idempotency_conflict",
                "key of output");
    }

    @Test
    void reservesOutputUntilJobEnds() throws Exception {
        String jobId = group.submitJob("outputs/a");

        for (String path : List.of("outputs/a", "outputs/a/b", "outputs")) {
            assertError(
                    group.postJob(group.createRequest(path).setIdempotencyKey("")),
                    "output_reserved",
                    jobId);
        }
        for (int count = 0; count < 2; count++) {
            assertThat(
                            parseReply(
                                            group.callLeader(
                                                    "POST", "/v1/jobs/" + jobId + "/cancel"),
                                            JobReport.newBuilder())
                                    .getState())
                    .isEqualTo("cancelled");
        }
        String laterJobId = group.submitJob(group.createRequest("outputs/a").setIdempotencyKey(""));
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            assertThat(group.waitForJobEnd(laterJobId).getState()).isEqualTo("completed");
        }
        assertThat(directory.resolve("outputs/a/rows/part-00001.txt")).hasContent("1");
    }

    @Test
    void failsJobWhoseOutputWasWrittenByAnotherProgram() throws Exception {
        String jobId = group.submitJob("output");
        Path foreignFile =
                Files.writeString(
                        Files.createDirectory(directory.resolve("output")).resolve("notes"),
                        "mine");

        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            JobReport report = group.waitForJobEnd(jobId);
            assertThat(report.getState()).isEqualTo("failed");
            assertThat(report.getFailure().getMessage()).contains("already exists");
        }
        assertThat(foreignFile).hasContent("mine");
    }

    @Test
    void publishesAfterStoreOutageAndRestart() throws Exception {
        String jobId = group.submitJob("output");
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            waitUntil("both tasks are leased", () -> worker.tasks.size() == 2);
            group.store.isDown = true;
            worker.completeTasks(2);
            waitUntil(
                    "the commit is decided",
                    () ->
                            group.callLeader("GET", "/v1/jobs/" + jobId + "/logs")
                                    .body()
                                    .contains("commit decided"));
            waitUntil(
                    "the job stalls", () -> group.getJob(jobId).getStallReason().contains("store"));
        }
        assertError(
                group.callLeader("POST", "/v1/jobs/" + jobId + "/cancel"),
                "store_unreachable",
                "decision log");
        group.stopMember(0);
        group.startMember(0);
        // The new leader cannot know whether its state is outdated.
        for (String path : List.of("/v1/jobs", "/v1/jobs/" + jobId, "/v1/jobs/0123456789abcdef")) {
            assertError(group.callLeader("GET", path), "store_unreachable", "stalled");
        }
        assertThat(group.callLeader("GET", "/metrics").statusCode()).isEqualTo(200);
        assertThat(directory.resolve("output")).doesNotExist();

        group.store.lostReplyCount.set(2);
        group.store.isDown = false;
        waitUntil(
                "the leader has read the log",
                () -> group.callLeader("GET", "/v1/jobs").statusCode() == 200);
        assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        assertError(
                group.callLeader("POST", "/v1/jobs/" + jobId + "/cancel"),
                "not_cancellable",
                "completed");
        assertThat(directory.resolve("output/rows/part-00000.txt")).hasContent("0");
    }

    @Test
    void showsNoSubmissionOrEndThatARecoveryWouldRevoke() throws Exception {
        String jobId = group.submitJob("output");
        SubmitRequest.Builder unlogged = group.createRequest("unlogged");
        group.store.refusesConditionalWrites = true;

        assertError(group.postJob(unlogged), "store_unreachable", "decision log");
        assertError(
                group.postJob(unlogged.clone().setIdempotencyKey("other")),
                "store_unreachable",
                "decision log");
        assertError(
                group.callLeader("POST", "/v1/jobs/" + jobId + "/cancel"),
                "store_unreachable",
                "decision log");

        assertThat(group.listJobIds()).containsExactly(jobId);
        assertThat(group.getJob(jobId).getState()).isEqualTo("stalled");
        group.store.refusesConditionalWrites = false;
        waitUntil(
                "the cancellation is logged",
                () -> group.getJob(jobId).getState().equals("cancelled"));
        assertThat(group.listJobIds()).hasSize(2);
    }

    /** No leader could delete the uploads of a job that a recovery has dropped. */
    @Test
    void startsNoJobBeforeItsSubmissionIsLogged() throws Exception {
        SubmitRequest.Builder request = group.createRequest("output");
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            group.store.refusesConditionalWrites = true;

            assertError(group.postJob(request), "store_unreachable", "decision log");

            assertThat(worker.messages).allMatch(message -> message.getTasksCount() == 0);
            group.store.refusesConditionalWrites = false;
            worker.completeTasks(2);
            assertThat(group.waitForJobEnd(group.submitJob(request)).getState())
                    .isEqualTo("completed");
        }
    }

    @Test
    void refusesBadSubmissions() throws Exception {
        SubmitRequest valid = group.createRequest("output").build();
        String glob = StorageUris.formatFileUri(directory.resolve("absent/*.txt"));
        SubmitRequest.Builder missingInput = valid.toBuilder();
        missingInput
                .getGraphBuilder()
                .getStagesBuilder(0)
                .setSource(Source.newBuilder().setGlob(glob));
        SubmitRequest.Builder cyclic = valid.toBuilder();
        cyclic.getGraphBuilder().getStagesBuilder(0).addInputsBuilder();
        SubmitRequest.Builder escapingSink = valid.toBuilder();
        escapingSink.getGraphBuilder().getStagesBuilder(0).setOutputName("../other");
        SubmitRequest.Builder unknownPolicy = valid.toBuilder();
        unknownPolicy.getOptionsBuilder().setPolicy("fastest");
        byte[] notZip = "text".getBytes(UTF_8);

        assertError(group.postJob(missingInput), "missing_input", glob);
        assertError(group.postJob(cyclic), "invalid_graph", "not an earlier stage");
        assertError(group.postJob(escapingSink), "invalid_graph", "../other");
        assertError(group.postJob(valid.toBuilder().clearGraph()), "invalid_graph", "no stage");
        assertError(group.postJob(unknownPolicy), "unknown_policy", "fastest");
        assertError(group.postJob(valid.toBuilder().setClassName("a.B")), "bad_jar", "a.B");
        assertError(
                group.postJob(valid.toBuilder().setJarSha256("0".repeat(64))),
                "bad_jar",
                "not been uploaded");
        assertError(
                group.postJob(valid.toBuilder().setJarSha256("../x")),
                "invalid_request",
                "jar_sha256");
        assertError(
                group.postJob(valid.toBuilder().setOutputUri("relative")),
                "invalid_request",
                "output_uri");
        assertError(
                group.postJob(valid.toBuilder().setOutputUri(group.getStoreUri())),
                "invalid_request",
                "own data");
        assertError(
                group.postJob(valid.toBuilder().setName("n".repeat(300))),
                "limit_exceeded",
                "name");
        assertError(
                group.callLeader("POST", "/v1/jobs", notZip), "invalid_request", "SubmitRequest");
        assertError(
                group.callLeader("PUT", "/v1/jars/" + TestGroup.computeSha256(notZip), notZip),
                "bad_jar",
                "zip");
        assertError(
                group.callLeader("PUT", "/v1/jars/" + "0".repeat(64), notZip),
                "bad_jar",
                "SHA-256");
        assertError(group.callLeader("GET", "/v1/jobs/0123"), "not_found", "0123");
        assertError(group.callLeader("DELETE", "/v1/jobs"), "method_not_allowed", "GET");
        assertThat(group.listJobIds()).isEmpty();
    }

    @Test
    void startsJobsThatTogetherExceedTheMessageLimit() throws Exception {
        // Jobs of this size are evicted as soon as they are cleaned.
        group.cleanupDelays = List.of(Duration.ofHours(1));
        group.stopMember(0);
        group.startAllMembers();
        int paddingBytes = SizeLimits.MAX_REQUEST_BYTES - 4096;
        int jobCount = MessageCodec.MAX_MESSAGE_BYTES / paddingBytes + 1;
        for (int index = 0; index < jobCount; index++) {
            group.submitJob(
                    group.createRequest("output-" + index)
                            .putArguments("padding", "x".repeat(paddingBytes)));
        }

        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2 * jobCount);
            for (String jobId : group.listJobIds()) {
                assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
            }
        }
    }

    @Test
    void refusesPlansBeyondTheLimits() throws Exception {
        SubmitRequest valid = group.createRequest("output").build();
        Path input = Files.createDirectory(directory.resolve("input"));
        for (int index = 0; index < 100; index++) {
            Files.writeString(input.resolve(index + "n".repeat(240)), "line");
        }
        Source source = Source.newBuilder().setGlob(StorageUris.formatFileUri(input)).build();
        Path shortNames = Files.createDirectory(directory.resolve("short"));
        for (int index = 0; index < 100; index++) {
            Files.writeString(shortNames.resolve("" + index), "line");
        }
        Source shortSource =
                Source.newBuilder().setGlob(StorageUris.formatFileUri(shortNames)).build();

        assertError(
                group.postJob(repeatSink(valid, Source.getDefaultInstance(), 20_001)),
                "limit_exceeded",
                "the stage count is 20001");
        assertError(
                group.postJob(repeatSink(valid, shortSource, 2501)),
                "limit_exceeded",
                "the input file count is 250100");
        assertError(
                group.postJob(repeatSink(valid, source, 2400)), "limit_exceeded", "the plan size");
        assertThat(group.listJobIds()).isEmpty();
    }

    private static SubmitRequest.Builder repeatSink(
            SubmitRequest request, Source source, int stageCount) {
        SubmitRequest.Builder repeated = request.toBuilder().clearGraph();
        for (int index = 0; index < stageCount; index++) {
            repeated.getGraphBuilder()
                    .addStages(
                            request.getGraph().getStages(0).toBuilder()
                                    .setSource(source)
                                    .setOutputName("rows" + index));
        }
        return repeated;
    }

    @ParameterizedTest
    @CsvSource({"POST /v1/jobs, 16777217", "PUT /v1/jars/0, 536870913"})
    void refusesOversizedBodyBeforeItIsSent(String route, long bodyBytes) throws Exception {
        try (Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), group.addresses.getFirst().port())) {
            String head =
                    "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                            .formatted(route, group.credentials.getApiToken(), bodyBytes);
            socket.setSoTimeout(60_000);
            socket.getOutputStream().write(head.getBytes(UTF_8));
            assertThat(
                            new BufferedReader(
                                            new InputStreamReader(socket.getInputStream(), UTF_8))
                                    .readLine())
                    .contains("413");
        }
    }

    @Test
    void asksForARetryWhileItsDiskFails() throws Exception {
        SubmitRequest.Builder request = group.createRequest("output");
        group.stopMember(0);
        group.startAllMembers();
        Path temporaryDirectory = group.getDataDirectory(0).resolve("temporary-jars");
        Files.delete(temporaryDirectory);

        for (var reply :
                List.of(
                        group.postJob(request),
                        group.callLeader("PUT", "/v1/jars/" + request.getJarSha256()))) {
            assertThat(reply.statusCode()).isEqualTo(503);
            assertError(reply, "disk_failure", "temporary-jars");
        }

        Files.createDirectory(temporaryDirectory);
        assertThat(group.postJob(request).statusCode()).isEqualTo(200);
    }

    @Test
    void storesPricesAndStatistics() throws Exception {
        RevocationStatistics statistics = RevocationStatistics.newBuilder().setJobCount(7).build();
        PriceChanged price = PriceChanged.newBuilder().setPrice(0.25).build();

        assertThat(group.callLeader("PUT", "/v1/statistics", statistics).statusCode())
                .isEqualTo(200);
        assertThat(
                        parseReply(
                                        group.callLeader("GET", "/v1/statistics"),
                                        RevocationStatistics.newBuilder())
                                .getJobCount())
                .isEqualTo(7);
        assertThat(
                        parseReply(
                                        group.callLeader("PUT", "/v1/prices/a%20b", price),
                                        PriceChanged.newBuilder())
                                .getPool())
                .isEqualTo("a b");
        assertError(
                group.callLeader("PUT", "/v1/prices/a", price.toBuilder().setPrice(-1).build()),
                "invalid_request",
                "price");
        assertError(
                group.callLeader(
                        "PUT",
                        "/v1/statistics",
                        statistics.toBuilder().setJobCount(Double.NaN).build()),
                "invalid_request",
                "job_count");
    }

    @Test
    void ignoresSupersededConnectionAndLosesClosedOne() throws Exception {
        try (ScriptedWorker first = connectToLeader(group, createRegistration(1));
                ScriptedWorker second = connectToLeader(group, createRegistration(1))) {
            waitUntil("the first connection is closed", () -> first.isClosed);
            String jobId = group.submitJob("output");
            second.completeTasks(2);
            assertThat(group.waitForJobEnd(jobId).getRevocationCount()).isZero();
            assertThat(group.getClusterStatus().getWorkersCount()).isEqualTo(1);
        }
        waitUntil("the worker is lost", () -> group.getClusterStatus().getWorkersCount() == 0);
    }

    @Test
    void recreatesSchedulerAfterItsFailure() throws Exception {
        String jobId = group.submitJob("output");
        group.stopMember(0);
        AtomicInteger schedulerCount = new AtomicInteger();
        group.schedulerFactory =
                config ->
                        schedulerCount.incrementAndGet() == 1
                                ? createFailingScheduler()
                                : new ClusterScheduler(config);
        group.startMember(0);

        waitUntil("a second scheduler exists", () -> schedulerCount.get() == 2);
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        }
        assertThat(group.callLeader("GET", "/v1/jobs/" + jobId + "/logs").body())
                .contains("injected failure");
    }

    private static Scheduler createFailingScheduler() {
        return (Scheduler)
                Proxy.newProxyInstance(
                        Scheduler.class.getClassLoader(),
                        new Class<?>[] {Scheduler.class},
                        (_, _, _) -> {
                            throw new IllegalStateException("injected failure");
                        });
    }

    @Test
    void recoversOnlyMemberFromStoreAfterLossOfItsDisk() throws Exception {
        String jobId = group.submitJob("output");

        group.wipeMember(0);
        group.startMember(0);

        assertThat(group.listJobIds()).containsExactly(jobId);
    }

    @Test
    void stopsWhenStoreOrAddressesDoNotMatch() throws Exception {
        group.submitJob("output");
        CoordinatorConfig config = group.createConfig(0);
        assertThatThrownBy(() -> Coordinator.start(config))
                .hasMessageContaining("used by another coordinator");
        group.stopMember(0);
        CoordinatorAddress otherAddress = TestGroup.findFreeAddress();

        assertStops(
                CoordinatorConfig.createDefault(
                        config.address(),
                        config.groupAddresses(),
                        config.dataDirectory(),
                        config.storeUri() + "-other",
                        config.credentialsPath()),
                "does not know");
        assertStops(
                CoordinatorConfig.createDefault(
                        otherAddress,
                        List.of(otherAddress),
                        directory.resolve("empty"),
                        config.storeUri(),
                        config.credentialsPath()),
                "coordinator recover");
        group.startMember(0);
        assertThat(group.listJobIds()).hasSize(1);
    }

    private static void assertStops(CoordinatorConfig config, String expectedText)
            throws IOException {
        try (Coordinator coordinator = Coordinator.start(config)) {
            assertThatThrownBy(coordinator::awaitTermination).hasMessageContaining(expectedText);
        }
    }

    private static void assertError(
            HttpResponse<String> reply, String expectedCode, String expectedText)
            throws IOException {
        ApiError error = parseError(reply);
        assertThat(error.getCode()).as(error.getMessage()).isEqualTo(expectedCode);
        assertThat(error.getMessage()).contains(expectedText);
    }
}
