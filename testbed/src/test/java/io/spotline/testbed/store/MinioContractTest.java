package io.spotline.testbed.store;

import static io.spotline.testbed.store.StoreFixtures.ACCESS_KEY;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spotline.protocol.FreePorts;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.output.OutputPublisher;
import io.spotline.storage.s3.S3Config;
import io.spotline.testsupport.MinioServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

/** Runs if {@code minio} is on the PATH. */
class MinioContractTest extends ObjectStoreContract {
    private URI endpoint;

    @Test
    void deletesEveryVersionInAVersionedBucket() throws IOException {
        try (S3Client client = StoreFixtures.createSdkClient(endpoint)) {
            client.createBucket(request -> request.bucket("versioned"));
            client.putBucketVersioning(
                    request ->
                            request.bucket("versioned")
                                    .versioningConfiguration(
                                            versioning -> versioning.status("Enabled")));
            for (String key :
                    List.of("job/a b+", "job/a b+", "job/2", "job2", "x/1", "x/10", "y/2")) {
                store.putBytes("s3://versioned/" + key, new byte[1]);
            }

            store.deletePrefix("s3://versioned/job");
            store.deleteObjects(List.of("s3://versioned/x/1", "s3://versioned/y/2"));

            var listing = client.listObjectVersions(request -> request.bucket("versioned"));
            assertThat(listing.versions())
                    .extracting(ObjectVersion::key)
                    .containsExactly("job2", "x/10");
            assertThat(listing.deleteMarkers()).isEmpty();

            for (int length = 1; length <= 3; length++) {
                store.putBytes("s3://versioned/lease", new byte[length]);
                store.putBytes("s3://versioned/lease2", new byte[length]);
            }
            store.deleteNoncurrentVersions("s3://versioned/lease");
            assertThat(
                            client.listObjectVersions(
                                            request -> request.bucket("versioned").prefix("lease"))
                                    .versions())
                    .extracting(ObjectVersion::size)
                    .containsExactly(3L, 3L, 2L, 1L);

            store.putBytes("s3://versioned/deleted/rows/part", new byte[1]);
            client.deleteObject(request -> request.bucket("versioned").key("deleted/rows/part"));
            assertThat(new OutputPublisher(store).isOutputPresent("s3://versioned/deleted"))
                    .isFalse();
        }
    }

    @Override
    Backend startBackend(Path directory) throws Exception {
        assumeTrue(MinioServer.isInstalled(), "minio is not on PATH");
        endpoint = URI.create("http://127.0.0.1:" + FreePorts.findPorts(1));
        MinioServer server = MinioServer.startServer(directory, endpoint, ACCESS_KEY, "data");
        try (S3Client client = StoreFixtures.createSdkClient(endpoint)) {
            waitUntil("MinIO serves the bucket", () -> canListBucket(client));
        } catch (Exception | AssertionError e) {
            server.close();
            throw e;
        }
        S3Config config =
                S3Config.createDefault()
                        .withEndpoint(endpoint, ACCESS_KEY)
                        .withPartBytes(PART_BYTES);
        return new Backend(ObjectStores.createStore(config), "s3://data", server);
    }

    private static boolean canListBucket(S3Client client) {
        try {
            client.listObjectsV2(request -> request.bucket("data"));
            return true;
        } catch (SdkException _) {
            return false;
        }
    }
}
