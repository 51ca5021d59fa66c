package io.spotline.execution.plan;

import io.spotline.api.Job;
import io.spotline.execution.DefinitionMismatchException;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.capture.BranchValues;
import io.spotline.execution.capture.CapturedValues;
import io.spotline.execution.capture.Readers;
import io.spotline.execution.external.Dependencies;
import io.spotline.execution.external.ExternalReads;
import io.spotline.execution.external.ReadProbes;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.task.BroadcastCache;
import io.spotline.execution.task.TaskAbortException;
import io.spotline.execution.task.TaskContext;
import io.spotline.execution.task.TaskEnvironment;
import io.spotline.format.source.PinnedInputs;
import io.spotline.plan.ConditionalStages;
import io.spotline.plan.Positions;
import io.spotline.plan.TaskStages;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.CapturedState;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.TaskSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A job's stages with their code. User code runs with the job's context class loader. */
public final class PlannedJob implements LoadedJob {
    /**
     * {@code isVerified} is false if the stage's branch may capture other values than submitted.
     */
    private record DefinedStage(PlannedStage plan, boolean isVerified) {}

    private final List<PlannedStage> stages;
    private final JobScatters scatters;
    private final StageGraph stageGraph;
    private final Class<?> jobClass;
    private final ClassLoader classLoader;
    private final Runnable releaseClasses;
    private final BroadcastCache broadcastCache = new BroadcastCache();
    private final SpecializationPolicy specialization = new SpecializationPolicy();
    private final boolean digestsOperators;
    private final Set<String> unverifiedOperatorNames;
    private volatile boolean hasStartedTask;

    private PlannedJob(
            List<PlannedStage> stages,
            JobScatters scatters,
            StageGraph stageGraph,
            Class<?> jobClass,
            Runnable releaseClasses,
            boolean digestsOperators,
            Set<String> unverifiedOperatorNames) {
        this.stages = stages;
        this.scatters = scatters;
        this.stageGraph = stageGraph;
        this.jobClass = jobClass;
        classLoader = jobClass.getClassLoader();
        this.releaseClasses = releaseClasses;
        this.digestsOperators = digestsOperators;
        this.unverifiedOperatorNames = unverifiedOperatorNames;
    }

