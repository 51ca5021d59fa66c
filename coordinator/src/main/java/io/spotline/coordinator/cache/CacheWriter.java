package io.spotline.coordinator.cache;

import io.spotline.coordinator.submission.ReusedParts;
import io.spotline.coordinator.tenure.Tenure;
import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.DependencyRecords;
import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.CachedStage;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.scheduler.SchedulerCommand.DiscardEntry;
import io.spotline.scheduler.SchedulerCommand.SaveEntry;
import io.spotline.scheduler.SchedulerEvent;
import io.spotline.storage.manifest.OutputCommit;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.manifest.OutputManifest.Entry;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ParallelTransfers;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.output.PartCopier;
import io.spotline.storage.output.PartCopier.PartCopy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;

/**
 * Saves completed branches by copying their checkpoints, output files and dependency records within
 * the store. A failure only leaves the branch out of the cache.
 */
public final class CacheWriter {
    private static final int THREAD_COUNT = 8;

    private record Copy(String sourceUri, String uri, long length) {}

    private final Tenure leader;
    private final CacheCatalog catalog;
    private final ObjectStore store;
    private final BlockingQueue<Tenure.Task> tasks = new LinkedBlockingQueue<>();
    private boolean hasThreads;

    public CacheWriter(Tenure leader, CacheCatalog catalog, ObjectStore store) {
        this.leader = leader;
        this.catalog = catalog;
        this.store = store;
    }

    public void startSave(SaveEntry command) {
        long jobId = command.job().getDefinition().getJobId();
        addTask(
                () -> {
                    try {
                        saveEntry(command);
                    } catch (IOException e) {
                        leader.getAppender()
                                .proposeLogMessage(
                                        jobId,
                                        "cannot save the branch %s in the cache: %s"
                                                .formatted(
                                                        command.job()
                                                                .getGraph()
                                                                .getBranches(command.branchIndex())
                                                                .getName(),
                                                        e.getMessage()));
                    }
                    leader.postEvent(new SchedulerEvent.SaveFinished(jobId, command.branchIndex()));
                });
    }

    public void startDiscard(DiscardEntry command) {
        addTask(
                () -> {
                    try {
                        catalog.getCache(command.cachePath()).deleteDescriptor(command.entry());
                    } catch (IOException e) {
                        leader.getAppender()
                                .proposeLogMessage(
                                        0,
                                        "cannot delete a damaged cache entry: " + e.getMessage());
                    }
                });
    }

    private synchronized void addTask(Tenure.Task task) {
        tasks.add(task);
        for (int index = 0; !hasThreads && index < THREAD_COUNT; index++) {
            leader.startTask(
                    () -> {
                        while (true) {
                            tasks.take().runTask();
                        }
                    });
        }
        hasThreads = true;
    }

    private void saveEntry(SaveEntry command) throws IOException {
        JobSubmitted job = command.job();
        String checkpointUri = job.getDefinition().getCheckpointUri();
        List<Copy> copies = new ArrayList<>();
        int firstStageIndex = command.firstStageIndex();
        CacheEntry.Builder entry = command.entry().toBuilder();
        long outputBytes = 0;
        for (CachedStage.Builder stage : entry.getStagesBuilderList()) {
            int index = stage.getShapeStageIndex();
            StageCompleted completion = stage.getCompletion();
            if (RetainedResults.isSink(command.stages().get(index))) {
                outputBytes += copyOutputFiles(command, stage);
                continue;
            }
            for (int taskIndex = 0; taskIndex < completion.getObjectIdsCount(); taskIndex++) {
                String name =
                        RetainedResults.formatObjectUri(
                                "", taskIndex, completion.getObjectIds(taskIndex));
                copies.add(
                        new Copy(
                                checkpointUri + "/" + (firstStageIndex + index) + "/" + name,
                                CacheEntries.formatStageUri(job, command.entry(), index) + name,
                                completion.getStoredBytes(taskIndex)));
            }
        }
        StoredCache cache = catalog.getCache(CacheEntries.formatCachePath(job));
        long byteCount = outputBytes + copies.stream().mapToLong(Copy::length).sum();
        // An earlier leader can have saved it.
        if (cache.hasEntry(command.entry(), byteCount)) {
            return;
        }
        ParallelTransfers.transferAll(
                copies, copy -> store.copyObject(store.headObject(copy.sourceUri()), copy.uri()));
        // Entries share these, so a damaged one is replaced.
        ParallelTransfers.transferAll(
                command.dependencyIds(),
                id ->
                        copyRecord(
                                DependencyRecords.formatUri(checkpointUri, id),
                                DependencyRecords.formatUri(
                                        checkpointUri,
                                        CacheEntries.createDependencyId(job, id.getDigest()))));
        cache.writeEntry(entry.build(), byteCount);
    }

    private void copyRecord(String sourceUri, String uri) throws IOException {
        byte[] content = store.readBytes(sourceUri);
        if (store.findObject(uri).isEmpty() || !Arrays.equals(store.readBytes(uri), content)) {
            store.putBytes(uri, content);
        }
    }

    /** Copies the output files of the sink at {@code stage}, and returns their size. */
    private long copyOutputFiles(SaveEntry command, CachedStage.Builder stage) throws IOException {
        JobDefinition job = command.job().getDefinition();
        String attemptsUri = OutputLayout.getAttemptsUri(job.getOutputUri(), job.getJobId());
        String filesUri = CacheEntries.formatFilesUri(command.job(), command.entry());
        Stage sink = command.stages().get(stage.getShapeStageIndex());
        OutputCommit commit =
                ReusedParts.describeCommit(
                        job.getOutputUri(), job.getJobId(), sink, stage.getCompletion());
        List<Entry> parts = OutputManifest.createManifest(commit, attemptsUri).files();
        Map<Entry, PartCopy> copiesByPart =
                PartCopier.copyParts(
                        store,
                        parts.stream().collect(Collectors.toMap(part -> part, _ -> attemptsUri)),
                        filesUri,
                        store.listObjects(filesUri + "/").stream()
                                .map(ObjectInfo::uri)
                                .collect(Collectors.toSet()));
        long byteCount = 0;
        stage.getCompletionBuilder().clearVersionDigests();
        for (Entry part : parts) {
            PartCopy copy = Objects.requireNonNull(copiesByPart.get(part));
            if (!copy.isComplete()) {
                throw new ObjectChangedException(
                        StorageUris.joinUri(attemptsUri, part.object()), null);
            }

            byteCount += copy.getByteCount();
        }
        return byteCount;
    }
}
