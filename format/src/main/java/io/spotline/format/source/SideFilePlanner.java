package io.spotline.format.source;

import io.spotline.plan.BranchPlans;
import io.spotline.plan.SideFileStages;
import io.spotline.plan.StageLookup;
import io.spotline.protocol.message.BranchShape;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.SourceTask;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import io.spotline.storage.directory.LocalInputs;
import io.spotline.storage.input.DirectoryTrees;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Pins the side files of a submission. */
public final class SideFilePlanner {
    private SideFilePlanner() {}

    /** Returns all files below the directory that {@code glob} names, under {@code name}. */
    public static List<InputSplit> listDirectory(
            ObjectStore store, String glob, String name, LocalInputs localInputs)
            throws IOException {
        DirectoryTrees.Tree tree = DirectoryTrees.pinTree(store, glob, localInputs);
        return CommittedInputs.convertToSplits(store, tree.files()).stream()
                .map(
                        file -> {
                            String path =
                                    InputSplits.getLogicalUri(file).substring(tree.uri().length());
                            return file.toBuilder().setSideFilePath(name + "/" + path).build();
                        })
                .toList();
    }

    /** Returns the only task of a source of side files. */
    static SourceTask planTask(List<InputSplit> files) {
        SourceTask.Builder task = SourceTask.newBuilder();
        for (InputSplit file : files) {
            task.addSplits(file.toBuilder().setEndOffset(file.getObjectLength()))
                    .setEstimatedBytes(task.getEstimatedBytes() + file.getObjectLength());
        }
        return task.build();
    }

    /**
     * Throws {@link IllegalArgumentException} unless the pinned side files of each command can be
     * in one working directory.
     */
    public static void checkPaths(StageGraph graph) {
        StageLookup stages = StageLookup.createForGraph(graph);
        BranchPlans plans = new BranchPlans(graph);
        // Creating the stages of 100,000 branches takes seconds.
        IntStream branchStageIndexes =
                IntStream.range(0, graph.getBranchesCount())
                        .filter(index -> hasSideFiles(plans.getShape(index)))
                        .flatMap(
                                index ->
                                        IntStream.range(
                                                plans.getFirstStageIndex(index),
                                                plans.getFirstStageIndex(index + 1)));
        IntStream.concat(IntStream.range(0, graph.getStagesCount()), branchStageIndexes)
                .mapToObj(stages::getStage)
                .map(Stage::getInputsList)
                .flatMap(List::stream)
                .filter(StageInput::getIsSideFiles)
                .map(StageInput::getStageIndex)
                .distinct()
                .forEach(stageIndex -> checkPaths(stages, stageIndex));
    }

    private static boolean hasSideFiles(BranchShape shape) {
        return shape.getStagesList().stream()
                .anyMatch(
                        stage ->
                                stage.getInputsList().stream()
                                        .anyMatch(StageInput::getIsSideFiles));
    }

    private static void checkPaths(StageLookup stages, int inputStageIndex) {
        Set<String> paths = new HashSet<>();
        for (int stageIndex : SideFileStages.listSources(stages, inputStageIndex)) {
            SideFileSet set = new SideFileSet(stages.getStage(stageIndex).getSource());
            if (set.isEnvironment() && set.getFileCount() > 1) {
                throw new IllegalArgumentException(
                        "the environment %s is a directory; pass its archive"
                                .formatted(stages.getStage(stageIndex).getSource().getGlob()));
            }
            for (int fileIndex = 0;
                    fileIndex < set.getFileCount() && !set.isEnvironment();
                    fileIndex++) {
                String path = set.getPath(fileIndex);
                if (!StorageUris.isContainedPath(path) || !paths.add(path)) {
                    throw new IllegalArgumentException(
                            "side file name \"%s\" is invalid or occurs twice, at %s; withSideDirectory keeps the files of a directory in their subdirectories"
                                    .formatted(path, set.getFile(fileIndex).getUri()));
                }
            }
        }
        for (String path : paths) {
            for (int end = path.indexOf('/'); end >= 0; end = path.indexOf('/', end + 1)) {
                if (paths.contains(path.substring(0, end))) {
                    throw new IllegalArgumentException(
                            "side file name \"%s\" is both a file and a directory"
                                    .formatted(path.substring(0, end)));
                }
            }
        }
    }
}
