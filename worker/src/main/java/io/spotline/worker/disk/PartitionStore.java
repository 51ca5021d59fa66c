package io.spotline.worker.disk;

import io.spotline.format.partition.BucketReport;
import io.spotline.format.partition.CorruptPartitionException;
import io.spotline.format.partition.PartitionFile;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.concurrent.EventSink;
import io.spotline.worker.concurrent.WorkerLoop;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The inventory: partition files, and the sink parts that this worker has uploaded. Any thread may
 * find, open and verify partitions; only the worker loop changes or lists the inventory.
 */
public final class PartitionStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionStore.class);
    // Readers wait for a file that cannot be read, so it is given up after 30 s of that.
    private static final Duration UNREADABLE_RETRY_DELAY = Duration.ofMillis(500);
    private static final int MAX_READ_ATTEMPT_COUNT = 60;

    // Negative, because a piece id is also a file id, like the positive ids of attempts.
    private static final RandomGenerator PIECE_IDS = new SecureRandom();

    private final WorkerLoop loop;
    private final EventSink events;
    private final DataDirectory directory;
    private final long budgetBytes;
    private final Map<PartitionId, StoredPartition> partitions = new ConcurrentHashMap<>();
    private final Map<PartitionId, PartitionInfo> sinkParts = new HashMap<>();
    private final Set<Long> verifyingFileIds = ConcurrentHashMap.newKeySet();
    private final OpenFileCache openFiles = new OpenFileCache();

    private final AtomicLong usedBytes = new AtomicLong();

    private final InventoryJournal journal;
    private volatile LongConsumer cacheEvictor = _ -> {};

    /** The files of these ended jobs count in {@link #retainedBytes}, and not in usedBytes. */
    private final Set<Long> retainedJobIds = new LinkedHashSet<>();

    private long retainedBytes;
    private final Queue<Runnable> reservationEvictors = new ConcurrentLinkedQueue<>();

    /** A whole file, whose {@code slice} the caller must close. */
    public record IndexedFile(StoredPartition partition, PartitionFile index, FileSlice slice) {}

    public PartitionStore(
            WorkerLoop loop, EventSink events, DataDirectory directory, long budgetBytes) {
        this.loop = loop;
        this.events = events;
        this.directory = directory;
        this.budgetBytes = budgetBytes;
        journal = new InventoryJournal(directory.getRoot(), partitions.values());
    }

    public Path allocateFile(PartitionId id) {
        return directory.allocatePath(id.toString(), ".partition");
    }

    /** Returns a path for a file whose size the caller has passed to {@link #reserveBytes}. */
    public Path allocatePath(String kind) {
        return directory.allocatePath(kind, "." + kind);
    }

    /** Counts bytes as used, unless the total would exceed {@code maxShare} of the budget. */
    public void reserveBytes(long byteCount, double maxShare) throws IOException {
        long maxPreviousBytes = (long) (maxShare * budgetBytes) - byteCount;
        evictCachedFiles(maxPreviousBytes);
        long previousBytes =
                usedBytes.getAndUpdate(used -> used > maxPreviousBytes ? used : used + byteCount);
        if (previousBytes > maxPreviousBytes) {
            throw new DiskBudgetException(
                    "storedBytes=%d and usedBytes=%d exceed diskBudgetBytes=%d (the worker's --disk-budget)"
                            .formatted(byteCount, previousBytes, maxPreviousBytes + byteCount),
                    byteCount);
        }
    }

    /** Returns whether other programs have taken a part of the budget's free space. */
    public boolean lacksBudgetedSpace() {
        return directory.getRoot().toFile().getUsableSpace()
                < budgetBytes - usedBytes.get() - retainedBytes;
    }

    /** {@code evictor} frees up to the given number of used bytes, which no job needs. */
    public void setCacheEvictor(LongConsumer evictor) {
        cacheEvictor = evictor;
    }

    /** Returns the action that ends the reservation, which {@code evictor} may run. */
    public Runnable reserveEvictableBytes(long byteCount, Runnable evictor) throws IOException {
        reserveBytes(byteCount, 1);
        reservationEvictors.add(evictor);
        return () -> {
            reservationEvictors.remove(evictor);
            releaseBytes(byteCount);
        };
    }

    /** Deletes cached files that are not in use while more than {@code maxUsedBytes} are used. */
    public void evictCachedFiles(long maxUsedBytes) {
        long excessBytes = usedBytes.get() - maxUsedBytes;
        if (excessBytes > 0) {
            cacheEvictor.accept(excessBytes);
            for (Runnable evictor : reservationEvictors) {
                if (usedBytes.get() > maxUsedBytes) {
                    evictor.run();
                }
            }
        }
    }

    public void releaseBytes(long byteCount) {
        usedBytes.addAndGet(-byteCount);
    }

    public long getBudgetBytes() {
        return budgetBytes;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns the inventory without the retained files. */
    public List<PartitionInfo> listPartitions() {
        List<PartitionInfo> inventory = new ArrayList<>(sinkParts.values());
        for (StoredPartition partition : partitions.values()) {
            if (!retainedJobIds.contains(partition.getId().jobId())) {
                inventory.add(partition.getInfo());
            }
        }
        return inventory;
    }

    public List<PartitionInfo> listFiles(long jobId) {
        return partitions.values().stream()
                .map(StoredPartition::getInfo)
                .filter(info -> info.getKey().getJobId() == jobId)
                .toList();
    }

    /** Takes the files of an ended job out of the budget. The caller evicts them when needed. */
    public void retainJob(long jobId) {
        sinkParts.keySet().removeIf(id -> id.jobId() == jobId);
        if (retainedJobIds.add(jobId)) {
            long byteCount =
                    listFiles(jobId).stream().mapToLong(PartitionInfo::getStoredBytes).sum();
            releaseBytes(byteCount);
            retainedBytes += byteCount;
        }
    }

    public long getRetainedBytes() {
        return retainedBytes;
    }

    /** Adds a hard link to the file of {@code source} under {@code key}, and returns its info. */
    public PartitionInfo linkPartition(PartitionInfo source, PartitionKey key) throws IOException {
        StoredPartition partition =
                Objects.requireNonNull(partitions.get(PartitionId.fromKey(source.getKey())));
        PartitionInfo info = source.toBuilder().setKey(key).clearObjectId().build();
        Path file = Files.createLink(allocateFile(PartitionId.fromKey(key)), partition.getPath());
        addPartition(info, PIECE_IDS.nextLong(Long.MIN_VALUE, 0), file);
        return info;
    }

    /** Returns the partition if this worker has it with {@code digest}. */
    public @Nullable StoredPartition findPartition(PartitionId id, long digest) {
        StoredPartition partition = partitions.get(id);
        if (partition == null || partition.getInfo().getDigest() == digest) {
            return partition;
        }
        // Readers get their digests from the leader, so no one will ever read this file.
        loop.postAction(() -> dropPartition(partition, "a reader expects another digest"));
        return null;
    }

    /** Like {@link #findPartition}, with a reference that keeps the file until it is released. */
    public @Nullable StoredPartition acquirePartition(PartitionId id, long digest) {
        StoredPartition partition = findPartition(id, digest);
        return partition != null && partition.getFile().tryRetain() ? partition : null;
    }

    /**
     * Takes ownership of {@code file}. If the inventory already has the partition, readers keep the
     * existing file and the new one is deleted.
     *
     * @param fileId the id of the attempt or transfer that wrote {@code file}
     * @throws IOException after deleting the file, if it exceeds the disk budget
     */
    public void addPartition(PartitionInfo info, long fileId, Path file) throws IOException {
        long storedBytes = info.getStoredBytes();
        StoredPartition partition = new StoredPartition(info, fileId, new SharedFile(file));
        if (partitions.containsKey(partition.getId())
                || retainedJobIds.contains(partition.getId().jobId())) {
            deleteFiles(List.of(partition));
            return;
        }
        try {
            reserveBytes(storedBytes, 1);
        } catch (IOException e) {
            deleteFiles(List.of(partition));
            throw e;
        }
        partitions.put(partition.getId(), partition);
        journal.recordAddition(partition);
    }

    /**
     * Like {@link #addPartition}, for a piece of {@code task}. Returns {@code info} with its key.
     */
    public PartitionInfo addPiece(PartitionKey task, PartitionInfo info, Path file)
            throws IOException {
        long pieceId = PIECE_IDS.nextLong(Long.MIN_VALUE, 0);
        PartitionInfo piece = info.toBuilder().setKey(task.toBuilder().setPieceId(pieceId)).build();
        addPartition(piece, pieceId, file);
        return piece;
    }

    /**
     * Like {@link #addPiece}, for a run. Equal runs have equal keys, and only the first is kept.
     */
    public PartitionInfo addRun(PartitionKey task, PartitionInfo info, Path file)
            throws IOException {
        PartitionInfo run =
                info.toBuilder().setKey(task.toBuilder().setRunId(info.getDigest())).build();
        addPartition(run, PIECE_IDS.nextLong(Long.MIN_VALUE, 0), file);
        return run;
    }

    public void addSinkPart(PartitionInfo part) {
        sinkParts.put(PartitionId.fromKey(part.getKey()), part);
    }

    /** Records an upload, if the inventory has the partition with the digest of {@code info}. */
    public void recordObjectId(PartitionInfo info) {
        PartitionId id = PartitionId.fromKey(info.getKey());
        StoredPartition partition = partitions.get(id);
        if (partition != null && partition.getInfo().getDigest() == info.getDigest()) {
            partition.setObjectId(info.getObjectId());
        }
    }

    public void deletePartitions(Collection<PartitionId> ids) {
        List<StoredPartition> deleted = new ArrayList<>();
        for (PartitionId id : ids) {
            sinkParts.remove(id);
            StoredPartition partition = partitions.remove(id);
            if (partition != null) {
                if (retainedJobIds.contains(id.jobId())) {
                    retainedBytes -= partition.getInfo().getStoredBytes();
                } else {
                    releaseBytes(partition.getInfo().getStoredBytes());
                }
                deleted.add(partition);
            }
        }
        if (!deleted.isEmpty()) {
            journal.recordRemovals(deleted);
            deleteFiles(deleted);
        }
    }

    public void deleteJob(long jobId) {
        sinkParts.keySet().removeIf(id -> id.jobId() == jobId);

        deletePartitions(partitions.keySet().stream().filter(id -> id.jobId() == jobId).toList());
        retainedJobIds.remove(jobId);
    }

    private void deleteFiles(List<StoredPartition> deleted) {
        loop.runBlocking(
                () -> {
                    for (StoredPartition partition : deleted) {
                        openFiles.removeEntry(partition.getFileId());
                        partition.releasePartition();
                    }
                });
    }

    /**
     * Opens a half-open range of buckets. Returns null if the partition is absent or unreadable.
     */
    public @Nullable FileSlice openBuckets(
            PartitionId id, long digest, int firstBucket, int endBucket) {
        IndexedFile file = openIndexedFile(id, digest);
        if (file == null) {
            return null;
        }
        try {
            PartitionFile.ByteRange range = file.index().getByteRange(firstBucket, endBucket);
            return file.slice().getRange(range.offset(), range.length());
        } catch (RuntimeException e) {
            file.slice().close();
            throw e;
        }
    }

    /** Opens a whole file. Returns null if the partition is absent or unreadable. */
    public @Nullable FileSlice openWholeFile(PartitionId id, long digest) {
        IndexedFile file = openIndexedFile(id, digest);
        return file == null ? null : file.slice();
    }

    /** Like {@link #openWholeFile}, with the file's index. */
    public @Nullable IndexedFile openIndexedFile(PartitionId id, long digest) {
        StoredPartition partition = findPartition(id, digest);
        if (partition == null) {
            reportIfAbsent(id, digest);
            return null;
        }
        OpenFileCache.Entry entry = openFiles.acquireEntry(partition.getFileId());
        if (entry == null) {
            if (!partition.getFile().tryRetain()) {
                return null;
            }
            try {
                entry = openFiles.loadEntry(partition);
            } catch (IOException _) {
                partition.releasePartition();
                startVerification(id, digest);
                return null;
            }
            if (!isInInventory(partition)) {
                // A concurrent deletion missed the descriptor, which would pin the disk space.
                openFiles.removeEntry(partition.getFileId());
            }
        }
        return new IndexedFile(
                partition,
                entry.index(),
                new FileSlice(
                        entry.file(), partition.getFileId(), 0, entry.index().getStoredBytes()));
    }

    /**
     * Verifies a partition in the background, because a read of it failed or returned bad bytes.
     */
    public void startVerification(PartitionId id, long digest) {
        StoredPartition partition = findPartition(id, digest);
        if (partition != null && verifyingFileIds.add(partition.getFileId())) {
            loop.runBlocking(() -> verifyUntilReadable(partition, 1));
        }
    }

    private void verifyUntilReadable(StoredPartition partition, int attemptNumber) {
        if (partition.getFile().tryRetain()) {
            try {
                verifyPartition(partition);
            } catch (IOException e) {
                // The cause may be the descriptor limit.
                openFiles.removeAllEntries();
                if (attemptNumber == 1) {
                    LOG.warn("Cannot read partition {}: {}", partition.getId(), e.toString());
                }
                if (attemptNumber < MAX_READ_ATTEMPT_COUNT) {
                    loop.scheduleAction(
                            UNREADABLE_RETRY_DELAY,
                            () ->
                                    loop.runBlocking(
                                            () ->
                                                    verifyUntilReadable(
                                                            partition, attemptNumber + 1)));
                    return;
                }
                loop.postAction(() -> dropPartition(partition, "it stays unreadable: " + e));
            } finally {
                partition.releasePartition();
            }
        }
        loop.postAction(() -> verifyingFileIds.remove(partition.getFileId()));
    }

    /**
     * Reads the whole file, to which the caller holds a reference. If its content is bad or it is
     * missing, drops it, reports that and returns false.
     *
     * @throws IOException for any other error, such as a process limit; the partition stays
     */
    public boolean verifyPartition(StoredPartition partition) throws IOException {
        try {
            StoredPartition.verifyFile(
                    partition.getPath(),
                    partition.getInfo().getDigest(),
                    BucketReport.HEAVY_BUCKETS);
            return true;
        } catch (CorruptPartitionException | NoSuchFileException e) {
            loop.postAction(() -> dropPartition(partition, e.toString()));
            return false;
        } catch (ClosedByInterruptException e) {
            throw e;
        } catch (IOException e) {
            startVerification(partition.getId(), partition.getInfo().getDigest());
            throw e;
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

    /**
     * Like {@link #reportIfAbsent(PartitionId)}, and drops a file with another digest. That is the
     * earlier result of a nondeterministic task, which has been computed again.
     */
    public void reportIfAbsent(PartitionId id, long digest) {
        reportIfAbsent(id);
        loop.postAction(
                () -> {
                    StoredPartition partition = partitions.get(id);
                    if (partition != null && partition.getInfo().getDigest() != digest) {
                        dropPartition(partition, "the job uses another result of its task");
                    }
                });
    }

    private void dropPartition(StoredPartition partition, String reason) {
        if (isInInventory(partition)) {
            LOG.warn("Dropping partition {}: {}", partition.getId(), reason);

            deletePartitions(List.of(partition.getId()));
            events.reportEvent(
                    WorkerEvent.newBuilder().setCorruptPartition(partition.getInfo().getKey()));
        }
    }

    private boolean isInInventory(StoredPartition partition) {
        StoredPartition current = partitions.get(partition.getId());
        return current != null && current.getFileId() == partition.getFileId();
    }

    @Override
    public void close() {
        journal.closeJournal();
        openFiles.removeAllEntries();
    }
}
