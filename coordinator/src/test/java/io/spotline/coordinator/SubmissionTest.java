package io.spotline.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spotline.format.source.InputSplits;
import io.spotline.format.source.PinnedInputs;
import io.spotline.plan.GraphSources;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.PackedTasks;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.storage.input.InputDigests;
import io.spotline.storage.object.StorageUris;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The validation, limits and idempotency of job submissions. */
class SubmissionTest extends SingleMemberFixture {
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
    void returnsTheJobOfARepeatedKeyWhateverItsRetention() throws Exception {
        SubmitRequest.Builder request = group.createRequest("output");
        String jobId = group.submitJob(request);

        request.getOptionsBuilder().setRetentionSeconds(0);

        assertThat(group.submitJob(request)).isEqualTo(jobId);
    }

    @Test
    void refusesAnOutputThatIsPublishedWhileTheInputsAreListed() throws Exception {
        Path input = Files.writeString(directory.resolve("input.txt"), "line");
        Path output = directory.resolve("output");
        group.store.lookupListener =
                uri -> {
                    if (uri.endsWith("/input.txt")) {
                        Files.writeString(Files.createDirectories(output).resolve("part"), "row");
                    }
                };

        assertError(
                group.postJob(group.createRequestWithInputs("output", List.of(input))),
                "output_exists",
                "already exists");
    }

    @Test
    void examinesAnAncestorOnlyForTheFirstGlobAndAfterTheLast() throws Exception {
        Path sampleDirectory = Files.createDirectories(directory.resolve("raw/run/sample"));
        List<Path> inputs = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            inputs.add(Files.writeString(sampleDirectory.resolve(index + ".txt"), "line"));
        }
        AtomicInteger lookupCount = new AtomicInteger();
        group.store.lookupListener =
                uri -> lookupCount.addAndGet(uri.endsWith("/raw/.spotline-export") ? 1 : 0);

        group.submitJob(group.createRequestWithInputs("output", inputs));

