package io.spotline.coordinator.cache;

import io.spotline.coordinator.cache.StoredCache.Descriptor;
import io.spotline.coordinator.submission.RerunBranches;
import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.message.BranchLookup;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.CacheLookup;
import io.spotline.protocol.message.JobSubmitted;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Looks up the branches of one submission in its cache. */
final class EntryFinder {
    /** The entries become part of the submission's record. */
    private static final long MAX_ENTRY_BYTES = 128 << 20;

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
        Arrays.parallelSetAll(
                lookups,
                index -> {
                    String unknownName =
                            job.getGraph()
                                    .getBranches(index)
                                    .getIdentity()
                                    .getUnknownOperatorName();
                    BranchLookup.Builder lookup = BranchLookup.newBuilder();
                    return (unknownName.isEmpty()
                                    ? lookup.setEntry(
                                            keys.describeBranch(index).setVersionMicros(timeMicros))
                                    : lookup.setMissReason(
                                            "operator '%s' holds a value that cannot be compared"
                                                    .formatted(unknownName)))
                            .build();
                });
    }

    List<String> listKeyIds() {
        return Stream.of(lookups)
                .filter(BranchLookup::hasEntry)
                .map(lookup -> CacheEntries.formatKeyId(lookup.getEntry().getKey()))
                .toList();
    }

    /** {@code descriptors} are all those of the cache, the newest first. */
    CacheLookup.Builder readEntries(List<Descriptor> descriptors) throws IOException {
        Map<String, Descriptor> descriptorsById = new HashMap<>();
        for (Descriptor descriptor : descriptors) {
            descriptorsById.putIfAbsent(descriptor.keyId(), descriptor);
            descriptorsById.putIfAbsent(StoredCache.getBranchId(descriptor.keyId()), descriptor);
        }
        Map<Integer, Descriptor> descriptorsByIndex = new HashMap<>();
        for (int index = 0; index < lookups.length; index++) {
            String keyId = CacheEntries.formatKeyId(lookups[index].getEntry().getKey());
            // Another key of the branch's name shows what has changed.
            Descriptor descriptor =
                    descriptorsById.getOrDefault(
                            keyId, descriptorsById.get(StoredCache.getBranchId(keyId)));
            if (descriptor != null) {
                descriptorsByIndex.put(index, descriptor);
            }
        }
        // This also bounds the heap that the entries take while they are compared.
        long byteCount = 0;
        List<Descriptor> readDescriptors = new ArrayList<>();
        for (Descriptor descriptor : descriptorsByIndex.values()) {
            if ((byteCount += descriptor.object().length()) <= MAX_ENTRY_BYTES) {
                readDescriptors.add(descriptor);
            }
        }
        Map<String, CacheEntry> entriesById = cache.readEntries(readDescriptors);
        String absenceReason =
                byteCount > MAX_ENTRY_BYTES
                        ? "the entries of the job's branches exceed %d MiB"
                                .formatted(MAX_ENTRY_BYTES >> 20)
                        : "its entry is damaged";
        BitSet rerunIndexes = RerunBranches.findBranchIndexes(job);
        CacheLookup.Builder result = CacheLookup.newBuilder().setTimeMicros(timeMicros);
        for (int index = 0; index < lookups.length; index++) {
            BranchLookup.Builder lookup = lookups[index].toBuilder();
            Descriptor descriptor = descriptorsByIndex.get(index);
            CacheEntry stored = descriptor == null ? null : entriesById.get(descriptor.entryId());
            if (!lookup.hasEntry()) {
                result.addBranches(lookup);
            } else if (job.getDefinition().getVerifyDeterminism()) {
                result.addBranches(lookup.setMissReason("the job runs with --verify-determinism"));
            } else if (rerunIndexes.get(index)) {
                result.addBranches(
                        lookup.setMissReason("--rerun names one of its stages, or one before it"));
            } else if (stored == null) {
                result.addBranches(
                        lookup.setMissReason(
                                descriptor == null
                                        ? "the cache has no branch of this name"
                                        : absenceReason));
            } else {
                result.addBranches(compareEntry(index, stored));
            }
        }
        return result;
    }

    private BranchLookup compareEntry(int branchIndex, CacheEntry stored) {
        BranchLookup.Builder lookup = lookups[branchIndex].toBuilder();
        CacheKeys.findDifference(
                        lookup.getEntry(),
                        stored,
                        job.getGraph().getBranches(branchIndex).getIdentity())
                .ifPresentOrElse(
                        lookup::setMissReason,
                        () ->
                                lookup.getEntryBuilder()
                                        .setVersionMicros(stored.getVersionMicros())
                                        .setSharedDataDigest(stored.getSharedDataDigest())
                                        .setComputeMicros(stored.getComputeMicros())
                                        .addAllDependencyDigests(stored.getDependencyDigestsList())
                                        .addAllStages(stored.getStagesList()));
        return lookup.build();
    }
}
