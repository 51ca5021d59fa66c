package io.spotline.worker.shuffle;

import io.spotline.execution.partition.Compression;
import io.spotline.execution.partition.PartitionWriter;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.StageKey;
import io.spotline.protocol.security.Credentials;
import io.spotline.protocol.transport.Addresses;
import io.spotline.protocol.transport.Transport;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.disk.DataDirectory;
import io.spotline.worker.disk.JarCache;
import io.spotline.worker.disk.PartitionId;
import io.spotline.worker.disk.PartitionStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/**
 * Measures the CPU time that one process needs to serve, fetch and verify shuffle blocks.
 * Arguments: the slice size in bytes, and whether to use TLS. See journal/shuffle-transport.md.
 */
final class FetchBenchmark {
    private static final int PEER_COUNT = 24;
    private static final int PARTITION_COUNT = 288;
    private static final long STAGE_BYTES = 600_000_000;
    private static final int ROUND_COUNT = 8;

    private FetchBenchmark() {}

    static void main(String[] arguments) throws Exception {
        int sliceBytes = Integer.parseInt(arguments[0]);
        int bucketCount = (int) (STAGE_BYTES / PARTITION_COUNT / sliceBytes);
        Path root = Files.createTempDirectory("fetch-benchmark");
        Credentials credentials = Credentials.createBundle(root.resolve("credentials"));
        Transport transport = new Transport(credentials, "reader", 1);
        WorkerLoop loop =
                new WorkerLoop(transport.getEventLoops().next(), Throwable::printStackTrace);
        DataDirectory directory = new DataDirectory(root, 1);
        PartitionStore holder = new PartitionStore(loop, _ -> {}, directory, Long.MAX_VALUE);
        int port =
                new PartitionServer(
                                credentials,
                                1,
                                holder,
                                new JarCache(directory),
                                new BroadcastRelay(),
                                new CopyCpuMeter())
                        .bindPort(Addresses.parseAddress("127.0.0.1:0"));
        LocationUpdate.Builder update = LocationUpdate.newBuilder();
        for (int index = 0; index < PEER_COUNT; index++) {
            update.addPeers(
                    Peer.newBuilder().setWorkerId(index + 2).setHost("127.0.0.1").setPort(port));
        }
        for (int index = 0; index < PARTITION_COUNT; index++) {
            update.addDigests(writePartition(holder, index, bucketCount, sliceBytes))
                    .addPrimaryHolders(1 + index % PEER_COUNT)
                    .addAlternateHolders(0);
        }
        LocationTable table = new LocationTable(StageKey.getDefaultInstance());
        table.applyUpdate(update.build());
        PeerClient.Settings settings =
                new PeerClient.Settings(
                        credentials, Duration.ofMinutes(1), Boolean.parseBoolean(arguments[1]));
        FetchContext context =
                new FetchContext(
                        1,
                        loop,
                        directory,
                        new PartitionStore(loop, _ -> {}, directory, 0),
                        new PeerClient(loop, _ -> {}, transport, settings),
                        new BroadcastRelay(),
                        new MemoryPool(256 << 20));
        StringBuilder results = new StringBuilder("CPU-seconds per GB in each round:");
        for (int round = 0; round < ROUND_COUNT; round++) {
            long startNanos = getCpuNanos();
            long byteCount = 0;
            for (int bucket = 0; bucket < bucketCount; bucket++) {
                byteCount += fetchBucket(context, table, bucket);
            }
            results.append(" %.2f".formatted((double) (getCpuNanos() - startNanos) / byteCount));
        }
        System.out.println(results);
        DataDirectory.deleteTree(root);
    }

    private static long writePartition(
            PartitionStore holder, int partitionIndex, int bucketCount, int sliceBytes)
            throws IOException {
        PartitionId id = new PartitionId(0, 0, partitionIndex);
        Path file = holder.allocateFile(id);
        byte[] records = new byte[sliceBytes];
        new Random(partitionIndex).nextBytes(records);
        try (PartitionWriter writer = new PartitionWriter(file, bucketCount, Compression.NONE)) {
            for (int bucket = 0; bucket < bucketCount; bucket++) {
                writer.appendRecords(bucket, records, 0, records.length);
            }
            PartitionInfo index = writer.finishFile(bucketCount);
            PartitionInfo info =
                    PartitionInfo.newBuilder()
                            .setKey(id.toKey())
                            .setDigest(index.getDigest())
                            .build();
            holder.addPartition(info, partitionIndex + 1, file);
            return index.getDigest();
        }
    }

    private static long fetchBucket(FetchContext context, LocationTable table, int bucket) {
        InputRange range =
                InputRange.newBuilder()
                        .setEndPartition(PARTITION_COUNT)
                        .setFirstBucket(bucket)
                        .setEndBucket(bucket + 1)
                        .build();
        CompletableFuture<Long> byteCount = new CompletableFuture<>();
        context.loop()
                .postAction(
                        () -> {
                            InputFetch fetch = InputFetch.startFetch(context, table, range);
                            fetch.addCompletionListener(
                                    () -> byteCount.complete(consumeFetch(fetch)));
                        });
        return byteCount.join();
    }

    private static long consumeFetch(InputFetch fetch) {
        long byteCount = fetch.getSegments().stream().mapToLong(MemorySegment::byteSize).sum();
        fetch.releaseFetch();
        return byteCount;
    }

    private static long getCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
