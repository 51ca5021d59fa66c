package io.spotline.execution.local;

import io.spotline.api.Job;
import io.spotline.execution.InvalidJobException;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.jvm.JobDefaultsScope;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.plan.JobLoader;
import io.spotline.execution.task.TableBudget;
import io.spotline.format.partition.Compression;
import io.spotline.format.source.AccessPointStore;
import io.spotline.format.source.InMemoryAccessPoints;
import io.spotline.plan.BranchPlans;
import io.spotline.plan.BucketSample;
import io.spotline.plan.Gathers;
import io.spotline.plan.SourceSplits;
import io.spotline.plan.StageLayouts;
import io.spotline.plan.StageLayouts.InputShape;
import io.spotline.plan.TaskStages;
import io.spotline.protocol.DefinitionSet;
import io.spotline.protocol.SideOutputs;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.HeavyBucket;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.SideOutput;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.StageLayout;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.TsvColumns;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.TsvValues;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.output.LocalManifests;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the stages of a job one after another, each on a pool of threads. */
public final class LocalRunner {
    /**
     * Only {@code maxFailedBranchCount} affects the output, as {@code --max-failed-branches} does.
     * {@code memoryBudgetBytes} is per task.
     */
    public record Options(
            int threadCount,
            long memoryBudgetBytes,
            Compression compression,
            int maxFailedBranchCount) {
        public Options(int threadCount, long memoryBudgetBytes, Compression compression) {
            this(threadCount, memoryBudgetBytes, compression, 0);
        }

        public Options withMaxFailedBranchCount(int count) {
            return new Options(threadCount, memoryBudgetBytes, compression, count);
        }

        /** Returns one thread per processor, sharing half of the heap. */
        public static Options createDefault() {
            Runtime runtime = Runtime.getRuntime();
            int threadCount = runtime.availableProcessors();
            return new Options(
                    threadCount, runtime.maxMemory() / 2 / threadCount, Compression.NONE);
        }
    }

    /**
     * A finished stage. Its partitions have their digests, sizes and compute times. A template
     * stage has those of all branches, and the first one of a scatter has its failed branches.
     */
    public record StageResult(
            String name, List<PartitionInfo> partitions, List<Failure> failedBranches) {
        SideOutput sumSideOutputs() {
            return SideOutputs.sumParts(
                    partitions.stream().map(PartitionInfo::getSideOutput).toList());
        }
    }

    private record FinishedStage(SideOutputs.StageSum sum, List<PartitionInfo> partitions) {}

    private final LoadedJob job;
    private final Options options;
    private final ObjectStore store;
    private final ExecutorService executor;
    private final Path outputDirectory;
    private final Path scratchDirectory;
    private final StageGraph graph;
    private final LocalSideFiles sideFiles;
    private final TableBudget tableBudget;
    private final Map<Integer, StageOutput> outputsByStageIndex = new ConcurrentHashMap<>();

    private final FailedBranches failedBranches;
    private final AtomicBoolean hasFailed = new AtomicBoolean();

    private LocalRunner(
            LoadedJob job,
            StageGraph graph,
            ObjectStore store,
            Options options,
            Path outputDirectory)
            throws IOException {
        this.job = job;
        this.options = options;
        this.outputDirectory = Files.createDirectories(outputDirectory);
        this.scratchDirectory = Files.createTempDirectory(outputDirectory, "_scratch");
        this.store = store;
        this.graph = graph;
        failedBranches = new FailedBranches(graph, options.maxFailedBranchCount());
        this.sideFiles = new LocalSideFiles(graph, store, scratchDirectory);
        this.tableBudget = new TableBudget(options.threadCount(), options.memoryBudgetBytes());
        this.executor = Executors.newFixedThreadPool(options.threadCount());
    }

    /** Loads {@code job} and runs it with the default options. */
    public static List<StageResult> runJob(
            Job job, Map<String, String> arguments, Path outputDirectory)
            throws InvalidJobException, TaskFailedException, IOException, InterruptedException {
        return runJob(job, arguments, Options.createDefault(), outputDirectory);
    }

