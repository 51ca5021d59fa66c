package io.spotline.coordinator.cache;

import com.google.common.math.LongMath;
import io.spotline.coordinator.access.Caller;
import io.spotline.coordinator.cache.StoredCache.Descriptor;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.submission.SubmissionPlanner;
import io.spotline.coordinator.tenure.Tenure;
import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.message.CacheDeleted;
import io.spotline.protocol.message.CacheList;
import io.spotline.protocol.message.CacheUse;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.MetadataRecord.RecordCase;
import io.spotline.protocol.message.StateRecord;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ParallelTransfers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/**
 * The caches of a cluster. The replicated state has only the generation of each, and the store has
 * its entries. A job records its keys there before its lookup, which keeps their entries until it
 * ends.
 */
public final class CacheCatalog {
    private static final Duration DEFAULT_TTL = Duration.ofDays(30);

    private final OpenSubmissions submissions = new OpenSubmissions();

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

    StoredCache getCache(String cachePath) {
        return new StoredCache(store, cachesUri + cachePath + "/");
    }

    private StoredCache getCache(String name, long generation) {
        return getCache(CacheEntries.formatCachePath(name, generation));
    }

    public List<String> listNames() throws IOException {
        return StoredCache.listDirectoryNames(store, cachesUri).stream()
                .filter(name -> name.matches(CacheEntries.NAME_REGEX))
                .toList();
    }

    /**
     * Returns {@code job}, whose inputs are pinned, with the lookup of its branches if it has a
     * cache.
     */
    public JobSubmitted addLookup(JobSubmitted job, Caller caller)
            throws IOException, InterruptedException {
        JobOptions options = job.getOptions();
        if (options.getCacheName().isEmpty()) {
            return job;
        }
        long nowMicros = leader.getClock().getNowMicros();
        double ttlSeconds =
                options.getCacheTtlSeconds() > 0
                        ? options.getCacheTtlSeconds()
                        : (double) DEFAULT_TTL.toSeconds();
        deleteExpiredDescriptors(options.getCacheName(), nowMicros);
        long generation = leader.getState().getCacheGeneration(options.getCacheName());
        StoredCache cache = getCache(options.getCacheName(), generation);
        EntryFinder finder = new EntryFinder(job, cache, nowMicros);
        useLock.lock();
        try {
            submissions.addSubmission(job.getDefinition().getJobId(), nowMicros);
            cache.writeUse(
                    CacheUse.newBuilder()
                            .setJobId(job.getDefinition().getJobId())
                            .setTimeMicros(nowMicros)
                            .setExpiryMicros((long) ((double) nowMicros + ttlSeconds * 1e6))
                            .setMaxCacheBytes(selectMaxBytes(cache, options, caller))
                            .addAllKeyIds(finder.listKeyIds())
                            .build());
        } finally {
            useLock.unlock();
        }
        return job.toBuilder()
                .setCacheLookup(
                        finder.readEntries(cache.listDescriptors()).setGeneration(generation))
                .build();
    }

    /** A new use would renew the entries that have expired since the last collection. */
    private void deleteExpiredDescriptors(String name, long nowMicros)
            throws IOException, InterruptedException {
        long generation = leader.getState().getCacheGeneration(name);
        if (readUses(getCache(name, generation)).stream()
                .anyMatch(use -> use.getExpiryMicros() <= nowMicros && !isActive(use, nowMicros))) {
            // The next collection deletes their data.
            var _ = deleteUnusedDescriptors(name, generation);
        }
    }

    /** The newest use sets the size limit, which deletes entries, so only the owner changes it. */
    private long selectMaxBytes(StoredCache cache, JobOptions options, Caller caller)
            throws IOException {
        String owner =
                leader.getState().findCacheOwner(options.getCacheName()).orElse(caller.name());
        if (caller.canActFor(owner)) {
            return options.getMaxCacheBytes();
        }
        long maxBytes =
                cache.readUses().stream().findFirst().map(CacheUse::getMaxCacheBytes).orElse(0L);
        if (options.getMaxCacheBytes() != 0 && options.getMaxCacheBytes() != maxBytes) {
            caller.checkOwner(owner, "the size limit of the cache " + options.getCacheName());
        }
        return maxBytes;
    }

