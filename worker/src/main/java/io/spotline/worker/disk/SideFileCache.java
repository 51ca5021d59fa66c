package io.spotline.worker.disk;

import io.spotline.execution.pipe.SideFileSource;
import io.spotline.execution.pipe.SideFiles;
import io.spotline.worker.concurrent.WorkerLoop;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The side files of commands, which stay from job to job. Thread-safe.
 *
 * <p>The key of an entry is the digests of the partitions that hold its names and bytes. Each job
 * computes those from its own pinned objects, so an entry cannot be stale. Entries count in the
 * disk budget, and those that no attempt uses give way to any other file.
 */
public final class SideFileCache {
    private static final int MAX_UNUSED_ENTRY_COUNT = 16;
    private static final double MAX_UNUSED_BUDGET_SHARE = 0.5;

    private final WorkerLoop loop;
    private final DataDirectory directory;
    private final PartitionStore partitions;

    /** The least recently used first. */
    private final Map<List<Long>, Entry> entriesByDigests = new LinkedHashMap<>(16, 0.75f, true);

    /** One set of side files. It is not evicted between {@link #acquireEntry} and its release. */
    public final class Entry implements SideFileSource {
        private final List<Long> digests;
        private final ReentrantLock writeLock = new ReentrantLock();
        private final AtomicLong reservedBytes = new AtomicLong();
        private volatile @Nullable SideFiles files;
        private final Set<Long> jobIds = new HashSet<>();
        private int userCount;

        private Entry(List<Long> digests) {
            this.digests = digests;
        }

        /** Returns whether {@link #getFiles} needs no input. */
        public boolean hasFiles() {
            return files != null;
        }

        @Override
        public SideFiles getFiles(FileWriter writer) throws IOException {
            try {
                writeLock.lockInterruptibly();
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while waiting for side files");
            }
            try {
                SideFiles result = files;
                if (result == null) {
                    result = writer.writeFiles(directory.getRoot(), this::reserveBytes);
                    files = result;
                }
                if (result.isDamaged()) {
                    throw new IOException("the worker's copy of the side files is damaged");
                }
                return result;
            } finally {
                if (files == null) {
                    partitions.releaseBytes(reservedBytes.getAndSet(0));
                }
                writeLock.unlock();
            }
        }

        private void reserveBytes(long byteCount) throws IOException {
            try {
                partitions.reserveBytes(byteCount, 1);
            } catch (DiskBudgetException exception) {
                throw new DiskBudgetException(
                        "the side files do not fit: " + exception.getMessage(),
                        reservedBytes.get() + byteCount);
            }
            reservedBytes.addAndGet(byteCount);
        }

        private boolean isDamaged() {
            SideFiles current = files;
            return current != null && current.isDamaged();
        }
    }

    public SideFileCache(WorkerLoop loop, DataDirectory directory, PartitionStore partitions) {
        this.loop = loop;
        this.directory = directory;
        this.partitions = partitions;
        partitions.setCacheEvictor(this::evictBytes);
    }

    /** Returns the entry for {@code digests}, which is empty if it is new or was damaged. */
    public synchronized Entry acquireEntry(long jobId, List<Long> digests) {
        Entry entry = entriesByDigests.get(digests);
        // The last user of a damaged entry deletes it.
        if (entry == null || entry.isDamaged()) {
            entry = new Entry(digests);
            entriesByDigests.put(digests, entry);
        }
        entry.userCount++;
        entry.jobIds.add(jobId);
        return entry;
    }

    public synchronized void releaseEntry(Entry entry) {
        if (--entry.userCount > 0) {
            return;
        }
        if (!entry.hasFiles() || entry.isDamaged() || entry.jobIds.isEmpty()) {
            deleteEntry(entry);
        }
        List<Entry> unusedEntries = listUnusedEntries();
        long unusedBytes = 0;
        // The newest stays whatever its size, because its stage may have further tasks.
        for (int age = 0; age < unusedEntries.size(); age++) {
            Entry unused = unusedEntries.reversed().get(age);
            unusedBytes += unused.reservedBytes.get();
            if (age >= MAX_UNUSED_ENTRY_COUNT
                    || (age > 0
                            && unusedBytes
                                    > MAX_UNUSED_BUDGET_SHARE * partitions.getBudgetBytes())) {
                deleteEntry(unused);
            }
        }
    }

    /** Deletes the job's entries, except those that a job that has not been released has used. */
    public synchronized void releaseJob(long jobId) {
        entriesByDigests.values().forEach(entry -> entry.jobIds.remove(jobId));
        listUnusedEntries().stream()
                .filter(entry -> entry.jobIds.isEmpty())
                .forEach(this::deleteEntry);
    }

    private synchronized void evictBytes(long byteCount) {
        long evictedBytes = 0;
        for (Entry entry : listUnusedEntries()) {
            if (evictedBytes < byteCount) {
                evictedBytes += entry.reservedBytes.get();
                deleteEntry(entry);
            }
        }
    }

    private List<Entry> listUnusedEntries() {
        return entriesByDigests.values().stream().filter(entry -> entry.userCount == 0).toList();
    }

    private void deleteEntry(Entry entry) {
        entriesByDigests.remove(entry.digests, entry);
        partitions.releaseBytes(entry.reservedBytes.getAndSet(0));
        SideFiles files = entry.files;
        if (files != null) {
            loop.runBlocking(files::releaseResources);
        }
    }
}
