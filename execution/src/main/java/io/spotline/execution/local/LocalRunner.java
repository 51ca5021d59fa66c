package io.spotline.execution.local;

import io.spotline.api.Job;
import io.spotline.execution.InvalidJobException;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.jvm.JobDefaultsScope;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.plan.JobLoader;
import io.spotline.format.partition.Compression;
import io.spotline.format.source.CommittedInputs;
import io.spotline.format.source.SideFilePlanner;
import io.spotline.format.source.SplitPlanner;
import io.spotline.plan.BucketSample;
import io.spotline.plan.InputLimits;
import io.spotline.plan.SourceSplits;
import io.spotline.plan.StageLayouts;
import io.spotline.plan.StageLayouts.InputShape;
import io.spotline.protocol.DefinitionSet;
import io.spotline.protocol.SideOutputs;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.HeavyBucket;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.RejectedRecord;
import io.spotline.protocol.message.RejectsOutput;
import io.spotline.protocol.message.SideOutput;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.StageLayout;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.TsvColumns;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.directory.LocalInputs;
import io.spotline.storage.input.PlainDirectories;
import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.TsvValues;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.output.LocalManifests;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs the stages of a job one after another, each on a pool of threads. */
public final class LocalRunner {
    /** None of the options affects the output; {@code memoryBudgetBytes} is per task. */
    public record Options(int threadCount, long memoryBudgetBytes, Compression compression) {
        /** Returns one thread per processor, sharing half of the heap. */
        public static Options createDefault() {
            Runtime runtime = Runtime.getRuntime();
            int threadCount = runtime.availableProcessors();
            return new Options(
                    threadCount, runtime.maxMemory() / 2 / threadCount, Compression.NONE);
        }
    }

    /** A finished stage. Its partitions have their digests, sizes and compute times. */
    public record StageResult(String name, List<PartitionInfo> partitions) {
        SideOutput sumSideOutputs() {
            return SideOutputs.sumParts(
                    partitions.stream().map(PartitionInfo::getSideOutput).toList());
        }
    }

    private final LoadedJob job;
    private final Options options;
    private final ObjectStore store;
    private final ExecutorService executor;
    private final Path outputDirectory;
    private final Path scratchDirectory;
    private final StageGraph.Builder graph;
    private final LocalSideFiles sideFiles;
    private final Map<Integer, StageOutput> outputsByStageIndex = new HashMap<>();
    private final Set<String> namedTextOutputs = new HashSet<>();
    private final AtomicBoolean hasFailed = new AtomicBoolean();

    private LocalRunner(LoadedJob job, Options options, Path outputDirectory) throws IOException {
        this.job = job;
        this.options = options;
        this.outputDirectory = Files.createDirectories(outputDirectory);
        this.scratchDirectory = Files.createTempDirectory(outputDirectory, "_scratch");
        this.store = ObjectStores.createDefault();
        this.graph = job.getStageGraph().toBuilder().clearStages();
        this.sideFiles = new LocalSideFiles(graph, store, scratchDirectory);
        this.executor = Executors.newFixedThreadPool(options.threadCount());
    }

    /** Loads {@code job} and runs it with the default options. */
    public static List<StageResult> runJob(
            Job job, Map<String, String> arguments, Path outputDirectory)
            throws InvalidJobException, TaskFailedException, IOException, InterruptedException {
        // One scope, so that the tasks see the settings that define has chosen.
        try (var _ = JobDefaultsScope.openScope();
                LoadedJob loadedJob = JobLoader.loadJob(job, arguments)) {
            return runJob(loadedJob, Options.createDefault(), outputDirectory);
        }
    }

    /**
     * Writes each output to {@code outputDirectory/<outputName>}, which must not exist. Relative
     * globs start at the working directory.
     *
     * @throws TaskFailedException for the first task that fails; it is not retried
     */
    public static List<StageResult> runJob(LoadedJob job, Options options, Path outputDirectory)
            throws TaskFailedException, IOException, InterruptedException {
        LocalRunner runner = new LocalRunner(job, options, outputDirectory);
        try (var _ = JobDefaultsScope.openScope()) {
            return runner.runStages();
        } finally {
            runner.releaseResources();
        }
    }

    /** Returns the value of the job's counter {@code name}. */
    public static long sumCounter(List<StageResult> results, String name) {
        return results.stream()
                .mapToLong(result -> result.sumSideOutputs().getCountersOrDefault(name, 0))
                .sum();
    }

