package io.spotline.coordinator;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.spotline.coordinator.replication.RaftAdmin;
import io.spotline.coordinator.tenure.LeaderContext;
import io.spotline.coordinator.tenure.WebhookConfig;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.FreePorts;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.ApiError;
import io.spotline.protocol.message.ClusterStatus;
import io.spotline.protocol.message.CoordinatorStatus;
import io.spotline.protocol.message.JobList;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.protocol.security.Credentials;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.SchedulerConfig;
import io.spotline.scheduler.cluster.ClusterScheduler;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.output.MountTable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.ratis.util.FileUtils;

/** Coordinators in this process, on loopback ports and a directory store, with a REST client. */
public final class TestGroup implements AutoCloseable {
    static final String CLASS_NAME = "example.Job";
    static final int SNAPSHOT_INTERVAL = 32;

    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    final Path directory;
    Credentials credentials;
    final List<CoordinatorAddress> addresses = new ArrayList<>();
    final UnreliableStore store = new UnreliableStore();
    volatile Function<SchedulerConfig, Scheduler> schedulerFactory = ClusterScheduler::new;
    volatile List<Duration> cleanupDelays = List.of(Duration.ZERO, Duration.ofMillis(500));
    volatile Duration collectionInterval = LeaderContext.DEFAULT_COLLECTION_INTERVAL;
    final Map<Integer, Duration> clockOffsetsByIndex = new ConcurrentHashMap<>();
    String storeName = "store";
    Optional<WebhookConfig> webhook = Optional.empty();
    MountTable mounts = MountTable.SYSTEM;
    int snapshotInterval = SNAPSHOT_INTERVAL;

    private final Coordinator[] members;
    private final HttpClient client = HttpClient.newHttpClient();

    TestGroup(Path directory, int memberCount) throws IOException {
        this.directory = directory;
        credentials = Credentials.createBundle(directory.resolve("credentials"));
        members = new Coordinator[memberCount];
        while (addresses.size() < memberCount) {
            addresses.add(findFreeAddress());
        }
    }

    public static CoordinatorAddress findFreeAddress() throws IOException {
        return new CoordinatorAddress(
                "127.0.0.1", FreePorts.findPorts(CoordinatorAddress.PORT_COUNT));
    }

    String getStoreUri() {
        return StorageUris.formatFileUri(directory.resolve(storeName));
    }

    Path getDataDirectory(int index) {
        return directory.resolve("member-" + index);
    }

    CoordinatorConfig createConfig(int index) {
        return CoordinatorConfig.createDefault(
                addresses.get(index),
                addresses,
                getDataDirectory(index),
                getStoreUri(),
                credentials.getDirectory());
    }

    void startMember(int index) throws IOException {
        startMember(
                index,
                CoordinatorConfig.DEFAULT_WORKER_TIMEOUT,
                CoordinatorConfig.DEFAULT_ELECTION_TIMEOUT);
    }

    void startMember(int index, Duration workerTimeout, Duration electionTimeout)
            throws IOException {
        CoordinatorConfig config = createConfig(index);
        startMember(
                index,
                new CoordinatorConfig(
                        config.address(),
                        config.groupAddresses(),
                        config.dataDirectory(),
                        config.storeUri(),
                        config.credentialsPath(),
                        config.minWorkerCount(),
                        workerTimeout,
                        electionTimeout,
                        config.autoscaling(),
                        webhook));
    }

    void startMember(int index, CoordinatorConfig memberConfig) throws IOException {
        members[index] =
                Coordinator.start(
                        memberConfig,
                        new CoordinatorEnvironment(
                                store.createClient(index),
                                config -> schedulerFactory.apply(config),
                                snapshotInterval,
                                cleanupDelays,
                                collectionInterval,
                                () ->
                                        Instant.now()
                                                .plus(
                                                        clockOffsetsByIndex.getOrDefault(
                                                                index, Duration.ZERO)),
                                mounts));
    }

    void startAllMembers() throws Exception {
        for (int index = 0; index < members.length; index++) {
            if (members[index] == null) {
                startMember(index);
            }
        }
        waitUntilAllMembersVote();
    }

