package io.spotline.coordinator.cache;

import io.spotline.coordinator.submission.ReusedParts;
import io.spotline.coordinator.tenure.Tenure;
import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.DependencyRecords;
import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.DependencyRecordId;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageResult;
import io.spotline.scheduler.SchedulerCommand.DiscardEntry;
import io.spotline.scheduler.SchedulerCommand.SaveEntry;
import io.spotline.scheduler.SchedulerEvent;
import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.manifest.OutputCommit;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.manifest.OutputManifest.Entry;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ParallelTransfers;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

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
                        catalog.getCache(command.cacheName()).deleteDescriptor(command.entry());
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
        String cacheName = job.getOptions().getCacheName();
        CacheEntry.Builder entry = command.entry().toBuilder();
        List<Copy> copies = new ArrayList<>();
        Map<String, String> recordUrisBySourceUri = new HashMap<>();
        for (int index = 0; index < entry.getStagesCount(); index++) {
            StageResult.Builder stage = entry.getStagesBuilder(index);
            StageCompleted completion = stage.getCompletion();
            String sourcePrefix = checkpointUri + "/" + completion.getStageIndex() + "/";
            String prefix = CacheEntries.formatStageUri(job, command.entry(), index);
            for (int fileIndex = 0;
                    fileIndex < stage.getStoredFiles().getObjectIdsCount();
                    fileIndex++) {
                String name =
                        RetainedResults.formatObjectUri(
                                "",
                                RetainedResults.getTaskIndex(completion, fileIndex),
                                stage.getStoredFiles().getObjectIds(fileIndex));
                copies.add(
                        new Copy(
                                sourcePrefix + name,
                                prefix + name,
                                completion.getStoredBytes(fileIndex)));
            }
            if (RetainedResults.isSink(command.stages().get(index))) {
                addOutputFiles(command, command.stages().get(index), completion, copies);
            }
            if (completion.getSideOutput().hasDependencies()) {
                for (DependencyRecordId.Builder id :
                        stage.getCompletionBuilder()
                                .getSideOutputBuilder()
                                .getDependenciesBuilder()
                                .getRecordIdsBuilderList()) {
                    String sourceUri = DependencyRecords.formatUri(checkpointUri, id.build());
                    recordUrisBySourceUri.put(
                            sourceUri,
                            DependencyRecords.formatUri(
                                    checkpointUri,
                                    id.clearOwnerJobId().setCacheName(cacheName).build()));
                }
            }
        }
        StoredCache cache = catalog.getCache(cacheName);
        long byteCount = copies.stream().mapToLong(Copy::length).sum();
        // An earlier leader can have saved it.
        if (cache.hasEntry(command.entry(), byteCount)) {
            return;
        }
        ParallelTransfers.transferAll(
                copies, copy -> store.copyObject(store.headObject(copy.sourceUri()), copy.uri()));
        // Entries share these, so a damaged one is replaced.
        ParallelTransfers.transferAll(
                List.copyOf(recordUrisBySourceUri.entrySet()),
                uris -> copyRecord(uris.getKey(), uris.getValue()));
        cache.writeEntry(entry.build(), byteCount);
    }

    private void copyRecord(String sourceUri, String uri) throws IOException {
        byte[] content = store.readBytes(sourceUri);
        if (store.findObject(uri).isEmpty() || !Arrays.equals(store.readBytes(uri), content)) {
            store.putBytes(uri, content);
        }
    }

    /** Every part of a branch's sink is a file list. */
    private void addOutputFiles(
            SaveEntry command, Stage sink, StageCompleted completion, List<Copy> copies)
            throws IOException {
        JobDefinition job = command.job().getDefinition();
        String attemptsUri = OutputLayout.getAttemptsUri(job.getOutputUri(), job.getJobId());
        String filesUri = CacheEntries.formatFilesUri(command.job(), command.entry());
        OutputCommit commit =
                ReusedParts.describeCommit(job.getOutputUri(), job.getJobId(), sink, completion);
        for (Entry list : OutputManifest.createManifest(commit, attemptsUri).files()) {
            List<Entry> files = new ArrayList<>(FileLists.readList(store, list, attemptsUri));
            files.add(list);
            for (Entry file : files) {
                copies.add(
                        new Copy(
                                StorageUris.joinUri(attemptsUri, file.object()),
                                StorageUris.joinUri(filesUri, file.object()),
                                file.length()));
            }
        }
    }
}
