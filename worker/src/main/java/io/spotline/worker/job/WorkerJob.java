package io.spotline.worker.job;

import io.spotline.execution.TaskFailedException;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.format.source.SideFileSet;
import io.spotline.plan.StageLookup;
import io.spotline.plan.TaskStages;
import io.spotline.protocol.message.DependencyChanges;
import io.spotline.protocol.message.DependencyCheck;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.ReadPriority;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.SourceRead;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.StageKey;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.concurrent.Cancellation;
import io.spotline.worker.disk.DataDirectory;
import io.spotline.worker.process.JobActivity;
import io.spotline.worker.process.JobIdentity;
import io.spotline.worker.process.JvmShutdown;
import io.spotline.worker.shuffle.InputFetch;
import io.spotline.worker.shuffle.LocationTable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A job's code, location tables and shared inputs on this worker. Confined to the worker loop. */
public final class WorkerJob {
    /** A job that follows within this time reuses the jar and the side files. */
    private static final Duration CACHE_RELEASE_DELAY = Duration.ofMinutes(10);

    private static final String SCRATCH_PREFIX = "scratch-";

    private final TaskServices services;
    private final OutOfMemoryReports outOfMemoryReports = new OutOfMemoryReports();
    private final EndedAttempts endedAttempts = new EndedAttempts();
    private final JobStart start;
    private final Map<Integer, LocationTable> tablesByStage = new HashMap<>();
    private final Map<Integer, SideFileSet> sideFileSetsByStage = new ConcurrentHashMap<>();
    private final Map<SharedInput, InputFetch> sharedFetches = new HashMap<>();
    private final List<Consumer<Outcome<LoadedJob>>> loadListeners = new ArrayList<>();
    private final Cancellation loadCancellation = new Cancellation();
    private final BiConsumer<WorkerJob, TaskFailedException> abortListener;

    private final JarDownload jar;
    private final Path jarPathPrefix;
    private final DependencyStore dependencies;
    private final JobThreads threads;
    private final SourceReadCounter sourceReads;
    private @Nullable InputFetch emptyFetch;
    private final List<Installation> unusedInstallations = new ArrayList<>();
    private volatile @Nullable Installation installation;
    private int installationCount;
    private int abortCount;
    private @Nullable RunningTask loadSuspect;
    private boolean isLoading;
    private boolean isEnded;
    private int attemptCount;
    private volatile @Nullable Thread loadThread;

    private record SharedInput(int stageIndex, InputRange range) {}

    private record Installation(LoadedJob code, Path jarFile) {}

    /** {@code abortListener} must abort the job's attempts, because its code may not continue. */
    public WorkerJob(
            TaskServices services,
            JobStart start,
            BiConsumer<WorkerJob, TaskFailedException> abortListener) {
        this.abortListener = abortListener;
        this.services = services;
        this.start = start;
        jar = new JarDownload(services, start);
        jarPathPrefix = services.fetchContext().directory().allocatePath("job", "-");
        dependencies =
                new DependencyStore(services.getLoop(), services.store(), start.getDefinition());
        if (start.getGraph().getHasCommands()) {
            dependencies.prepareDigester();
        }
        threads = new JobThreads(services.getLoop(), new JobIdentity(jarPathPrefix));
        services.leaks().addRunningJob(start.getDefinition().getJobId());
        sourceReads =
                new SourceReadCounter(
                        byteCount ->
                                services.getLoop().postAction(() -> reportSourceRead(byteCount)));
    }

    public DependencyStore getDependencies() {
        return dependencies;
    }

    /**
     * Loads the job first, because its {@code define} can write files that its commands use. A JVM
     * that refuses the job sends no reply.
     */
    public void checkDependencies(DependencyCheck check) {
        Consumer<DependencyChanges> sendReply =
                reply -> reportEvent(WorkerEvent.newBuilder().setDependencyChanges(reply));
        loadJob(
                outcome -> {
                    if (isEnded || !services.ownership().admitJob(check.getJobId())) {
                        return;
                    }
                    if (outcome instanceof Outcome.Failed<LoadedJob>(TaskFailedException failure)) {
                        sendReply.accept(DependencyComparison.createLoadFailure(check, failure));
                    } else {
                        services.getLoop()
                                .runBlocking(() -> dependencies.checkStages(check), sendReply);
                    }
                });
    }

    public JobThreads getThreads() {
        return threads;
    }

    /** Returns the thread that runs the job's initializers or {@code define} now, if any. */
    public @Nullable Thread getLoadThread() {
        return loadThread;
    }

