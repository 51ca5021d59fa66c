package io.spotline.execution.local;

import io.spotline.format.source.CommittedInputs;
import io.spotline.format.source.MateFiles;
import io.spotline.format.source.SideFilePlanner;
import io.spotline.format.source.SplitPlanner;
import io.spotline.plan.GraphSources;
import io.spotline.plan.InputLimits;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.StageGraph;
import io.spotline.storage.directory.LocalInputs;
import io.spotline.storage.input.PlainDirectories;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Lists the files of a {@link LocalRunner}'s sources, and divides them into tasks. */
final class LocalSources {
    private final ObjectStore store;

    private LocalSources(ObjectStore store) {
        this.store = store;
    }

    /** Relative globs start at the working directory. */
    static StageGraph pinSources(StageGraph graph, ObjectStore store) throws IOException {
        return new LocalSources(store).planSources(graph);
    }

    private StageGraph planSources(StageGraph original) throws IOException {
        Map<Source, Source> plannedSources = new HashMap<>();
        for (Source source : GraphSources.streamSources(original).distinct().toList()) {
            plannedSources.put(source, planSource(source));
        }
        StageGraph.Builder graph = original.toBuilder();
        GraphSources.updateSources(
                graph, source -> Objects.requireNonNull(plannedSources.get(source)));
        SideFilePlanner.checkPaths(graph.build());
        InputLimits.scaleLimits(graph);
        return graph.build();
    }

    private Source planSource(Source source) throws IOException {
        List<InputSplit> objects =
                source.getGlob().isEmpty()
                        ? List.of()
                        : listInputs(source.getGlob(), source.getSideFiles().getDirectoryName());
        if (!source.getMateGlob().isEmpty()) {
            objects = MateFiles.assignMates(source, objects, listInputs(source.getMateGlob(), ""));
        }
        return source.toBuilder()
                .addAllTasks(SplitPlanner.planTasks(source, objects, this::readPrefix))
                .build();
    }

    private List<InputSplit> listInputs(String relativeGlob, String directoryName)
            throws IOException {
        String glob = StorageUris.resolveGlob(relativeGlob, Path.of(""));
        LocalInputs localInputs = new LocalInputs(store);
        List<InputSplit> objects =
                directoryName.isEmpty()
                        ? CommittedInputs.expandGlob(
                                store, glob, localInputs, new PlainDirectories())
                        : SideFilePlanner.listDirectory(store, glob, directoryName, localInputs);
        if (objects.isEmpty()) {
            throw new FileNotFoundException("No file matches glob=" + glob);
        }
        return objects;
    }

    private byte[] readPrefix(InputSplit object, int byteCount) throws IOException {
        try (InputStream input = LocalEnvironment.openObject(store, object, 0)) {
            return input.readNBytes(byteCount);
        }
    }
}
