package io.spotline.testbed.store;

import static io.spotline.testbed.store.FaultRule.createRule;
import static io.spotline.testbed.store.StoreFixtures.generateBytes;
import static io.spotline.testbed.store.StoreFixtures.startTask;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ObjectWriter;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.testbed.store.FaultRule.Action;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Uploads without a reply, to a store that answers other requests. */
class StalledUploadTest extends StoreServerFixture {
    private static final String URI_TEXT = "s3://data/object";
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

    @ParameterizedTest
    @CsvSource({"HOLD_AFTER, 10", "HOLD_BEFORE, 10", "HOLD_AFTER, 1000000"})
    void repeatsAConditionalPutWithoutExtendingItsTimeout(Action action, int length)
            throws Exception {
        byte[] content = generateBytes(length);
        RecordingGuard guard = new RecordingGuard();
        try (ObjectStore client = createStoreWithTimeouts(STALL_TIMEOUT, StoreFixtures.TIMEOUT)) {
            faults.addRule(createRule("PUT", "object", action));
            assertThat(client.putIfAbsent(URI_TEXT, content, guard)).isTrue();
            // Under load, the repetition itself can need an extension.
            assertThat(readRequestLog("HEAD_BUCKET")).hasSizeLessThan(5);
            assertThat(guard.events).containsExactly("attempt");

            faults.addRule(createRule("PUT", "object", Action.HOLD_BEFORE));
            assertThat(client.putIfAbsent(URI_TEXT, new byte[1])).isFalse();
        }
        assertThat(store.readBytes(URI_TEXT)).isEqualTo(content);
    }

    @Test
    void sendsAnUploadOnceThatWaitsBehindTheCap() throws Exception {
        byte[] content = generateBytes(1_000_000);
        restartServer(builder -> builder.addBandwidthCap(200_000));
        try (ObjectStore client = createStoreWithTimeouts(STALL_TIMEOUT, StoreFixtures.TIMEOUT)) {
            client.putBytes(URI_TEXT, content);
        }
        waitUntil("a PUT is logged", () -> !readRequestLog("PUT_OBJECT").isEmpty());
        assertThat(readRequestLog("PUT_OBJECT"))
                .singleElement()
                .satisfies(entry -> assertThat(entry.get("replied").getAsBoolean()).isTrue());
    }

    @Test
    void repeatsAMultipartCompletionWithoutExtendingItsTimeout() throws Exception {
        Path file = Files.write(directory.resolve("file"), generateBytes(11 << 20));
        faults.addRule(createRule("POST", "object", Action.HOLD_AFTER).withSkip(1));
        try (ObjectStore client =
                ObjectStores.createStore(
                        server.getS3Config()
                                .withPartBytes(5 << 20)
                                .withTimeouts(STALL_TIMEOUT, StoreFixtures.TIMEOUT))) {
            Future<?> upload =
                    startTask(
                            () -> {
                                client.putFile(URI_TEXT, file);
                                return true;
                            });
            waitUntil(
                    "the upload has ended or its timeout was extended five times",
                    () -> upload.isDone() || readRequestLog("HEAD_BUCKET").size() >= 5);
            // Under load, a repetition itself can need an extension.
            assertThat(upload).as("the upload ends without the held reply").isDone();
            upload.get();
        }
        assertThat(store.headObject(URI_TEXT).length()).isEqualTo(Files.size(file));
    }

    @Test
    void waitsForAMultipartCompletionWhileItsObjectIsAbsent() throws Exception {
        byte[] content = generateBytes(11 << 20);
        try (ObjectStore client = createStoreWithTimeouts(STALL_TIMEOUT, StoreFixtures.TIMEOUT);
                ObjectWriter writer = client.openWriter(URI_TEXT, content.length)) {
            writer.appendBytes(content);
            faults.addRule(createRule("POST", "object", Action.HOLD_BEFORE));
            Future<Boolean> upload =
                    startTask(
                            () -> {
                                writer.completeObject();
                                return true;
                            });
            waitUntil(
                    "the upload has ended or its timeout was extended twice",
                    () -> upload.isDone() || readRequestLog("HEAD_OBJECT").size() >= 2);

            assertThat(upload).isNotDone();
            faults.releaseAllRequests();
            assertThat(upload.get()).isTrue();
        }
    }