    private List<StageResult> runStages()
            throws TaskFailedException, IOException, InterruptedException {

        int[] remainingReadCounts = new int[job.getStageGraph().getStagesCount()];
        for (Stage stage : job.getStageGraph().getStagesList()) {
            graph.addStages(stage.hasSource() ? planSource(stage) : stage);
            stage.getInputsList().forEach(input -> remainingReadCounts[input.getStageIndex()]++);
            if (stage.getOutputKind() == OutputKind.OUTPUT_KIND_SINK) {
                Files.createDirectory(outputDirectory.resolve(stage.getOutputName()));
            }
        }
        SideFilePlanner.checkPaths(graph);
        InputLimits.scaleLimits(graph);
        List<StageResult> results = new ArrayList<>();
        for (Stage stage : graph.getStagesList()) {
            results.add(new StageResult(stage.getName(), runStage(stage, results.size())));
            checkHeaderDefinitions(results.getLast());
            if (graph.hasRejectsOutput()) {
                checkRejectedRecordCount(results, graph.getRejectsOutput());
            }
            for (StageInput input : stage.getInputsList()) {
                if (--remainingReadCounts[input.getStageIndex()] == 0) {
                    releaseOutput(input.getStageIndex());
                }
            }
        }
        if (graph.hasRejectsOutput()) {
            writeRejects(results, graph.getRejectsOutput().getOutputName());
        }
        updateManifest(results);
        return results;
    }

    private static void checkHeaderDefinitions(StageResult result) throws TaskFailedException {
        Optional<String> conflict =
                DefinitionSet.findConflict(result.sumSideOutputs().getHeaderDefinitionsList());
        if (conflict.isPresent()) {
            throw new TaskFailedException(
                    FailureKind.FAILURE_KIND_FATAL,
                    Failure.newBuilder()
                            .setMessage(conflict.get())
                            .setStageName(result.name())
                            .build(),
                    null);
        }
    }

    private static void checkRejectedRecordCount(List<StageResult> results, RejectsOutput output)
            throws TaskFailedException {
        Optional<RejectedRecord> excess =
                results.stream()
                        .flatMap(
                                result -> result.sumSideOutputs().getRejectedRecordsList().stream())
                        .skip(output.getMaxRecordCount())
                        .findFirst();
        if (excess.isPresent()) {
            throw new TaskFailedException(
                    FailureKind.FAILURE_KIND_FATAL,
                    SideOutputs.describeExcess(excess.get(), output)
                            .setStageName(results.getLast().name())
                            .build(),
                    null);
        }
    }

    private void updateManifest(List<StageResult> results) throws IOException {
        Map<String, TsvColumns> columnsByOutput =
                SideOutputs.describeTsvOutputs(
                        job.getStageGraph(),
                        results.stream().map(StageResult::sumSideOutputs).toList());
        for (Stage stage : job.getStageGraph().getStagesList()) {
            if (stage.getOutputKind() == OutputKind.OUTPUT_KIND_SINK) {
                TsvColumns columns = columnsByOutput.get(stage.getOutputName());
                LocalManifests.updateOutput(
                        store,
                        outputDirectory,
                        stage.getOutputName(),
                        columns != null
                                || (isTextOutput(stage)
                                        && TextParts.needsManifest(
                                                outputDirectory.resolve(stage.getOutputName()))),
                        isTextOutput(stage),
                        columns == null
                                ? null
                                : new TsvValues(
                                        columns.getPeriodColumnsList(),
                                        columns.getNullColumnsList()));
            }
        }
    }

    private boolean isTextOutput(Stage sink) {
        return sink.getFileSuffix().equals(FileLists.SUFFIX)
                ? namedTextOutputs.contains(sink.getOutputName())
                : !sink.getFileSuffix().endsWith(".parquet");
    }

    private void writeRejects(List<StageResult> results, String outputName) throws IOException {
        Files.createDirectory(outputDirectory.resolve(outputName));
        Files.write(
                outputDirectory.resolve(
                        OutputLayout.getFinalPath(
                                outputName, SideOutputs.REJECTS_FILE_SUFFIX, 0, 1)),
                SideOutputs.formatRejects(
                                results.stream().map(StageResult::sumSideOutputs).toList())
                        .toByteArray());
    }

    private Stage planSource(Stage stage) throws IOException {
        Source source = stage.getSource();
        List<InputSplit> objects = new ArrayList<>();
        if (!source.getGlob().isEmpty()) {
            String glob = StorageUris.resolveGlob(source.getGlob(), Path.of(""));
            String directoryName = source.getSideFiles().getDirectoryName();
            LocalInputs localInputs = new LocalInputs(store);
            objects.addAll(
                    directoryName.isEmpty()
                            ? CommittedInputs.expandGlob(
                                    store, glob, localInputs, new PlainDirectories())
                            : SideFilePlanner.listDirectory(
                                    store, glob, directoryName, localInputs));
            if (objects.isEmpty()) {
                throw new FileNotFoundException("No file matches glob=" + glob);
            }
        }
        Stage.Builder planned = stage.toBuilder();
        planned.getSourceBuilder()
                .addAllTasks(SplitPlanner.planTasks(source, objects, this::readPrefix));
        return planned.build();
    }

    private byte[] readPrefix(InputSplit object, int byteCount) throws IOException {
        try (InputStream input = LocalEnvironment.openObject(store, object, 0)) {
            return input.readNBytes(byteCount);
        }
    }

