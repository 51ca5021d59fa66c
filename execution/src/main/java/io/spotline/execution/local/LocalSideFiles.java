package io.spotline.execution.local;

import io.spotline.execution.sidefile.SideFileCopy;
import io.spotline.format.source.SideFileSet;
import io.spotline.plan.SideFileStages;
import io.spotline.plan.StageLookup;
import io.spotline.protocol.message.StageGraph;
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
    private final StageLookup stages;
    private final ObjectStore store;
    private final Path scratchDirectory;
    private final Map<Long, SideFileCopy> copiesByKey = new HashMap<>();

    /** {@code graph} has its pinned sources. */
    LocalSideFiles(StageGraph graph, ObjectStore store, Path scratchDirectory) {
        stages = StageLookup.createForGraph(graph);
        this.store = store;
        this.scratchDirectory = scratchDirectory;
    }

    synchronized List<SideFileCopy> getCopies(int stageIndex) throws IOException {
        List<SideFileCopy> copies = new ArrayList<>();
        for (int sourceIndex : SideFileStages.listSources(stages, stageIndex)) {
            SideFileSet set = new SideFileSet(stages.getStage(sourceIndex).getSource());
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
