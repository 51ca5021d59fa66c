package io.spotline.testbed.store;

import static io.spotline.testbed.store.StoreFixtures.ACCESS_KEY;
import static io.spotline.testbed.store.StoreFixtures.generateBytes;
import static io.spotline.testbed.store.StoreFixtures.runConcurrently;
import static io.spotline.testsupport.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StoreAccessDeniedException;
import io.spotline.storage.output.OutputPublisher;
import io.spotline.storage.s3.S3Config.AccessKey;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.UploadPartCopyRequest;

class StoreServerTest extends StoreServerFixture {
    @Test
    void acceptsChunkedBodiesWithTrailers() throws IOException {
        sdkClient.createBucket(request -> request.bucket("created"));
        for (int length : List.of(0, 10, 2_000_003)) {
            sdkClient.putObject(
                    request -> request.bucket("created").key("object"),
                    RequestBody.fromBytes(generateBytes(length)));
            assertThat(directory.resolve("store/created/object"))
                    .hasBinaryContent(generateBytes(length));
        }
        assertThat(
                        sdkClient
                                .getObjectAsBytes(
                                        request ->
                                                request.bucket("created")
                                                        .key("object")
                                                        .range("bytes=-3"))
                                .asByteArray())
                .hasSize(3);
        assertThat(sdkClient.listBuckets().buckets()).hasSize(2);
    }

    @Test
    void repeatsAVerifiedChecksumInItsReply() {
        // The CRC-32C of "123456789" is e3069283.
        var response =
                sdkClient.putObject(
                        request -> request.bucket("data").key("object").checksumCRC32C("4waSgw=="),
                        RequestBody.fromString("123456789"));

        assertThat(response.checksumCRC32C()).isEqualTo("4waSgw==");
    }

    @Test
    void rejectsAWrongChecksumAndUnsupportedCalls() throws IOException {
        assertThatThrownBy(
                        () ->
                                sdkClient.putObject(
                                        request ->
                                                request.bucket("data")
                                                        .key("object")
                                                        .checksumCRC32C("AAAAAA=="),
                                        RequestBody.fromString("text")))
                .hasMessageContaining("x-amz-checksum-crc32c");
        assertThatThrownBy(
                        () ->
                                sdkClient.putObjectAcl(
                                        request ->
                                                request.bucket("data")
                                                        .key("object")
                                                        .acl("private")))
                .hasMessageContaining("not supported");
        assertThat(store.listObjects("s3://data/")).isEmpty();
        assertThat(directory.resolve("store/.temporary")).isEmptyDirectory();
    }

    @Test
    void refusesRequestsWithoutTheAccessKey() throws IOException {
        store.putBytes("s3://data/object", new byte[1]);
        for (String path : List.of("/data/object", "/_faults/held")) {
            var connection =
                    (HttpURLConnection) server.getEndpoint().resolve(path).toURL().openConnection();
            assertThat(connection.getResponseCode()).isEqualTo(403);
        }
        for (AccessKey key :
                List.of(
                        new AccessKey(ACCESS_KEY.id(), "other"),
                        new AccessKey("other", ACCESS_KEY.secret()))) {
            try (ObjectStore client =
                    ObjectStores.createStore(
                            server.getS3Config().withEndpoint(server.getEndpoint(), key))) {
                assertThatThrownBy(() -> client.readBytes("s3://data/object"))
                        .isInstanceOf(StoreAccessDeniedException.class);
                assertThatThrownBy(() -> client.putBytes("s3://data/object", new byte[10]))
                        .isInstanceOf(StoreAccessDeniedException.class);
                assertThatThrownBy(() -> client.putBytes("s3://data/object", new byte[3 << 20]))
                        .isInstanceOf(StoreAccessDeniedException.class);
            }
        }
    }

