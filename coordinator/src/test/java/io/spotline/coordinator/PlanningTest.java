package io.spotline.coordinator;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static io.spotline.coordinator.TestGroup.parseReply;
import static io.spotline.testsupport.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.PlanningError;
import io.spotline.protocol.message.PlanningReply;
import io.spotline.protocol.message.QueryExplanation;
import io.spotline.protocol.message.QueryResult;
import io.spotline.protocol.message.ResultColumn;
import io.spotline.protocol.message.SqlQuery;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.protocol.message.TokenRequest;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader's side of submissions without a graph, with scripted planners. */
class PlanningTest extends SingleMemberFixture {
    private static SubmitRequest.Builder createQuery() {
        return SubmitRequest.newBuilder()
                .setIdempotencyKey("key")
                .setSql(SqlQuery.newBuilder().setText("SELECT 1"));
    }

    private ScriptedWorker connectPlanner(long workerId, long uptimeMicros) throws Exception {
        return ScriptedWorker.connectToLeader(
                group,
                ScriptedWorker.createRegistration(workerId)
                        .setHasPlanner(true)
                        .setUptimeMicros(uptimeMicros));
    }

    /** Repeats the request as a client does. */
    private Future<HttpResponse<String>> startSubmission(SubmitRequest.Builder request) {
        FutureTask<HttpResponse<String>> submission =
                new FutureTask<>(
                        () -> {
                            while (true) {
                                HttpResponse<String> reply = group.postJob(request);
                                if (!reply.body().contains("\"planning\"")) {
                                    return reply;
                                }
                            }
                        });
        Thread.startVirtualThread(submission);
        return submission;
    }

    private static PlanningReply.Builder createError(PlanningError.Kind kind) {
        return PlanningReply.newBuilder()
                .setError(PlanningError.newBuilder().setKind(kind).setMessage("the cause"));
    }

    @Test
    void refusesInconsistentRequestsWithoutAWorker() throws Exception {
        SubmitRequest jar = group.createRequest("output").clearGraph().clearRelease().build();

        assertError(
                group.postJob(createQuery().clearIdempotencyKey()),
                "invalid_request",
                "idempotency_key");
        assertError(
                group.postJob(createQuery().setClassName("a.B")), "invalid_request", "either sql");
        assertError(
                group.postJob(createQuery().setGraph(StageGraph.getDefaultInstance())),
                "invalid_request",
                "excludes graph");
        assertError(
                group.postJob(createQuery().setWorkingDirectory("a")),
                "invalid_request",
                "working_directory=a");
        assertError(
                group.postJob(createQuery().setPlanningTimeoutSeconds(-1)),
                "invalid_request",
                "planning_timeout_seconds");
        assertError(
                group.postJob(createQuery().setSql(SqlQuery.newBuilder().setResultFormat("csv"))),
                "invalid_request",
                "result_format=csv");
        assertError(
                group.postJob(createQuery().setOptions(JobOptions.newBuilder().setPolicy("x"))),
                "unknown_policy",
                "x");
        assertError(
                group.postJob(jar.toBuilder().clearOutputUri()), "invalid_request", "output_uri");
        assertError(
                group.postJob(jar.toBuilder().setOutputUri("relative")),
                "invalid_request",
                "output_uri");
        assertError(
                group.postJob(jar.toBuilder().setJarSha256("0".repeat(64))),
                "bad_jar",
                "not been uploaded");
        assertError(group.callLeader("POST", "/v1/explain", jar), "invalid_request", "sql");
        assertError(
                group.postJob(group.createRequest("store/query-results/0000000000000001")),
                "invalid_request",
                "own data");
    }

    @Test
    void triesTheOldestWorkerFirstAndGivesUpAfterFiveFaults() throws Exception {
        try (ScriptedWorker young = connectPlanner(1, 0);
                ScriptedWorker old = connectPlanner(2, 3_600_000_000L)) {
            Future<HttpResponse<String>> submission = startSubmission(createQuery());

            for (ScriptedWorker worker : List.of(old, young, old, old, old)) {
                worker.replyToPlanningOrder(createError(PlanningError.Kind.KIND_PLANNER_LOST));
            }

            assertError(submission.get(), "planning_failed", "5 times; the last cause: the cause");
            assertThat(group.listJobIds()).isEmpty();
        }
    }

    @Test
    void exportsAResultOnlyForItsOwner() throws Exception {
        String token = "spotline_" + "2".repeat(64);
        group.callLeader(
                "PUT",
                "/v1/tokens/ann",
                TokenRequest.newBuilder().setRole("submit").setToken(token).build());
        try (ScriptedWorker worker = connectPlanner(1, 1)) {
            String path = "/v1/jobs/" + submitQuery(worker) + "/export";

            assertError(
                    group.sendRequest(0, "POST", path, "{}".getBytes(UTF_8), token),
                    "forbidden",
                    "belongs to admin");
        }
    }

    /** Returns the id of a SELECT's job, which has two tasks. */
    private String submitQuery(ScriptedWorker worker) throws Exception {
        SubmitRequest planned = group.createRequest("unused").build();
        Path jar =
                StorageUris.getPath(group.getStoreUri())
                        .resolve("jars/0/" + planned.getJarSha256() + ".jar");
        Future<HttpResponse<String>> submission = startSubmission(createQuery());
        worker.replyToPlanningOrder(
                PlanningReply.newBuilder()
                        .setGraph(planned.getGraph())
                        .setClassName(planned.getClassName())
                        .setJar(ByteString.copyFrom(Files.readAllBytes(jar)))
                        .setExplanation(
                                QueryExplanation.newBuilder()
                                        .addResultColumns(ResultColumn.newBuilder().setName("a"))));
        return parseReply(submission.get(), JobReport.newBuilder()).getJobId();
    }

