package io.spotline.worker.attempt;

import io.spotline.execution.pipe.SideFileSource;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.worker.disk.SideFileCache;
import io.spotline.worker.job.WorkerJob;
import io.spotline.worker.shuffle.InputFetch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The cache entries that one attempt holds. Confined to the worker loop. */
final class AttemptSideFiles {
    private final SideFileCache cache;
    private final Map<Integer, SideFileCache.Entry> entriesByInputIndex = new HashMap<>();

    AttemptSideFiles(SideFileCache cache) {
        this.cache = cache;
    }

    /** Like {@link WorkerJob#fetchInput}, but the fetch of side files that are cached is empty. */
    InputFetch fetchInput(WorkerJob job, TaskSpec spec, int inputIndex) {
        StageInput input = job.getStage(spec.getKey().getStageIndex()).getInputs(inputIndex);
        List<Long> digests =
                input.getIsSideFiles()
                        ? job.getTable(input.getStageIndex()).listDigests()
                        : List.of();
        if (!digests.isEmpty()) {
            SideFileCache.Entry entry = cache.acquireEntry(job.getDefinition().getJobId(), digests);
            entriesByInputIndex.put(inputIndex, entry);
            if (entry.hasFiles()) {
                job.releaseSharedFetches(input.getStageIndex());
                return job.fetchNothing();
            }
        }
        return job.fetchInput(spec, inputIndex);
    }

    Map<Integer, SideFileSource> getSources() {
        return Map.copyOf(entriesByInputIndex);
    }

    /** Idempotent. */
    void releaseEntries() {
        entriesByInputIndex.values().forEach(cache::releaseEntry);
        entriesByInputIndex.clear();
    }
}
