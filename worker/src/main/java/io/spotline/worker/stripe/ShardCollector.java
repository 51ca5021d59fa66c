package io.spotline.worker.stripe;

import io.spotline.format.partition.CorruptPartitionException;
import io.spotline.protocol.message.Codeword;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.Relays;
import io.spotline.protocol.message.ShardHeader;
import io.spotline.protocol.message.StageKey;
import io.spotline.protocol.message.Transfer;
import io.spotline.worker.concurrent.Cancellation;
import io.spotline.worker.disk.FileSlice;
import io.spotline.worker.disk.ShardStore;
import io.spotline.worker.shuffle.FetchContext;
import io.spotline.worker.shuffle.PeerDownloader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads enough valid shards of one codeword to decode it: the data shards first, and a further
 * one for each that is absent, invalid or slow. Confined to the thread of the transfer.
 */
final class ShardCollector {
    private static final Logger LOG = LoggerFactory.getLogger(ShardCollector.class);
    private static final Duration STALL_TIMEOUT = Duration.ofMillis(500);

    /** If more downloads stall at once, this worker's own link is the probable cause. */
    private static final int MAX_REPLACEMENTS_PER_TIMEOUT = 4;

    private final FetchContext context;
    private final Transfer transfer;
    private final Path directory;
    private final Cancellation cancellation = new Cancellation();
    private final BlockingQueue<Result> results = new LinkedBlockingQueue<>();
    private final SortedMap<Integer, Peer> unreadRelaysByShard = new TreeMap<>();
    private final Map<Codeword, Shards> shardsByCodeword = new HashMap<>();
    private final Set<Integer> pendingIndexes = new HashSet<>();
    private final List<CompletableFuture<Boolean>> downloadEnds = new ArrayList<>();

    /** The pending downloads that have not stalled, with their lengths at the last timeout. */
    private final Map<Integer, Long> activeBytesByShard = new HashMap<>();

    private final Set<Integer> unreachableIndexes = new HashSet<>();

    /** Verified shards of one codeword, by index. */
    record Shards(ShardHeader header, CodewordLayout layout, SortedMap<Integer, Path> files) {}

    /** {@code header} is null unless the shard is valid. */
    private record Result(int shardIndex, @Nullable ShardHeader header, boolean isUnreachable) {}

    ShardCollector(FetchContext context, Transfer transfer, Path directory) {
        this.context = context;
        this.transfer = transfer;
        this.directory = directory;
        Relays relays = transfer.getRelays();
        for (int index = 0; index < relays.getShardIndexesCount(); index++) {
            unreadRelaysByShard.put(relays.getShardIndexes(index), relays.getPeers(index));
        }
    }