        assertThat(lookupCount).hasValue(2);
    }

    @Test
    void refusesAnUploadThatStartsBetweenTwoGlobs() throws Exception {
        Path delivery = Files.createDirectory(directory.resolve("delivery"));
        Path first = Files.writeString(delivery.resolve("first.txt"), "line");
        Path second =
                Files.writeString(
                        Files.createDirectory(delivery.resolve("rows")).resolve("second.txt"),
                        "line");
        group.store.lookupListener =
                uri -> {
                    if (uri.endsWith("/second.txt")) {
                        Files.writeString(delivery.resolve(".spotline-export"), "");
                    }
                };

        assertError(
                group.postJob(group.createRequestWithInputs("output", List.of(first, second))),
                "invalid_request",
                "unfinished export");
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
        assertError(
                group.postJob(valid.toBuilder().setGraph(StageGraph.getDefaultInstance())),
                "invalid_graph",
                "no stage");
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
        SubmitRequest.Builder pinning = valid.toBuilder();
        pinning.getGraphBuilder()
                .addPinnedInputsBuilder()
                .addFilesBuilder()
                .setContent(ByteString.copyFrom(new byte[PinnedInputs.MAX_BYTES + 1]));
        assertError(group.postJob(pinning), "limit_exceeded", "pinned_inputs in bytes is 16777217");
        assertThat(group.listJobIds()).isEmpty();
    }

    @Test
    void hashesLocalInputsWithinOneBudget() throws Exception {
        SubmitRequest.Builder request =
                repeatSink(group.createRequest("output").build(), Source.getDefaultInstance(), 2);
        for (int index = 0; index < 2; index++) {
            Path input = directory.resolve("input" + index);
            try (var file = new RandomAccessFile(input.toFile(), "rw")) {
                file.setLength(200 << 20);
            }
            request.getGraphBuilder()
                    .getStagesBuilder(index)
                    .getSourceBuilder()
                    .setGlob(StorageUris.formatFileUri(input));
        }
        group.submitJob(request);

        try (ScriptedWorker worker =
                ScriptedWorker.connectToLeader(group, ScriptedWorker.createRegistration(1))) {
            assertThat(List.of(worker.tasks.take(), worker.tasks.take()))
                    .map(
                            task ->
                                    InputDigests.lacksDigest(
                                            InputSplits.convertToObject(task.getSplits(0))))
                    .containsExactlyInAnyOrder(false, true);
        }
    }

    @Test
    void acceptsMoreSplitsThanItsPlanCouldList() throws Exception {
        // 1,448 splits with their URIs, in each of 200 sources, would exceed 64 MiB.
        Source source = createSparseSource("n".repeat(240), 64L << 30);
        String jobId =
                group.submitJob(repeatSink(group.createRequest("output").build(), source, 200));

        try (ScriptedWorker worker =
                ScriptedWorker.connectToLeader(group, ScriptedWorker.createRegistration(1))) {
            InputSplit split = worker.tasks.take().getSplits(0);
            assertThat(split.getUri()).isEqualTo(source.getGlob());
            assertThat(
                            worker.messages.stream()
                                    .flatMap(message -> message.getStartedJobsList().stream())
                                    .flatMap(job -> GraphSources.streamFiles(job.getGraph())))
                    .isEmpty();
            assertThat(split.getEndOffset() - split.getStartOffset())
                    .isBetween(45L << 20, 46L << 20);
        }
        assertThat(group.listJobIds()).containsExactly(jobId);
    }

    @Test
    void refusesWithTheFullSizeAndARemedy() throws Exception {
        SubmitRequest valid = group.createRequest("output").build();
        SubmitRequest.Builder manySplits =
                repeatSink(valid, createSparseSource("large", 64L << 30), 2000);
        assertError(
                group.postJob(manySplits),
                "limit_exceeded",
                "is 2894000, which exceeds the limit of 2000000; read the files through fewer sources");

        SubmitRequest.Builder manyFiles = repeatSink(valid, Source.getDefaultInstance(), 9000);
        for (int index = 0; index < 9000; index++) {
            manyFiles
                    .getGraphBuilder()
                    .getStagesBuilder(index)
                    .getSourceBuilder()
                    .setGlob(StorageUris.formatFileUri(directory) + "/small/" + index % 3 + "*");
        }
        Path small = Files.createDirectory(directory.resolve("small"));
        for (int index = 0; index < 300; index++) {
            Files.writeString(small.resolve("%03d".formatted(index)), "line");
        }
        assertError(
                group.postJob(manyFiles),
                "limit_exceeded",
                "the input file count is 900000, which exceeds the limit of 250000; a file counts once");
    }

    @Test
    void refusesAPlanThatDoesNotFitBesideTheUnfinishedOnes() throws Exception {
        // Each counts as 101.3 MB, for its 1,012,900 splits. Without a worker, they stay
        // unfinished.
        Source source = createSparseSource("large", 64L << 30);
        String firstJobId =
                group.submitJob(repeatSink(group.createRequest("first").build(), source, 700));
        SubmitRequest.Builder second =
                repeatSink(group.createRequest("second").build(), source, 700);

        assertError(
                group.postJob(second), "limit_exceeded", "submit it when one of them has ended");
        assertThat(group.submitJob(repeatSink(group.createRequest("first").build(), source, 700)))
                .isEqualTo(firstJobId);
        group.submitJob(group.createRequest("small"));
    }

    @Test
    void refusesPackedTasksFromAClient() throws Exception {
        Source source =
                Source.newBuilder()
                        .setPackedTasks(PackedTasks.newBuilder().setTaskCount(Integer.MAX_VALUE))
                        .build();

        assertError(
                group.postJob(repeatSink(group.createRequest("output").build(), source, 1)),
                "invalid_graph",
                "packed_tasks");
    }

    private Source createSparseSource(String name, long fileBytes) throws IOException {
        Path input = directory.resolve(name);
        try (var file = new RandomAccessFile(input.toFile(), "rw")) {
            file.setLength(fileBytes);
        }
        return Source.newBuilder()
                .setGlob(StorageUris.formatFileUri(input))
                .setSplittable(true)
                .build();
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
    @CsvSource({"POST /v1/jobs, 33554433", "PUT /v1/jars/0, 536870913"})
    void refusesOversizedBodyBeforeItIsSent(String route, long bodyBytes) throws Exception {
        try (Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), group.addresses.getFirst().port())) {
            String head =
                    "%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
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
    void answersAClientThatSendsAnOversizedBodyBeforeItReads() throws Exception {
        byte[] body = new byte[40 << 20];
        try (Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), group.addresses.getFirst().port())) {
            String head =
                    "POST /v1/jobs HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n"
                            .formatted(group.credentials.getApiToken(), body.length);
            socket.setSoTimeout(60_000);
            socket.getOutputStream().write(head.getBytes(UTF_8));
            socket.getOutputStream().write(body);

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 413")
                    .contains("limit_exceeded");
        }
    }

    @Test
    void followerAnswersAClientThatSendsAnOversizedJarBeforeItReads() throws Exception {
        try (TestGroup members =
                new TestGroup(Files.createDirectory(directory.resolve("three")), 3)) {
            members.startAllMembers();
            int port = members.addresses.get((members.findLeaderIndex() + 1) % 3).port();
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
                byte[] chunk = new byte[1 << 20];
                int chunkCount = 560;
                String head =
                        "PUT /v1/jars/%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n"
                                .formatted(
                                        "a".repeat(64),
                                        members.credentials.getApiToken(),
                                        chunkCount * chunk.length);
                socket.setSoTimeout(60_000);
                socket.getOutputStream().write(head.getBytes(UTF_8));
                for (int index = 0; index < chunkCount; index++) {
                    socket.getOutputStream().write(chunk);
                }

                assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                        .startsWith("HTTP/1.1 413");
            }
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
}
