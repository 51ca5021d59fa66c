package io.spotline.scheduler.model;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.message.BranchLookup;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.CacheMiss;
import io.spotline.protocol.message.DependencyChanges;
import io.spotline.protocol.message.DependencyRecordId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Which branches a job takes from its cache, and which it has yet to save. Empty without a cache.
 */
public final class JobCache {
    private static final int MAX_REASON_COUNT = 100;
    private static final int MAX_NAME_COUNT = 100;

    private final JobRun job;
    private final List<BranchLookup> lookups;
    private final Set<ScatterRun> undecidedScatters = new LinkedHashSet<>();
    private final BitSet cachedIndexes = new BitSet();
    private final Map<String, CacheMiss.Builder> missesByReason = new LinkedHashMap<>();
    private final Map<StageRun, Long> digestsBySharedStage = new HashMap<>();
    private Map<DependencyRecordId, String> differencesById = Map.of();

    /** The completed branches whose checkpoints are awaited, in the order of their completion. */
    private final Set<BranchRun> uploadingBranches = new LinkedHashSet<>();

    /** Includes those that are being copied to the cache. */
    private final Map<ScatterRun, Integer> unsavedCountsByScatter = new HashMap<>();

    JobCache(JobRun job) {
        this.job = job;
        lookups = job.submission.getCacheLookup().getBranchesList();
        for (ScatterRun scatter : job.branches.getScatters()) {
            if (streamBranchIndexes(scatter)
                    .anyMatch(index -> getEntry(index).getStagesCount() > 0)) {
                undecidedScatters.add(scatter);
            }
        }
        for (int index = 0; index < lookups.size(); index++) {
            if (!lookups.get(index).getMissReason().isEmpty()) {
                addMiss(index, lookups.get(index).getMissReason());
            }
        }
    }

    private IntStream streamBranchIndexes(ScatterRun scatter) {
        return IntStream.range(
                scatter.firstBranchIndex,
                Math.min(lookups.size(), scatter.firstBranchIndex + scatter.branchCount));
    }

    /** The entry has stages only if the lookup has found it. */
    public CacheEntry getEntry(int branchIndex) {
        return lookups.get(branchIndex).getEntry();
    }

    /**
     * Returns whether the entries of {@code scatter} wait for their checks, so that no branch may
     * start.
     */
    public boolean isUndecided(ScatterRun scatter) {
        return undecidedScatters.contains(scatter);
    }

    public void applyChanges(DependencyChanges changes) {
        differencesById = new HashMap<>();
        CacheEntries.indexDependencyIds(job.submission)
                .forEach(
                        (id, index) -> {
                            if (changes.containsDifferencesByStageIndex(index)) {
                                differencesById.put(
                                        id, changes.getDifferencesByStageIndexOrThrow(index));
                            }
                        });
    }

    /**
     * Decides the entries of a scatter whose checks are possible, and returns the branches that
     * take theirs; empty if there is no such scatter. The result depends only on the job's records.
     */
    public Optional<List<Integer>> decideNextScatter() {
        if (undecidedScatters.isEmpty() || job.reuse.isAwaitingDependencies) {
            return Optional.empty();
        }
        return undecidedScatters.stream()
                .filter(scatter -> scatter.sharedStages.stream().allMatch(StageRun::isCompleted))
                .findFirst()
                .map(this::decideScatter);
    }

    private List<Integer> decideScatter(ScatterRun scatter) {
        undecidedScatters.remove(scatter);
        List<Integer> hitIndexes = new ArrayList<>();
        for (int index :
                streamBranchIndexes(scatter)
                        .filter(index -> getEntry(index).getStagesCount() > 0)
                        .toArray()) {
            Optional<String> difference = findDifference(index);
            if (difference.isPresent()) {
                addMiss(index, difference.get());
            } else {
                cachedIndexes.set(index);
                hitIndexes.add(index);
            }
        }
        return hitIndexes;
    }

    private Optional<String> findDifference(int branchIndex) {
        CacheEntry entry = getEntry(branchIndex);
        if (job.findStage(job.branches.plans.getFirstStageIndex(branchIndex)) != null) {
            return Optional.of("it had started before a recovery");
        }
        return entry.getSharedDataDigest() == digestSharedData(branchIndex)
                ? CacheEntries.streamDependencyIds(entry)
                        .map(differencesById::get)
                        .filter(Objects::nonNull)
                        .findFirst()
                : Optional.of("a shared dataset that it reads has changed");
    }

    /** The shared stages that the branch reads must have completed. */
    public long digestSharedData(int branchIndex) {
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        for (int stageIndex : job.branches.plans.listSharedStageIndexes(branchIndex)) {
            hash.putLong(
                    digestsBySharedStage.computeIfAbsent(
                            job.stages.get(stageIndex), JobCache::digestPartitions));
        }
        return hash.getAsLong();
    }

    private static long digestPartitions(StageRun stage) {
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        stage.partitions.forEach(
                partition -> hash.putInt(partition.task.index).putLong(partition.digest));
        return hash.getAsLong();
    }

    private void addMiss(int branchIndex, String reason) {
        String listedReason =
                missesByReason.size() < MAX_REASON_COUNT - 1 || missesByReason.containsKey(reason)
                        ? reason
                        : "further reasons";
        CacheMiss.Builder miss =
                missesByReason.computeIfAbsent(
                        listedReason, _ -> CacheMiss.newBuilder().setReason(listedReason));
        miss.setBranchCount(miss.getBranchCount() + 1);
        if (miss.getBranchNamesCount() < MAX_NAME_COUNT) {
            miss.addBranchNames(job.submission.getGraph().getBranches(branchIndex).getName());
        }
    }

    public List<CacheMiss> listMisses() {
        return missesByReason.values().stream().map(CacheMiss.Builder::build).toList();
    }

    public IntStream streamCachedIndexes() {
        return cachedIndexes.stream();
    }

    public int getCachedCount() {
        return cachedIndexes.cardinality();
    }

    void recordCompletion(BranchRun branch) {
        if (!lookups.isEmpty()
                && lookups.get(branch.index).hasEntry()
                && !cachedIndexes.get(branch.index)
                && !branch.stages.isEmpty()) {
            uploadingBranches.add(branch);
            unsavedCountsByScatter.merge(branch.scatter, 1, Integer::sum);
        }
    }

    public List<BranchRun> listUploadingBranches(int maxCount) {
        return uploadingBranches.isEmpty()
                ? List.of()
                : uploadingBranches.stream().limit(maxCount).toList();
    }

    public void finishUpload(BranchRun branch) {
        uploadingBranches.remove(branch);
    }

    /** Call once for each completed branch, whether it has been saved or not. */
    public void finishSave(BranchRun branch) {
        finishUpload(branch);
        if (unsavedCountsByScatter.computeIfPresent(
                        branch.scatter, (_, count) -> count == 1 ? null : count - 1)
                == null) {
            job.advancedStages.addAll(branch.scatter.gatherStages);
        }
    }

    /**
     * While a branch is unsaved, its checkpoints and attempts must stay, so the job does not end.
     */
    public boolean isSaving() {
        return !unsavedCountsByScatter.isEmpty();
    }

    boolean isSaving(ScatterRun scatter) {
        return unsavedCountsByScatter.containsKey(scatter);
    }
}