    private static Path findWritableFile(Path result, String name) throws IOException {
        try (Stream<Path> files = Files.walk(result)) {
            Path file = files.filter(path -> path.toString().contains(name)).collect(onlyElement());
            assertThat(file.toFile().setWritable(true)).isTrue();
            return file;
        }
    }

    /** Extends the first part as a sparse file, and records its length in the manifest. */
    private static void resizeFirstPart(Path result, long length) throws IOException {
        try (var part =
                new RandomAccessFile(findWritableFile(result, "part-00000").toFile(), "rw")) {
            part.setLength(length);
        }
        Path manifest = findWritableFile(result, "_manifest.json");
        Files.writeString(
                manifest,
                Files.readString(manifest)
                        .replaceFirst("\"length\": \\d+", "\"length\": " + length));
    }

    /** The second part has 2 bytes, so only the sum of the lengths exceeds the limit. */
    @Test
    void refusesAResultAboveFourGibibytes() throws Exception {
        try (ScriptedWorker worker = connectPlanner(1, 0)) {
            String jobId = submitQuery(worker);
            worker.completeTasks(2);
            Path result = StorageUris.getPath(group.waitForJobEnd(jobId).getOutputUri());
            String path = "/v1/jobs/" + jobId + "/result";

            resizeFirstPart(result, (4L << 30) - 2);
            assertThat(
                            parseReply(group.callLeader("GET", path), QueryResult.newBuilder())
                                    .getFileLengthsList())
                    .containsExactly((4L << 30) - 2, 2L);

            resizeFirstPart(result, (4L << 30) - 1);
            for (String suffix : List.of("", "/0", "/1")) {
                assertError(
                        group.callLeader("GET", path + suffix),
                        "limit_exceeded",
                        "4294967297 bytes, which exceeds the limit of 4294967296; write it with COPY");
            }
            assertThat(group.callLeader("DELETE", path).statusCode()).isEqualTo(200);
            assertThat(result).doesNotExist();
        }
    }

    /** The offset 0 gives a whole file, and the offset 1 only a part of it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void relaysNoByteOfACorruptFile(int offset) throws Exception {
        try (ScriptedWorker worker = connectPlanner(1, 0)) {
            String jobId = submitQuery(worker);
            worker.completeTasks(2);
            Path result = StorageUris.getPath(group.waitForJobEnd(jobId).getOutputUri());
            Files.writeString(findWritableFile(result, "part-00001"), "7\n");

            String path = "/v1/jobs/" + jobId + "/result/%d?offset=" + offset;
            assertThat(group.callLeader("GET", path.formatted(0)).body())
                    .isEqualTo("0\n".substring(offset));
            assertError(
                    group.callLeader("GET", path.formatted(1)), "invalid_request", "is corrupt");
        }
    }

    @Test
    void deletesAResultADayAfterItsJob() throws Exception {
        Path result;
        try (ScriptedWorker worker = connectPlanner(1, 0)) {
            String jobId = submitQuery(worker);
            String path = "/v1/jobs/" + jobId + "/result";
            assertError(group.callLeader("GET", path), "invalid_request", "its state is");
            assertError(group.callLeader("DELETE", path), "invalid_request", "its state is");
            worker.completeTasks(2);
            result = StorageUris.getPath(group.waitForJobEnd(jobId).getOutputUri());
            assertThat(group.callLeader("GET", path + "/1").body()).isEqualTo("1\n");
            assertThat(group.callLeader("GET", path + "/1?offset=2").body()).isEmpty();
        }

        Path evictedResult = Files.createDirectory(result.resolveSibling("0000000000000001"));
        Files.writeString(evictedResult.resolve("_manifest.json"), "{}");
        group.stopMember(0);
        group.collectionInterval = Duration.ofMillis(100);
        group.clockOffsetsByIndex.put(0, Duration.ofHours(23));
        group.startAllMembers();
        waitUntil("the result of an unknown job is deleted", () -> Files.notExists(evictedResult));
        assertThat(result).exists();

        group.stopMember(0);
        group.clockOffsetsByIndex.put(0, Duration.ofHours(25));
        group.startAllMembers();
        waitUntil("the expired result is deleted", () -> Files.notExists(result));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void readsAndDeletesTheResultInACopyOfTheStore(boolean isCompletedBefore) throws Exception {
        String jobId;
        try (ScriptedWorker worker = connectPlanner(1, 0)) {
            jobId = submitQuery(worker);
            if (isCompletedBefore) {
                worker.completeTasks(2);
                group.waitForJobEnd(jobId);
            }
        }
        String path = "/v1/jobs/" + jobId + "/result";
        group.wipeMember(0);
        Files.move(directory.resolve("store"), directory.resolve("copy"));
        Path originalManifest =
                Files.createDirectories(directory.resolve("store/query-results/" + jobId))
                        .resolve("_manifest.json");
        Files.createFile(originalManifest);
        group.storeName = "copy";
        Coordinator.recoverGroup(group.getStoreUri());
        group.startAllMembers();
        try (ScriptedWorker worker = connectPlanner(2, 0)) {
            worker.completeTasks(isCompletedBefore ? 0 : 2);
            group.waitForJobEnd(jobId);
        }

        assertThat(group.callLeader("GET", path + "/1").body()).isEqualTo("1\n");
        assertThat(group.callLeader("DELETE", path).statusCode()).isEqualTo(200);

        assertThat(directory.resolve("copy/query-results/" + jobId)).doesNotExist();
        assertThat(originalManifest).exists();
    }
}
