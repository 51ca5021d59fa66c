package io.spotline.execution.plan;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.execution.capture.OperatorFunctions;
import io.spotline.execution.capture.OperatorIdentifier;
import io.spotline.execution.capture.OperatorIdentity;
import io.spotline.execution.loader.JobClassLoader;
import io.spotline.protocol.message.Branch;
import io.spotline.protocol.message.BranchShape;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageIdentity;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Computes the identities by which a resumed job finds its unchanged stages. */
final class StageIdentifier {
    /** These take about a second. */
    private static final int SEQUENTIAL_BRANCH_COUNT = 2000;

    /** A quarter of the time is in the job's own functions, which run one at a time. */
    private static final int MAX_THREAD_COUNT = 4;

    private final Map<Object, Object> initialProperties = Map.copyOf(System.getProperties());

    private OptionalLong staticStateDigest = OptionalLong.empty();
    private boolean hasGlobalState;

    /**
     * Call once all branches are defined, and before anything else initializes a class of the job.
     */
    void digestStaticState(Class<?> jobClass) {
        if (jobClass.getClassLoader() instanceof JobClassLoader loader) {
            hasGlobalState = loader.hasGlobalStateCall();
            staticStateDigest =
                    loader.listInitializedClasses()
                            .filter(_ -> !hasGlobalState)
                            .map(
                                    types ->
                                            new OperatorIdentifier(
                                                            jobClass, List.of(), hasGlobalState)
                                                    .digestStaticState(types))
                            .orElse(OptionalLong.empty());
        }
    }

    /**
     * Adds the identities to {@code graph}. Call right after {@code Job.define}, on an instance
     * that was created before it.
     */
    void identifyStages(Class<?> jobClass, List<PlannedStage> stages, StageGraph.Builder graph) {
        String settings = describeJvmSettings();
        OperatorIdentifier identifier =
                new OperatorIdentifier(
                        jobClass,
                        stages.stream()
                                .flatMap(stage -> stage.content().operators.stream())
                                .toList(),
                        hasGlobalState);

        for (PlannedStage stage : stages) {
            StageIdentity identity =
                    identifyStage(stage, identifier, settings).toBuilder()
                            .clearStaticStateDigest()
                            .build();
            graph.addStageIdentities(identity);
            if (identity.getReaderNamesCount() > 0) {
                graph.setHasCommands(true);
            }
        }
    }

    /**
     * Adds the identity of each branch, and the readers of its stages to their template stages.
     * Call after {@link #identifyStages}.
     *
     * @param operators those outside branches
     */
    void identifyBranches(
            Class<?> jobClass,
            List<OperatorFunctions> operators,
            IntFunction<BranchPlan> planBranch,
            StageGraph.Builder graph) {
        String settings = describeJvmSettings();
        List<Branch> branches = graph.getBranchesList();
        List<BranchShape> shapes = graph.getBranchShapesList();
        StageIdentity[] branchIdentities = new StageIdentity[branches.size()];
        Map<Integer, Set<String>> readerNamesByTemplateIndex = new ConcurrentHashMap<>();
        Consumer<IntStream> identifyRange =
                branchIndexes -> {
                    OperatorIdentifier identifier =
                            new OperatorIdentifier(jobClass, operators, hasGlobalState);
                    for (int branchIndex : branchIndexes.toArray()) {
                        BranchShape shape = shapes.get(branches.get(branchIndex).getShapeIndex());
                        List<StageIdentity> identities =
                                planBranch.apply(branchIndex).stages().stream()
                                        .map(stage -> identifyStage(stage, identifier, settings))
                                        .toList();
                        for (int index = 0; index < identities.size(); index++) {
                            readerNamesByTemplateIndex
                                    .computeIfAbsent(
                                            shape.getStages(index).getTemplateIndex(),
                                            _ -> new ConcurrentSkipListSet<>())
                                    .addAll(identities.get(index).getReaderNamesList());
                        }
                        branchIdentities[branchIndex] = combineIdentities(identities);
                    }
                };
        runOnRanges(branches.size(), identifyRange);
        for (int index = 0; index < branchIdentities.length; index++) {
            graph.getBranchesBuilder(index).setIdentity(branchIdentities[index]);
        }
        readerNamesByTemplateIndex.forEach(
                (index, readerNames) ->
                        graph.getStageIdentitiesBuilder(index).addAllReaderNames(readerNames));
        // Any task of a branch can report that its result must not be saved.
        graph.setHasCommands(graph.getHasCommands() || !branches.isEmpty());
    }

