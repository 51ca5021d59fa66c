package io.spotline.scheduler.model;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.protocol.message.BranchShape;
import io.spotline.protocol.message.CachedStage;
import io.spotline.protocol.message.ShapeStage;
import io.spotline.protocol.message.StageGraph;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Chooses the branches that run although the cache has them, and compares them with their entries.
 * An entry has no intermediate results, so the check of a stage runs its whole branch.
 */
final class SpotChecks {
    private SpotChecks() {}

    /**
     * Returns a few of {@code hitIndexes} that together have each template stage which several of
     * them have. The choice depends only on the job's submission and on {@code hitIndexes}.
     */
    static List<Integer> chooseBranches(JobRun job, List<Integer> hitIndexes) {
        StageGraph graph = job.submission.getGraph();
        Map<Integer, List<Integer>> indexesByShape =
                hitIndexes.stream()
                        .collect(
                                Collectors.groupingBy(
                                        index -> graph.getBranches(index).getShapeIndex(),
                                        TreeMap::new,
                                        Collectors.toList()));
        Map<Integer, Integer> uncheckedCountsByTemplate = new HashMap<>();
        indexesByShape.forEach(
                (shapeIndex, indexes) ->
                        listTemplateIndexes(graph.getBranchShapes(shapeIndex))
                                .forEach(
                                        index ->
                                                uncheckedCountsByTemplate.merge(
                                                        index, indexes.size(), Integer::sum)));
        List<Integer> chosenIndexes = new ArrayList<>();
        for (List<Integer> indexes : indexesByShape.values()) {
            BranchShape shape = job.branches.plans.getShape(indexes.getFirst());
            List<Integer> templateIndexes = listTemplateIndexes(shape);
            if (templateIndexes.stream()
                            .anyMatch(index -> uncheckedCountsByTemplate.getOrDefault(index, 0) > 1)
                    && !listComparableStages(job, indexes.getFirst()).isEmpty()) {
                chosenIndexes.add(chooseBranch(job, indexes));
                templateIndexes.forEach(uncheckedCountsByTemplate::remove);
            }
        }
        return chosenIndexes;
    }

    private static List<Integer> listTemplateIndexes(BranchShape shape) {
        return shape.getStagesList().stream().map(ShapeStage::getTemplateIndex).distinct().toList();
    }

    /** Each job takes another branch of the cheaper half. */
    private static int chooseBranch(JobRun job, List<Integer> indexes) {
        return Collections.min(
                indexes.stream()
                        .sorted(
                                Comparator.comparingLong(
                                        index -> job.cache.getEntry(index).getComputeMicros()))
                        .limit((indexes.size() + 1) / 2)
                        .toList(),
                Comparator.comparingLong(
                        index -> Hashing.xxh3_64().hashLongLongToLong(job.id, index)));
    }

    /** Returns the stored stages of a hit that do not derive from a nondeterministic one. */
    private static List<CachedStage> listComparableStages(JobRun job, int branchIndex) {
        BranchShape shape = job.branches.plans.getShape(branchIndex);
        BitSet varyingIndexes = new BitSet();
        for (int index = 0; index < shape.getStagesCount(); index++) {
            ShapeStage stage = shape.getStages(index);
            varyingIndexes.set(
                    index,
                    job.submission
                                    .getGraph()
                                    .getStages(stage.getTemplateIndex())
                                    .getIsNondeterministic()
                            || stage.getInputsList().stream()
                                    .anyMatch(
                                            input ->
                                                    input.getStageIndex() >= 0
                                                            && varyingIndexes.get(
                                                                    input.getStageIndex())));
        }
        return job.cache.getEntry(branchIndex).getStagesList().stream()
                .filter(
                        stage ->
                                stage.hasCompletion()
                                        && !varyingIndexes.get(stage.getShapeStageIndex()))
                .toList();
    }

    /** Returns how the ended {@code branch} differs from its entry, for users. */
    static Optional<String> findDifference(JobRun job, BranchRun branch) {
        if (branch.getState() == BranchRun.State.FAILED) {
            return Optional.of("the branch %s has failed its spot check".formatted(branch.name));
        }
        for (CachedStage cached : listComparableStages(job, branch.index)) {
            StageRun stage = branch.stages.get(cached.getShapeStageIndex());
            if (!stage.listDigests().equals(cached.getCompletion().getDigestsList())) {
                return Optional.of(
                        "in a spot check, %s gave other records than the cache has; a function or a command depends on something that is not recorded, such as the time"
                                .formatted(stage));
            }
        }
        return Optional.empty();
    }
}