    @Test
    void keepsKeysInsideTheirBucket() throws IOException {
        Path outsideFile = Files.writeString(directory.resolve("outside"), "text");
        for (String key : List.of("../../outside", "a/../../../outside", outsideFile.toString())) {
            String uri = "s3://data/" + key;
            assertThat(store.findObject(uri)).isEmpty();
            assertThat(store.listObjects(uri)).isEmpty();
            assertThatThrownBy(() -> store.putBytes(uri, new byte[1]))
                    .hasMessageContaining("segment");
            assertThatThrownBy(() -> store.deleteObject(uri)).hasMessageContaining("segment");
        }
        assertThat(outsideFile).hasContent("text");
    }

    @Test
    void storesDirectoryMarkers() {
        for (String key : List.of("a/", "a/b")) {
            sdkClient.putObject(request -> request.bucket("data").key(key), RequestBody.empty());
        }
        assertThat(sdkClient.listObjectsV2(request -> request.bucket("data")).contents())
                .extracting(object -> object.key())
                .containsExactly("a/", "a/b");
        sdkClient.deleteObject(request -> request.bucket("data").key("a/"));
        assertThat(sdkClient.listObjectsV2(request -> request.bucket("data")).contents())
                .extracting(object -> object.key())
                .containsExactly("a/b");
    }

    @Test
    void namesAnAbsentBucket() {
        assertThatThrownBy(() -> new OutputPublisher(store).isOutputPresent("s3://absent/out"))
                .isInstanceOf(ObjectNotFoundException.class)
                .hasMessage("s3://absent does not exist");
    }

    @Test
    void keepsObjectsEtagsAndUploadsOverARestart() throws IOException {
        store.putBytes("s3://data/object", new byte[1]);
        ObjectInfo object = store.headObject("s3://data/object");
        String uploadId =
                sdkClient
                        .createMultipartUpload(request -> request.bucket("data").key("large"))
                        .uploadId();
        String etag =
                sdkClient
                        .uploadPart(
                                request ->
                                        request.bucket("data")
                                                .key("large")
                                                .uploadId(uploadId)
                                                .partNumber(1),
                                RequestBody.fromString("text"))
                        .eTag();
        restartServer(builder -> builder);
        assertThat(store.listObjects("s3://data/")).containsExactly(object);
        CompletedPart part = CompletedPart.builder().partNumber(1).eTag(etag).build();
        sdkClient.completeMultipartUpload(
                request ->
                        request.bucket("data")
                                .key("large")
                                .uploadId(uploadId)
                                .multipartUpload(upload -> upload.parts(part)));
        assertThat(store.readBytes("s3://data/large")).asString(UTF_8).isEqualTo("text");
    }

    @Test
    void refusesADirectoryThatIsInUse() {
        StoreConfig config =
                StoreConfig.createBuilder(directory.resolve("store"), ACCESS_KEY).buildConfig();
        assertThatThrownBy(() -> StoreServer.start(config)).hasMessageContaining("in use");
    }

    @Test
    void deletingAPrefixAbortsItsUploads() throws IOException {
        for (String key : List.of("1/a", "1/a", "1/b", "10/a")) {
            sdkClient.createMultipartUpload(request -> request.bucket("data").key(key));
        }
        assertThat(
                        sdkClient
                                .listMultipartUploadsPaginator(
                                        request -> request.bucket("data").maxUploads(1))
                                .uploads())
                .hasSize(4);
        store.deletePrefix("s3://data/1");
        assertThat(sdkClient.listMultipartUploads(request -> request.bucket("data")).uploads())
                .extracting(upload -> upload.key())
                .containsExactly("10/a");
    }

    @Test
    void writesWhileOtherKeysOfTheDirectoryAreDeleted() throws Exception {
        runConcurrently(
                4,
                index -> {
                    for (int round = 0; round < 100; round++) {
                        store.putBytes("s3://data/a/b/" + index, new byte[1]);
                        store.deleteObject("s3://data/a/b/" + index);
                    }
                    return true;
                });
        assertThat(directory.resolve("store/data")).isEmptyDirectory();
    }

