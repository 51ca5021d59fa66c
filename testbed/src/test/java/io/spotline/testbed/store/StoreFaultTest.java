package io.spotline.testbed.store;

import static io.spotline.testbed.store.FaultRule.createRule;
import static io.spotline.testbed.store.StoreFixtures.TIMEOUT;
import static io.spotline.testbed.store.StoreFixtures.generateBytes;
import static io.spotline.testbed.store.StoreFixtures.startTask;
import static io.spotline.testbed.store.StoreFixtures.writeAttempts;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.storage.ObjectStores;
import io.spotline.storage.manifest.OutputCommit;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.storage.output.OutputPublisher;
import io.spotline.storage.output.OutputReader;
import io.spotline.testbed.store.FaultRule.Action;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The S3 client under injected faults. */
class StoreFaultTest extends StoreServerFixture {
    private static final String URI_TEXT = "s3://data/object";
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(500);

    @ParameterizedTest
    @EnumSource(names = {"SLOW_DOWN", "CONFLICT", "DROP_REPLY"})
    void conditionalPutGivesTheRightAnswerAfterAFault(Action action) throws Exception {
        faults.addRule(createRule("PUT", "object", action).withCount(2));
        assertThat(store.putIfAbsent(URI_TEXT, new byte[] {1})).isTrue();
        faults.addRule(createRule("PUT", "object", action));
        assertThat(store.putIfAbsent(URI_TEXT, new byte[] {2})).isFalse();
        assertThat(store.readBytes(URI_TEXT)).containsExactly(1);
    }

    @Test
    void publishesAfterALostReply() throws Exception {
        faults.addRule(createRule("PUT", "_manifest", Action.DROP_REPLY));
        faults.addRule(createRule("GET", "_manifest", Action.SLOW_DOWN));
        new OutputPublisher(store).publishOutput(writeAttempts(store, "s3://data/out", 1));
        assertThat(new OutputReader(store).readManifest("s3://data/out").files()).hasSize(3);
    }

    @ParameterizedTest
    @EnumSource(names = {"SLOW_DOWN", "CONFLICT", "DROP_REPLY"})
    void reportsAPossiblePublicationOnlyOnceTheManifestWasSent(Action action) throws Exception {
        OutputCommit commit = writeAttempts(store, "s3://data/out", 1);
        RecordingGuard guard = new RecordingGuard();
        try (ObjectStore client = createStoreWithTimeouts(Duration.ofSeconds(20), SHORT_TIMEOUT)) {
            OutputPublisher publisher = new OutputPublisher(client);
            faults.addRule(createRule("PUT", "_manifest", action).withCount(Integer.MAX_VALUE));
            if (action == Action.DROP_REPLY) {
                publisher.publishOutput(commit, "", guard);
                assertThat(guard.events).containsExactly("attempt");
            } else {
                assertThatThrownBy(() -> publisher.publishOutput(commit, "", guard))
                        .isInstanceOf(StoreUnavailableException.class);
                assertThat(guard.events).containsExactly("attempt", "refusal");
            }

            guard.events.clear();
            faults.addRule(
                    createRule("LIST", "out", Action.SLOW_DOWN).withCount(Integer.MAX_VALUE));
            assertThatThrownBy(() -> publisher.publishOutput(commit, "", guard))
                    .isInstanceOf(StoreUnavailableException.class);
            assertThat(guard.events).isEmpty();
        }
    }

    @Test
    void startsNoAttemptWhileTheStoreRefusesTheManifestWithStatus400() throws Exception {
        OutputCommit commit = writeAttempts(store, "s3://data/out", 1);
        RecordingGuard guard = new RecordingGuard();
        OutputPublisher publisher = new OutputPublisher(store);
        faults.addRule(
                createRule("PUT", "_manifest", Action.INVALID_REQUEST)
                        .withCount(Integer.MAX_VALUE));

        for (int index = 0; index < 2; index++) {
            assertThatThrownBy(() -> publisher.publishOutput(commit, "", guard))
                    .hasMessageContaining("injected fault");
        }
        assertThat(guard.events).containsExactly("attempt", "refusal");

        faults.clearRules();
        publisher.publishOutput(commit, "", guard);
        assertThat(publisher.holdsOutput(commit)).isTrue();
    }