    /**
     * The first range runs alone on this thread, because concurrent initializers of the job's
     * classes could deadlock.
     */
    private static void runOnRanges(int branchCount, Consumer<IntStream> action) {
        int firstCount = Math.min(branchCount, SEQUENTIAL_BRANCH_COUNT);
        action.accept(IntStream.range(0, firstCount));
        int threadCount =
                Math.min(
                        Math.ceilDiv(branchCount - firstCount, SEQUENTIAL_BRANCH_COUNT),
                        MAX_THREAD_COUNT);
        // Unlike those of the common pool, these threads inherit the job's context class loader.
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            IntStream.range(0, threadCount)
                    .mapToObj(
                            offset ->
                                    IntStream.iterate(
                                            firstCount + offset,
                                            index -> index < branchCount,
                                            index -> index + threadCount))
                    .map(
                            indexes ->
                                    CompletableFuture.runAsync(
                                            () -> action.accept(indexes), executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private static StageIdentity combineIdentities(List<StageIdentity> identities) {
        ToLongFunction<ToLongFunction<StageIdentity>> combineDigests =
                getDigest ->
                        Hashing.xxh3_64()
                                .hashStream()
                                .putLongArray(identities.stream().mapToLong(getDigest).toArray())
                                .getAsLong();
        StageIdentity.Builder result = StageIdentity.newBuilder();
        // This keeps the name of the last unknown operator, and that of the last opaque one.
        identities.forEach(result::mergeFrom);
        if (result.getOpaqueOperatorName().isEmpty()
                || !identities.stream().allMatch(StageIdentity::hasStaticStateDigest)) {
            result.clearStaticStateDigest();
        }
        return result.clearReaderNames()
                .clearDelegatingOperatorNames()
                .setPlanDigest(combineDigests.applyAsLong(StageIdentity::getPlanDigest))
                .setCodeDigest(combineDigests.applyAsLong(StageIdentity::getCodeDigest))
                .setJarDigest(combineDigests.applyAsLong(StageIdentity::getJarDigest))
                .setValueDigest(combineDigests.applyAsLong(StageIdentity::getValueDigest))
                .build();
    }

    private StageIdentity identifyStage(
            PlannedStage stage, OperatorIdentifier identifier, String settings) {
        StageContent content = stage.content();
        StageIdentity.Builder identity =
                StageIdentity.newBuilder().setHasCommand(!content.commandArguments.isEmpty());
        HashStream64 planHash = Hashing.xxh3_64().hashStream();
        HashStream64 codeHash = Hashing.xxh3_64().hashStream();
        HashStream64 valueHash = Hashing.xxh3_64().hashStream().putString(settings);
        HashStream64 jarHash = Hashing.xxh3_64().hashStream();
        content.operatorNames.stream()
                .filter(name -> !stage.stage().getOperatorNamesList().contains(name))
                .distinct()
                .forEach(identity::addDelegatingOperatorNames);
        content.signatures.forEach(planHash::putString);
        staticStateDigest.ifPresent(identity::setStaticStateDigest);
        Set<String> readerNames = new TreeSet<>();
        for (OperatorFunctions operator : content.operators) {
            OperatorIdentity operatorIdentity = identifier.identifyOperator(operator);
            jarHash.putLong(operatorIdentity.jarDigest());
            codeHash.putLong(operatorIdentity.codeDigest());
            valueHash.putLong(operatorIdentity.valueDigest());

            readerNames.addAll(operatorIdentity.readerNames());
            if (operatorIdentity.isUnknown()) {
                identity.setUnknownOperatorName(operator.operatorName());
            }
            if (operatorIdentity.holdsPipeline()) {
                identity.clearStaticStateDigest();
            }
            if (operatorIdentity.isOpaque()) {
                identity.setOpaqueOperatorName(operator.operatorName());
            }
        }
        identifier
                .digestAliasing()
                .ifPresentOrElse(
                        valueHash::putLong,
                        () -> identity.setUnknownOperatorName(stage.stage().getName()));
        return identity.addAllReaderNames(readerNames)
                .setPlanDigest(planHash.getAsLong())
                .setJarDigest(jarHash.getAsLong())
                .setCodeDigest(codeHash.getAsLong())
                .setValueDigest(valueHash.getAsLong())
                .build();
    }

    private String describeJvmSettings() {
        SortedMap<String, Optional<String>> changedProperties = new TreeMap<>();
        System.getProperties()
                .forEach(
                        (name, value) -> {
                            if (!value.equals(initialProperties.get(name))) {
                                changedProperties.put(
                                        name.toString(), Optional.of(value.toString()));
                            }
                        });
        initialProperties.keySet().stream()
                .filter(name -> !System.getProperties().containsKey(name))
                .forEach(name -> changedProperties.put(name.toString(), Optional.empty()));
        return Signatures.encodeValue(
                List.of(
                        Locale.getDefault().toString(),
                        Locale.getDefault(Locale.Category.FORMAT).toString(),
                        Locale.getDefault(Locale.Category.DISPLAY).toString(),
                        List.copyOf(changedProperties.keySet()),
                        List.copyOf(changedProperties.values())));
    }
}