    void waitUntilAllMembersVote() throws Exception {
        waitUntil(
                "all members vote",
                () ->
                        getClusterStatus().getCoordinatorsList().stream()
                                .allMatch(
                                        status ->
                                                List.of("leader", "follower")
                                                        .contains(status.getRole())));
    }

    Coordinator getMember(int index) {
        return members[index];
    }

    RaftAdmin createRaftAdmin(int index) throws Exception {
        return new RaftAdmin(
                addresses.get(index), getHealth(index).getCoordinatorId(), credentials);
    }

    void stopMember(int index) {
        if (members[index] != null) {
            members[index].close();
            members[index] = null;
        }
    }

    void wipeMember(int index) throws IOException {
        stopMember(index);
        FileUtils.deleteFully(getDataDirectory(index));
    }

    int findLeaderIndex() throws Exception {
        return getClusterStatus().getCoordinatorsList().stream()
                .filter(status -> status.getRole().equals("leader"))
                .map(
                        status ->
                                addresses.indexOf(
                                        CoordinatorAddress.parseAddress(status.getApiAddress())))
                .findAny()
                .orElseThrow();
    }

    /** Returns whether member {@code index} redirects requests to member {@code leaderIndex}. */
    boolean knowsLeader(int index, int leaderIndex) throws Exception {
        return sendRequest(index, "GET", "/v1/jobs", new byte[0], credentials.getApiToken())
                .body()
                .contains(addresses.get(leaderIndex).toString());
    }

    Path findFile(int index, String name) throws IOException {
        try (Stream<Path> paths = Files.walk(getDataDirectory(index))) {
            return paths.filter(path -> path.endsWith(name)).findAny().orElseThrow();
        }
    }

    CoordinatorStatus getHealth(int index) throws Exception {
        HttpResponse<String> reply = sendRequest(index, "GET", "/health", new byte[0], "");
        CoordinatorStatus.Builder status = CoordinatorStatus.newBuilder();
        JsonFormat.parser().merge(reply.body(), status);
        boolean isReady = List.of("leader", "follower").contains(status.getRole());
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(isReady ? 200 : 503);
        return status.build();
    }

    HttpResponse<String> sendForwardedRequest(int index, String path) throws Exception {
        return sendForwardedRequest(index, path, credentials.getApiToken());
    }

    HttpResponse<String> sendForwardedRequest(int index, String path, String token)
            throws Exception {
        HttpRequest request =
                HttpRequest.newBuilder(URI.create(addresses.get(index).getApiUrl() + path))
                        .header("Authorization", "Bearer " + token)
                        .header("Spotline-Forward", "true")
                        .build();
        return client.send(request, HttpResponse.BodyHandlers.ofString());
    }

    HttpResponse<String> sendRequest(
            int index, String method, String path, byte[] body, String token)
            throws IOException, InterruptedException {
        HttpRequest request =
                HttpRequest.newBuilder(URI.create(addresses.get(index).getApiUrl() + path))
                        .header("Authorization", "Bearer " + token)
                        .method(method, BodyPublishers.ofByteArray(body))
                        .timeout(TIMEOUT)
                        .build();
        return client.send(request, HttpResponse.BodyHandlers.ofString());
    }

    /** Repeats the request at every member until one that leads replies. */
    HttpResponse<String> callLeader(String method, String path, byte[] body) throws Exception {
        AtomicReference<HttpResponse<String>> reply = new AtomicReference<>();
        waitUntil(
                "a leader replies to " + path,
                () -> {
                    for (int index = 0; index < members.length; index++) {
                        if (members[index] != null) {
                            reply.set(
                                    sendRequest(
                                            index, method, path, body, credentials.getApiToken()));
                            if (!reply.get().body().contains("\"not_leader\"")) {
                                return true;
                            }
                        }
                    }
                    return false;
                });
        return reply.get();
    }

    HttpResponse<String> callLeader(String method, String path) throws Exception {
        return callLeader(method, path, new byte[0]);
    }

    HttpResponse<String> callLeader(String method, String path, Message body) throws Exception {
        return callLeader(
                method, path, JsonFormat.printer().print(body).getBytes(StandardCharsets.UTF_8));
    }

