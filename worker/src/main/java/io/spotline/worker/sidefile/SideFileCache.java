package io.spotline.worker.sidefile;

import io.spotline.execution.sidefile.SideFileCopy;
import io.spotline.execution.task.TaskEnvironment;
import io.spotline.format.source.SideFileSet;
import io.spotline.protocol.message.SideFilePeers;
import io.spotline.protocol.message.StageKey;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.concurrent.Cancellation;
import io.spotline.worker.concurrent.EventSink;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.disk.DataDirectory;
import io.spotline.worker.disk.DiskBudgetException;
import io.spotline.worker.disk.PartitionStore;
import io.spotline.worker.shuffle.ChunkServer;
import io.spotline.worker.shuffle.PeerDownloader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * This worker's copies of side files, by {@link SideFileSet#getKey}. They count in the disk budget,
 * and those that no attempt uses give way to any other file. Thread-safe.
 */
public final class SideFileCache {
    private static final int MAX_UNUSED_ENTRY_COUNT = 16;
    private static final double MAX_UNUSED_BUDGET_SHARE = 0.5;

    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(200);

    /** A download outlives its attempts for this long, because the stage's next one may follow. */
    private static final Duration UNUSED_DOWNLOAD_TIMEOUT = Duration.ofSeconds(10);

    /** Stores a half-open range of chunks from the object store. */
    @FunctionalInterface
    public interface StoreReader {
        void readChunks(SideFileCopy copy, int firstChunkIndex, int endChunkIndex)
                throws IOException;
    }

    private final WorkerLoop loop;
    private final EventSink events;
    private final DataDirectory directory;
    private final PartitionStore partitions;
    private final ChunkServer server;
    private final PeerDownloader downloader;

    /** The least recently acquired first. */
    private final LinkedHashMap<Long, Entry> entriesByKey = new LinkedHashMap<>();

    /** One set of side files. It is not evicted between {@link #acquireEntry} and its release. */
    public final class Entry {
        private final SideFileSet set;
        private final Path path = directory.allocatePath("side-files", "");
        private final CompletableFuture<SideFileCopy> sealedCopy = new CompletableFuture<>();
        private final Cancellation cancellation = new Cancellation();
        private volatile @Nullable SideFileCopy copy;
        private volatile @Nullable SideFileDownload download;

        // Guarded by the cache.
        private final Set<Long> jobIds = new HashSet<>();
        private int userCount;
        private long useCount;
        private long reservedBytes;
        private boolean isDeleted;

        private Entry(SideFileSet set) {
            this.set = set;
        }

        /** Completes on any thread, with the copy or with an {@link IOException}. */
        public CompletableFuture<SideFileCopy> getSealedCopy() {
            return sealedCopy;
        }