    /**
     * Runs {@link Job#define}, whose exceptions pass through, and plans the graph.
     *
     * @param releaseClasses runs when the result is closed
     */
    public static LoadedJob planJob(Job job, DefinitionContext context, Runnable releaseClasses) {
        ClassLoader classLoader = job.getClass().getClassLoader();
        ClassLoader previousLoader = replaceContextClassLoader(classLoader);
        try {
            Graph graph = new Graph(findPlanVersion(context));
            PinnedInputs pinnedInputs = context.createPinnedInputs();
            StageIdentifier identifier = new StageIdentifier();
            try {
                job.define(new GraphPipeline(graph, context.arguments(), pinnedInputs));
            } catch (NullPointerException exception) {
                throw pinnedInputs.addNullCells(exception);
            }
            graph.closeGraph();
            StageGraph.Builder stageGraph =
                    StageGraph.newBuilder().setFingerprint(graph.computeFingerprint());
            Function<List<Node>, List<PlannedStage>> planStages =
                    nodes ->
                            Planner.planStages(
                                    nodes, findBroadcastLimit(graph, context), graph.planVersion);
            JobScatters scatters =
                    new JobScatters(
                            graph,
                            planStages,
                            context instanceof DefinitionContext.Local
                                            || graph.getScatters().isEmpty()
                                    ? null
                                    : new BranchValues(job.getClass()));
            if (context instanceof DefinitionContext.Worker(JobStart start)) {
                checkFingerprint(start.getDefinition(), stageGraph.getFingerprint());
                scatters.restoreScatters(start.getGraph());
                graph.restoreDeclarations(start.getGraph());
            } else {
                scatters.defineBranches(stageGraph);
                graph.checkHasOutput();
            }
            List<PlannedStage> stages = planStages.apply(graph.listNodes());
            stageGraph
                    .addAllStages(graph.nameSourceStages(stages))
                    .setPlanVersion(graph.planVersion)
                    .setHasDefaultBroadcastLimit(graph.hasDefaultBroadcastLimit())
                    .setHasTsvColumns(graph.hasTsvColumns)
                    .setHasCommands(
                            stageGraph.getHasCommands()
                                    || stages.stream()
                                            .anyMatch(
                                                    stage ->
                                                            !stage.content()
                                                                    .commandArguments
                                                                    .isEmpty()))
                    .mergeFrom(graph.getSideOutputDeclarations())
                    .addAllPinnedInputs(pinnedInputs.closeInputs());
            boolean digestsOperators = false;
            Set<String> unverifiedOperatorNames = Set.of();
            switch (context) {
                case DefinitionContext.Local _ -> {}
                case DefinitionContext.Client client -> {
                    identifier.digestStaticState(job.getClass());
                    stageGraph.setCapturedState(
                            CapturedValues.digestState(
                                    job.getClass(),
                                    Graph.listOperatorFunctions(graph.listNodes())));
                    // Last, because this initializes classes that a worker does not.
                    identifier.identifyStages(job.getClass(), stages, stageGraph);
                    if (client.identifiesBranches()) {
                        identifier.identifyBranches(
                                job.getClass(),
                                Graph.listOperatorFunctions(graph.listNodes()),
                                scatters::planBranch,
                                stageGraph);
                    }
                }
                case DefinitionContext.Worker(JobStart start) -> {
                    try {
                        unverifiedOperatorNames =
                                CapturedValues.checkState(
                                        job.getClass(),
                                        Graph.listOperatorFunctions(graph.listNodes()),
                                        start.getGraph().getCapturedState());
                    } catch (IllegalArgumentException difference) {
                        throw new DefinitionMismatchException(difference);
                    }
                    scatters.observeSharedState(
                            () -> hasSubmittedState(job, graph, start),
                            start.getGraph().getHasCommands()
                                            && classLoader instanceof ReadProbes.Loader loader
                                    ? loader.getExternalReads()
                                    : null);

                    // The tasks report the side outputs that the leader expects.
                    stageGraph
                            .addAllStageIdentities(start.getGraph().getStageIdentitiesList())
                            .setHasTsvColumns(start.getGraph().getHasTsvColumns())
                            .setHasHeaderDefinitions(start.getGraph().getHasHeaderDefinitions());
                    if (start.getGraph().getHasCommands()) {
                        stageGraph.setHasCommands(true);
                    }
                    digestsOperators = start.getDefinition().getVerifyDeterminism();
                }
            }
            return new PlannedJob(
                    stages,
                    scatters,
                    stageGraph.build(),
                    job.getClass(),
                    releaseClasses,
                    digestsOperators,
                    unverifiedOperatorNames);
        } finally {
            replaceContextClassLoader(previousLoader);
        }
    }

