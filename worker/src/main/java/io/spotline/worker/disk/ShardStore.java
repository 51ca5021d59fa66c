package io.spotline.worker.disk;

import io.spotline.plan.GridColumns;
import io.spotline.protocol.message.Codeword;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.message.ShardChunk;
import io.spotline.protocol.message.ShardHeader;
import io.spotline.protocol.message.ShardInventory;
import io.spotline.protocol.message.ShardUsage;
import io.spotline.protocol.message.StageKey;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.concurrent.EventSink;
import io.spotline.worker.concurrent.WorkerLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shards that this worker holds as a relay: one append-only file per stage, and an index in
 * memory. Readers verify what they get, and the store reports nothing. Thread-safe, but see {@link
 * OpenFile} on interrupts.
 */
public final class ShardStore {
    private static final Logger LOG = LoggerFactory.getLogger(ShardStore.class);

    /** The rest of the disk budget is for the output of tasks, which cannot be refused. */
    private static final double MAX_DISK_SHARE = 0.8;

    /** The inventory of this many shards fits in a registration beside that of the partitions. */
    private static final int MAX_SHARD_COUNT = 250_000;

    private static final long MAX_INDEX_BYTES = Runtime.getRuntime().maxMemory() / 16;
    private static final int INDEX_BYTES_PER_SHARD = 640;
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);

    private final WorkerLoop loop;
    private final PartitionStore partitions;
    private final Set<Long> jobIds = new HashSet<>();
    private final Map<StageKey, StageFile> filesByStage = new HashMap<>();
    private long indexBytes;
    private int shardCount;
    private ShardUsage reportedUsage = ShardUsage.getDefaultInstance();

    /** Identifies a shard within its stage. */
    public record ShardId(int partitionIndex, long digest, int shardIndex) {}

    /** A whole shard, whose header has its checksum and lacks the sizes of its buckets. */
    public record OpenShard(ShardHeader header, FileSlice slice) implements ReadableSlice {
        @Override
        public long fileId() {
            return slice.fileId();
        }

        @Override
        public long length() {
            return slice.length();
        }

        @Override
        public void readFully(long sliceOffset, ByteBuffer target) throws IOException {
            slice.readFully(sliceOffset, target);
        }

        @Override
        public void close() {
            slice.close();
        }
    }

    private static final class StageFile {
        final OpenFile file;
        final Map<ShardId, Shard> completeShards = new HashMap<>();
        final Map<Long, Shard> shardsByUploadId = new HashMap<>();
        long reservedBytes;
        long indexBytes;

        StageFile(OpenFile file) {
            this.file = file;
        }
    }

    private static final class Shard {
        /** Its file id is the upload id. */
        final FileSlice slice;

        final long[] bucketOffsets;
        ShardHeader header;

        /** -1 until a chunk has been written, since a shard can be empty. */
        long receivedBytes = -1;

        boolean isVerifying;

        Shard(FileSlice slice, ShardHeader header) {
            this.slice = slice;
            this.header = header.toBuilder().clearBucketBytes().build();
            bucketOffsets = new long[header.getBucketBytesCount() + 1];
            for (int index = 0; index < header.getBucketBytesCount(); index++) {
                bucketOffsets[index + 1] = bucketOffsets[index] + header.getBucketBytes(index);
            }
        }

        @Nullable FileSlice findBuckets(int column, int firstBucket, int endBucket) {
            Codeword codeword = header.getCodeword();
            if (column >= codeword.getStripeBytesCount()) {
                return null;
            }
            int stripeStart =
                    GridColumns.computeFirstBucket(
                            codeword.getBucketCount(), codeword.getStripeBytesCount(), column);
            if (firstBucket < stripeStart || endBucket - stripeStart >= bucketOffsets.length) {
                return null;
            }
            long offset = bucketOffsets[firstBucket - stripeStart];
            long length = bucketOffsets[endBucket - stripeStart] - offset;
            if (length == 0) {
                return slice.getRange(0, 0);
            }
            if (codeword.getOmittedBytesCount() == 0
                    || codeword.getOmittedBytes(column) == 0
                    || offset + length <= codeword.getOmittedOffsets(column)) {
                return slice.getRange(offset, length);
            }
            long shardOffset = offset - codeword.getOmittedBytes(column);
            return shardOffset >= codeword.getOmittedOffsets(column)
                    ? slice.getRange(shardOffset, length)
                    : null;
        }
    }

    public ShardStore(WorkerLoop loop, PartitionStore partitions) {
        this.loop = loop;
        this.partitions = partitions;
    }

    public synchronized void addJob(long jobId) {
        jobIds.add(jobId);
    }

    public synchronized void deleteJob(long jobId) {
        jobIds.remove(jobId);
        filesByStage.keySet().stream()
                .filter(stage -> stage.getJobId() == jobId)
                .toList()
                .forEach(this::deleteStage);
    }

    public synchronized void deleteStage(StageKey stage) {
        StageFile stageFile = filesByStage.remove(stage);
        if (stageFile != null) {
            partitions.releaseBytes(stageFile.reservedBytes);
            indexBytes -= stageFile.indexBytes;
            shardCount -= stageFile.shardsByUploadId.size();
            loop.runDiskAction(stageFile.file::release);
        }
    }

    /** Returns the indexes of the chunks that are stored. A repeated chunk has no effect. */
    public BitSet storeChunks(ReadRequest request) {
        BitSet storedChunks = new BitSet();
        for (int index = 0; index < request.getShardChunksCount(); index++) {
            try {
                storeChunk(
                        request.getStage(),
                        getShardId(request, index),
                        request.getShardChunks(index));
                storedChunks.set(index);
            } catch (IOException e) {
                LOG.debug("Refusing {}: {}", getShardId(request, index), e.toString());
            }
        }
        return storedChunks;
    }

    public static ShardId getShardId(ReadRequest request, int index) {
        return new ShardId(
                request.getPartitionIndexes(index),
                request.getDigests(index),
                request.getShardIndexes(index));
    }

    private void storeChunk(StageKey stage, ShardId id, ShardChunk chunk) throws IOException {
        long endOffset = chunk.getOffset() + chunk.getData().size();
        StageFile stageFile;
        Shard shard;
        synchronized (this) {
            stageFile = getStageFile(stage);
            shard = stageFile.shardsByUploadId.get(chunk.getUploadId());
            if (shard == null) {
                shard = addShard(stageFile, chunk);
            }
            if (endOffset <= shard.receivedBytes) {
                return;
            }
            if (chunk.getOffset() != Math.max(0, shard.receivedBytes)
                    || endOffset > shard.slice.length()) {
                throw new IOException(
                        "offset=%d does not continue receivedBytes=%d"
                                .formatted(chunk.getOffset(), shard.receivedBytes));
            }
            stageFile.file.retain();
        }
        try (FileSlice slice = shard.slice) {
            slice.writeFully(chunk.getOffset(), chunk.getData().asReadOnlyByteBuffer());
        }
        synchronized (this) {
            shard.receivedBytes = Math.max(shard.receivedBytes, endOffset);
            if (endOffset == shard.slice.length()) {
                shard.header = shard.header.toBuilder().setChecksum(chunk.getChecksum()).build();
                stageFile.completeShards.put(id, shard);
            }
        }
    }

    private StageFile getStageFile(StageKey stage) throws IOException {
        if (!jobIds.contains(stage.getJobId())) {
            throw new IOException("the job is unknown");
        }
        StageFile stageFile = filesByStage.get(stage);
        if (stageFile == null) {
            stageFile =
                    new StageFile(OpenFile.createTemporaryFile(partitions.allocatePath("shards")));
            filesByStage.put(stage, stageFile);
        }
        return stageFile;
    }

    private Shard addShard(StageFile stageFile, ShardChunk chunk) throws IOException {
        if (!chunk.hasHeader()) {
            throw new IOException("the shard's first chunk is absent");
        }
        ShardHeader header = chunk.getHeader();
        long entryBytes = INDEX_BYTES_PER_SHARD + (long) Long.BYTES * header.getBucketBytesCount();
        if (shardCount == MAX_SHARD_COUNT || indexBytes + entryBytes > MAX_INDEX_BYTES) {
            throw new IOException(
                    "the index is full: shardCount=%d, indexBytes=%d"
                            .formatted(shardCount, indexBytes));
        }
        partitions.reserveBytes(header.getShardBytes(), MAX_DISK_SHARE);
        Shard shard =
                new Shard(
                        new FileSlice(
                                stageFile.file,
                                chunk.getUploadId(),
                                stageFile.reservedBytes,
                                header.getShardBytes()),
                        header);
        stageFile.reservedBytes += header.getShardBytes();
        stageFile.indexBytes += entryBytes;
        indexBytes += entryBytes;
        shardCount++;
        stageFile.shardsByUploadId.put(chunk.getUploadId(), shard);
        return shard;
    }

    private @Nullable Shard findShard(StageKey stage, ShardId id) {
        StageFile stageFile = filesByStage.get(stage);
        return stageFile == null ? null : stageFile.completeShards.get(id);
    }

    public synchronized @Nullable OpenShard openShard(StageKey stage, ShardId id) {
        Shard shard = findShard(stage, id);
        if (shard == null) {
            return null;
        }
        shard.slice.file().retain();
        return new OpenShard(shard.header, shard.slice);
    }

    /** Opens a half-open range of buckets. Returns null unless the stripe has all of them. */
    public synchronized @Nullable FileSlice openBuckets(
            StageKey stage, ShardId id, int firstBucket, int endBucket) {
        Shard shard = findShard(stage, id);
        FileSlice slice =
                shard == null ? null : shard.findBuckets(id.shardIndex(), firstBucket, endBucket);
        if (slice != null) {
            slice.file().retain();
        }
        return slice;
    }

    /** Returns whether the stripe is here, so that buckets which it lacks will never arrive. */
    public synchronized boolean hasShard(StageKey stage, ShardId id) {
        return findShard(stage, id) != null;
    }

    /** Drops a shard unless its checksum is correct, because a reader has received bad bytes. */
    public synchronized void startVerification(StageKey stage, ShardId id) {
        Shard shard = findShard(stage, id);
        if (shard != null && !shard.isVerifying) {
            shard.isVerifying = true;
            shard.slice.file().retain();
            int checksum = shard.header.getChecksum();
            loop.runDiskAction(
                    () ->
                            finishVerification(
                                    stage, id, shard, verifyAndCloseSlice(shard.slice, checksum)));
        }
    }

    private static boolean verifyAndCloseSlice(FileSlice slice, int expectedChecksum) {
        try (slice) {
            return slice.computeChecksum() == expectedChecksum;
        } catch (IOException _) {
            return false;
        }
    }

    private synchronized void finishVerification(
            StageKey stage, ShardId id, Shard shard, boolean isValid) {
        shard.isVerifying = false;
        StageFile stageFile = filesByStage.get(stage);
        if (!isValid && stageFile != null && stageFile.completeShards.remove(id, shard)) {
            LOG.warn("Dropping the corrupt {} of stageIndex={}", id, stage.getStageIndex());
        }
    }

    private static int getColumnCount(Shard shard) {
        return shard.header.getCodeword().getStripeBytesCount();
    }

    /** Reports each change of the used space, which the leader cannot derive from codewords. */
    public void startReports(EventSink events) {
        loop.scheduleAction(
                REPORT_INTERVAL,
                () -> {
                    ShardUsage previousUsage = reportedUsage;
                    if (!takeUsage().equals(previousUsage)) {
                        events.reportEvent(WorkerEvent.newBuilder().setShardUsage(reportedUsage));
                    }
                    startReports(events);
                });
    }

    /** Call on the loop. The result counts as reported. */
    public synchronized ShardUsage takeUsage() {
        ShardUsage.Builder usage = ShardUsage.newBuilder();
        filesByStage.forEach(
                (stage, file) -> usage.addStages(stage).addByteCounts(file.reservedBytes));
        reportedUsage = usage.build();
        return reportedUsage;
    }

    public synchronized List<ShardInventory> listShards() {
        Map<ShardInventory, ShardInventory.Builder> inventoriesByGroup = new HashMap<>();
        filesByStage.forEach(
                (stage, stageFile) ->
                        stageFile.completeShards.forEach(
                                (id, shard) ->
                                        inventoriesByGroup
                                                .computeIfAbsent(
                                                        describeGroup(stage, id, shard),
                                                        ShardInventory::toBuilder)
                                                .addPartitionIndexes(id.partitionIndex())
                                                .addDigests(id.digest())));
        return inventoriesByGroup.values().stream().map(ShardInventory.Builder::build).toList();
    }

    private static ShardInventory describeGroup(StageKey stage, ShardId id, Shard shard) {
        return ShardInventory.newBuilder()
                .setStage(stage)
                .setRowIndex(shard.header.getRowIndex())
                .setColumnCount(getColumnCount(shard))
                .setShardIndex(id.shardIndex())
                .build();
    }
}