        /** Reports each new chunk as activity of the task that has {@code environment}. */
        public SideFileCopy waitForCopy(TaskEnvironment environment) throws IOException {
            try {
                for (int chunkCount = 0; !environment.isCancelled(); ) {
                    try {
                        return sealedCopy.get(PROGRESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                    } catch (TimeoutException _) {
                        int previousCount = chunkCount;
                        chunkCount = countStoredChunks();
                        if (chunkCount > previousCount || chunkCount == set.getChunkCount()) {
                            environment.recordActivity();
                        }
                    }
                }
            } catch (ExecutionException exception) {
                throw exception.getCause() instanceof IOException failure
                        ? failure
                        : new IOException(exception);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
            throw new InterruptedIOException("cancelled while waiting for side files");
        }

        int countStoredChunks() {
            SideFileCopy current = copy;
            return current == null ? 0 : current.listStoredChunks().cardinality();
        }

        private boolean isUnusable() {
            SideFileCopy current = copy;
            return sealedCopy.isCompletedExceptionally()
                    || (current != null && current.isDamaged());
        }
    }

    public SideFileCache(
            WorkerLoop loop,
            EventSink events,
            DataDirectory directory,
            PartitionStore partitions,
            ChunkServer server,
            PeerDownloader downloader) {
        this.loop = loop;
        this.events = events;
        this.directory = directory;
        this.partitions = partitions;
        this.server = server;
        this.downloader = downloader;
        partitions.setCacheEvictor(this::evictBytes);
        server.setDamageListener(this::discardIfUnusable);
    }

    /** Returns the entry of {@code set}, the source {@code stage}, and starts its download. */
    public synchronized Entry acquireEntry(SideFileSet set, StageKey stage, StoreReader store) {
        discardIfUnusable(set.getKey());
        Entry entry = entriesByKey.get(set.getKey());
        if (entry == null) {
            Entry newEntry = new Entry(set);
            loop.runBlocking(() -> fillEntry(newEntry, stage, store));
            entry = newEntry;
        }
        entriesByKey.putLast(set.getKey(), entry);
        entry.userCount++;
        entry.useCount++;
        entry.jobIds.add(stage.getJobId());
        return entry;
    }

    private void fillEntry(Entry entry, StageKey stage, StoreReader store) {
        IOException failure =
                entry.cancellation.runInterruptibly(
                        () -> {
                            try {
                                entry.sealedCopy.complete(downloadCopy(entry, stage, store));
                                return null;
                            } catch (IOException exception) {
                                return exception;
                            } catch (InterruptedException _) {
                                return new InterruptedIOException("the download was cancelled");
                            }
                        });
        entry.download = null;
        if (failure != null) {
            entry.sealedCopy.completeExceptionally(failure);
            discardIfUnusable(entry.set.getKey());
        }
    }

    private SideFileCopy downloadCopy(Entry entry, StageKey stage, StoreReader store)
            throws IOException, InterruptedException {
        // A worker with a full disk must still load jobs.
        if (!entry.set.isJar()) {
            reserveBytes(entry, entry.set.getTotalBytes());
        }
        SideFileCopy copy = new SideFileCopy(entry.set, entry.path);
        SideFileDownload download = new SideFileDownload(copy, stage, store, downloader, loop);
        synchronized (this) {
            entry.copy = copy;
            entry.download = download;
            if (!entry.isDeleted) {
                server.addCopy(copy);
            }
        }
        download.downloadChunks(() -> loop.postAction(() -> requestPeers(entry)));
        if (!entry.set.isJar()) {
            copy.sealFiles();
        }
        if (entry.set.isEnvironment()) {
            reserveBytes(entry, DataDirectory.measureTree(entry.path) - entry.set.getTotalBytes());
        }
        return copy;
    }

    private void reserveBytes(Entry entry, long byteCount) throws IOException {
        try {
            partitions.reserveBytes(byteCount, 1);
        } catch (DiskBudgetException exception) {
            throw new DiskBudgetException(
                    "the side files do not fit: " + exception.getMessage(),
                    getReservedBytes(entry) + byteCount);
        }
        synchronized (this) {
            if (entry.isDeleted) {
                partitions.releaseBytes(byteCount);
            } else {
                entry.reservedBytes += byteCount;
            }
        }
    }

    private synchronized long getReservedBytes(Entry entry) {
        return entry.reservedBytes;
    }

    private synchronized void requestPeers(Entry entry) {
        if (entriesByKey.get(entry.set.getKey()) == entry) {
            events.reportEvent(
                    WorkerEvent.newBuilder().setRequestedSideFileKey(entry.set.getKey()));
        }
    }

    /** Applies the leader's reply to {@link #requestPeers}. */
    public void addPeers(SideFilePeers peers) {
        Entry entry;
        synchronized (this) {
            entry = entriesByKey.get(peers.getKey());
        }
        SideFileDownload download = entry == null ? null : entry.download;
        if (download != null) {
            download.addPeers(peers);
        }
    }

    /** Fails the users of {@code copy} without waiting for its threads, which are blocked. */
    public synchronized void abandonDownload(SideFileCopy copy, IOException failure) {
        Entry entry = entriesByKey.get(copy.getSet().getKey());
        if (entry != null
                && copy.equals(entry.copy)
                && entry.sealedCopy.completeExceptionally(failure)) {
            discardIfUnusable(entry.set.getKey());
        }
    }

    /** Returns the keys of the copies that have a chunk, for a registration. */
    public synchronized List<Long> listKeys() {
        return entriesByKey.entrySet().stream()
                .filter(entry -> entry.getValue().countStoredChunks() > 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    public synchronized void releaseEntry(Entry entry) {
        if (--entry.userCount > 0) {
            return;
        }
        if (entry.isUnusable() || entry.jobIds.isEmpty()) {
            deleteEntry(entry);
        } else if (!entry.sealedCopy.isDone()) {
            long useCount = entry.useCount;
            loop.scheduleAction(UNUSED_DOWNLOAD_TIMEOUT, () -> cancelIfUnused(entry, useCount));
        }
        List<Entry> unusedEntries = listUnusedEntries().reversed();
        long unusedBytes = 0;
        // The newest stays whatever its size, because its stage may have further tasks.
        for (int age = 0; age < unusedEntries.size(); age++) {
            Entry unused = unusedEntries.get(age);
            unusedBytes += unused.reservedBytes;
            if (age >= MAX_UNUSED_ENTRY_COUNT
                    || (age > 0
                            && unusedBytes
                                    > MAX_UNUSED_BUDGET_SHARE * partitions.getBudgetBytes())) {
                deleteEntry(unused);
            }
        }
    }

    private synchronized void cancelIfUnused(Entry entry, long useCount) {
        if (entry.useCount == useCount && !entry.sealedCopy.isDone()) {
            deleteEntry(entry);
        }
    }

    /** Deletes the job's entries, except those that a job that has not been released has used. */
    public synchronized void releaseJob(long jobId) {
        entriesByKey.values().forEach(entry -> entry.jobIds.remove(jobId));
        listUnusedEntries().stream()
                .filter(entry -> entry.jobIds.isEmpty())
                .forEach(this::deleteEntry);
    }

    private synchronized void evictBytes(long byteCount) {
        long evictedBytes = 0;
        for (Entry entry : listUnusedEntries()) {
            if (evictedBytes < byteCount) {
                evictedBytes += entry.reservedBytes;
                deleteEntry(entry);
            }
        }
    }

    private List<Entry> listUnusedEntries() {
        return entriesByKey.values().stream().filter(entry -> entry.userCount == 0).toList();
    }

    /** The last user of a discarded entry deletes its files. */
    private synchronized void discardIfUnusable(long key) {
        Entry entry = entriesByKey.get(key);
        if (entry != null && entry.isUnusable()) {
            removeEntry(entry);
            if (entry.userCount == 0) {
                deleteEntry(entry);
            }
        }
    }

    private void removeEntry(Entry entry) {
        long key = entry.set.getKey();
        if (entriesByKey.remove(key, entry)) {
            server.removeCopy(key);

            entry.cancellation.interruptThreads();
            loop.postAction(
                    () -> events.reportEvent(WorkerEvent.newBuilder().setDeletedSideFileKey(key)));
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // runBlocking handles failures.
    private void deleteEntry(Entry entry) {
        removeEntry(entry);
        entry.isDeleted = true;
        partitions.releaseBytes(entry.reservedBytes);
        entry.reservedBytes = 0;
        entry.sealedCopy.whenComplete((_, _) -> loop.runBlocking(() -> deleteFiles(entry)));
    }

    private static void deleteFiles(Entry entry) {
        SideFileCopy copy = entry.copy;
        if (copy != null) {
            copy.releaseWatches();
        }
        DataDirectory.deleteTree(entry.path);
    }
}