    @Test
    void reportsNoRefusalIfAPublicationFailsAfterALostReply() throws Exception {
        OutputCommit commit = writeAttempts(store, "s3://data/out", 1);
        RecordingGuard guard = new RecordingGuard();
        faults.addRule(createRule("PUT", "_manifest", Action.DROP_REPLY));
        faults.addRule(
                createRule("GET", "_manifest", Action.SLOW_DOWN).withCount(Integer.MAX_VALUE));

        try (ObjectStore client = createStoreWithTimeouts(Duration.ofSeconds(20), SHORT_TIMEOUT)) {
            assertThatThrownBy(() -> new OutputPublisher(client).publishOutput(commit, "", guard))
                    .isInstanceOf(StoreUnavailableException.class);
        }

        assertThat(guard.events).containsExactly("attempt");
    }

    @Test
    void writesNoManifestIfThePartsAreDeletedDuringThrottling() throws Exception {
        OutputCommit commit = writeAttempts(store, "s3://data/out", 1);
        faults.addRule(createRule("PUT", "_manifest", Action.SLOW_DOWN).withCount(3));
        RecordingGuard guard =
                new RecordingGuard() {
                    @Override
                    public void recordRefusal() throws IOException {
                        store.deletePrefix("s3://data/out");
                    }
                };

        assertThatThrownBy(() -> new OutputPublisher(store).publishOutput(commit, "", guard))
                .isInstanceOf(ObjectNotFoundException.class);

        assertThat(store.listObjects("s3://data/out/")).isEmpty();
    }

    @Test
    void resumesATruncatedReadAtItsOffset() throws Exception {
        byte[] content = generateBytes(3_000_001);
        store.putBytes(URI_TEXT, content);
        faults.addRule(createRule("GET", "object", Action.TRUNCATE_REPLY).withCount(5));
        assertThat(Arrays.mismatch(store.readBytes(URI_TEXT), content)).isEqualTo(-1);
        waitUntil("all downloads are logged", () -> readRequestLog("GET_OBJECT").size() == 6);
        assertThat(
                        readRequestLog("GET_OBJECT").stream()
                                .mapToLong(entry -> entry.get("bytes").getAsLong())
                                .sum())
                .isEqualTo(content.length);
    }

    @Test
    void doesNotResumeInAnotherVersion() throws Exception {
        store.putBytes(URI_TEXT, generateBytes(1 << 20));
        faults.addRule(createRule("GET", "object", Action.TRUNCATE_REPLY));
        try (InputStream input = store.openObject(store.headObject(URI_TEXT), 0)) {
            assertThat(input.read()).isNotNegative();
            store.putBytes(URI_TEXT, new byte[1 << 20]);
            assertThatThrownBy(input::readAllBytes).isInstanceOf(ObjectChangedException.class);
        }
    }

    @Test
    void closingEarlyDoesNotTransferTheRest() throws Exception {
        store.putBytes(URI_TEXT, new byte[64 << 20]);
        try (InputStream input = store.openObject(store.headObject(URI_TEXT), 0)) {
            assertThat(input.read()).isZero();
        }
        waitUntil("the download is logged", () -> !readRequestLog("GET_OBJECT").isEmpty());
        assertThat(readRequestLog("GET_OBJECT").getFirst().get("replied").getAsBoolean()).isFalse();
    }

    @Test
    void multipartUploadSurvivesLostReplies() throws Exception {
        Path file = Files.write(directory.resolve("file"), generateBytes(11 << 20));
        faults.addRule(createRule("PUT", "object", Action.DROP_REPLY).withSkip(1));
        faults.addRule(createRule("POST", "object", Action.DROP_REPLY).withSkip(1).withCount(2));
        store.putFile(URI_TEXT, file);
        assertThat(Files.mismatch(file, directory.resolve("store/data/object"))).isEqualTo(-1);
    }

