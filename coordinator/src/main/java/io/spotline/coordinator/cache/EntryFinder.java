package io.spotline.coordinator.cache;

import io.spotline.coordinator.cache.StoredCache.Descriptor;
import io.spotline.coordinator.submission.SizeLimits;
import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.message.BranchLookup;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.CacheLookup;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.storage.object.ParallelTransfers;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks up the branches of one submission in its cache. */
final class EntryFinder {
    private final JobSubmitted job;
    private final StoredCache cache;
    private final long timeMicros;
    private final BranchLookup[] lookups;

    /** The inputs of {@code job} must be pinned. */
    EntryFinder(JobSubmitted job, StoredCache cache, long timeMicros) {
        this.job = job;
        this.cache = cache;
        this.timeMicros = timeMicros;
        CacheKeys keys = new CacheKeys(job);
        lookups = new BranchLookup[job.getGraph().getBranchesCount()];
        for (int index = 0; index < lookups.length; index++) {
            String unknownName =
                    job.getGraph().getBranches(index).getIdentity().getUnknownOperatorName();
            lookups[index] =
                    unknownName.isEmpty()
                            ? BranchLookup.newBuilder()
                                    .setEntry(
                                            keys.describeBranch(index).setVersionMicros(timeMicros))
                                    .build()
                            : BranchLookup.newBuilder()
                                    .setMissReason(
                                            "operator '%s' holds a value that cannot be compared"
                                                    .formatted(unknownName))
                                    .build();
        }
    }

    List<String> listKeyIds() {
        return Stream.of(lookups)
                .filter(BranchLookup::hasEntry)
                .map(lookup -> CacheEntries.formatKeyId(lookup.getEntry().getKey()))
                .toList();
    }

    /** {@code descriptors} are all those of the cache, the newest first. */
    CacheLookup readEntries(List<Descriptor> descriptors) throws IOException {
        Map<String, Descriptor> descriptorsById = new HashMap<>();
        for (Descriptor descriptor : descriptors) {
            descriptorsById.putIfAbsent(descriptor.keyId(), descriptor);
            descriptorsById.putIfAbsent(StoredCache.getBranchId(descriptor.keyId()), descriptor);
        }
        AtomicLong planBytes =
                new AtomicLong(
                        job.getSerializedSize()
                                + Stream.of(lookups)
                                        .mapToLong(BranchLookup::getSerializedSize)
                                        .sum());
        SizeLimits.checkLimit(
                "the plan size in bytes, with its cache keys,",
                planBytes.get(),
                SizeLimits.MAX_PLAN_BYTES);
        ParallelTransfers.transferAll(
                IntStream.range(0, lookups.length)
                        .filter(index -> lookups[index].hasEntry())
                        .boxed()
                        .toList(),
                index -> {
                    String keyId = CacheEntries.formatKeyId(lookups[index].getEntry().getKey());
                    // Another key of the branch's name shows what has changed.
                    Descriptor descriptor =
                            descriptorsById.getOrDefault(
                                    keyId, descriptorsById.get(StoredCache.getBranchId(keyId)));
                    lookups[index] = lookUpBranch(index, descriptor, planBytes).build();
                });
        return CacheLookup.newBuilder()
                .setTimeMicros(timeMicros)
                .addAllBranches(Arrays.asList(lookups))
                .build();
    }

    private BranchLookup.Builder lookUpBranch(
            int branchIndex, @Nullable Descriptor descriptor, AtomicLong planBytes)
            throws IOException {
        BranchLookup.Builder lookup = lookups[branchIndex].toBuilder();
        if (job.getDefinition().getVerifyDeterminism()) {
            return lookup.setMissReason("the job runs with --verify-determinism");
        }
        if (descriptor == null) {
            return lookup.setMissReason("the cache has no branch of this name");
        }
        Optional<CacheEntry> stored = cache.readEntry(descriptor);
        if (stored.isEmpty()) {
            return lookup.setMissReason("its entry is damaged");
        }
        Optional<String> difference =
                CacheKeys.findDifference(
                        lookup.getEntry(),
                        stored.get(),
                        job.getGraph().getBranches(branchIndex).getIdentity());
        if (difference.isPresent()) {
            return lookup.setMissReason(difference.get());
        }
        if (planBytes.addAndGet(stored.get().getSerializedSize()) > SizeLimits.MAX_PLAN_BYTES) {
            return lookup.setMissReason(
                    "the entries of the other branches fill the plan's size limit");
        }
        lookup.getEntryBuilder()
                .setVersionMicros(stored.get().getVersionMicros())
                .setSharedDataDigest(stored.get().getSharedDataDigest())
                .addAllStages(stored.get().getStagesList());
        return lookup;
    }
}
