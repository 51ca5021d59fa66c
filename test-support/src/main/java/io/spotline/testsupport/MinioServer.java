package io.spotline.testsupport;

import io.spotline.storage.s3.S3Config.AccessKey;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;

/** A MinIO process, for tests against an independent implementation of S3. */
public final class MinioServer implements AutoCloseable {
    private static final String PROGRAM_NAME = "minio";

    private final Process process;

    private MinioServer(Process process) {
        this.process = process;
    }

    public static boolean isInstalled() {
        return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
                .anyMatch(entry -> Files.isExecutable(Path.of(entry, PROGRAM_NAME)));
    }

    /**
     * Starts a server with the empty bucket {@code bucketName}, and with its data and log in {@code
     * directory}. Returns before {@code endpoint} accepts requests.
     */
    public static MinioServer startServer(
            Path directory, URI endpoint, AccessKey accessKey, String bucketName)
            throws IOException {
        // MinIO treats a directory in its data directory as a bucket.
        Files.createDirectories(directory.resolve("data").resolve(bucketName));
        ProcessBuilder builder =
                new ProcessBuilder(
                                PROGRAM_NAME,
                                "server",
                                "--quiet",
                                "--certs-dir=certs",
                                "--address=" + endpoint.getAuthority(),
                                "data")
                        .directory(directory.toFile())
                        .redirectErrorStream(true)
                        .redirectOutput(directory.resolve("minio.log").toFile());
        builder.environment()
                .putAll(
                        Map.of(
                                "MINIO_ROOT_USER", accessKey.id(),
                                "MINIO_ROOT_PASSWORD", accessKey.secret(),
                                "MINIO_UPDATE", "off",
                                "MINIO_BROWSER", "off",
                                "MINIO_CALLHOME_ENABLE", "off"));
        return new MinioServer(builder.start());
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