    static <B extends Message.Builder> B parseReply(HttpResponse<String> reply, B builder)
            throws IOException {
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        JsonFormat.parser().merge(reply.body(), builder);
        return builder;
    }

    HttpResponse<String> cancelJob(String jobId) throws Exception {
        return callLeader("POST", "/v1/jobs/" + jobId + "/cancel");
    }

    static ApiError parseError(HttpResponse<String> reply) throws IOException {
        assertThat(reply.statusCode()).as(reply.body()).isGreaterThanOrEqualTo(400);
        ApiError.Builder error = ApiError.newBuilder();
        JsonFormat.parser().merge(reply.body(), error);
        return error.build();
    }

    static String computeSha256(byte[] content) throws Exception {
        return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
    }

    /** Uploads a jar, and returns a request for one sink stage with two tasks. */
    SubmitRequest.Builder createRequest(String outputPath) throws Exception {
        ByteArrayOutputStream jar = new ByteArrayOutputStream();
        try (ZipOutputStream zip = new ZipOutputStream(jar)) {
            ZipEntry entry = new ZipEntry("example/Job.class");
            entry.setTime(0);
            zip.putNextEntry(entry);
        }
        String sha256 = computeSha256(jar.toByteArray());
        assertThat(callLeader("PUT", "/v1/jars/" + sha256, jar.toByteArray()).statusCode())
                .isEqualTo(200);
        Stage.Builder sink =
                Stage.newBuilder()
                        .setName("write")
                        .setSource(Source.newBuilder().setRangeCount(2))
                        .setOutputKind(OutputKind.OUTPUT_KIND_SINK)
                        .setOutputName("rows")
                        .setFileSuffix(".txt");
        return SubmitRequest.newBuilder()
                .setIdempotencyKey("key of " + outputPath)
                .setJarSha256(sha256)
                .setClassName(CLASS_NAME)
                .setRelease(Releases.CURRENT)
                .setGraph(StageGraph.newBuilder().addStages(sink))
                .setOutputUri(StorageUris.formatFileUri(directory.resolve(outputPath)));
    }

    HttpResponse<String> postJob(SubmitRequest.Builder request) throws Exception {
        return callLeader("POST", "/v1/jobs", request.build());
    }

    /** Returns a request with one sink for each of {@code inputs}. */
    SubmitRequest.Builder createRequestWithInputs(String outputPath, List<Path> inputs)
            throws Exception {
        SubmitRequest.Builder request = createRequest(outputPath);
        Stage sink = request.getGraph().getStages(0);
        StageGraph.Builder graph = request.getGraphBuilder().clearStages();
        for (Path input : inputs) {
            graph.addStages(
                    sink.toBuilder()
                            .setOutputName("rows" + graph.getStagesCount())
                            .setSource(
                                    Source.newBuilder().setGlob(StorageUris.formatFileUri(input))));
        }
        return request;
    }

    String submitJob(SubmitRequest.Builder request) throws Exception {
        return parseReply(postJob(request), JobReport.newBuilder()).getJobId();
    }

    String submitJob(String outputPath) throws Exception {
        return submitJob(createRequest(outputPath));
    }

    JobReport getJob(String jobId) throws Exception {
        return parseReply(callLeader("GET", "/v1/jobs/" + jobId), JobReport.newBuilder()).build();
    }

    JobReport waitForJobEnd(String jobId) throws Exception {
        return parseReply(
                        callLeader("GET", "/v1/jobs/" + jobId + "?wait_seconds=50"),
                        JobReport.newBuilder())
                .build();
    }

    List<String> listJobIds() throws Exception {
        return parseReply(callLeader("GET", "/v1/jobs"), JobList.newBuilder())
                .getJobsList()
                .stream()
                .map(JobReport::getJobId)
                .toList();
    }

    ClusterStatus getClusterStatus() throws Exception {
        return parseReply(callLeader("GET", "/v1/cluster"), ClusterStatus.newBuilder()).build();
    }

    @Override
    public void close() {
        for (int index = 0; index < members.length; index++) {
            stopMember(index);
        }
        client.close();
    }
}
