package io.spotline.worker.disk;

import com.sun.management.UnixOperatingSystemMXBean;
import io.spotline.execution.partition.PartitionFile;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The descriptors and indexes of the most recently read partition files. Thread-safe. */
final class OpenFileCache {
    // The other descriptors are for sockets, spill files and job code.
    private static final long MAX_FILE_COUNT = Math.min(1024, getDescriptorLimit() / 4);
    private static final long MAX_INDEX_BYTES = Runtime.getRuntime().maxMemory() / 16;

    private final LinkedHashMap<Long, Entry> entriesByFileId = new LinkedHashMap<>(16, 0.75f, true);
    private long indexBytes;

    record Entry(OpenFile file, PartitionFile index) {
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
        Entry entry = entriesByFileId.get(fileId);
        if (entry != null) {
            entry.file().retain();
        }
        return entry;
    }

    /**
     * Opens and caches {@code partition}. On success, takes over the caller's reference to it, and
     * the caller must release the entry's file.
     */
    Entry loadEntry(StoredPartition partition) throws IOException {
        PartitionFile index =
                StoredPartition.readIndex(partition.getPath(), partition.getInfo().getDigest());
        Entry entry = new Entry(new OpenFile(partition.getPath(), partition.getFile()), index);
        entry.file().retain();
        synchronized (this) {
            releaseEntry(entriesByFileId.put(partition.getFileId(), entry));
            indexBytes += entry.getIndexBytes();
            while (entriesByFileId.size() > MAX_FILE_COUNT || indexBytes > MAX_INDEX_BYTES) {
                releaseEntry(entriesByFileId.pollFirstEntry().getValue());
            }
        }
        return entry;
    }

    synchronized void removeEntry(long fileId) {
        releaseEntry(entriesByFileId.remove(fileId));
    }

    synchronized void removeAllEntries() {
        entriesByFileId.values().forEach(this::releaseEntry);
        entriesByFileId.clear();
    }

    private void releaseEntry(@Nullable Entry entry) {
        if (entry != null) {
            indexBytes -= entry.getIndexBytes();
            entry.file().release();
        }
    }
}
