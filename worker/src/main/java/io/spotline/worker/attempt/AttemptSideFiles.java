package io.spotline.worker.attempt;

import io.spotline.execution.sidefile.SideFileCopy;
import io.spotline.plan.SideFileStages;
import io.spotline.plan.StageLookup;
import io.spotline.protocol.message.StageKey;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.job.TaskServices;
import io.spotline.worker.job.WorkerJob;
import io.spotline.worker.sidefile.SideFileCache;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The side files that one attempt uses or is the source of. Thread-safe. */
public final class AttemptSideFiles {
    private static final Duration MOUNT_CHECK_INTERVAL = Duration.ofSeconds(5);

    private final TaskServices services;
    private final WorkerJob job;
    private final StageLookup stages;
    private final Map<Integer, SideFileCache.Entry> entriesByStageIndex = new HashMap<>();

    AttemptSideFiles(TaskServices services, WorkerJob job, TaskSpec task) {
        stages = job.getStages(task);
        this.services = services;
        this.job = job;
    }

    /**
     * Starts or renews the download of the source {@code stage} of {@code job}. As no attempt uses
     * it, the download gives way to any other file, and ends unless it is renewed.
     */
    public static void prefetchFiles(TaskServices services, WorkerJob job, StageKey stage) {
        TaskSpec.Builder task = TaskSpec.newBuilder();
        task.getKeyBuilder().setStageIndex(stage.getStageIndex());
        AttemptSideFiles files = new AttemptSideFiles(services, job, task.build());
        files.acquireEntry(stage.getStageIndex());
        files.releaseEntries();
    }

    /**
     * Starts to fetch the side files of the commands of a stage, and returns the number of sets.
     * {@code listener} runs on the worker loop once for each, with its failure if it has one.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The loop handles the listener's failures.
    int fetchFiles(int stageIndex, Consumer<@Nullable IOException> listener) {
        List<Integer> sourceIndexes = SideFileStages.listInputSources(stages, stageIndex);
        WorkerLoop loop = services.getLoop();
        for (int sourceIndex : sourceIndexes) {
            acquireEntry(sourceIndex)
                    .getSealedCopy()
                    .whenComplete(
                            (_, failure) ->
                                    loop.postAction(() -> listener.accept((IOException) failure)));
        }
        return sourceIndexes.size();
    }

    /** See {@link TaskEnvironment#getSideFiles}. Only a source stage waits here, in its slot. */
    List<SideFileCopy> waitForFiles(int stageIndex, AttemptEnvironment environment)
            throws IOException {
        List<SideFileCopy> copies = new ArrayList<>();
        for (int sourceIndex : SideFileStages.listSources(stages, stageIndex)) {
            copies.add(acquireEntry(sourceIndex).waitForCopy(environment));
        }
        return copies;
    }

    private synchronized SideFileCache.Entry acquireEntry(int stageIndex) {
        return entriesByStageIndex.computeIfAbsent(
                stageIndex,
                _ ->
                        services.sideFiles()
                                .acquireEntry(
                                        job.getSideFileSet(stages, stageIndex),
                                        StageKey.newBuilder()
                                                .setJobId(job.getDefinition().getJobId())
                                                .setStageIndex(stageIndex)
                                                .build(),
                                        this::readChunks));
    }

    private void readChunks(SideFileCopy copy, int firstChunkIndex, int endChunkIndex)
            throws IOException {
        MountCalls mountCalls = new MountCalls(services.getLoop()::runBlocking);
        AtomicBoolean hasEnded = new AtomicBoolean();
        watchReads(services, copy, mountCalls, hasEnded);
        try {
            services.store()
                    .callUntilAvailable(
                            _ -> {
                                SourceInput source =
                                        new SourceInput(
                                                services,
                                                job,
                                                TaskSpec.getDefaultInstance(),
                                                /* maxPrefetchBytes= */ 0,
                                                mountCalls);
                                copy.readFromStore(
                                        firstChunkIndex, endChunkIndex, source::openSource);
                                return copy;
                            });
        } finally {
            hasEnded.set(true);
        }
    }

    /** A download outlives the attempt that has started it, so it has a timer of its own. */
    private static void watchReads(
            TaskServices services, SideFileCopy copy, MountCalls calls, AtomicBoolean hasEnded) {
        services.getLoop()
                .scheduleAction(
                        MOUNT_CHECK_INTERVAL,
                        () -> {
                            IOException failure = calls.checkProgress(MOUNT_CHECK_INTERVAL);
                            if (failure != null) {
                                services.sideFiles().abandonDownload(copy, failure);
                            } else if (!hasEnded.get()) {
                                watchReads(services, copy, calls, hasEnded);
                            }
                        });
    }

    /** Idempotent. */
    synchronized void releaseEntries() {
        entriesByStageIndex.values().forEach(services.sideFiles()::releaseEntry);
        entriesByStageIndex.clear();
    }
}