    public CacheList listCaches() throws IOException {
        CacheList.Builder list = CacheList.newBuilder();
        for (String name : listNames()) {
            StoredCache cache = getCache(name, leader.getState().getCacheGeneration(name));
            List<CacheUse> uses = readUses(cache);
            if (!uses.isEmpty()) {
                List<Descriptor> descriptors = cache.listDescriptors();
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

    /** Starts the cache's next generation, or returns the unfinished job that prevents that. */
    public Optional<Long> commitDeletion(String name) throws IOException, InterruptedException {
        SubmissionPlanner.checkCacheName(name);
        long generation = leader.getState().getCacheGeneration(name);
        // The state keeps a record for each deleted name, so an absent cache gets none.
        while (leader.getState().getCacheGeneration(name) == generation) {
            Optional<Long> userId = leader.getState().findCacheUser(name);
            if (userId.isPresent() || getCache(name, generation).isEmpty()) {
                return userId;
            }
            proposeDeletion(name, generation);
        }
        return Optional.empty();
    }

    private void proposeDeletion(String name, long generation)
            throws IOException, InterruptedException {
        leader.getAppender()
                .commitProposal(
                        StateRecord.newBuilder()
                                .setRecord(leader.getClock().createRecord(0))
                                .setCacheDeleted(
                                        CacheDeleted.newBuilder()
                                                .setCacheName(name)
                                                .setGeneration(generation + 1))
                                .build());
    }

    /** No leader uses those objects again, so a former one may delete them too. */
    public void deleteEarlierGenerations(String name) throws IOException, InterruptedException {
        long generation = leader.getState().getCacheGeneration(name);
        awaitLoggedState();
        for (String directoryName : StoredCache.listDirectoryNames(store, cachesUri + name + "/")) {
            if (directoryName.matches("\\d{1,18}") && Long.parseLong(directoryName) < generation) {
                store.deletePrefix(cachesUri + name + "/" + directoryName);
            }
        }
    }

    private void awaitLoggedState() throws IOException, InterruptedException {
        leader.getDecisions().awaitLogged(leader.getState().getPosition().getSequence());
    }

    /** Returns once no other leader can have accepted a job, and no recovery can revive one. */
    private void confirmState() throws IOException, InterruptedException {
        leader.getAppender().confirmLeadership();
        awaitLoggedState();
        leader.getDecisions().probeLog();
    }

    /**
     * Deletes the entries that have expired, are superseded, or exceed the size limit of the cache,
     * and updates its index.
     */
    public void collectCache(String name) throws IOException, InterruptedException {
        long generation = leader.getState().getCacheGeneration(name);
        StoredCache cache = getCache(name, generation);
        if (!cache.isEmpty()) {
            ParallelTransfers.transferAll(
                    deleteUnusedDescriptors(name, generation), cache::deleteData);
            cache.updateIndex();
        }
        deleteEarlierGenerations(name);
    }

    /** Returns the ids of the entries whose data no job can read any more. */
    private List<String> deleteUnusedDescriptors(String name, long generation)
            throws IOException, InterruptedException {
        StoredCache cache = getCache(name, generation);
        useLock.lock();
        try {
            List<String> dataIds = cache.listDataIds();
            List<CacheUse> uses = saveEnds(cache);
            long nowMicros = leader.getClock().getNowMicros();
            EntrySelection selection =
                    new EntrySelection(uses, use -> isActive(use, nowMicros), nowMicros);
            confirmState();
            if (selection.expiredUses.size() == uses.size()) {
                proposeDeletion(name, generation);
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
                                            .map(descriptor -> descriptor.object().uri()),
                                    selection.expiredUses.stream().map(cache::formatUseUri))
                            .toList());
            cache.abortCopies(id -> !selection.isActiveEntry(id));
            // After a pause, a later leader can have looked up these entries before their deletion.
            confirmState();
            return dataIds.stream()
                    .filter(id -> !keptIds.contains(id) && !selection.isActiveEntry(id))
                    .toList();
        } finally {
            useLock.unlock();
        }
    }

    private List<CacheUse> readUses(StoredCache cache) throws IOException {
        return cache.readUses().stream().map(this::applyEnd).toList();
    }

    /** Like {@link #readUses}, and stores the ends, because the state forgets old jobs. */
    private List<CacheUse> saveEnds(StoredCache cache) throws IOException {
        List<CacheUse> uses = new ArrayList<>();
        for (CacheUse stored : cache.readUses()) {
            CacheUse use = applyEnd(stored);
            if (use.getHasEnded() != stored.getHasEnded()) {
                cache.writeUse(use);
            }
            uses.add(use);
        }
        return uses;
    }

    /** A job uses its entries until it ends, so their time to live counts from then. */
    private CacheUse applyEnd(CacheUse use) {
        return leader.getState()
                .findJob(use.getJobId())
                .filter(_ -> !use.getHasEnded())
                .flatMap(job -> job.findRecord(RecordCase.JOB_ENDED))
                .map(end -> Math.max(0, end.getTimeMicros() - use.getTimeMicros()))
                .map(
                        durationMicros ->
                                use.toBuilder()
                                        .setHasEnded(true)
                                        .setExpiryMicros(
                                                LongMath.saturatedAdd(
                                                        use.getExpiryMicros(), durationMicros))
                                        .build())
                .orElse(use);
    }

    private boolean isActive(CacheUse use, long nowMicros) {
        return leader.getState()
                .findJob(use.getJobId())
                .map(job -> !job.isEnded())
                .orElse(submissions.canBeInSubmission(use, nowMicros));
    }
}