    private List<PartitionInfo> runStage(Stage stage, int stageIndex)
            throws TaskFailedException, IOException, InterruptedException {
        List<StageOutput> inputs =
                stage.getInputsList().stream()
                        .map(input -> getOutput(input.getStageIndex()))
                        .toList();
        List<InputShape> shapes = inputs.stream().map(StageOutput::getShape).toList();
        StageLayout layout = StageLayouts.chooseLayout(stage, shapes);
        List<Callable<PartitionInfo>> tasks = new ArrayList<>();
        for (int index = 0; index < layout.getTaskCount(); index++) {
            TaskSpec.Builder task =
                    TaskSpec.newBuilder()
                            .setKey(
                                    PartitionKey.newBuilder()
                                            .setStageIndex(stageIndex)
                                            .setPartitionIndex(index))
                            .setLayout(layout)
                            .addAllInputs(
                                    StageLayouts.computeInputRanges(stage, shapes, layout, index));
            if (stage.hasSource()) {
                SourceSplits.addSplits(stage.getSource(), index, task);
            }
            Path file = getOutputFile(stage, layout, index);
            tasks.add(() -> runTask(task.build(), inputs, file));
        }
        List<PartitionInfo> partitions = getResults(executor.invokeAll(tasks));
        if (stage.getFileSuffix().equals(FileLists.SUFFIX)) {
            boolean isText =
                    new LocalOutputStore(store, scratchDirectory)
                            .moveFiles(
                                    stage.getOutputName(),
                                    outputDirectory.resolve(stage.getOutputName()));
            if (isText) {
                namedTextOutputs.add(stage.getOutputName());
            }
        }
        if (stage.getOutputKind() != OutputKind.OUTPUT_KIND_SINK) {
            long rawBytes = partitions.stream().mapToLong(PartitionInfo::getRawBytes).sum();
            StageOutput output =
                    new StageOutput(
                            new InputShape(layout, rawBytes, listHeavyBuckets(layout, partitions)));
            outputsByStageIndex.put(stageIndex, output);
            for (int index = 0; index < layout.getTaskCount(); index++) {
                output.addPartition(getOutputFile(stage, layout, index));
            }
        }
        return partitions;
    }

    private static List<HeavyBucket> listHeavyBuckets(
            StageLayout layout, List<PartitionInfo> partitions) {
        if (layout.getBucketSampleStride() == 0) {
            return partitions.stream()
                    .flatMap(info -> info.getHeavyBucketsList().stream())
                    .toList();
        }
        BucketSample sample = new BucketSample(layout);
        for (int index = 0; index < partitions.size(); index++) {
            PartitionInfo info = partitions.get(index);
            sample.addFile(index, info.getRawBytes(), info.getSampledBucketBytesList(), 1);
        }
        return sample.listHeavyBuckets();
    }

    private PartitionInfo runTask(TaskSpec task, List<StageOutput> inputs, Path file)
            throws TaskFailedException {
        LocalEnvironment environment =
                new LocalEnvironment(
                        options,
                        store,
                        index -> inputs.get(index).sliceRange(task.getInputs(index)),
                        scratchDirectory,
                        sideFiles,
                        file,
                        hasFailed);
        long startNanos = System.nanoTime();
        try {
            return job.runTask(task, environment).toBuilder()
                    .setComputeMicros(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos))
                    .build();
        } catch (TaskFailedException exception) {
            hasFailed.set(true);
            throw exception;
        }
    }

    /** Throws the failure that cancelled the other tasks, if there is one. */
    private static List<PartitionInfo> getResults(List<Future<PartitionInfo>> tasks)
            throws TaskFailedException {
        for (Future<PartitionInfo> task : tasks) {
            if (task.state() == Future.State.FAILED) {
                if (!(task.exceptionNow() instanceof TaskFailedException failure)) {
                    throw new IllegalStateException(
                            "A task failed unexpectedly", task.exceptionNow());
                }
                if (failure.getKind() != FailureKind.FAILURE_KIND_CANCELLED) {
                    throw failure;
                }
            }
        }
        return tasks.stream().map(Future::resultNow).toList();
    }

    private Path getOutputFile(Stage stage, StageLayout layout, int partitionIndex) {
        if (stage.getOutputKind() != OutputKind.OUTPUT_KIND_SINK) {
            return scratchDirectory.resolve("partition-" + partitionIndex);
        }
        return outputDirectory.resolve(
                OutputLayout.getFinalPath(
                        stage.getOutputName(),
                        stage.getFileSuffix(),
                        partitionIndex,
                        layout.getTaskCount()));
    }

    private StageOutput getOutput(int stageIndex) {
        return Objects.requireNonNull(outputsByStageIndex.get(stageIndex));
    }

    private void releaseOutput(int stageIndex) {
        job.releaseBroadcast(stageIndex);
        getOutput(stageIndex).close();
        outputsByStageIndex.remove(stageIndex);
    }

    private void releaseResources() throws IOException {
        hasFailed.set(true);
        executor.close();
        sideFiles.releaseWatches();
        List.copyOf(outputsByStageIndex.keySet()).forEach(this::releaseOutput);
        try (store) {
            store.deletePrefix(StorageUris.formatFileUri(scratchDirectory) + "/");
        }
    }
}
