package io.spotline.worker.attempt;

import io.spotline.execution.TaskFailedException;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.plan.SideFileStages;
import io.spotline.plan.SourceSplits;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.SlowFetch;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.job.Outcome;
import io.spotline.worker.job.TaskFailures;
import io.spotline.worker.job.WorkerJob;
import io.spotline.worker.shuffle.InputFetch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Obtains, without a slot, what an attempt needs before it computes: its inputs, its side files,
 * the job's code and the scan of a sequential split. It keeps them until {@link #releaseInputs}.
 * Confined to the worker loop.
 */
final class FetchPhase {
    private static final int MAX_PREFETCH_THREAD_COUNT = 8;
    // A slot's share of the fetch budget is divided among this many leased source tasks.
    private static final int PREFETCHING_TASKS_PER_SLOT = 4;
    private static final long SLOW_REQUEST_MICROS = 500_000;

    private final AttemptContext context;
    private final WorkerJob job;
    private final TaskSpec spec;
    private final Stage stage;
    private final Listener listener;
    private final SourceInput source;
    private final AttemptSideFiles sideFiles;
    private final List<InputFetch> fetches = new ArrayList<>();

    /** The bytes of a sequential split from another attempt, until this one has scanned them. */
    private final List<InputFetch> sourceFetches = new ArrayList<>();

    private final long leaseNanos = System.nanoTime();
    private @Nullable LoadedJob loadedJob;

    /** Null before and after the scan of a sequential split. */
    private @Nullable InputScanner sourceScanner;

    private int pendingFetchCount;
    private int prefetchThreadCount;
    private boolean areInputsFetched;
    private boolean needsScan;
    private boolean isActive = true;
    private boolean isReleased;

    interface Listener {
        void startComputing(LoadedJob code);

        void failAttempt(TaskFailedException failure);

        void abortAttempt(IOException cause);
    }

    FetchPhase(AttemptContext context, Listener listener) {
        this.context = context;
        this.listener = listener;
        job = context.job();
        spec = context.spec();
        stage = context.stage();
        sideFiles = new AttemptSideFiles(context.services(), job, spec);
        source =
                new SourceInput(
                        context.services(),
                        job,
                        spec,
                        computeMaxPrefetchBytes(context),
                        context.mountCalls());
        needsScan = SourceSplits.isSequential(spec.getSplitsList());
    }

    private static long computeMaxPrefetchBytes(AttemptContext context) {
        TaskSpec spec = context.spec();
        if (SideFileStages.isSource(context.job().getStages(spec), spec.getKey().getStageIndex())
                || context.stage().getSource().getReadsSparsely()) {
            return 0;
        }
        return context.services().fetchContext().memory().getBudgetBytes()
                / context.services().slots().getSlotCount()
                / PREFETCHING_TASKS_PER_SLOT;
    }

    void startFetches() {
        prefetchThreadCount = Math.min(source.getPrefetchCount(), MAX_PREFETCH_THREAD_COUNT);
        for (int index = 0; index < prefetchThreadCount; index++) {
            context.runStep(source::prefetchRanges, this::finishPrefetch);
        }
        for (int index = 0; index < stage.getInputsCount(); index++) {
            fetches.add(
                    index < spec.getExtractsCount()
                            ? job.fetchPieces(
                                    spec.getKey(), spec.getExtracts(index), spec.getInputs(index))
                            : job.fetchInput(spec, index));
        }
        if (spec.hasSourceExtract()) {
            InputRange onlyBucket = InputRange.newBuilder().setEndBucket(1).build();
            sourceFetches.add(job.fetchPieces(spec.getKey(), spec.getSourceExtract(), onlyBucket));
        }
        pendingFetchCount =
                fetches.size()
                        + sourceFetches.size()
                        + sideFiles.fetchFiles(spec.getKey().getStageIndex(), this::finishFetch);
        for (InputFetch fetch : Stream.concat(fetches.stream(), sourceFetches.stream()).toList()) {
            fetch.addCompletionListener(() -> finishFetch(fetch.getFailure()));
        }
        job.loadJob(this::finishLoading);
        finishIfReady();
    }

    private void finishPrefetch(Outcome<Integer> outcome) {
        prefetchThreadCount--;
        if (isReleased) {
            releaseInputs();
        } else if (outcome instanceof Outcome.Failed<Integer>(TaskFailedException failure)) {
            listener.failAttempt(failure);
        }
        finishIfReady();
    }

    private void finishFetch(@Nullable IOException failure) {
        pendingFetchCount--;
        if (failure instanceof InputFetch.OutdatedTableException) {
            listener.abortAttempt(failure);
        } else if (failure != null) {
            listener.failAttempt(TaskFailures.classifyException(failure));
        }
        finishIfReady();
    }

