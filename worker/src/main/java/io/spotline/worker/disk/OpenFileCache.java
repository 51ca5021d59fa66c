package io.spotline.worker.disk;

import com.sun.management.UnixOperatingSystemMXBean;
import io.spotline.format.partition.PartitionFile;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The descriptors and indexes of partition files. Thread-safe.
 *
 * <p>Each task of a shuffle reads all files in the same order, so the least recently used file is
 * the next one. A random eviction keeps most hits when the files slightly exceed the capacity.
 */
final class OpenFileCache {
    // The other descriptors are for sockets, spill files and job code.
    private static final long MAX_FILE_COUNT = Math.min(16_384, getDescriptorLimit() / 4);
    private static final long MAX_INDEX_BYTES = Runtime.getRuntime().maxMemory() / 16;

    private final long maxFileCount;
    private final RandomGenerator random = new SplittableRandom(1);
    private final List<Entry> entries = new ArrayList<>();
    private final Map<Long, Integer> indexesByFileId = new HashMap<>();
    private long indexBytes;

    OpenFileCache() {
        this(MAX_FILE_COUNT);
    }

    OpenFileCache(long maxFileCount) {
        this.maxFileCount = maxFileCount;
    }

    record Entry(long fileId, OpenFile file, PartitionFile index) {
        long getIndexBytes() {
            return (long) index.getBucketCount() * Long.BYTES;
        }
    }

    private static long getDescriptorLimit() {
        return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
                .getMaxFileDescriptorCount();
    }

    /** Returns an entry whose file the caller must release, or null. */
    synchronized @Nullable Entry acquireEntry(long fileId) {
        Integer index = indexesByFileId.get(fileId);
        if (index == null) {
            return null;
        }
        Entry entry = entries.get(index);
        entry.file().retain();
        return entry;
    }

    /**
     * Opens and caches {@code partition}. On success, takes over the caller's reference to it, and
     * the caller must release the entry's file.
     */
    Entry loadEntry(StoredPartition partition) throws IOException {
        PartitionFile index =
                StoredPartition.readIndex(partition.getPath(), partition.getInfo().getDigest());
        Entry entry =
                new Entry(
                        partition.getFileId(),
                        new OpenFile(partition.getPath(), partition.getFile()),
                        index);
        entry.file().retain();
        synchronized (this) {
            removeEntry(entry.fileId());
            while (!entries.isEmpty()
                    && (entries.size() >= maxFileCount
                            || indexBytes + entry.getIndexBytes() > MAX_INDEX_BYTES)) {
                removeEntry(entries.get(random.nextInt(entries.size())).fileId());
            }
            indexesByFileId.put(entry.fileId(), entries.size());
            entries.add(entry);
            indexBytes += entry.getIndexBytes();
        }
        return entry;
    }

    synchronized void removeEntry(long fileId) {
        Integer index = indexesByFileId.remove(fileId);
        if (index == null) {
            return;
        }
        Entry entry = entries.get(index);
        Entry lastEntry = entries.removeLast();
        if (index < entries.size()) {
            entries.set(index, lastEntry);
            indexesByFileId.put(lastEntry.fileId(), index);
        }
        indexBytes -= entry.getIndexBytes();
        entry.file().release();
    }

    synchronized void removeAllEntries() {
        while (!entries.isEmpty()) {
            removeEntry(entries.getLast().fileId());
        }
    }
}
