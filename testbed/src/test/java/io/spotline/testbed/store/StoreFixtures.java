package io.spotline.testbed.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.storage.manifest.OutputCommit;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.s3.S3Config.AccessKey;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

final class StoreFixtures {
    static final AccessKey ACCESS_KEY = new AccessKey("dummyaccess", "dummysecret123");
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    interface IndexedTask<T> {
        T runTask(int index) throws Exception;
    }

    private StoreFixtures() {}

    static byte[] generateBytes(int length) {
        byte[] content = new byte[length];
        new Random(length).nextBytes(content);
        return content;
    }

    /** Returns an SDK client with default settings, which sends aws-chunked bodies. */
    static S3Client createSdkClient(URI endpoint) {
        return S3Client.builder()
                .endpointOverride(Objects.requireNonNull(endpoint, "endpoint"))
                .forcePathStyle(true)
                .region(Region.US_EAST_1)
                .credentialsProvider(
                        StaticCredentialsProvider.create(
                                AwsBasicCredentials.create(ACCESS_KEY.id(), ACCESS_KEY.secret())))
                .build();
    }

    /** Writes a committed and a losing attempt for each of three partitions of "counts". */
    static OutputCommit writeAttempts(ObjectStore store, String outputUri, long jobId)
            throws IOException {
        List<OutputCommit.Part> parts = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            byte[] content = formatPart(jobId, index).getBytes(UTF_8);
            store.putBytes(
                    OutputLayout.getAttemptUri(
                            outputUri, jobId, "counts", ".tsv", index, 9 - index),
                    content);
            store.putBytes(
                    OutputLayout.getAttemptUri(
                            outputUri, jobId, "counts", ".tsv", index, 100 + index),
                    new byte[1]);
            parts.add(
                    new OutputCommit.Part(
                            9 - index, content.length, Hashing.xxh3_64().hashBytesToLong(content)));
        }
        return new OutputCommit(
                outputUri,
                jobId,
                List.of(
                        new OutputCommit.Output("counts", ".tsv", parts),
                        new OutputCommit.Output("empty", "", List.of())));
    }

    static String formatPart(long jobId, int partitionIndex) {
        return "job " + jobId + " partition " + partitionIndex + "\n";
    }

    static <T> List<T> runConcurrently(int threadCount, IndexedTask<T> task) throws Exception {
        CyclicBarrier barrier = new CyclicBarrier(threadCount);
        List<Callable<T>> callables = new ArrayList<>();
        for (int index = 0; index < threadCount; index++) {
            int taskIndex = index;
            callables.add(
                    () -> {
                        barrier.await();
                        return task.runTask(taskIndex);
                    });
        }
        try (var executor = Executors.newFixedThreadPool(threadCount)) {
            List<T> results = new ArrayList<>();
            for (Future<T> future : executor.invokeAll(callables)) {
                results.add(future.get());
            }
            return results;
        }
    }

    static <T> Future<T> startTask(Callable<T> callable) {
        FutureTask<T> task = new FutureTask<>(callable);
        Thread.ofPlatform().daemon().start(task);
        return task;
    }
}
