package io.spotline.worker.shuffle;

import io.spotline.format.partition.Compression;
import io.spotline.format.partition.PartitionWriter;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.ReadPriority;
import io.spotline.protocol.message.Relays;
import io.spotline.protocol.message.ShardOrder;
import io.spotline.protocol.message.StageKey;
import io.spotline.protocol.security.Credentials;
import io.spotline.protocol.transport.Addresses;
import io.spotline.protocol.transport.Transport;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.disk.DataDirectory;
import io.spotline.worker.disk.PartitionId;
import io.spotline.worker.disk.PartitionStore;
import io.spotline.worker.disk.ShardStore;
import io.spotline.worker.stripe.ShardSender;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/**
 * A shuffled stage, its server and a reader in one JVM. Each peer is a connection to that server.
 */
final class BenchmarkStage implements AutoCloseable {
    private final Path root = Files.createTempDirectory("fetch-benchmark");
    private final Shape shape;
    private final LocationTable table;
    private final FetchContext context;
    private final ShardSender shardSender;
    private final List<Peer> relays;

    record Shape(int peerCount, int partitionCount, int bucketCount, int sliceBytes) {}

    BenchmarkStage(Shape shape, boolean usesTls) throws IOException {
        this.shape = shape;
        Credentials credentials = Credentials.createBundle(root.resolve("credentials"));
        Transport transport = new Transport(credentials, "reader", 1);
        WorkerLoop loop =
                new WorkerLoop(transport.getEventLoops().next(), Throwable::printStackTrace);
        DataDirectory directory = new DataDirectory(root, 1);
        PartitionStore holder = new PartitionStore(loop, _ -> {}, directory, Long.MAX_VALUE);
        ShardStore relayShards = new ShardStore(loop, holder);
        relayShards.addJob(0);
        PeerSettings settings =
                new PeerSettings(
                        credentials, Duration.ofMinutes(1), Duration.ofMinutes(1), usesTls, "");
        PeerClient peers = new PeerClient(loop, _ -> {}, transport, settings);
        int port =
                new PartitionServer(
                                credentials,
                                1,
                                holder,
                                relayShards,
                                new ChunkServer(),
                                new BroadcastRelay(),
                                new NetworkMeter(),
                                peers)
                        .bindPort(Addresses.parseAddress("127.0.0.1:0"));
        LocationUpdate.Builder update = LocationUpdate.newBuilder();
        for (int index = 0; index < shape.peerCount(); index++) {
            update.addPeers(
                    Peer.newBuilder().setWorkerId(index + 2).setHost("127.0.0.1").setPort(port));
        }
        for (int index = 0; index < shape.partitionCount(); index++) {
            update.addDigests(
                            writePartition(holder, index, shape.bucketCount(), shape.sliceBytes()))
                    .addPrimaryHolders(1 + index % shape.peerCount())
                    .addAlternateHolders(0);
        }
        table = new LocationTable(StageKey.getDefaultInstance());
        table.applyUpdate(update.build());

        context =
                new FetchContext(
                        1,
                        loop,
                        directory,
                        new PartitionStore(loop, _ -> {}, directory, 0),
                        new ShardStore(loop, holder),
                        peers,
                        new BroadcastRelay(),
                        new MemoryPool(512 << 20));
        relays = update.getPeersList();
        shardSender =
                new ShardSender(
                        new FetchContext(
                                1,
                                loop,
                                directory,
                                holder,
                                relayShards,
                                peers,
                                context.relay(),
                                context.memory()),
                        new NetworkMeter());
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

    /** Fetches {@code bucket} of every partition, and returns the number of bytes. */
    long fetchBucket(int bucket) {
        InputRange range =
                InputRange.newBuilder()
                        .setEndPartition(shape.partitionCount())
                        .setFirstBucket(bucket)
                        .setEndBucket(bucket + 1)
                        .build();
        CompletableFuture<Long> byteCount = new CompletableFuture<>();
        context.loop()
                .postAction(
                        () -> {
                            InputFetch fetch =
                                    InputFetch.startFetch(
                                            context, table, range, ReadPriority.READ_PRIORITY_TASK);
                            fetch.addCompletionListener(
                                    () -> byteCount.complete(consumeFetch(fetch)));
                        });
        return byteCount.join();
    }

    /** Sends one shard of a partition to each peer, and waits for their acknowledgements. */
    void sendShards(int partitionIndex, int columnCount) {
        ShardOrder.Builder order =
                ShardOrder.newBuilder()
                        .addKeys(new PartitionId(0, 0, partitionIndex).toKey())
                        .addDigests(table.getDigest(partitionIndex));
        Relays.Builder targets = order.getRelaysBuilder().setColumnCount(columnCount);
        relays.forEach(peer -> targets.addShardIndexes(targets.getPeersCount()).addPeers(peer));
        CompletableFuture<Integer> storedCount = new CompletableFuture<>();
        context.loop()
                .postAction(
                        () ->
                                shardSender.applyOrder(
                                        order.build(),
                                        event ->
                                                storedCount.complete(
                                                        event.getShardsStored()
                                                                .getShardIndexesCount())));
        if (storedCount.join() != relays.size()) {
            throw new IllegalStateException("storedCount=" + storedCount.join());
        }
    }

    /** Returns the TCP segments that the whole network namespace has sent. */
    static long readSegmentCount() throws IOException {
        List<List<String>> rows =
                Files.readAllLines(Path.of("/proc/net/snmp")).stream()
                        .filter(line -> line.startsWith("Tcp:"))
                        .map(line -> List.of(line.split(" ")))
                        .toList();
        return Long.parseLong(rows.get(1).get(rows.get(0).indexOf("OutSegs")));
    }

    private static long consumeFetch(InputFetch fetch) {
        long byteCount = fetch.getSegments().stream().mapToLong(MemorySegment::byteSize).sum();
        fetch.releaseFetch();
        return byteCount;
    }

    static long getCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    @Override
    public void close() throws IOException {
        DataDirectory.deleteTree(root);
    }
}
