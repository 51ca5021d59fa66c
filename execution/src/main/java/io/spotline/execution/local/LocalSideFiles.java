package io.spotline.execution.local;

import io.spotline.execution.sidefile.SideFileCopy;
import io.spotline.format.source.SideFileSet;
import io.spotline.plan.SideFileStages;
import io.spotline.protocol.message.StageGraphOrBuilder;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The copies of the side files of one run of a {@link LocalRunner}. Thread-safe. */
final class LocalSideFiles {
    private final StageGraphOrBuilder graph;
    private final ObjectStore store;
    private final Path scratchDirectory;
    private final Map<Long, SideFileCopy> copiesByKey = new HashMap<>();

    /** {@code graph} has its pinned sources before the first call of {@link #getCopies}. */
    LocalSideFiles(StageGraphOrBuilder graph, ObjectStore store, Path scratchDirectory) {
        this.graph = graph;
        this.store = store;
        this.scratchDirectory = scratchDirectory;
    }

    synchronized List<SideFileCopy> getCopies(int stageIndex) throws IOException {
        List<SideFileCopy> copies = new ArrayList<>();
        for (int sourceIndex : SideFileStages.listSources(graph, stageIndex)) {
            SideFileSet set = new SideFileSet(graph.getStages(sourceIndex).getSource());
            SideFileCopy copy = copiesByKey.get(set.getKey());
            if (copy == null) {
                copy = new SideFileCopy(set, Files.createTempDirectory(scratchDirectory, "side"));
                copy.readFromStore(
                        0,
                        set.getChunkCount(),
                        (split, offset) -> LocalEnvironment.openObject(store, split, offset));
                copy.sealFiles();
                copiesByKey.put(set.getKey(), copy);
            }
            copies.add(copy);
        }
        return copies;
    }

    synchronized void releaseWatches() {
        copiesByKey.values().forEach(SideFileCopy::releaseWatches);
    }
}
