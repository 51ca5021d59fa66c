package io.spotline.scheduler.model;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.protocol.message.BranchLookup;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.CacheMiss;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which branches a job takes from its cache, and which it has yet to save. Empty without a cache.
 */
public final class JobCache {
    private static final String SPOT_CHECK_REASON = "it is a spot check of the cache's entries";
    private static final int MAX_REASON_COUNT = 100;
    private static final int MAX_NAME_COUNT = 100;

    public final CacheHits hits;
    public final EntryDependencies dependencies;
    private final JobRun job;
    private final List<BranchLookup> lookups;

    /** The scatters whose entries wait for the checks of their dependencies and shared datasets. */
    private final Set<ScatterRun> uncheckedScatters = new LinkedHashSet<>();

    /** The spot checks for which the other entries of each scatter wait. */
    private final Map<ScatterRun, List<BranchRun>> spotChecksByScatter = new LinkedHashMap<>();

    private final BitSet spotCheckIndexes = new BitSet();

    /** The entries that a spot check has put in doubt. */
    private final BitSet doubtfulIndexes = new BitSet();

    /** The completed branches that have yet to replace their hits. */
    private final Queue<BranchRun> repairedBranches = new ArrayDeque<>();

    private final Map<String, CacheMiss.Builder> missesByReason = new LinkedHashMap<>();
    private final Map<StageRun, Long> digestsBySharedStage = new HashMap<>();

    /** The completed branches whose checkpoints are awaited, in the order of their completion. */
    private final Set<BranchRun> uploadingBranches = new LinkedHashSet<>();

    private final Map<ScatterRun, Integer> uploadingCountsByScatter = new HashMap<>();

    /** Includes those that are being copied to the cache. */
    private final BitSet unsavedIndexes = new BitSet();

    /** The entries that lack only their spot checks, until the scheduler has their files copied. */
    private final List<Integer> confirmedIndexes = new ArrayList<>();

    JobCache(JobRun job) {
        this.job = job;
        lookups = job.submission.getCacheLookup().getBranchesList();
        hits = new CacheHits(job);
        dependencies = new EntryDependencies(job);
        job.branches.getScatters().stream()
                .filter(scatter -> scatter.undecidedCount > 0)
                .forEach(uncheckedScatters::add);
        for (int index = 0; index < lookups.size(); index++) {
            if (!lookups.get(index).getMissReason().isEmpty()) {
                addMiss(index, lookups.get(index).getMissReason());
            }
        }
    }

    /** The entry has results only if the lookup has found it. */
    public CacheEntry getEntry(int branchIndex) {
        return lookups.get(branchIndex).getEntry();
    }

    /**
     * Decides the entries whose checks have become possible, and returns the new hits. The result
     * depends only on the job's records.
     */
    public List<BranchRun> decideEntries() {
        if (job.reuse.isAwaitingDependencies
                || (uncheckedScatters.isEmpty() && spotChecksByScatter.isEmpty())) {
            return List.of();
        }
        for (ScatterRun scatter : List.copyOf(uncheckedScatters)) {
            // A shared stage can write a file on which an entry depends.
            if (!dependencies.isAwaited(scatter)
                    && scatter.sharedStages.stream().allMatch(StageRun::isCompleted)) {
                rejectChangedSharedData(scatter);
                dependencies.requestCheck(scatter, listUndecidedIndexes(scatter));
                if (!dependencies.isAwaited(scatter)) {
                    uncheckedScatters.remove(scatter);
                    startSpotChecks(scatter);
                }
            }
        }
        List<BranchRun> newHits = new ArrayList<>();
        for (ScatterRun scatter : List.copyOf(spotChecksByScatter.keySet())) {
            List<BranchRun> checks = Objects.requireNonNull(spotChecksByScatter.get(scatter));
            if (checks.stream().noneMatch(job.branches.getRunningBranches()::contains)) {
                spotChecksByScatter.remove(scatter);
                newHits.addAll(finishSpotChecks(scatter, checks));
            }
        }
        return newHits;
    }

    private List<Integer> listUndecidedIndexes(ScatterRun scatter) {
        return scatter.streamBranchIndexes().filter(job.branches::isUndecided).boxed().toList();
    }

    private void rejectChangedSharedData(ScatterRun scatter) {
        for (int index : listUndecidedIndexes(scatter)) {
            if (getEntry(index).getSharedDataDigest() != digestSharedData(index)) {
                rejectEntry(index, "a shared dataset that it reads has changed");
            }
        }
    }

