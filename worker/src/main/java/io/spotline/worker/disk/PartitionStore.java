package io.spotline.worker.disk;

import io.spotline.execution.partition.PartitionFile;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.concurrent.EventSink;
import io.spotline.worker.concurrent.WorkerLoop;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The inventory: partition files, and the sink parts that this worker has uploaded. Any thread may
 * find, open and verify partitions; only the worker loop changes or lists the inventory.
 */
public final class PartitionStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionStore.class);

    private final WorkerLoop loop;
    private final EventSink events;
    private final DataDirectory directory;
    private final long budgetBytes;
    private final Map<PartitionId, StoredPartition> partitions = new ConcurrentHashMap<>();
    private final Map<PartitionId, PartitionInfo> sinkParts = new HashMap<>();
    private final Set<Long> verifyingFileIds = ConcurrentHashMap.newKeySet();
    private final OpenFileCache openFiles = new OpenFileCache();
    private long usedBytes;

    public PartitionStore(
            WorkerLoop loop, EventSink events, DataDirectory directory, long budgetBytes) {
        this.loop = loop;
        this.events = events;
        this.directory = directory;
        this.budgetBytes = budgetBytes;
    }

    public Path allocateFile(PartitionId id) {
        return directory.allocatePath(id.toString(), ".partition");
    }

    public long getBudgetBytes() {
        return budgetBytes;
    }

    public List<PartitionInfo> listPartitions() {
        List<PartitionInfo> inventory = new ArrayList<>(sinkParts.values());
        partitions.values().forEach(partition -> inventory.add(partition.info()));
        return inventory;
    }

    /** Returns the partition if this worker has it with {@code digest}. */
    public @Nullable StoredPartition findPartition(PartitionId id, long digest) {
        StoredPartition partition = partitions.get(id);
        if (partition == null || partition.info().getDigest() == digest) {
            return partition;
        }
        // Readers get their digests from the leader, so no one will ever read this file.
        loop.postAction(() -> dropPartition(partition, "a reader expects another digest"));
        return null;
    }

    /**
     * Takes ownership of the file. If the inventory already has the partition, readers keep the
     * existing file and the new one is deleted.
     *
     * @throws IOException after deleting the file, if it exceeds the disk budget
     */
    public void addPartition(StoredPartition partition) throws IOException {
        if (partitions.containsKey(partition.getId())) {
            deleteFiles(List.of(partition));
            return;
        }
        long storedBytes = partition.info().getStoredBytes();
        if (usedBytes + storedBytes > budgetBytes) {
            deleteFiles(List.of(partition));
            throw new IOException(
                    "storedBytes=%d and usedBytes=%d exceed diskBudgetBytes=%d"
                            .formatted(storedBytes, usedBytes, budgetBytes));
        }
        usedBytes += storedBytes;
        partitions.put(partition.getId(), partition);
    }

    public void addSinkPart(PartitionInfo part) {
        sinkParts.put(PartitionId.fromKey(part.getKey()), part);
    }

    /** Records an upload, if the inventory has the partition with the digest of {@code info}. */
    public void recordObjectId(PartitionInfo info) {
        PartitionId id = PartitionId.fromKey(info.getKey());
        StoredPartition partition = partitions.get(id);
        if (partition != null && partition.info().getDigest() == info.getDigest()) {
            PartitionInfo uploaded =
                    partition.info().toBuilder().setObjectId(info.getObjectId()).build();
            partitions.put(id, new StoredPartition(uploaded, partition.fileId(), partition.file()));
        }
    }

    public void deletePartitions(Collection<PartitionId> ids) {
        List<StoredPartition> deleted = new ArrayList<>();
        for (PartitionId id : ids) {
            sinkParts.remove(id);
            StoredPartition partition = partitions.remove(id);
            if (partition != null) {
                usedBytes -= partition.info().getStoredBytes();
                deleted.add(partition);
            }
        }
        if (!deleted.isEmpty()) {
            deleteFiles(deleted);
        }
    }

    public void deleteJob(long jobId) {
        sinkParts.keySet().removeIf(id -> id.jobId() == jobId);
        deletePartitions(partitions.keySet().stream().filter(id -> id.jobId() == jobId).toList());
    }

    private void deleteFiles(List<StoredPartition> deleted) {
        loop.runBlocking(
                () -> {
                    for (StoredPartition partition : deleted) {
                        openFiles.removeEntry(partition.fileId());
                        DataDirectory.deleteTree(partition.file());
                    }
                });
    }

    /**
     * Opens a half-open range of buckets. Returns null if the partition is absent or unreadable.
     */
    public @Nullable FileSlice openBuckets(
            PartitionId id, long digest, int firstBucket, int endBucket) {
        return openSlice(id, digest, index -> index.getByteRange(firstBucket, endBucket));
    }

    /** Opens a whole file. Returns null if the partition is absent or unreadable. */
    public @Nullable FileSlice openWholeFile(PartitionId id, long digest) {
        return openSlice(
                id, digest, index -> new PartitionFile.ByteRange(0, index.getStoredBytes()));
    }

    private @Nullable FileSlice openSlice(
            PartitionId id,
            long digest,
            Function<PartitionFile, PartitionFile.ByteRange> rangeSelector) {
        StoredPartition partition = findPartition(id, digest);
        if (partition == null) {
            reportIfAbsent(id);
            return null;
        }
        OpenFileCache.Entry entry = openFiles.acquireEntry(partition.fileId());
        if (entry == null) {
            try {
                entry = openFiles.loadEntry(partition);
            } catch (IOException _) {
                startVerification(id, digest);
                return null;
            }
            if (!isInInventory(partition)) {
                // A concurrent deletion missed the descriptor, which would pin the disk space.
                openFiles.removeEntry(partition.fileId());
            }
        }
        try {
            PartitionFile.ByteRange range = rangeSelector.apply(entry.index());
            return new FileSlice(entry.file(), partition.fileId(), range.offset(), range.length());
        } catch (RuntimeException e) {
            entry.file().release();
            throw e;
        }
    }

    /**
     * Verifies a partition in the background, because a read of it failed or returned bad bytes.
     */
    public void startVerification(PartitionId id, long digest) {
        StoredPartition partition = findPartition(id, digest);
        if (partition != null && verifyingFileIds.add(partition.fileId())) {
            loop.runBlocking(
                    () -> verifyPartition(partition),
                    _ -> verifyingFileIds.remove(partition.fileId()));
        }
    }

    /** Reads the whole file. If it is bad or missing, drops it, reports that and returns false. */
    public boolean verifyPartition(StoredPartition partition) {
        try {
            StoredPartition.verifyFile(partition.file(), partition.info().getDigest());
            return true;
        } catch (ClosedByInterruptException _) {
            return false;
        } catch (IOException e) {
            loop.postAction(() -> dropPartition(partition, e.toString()));
            return false;
        }
    }

    /**
     * Corrects a leader that lists this worker as a holder of a partition that it lacks, for which
     * readers would wait forever. That happens if a deletion crosses the report of a second
     * arrival.
     */
    public void reportIfAbsent(PartitionId id) {
        loop.postAction(
                () -> {
                    if (!partitions.containsKey(id)) {
                        events.reportEvent(
                                WorkerEvent.newBuilder().setCorruptPartition(id.toKey()));
                    }
                });
    }

    private void dropPartition(StoredPartition partition, String reason) {
        if (isInInventory(partition)) {
            LOG.warn("Dropping corrupt partition {}: {}", partition.getId(), reason);
            deletePartitions(List.of(partition.getId()));
            events.reportEvent(
                    WorkerEvent.newBuilder().setCorruptPartition(partition.info().getKey()));
        }
    }

    private boolean isInInventory(StoredPartition partition) {
        StoredPartition current = partitions.get(partition.getId());
        return current != null && current.fileId() == partition.fileId();
    }

    @Override
    public void close() {
        openFiles.removeAllEntries();
    }
}
