package io.spotline.coordinator.cache;

import io.spotline.coordinator.publication.PublishingTenure;
import io.spotline.coordinator.submission.ReusedParts;
import io.spotline.coordinator.tenure.Tenure;
import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.CachedStage;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.scheduler.SchedulerCommand.DiscardEntry;
import io.spotline.scheduler.SchedulerCommand.SaveEntry;
import io.spotline.scheduler.SchedulerEvent;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest.Entry;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ParallelTransfers;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.storage.output.AttemptFiles;
import io.spotline.storage.output.PartCopier;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Saves completed branches by copying their checkpoints, output files and dependency records within
 * the store. A failure only leaves the branch out of the cache.
 */
public final class CacheWriter {
    private static final int THREAD_COUNT = 32;
    private static final int MAX_FAILURE_COUNT = 3;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private record Copy(String sourceUri, String uri, long length) {}

    /** What the saves of one job have in common. */
    private final class JobSaves {
        final StoredCache cache;
        final RecordCopier records;
        private @Nullable Set<String> earlierEntryIds;

        JobSaves(JobSubmitted job) {
            cache = catalog.getCache(CacheEntries.formatCachePath(job));
            records = new RecordCopier(store, job);
        }

        /** A new leader is told to save every completed branch again. */
        synchronized boolean wasSavedEarlier(CacheEntry entry) throws IOException {
            if (earlierEntryIds == null) {
                earlierEntryIds =
                        cache.listDescriptors().stream()
                                .map(StoredCache.Descriptor::entryId)
                                .collect(Collectors.toSet());
            }
            return earlierEntryIds.contains(CacheEntries.formatEntryId(entry));
        }
    }

    private final PublishingTenure leader;
    private final CacheCatalog catalog;
    private final ObjectStore store;
    private final BlockingQueue<Tenure.Task> tasks = new LinkedBlockingQueue<>();
    private final Map<Long, JobSaves> savesByJobId = new ConcurrentHashMap<>();
    private boolean hasThreads;

    public CacheWriter(PublishingTenure leader, CacheCatalog catalog, ObjectStore store) {
        this.leader = leader;
        this.catalog = catalog;
        this.store = store;
    }

    public void startSave(SaveEntry command) {
        long jobId = command.job().getDefinition().getJobId();
        addTask(
                () -> {
                    try {
                        repeatDuringOutage(
                                () -> saveEntry(command),
                                () ->
                                        !leader.isStoreReachable()
                                                && leader.getState().isJobUnfinished(jobId),
                                RETRY_DELAY);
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

    /** The job waits for its saves, so one object that stays unavailable must end its save. */
    static void repeatDuringOutage(Tenure.Task save, BooleanSupplier isOutage, Duration delay)
            throws IOException, InterruptedException {
        for (int failureCount = 0; ; ) {
            try {
                save.runTask();
                return;
            } catch (StoreUnavailableException e) {
                if (!isOutage.getAsBoolean() && ++failureCount == MAX_FAILURE_COUNT) {
                    throw e;
                }
            } catch (RuntimeException e) {
                // It would end the tenure of every leader that repeats this save.
                throw new IOException(e);
            }
            Thread.sleep(delay);
        }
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

    private void saveEntry(SaveEntry command) throws IOException, InterruptedException {
        JobSubmitted job = command.job();
        savesByJobId.keySet().removeIf(id -> !leader.getState().isJobUnfinished(id));
        JobSaves saves =
                savesByJobId.computeIfAbsent(
                        job.getDefinition().getJobId(), _ -> new JobSaves(job));
        if (saves.wasSavedEarlier(command.entry())) {
            return;
        }
        AttemptFiles files = leader.getPublisher().getAttemptFiles(job.getDefinition());
        String checkpointUri = job.getDefinition().getCheckpointUri();
        List<Copy> copies = new ArrayList<>();
        int firstStageIndex = command.firstStageIndex();
        CacheEntry.Builder entry = command.entry().toBuilder();
        long outputBytes = 0;
        for (CachedStage.Builder stage : entry.getStagesBuilderList()) {
            int index = stage.getShapeStageIndex();
            StageCompleted completion = stage.getCompletion();
            if (RetainedResults.isSink(command.stages().get(index))) {
                outputBytes += copyOutputFiles(files, command, stage);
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
        ParallelTransfers.transferAll(
                copies,
                copy -> files.getCopier().copyObject(copy.sourceUri, copy.uri, copy.length));
        saves.records.copyRecords(entry, command.dependencyIds());
        saves.cache.writeEntry(
                entry.build(), outputBytes + copies.stream().mapToLong(Copy::length).sum());
    }

    /** Copies the output files of the sink at {@code stage}, and returns their size. */
    private static long copyOutputFiles(
            AttemptFiles files, SaveEntry command, CachedStage.Builder stage) throws IOException {
        JobDefinition job = command.job().getDefinition();
        String attemptsUri = OutputLayout.getAttemptsUri(job.getOutputUri(), job.getJobId());
        List<Entry> parts =
                ReusedParts.listParts(
                        job,
                        command.stages().get(stage.getShapeStageIndex()),
                        stage.getCompletion());
        files.getCopier()
                .copyParts(
                        parts.stream().collect(Collectors.toMap(part -> part, _ -> attemptsUri)),
                        CacheEntries.formatFilesUri(command.job(), command.entry()),
                        _ -> false,
                        new PartCopier.Listener() {
                            @Override
                            public void acceptDamage(IOException cause) throws IOException {
                                throw cause;
                            }
                        });
        stage.getCompletionBuilder().clearVersionDigests();
        return parts.stream()
                .flatMap(part -> files.getListReader().listKnownFiles(part).stream())
                .mapToLong(Entry::length)
                .sum();
    }
}