    private void startSpotChecks(ScatterRun scatter) {
        for (int index : listUndecidedIndexes(scatter)) {
            dependencies
                    .findDifference(scatter, getEntry(index))
                    .ifPresent(reason -> rejectEntry(index, reason));
        }
        List<BranchRun> checks = new ArrayList<>();
        for (int index : SpotChecks.chooseBranches(job, listUndecidedIndexes(scatter))) {
            spotCheckIndexes.set(index);
            rejectEntry(index, SPOT_CHECK_REASON);
            checks.add(job.branches.startBranch(index));
        }
        spotChecksByScatter.put(scatter, checks);
        confirmedIndexes.addAll(listUndecidedIndexes(scatter));
    }

    /** Returns each branch once whose entry has passed every check, except perhaps a spot check. */
    public List<Integer> takeConfirmedIndexes() {
        List<Integer> indexes =
                confirmedIndexes.stream()
                        .filter(index -> !doubtfulIndexes.get(index) && !hits.isDamaged(index))
                        .toList();
        confirmedIndexes.clear();
        return indexes;
    }

    private List<BranchRun> finishSpotChecks(ScatterRun scatter, List<BranchRun> checks) {
        Optional<String> difference =
                checks.stream()
                        .flatMap(branch -> SpotChecks.findDifference(job, branch).stream())
                        .findFirst();
        List<BranchRun> newHits = new ArrayList<>();
        for (int index : listUndecidedIndexes(scatter)) {
            if (difference.isPresent()) {
                doubtfulIndexes.set(index);
                rejectEntry(index, difference.get());
            } else {
                newHits.add(job.branches.createHit(index, getEntry(index)));
                hits.addHit(newHits.getLast());
            }
        }
        if (difference.isPresent()) {
            checks.forEach(branch -> doubtfulIndexes.set(branch.index));
        }
        return newHits;
    }

    private void rejectEntry(int branchIndex, String reason) {
        addMiss(branchIndex, reason);
        job.branches.releaseBranch(branchIndex);
    }

    void withdrawHit(int branchIndex) {
        hits.markDamaged(branchIndex);
        addMiss(branchIndex, "a file of its entry is absent or damaged");
    }

    /** Returns the branches whose entries no later job should take. */
    public IntStream streamDiscardedIndexes() {
        return IntStream.concat(doubtfulIndexes.stream(), hits.streamDamagedIndexes());
    }

    /** Removes and returns a completed branch whose hit is damaged, if any. */
    public @Nullable BranchRun pollRepairedBranch() {
        return repairedBranches.poll();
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

    void recordCompletion(BranchRun branch) {
        if (hits.isDamaged(branch.index)) {
            repairedBranches.add(branch);
        }
        if (!lookups.isEmpty()
                && lookups.get(branch.index).hasEntry()
                && !branch.stages.isEmpty()
                && (!spotCheckIndexes.get(branch.index)
                        || SpotChecks.findDifference(job, branch).isPresent())) {
            uploadingBranches.add(branch);
            uploadingCountsByScatter.merge(branch.scatter, 1, Integer::sum);
            unsavedIndexes.set(branch.index);
        }
    }

    public List<BranchRun> listUploadingBranches(int maxCount) {
        return uploadingBranches.isEmpty()
                ? List.of()
                : uploadingBranches.stream().limit(maxCount).toList();
    }

    public void finishUpload(BranchRun branch) {
        if (uploadingBranches.remove(branch)
                && uploadingCountsByScatter.computeIfPresent(
                                branch.scatter, (_, count) -> count == 1 ? null : count - 1)
                        == null) {
            job.advancedStages.addAll(branch.scatter.gatherStages);
        }
    }

    /** Call once for each completed branch, whether it has been saved or not. */
    public void finishSave(BranchRun branch) {
        finishUpload(branch);
        unsavedIndexes.clear(branch.index);
    }

    /**
     * While a branch is unsaved, its checkpoints and attempts must stay, so the job does not end.
     */
    public boolean isSaving() {
        return !unsavedIndexes.isEmpty();
    }

    boolean isSaving(ScatterRun scatter) {
        int lastIndex = scatter.firstBranchIndex + scatter.branchCount - 1;
        return unsavedIndexes.previousSetBit(lastIndex) >= scatter.firstBranchIndex;
    }

    /** Returns whether {@code stage} has yet to be uploaded, or to be copied to the cache. */
    public boolean needsCheckpoint(StageRun stage) {
        return stage.branch != null
                && !stage.branch.isCached()
                && unsavedIndexes.get(stage.branch.index)
                && stage.isGathered();
    }

    boolean isUploading(ScatterRun scatter) {
        return uploadingCountsByScatter.containsKey(scatter);
    }
}
