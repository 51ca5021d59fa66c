package io.spotline.plan;

import io.spotline.protocol.message.Branch;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Visits the sources of a job, inside and outside its branches. */
public final class GraphSources {
    private GraphSources() {}

    public static Stream<Source> streamSources(StageGraph graph) {
        return Stream.concat(
                graph.getStagesList().stream().filter(Stage::hasSource).map(Stage::getSource),
                graph.getBranchesList().stream()
                        .flatMap(branch -> branch.getSourcesList().stream()));
    }

    /** Replaces each source of {@code graph} by the result of {@code update}. */
    public static void updateSources(StageGraph.Builder graph, UnaryOperator<Source> update) {
        for (int index = 0; index < graph.getStagesCount(); index++) {
            Stage stage = graph.getStages(index);
            if (stage.hasSource()) {
                graph.setStages(
                        index, stage.toBuilder().setSource(update.apply(stage.getSource())));
            }
        }
        for (int index = 0; index < graph.getBranchesCount(); index++) {
            Branch branch = graph.getBranches(index);
            graph.setBranches(
                    index,
                    branch.toBuilder()
                            .clearSources()
                            .addAllSources(branch.getSourcesList().stream().map(update).toList()));
        }
    }

    /**
     * Returns whether another branch, or a stage outside branches, reads a file of a task of a
     * branch's {@code source}.
     */
    public static boolean isReadOutsideBranch(
            StageGraph graph, int branchIndex, Source source, int taskIndex) {
        if (source.getGlob().isEmpty()) {
            return false;
        }
        Set<String> uris =
                source.getTasks(taskIndex).getSplitsList().stream()
                        .map(InputSplit::getUri)
                        .collect(Collectors.toSet());
        return streamSources(graph.toBuilder().removeBranches(branchIndex).build())
                .flatMap(other -> other.getTasksList().stream())
                .flatMap(other -> other.getSplitsList().stream())
                .anyMatch(split -> uris.contains(split.getUri()));
    }
}