    /** Thread-safe. */
    public Path allocateScratchPath() {
        return services.fetchContext()
                .directory()
                .allocatePath(SCRATCH_PREFIX + getDefinition().getJobId(), "");
    }

    public HangDetector createHangDetector(Consumer<String> hangListener) {
        return new HangDetector(
                services.getLoop(),
                start,
                () -> JobActivity.measureCpuTime(threads.getIdentity(), this::isForeignScratchPath),
                hangListener);
    }

    private boolean isForeignScratchPath(Path path) {
        String prefix = jarPathPrefix.resolveSibling(SCRATCH_PREFIX).toString();
        return path.toString().startsWith(prefix)
                && !path.toString().startsWith(prefix + getDefinition().getJobId());
    }

    public SourceReadCounter getSourceReads() {
        return sourceReads;
    }

    public void reportSourceRead(long byteCount) {
        if (byteCount > 0 && !isEnded) {
            SourceRead.Builder read =
                    SourceRead.newBuilder()
                            .setJobId(getDefinition().getJobId())
                            .setByteCount(byteCount);
            services.events().reportEvent(WorkerEvent.newBuilder().setSourceRead(read));
        }
    }

    public EndedAttempts getEndedAttempts() {
        return endedAttempts;
    }

    public OutOfMemoryReports getOutOfMemoryReports() {
        return outOfMemoryReports;
    }

    /** Drops {@code event} if the job has ended. */
    public void reportEvent(WorkerEvent.Builder event) {
        if (!isEnded) {
            services.events().reportEvent(event);
        }
    }

    /**
     * Runs {@code resultHandler} on the loop, unless the JVM's settings may have changed the
     * result. Job threads must pass every result of job code this way: a partition, piece, run,
     * extract, sink part, position count, loaded job or failure. If the jar is damaged, the
     * attempts are aborted first. If the JVM's shutdown has started, this method never returns.
     */
    public void postResult(Runnable resultHandler) {
        JvmShutdown.blockIfStarted();
        Installation current = installation;
        if (current != null) {
            current.code()
                    .findJarDamage()
                    .ifPresent(
                            damage ->
                                    services.getLoop()
                                            .postAction(() -> uninstallJar(current, damage)));
        }
        services.getLoop()
                .postAction(
                        () -> {
                            services.ownership().verifySettings(getDefinition().getJobId());
                            resultHandler.run();
                        });
    }

    /** Aborts the attempts that may have used the damaged jar. The next one installs it again. */
    private void uninstallJar(Installation damaged, IOException damage) {
        if (damaged.equals(installation)) {
            installation = null;
            unusedInstallations.add(damaged);
            if (!isEnded) {
                services.ownership().replaceJvmIfOwnedBy(getDefinition().getJobId());
            }
            abortAttempts(
                    TaskFailures.createFailure(
                            FailureKind.FAILURE_KIND_WORKER,
                            "the jar is damaged on the worker's disk: " + damage,
                            damage));
            closeIfUnused();
        }
    }

    private void abortAttempts(TaskFailedException cause) {
        abortCount++;
        abortListener.accept(this, cause);
    }

    /**
     * Returns how often all attempts were aborted because the job's code may have misbehaved. A
     * piece or a scan of an attempt is valid only if this count is the same as at its start.
     */
    public int getAbortCount() {
        return abortCount;
    }

    /** Makes later attempts fetch their shared inputs again, whose files may be damaged. */
    public void releaseSharedFetches() {
        sharedFetches.values().forEach(InputFetch::releaseFetch);
        sharedFetches.clear();
    }

    public JobDefinition getDefinition() {
        return start.getDefinition();
    }

    public JobOutputStore createOutputStore() {
        return new JobOutputStore(services.store(), getDefinition(), start.getHasOutputMarker());
    }

    /** Returns the stages that {@code task} can refer to. Thread-safe. */
    public StageLookup getStages(TaskSpec task) {
        return StageLookup.createForTask(start.getGraph(), task);
    }

    /** Returns the files of the source stage {@code stageIndex}. Thread-safe. */
    public SideFileSet getSideFileSet(StageLookup stages, int stageIndex) {
        return sideFileSetsByStage.computeIfAbsent(
                stageIndex, _ -> new SideFileSet(stages.getStage(stageIndex).getSource()));
    }

    public Stage getStage(TaskSpec task) {
        return TaskStages.bindInputs(
                start.getGraph().getStages(TaskStages.getPlanIndex(task)), task);
    }

    private StageInput getInput(TaskSpec task, int inputIndex) {
        // A task that gathers can have thousands of inputs, so this avoids a copy of its stage for
        // each.
        return task.getStageInputsCount() > 0
                ? task.getStageInputs(inputIndex)
                : getStage(task).getInputs(inputIndex);
    }