    @Test
    void servesAMountedDirectoryReadOnly() throws IOException {
        Path input = Files.createDirectory(directory.resolve("input"));
        Path file = Files.writeString(input.resolve("reads.txt"), "first");
        restartServer(builder -> builder.mountDirectory("input", input));
        ObjectInfo pinned = store.headObject("s3://input/reads.txt");
        assertThat(store.readBytes(pinned.uri())).asString(UTF_8).isEqualTo("first");
        assertThatThrownBy(() -> store.deleteObject(pinned.uri()))
                .isInstanceOf(StoreAccessDeniedException.class);
        Files.writeString(file, "other");
        assertThatThrownBy(() -> store.openObject(pinned, 0).read())
                .isInstanceOf(ObjectChangedException.class);
    }

    @Test
    void bucketsOfOneGroupNeverExceedTheirCap() throws Exception {
        store.putBytes("s3://data/object", new byte[500_000]);
        restartServer(
                builder ->
                        builder.addBucket("output")
                                .addBucket("input")
                                .addBandwidthCap(1, "input")
                                .addBandwidthCap(2e6)
                                .setLatency(Duration.ofMillis(50)));
        assertThat(store.findObject("s3://input/absent")).isEmpty();
        long startNanos = System.nanoTime();
        runConcurrently(
                4,
                index ->
                        index < 2
                                ? store.readBytes("s3://data/object").length > 0
                                : store.putIfAbsent("s3://output/" + index, new byte[500_000]));
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                .isGreaterThan(Duration.ofSeconds(1));
    }

    @Test
    void holdsAThousandRequestsAtOnce() throws Exception {
        faults.addRule(
                FaultRule.createRule("HEAD", "object", FaultRule.Action.HOLD_BEFORE)
                        .withCount(1_000));
        try (ObjectStore client = createStoreWithTimeouts(StoreFixtures.TIMEOUT, Duration.ZERO)) {
            Future<List<Boolean>> results =
                    StoreFixtures.startTask(
                            () ->
                                    runConcurrently(
                                            1_000,
                                            _ -> client.findObject("s3://data/object").isEmpty()));
            waitUntil("all requests are held", () -> faults.listHeldRequests().size() == 1_000);
            faults.releaseAllRequests();
            assertThat(results.get()).containsOnly(true);
        }
    }

    @Test
    void copiesObjectsAndRangesOfTheExpectedVersion() throws IOException {
        String sourceKey = "a b+c%20?";
        store.putBytes("s3://data/" + sourceKey, new byte[] {1, 2, 3, 4});
        String etag = store.headObject("s3://data/" + sourceKey).etag();
        String uploadId =
                sdkClient
                        .createMultipartUpload(request -> request.bucket("data").key("range"))
                        .uploadId();
        var copy =
                CopyObjectRequest.builder()
                        .sourceBucket("data")
                        .sourceKey(sourceKey)
                        .destinationBucket("data")
                        .destinationKey("whole");
        var partCopy =
                UploadPartCopyRequest.builder()
                        .sourceBucket("data")
                        .sourceKey(sourceKey)
                        .destinationBucket("data")
                        .destinationKey("range")
                        .uploadId(uploadId)
                        .partNumber(1);

        assertThatThrownBy(() -> sdkClient.copyObject(copy.copySourceIfMatch("other").build()))
                .hasMessageContaining("412");
        assertThatThrownBy(
                        () ->
                                sdkClient.uploadPartCopy(
                                        partCopy.copySourceRange("bytes=1-4").build()))
                .hasMessageContaining("length=4");
        sdkClient.copyObject(copy.copySourceIfMatch(etag).build());
        String partEtag =
                sdkClient
                        .uploadPartCopy(partCopy.copySourceRange("bytes=1-2").build())
                        .copyPartResult()
                        .eTag();
        sdkClient.completeMultipartUpload(
                request ->
                        request.bucket("data")
                                .key("range")
                                .uploadId(uploadId)
                                .multipartUpload(
                                        upload ->
                                                upload.parts(
                                                        part ->
                                                                part.partNumber(1)
                                                                        .eTag(partEtag))));

        assertThat(store.readBytes("s3://data/whole")).containsExactly(1, 2, 3, 4);
        assertThat(store.readBytes("s3://data/range")).containsExactly(2, 3);
    }
}
