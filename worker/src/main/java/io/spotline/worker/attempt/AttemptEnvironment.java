package io.spotline.worker.attempt;

import io.spotline.execution.TaskFailedException;
import io.spotline.execution.external.DependencyDigester;
import io.spotline.execution.sidefile.SideFileCopy;
import io.spotline.execution.task.OutputStore;
import io.spotline.execution.task.RangeEnvironment;
import io.spotline.execution.task.TableBudget;
import io.spotline.execution.task.TaskEnvironment;
import io.spotline.format.partition.Compression;
import io.spotline.format.source.AccessPointStore;
import io.spotline.format.source.InputAnnotations;
import io.spotline.format.source.ScanRelay;
import io.spotline.protocol.CommandUsages;
import io.spotline.protocol.message.CommandUsage;
import io.spotline.protocol.message.ControlFile;
import io.spotline.protocol.message.DependencyRecord;
import io.spotline.protocol.message.DependencyRecordId;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.InputSplit;
import io.spotline.storage.object.StorageException;
import io.spotline.worker.concurrent.Cancellation;
import io.spotline.worker.disk.DataDirectory;
import io.spotline.worker.job.Outcome;
import io.spotline.worker.job.TaskServices;
import io.spotline.worker.job.WorkerJob;
import io.spotline.worker.log.AttemptLog;
import io.spotline.worker.process.JobActivity;
import io.spotline.worker.shuffle.InputFetch;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The compute phase of one attempt, which runs in a slot. */
final class AttemptEnvironment implements TaskEnvironment {
    private final TaskServices services;
    private final WorkerJob job;
    private final List<List<MemorySegment>> inputs;
    private final List<int @Nullable []> taskIndexesByInput = new ArrayList<>();
    private final AttemptSideFiles sideFiles;
    private final SourceInput source;
    private final Path outputFile;
    private final Cancellation cancellation;
    private final @Nullable RangeEnvironment range;
    private final @Nullable AttemptLog log;
    private final AtomicBoolean isActive = new AtomicBoolean();
    private final CommandUsages commandUsages = new CommandUsages();

    /** The scratch directory, and those of the interpreters that the attempt has used. */
    private final Set<Path> directories = ConcurrentHashMap.newKeySet();

    private volatile @Nullable Path scratchDirectory;
    private volatile List<ControlFile> controlFiles = List.of();

    AttemptEnvironment(
            TaskServices services,
            WorkerJob job,
            List<InputFetch> fetches,
            AttemptSideFiles sideFiles,
            SourceInput source,
            Path outputFile,
            Cancellation cancellation,
            @Nullable RangeEnvironment range,
            @Nullable AttemptLog log) {
        this.log = log;
        this.range = range;
        this.services = services;
        inputs = fetches.stream().map(InputFetch::getSegments).toList();
        fetches.forEach(fetch -> taskIndexesByInput.add(fetch.getSegmentTaskIndexes()));
        this.job = job;
        this.sideFiles = sideFiles;

        this.source = source;
        this.outputFile = outputFile;
        this.cancellation = cancellation;
    }

    /** Runs {@code step}, which uses this environment, and cleans up after it. */
    <T> T runStep(Outcome.Step<T> step) throws TaskFailedException, IOException {
        try {
            T result = step.runStep();
            source.throwFailure();
            return result;
        } catch (TaskFailedException e) {
            source.throwFailure();
            if (e.getKind() == FailureKind.FAILURE_KIND_WORKER
                    && e.getCause() instanceof StorageException failure) {
                throw failure;
            }
            throw e;
        } finally {
            source.closeStreams();
            if (scratchDirectory != null) {
                DataDirectory.deleteTree(scratchDirectory);
            }
        }
    }

    /** Returns the command lines of the task's running commands. Blocks. */
    List<String> listCommands() {
        return directories.stream().map(JobActivity::listCommands).flatMap(List::stream).toList();
    }

    long measureScratchDirectory() {
        return directories.stream().mapToLong(DataDirectory::measureTree).sum();
    }