    public boolean isEnded() {
        return isEnded;
    }

    /** Passes the job's code to {@code listener}. After a failure, the next call tries again. */
    public void loadJob(Consumer<Outcome<LoadedJob>> listener) {
        if (!services.ownership().admitJob(getDefinition().getJobId())) {
            listener.accept(new Outcome.Failed<>(TaskFailures.createJvmRefusal()));
            return;
        }
        Installation current = installation;
        if (current != null) {
            listener.accept(new Outcome.Succeeded<>(current.code()));
            return;
        }
        loadListeners.add(listener);
        if (!isLoading) {
            isLoading = true;
            // The JDK caches an open jar by its URL, so each installation needs a new path.
            Path jarFile = Path.of(jarPathPrefix.toString() + ++installationCount + ".jar");
            JobInstaller installer = new JobInstaller(start, jar, jarFile);
            threads.startAction(
                    () -> {
                        loadThread = Thread.currentThread();
                        Outcome<LoadedJob> outcome =
                                loadCancellation.runInterruptibly(
                                        () ->
                                                Outcome.captureOutcome(
                                                        () ->
                                                                installer.installJob(
                                                                        this::claimJvm)));
                        loadThread = null;
                        postResult(() -> finishLoading(outcome, jarFile));
                    });
        }
    }

    /** Runs on a thread of the job, and throws unless the JVM now belongs to the job. */
    private void claimJvm(String reason) {
        CompletableFuture<Boolean> isGranted = new CompletableFuture<>();
        services.getLoop().postAction(() -> isGranted.complete(claimJvmOrAbortAttempts(reason)));
        if (!isGranted.join()) {
            throw new IllegalStateException("the job needs a dedicated JVM: " + reason);
        }
    }

    /** Job code can catch the exception of {@link #claimJvm}, so no later result may be used. */
    private boolean claimJvmOrAbortAttempts(String reason) {
        boolean isGranted =
                !isEnded && services.ownership().claimJvm(getDefinition().getJobId(), reason);
        if (!isGranted) {
            abortAttempts(TaskFailures.createJvmRefusal());
        }
        return isGranted;
    }

    /** Makes one waiting attempt the suspect of a crash in the job's {@code define}. */
    public void recordLoadSuspect(RunningTask task) {
        if (isLoading && loadSuspect == null) {
            loadSuspect = task;
            services.crashRecord().addAttempt(task, threads.getIdentity(), null);
        }
    }

    private void finishLoading(Outcome<LoadedJob> outcome, Path jarFile) {
        if (loadSuspect != null) {
            services.crashRecord().removeAttempt(loadSuspect.getAttemptId());
            loadSuspect = null;
        }
        isLoading = false;
        if (outcome instanceof Outcome.Succeeded<LoadedJob>(LoadedJob job)) {
            installation = new Installation(job, jarFile);
        } else {
            DataDirectory.deleteTree(jarFile);
        }
        List<Consumer<Outcome<LoadedJob>>> listeners = List.copyOf(loadListeners);
        loadListeners.clear();
        listeners.forEach(listener -> listener.accept(outcome));
        // Any earlier, loading the S3 SDK would compete with the job's start for the CPU.
        services.store().checkAccess(getDefinition().getJarUri());
        closeIfUnused();
    }

    public LocationTable getTable(int stageIndex) {
        return tablesByStage.computeIfAbsent(
                stageIndex,
                _ ->
                        new LocationTable(
                                StageKey.newBuilder()
                                        .setJobId(getDefinition().getJobId())
                                        .setStageIndex(stageIndex)
                                        .build()));
    }

    public Collection<LocationTable> getTables() {
        return List.copyOf(tablesByStage.values());
    }

    /** Returns a fetch that the caller must release. All tasks share a broadcast or a summary. */
    public InputFetch fetchInput(TaskSpec task, int inputIndex) {
        StageInput input = getInput(task, inputIndex);
        InputRange range = task.getInputs(inputIndex);
        // The head of a divided task waits for its other ranges.
        ReadPriority priority =
                SlotPool.isRebuild(task) || task.getRange().getFirst() > 0
                        ? ReadPriority.READ_PRIORITY_REBUILD
                        : ReadPriority.READ_PRIORITY_TASK;
        if (range.getFirstPartition() == range.getEndPartition()) {
            // A task of a wide union reads few of its inputs, and gets no table of the others.
            return fetchNothing();
        }
        LocationTable table = getTable(input.getStageIndex());
        if (input.getKind() == InputKind.INPUT_KIND_SHUFFLE) {
            return InputFetch.startShuffleFetch(services.fetchContext(), table, range, priority);
        }
        if (!isShared(input)) {
            return InputFetch.startFetch(services.fetchContext(), table, range, priority);
        }
        SharedInput key = new SharedInput(input.getStageIndex(), range);
        InputFetch fetch = sharedFetches.get(key);
        if (fetch == null || fetch.getFailure() != null) {
            if (fetch != null) {
                fetch.releaseFetch();
            }
            fetch = InputFetch.startBroadcastFetch(services.fetchContext(), table, range, priority);
            sharedFetches.put(key, fetch);
        }
        fetch.raisePriority(priority);
        return fetch.retainFetch();
    }

