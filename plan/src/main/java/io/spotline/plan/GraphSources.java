package io.spotline.plan;

import io.spotline.protocol.message.Branch;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import java.util.function.UnaryOperator;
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
}
