package io.spotline.testbed.store;

import static io.spotline.testbed.store.StoreFixtures.ACCESS_KEY;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spotline.storage.ObjectStores;
import io.spotline.storage.S3Config;
import java.io.File;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

/** Runs if SPOTLINE_MINIO names the MinIO executable, or if it is on the PATH. */
class MinioContractTest extends ObjectStoreContract {
    @Override
    Backend startBackend(Path directory) throws Exception {
        Optional<Path> executable = findExecutable();
        assumeTrue(executable.isPresent(), "minio is not installed");
        String address;
        try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            address = "127.0.0.1:" + socket.getLocalPort();
        }
        ProcessBuilder builder =
                new ProcessBuilder(
                                executable.get().toString(),
                                "server",
                                "--quiet",
                                "--certs-dir",
                                "certs",
                                "--address",
                                address,
                                "data")
                        .directory(directory.toFile())
                        .redirectErrorStream(true)
                        .redirectOutput(directory.resolve("minio.log").toFile());
        builder.environment()
                .putAll(
                        Map.of(
                                "MINIO_ROOT_USER", ACCESS_KEY.id(),
                                "MINIO_ROOT_PASSWORD", ACCESS_KEY.secret(),
                                "MINIO_UPDATE", "off",
                                "MINIO_BROWSER", "off",
                                "MINIO_CALLHOME_ENABLE", "off"));
        Process process = builder.start();
        URI endpoint = URI.create("http://" + address);
        try (S3Client client = StoreFixtures.createSdkClient(endpoint)) {
            StoreFixtures.waitUntil(() -> createBucket(client));
        } catch (Exception | AssertionError e) {
            process.destroyForcibly();
            throw e;
        }
        S3Config config =
                S3Config.createDefault()
                        .withEndpoint(endpoint, ACCESS_KEY)
                        .withPartBytes(PART_BYTES);
        return new Backend(
                ObjectStores.createStore(config),
                "s3://data",
                () -> process.destroyForcibly().waitFor());
    }

    private static boolean createBucket(S3Client client) {
        try {
            client.createBucket(request -> request.bucket("data"));
            return true;
        } catch (SdkException _) {
            return false;
        }
    }

    private static Optional<Path> findExecutable() {
        return Optional.ofNullable(System.getenv("SPOTLINE_MINIO"))
                .map(Path::of)
                .or(
                        () ->
                                Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                                        .map(directory -> Path.of(directory, "minio"))
                                        .filter(Files::isExecutable)
                                        .findFirst());
    }
}
