package io.spotline.plan;

import io.spotline.protocol.message.Branch;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.SourceTask;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Visits the sources of a job, inside and outside its branches. */
public final class GraphSources {
    private static final Pattern URI = Pattern.compile("\\b(file|s3):/\\S*[^\\s.,:;)]");

    /** A message quotes data, which can contain a URI too. */
    private static final Pattern QUOTATION = Pattern.compile("\"[^\"]*\"");

    private GraphSources() {}

    public static Stream<Source> streamSources(StageGraph graph) {
        return Stream.concat(
                graph.getStagesList().stream().filter(Stage::hasSource).map(Stage::getSource),
                graph.getBranchesList().stream()
                        .flatMap(branch -> branch.getSourcesList().stream()));
    }

    /** See {@link SourceTasks#streamFiles}. */
    public static Stream<InputSplit> streamFiles(StageGraph graph) {
        return streamSources(graph).flatMap(SourceTasks::streamFiles);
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
     * branch's {@code source}. That is assumed of any further file that the task's {@code
     * failureMessage} names, such as the reference of its format.
     */
    public static boolean isReadOutsideBranch(
            StageGraph graph,
            int branchIndex,
            Source source,
            int taskIndex,
            String failureMessage) {
        if (URI.matcher(QUOTATION.matcher(failureMessage).replaceAll(""))
                .results()
                .anyMatch(match -> !belongsToSource(match.group(), source))) {
            return true;
        }
        return !source.getGlob().isEmpty()
                && isReadOutsideBranch(graph, branchIndex, List.of(source.getTasks(taskIndex)));
    }

    /**
     * Returns whether another branch, or a stage outside branches, reads a file of {@code tasks}.
     */
    public static boolean isReadOutsideBranch(
            StageGraph graph, int branchIndex, List<SourceTask> tasks) {
        Set<String> uris =
                tasks.stream()
                        .flatMap(task -> task.getSplitsList().stream())
                        .map(InputSplit::getUri)
                        .filter(uri -> !uri.isEmpty())
                        .collect(Collectors.toSet());
        return streamFiles(graph.toBuilder().removeBranches(branchIndex).build())
                .anyMatch(split -> uris.contains(split.getUri()));
    }

    /** {@code name} ends before any space. An index has the stem of its data file. */
    private static boolean belongsToSource(String name, Source source) {
        return SourceTasks.streamFiles(source)
                .map(InputSplit::getUri)
                .anyMatch(
                        uri ->
                                (uri + " ").startsWith(name + " ")
                                        || name.startsWith(
                                                uri.replaceFirst("\\.[^./]*$", "") + "."));
    }
}
