package io.spotline.scheduler.model;

import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.message.BranchShape;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.CachedStage;
import io.spotline.protocol.message.DependencyChanges;
import io.spotline.protocol.message.DependencySummary;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The dependencies of a job's cache entries, and the result of their check. Each scatter has its
 * own, because files can change between two scatters.
 */
public final class EntryDependencies {
    private final JobRun job;
    private final Map<Long, Integer> indexesByDigest;
    private final Map<Integer, List<DependencyGroup>> awaitedGroupsByScatterIndex = new TreeMap<>();
    private final Map<Integer, DependencyChanges> changesByScatterIndex = new HashMap<>();

    EntryDependencies(JobRun job) {
        this.job = job;
        indexesByDigest = CacheEntries.indexDependencyDigests(job.submission);
    }

    /** Does nothing if the scatter has been checked, or if those branches have no dependencies. */
    void requestCheck(ScatterRun scatter, List<Integer> branchIndexes) {
        if (changesByScatterIndex.containsKey(getScatterIndex(scatter))) {
            return;
        }
        Map<List<StageRun>, DependencyGroup> groupsByStages = new LinkedHashMap<>();
        findTemplateIndexes(branchIndexes)
                .forEach(
                        (digest, templateIndexes) ->
                                groupsByStages
                                        .computeIfAbsent(
                                                templateIndexes.stream()
                                                        .mapToObj(job.stages::get)
                                                        .toList(),
                                                stages ->
                                                        new DependencyGroup(
                                                                stages, new TreeMap<>()))
                                        .summariesByIndex()
                                        .put(getIndex(digest), createSummary(digest)));
        if (!groupsByStages.isEmpty()) {
            awaitedGroupsByScatterIndex.put(
                    getScatterIndex(scatter), List.copyOf(groupsByStages.values()));
        }
    }

    /** Returns the template stages that have each dependency record, by the record's digest. */
    private Map<Long, BitSet> findTemplateIndexes(List<Integer> branchIndexes) {
        Map<Long, BitSet> indexes = new LinkedHashMap<>();
        for (int branchIndex : branchIndexes) {
            CacheEntry entry = job.cache.getEntry(branchIndex);
            BranchShape shape = job.branches.plans.getShape(branchIndex);
            entry.getDependencyDigestsList()
                    .forEach(digest -> indexes.computeIfAbsent(digest, _ -> new BitSet()));
            for (CachedStage stage : entry.getStagesList()) {
                int templateIndex = shape.getStages(stage.getShapeStageIndex()).getTemplateIndex();
                for (long digest : stage.getDependencyDigestsList()) {
                    Objects.requireNonNull(indexes.get(digest)).set(templateIndex);
                }
            }
        }
        return indexes;
    }

    private DependencySummary createSummary(long digest) {
        return DependencySummary.newBuilder()
                .addRecordIds(CacheEntries.createDependencyId(job.submission, digest))
                .build();
    }

    private int getIndex(long digest) {
        return Objects.requireNonNull(indexesByDigest.get(digest));
    }

    private int getScatterIndex(ScatterRun scatter) {
        return job.branches.plans.getScatterIndex(scatter.firstBranchIndex);
    }

    boolean isAwaited(ScatterRun scatter) {
        return awaitedGroupsByScatterIndex.containsKey(getScatterIndex(scatter));
    }

    /** Returns the dependencies of the scatters that wait only for their check. */
    public Map<Integer, List<DependencyGroup>> getAwaitedGroupsByScatterIndex() {
        return Collections.unmodifiableMap(awaitedGroupsByScatterIndex);
    }

    public void applyChanges(DependencyChanges changes) {
        IntStream scatterIndexes =
                changes.hasScatterIndex()
                        ? IntStream.of(changes.getScatterIndex())
                        : IntStream.range(0, job.branches.getScatters().size());
        scatterIndexes.forEach(
                index -> {
                    awaitedGroupsByScatterIndex.remove(index);
                    changesByScatterIndex.put(index, changes);
                });
    }

    /** If {@code entry} has dependencies, {@code scatter} must have been checked. */
    Optional<String> findDifference(ScatterRun scatter, CacheEntry entry) {
        return entry.getDependencyDigestsList().stream()
                .map(
                        digest ->
                                Objects.requireNonNull(
                                                changesByScatterIndex.get(getScatterIndex(scatter)))
                                        .getDifferencesByStageIndexMap()
                                        .get(getIndex(digest)))
                .filter(Objects::nonNull)
                .findFirst();
    }
}