    @Test
    void repeatsThePartCopyWithoutExtendingItsTimeout() throws Exception {
        byte[] content = generateBytes(1 << 20);
        store.putBytes("s3://data/source", content);
        faults.addRule(createRule("PUT", "object", Action.HOLD_AFTER));
        try (ObjectStore client = createStoreWithTimeouts(STALL_TIMEOUT, StoreFixtures.TIMEOUT)) {
            assertThat(
                            client.copyObject(store.headObject("s3://data/source"), URI_TEXT)
                                    .isCreated())
                    .isTrue();
        }
        // Under load, the repetition itself can need an extension.
        assertThat(readRequestLog("HEAD_BUCKET")).hasSizeLessThan(5);
        assertThat(store.readBytes(URI_TEXT)).isEqualTo(content);
    }

    @Test
    @ExpectedToFail("A slow copy reports no progress, so it looks like one whose reply is lost")
    void sendsASlowPartCopyOnce() throws Exception {
        store.putBytes("s3://data/source", generateBytes(1 << 20));
        faults.addRule(createRule("PUT", "object", Action.HOLD_BEFORE));
        // After one refusal, the client would repeat the copy without a checksum.
        faults.addRule(
                createRule("PUT", "object", Action.INVALID_REQUEST).withCount(Integer.MAX_VALUE));
        try (ObjectStore client = createStoreWithTimeouts(Duration.ofSeconds(10), Duration.ZERO)) {
            Future<Boolean> copy =
                    startTask(
                            () ->
                                    client.copyObject(
                                                    store.headObject("s3://data/source"), URI_TEXT)
                                            .isCreated());
            waitUntil(
                    "the copy has ended or its timeout was extended",
                    () -> copy.isDone() || !readRequestLog("HEAD_BUCKET").isEmpty());
            faults.releaseAllRequests();
            assertThat(copy.get()).isTrue();
        }
    }

    @Test
    void reportsAnUnavailableStoreIfNoSmallPutGetsAReply() throws Exception {
        faults.addRule(
                createRule("PUT", "object", Action.HOLD_BEFORE).withCount(Integer.MAX_VALUE));
        try (ObjectStore client = createStoreWithTimeouts(Duration.ofMillis(500), Duration.ZERO)) {
            assertThatThrownBy(() -> client.putBytes(URI_TEXT, new byte[10]))
                    .isInstanceOf(StoreUnavailableException.class);
        }
        assertThat(readRequestLog("HEAD_BUCKET")).hasSizeLessThanOrEqualTo(2);
    }

    @Test
    void repeatsOnlyTheFirstUploadToASlowStore() throws Exception {
        byte[] content = generateBytes(100_000);
        try (ObjectStore client = createStoreWithTimeouts(STALL_TIMEOUT, Duration.ZERO)) {
            faults.addRule(createRule("PUT", "object", Action.HOLD_BEFORE).withCount(3));
            faults.addRule(
                    createRule("PUT", "object", Action.SLOW_DOWN).withCount(Integer.MAX_VALUE));
            assertThat(client.findObject(URI_TEXT)).isEmpty();
            for (int probeCount : new int[] {3, 4}) {
                Future<Boolean> upload = startTask(() -> client.putIfAbsent(URI_TEXT, content));
                waitUntil(
                        "the client has sent probeCount=" + probeCount,
                        () ->
                                upload.isDone()
                                        || readRequestLog("HEAD_BUCKET").size() >= probeCount);
                faults.releaseAllRequests();
                assertThat(upload.get()).isTrue();
            }
        }
    }
}