    @Override
    public @Nullable RangeEnvironment getRangeEnvironment() {
        return range;
    }

    @Override
    public List<MemorySegment> getInputSegments(int inputIndex) {
        return inputs.get(inputIndex);
    }

    @Override
    public int @Nullable [] getSegmentTaskIndexes(int inputIndex) {
        return taskIndexesByInput.get(inputIndex);
    }

    @Override
    public InputStream openSource(InputSplit split, long offset) {
        return source.openSource(split, offset);
    }

    @Override
    public InputAnnotations getInputAnnotations() {
        return source.getAnnotations();
    }

    @Override
    public @Nullable ScanRelay getScanRelay() {
        return source.getScanRelay();
    }

    @Override
    public AccessPointStore getAccessPoints() {
        return source.getAccessPoints();
    }

    @Override
    public boolean isJobResumable() {
        return !job.getDefinition().getRetainsNothing();
    }

    @Override
    public DependencyDigester getDependencyDigester() {
        return job.getDependencies().getDigester();
    }

    @Override
    public DependencyRecordId storeDependencyRecord(DependencyRecord record) {
        return job.getDependencies().storeRecord(record);
    }

    @Override
    public TableBudget getTableBudget() {
        return services.slots().getTableBudget();
    }

    @Override
    public long getMemoryBudgetBytes() {
        return services.slots().getSlotMemoryBytes();
    }

    @Override
    public synchronized Path getScratchDirectory() throws IOException {
        if (scratchDirectory == null) {
            scratchDirectory = createJobDirectory();
            directories.add(scratchDirectory);
        }
        return scratchDirectory;
    }

    @Override
    public Path createJobDirectory() throws IOException {
        return Files.createDirectory(job.allocateScratchPath());
    }

    @Override
    public void adoptJobDirectory(Path directory) {
        directories.add(directory);
    }

    @Override
    public List<SideFileCopy> getSideFiles(int stageIndex) throws IOException {
        return sideFiles.waitForFiles(stageIndex, this);
    }

    @Override
    public void recordCommandUsage(CommandUsage usage) {
        commandUsages.addUsage(usage);
    }

    @Override
    public void recordControlFiles(List<ControlFile> files) {
        controlFiles = files;
    }

    List<ControlFile> getControlFiles() {
        return controlFiles;
    }

    List<CommandUsage> listCommandUsages() {
        return commandUsages.listUsages();
    }

    @Override
    public OutputStream openLog(String source) {
        return log == null ? OutputStream.nullOutputStream() : log.getStream(source);
    }

    @Override
    public Path getOutputFile() {
        return outputFile;
    }

    @Override
    public Runnable reserveDiskBytes(long byteCount, Runnable evictor) throws IOException {
        return services.fetchContext().partitions().reserveEvictableBytes(byteCount, evictor);
    }

    @Override
    public OutputStore getOutputStore() {
        OutputStore store = job.createOutputStore();
        return new OutputStore() {
            @Override
            public String getAttemptsUri() {
                return store.getAttemptsUri();
            }

            @Override
            public void callOnce(Call call) throws IOException {
                try (var _ = beginOutputCall()) {
                    store.callOnce(call);
                }
            }

            @Override
            public void callUntilAvailable(Call call) throws IOException {
                try (var _ = beginOutputCall()) {
                    store.callUntilAvailable(call);
                }
            }
        };
    }

    private MountCalls.Call beginOutputCall() throws IOException {
        return source.getMountCalls()
                .beginCall(job.getDefinition().getOutputUri(), MountCalls.UNKNOWN_BYTE_COUNT);
    }

    @Override
    public Compression getCompression() {
        return services.compression();
    }

    @Override
    public boolean isCancelled() {
        return cancellation.isCancelled();
    }

    @Override
    public void recordActivity() {
        // An unconditional store would take the cache line from a task whose flag shares it.
        if (!isActive.getOpaque()) {
            isActive.setOpaque(true);
        }
    }

    /** Returns whether the task has consumed or emitted a record since the previous call. */
    boolean pollActivity() {
        return isActive.getAndSet(false);
    }
}
