package io.spotline.testbed.store;

import static io.spotline.testbed.store.StoreFixtures.ACCESS_KEY;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spotline.protocol.FreePorts;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.S3Config;
import io.spotline.testsupport.MinioServer;
import java.net.URI;
import java.nio.file.Path;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

/** Runs if {@code minio} is on the PATH. */
class MinioContractTest extends ObjectStoreContract {
    @Override
    Backend startBackend(Path directory) throws Exception {
        assumeTrue(MinioServer.isInstalled(), "minio is not on PATH");
        URI endpoint = URI.create("http://127.0.0.1:" + FreePorts.findPorts(1));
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
