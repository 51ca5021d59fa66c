package io.spotline.coordinator.cache;

import io.spotline.coordinator.cache.StoredCache.Descriptor;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.submission.ErrorCode;
import io.spotline.coordinator.submission.SubmissionPlanner;
import io.spotline.coordinator.tenure.Tenure;
import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.CacheList;
import io.spotline.protocol.message.CacheUse;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ParallelTransfers;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/**
 * The caches of a cluster. They are described only in the store, so they outlast all replicated
 * state. A job records its keys there before its lookup, which keeps their entries until it ends.
 */
public final class CacheCatalog {
    private static final Duration DEFAULT_TTL = Duration.ofDays(30);

    /** A use whose job is unknown can belong to a submission in progress. */
    private static final Duration MAX_SUBMISSION_DURATION = Duration.ofHours(1);

    private final Tenure leader;
    private final ObjectStore store;
    private final String cachesUri;

    /** Orders each new use before or after the deletion of descriptors. */
    private final ReentrantLock useLock = new ReentrantLock();

    public CacheCatalog(Tenure leader, ObjectStore store, StoreLayout layout) {
        this.leader = leader;
        this.store = store;
        cachesUri = layout.getCachesUri();
    }

    StoredCache getCache(String name) {
        return new StoredCache(store, cachesUri + name + "/");
    }

    /**
     * Returns {@code job}, whose inputs are pinned, with the lookup of its branches if it has a
     * cache.
     */
    public JobSubmitted addLookup(JobSubmitted job) throws IOException {
        JobOptions options = job.getOptions();
        if (options.getCacheName().isEmpty()) {
            return job;
        }
        long nowMicros = leader.getClock().getNowMicros();
        double ttlSeconds =
                options.getCacheTtlSeconds() > 0
                        ? options.getCacheTtlSeconds()
                        : (double) DEFAULT_TTL.toSeconds();
        StoredCache cache = getCache(options.getCacheName());
        EntryFinder finder = new EntryFinder(job, cache, nowMicros);
        useLock.lock();
        try {
            cache.writeUse(
                    CacheUse.newBuilder()
                            .setJobId(job.getDefinition().getJobId())
                            .setTimeMicros(nowMicros)
                            .setExpiryMicros((long) ((double) nowMicros + ttlSeconds * 1e6))
                            .setMaxCacheBytes(options.getMaxCacheBytes())
                            .addAllKeyIds(finder.listKeyIds())
                            .build());
        } finally {
            useLock.unlock();
        }
        return job.toBuilder().setCacheLookup(finder.readEntries(cache.listDescriptors())).build();
    }

    public CacheList listCaches() throws IOException {
        CacheList.Builder list = CacheList.newBuilder();
        for (String name : StoredCache.listDirectoryNames(store, cachesUri)) {
            List<CacheUse> uses = getCache(name).readUses();
            if (!uses.isEmpty()) {
                List<Descriptor> descriptors = getCache(name).listDescriptors();
                list.addCachesBuilder()
                        .setName(name)
                        .setEntryCount(descriptors.size())
                        .setStoredBytes(
                                (double)
                                        descriptors.stream().mapToLong(Descriptor::byteCount).sum())
                        .setMaxBytes((double) uses.getFirst().getMaxCacheBytes())
                        .setLastUseEpochSeconds(uses.getFirst().getTimeMicros() / 1e6)
                        .setExpiryEpochSeconds(
                                uses.stream()
                                                .mapToLong(CacheUse::getExpiryMicros)
                                                .max()
                                                .orElseThrow()
                                        / 1e6);
            }
        }
        return list.build();
    }

    /** Refuses while an unfinished job uses the cache. Deleting twice succeeds. */
    public void deleteCache(String name) throws IOException {
        SubmissionPlanner.checkCacheName(name);
        useLock.lock();
        try {
            for (CacheUse use : getCache(name).readUses()) {
                if (leader.getState()
                        .findJob(use.getJobId())
                        .filter(job -> !job.isEnded())
                        .isPresent()) {
                    throw ErrorCode.INVALID_REQUEST.createException(
                            "the unfinished job %s uses the cache %s"
                                    .formatted(Identifiers.formatId(use.getJobId()), name));
                }
            }
            getCache(name).deleteAllObjects();
        } finally {
            useLock.unlock();
        }
    }

    /**
     * Deletes the entries that have expired, are superseded, or exceed the size limit of their
     * cache.
     */
    public void deleteUnusedEntries() throws IOException, InterruptedException {
        for (String name : StoredCache.listDirectoryNames(store, cachesUri)) {
            if (name.matches(CacheEntries.NAME_REGEX)) {
                StoredCache cache = getCache(name);
                ParallelTransfers.transferAll(deleteUnusedDescriptors(cache), cache::deleteData);
            }
        }
    }

    /** Returns the ids of the entries whose data no job can read any more. */
    private List<String> deleteUnusedDescriptors(StoredCache cache)
            throws IOException, InterruptedException {
        useLock.lock();
        try {
            List<String> dataIds = cache.listDataIds();
            List<CacheUse> uses = cache.readUses();
            // A former leader would not know the latest jobs.
            leader.getAppender().confirmLeadership();
            long nowMicros = leader.getClock().getNowMicros();
            EntrySelection selection =
                    new EntrySelection(uses, use -> isActive(use, nowMicros), nowMicros);
            if (selection.expiredUses.size() == uses.size()) {
                cache.deleteAllObjects();
                return List.of();
            }
            List<Descriptor> descriptors = cache.listDescriptors();
            Set<String> keptIds = selection.selectEntryIds(descriptors);
            store.deleteObjects(
                    Stream.concat(
                                    descriptors.stream()
                                            .filter(
                                                    descriptor ->
                                                            !keptIds.contains(descriptor.entryId()))
                                            .map(Descriptor::uri),
                                    selection.expiredUses.stream().map(cache::formatUseUri))
                            .toList());
            return dataIds.stream()
                    .filter(id -> !keptIds.contains(id) && !selection.isActiveEntry(id))
                    .toList();
        } finally {
            useLock.unlock();
        }
    }

    private boolean isActive(CacheUse use, long nowMicros) {
        return leader.getState()
                .findJob(use.getJobId())
                .map(job -> !job.isEnded())
                .orElse(
                        nowMicros - use.getTimeMicros()
                                < TimeUnit.MICROSECONDS.convert(MAX_SUBMISSION_DURATION));
    }
}
