package io.spotline.plan;

import io.spotline.protocol.message.FailedDefinition;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.Scatter;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.IntStream;

/** The items that a job continues without: failed branches, and those that have no definition. */
public final class ExcludedItems {
    private ExcludedItems() {}

    public static int countFailedDefinitions(StageGraph graph) {
        return graph.getScattersList().stream().mapToInt(Scatter::getFailedDefinitionsCount).sum();
    }

    /**
     * Returns why the job cannot start, if over {@code maxCount} of its definitions have failed.
     */
    public static Optional<String> describeExcess(StageGraph graph, int maxCount) {
        return graph.getScattersList().stream()
                .flatMap(scatter -> scatter.getFailedDefinitionsList().stream())
                .skip(maxCount)
                .findFirst()
                .map(
                        definition ->
                                "In the branch \"%s\": %s; more branches have failed than --max-failed-branches %d allows"
                                        .formatted(
                                                definition.getName(),
                                                definition.getMessage(),
                                                maxCount));
    }

    /** Returns the failures of all excluded items, in the order of the items. */
    public static List<Failure> listFailures(
            StageGraph graph, SortedMap<Integer, Failure> failuresByBranchIndex) {
        // An ended job has no graph.
        if (countFailedDefinitions(graph) == 0) {
            return List.copyOf(failuresByBranchIndex.values());
        }
        return IntStream.range(0, graph.getScattersCount())
                .mapToObj(index -> listFailures(graph, index, failuresByBranchIndex))
                .flatMap(List::stream)
                .toList();
    }

    /** Like {@link #listFailures(StageGraph, SortedMap)}, for one scatter. */
    public static List<Failure> listFailures(
            StageGraph graph, int scatterIndex, SortedMap<Integer, Failure> failuresByBranchIndex) {
        Scatter scatter = graph.getScatters(scatterIndex);
        int firstIndex = BranchPlans.findFirstBranchIndex(graph, scatterIndex);
        int startIndex = firstIndex;
        List<Failure> failures = new ArrayList<>();
        for (FailedDefinition definition : scatter.getFailedDefinitionsList()) {
            int endIndex =
                    Math.clamp(
                            (long) firstIndex + definition.getItemIndex(),
                            startIndex,
                            firstIndex + scatter.getBranchCount());
            failures.addAll(failuresByBranchIndex.subMap(startIndex, endIndex).values());
            failures.add(
                    Failure.newBuilder()
                            .setBranchName(definition.getName())
                            .setMessage(definition.getMessage())
                            .setIsTaskDefect(true)
                            .build());
            startIndex = endIndex;
        }
        failures.addAll(
                failuresByBranchIndex
                        .subMap(startIndex, firstIndex + scatter.getBranchCount())
                        .values());
        return failures;
    }

    /** Returns the stages outside branches that a job without the failed branches would lack. */
    public static BitSet findUnusedStages(
            StageGraph graph, BranchPlans plans, Set<Integer> failedBranchIndexes) {
        if (failedBranchIndexes.isEmpty()) {
            return new BitSet();
        }
        BitSet stageIndexes = findUsedStages(graph, plans, Set.of());
        stageIndexes.andNot(findUsedStages(graph, plans, failedBranchIndexes));
        return stageIndexes;
    }

    private static BitSet findUsedStages(
            StageGraph graph, BranchPlans plans, Set<Integer> failedBranchIndexes) {
        BitSet usedIndexes = new BitSet();
        Set<Integer> shapeIndexes = new HashSet<>();
        for (int index = 0; index < graph.getBranchesCount(); index++) {
            if (!failedBranchIndexes.contains(index)
                    && shapeIndexes.add(graph.getBranches(index).getShapeIndex())) {
                plans.listSharedStageIndexes(index).forEach(usedIndexes::set);
            }
        }
        for (int index = graph.getStagesCount() - 1; index >= 0; index--) {
            Stage stage = graph.getStages(index);
            if (!stage.getIsTemplate()
                    && (usedIndexes.get(index)
                            || stage.getOutputKind() == OutputKind.OUTPUT_KIND_SINK)) {
                usedIndexes.set(index);
                stage.getInputsList().forEach(input -> usedIndexes.set(input.getStageIndex()));
            }
        }
        return usedIndexes;
    }
}