    /** Returns a fetch without segments, which the caller must release. */
    private InputFetch fetchNothing() {
        if (emptyFetch == null) {
            emptyFetch =
                    InputFetch.startFetch(
                            services.fetchContext(),
                            new LocationTable(StageKey.getDefaultInstance()),
                            InputRange.newBuilder().setEndBucket(1).setBucketCount(1).build(),
                            ReadPriority.READ_PRIORITY_TASK);
        }
        return emptyFetch.retainFetch();
    }

    /** Returns a fetch of {@code buckets} of each of the {@code pieces} of {@code task}. */
    public InputFetch fetchPieces(PartitionKey task, LocationUpdate pieces, InputRange buckets) {
        markHoldersAlive(pieces);
        return InputFetch.startFetch(
                services.fetchContext(),
                LocationTable.createPieceTable(task, pieces),
                buckets.toBuilder()
                        .setFirstPartition(0)
                        .setEndPartition(pieces.getPieceIdsCount())
                        .build(),
                ReadPriority.READ_PRIORITY_REBUILD);
    }

    /** Returns false unless {@code fetch} reads exactly the {@code pieces}. */
    public boolean tryUpdateHolders(InputFetch fetch, LocationUpdate pieces) {
        markHoldersAlive(pieces);
        return fetch.getTable().tryUpdatePieceHolders(pieces);
    }

    private void markHoldersAlive(LocationUpdate pieces) {
        pieces.getPeersList()
                .forEach(peer -> services.fetchContext().peers().markPeerAlive(peer.getWorkerId()));
    }

    private void releaseSharedFetches(int stageIndex) {
        for (SharedInput key : List.copyOf(sharedFetches.keySet())) {
            if (key.stageIndex() == stageIndex) {
                Objects.requireNonNull(sharedFetches.remove(key)).releaseFetch();
            }
        }
    }

    public void releaseInput(int stageIndex) {
        releaseSharedFetches(stageIndex);
        // A fetch that is still active must see the updates of a later full table.
        if (!getTable(stageIndex).hasActiveFetches()) {
            tablesByStage.remove(stageIndex);
        }
        Installation current = installation;
        if (current != null) {
            current.code().releaseBroadcast(stageIndex);
        }
    }

    public void addAttempt() {
        attemptCount++;
    }

    public void removeAttempt() {
        attemptCount--;
        closeIfUnused();
    }

    /** Frees everything once the last attempt has stopped. The caller cancels the attempts. */
    public void endJob() {
        isEnded = true;
        dependencies.endJob();
        releaseSharedFetches();

        loadCancellation.interruptThreads();
        threads.releaseThreads();
        services.leaks().addEndedJob(getDefinition().getJobId(), threads.getIdentity());
        closeIfUnused();
    }

    private void closeIfUnused() {
        if (isLoading || attemptCount > 0) {
            return;
        }
        if (isEnded) {
            services.ownership().removeJob(getDefinition().getJobId());
            jar.releaseCopy();
            scheduleCacheRelease(services, getDefinition().getJobId());
            Optional.ofNullable(installation).ifPresent(unusedInstallations::add);
            installation = null;
        }
        for (Installation unused : unusedInstallations) {
            services.leaks().addClosedLoader(unused.code().getClassLoader());
            services.getLoop()
                    .runBlocking(
                            () -> {
                                unused.code().close();
                                DataDirectory.deleteTree(unused.jarFile());
                            });
        }
        unusedInstallations.clear();
    }

    /** Static, so that the timer does not keep the job reachable. */
    private static void scheduleCacheRelease(TaskServices services, long jobId) {
        Runnable release = () -> services.sideFiles().releaseJob(jobId);
        services.getLoop()
                .scheduleAction(CACHE_RELEASE_DELAY, () -> services.getLoop().runBlocking(release));
    }

    public static boolean isShared(StageInput input) {
        return input.getKind() == InputKind.INPUT_KIND_BROADCAST
                || input.getKind() == InputKind.INPUT_KIND_SUMMARY;
    }
}