    private static boolean hasSubmittedState(Job job, Graph graph, JobStart start) {
        CapturedState state = start.getGraph().getCapturedState();
        try {
            return state.getReleaseName().equals(Releases.CURRENT.getName())
                    && CapturedValues.checkState(
                                    job.getClass(),
                                    Graph.listOperatorFunctions(graph.listNodes()),
                                    state)
                            .isEmpty();
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private static int findPlanVersion(DefinitionContext context) {
        return context instanceof DefinitionContext.Worker(JobStart start)
                ? start.getGraph().getPlanVersion()
                : Releases.PROTOCOL_VERSION;
    }

    /** A worker must derive the submitted stages, and those of release 0.1.0 are unconditional. */
    private static OptionalLong findBroadcastLimit(Graph graph, DefinitionContext context) {
        return context instanceof DefinitionContext.Worker(JobStart start)
                        // The templates of branches can omit a condition.
                        && start.getGraph().getScattersCount() == 0
                        && start.getGraph().getStagesList().stream()
                                .noneMatch(ConditionalStages::isConditional)
                ? OptionalLong.empty()
                : OptionalLong.of(graph.getBroadcastLimitBytes());
    }

    private static void checkFingerprint(JobDefinition definition, String fingerprint) {
        if (!fingerprint.equals(definition.getFingerprint())) {
            throw new DefinitionMismatchException(
                    new IllegalArgumentException(
                            ("%s defines a graph with fingerprint=%s on a worker, but %s at submission;"
                                            + " the graph must depend only on the job's arguments and on"
                                            + " the files of Pipeline.load")
                                    .formatted(
                                            definition.getClassName(),
                                            fingerprint,
                                            definition.getFingerprint())));
        }
    }

    @Override
    public StageGraph getStageGraph() {
        return stageGraph;
    }

    @Override
    public PartitionInfo runTask(TaskSpec task, TaskEnvironment environment)
            throws TaskFailedException {
        DefinedStage defined = findStage(task);
        PlannedStage stage = defined.plan();
        OperatorDigests digests = digestsOperators ? new OperatorDigests(stage.stage()) : null;
        PartitionInfo result =
                runInContext(
                                defined,
                                task,
                                environment,
                                context ->
                                        stage.runTask(
                                                context,
                                                digests == null
                                                        ? UnaryOperator.identity()
                                                        : digests::interceptOutput))
                        .endTask();
        return markUnverifiedOperator(
                digests == null ? result : digests.addDigests(result), stage, defined.isVerified());
    }

    private DefinedStage findStage(TaskSpec task) throws TaskFailedException {
        if (!task.hasBranch()) {
            return new DefinedStage(stages.get(task.getKey().getStageIndex()), true);
        }
        JobScatters.DefinedBranch branch = findBranch(task);
        return new DefinedStage(
                branch.plan().stages().get(task.getBranch().getShapeStageIndex()),
                branch.isVerified());
    }

    private JobScatters.DefinedBranch findBranch(TaskSpec task) throws TaskFailedException {
        ClassLoader previousLoader = replaceContextClassLoader(classLoader);
        try {
            JobScatters.DefinedBranch branch =
                    scatters.getBranch(
                            task.getBranch(), hasStartedTask, broadcastCache::releaseTablesOf);
            branch.plan()
                    .checkStage(
                            task.getBranch(), stageGraph.getStages(TaskStages.getPlanIndex(task)));
            return branch;
        } catch (RuntimeException | LinkageError cause) {
            String problem =
                    cause instanceof IllegalArgumentException
                            ? String.valueOf(cause.getMessage())
                            : cause.toString();
            // As for the rest of the definition, only other workers show whether this one is at
            // fault.
            throw new TaskFailedException(
                    FailureKind.FAILURE_KIND_TASK,
                    Failure.newBuilder().setMessage(problem).build(),
                    cause);
        } finally {
            replaceContextClassLoader(previousLoader);
        }
    }

    private PartitionInfo markUnverifiedOperator(
            PartitionInfo result, PlannedStage stage, boolean isVerified) {
        List<String> names = stage.stage().getOperatorNamesList();
        for (int index = 0; index < names.size(); index++) {
            if (!isVerified || unverifiedOperatorNames.contains(names.get(index))) {
                return result.toBuilder().setUnverifiedOperatorIndex(index).build();
            }
        }
        return result;
    }

    @Override
    public void scanSource(TaskSpec task, TaskEnvironment environment) throws TaskFailedException {
        DefinedStage stage = findStage(task);
        runInContext(stage, task, environment, stage.plan()::scanSource).endTask();
    }

    @Override
    public long countPositions(TaskSpec task, TaskEnvironment environment)
            throws TaskFailedException {
        DefinedStage stage = findStage(task);
        DivisionPlan division = Objects.requireNonNull(stage.plan().division());
        TaskSpec emptyTask =
                task.toBuilder()
                        .setRange(Positions.createRange(Positions.END, Positions.END))
                        .build();
        TaskContext context =
                runInContext(
                        stage,
                        emptyTask,
                        environment,
                        counting -> stage.plan().countPositions(counting, division));
        context.endTask();
        return context.getPositionCount();
    }

    @Override
    public List<PartitionInfo> extractInputs(
            TaskSpec task,
            TaskEnvironment environment,
            List<PositionRange> ranges,
            List<Path> files)
            throws TaskFailedException {
        DefinedStage stage = findStage(task);
        if (!stage.plan().reader().code().allowsExtracts(task)) {
            return List.of();
        }
        DivisionPlan division = Objects.requireNonNull(stage.plan().division());
        List<PartitionInfo> extracts = new ArrayList<>();
        runInContext(
                        stage,
                        task,
                        environment,
                        context -> {
                            try {
                                extracts.addAll(division.writeExtracts(context, ranges, files));
                            } catch (IOException exception) {
                                context.recordIoFailure(exception);
                            } catch (TaskAbortException _) { // The context has recorded it.
                            }
                        })
                .endTask();
        return extracts;
    }

    /** Returns the context in which {@code action} has run, for the caller to end. */
    private TaskContext runInContext(
            DefinedStage defined,
            TaskSpec task,
            TaskEnvironment environment,
            Consumer<TaskContext> action) {
        hasStartedTask = true;
        PlannedStage stage = defined.plan();
        TaskContext context =
                new TaskContext(
                        TaskStages.bindInputs(stage.stage(), task),
                        stageGraph.getPlanVersion(),
                        task,
                        environment,
                        broadcastCache);
        context.setSpecializer(specialization.selectSpecializer(stage, context));
        if (classLoader instanceof ReadProbes.Loader loader) {
            ExternalReads reads = loader.getExternalReads();
            reads.recordTaskStart();
            if (task.getMayExcludeBranch()) {
                context.getFailureEvidence()
                        .observeFunctions(
                                () ->
                                        selectReaders(TaskStages.getPlanIndex(task))
                                                .flatMap(reads::findDoubt));
            }
        }
        ClassLoader previousLoader = replaceContextClassLoader(classLoader);
        try {
            context.runWithSideOutput(
                    stageGraph,
                    () ->
                            defined.isVerified()
                                    ? digestFunctionReads(TaskStages.getPlanIndex(task))
                                    : describeUnverifiedBranch(),
                    () -> action.accept(context));
        } finally {
            replaceContextClassLoader(previousLoader);
        }
        specialization.recordTask(stage, context);
        return context;
    }

    /** A cache would save the result under the key of the submitted values. */
    private static Dependencies describeUnverifiedBranch() {
        Dependencies dependencies = new Dependencies();
        dependencies.markUnproven(
                "on a worker, it may have captured other values than at its submission");
        return dependencies;
    }

    private Dependencies digestFunctionReads(int stageIndex) {
        return classLoader instanceof ReadProbes.Loader loader
                ? selectReaders(stageIndex)
                        .map(loader.getExternalReads()::digestReads)
                        .orElseGet(Dependencies::new)
                : new Dependencies();
    }

    /** Returns empty if no function of the stage can read anything external. */
    private Optional<Predicate<String>> selectReaders(int stageIndex) {
        List<String> readerNames =
                stageGraph.getStageIdentitiesCount() == 0
                        ? List.of()
                        : stageGraph.getStageIdentities(stageIndex).getReaderNamesList();
        return readerNames.isEmpty()
                ? Optional.empty()
                : Optional.of(Readers.selectReaders(jobClass, readerNames));
    }

    @Override
    public ClassLoader getClassLoader() {
        return classLoader;
    }

    @Override
    public void releaseBroadcast(int stageIndex) {
        broadcastCache.releaseTables(stageIndex);
    }

    @Override
    public void close() {
        broadcastCache.releaseAllTables();
        releaseClasses.run();
    }

    private static ClassLoader replaceContextClassLoader(ClassLoader classLoader) {
        ClassLoader previousLoader = Thread.currentThread().getContextClassLoader();
        Thread.currentThread().setContextClassLoader(classLoader);
        return previousLoader;
    }
}