    private void finishLoading(Outcome<LoadedJob> outcome) {
        switch (outcome) {
            case Outcome.Succeeded<LoadedJob>(LoadedJob code) -> {
                loadedJob = code;
                startScan(code);
            }
            case Outcome.Failed<LoadedJob>(TaskFailedException failure) ->
                    listener.failAttempt(failure);
        }
        finishIfReady();
    }

    /** The next task of the file waits for the scan, so it waits for no slot and no side input. */
    private void startScan(LoadedJob code) {
        if (!needsScan || !isActive) {
            return;
        }
        InputScanner scanner =
                new InputScanner(context.services(), job, spec, code, sourceFetches, source);
        sourceScanner = scanner;
        if (sourceFetches.isEmpty()) {
            scanner.scanSource(context.cancellation(), this::finishScan);
            return;
        }
        InputFetch fetch = sourceFetches.getFirst();
        fetch.addCompletionListener(
                () -> {
                    if (isActive && fetch.getFailure() == null) {
                        scanner.scanSource(context.cancellation(), this::finishScan);
                    }
                });
    }

    private void finishScan(Outcome<Boolean> outcome) {
        sourceScanner = null;
        releaseSourceFetches();
        if (outcome instanceof Outcome.Failed<Boolean>(TaskFailedException failure)) {
            listener.failAttempt(failure);
        } else if (isActive) {
            needsScan = false;
            job.reportEvent(WorkerEvent.newBuilder().setScannedAttemptId(spec.getAttemptId()));
            finishIfReady();
        }
    }

    private void releaseSourceFetches() {
        sourceFetches.forEach(InputFetch::releaseFetch);
        sourceFetches.clear();
    }

    private void finishIfReady() {
        if (!isActive || pendingFetchCount > 0) {
            return;
        }
        if (!areInputsFetched) {
            areInputsFetched = true;
            reportSlowFetch();
            job.reportEvent(
                    WorkerEvent.newBuilder().setInputsFetchedAttemptId(spec.getAttemptId()));
        }
        if (loadedJob != null && prefetchThreadCount == 0 && !needsScan) {
            isActive = false;
            listener.startComputing(loadedJob);
        }
    }

    private void reportSlowFetch() {
        // A shared input can have waited before this attempt's lease.
        if (measureMicrosSinceLease() >= SLOW_REQUEST_MICROS) {
            fetches.stream()
                    .map(InputFetch::getLongestRequest)
                    .max(Comparator.comparingLong(SlowFetch::getRequestMicros))
                    .filter(request -> request.getRequestMicros() >= SLOW_REQUEST_MICROS)
                    .map(request -> request.toBuilder().setAttemptId(spec.getAttemptId()))
                    .ifPresent(
                            request ->
                                    job.reportEvent(
                                            WorkerEvent.newBuilder().setSlowFetch(request)));
        }
    }

    long measureMicrosSinceLease() {
        return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - leaseNanos);
    }

    void describeInputs(RunningTask.Builder task) {
        task.setInputsFetched(areInputsFetched)
                .setIsScanned(SourceSplits.isSequential(spec.getSplitsList()) && !needsScan);
    }

    /** Returns a live view, by input index until {@link #releaseMainInputs}. */
    List<InputFetch> getFetches() {
        return fetches;
    }

    SourceInput getSource() {
        return source;
    }

    AttemptSideFiles getSideFiles() {
        return sideFiles;
    }

    boolean pollActivity() {
        return sourceScanner != null && sourceScanner.pollActivity();
    }

    /** Returns the thread whose job code the phase waits for, if any. */
    @Nullable Thread findJobThread() {
        if (!context.services().store().isReachable()) {
            return null;
        }
        return sourceScanner == null ? job.getLoadThread() : sourceScanner.findSourceThread();
    }

    long measureSpillBytes() {
        return source.getSpoolBytes()
                + fetches.stream().mapToLong(InputFetch::getSpillBytesPerAttempt).sum();
    }

    /** Keeps the broadcast and summary inputs, which follow the others, for later operators. */
    void releaseMainInputs() {
        while (!fetches.isEmpty()
                && !WorkerJob.isShared(stage.getInputs(stage.getInputsCount() - fetches.size()))) {
            fetches.removeFirst().releaseFetch();
        }
    }

    /** Also ends the phase. Idempotent. */
    void releaseInputs() {
        isActive = false;
        isReleased = true;
        fetches.forEach(InputFetch::releaseFetch);
        fetches.clear();
        releaseSourceFetches();
        sideFiles.releaseEntries();
        if (prefetchThreadCount == 0) {
            source.releaseContent();
        }
    }
}
