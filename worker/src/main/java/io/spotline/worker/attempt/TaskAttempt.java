package io.spotline.worker.attempt;

import io.spotline.execution.TaskFailedException;
import io.spotline.execution.division.AttemptDivider;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.plan.Positions;
import io.spotline.plan.SideFileStages;
import io.spotline.plan.SourceSplits;
import io.spotline.protocol.message.AttemptPieces;
import io.spotline.protocol.message.CommandResources;
import io.spotline.protocol.message.CommandUsage;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.ScanProgress;
import io.spotline.protocol.message.SlowFetch;
import io.spotline.protocol.message.SplitRequest;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.TaskSucceeded;
import io.spotline.protocol.message.UploadStarted;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.VersionDigests;
import io.spotline.worker.concurrent.Cancellation;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.disk.DataDirectory;
import io.spotline.worker.disk.DiskBudgetException;
import io.spotline.worker.disk.PartitionId;
import io.spotline.worker.disk.PartitionStore;
import io.spotline.worker.job.DiskMonitor;
import io.spotline.worker.job.HangDetector;
import io.spotline.worker.job.Outcome;
import io.spotline.worker.job.SlotPool;
import io.spotline.worker.job.TaskFailures;
import io.spotline.worker.job.TaskServices;
import io.spotline.worker.job.WorkerJob;
import io.spotline.worker.log.AttemptLog;
import io.spotline.worker.log.StandardStreams;
import io.spotline.worker.shuffle.InputFetch;
import io.spotline.worker.shuffle.MemoryPool;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt of a task, from its lease to its result. Confined to the worker loop. */
public final class TaskAttempt implements DiskMonitor.FileWriter, PieceExchange.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(TaskAttempt.class);
    private static final int MAX_PREFETCH_THREAD_COUNT = 8;
    // A slot's share of the fetch budget is divided among this many leased source tasks.
    private static final int PREFETCHING_TASKS_PER_SLOT = 4;
    private static final long SLOW_REQUEST_MICROS = 500_000;
    private static final Duration INTERRUPT_DELAY = Duration.ofSeconds(1);
    private static final Duration SLOT_REPLACEMENT_DELAY = Duration.ofSeconds(5);

    private enum Phase {
        FETCHING,
        /** Queued for a slot, or in one. */
        COMPUTING,
        UPLOADING,
        FINISHED
    }

    private final TaskServices services;
    private final WorkerLoop loop;
    private final PartitionStore partitions;
    private final WorkerJob job;
    private final TaskSpec spec;
    private final Stage stage;
    private final Runnable finishListener;
    private final Path outputFile;
    private final AttemptOutputs outputs;
    private final AttemptLog log;
    private final SourceInput source;
    private final AttemptSideFiles sideFiles;
    private final Cancellation cancellation = new Cancellation();
    private final List<InputFetch> fetches = new ArrayList<>();

    /** The bytes of a sequential split from another attempt, until this one has scanned them. */
    private final List<InputFetch> sourceFetches = new ArrayList<>();

    /** Null in a stage whose tasks are not divided. */
    private final @Nullable PieceExchange pieces;

    private @Nullable AttemptDivider divider;
    private boolean isAwaitingPieces;
    private Phase phase = Phase.FETCHING;
    private @Nullable LoadedJob loadedJob;
    private SlotPool.@Nullable Ticket ticket;
    private @Nullable AttemptEnvironment computeEnvironment;
    private @Nullable TaskFailedException abortCause;
    private int pendingFetchCount;
    private int prefetchThreadCount;
    private boolean areInputsFetched;
    private boolean needsScan;

    /** Null before and after the scan of a sequential split. */
    private @Nullable InputScanner sourceScanner;

    private long computeMicros;
    private long uploadBytes;
    private final long leaseNanos = System.nanoTime();
    private long fetchMicros;
    private volatile long slotStartNanos;
    private volatile ThreadTimer.Time threadTime = new ThreadTimer.Time(0, 0);
    private volatile @Nullable Thread slotThread;
    private final HangDetector hangDetector;

    public TaskAttempt(
            TaskServices services, WorkerJob job, TaskSpec spec, Runnable finishListener) {
        this.services = services;
        this.job = job;

        this.finishListener = finishListener;
        loop = services.getLoop();
        hangDetector = job.createHangDetector(this::failAsHanging);
        partitions = services.fetchContext().partitions();
        stage = job.getStage(spec);
        this.spec = Positions.restrictInputs(spec, stage);
        outputFile = partitions.allocateFile(PartitionId.fromKey(spec.getKey()));
        outputs = new AttemptOutputs(services, job, spec);
        sideFiles = new AttemptSideFiles(services, job, spec);
        log = services.logs().createLog(spec);
        MemoryPool memory = services.fetchContext().memory();
        long maxPrefetchBytes =
                memory.getBudgetBytes()
                        / services.slots().getSlotCount()
                        / PREFETCHING_TASKS_PER_SLOT;
        if (SideFileStages.isSource(job.getStages(spec), spec.getKey().getStageIndex())
                || stage.getSource().getReadsSparsely()) {
            maxPrefetchBytes = 0;
        }
        source = new SourceInput(services, job, spec, maxPrefetchBytes);
        needsScan = SourceSplits.isSequential(spec.getSplitsList());
        pieces =
                stage.getDivision() == DivisionKind.DIVISION_KIND_NONE
                                || job.getDefinition().getVerifyDeterminism()
                        ? null
                        : new PieceExchange(services, job, spec, outputs, outputFile, source, this);
    }

    @Override
    public WorkerJob getJob() {
        return job;
    }

    public RunningTask describeTask() {
        RunningTask.Builder task =
                RunningTask.newBuilder()
                        .setAttemptId(spec.getAttemptId())
                        .setKey(spec.getKey())
                        .setInputsFetched(areInputsFetched)
                        .setIsScanned(SourceSplits.isSequential(spec.getSplitsList()) && !needsScan)
                        .setSlotMicros(
                                phase == Phase.UPLOADING || slotStartNanos == 0
                                        ? computeMicros
                                        : measureSlotMicros())
                        .setAwaitsPieces(isAwaitingPieces)
                        .setPublishesRuns(spec.getPublishesRuns());
        if (phase == Phase.UPLOADING) {
            task.setUploadBytes(uploadBytes);
        }
        if (pieces != null && !pieces.getOpenRange().equals(Positions.WHOLE_TASK)) {
            task.setRange(pieces.getOpenRange());
        }
        return task.build();
    }

    private long measureSlotMicros() {
        return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - slotStartNanos)
                - (pieces == null ? 0 : pieces.getExcludedMicros());
    }

    public void startAttempt() {
        job.addAttempt();
        prefetchThreadCount = Math.min(source.getPrefetchCount(), MAX_PREFETCH_THREAD_COUNT);
        for (int index = 0; index < prefetchThreadCount; index++) {
            runStep(source::prefetchRanges, this::finishPrefetch);
        }
        for (int index = 0; index < stage.getInputsCount(); index++) {
            fetches.add(
                    index < spec.getExtractsCount() && !stage.hasSource()
                            ? job.fetchPieces(
                                    spec.getKey(), spec.getExtracts(index), spec.getInputs(index))
                            : job.fetchInput(spec, index));
        }
        if (stage.hasSource() && spec.getExtractsCount() > 0) {
            InputRange onlyBucket = InputRange.newBuilder().setEndBucket(1).build();
            sourceFetches.add(job.fetchPieces(spec.getKey(), spec.getExtracts(0), onlyBucket));
        }
        pendingFetchCount =
                fetches.size()
                        + sourceFetches.size()
                        + sideFiles.fetchFiles(spec.getKey().getStageIndex(), this::finishFetch);
        for (InputFetch fetch : Stream.concat(fetches.stream(), sourceFetches.stream()).toList()) {
            fetch.addCompletionListener(() -> finishFetch(fetch.getFailure()));
        }
        job.loadJob(this::finishLoading);
        queueIfReady();
    }

    private <T> void runStep(Outcome.Step<T> step, Consumer<Outcome<T>> outcomeHandler) {
        loop.runBlocking(
                () -> cancellation.runInterruptibly(() -> Outcome.captureOutcome(step)),
                outcomeHandler);
    }

    private void finishPrefetch(Outcome<Integer> outcome) {
        prefetchThreadCount--;
        if (phase == Phase.FINISHED) {
            releaseInputs();
        } else if (outcome instanceof Outcome.Failed<Integer>(TaskFailedException failure)) {
            failAttempt(failure);
        }
        queueIfReady();
    }

    private void finishFetch(@Nullable IOException failure) {
        pendingFetchCount--;
        if (failure instanceof InputFetch.OutdatedTableException) {
            abortAttempt(failure);
        } else if (failure != null) {
            failAttempt(TaskFailures.classifyException(failure));
        }
        queueIfReady();
    }

    private void finishLoading(Outcome<LoadedJob> outcome) {
        switch (outcome) {
            case Outcome.Succeeded<LoadedJob>(LoadedJob code) -> {
                loadedJob = code;
                startScan(code);
            }
            case Outcome.Failed<LoadedJob>(TaskFailedException failure) -> failAttempt(failure);
        }
        queueIfReady();
    }

    /** The next task of the file waits for the scan, so it waits for no slot and no side input. */
    private void startScan(LoadedJob code) {
        if (!needsScan || phase != Phase.FETCHING) {
            return;
        }
        InputScanner scanner = new InputScanner(services, job, spec, code, sourceFetches, source);
        sourceScanner = scanner;
        if (sourceFetches.isEmpty()) {
            scanner.scanSource(cancellation, this::finishScan);
            return;
        }
        InputFetch fetch = sourceFetches.getFirst();
        fetch.addCompletionListener(
                () -> {
                    if (phase == Phase.FETCHING && fetch.getFailure() == null) {
                        scanner.scanSource(cancellation, this::finishScan);
                    }
                });
    }

    private void finishScan(Outcome<Boolean> outcome) {
        sourceScanner = null;
        releaseSourceFetches();
        if (outcome instanceof Outcome.Failed<Boolean>(TaskFailedException failure)) {
            failAttempt(failure);
        } else if (phase == Phase.FETCHING) {
            needsScan = false;
            job.reportEvent(WorkerEvent.newBuilder().setScannedAttemptId(spec.getAttemptId()));
            queueIfReady();
        }
    }

    private void releaseSourceFetches() {
        sourceFetches.forEach(InputFetch::releaseFetch);
        sourceFetches.clear();
    }

    private void queueIfReady() {
        if (phase != Phase.FETCHING || pendingFetchCount > 0) {
            return;
        }
        if (!areInputsFetched) {
            areInputsFetched = true;
            reportSlowFetch();
            job.reportEvent(
                    WorkerEvent.newBuilder().setInputsFetchedAttemptId(spec.getAttemptId()));
        }
        LoadedJob code = loadedJob;
        if (code != null && prefetchThreadCount == 0 && !needsScan) {
            phase = Phase.COMPUTING;
            fetchMicros = measureMicrosSinceLease();
            AttemptEnvironment environment =
                    new AttemptEnvironment(
                            services,
                            job,
                            fetches,
                            sideFiles,
                            source,
                            outputFile,
                            cancellation,
                            pieces,
                            log);
            if (pieces != null) {
                divider =
                        new AttemptDivider(
                                new InputScanner(services, job, spec, code, fetches, source),
                                spec,
                                stage,
                                pieces.getGate());
            }
            computeEnvironment = environment;
            ticket =
                    services.slots()
                            .submitTask(
                                    spec,
                                    getCommandResources(),
                                    job.getThreads(),
                                    () ->
                                            StandardStreams.runWithLog(
                                                    log, () -> computeInSlot(code, environment)));
        }
    }

    private CommandResources getCommandResources() {
        CommandResources stated = stage.getCommandResources();
        return stated.toBuilder()
                .setMemoryBytes(Math.max(stated.getMemoryBytes(), spec.getCommandMemoryBytes()))
                .build();
    }

    private List<CommandUsage> listCommandUsages() {
        return computeEnvironment == null ? List.of() : computeEnvironment.listCommandUsages();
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

    /** The only method that runs off the loop. */
    private void computeInSlot(LoadedJob code, AttemptEnvironment environment) {
        slotStartNanos = System.nanoTime();
        slotThread = Thread.currentThread();
        if (pieces != null) {
            pieces.startTimer();
        }
        loop.postAction(this::reportStart);
        ThreadTimer timer = new ThreadTimer();
        Outcome<PartitionInfo> outcome =
                cancellation.runInterruptibly(
                        () ->
                                Outcome.captureOutcome(
                                        () ->
                                                environment.runStep(
                                                        () -> code.runTask(spec, environment))));
        long slotMicros = measureSlotMicros();
        threadTime = timer.measureTime(pieces == null ? 0 : pieces.getFinishedWaitNanos());
        job.postResult(() -> finishComputing(outcome, slotMicros));
    }

    private void reportStart() {
        job.reportEvent(WorkerEvent.newBuilder().setStartedAttemptId(spec.getAttemptId()));
        if (divider != null) {
            divider.startReports();
        }
    }

    /**
     * Tells the leader if the task has consumed or emitted a record in the last {@code interval}.
     */
    public void checkActivity(Duration interval) {
        if ((computeEnvironment != null && computeEnvironment.pollActivity())
                || (sourceScanner != null && sourceScanner.pollActivity())) {
            job.reportEvent(WorkerEvent.newBuilder().setActiveAttemptId(spec.getAttemptId()));
            hangDetector.resetTimeouts();
        } else if (findJobThread() == null) {
            hangDetector.resetTimeouts();
        } else {
            hangDetector.addInactiveTime(interval, log.getLineCount());
        }
    }

    /**
     * Returns the thread whose job code the attempt waits for; null while it waits for data or a
     * slot.
     */
    private @Nullable Thread findJobThread() {
        boolean mayWaitForStore = !services.store().isReachable();
        return switch (phase) {
            case FETCHING -> {
                Thread thread =
                        sourceScanner == null
                                ? job.getLoadThread()
                                : sourceScanner.findSourceThread();
                yield mayWaitForStore ? null : thread;
            }
            case COMPUTING ->
                    (mayWaitForStore && (stage.hasSource() || stage.getWritesSegments()))
                                    || (pieces != null && pieces.isWaitingForPieces())
                            ? null
                            : slotThread;
            case UPLOADING, FINISHED -> null;
        };
    }

    private void failAsHanging(String cause) {
        Thread thread = findJobThread();
        AttemptEnvironment environment = computeEnvironment;
        if (thread != null) {
            loop.runBlocking(
                    () ->
                            TaskFailures.describeHang(
                                    stage,
                                    cause,
                                    thread,
                                    environment == null ? List.of() : environment.listCommands()),
                    this::reportHang);
        }
    }

    /** The report does not wait for the cancellation, which the task may ignore. */
    private void reportHang(Failure.Builder failure) {
        if (phase == Phase.FINISHED) {
            return;
        }
        LOG.warn("Task {} failed: {}", PartitionId.fromKey(spec.getKey()), failure.getMessage());
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        event.getTaskFailedBuilder()
                .setAttemptId(spec.getAttemptId())
                .setKind(FailureKind.FAILURE_KIND_TASK)
                .setFailure(failure.setInput("partition " + spec.getKey().getPartitionIndex()))
                .setComputeMicros(describeTask().getSlotMicros());
        services.logs().closeLog(log, /* isFailure= */ true);
        job.reportEvent(event);
        finishListener.run();
        cancelAttempt();
    }

    public void splitRange(SplitRequest request) {
        if (divider != null) {
            divider.splitRange(request);
        }
    }

    public void receiveScanProgress(ScanProgress progress) {
        LeaderScanRelay relay = source.getScanRelay();
        if (relay != null) {
            relay.receiveProgress(progress);
        }
    }

    public void fetchPieces(AttemptPieces message) {
        if (pieces != null) {
            pieces.fetchPieces(message);
        }
    }

    @Override
    public void startWaiting() {
        isAwaitingPieces = true;
        Objects.requireNonNull(divider).stopReports();
        services.slots().yieldSlot(Objects.requireNonNull(ticket));
        // Broadcast and summary inputs follow the others, and later operators may still read them.
        while (!fetches.isEmpty()
                && !WorkerJob.isShared(stage.getInputs(stage.getInputsCount() - fetches.size()))) {
            fetches.removeFirst().releaseFetch();
        }
        job.reportEvent(WorkerEvent.newBuilder().setAwaitingPiecesAttemptId(spec.getAttemptId()));
    }

    @Override
    public void abortAttempt(IOException cause) {
        abortWriting(
                TaskFailures.createFailure(
                        FailureKind.FAILURE_KIND_PREEMPTED, cause.toString(), cause));
    }

    private void finishComputing(Outcome<PartitionInfo> outcome, long slotMicros) {
        computeMicros = slotMicros;
        job.getEndedAttempts().addSlotPeriod(spec.getKey(), slotMicros);
        if (outcome instanceof Outcome.Failed<PartitionInfo>(TaskFailedException failure)
                && failure.getKind() == FailureKind.FAILURE_KIND_WORKER) {
            job.releaseSharedFetches();
        }
        releaseInputs();
        if (stage.getOutputKind() == OutputKind.OUTPUT_KIND_SINK
                && Positions.isHead(spec)
                && !cancellation.isCancelled()
                && outcome instanceof Outcome.Succeeded<PartitionInfo>(PartitionInfo info)) {
            phase = Phase.UPLOADING;
            uploadBytes = info.getStoredBytes();
            job.reportEvent(
                    WorkerEvent.newBuilder()
                            .setUploadStarted(
                                    UploadStarted.newBuilder()
                                            .setAttemptId(spec.getAttemptId())
                                            .setByteCount(uploadBytes)));
            runStep(() -> uploadPart(info), this::finishAttempt);
        } else {
            finishAttempt(outcome);
        }
    }

    private PartitionInfo uploadPart(PartitionInfo info) throws IOException {
        String uri =
                OutputLayout.getAttemptUri(
                        job.getDefinition().getOutputUri(),
                        spec.getKey().getJobId(),
                        stage.getOutputName(),
                        stage.getFileSuffix(),
                        spec.getKey().getPartitionIndex(),
                        spec.getAttemptId());
        String digest = HexFormat.of().toHexDigits(info.getDigest());
        PartitionInfo.Builder result = info.toBuilder().setObjectId(spec.getAttemptId());
        // That of info covers the files which the part lists.
        job.createOutputStore()
                .callUntilAvailable(
                        store ->
                                result.setVersionDigest(
                                        info.getVersionDigest()
                                                + VersionDigests.verifyUpload(
                                                        store,
                                                        uri,
                                                        store.putFile(uri, outputFile),
                                                        digest)));
        DataDirectory.deleteTree(outputFile);
        return result.build();
    }

    private void finishAttempt(Outcome<PartitionInfo> outcome) {
        if (cancellation.isCancelled()) {
            failAsCancelled();
            return;
        }
        switch (outcome) {
            case Outcome.Succeeded<PartitionInfo>(PartitionInfo info) ->
                    commitOutput(
                            info.toBuilder()
                                    .setComputeMicros(
                                            computeMicros
                                                    + (pieces == null
                                                            ? 0
                                                            : pieces.getPieceMicros()))
                                    .build());
            case Outcome.Failed<PartitionInfo>(TaskFailedException failure) -> failAttempt(failure);
        }
    }

    private void commitOutput(PartitionInfo result) {
        PartitionInfo info = result.toBuilder().clearOperatorDigests().build();
        try {
            if (phase == Phase.UPLOADING) {
                partitions.addSinkPart(info);
            } else {
                info = outputs.storeFile(info, outputFile);
            }
        } catch (IOException e) {
            failAttempt(TaskFailures.classifyException(e));
            return;
        }
        reportResult(
                WorkerEvent.newBuilder()
                        .setTaskSucceeded(
                                TaskSucceeded.newBuilder()
                                        .setAttemptId(spec.getAttemptId())
                                        .setStoreWaitMicros(source.getWaitMicros())
                                        .setRunningMicros(
                                                threadTime.runningMicros() - source.getWaitMicros())
                                        .setUserCpuMicros(threadTime.userCpuMicros())
                                        .addAllCommands(listCommandUsages())
                                        .addAllOperatorDigests(result.getOperatorDigestsList())
                                        .setPartition(info)));
    }

    /** Stops the attempt, which reports its end once it no longer uses a slot or the store. */
    public void cancelAttempt() {
        if (cancellation.isCancelled()) {
            return;
        }
        cancellation.requestCancellation();
        if (pieces != null) {
            pieces.cancelWait();
        }
        if (phase == Phase.UPLOADING) {
            cancellation.interruptThreads();
        } else if (ticket == null || services.slots().removeTask(ticket)) {
            failAsCancelled();
        } else {
            services.logs().sendTail(log);
            // The engine polls the flag. The later steps are for user code that blocks or loops.
            loop.scheduleAction(INTERRUPT_DELAY, cancellation::interruptThreads);
            // With a strong reference, the timer would make the job's class loader count as leaked.
            WeakReference<TaskAttempt> attempt = new WeakReference<>(this);
            loop.scheduleAction(
                    SLOT_REPLACEMENT_DELAY,
                    () ->
                            Optional.ofNullable(attempt.get())
                                    .ifPresent(TaskAttempt::replaceSlotIfOccupied));
        }
    }

    private void replaceSlotIfOccupied() {
        if (ticket != null && services.slots().abandonTask(ticket)) {
            LOG.warn("Task {} ignores its cancellation", PartitionId.fromKey(spec.getKey()));
            services.logs().closeLog(log, /* isFailure= */ false);
            services.leaks().scheduleCheck();
        }
    }

    public boolean isFetching() {
        return phase == Phase.FETCHING;
    }

    @Override
    public LongSupplier createSizeProbe() {
        long spillBytes =
                source.getSpoolBytes()
                        + fetches.stream().mapToLong(InputFetch::getSpillBytesPerAttempt).sum();
        AttemptEnvironment environment = computeEnvironment;
        return environment == null
                ? () -> spillBytes
                : () ->
                        spillBytes
                                + outputFile.toFile().length()
                                + environment.measureScratchDirectory();
    }

    @Override
    public boolean isFinished() {
        return phase == Phase.FINISHED;
    }

    @Override
    public void abortWriting(TaskFailedException cause) {
        if (!cancellation.isCancelled()) {
            abortCause = cause;
            cancelAttempt();
        }
    }

    private void failAsCancelled() {
        failAttempt(
                abortCause != null
                        ? abortCause
                        : TaskFailures.createFailure(
                                FailureKind.FAILURE_KIND_CANCELLED, "the attempt was cancelled"));
    }

    private void failAttempt(TaskFailedException failure) {
        if (phase == Phase.FINISHED) {
            return;
        }
        if (TaskFailures.isOutOfMemory(failure)) {
            services.ownership().handleOutOfMemory();
        }
        if (failure.getKind() != FailureKind.FAILURE_KIND_CANCELLED) {
            LOG.warn(
                    "Task {} failed with {}: {}",
                    PartitionId.fromKey(spec.getKey()),
                    failure.getKind(),
                    failure.getMessage());
        }
        FailureKind kind =
                failure.getKind() == FailureKind.FAILURE_KIND_TASK
                                && TaskFailures.isOutOfSpace(failure)
                                && services.fetchContext().partitions().lacksBudgetedSpace()
                        ? FailureKind.FAILURE_KIND_WORKER
                        : failure.getKind();
        cancellation.interruptThreads();
        if (phase != Phase.FETCHING) {
            loop.runBlocking(() -> DataDirectory.deleteTree(outputFile));
        }
        reportResult(
                WorkerEvent.newBuilder()
                        .setTaskFailed(
                                TaskFailed.newBuilder()
                                        .setAttemptId(spec.getAttemptId())
                                        .setKind(kind)
                                        .setOutOfMemory(TaskFailures.isOutOfMemory(failure))
                                        .setIsExternal(TaskFailures.isExternal(failure))
                                        .addAllCommands(listCommandUsages())
                                        .setExceedsDiskBudget(
                                                failure.getCause() instanceof DiskBudgetException)
                                        .setRequiredDiskBytes(
                                                failure.getCause() instanceof DiskBudgetException e
                                                        ? e.getRequiredBytes()
                                                        : 0)
                                        .setFailure(
                                                TaskFailures.truncateFailure(failure.getFailure())
                                                        .setStageName(stage.getName()))
                                        .setComputeMicros(computeMicros)));
    }

    private void reportResult(WorkerEvent.Builder event) {
        LOG.debug(
                "Task {} ended with {}: fetchMicros={} computeMicros={} totalMicros={}",
                PartitionId.fromKey(spec.getKey()),
                event.getEventCase(),
                fetchMicros,
                computeMicros,
                measureMicrosSinceLease());
        if (event.getTaskFailed().getOutOfMemory()) {
            job.getOutOfMemoryReports().addFailure(describeTask(), event.build());
        }
        job.getEndedAttempts().addAttempt(spec, event.build());
        phase = Phase.FINISHED;
        releaseInputs();
        services.logs().closeLog(log, event.hasTaskFailed() && !cancellation.isCancelled());
        finishListener.run();
        job.reportSourceRead(job.getSourceReads().takeBytes());
        if (event.hasTaskSucceeded()) {
            outputs.publishFile(event.getTaskSucceeded().getPartition(), event);
        } else {
            outputs.reportFailure(event);
        }
        job.removeAttempt();
    }

    private long measureMicrosSinceLease() {
        return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - leaseNanos);
    }

    private void releaseInputs() {
        if (divider != null) {
            divider.stopReports();
        }
        if (pieces != null) {
            pieces.releasePieces();
        }
        fetches.forEach(InputFetch::releaseFetch);
        fetches.clear();
        releaseSourceFetches();
        sideFiles.releaseEntries();
        if (prefetchThreadCount == 0) {
            source.releaseContent();
        }
    }
}