    public static List<StageResult> runJob(
            Job job, Map<String, String> arguments, Options options, Path outputDirectory)
            throws InvalidJobException, TaskFailedException, IOException, InterruptedException {
        // One scope, so that the tasks see the settings that define has chosen.
        try (var _ = JobDefaultsScope.openScope();
                LoadedJob loadedJob = JobLoader.loadJob(job, arguments)) {
            return runJob(loadedJob, options, outputDirectory);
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
        try (ObjectStore store = ObjectStores.createDefault();
                var _ = JobDefaultsScope.openScope()) {
            LocalRunner runner =
                    new LocalRunner(
                            job,
                            LocalSources.pinSources(job.getStageGraph(), store),
                            store,
                            options,
                            outputDirectory);
            try {
                return runner.runStages();
            } finally {
                runner.releaseResources();
            }
        }
    }

    /** Returns the value of the job's counter {@code name}. */
    public static long sumCounter(List<StageResult> results, String name) {
        return results.stream()
                .mapToLong(result -> result.sumSideOutputs().getCountersOrDefault(name, 0))
                .sum();
    }

    /** Returns the causes of the excluded branches, which have their names. */
    public static List<Failure> listFailedBranches(List<StageResult> results) {
        return results.stream().flatMap(result -> result.failedBranches().stream()).toList();
    }

    private List<StageResult> runStages()
            throws TaskFailedException, IOException, InterruptedException {
        failedBranches.checkDefinitions();
        BranchPlans plans = new BranchPlans(graph);
        int[] remainingReadCounts = new int[graph.getStagesCount()];
        Map<String, Stage> sinksByOutputName = new LinkedHashMap<>();
        for (Stage stage : graph.getStagesList()) {
            stage.getInputsList().forEach(input -> remainingReadCounts[input.getStageIndex()]++);
            if (stage.getOutputKind() == OutputKind.OUTPUT_KIND_SINK
                    && sinksByOutputName.putIfAbsent(stage.getOutputName(), stage) == null) {
                Files.createDirectory(outputDirectory.resolve(stage.getOutputName()));
            }
        }
        List<StageResult> results =
                graph.getStagesList().stream()
                        .map(
                                stage ->
                                        new StageResult(
                                                stage.getName(),
                                                new ArrayList<>(),
                                                new ArrayList<>()))
                        .toList();
        RejectedRecordLimit rejects = new RejectedRecordLimit(graph.getRejectsOutput());
        List<SideOutputs.StageSum> sums = new ArrayList<>();
        for (int stageIndex = 0; stageIndex < graph.getStagesCount(); stageIndex++) {
            Stage stage = graph.getStages(stageIndex);
            for (FinishedStage finished :
                    stage.getIsTemplate()
                            ? runBranches(plans, stageIndex)
                            : List.of(runStage(plans, stage, stageIndex))) {
                results.get(plans.findTemplateIndex(finished.sum().stageIndex()))
                        .partitions()
                        .addAll(finished.partitions());
                sums.add(finished.sum());
                rejects.addStage(finished.sum());
            }
            results.get(stageIndex)
                    .failedBranches()
                    .addAll(failedBranches.listFailures(stageIndex));
            for (StageInput input : stage.getInputsList()) {
                if (--remainingReadCounts[input.getStageIndex()] == 0
                        && outputsByStageIndex.containsKey(input.getStageIndex())) {
                    releaseOutput(input.getStageIndex());
                }
            }
        }
        BitSet unusedIndexes = failedBranches.findUnusedStages(plans);
        sums.removeIf(sum -> unusedIndexes.get(sum.stageIndex()));
        unusedIndexes.stream().forEach(index -> results.get(index).partitions().clear());
        if (graph.hasRejectsOutput()) {
            writeRejects(sums, graph.getRejectsOutput().getOutputName());
        }
        Map<String, TsvColumns> columnsByOutput = SideOutputs.describeTsvOutputs(graph, sums);
        for (Stage sink : sinksByOutputName.values()) {
            finishOutput(sink, columnsByOutput.get(sink.getOutputName()));
        }
        return results;
    }

    /**
     * Runs the branches of the scatter whose first template stage is {@code stageIndex}, if there
     * is one.
     */
    private List<FinishedStage> runBranches(BranchPlans plans, int stageIndex)
            throws TaskFailedException, IOException, InterruptedException {
        List<Callable<List<FinishedStage>>> branches =
                IntStream.range(0, graph.getBranchesCount())
                        .filter(
                                index ->
                                        graph.getScatters(plans.getScatterIndex(index))
                                                        .getFirstTemplateIndex()
                                                == stageIndex)
                        .<Callable<List<FinishedStage>>>mapToObj(
                                index -> () -> runBranch(plans, index))
                        .toList();
        try (ExecutorService drivers = Executors.newFixedThreadPool(options.threadCount())) {
            return getResults(drivers.invokeAll(branches)).stream().flatMap(List::stream).toList();
        }
    }

    private List<FinishedStage> runBranch(BranchPlans plans, int branchIndex)
            throws TaskFailedException, IOException, InterruptedException {
        int firstIndex = plans.getFirstStageIndex(branchIndex);
        List<FinishedStage> stages = new ArrayList<>();
        RejectedRecordLimit rejects = new RejectedRecordLimit(graph.getRejectsOutput());
        List<Stage> stagePlans = plans.createStages(branchIndex);
        try {
            for (Stage stage : stagePlans) {
                stages.add(runStage(plans, stage, firstIndex + stages.size()));
                rejects.addStage(stages.getLast().sum());
            }
        } catch (TaskFailedException exception) {
            Failure failure =
                    exception.getFailure().toBuilder()
                            .setBranchName(plans.describeTask(firstIndex).getName())
                            .build();
            // Any failure of a task that is no evidence against its branch has set hasFailed.
            if (hasFailed.get() || !failedBranches.excludeBranch(plans, branchIndex, failure)) {
                hasFailed.set(true);
                throw new TaskFailedException(exception.getKind(), failure, exception.getCause());
            }
            discardStages(stagePlans, firstIndex);
            return List.of();
        }
        for (int index = 0; index < stages.size(); index++) {
            if (outputsByStageIndex.containsKey(firstIndex + index)
                    && !plans.getShape(branchIndex).getGatheredStageIndexesList().contains(index)) {
                releaseOutput(firstIndex + index);
            }
        }
        return stages;
    }

    /** Deletes the file lists of a failed branch. Its other files are in the scratch directory. */
    private void discardStages(List<Stage> stages, int firstIndex) throws IOException {
        for (int index = 0; index < stages.size(); index++) {
            if (outputsByStageIndex.containsKey(firstIndex + index)) {
                releaseOutput(firstIndex + index);
            }
            if (stages.get(index).getOutputKind() == OutputKind.OUTPUT_KIND_SINK) {
                try (DirectoryStream<Path> files =
                        Files.newDirectoryStream(
                                outputDirectory.resolve(stages.get(index).getOutputName()),
                                "partition-" + (firstIndex + index) + "-*")) {
                    for (Path file : files) {
                        Files.delete(file);
                    }
                }
            }
        }
    }

    private static void checkHeaderDefinitions(SideOutputs.StageSum stageSum)
            throws TaskFailedException {
        Optional<String> conflict =
                DefinitionSet.findConflict(stageSum.sum().getHeaderDefinitionsList());
        if (conflict.isPresent()) {
            throw new TaskFailedException(
                    FailureKind.FAILURE_KIND_FATAL,
                    Failure.newBuilder()
                            .setMessage(conflict.get())
                            .setStageName(stageSum.stage().getName())
                            .build(),
                    null);
        }
    }

    /** Moves the named files of {@code sink} to its output, and updates the manifest. */
    private void finishOutput(Stage sink, @Nullable TsvColumns columns) throws IOException {
        Path directory = outputDirectory.resolve(sink.getOutputName());
        boolean isText =
                sink.getFileSuffix().equals(FileLists.SUFFIX)
                        ? new LocalOutputStore(store, scratchDirectory)
                                .moveFiles(sink.getOutputName(), directory)
                        : !sink.getFileSuffix().endsWith(".parquet");
        LocalManifests.updateOutput(
                store,
                outputDirectory,
                sink.getOutputName(),
                columns != null || (isText && TextParts.needsManifest(directory)),
                isText,
                columns == null
                        ? null
                        : new TsvValues(
                                columns.getPeriodColumnsList(),
                                columns.getNullColumnsList(),
                                columns.getHasCsvRows()));
    }

    private void writeRejects(List<SideOutputs.StageSum> sums, String outputName)
            throws IOException {
        Files.createDirectory(outputDirectory.resolve(outputName));
        Files.write(
                outputDirectory.resolve(
                        OutputLayout.getFinalPath(
                                outputName, SideOutputs.REJECTS_FILE_SUFFIX, 0, 1)),
                SideOutputs.formatRejects(sums.stream().map(SideOutputs.StageSum::sum).toList())
                        .toByteArray());
    }

    private FinishedStage runStage(BranchPlans plans, Stage stage, int stageIndex)
            throws TaskFailedException, IOException, InterruptedException {
        List<StageOutput> inputs =
                stage.getInputsList().stream()
                        .map(input -> getOutput(input.getStageIndex()))
                        .toList();
        List<InputShape> shapes = inputs.stream().map(StageOutput::getShape).toList();
        List<InputShape> gatheredShapes = new ArrayList<>();
        List<Gathers.GatheredPartition> gatheredPartitions = new ArrayList<>();
        for (int gatheredIndex :
                stage.hasGather()
                        ? plans.listGatheredStageIndexes(stage.getGather())
                        : List.<Integer>of()) {
            if (failedBranches.isExcluded(plans.findBranchIndex(gatheredIndex))) {
                continue;
            }
            gatheredShapes.add(getOutput(gatheredIndex).getShape());
            IntStream.range(0, gatheredShapes.getLast().layout().getTaskCount())
                    .forEach(
                            index ->
                                    gatheredPartitions.add(
                                            new Gathers.GatheredPartition(gatheredIndex, index)));
        }
        StageLayout layout = Gathers.chooseLayout(stage, shapes, gatheredShapes);
        List<Callable<PartitionInfo>> tasks = new ArrayList<>();
        AccessPointStore accessPoints = new InMemoryAccessPoints();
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
            if (stage.getIsInBranch()) {
                // A local task has no retry that could be diagnosed instead.
                task.setMayExcludeBranch(options.maxFailedBranchCount() > 0)
                        .setDiagnosesFailure(options.maxFailedBranchCount() > 0)
                        .setBranch(plans.describeTask(stageIndex))
                        .addAllStageInputs(stage.getInputsList());
            } else if (stage.hasGather()) {
                Gathers.addInputs(
                        stage,
                        gatheredPartitions.subList(
                                StageLayouts.computeBoundary(
                                        gatheredPartitions.size(), layout.getTaskCount(), index),
                                StageLayouts.computeBoundary(
                                        gatheredPartitions.size(),
                                        layout.getTaskCount(),
                                        index + 1)),
                        task);
            }
            Path file = getOutputFile(stage, stageIndex, layout, index);
            if (!SourceSplits.continuesScan(stage.getSource(), index)) {
                accessPoints = new InMemoryAccessPoints();
            }
            AccessPointStore fileAccessPoints = accessPoints;
            tasks.add(() -> runTask(stage, task.build(), file, fileAccessPoints));
        }
        List<PartitionInfo> partitions = getResults(executor.invokeAll(tasks));

        if (stage.getOutputKind() != OutputKind.OUTPUT_KIND_SINK) {
            long rawBytes = partitions.stream().mapToLong(PartitionInfo::getRawBytes).sum();
            StageOutput output =
                    new StageOutput(
                            new InputShape(layout, rawBytes, listHeavyBuckets(layout, partitions)));
            outputsByStageIndex.put(stageIndex, output);
            for (int index = 0; index < layout.getTaskCount(); index++) {
                output.addPartition(getOutputFile(stage, stageIndex, layout, index));
            }
        }
        SideOutputs.StageSum sum =
                new SideOutputs.StageSum(
                        stageIndex,
                        stage,
                        new StageResult(stage.getName(), partitions, List.of()).sumSideOutputs());
        checkHeaderDefinitions(sum);
        return new FinishedStage(sum, partitions);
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

    private PartitionInfo runTask(
            Stage stage, TaskSpec task, Path file, AccessPointStore accessPoints)
            throws TaskFailedException {
        List<StageInput> inputs = TaskStages.bindInputs(stage, task).getInputsList();
        LocalEnvironment environment =
                new LocalEnvironment(
                        options,
                        tableBudget,
                        store,
                        index ->
                                getOutput(inputs.get(index).getStageIndex())
                                        .sliceRange(task.getInputs(index)),
                        scratchDirectory,
                        sideFiles,
                        file,
                        hasFailed,
                        accessPoints);
        long startNanos = System.nanoTime();
        try {
            if (SourceSplits.isSequential(task.getSplitsList())) {
                // Concurrent tasks of one file would scan the same ranges.
                synchronized (accessPoints) {
                    job.scanSource(task, environment);
                }
            }
            return job.runTask(task, environment).toBuilder()
                    .setComputeMicros(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos))
                    .build();
        } catch (TaskFailedException exception) {
            if (!failedBranches.isExcludable(stage, task, exception)) {
                hasFailed.set(true);
            }
            throw exception;
        }
    }