    /**
     * Returns, or throws, after all downloads have stopped.
     *
     * @throws CorruptPartitionException if too few valid shards exist
     */
    Shards collectShards() throws IOException {
        try {
            while (true) {
                for (Shards shards : shardsByCodeword.values()) {
                    if (shards.files().size() >= shards.layout().getDataCount()) {
                        return shards;
                    }
                }
                startDownloads();
                if (pendingIndexes.isEmpty()) {
                    throw createFailure();
                }
                Result result = results.poll(STALL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
                if (result == null) {
                    removeStalledDownloads();
                } else {
                    recordResult(result);
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the decoding was cancelled");
        } finally {
            cancellation.interruptThreads();
            downloadEnds.forEach(CompletableFuture::join);
        }
    }

    private void startDownloads() {
        Shards best =
                shardsByCodeword.values().stream()
                        .max(Comparator.comparingInt(shards -> shards.files().size()))
                        .orElse(null);
        Set<Integer> expectedIndexes = new HashSet<>(activeBytesByShard.keySet());
        if (best != null) {
            expectedIndexes.addAll(best.files().keySet());
        }
        for (int shardIndex : List.copyOf(unreadRelaysByShard.keySet())) {
            if (expectedIndexes.size() < transfer.getRelays().getColumnCount()

                    // Another codeword can still become complete.
                    || (pendingIndexes.isEmpty() && shardsByCodeword.size() > 1)) {
                expectedIndexes.add(shardIndex);
                startDownload(
                        shardIndex, Objects.requireNonNull(unreadRelaysByShard.remove(shardIndex)));
            }
        }
    }

    private void startDownload(int shardIndex, Peer relay) {
        pendingIndexes.add(shardIndex);
        activeBytesByShard.put(shardIndex, 0L);
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        downloadEnds.add(end);
        context.loop()
                .runBlocking(
                        () -> {
                            try {
                                // An interrupt would close the local store's file for all readers.
                                results.add(
                                        relay.getWorkerId() == context.workerId()
                                                ? readShard(shardIndex, relay)
                                                : cancellation.runInterruptibly(
                                                        () -> readShard(shardIndex, relay)));
                            } finally {
                                end.complete(true);
                            }
                        });
    }

    /** Runs on a thread of its own. */
    private Result readShard(int shardIndex, Peer relay) {
        Path file = getFile(shardIndex);
        ShardStore.ShardId id =
                new ShardStore.ShardId(
                        transfer.getKey().getPartitionIndex(), transfer.getDigest(), shardIndex);
        StageKey stage =
                StageKey.newBuilder()
                        .setJobId(transfer.getKey().getJobId())
                        .setStageIndex(transfer.getKey().getStageIndex())
                        .build();
        try {
            ShardHeader header =
                    relay.getWorkerId() == context.workerId()
                            ? copyLocalShard(stage, id, file)
                            : new PeerDownloader(context.loop(), context.peers())
                                    .downloadShard(relay, stage, id, file);
            return new Result(
                    shardIndex, header != null && isValid(header, file) ? header : null, false);
        } catch (PeerDownloader.FileAbsentException | EOFException _) {
            return new Result(shardIndex, null, false);
        } catch (IOException e) {
            LOG.debug("Cannot read {}: {}", id, e.toString());
            return new Result(shardIndex, null, true);
        }
    }

    private @Nullable ShardHeader copyLocalShard(StageKey stage, ShardStore.ShardId id, Path file)
            throws IOException {
        try (ShardStore.OpenShard shard = context.shards().openShard(stage, id)) {
            if (shard == null) {
                return null;
            }
            try (FileSlice copy = FileSlice.createFile(file, shard.length())) {
                shard.slice().copyTo(copy);
            }
            return shard.header();
        }
    }

    private boolean isValid(ShardHeader header, Path file) throws IOException {
        try (FileSlice shard = FileSlice.openFile(file)) {
            return header.getCodeword().getStripeBytesCount()
                            == transfer.getRelays().getColumnCount()
                    && shard.length() == header.getShardBytes()
                    && shard.computeChecksum() == header.getChecksum();
        }
    }

    private Path getFile(int shardIndex) {
        return directory.resolve(Integer.toString(shardIndex));
    }

    private void recordResult(Result result) {
        pendingIndexes.remove(result.shardIndex());
        activeBytesByShard.remove(result.shardIndex());
        ShardHeader header = result.header();
        if (header != null) {
            shardsByCodeword
                    .computeIfAbsent(
                            header.getCodeword(),
                            codeword ->
                                    new Shards(
                                            header, new CodewordLayout(codeword), new TreeMap<>()))
                    .files()
                    .put(result.shardIndex(), getFile(result.shardIndex()));
        } else if (result.isUnreachable()) {
            unreachableIndexes.add(result.shardIndex());
        }
    }

    private void removeStalledDownloads() {
        List<Integer> stalledIndexes = new ArrayList<>();
        for (Map.Entry<Integer, Long> entry : activeBytesByShard.entrySet()) {
            long byteCount = getFile(entry.getKey()).toFile().length();
            if (entry.setValue(byteCount) == byteCount) {
                stalledIndexes.add(entry.getKey());
            }
        }
        stalledIndexes.stream()
                .limit(MAX_REPLACEMENTS_PER_TIMEOUT)
                .forEach(activeBytesByShard::remove);
    }

    private IOException createFailure() {
        boolean mayExist = unreachableIndexes.size() >= transfer.getRelays().getColumnCount();
        int validCount = 0;
        for (Shards shards : shardsByCodeword.values()) {
            Set<Integer> possibleIndexes = new HashSet<>(unreachableIndexes);
            possibleIndexes.addAll(shards.files().keySet());
            mayExist |= possibleIndexes.size() >= shards.layout().getDataCount();
            validCount = Math.max(validCount, shards.files().size());
        }
        String message =
                "too few shards: columnCount=%d, validCount=%d, unreachableCount=%d"
                        .formatted(
                                transfer.getRelays().getColumnCount(),
                                validCount,
                                unreachableIndexes.size());
        return mayExist ? new IOException(message) : new CorruptPartitionException(message);
    }
}