    @Test
    void abortsAFailedMultipartUpload() throws Exception {
        Path file = Files.write(directory.resolve("file"), new byte[11 << 20]);
        faults.addRule(
                createRule("PUT", "object", Action.SLOW_DOWN)
                        .withSkip(1)
                        .withCount(Integer.MAX_VALUE));
        var config =
                server.getS3Config().withPartBytes(5 << 20).withTimeouts(TIMEOUT, SHORT_TIMEOUT);
        try (ObjectStore client = ObjectStores.createStore(config)) {
            assertThatThrownBy(() -> client.putFile(URI_TEXT, file))
                    .isInstanceOf(StoreUnavailableException.class);
        }
        assertThat(sdkClient.listMultipartUploads(request -> request.bucket("data")).uploads())
                .isEmpty();
        assertThat(store.findObject(URI_TEXT)).isEmpty();
    }

    @Test
    void noticesAStoreThatAcceptsConnectionsButIsStopped() throws IOException {
        try (var socket = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"));
                ObjectStore client =
                        ObjectStores.createStore(
                                server.getS3Config()
                                        .withEndpoint(
                                                URI.create(
                                                        "http://127.0.0.1:"
                                                                + socket.getLocalPort()),
                                                StoreFixtures.ACCESS_KEY)
                                        .withTimeouts(SHORT_TIMEOUT, Duration.ZERO))) {
            assertThatThrownBy(() -> client.putBytes(URI_TEXT, new byte[100]))
                    .isInstanceOf(StoreUnavailableException.class)
                    .hasMessageContaining("stallTimeout");
            assertThatThrownBy(
                            () -> client.openObject(new ObjectInfo(URI_TEXT, 1, "\"e\""), 0).read())
                    .isInstanceOf(StoreUnavailableException.class);
        }
    }

    @Test
    void waitsForASlowUploadWhileTheStoreResponds() throws Exception {
        faults.addRule(
                createRule("PUT", "object", Action.HOLD_BEFORE).withCount(Integer.MAX_VALUE));
        try (ObjectStore client = createStoreWithTimeouts(Duration.ofSeconds(2), Duration.ZERO)) {
            assertThat(client.findObject(URI_TEXT)).isEmpty();
            Future<Boolean> upload = startTask(() -> client.putIfAbsent(URI_TEXT, new byte[10]));
            waitUntil(
                    "a HEAD_BUCKET request is logged",
                    () -> !readRequestLog("HEAD_BUCKET").isEmpty());
            assertThat(upload).isNotDone();
            faults.releaseAllRequests();
            assertThat(upload.get()).isTrue();
        }
    }

    @Test
    void appliesAHeldWriteAfterItsClientWasInterrupted() throws Exception {
        faults.addRule(createRule("PUT", "object", Action.HOLD_BEFORE));
        CompletableFuture<IOException> failure = new CompletableFuture<>();
        Thread thread =
                Thread.ofPlatform()
                        .start(
                                () -> {
                                    try {
                                        store.putBytes(URI_TEXT, new byte[10]);
                                    } catch (IOException e) {
                                        failure.complete(e);
                                    }
                                });
        HeldRequest request = faults.awaitHeldRequest(TIMEOUT);
        assertThat(request)
                .isEqualTo(new HeldRequest(request.id(), "PUT", "data", "object", false));
        thread.interrupt();
        assertThat(failure.get()).isInstanceOf(InterruptedIOException.class);
        assertThat(store.findObject(URI_TEXT)).isEmpty();
        faults.releaseRequest(request);
        waitUntil("the object exists", () -> store.findObject(URI_TEXT).isPresent());
    }

    @Test
    void holdsABatchDeletionAfterApplyingIt() throws Exception {
        store.putBytes("s3://data/directory/1", new byte[1]);
        store.putBytes("s3://data/directory/2", new byte[1]);
        faults.addRule(createRule("DELETE", "^data/directory/2$", Action.HOLD_AFTER));
        Future<Boolean> deletion =
                startTask(
                        () -> {
                            store.deletePrefix("s3://data/directory");
                            return true;
                        });
        assertThat(faults.awaitHeldRequest(TIMEOUT).applied()).isTrue();
        assertThat(directory.resolve("store/data")).isEmptyDirectory();
        assertThat(deletion).isNotDone();
        faults.releaseAllRequests();
        assertThat(deletion.get()).isTrue();
    }
}