    /** Throws the failure that cancelled the other tasks, if there is one. */
    private static <T> List<T> getResults(List<Future<T>> tasks)
            throws TaskFailedException, IOException {
        Throwable failure =
                tasks.stream()
                        .filter(task -> task.state() == Future.State.FAILED)
                        .map(Future::exceptionNow)
                        .min(
                                Comparator.comparing(
                                        cause ->
                                                cause instanceof TaskFailedException exception
                                                        && exception.getKind()
                                                                == FailureKind
                                                                        .FAILURE_KIND_CANCELLED))
                        .orElse(null);
        return switch (failure) {
            case null -> tasks.stream().map(Future::resultNow).toList();
            case TaskFailedException exception -> throw exception;
            case IOException exception -> throw exception;
            default -> throw new IllegalStateException("A task failed unexpectedly", failure);
        };
    }

    private Path getOutputFile(
            Stage stage, int stageIndex, StageLayout layout, int partitionIndex) {
        String fileName = "partition-" + stageIndex + "-" + partitionIndex;
        if (stage.getOutputKind() != OutputKind.OUTPUT_KIND_SINK) {
            return scratchDirectory.resolve(fileName);
        }
        if (stage.getFileSuffix().equals(FileLists.SUFFIX)) {
            return outputDirectory.resolve(stage.getOutputName()).resolve(fileName);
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
        store.deletePrefix(StorageUris.formatFileUri(scratchDirectory) + "/");
    }
}
