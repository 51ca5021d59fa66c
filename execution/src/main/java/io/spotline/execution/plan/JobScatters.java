package io.spotline.execution.plan;

import io.spotline.execution.capture.BranchValues;
import io.spotline.execution.external.ExternalReads;
import io.spotline.format.source.MalformedFileException;
import io.spotline.protocol.message.BranchDigests;
import io.spotline.protocol.message.BranchTask;
import io.spotline.protocol.message.Scatter;
import io.spotline.protocol.message.StageGraph;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Defines the branches of a job: all of them for its plan, and later each one for its tasks. */
final class JobScatters {
    /**
     * A branch takes about a millisecond to define again, but it can own a table of a shared
     * dataset.
     */
    private static final int MAX_CACHED_BRANCH_COUNT = 8;

    /**
     * @param isVerified whether the branch is known to capture the values of its submission
     */
    record DefinedBranch(BranchPlan plan, boolean isVerified) {}

    private final Graph graph;
    private final Function<List<Node>, List<PlannedStage>> planStages;
    private final @Nullable BranchValues values;
    private final SequencedMap<Integer, DefinedBranch> branchesByIndex =
            new LinkedHashMap<>(16, 0.75f, true);

    /** On a worker, the state of the scatters' items before the first task. */
    private OptionalLong initialItemsDigest = OptionalLong.empty();

    private BooleanSupplier hasSubmittedState = () -> false;
    private boolean hasChangedSharedState;

    /** Null unless the reads of the job's classes are observed. */
    private @Nullable ExternalReads reads;

    /** Has the shared objects as they were in the first verified branch. */
    private Optional<BranchValues> pinnedValues = Optional.empty();

    /** {@code values} is null for a job that runs only in this process. */
    JobScatters(
            Graph graph,
            Function<List<Node>, List<PlannedStage>> planStages,
            @Nullable BranchValues values) {
        this.graph = graph;
        this.planStages = planStages;
        this.values = values;
    }

    /**
     * Defines all branches. They are added to {@code stageGraph} when the nodes of the graph are
     * planned. No branch's code is kept, so this needs little memory per branch.
     */
    void defineBranches(StageGraph.Builder stageGraph) {
        Map<GraphScatter<?, ?>, ScatterTemplates> templatesByScatter = new HashMap<>();
        Set<String> malformedUris = new HashSet<>();
        // A later scatter decides which datasets of an earlier one are used.
        for (GraphScatter<?, ?> scatter : graph.getScatters().reversed()) {
            ScatterTemplates templates = new ScatterTemplates();
            templatesByScatter.put(scatter, templates);
            scatter.removeUnusedSelections(graph.findUsedNodeIndexes());
            for (int itemIndex = 0; itemIndex < scatter.getNames().size(); ) {
                try {
                    addBranch(scatter, itemIndex, templates, stageGraph);
                    itemIndex++;
                } catch (IllegalArgumentException exception) {
                    // A file that several items load is shared, and so is a cause of all failures.
                    if (!(exception.getCause() instanceof MalformedFileException malformed)
                            || !malformed.getUris().stream().allMatch(malformedUris::add)
                            || scatter.getNames().size() == 1) {
                        throw exception;
                    }
                    templates.addFailedDefinition(
                            scatter.getNames().get(itemIndex),
                            String.valueOf(malformed.getMessage()));
                    scatter.removeItem(itemIndex);
                }
            }
            graph.setSharedNodes(scatter, templates.listSharedNodeIndexes());
            scatter.createTemplates =
                    (stageIndexes, firstIndex) ->
                            templates.addScatter(stageGraph, stageIndexes, firstIndex);
        }
        for (SharedSideFiles.Owner owner : graph.sideFiles.fixSharedFiles()) {
            addBranch(
                    owner.scatter(),
                    owner.itemIndex(),
                    Objects.requireNonNull(templatesByScatter.get(owner.scatter())),
                    stageGraph);
        }
        templatesByScatter.forEach(
                (scatter, templates) ->
                        graph.setSharedNodes(scatter, templates.listSharedNodeIndexes()));
        stageGraph.addAllSharedSideFiles(graph.sideFiles.listSharedFiles());
    }

    private void addBranch(
            GraphScatter<?, ?> scatter,
            int itemIndex,
            ScatterTemplates templates,
            StageGraph.Builder stageGraph) {
        String name = scatter.getNames().get(itemIndex);
        BranchPlan plan;
        try {
            plan = scatter.planBranch(itemIndex, planStages);
        } catch (RuntimeException exception) {
            String problem =
                    exception instanceof IllegalArgumentException
                            ? exception.getMessage()
                            : exception.toString();
            RuntimeException named =
                    new IllegalArgumentException(
                            "In the branch \"%s\": %s".formatted(name, problem), exception);
            named.setStackTrace(exception.getStackTrace());
            throw named;
        }
        templates.setBranch(itemIndex, name, plan, digestBranch(plan));
        if (plan.stages().stream().anyMatch(stage -> !stage.content().commandArguments.isEmpty())) {
            stageGraph.setHasCommands(true);
        }
    }

    /** Prepares the graph of a worker for planning, without defining a branch. */
    void restoreScatters(StageGraph submitted) {
        graph.sideFiles.restoreSharedFiles(submitted.getSharedSideFilesList());
        for (int index = submitted.getScattersCount() - 1; index >= 0; index--) {
            Scatter plan = submitted.getScatters(index);
            GraphScatter<?, ?> scatter = graph.getScatters().get(index);
            plan.getFailedDefinitionsList()
                    .forEach(definition -> scatter.removeItem(definition.getItemIndex()));
            scatter.removeUnusedSelections(graph.findUsedNodeIndexes());
            graph.setSharedNodes(scatter, plan.getSharedNodeIndexesList());
            scatter.createTemplates =
                    (_, firstIndex) ->
                            submitted
                                    .getStagesList()
                                    .subList(firstIndex, firstIndex + plan.getTemplateCount());
        }
    }

    /**
     * Call on a worker before its first task.
     *
     * @param hasSubmittedState whether the values outside branches are known to be as submitted
     */
    void observeSharedState(BooleanSupplier hasSubmittedState, @Nullable ExternalReads reads) {
        this.reads = reads;
        this.hasSubmittedState = hasSubmittedState;
        initialItemsDigest = digestItems();
    }

    private OptionalLong digestItems() {
        return values == null
                ? OptionalLong.empty()
                : values.digestCurrentState(
                        graph.getScatters().stream().map(GraphScatter::getItems).toList());
    }

    /**
     * Returns whether a task can have caused the {@code digests} of {@code plan}, by changing an
     * object that branches share, such as a cache.
     */
    private boolean canBeChangedByTask(BranchPlan plan, BranchDigests digests) {
        hasChangedSharedState =
                hasChangedSharedState
                        || initialItemsDigest.isEmpty()
                        || !initialItemsDigest.equals(digestItems())
                        || !hasSubmittedState.getAsBoolean()
                        || !digests.equals(digestBranch(plan));
        return hasChangedSharedState;
    }

    /**
     * Returns whether a second definition captures other values than {@code plan}, as with a random
     * salt. A change of a shared object in between would show in the repeated digests.
     */
    private boolean differsInEachDefinition(int branchIndex, BranchPlan plan) {
        BranchPlan secondPlan = planObservedBranch(branchIndex);
        BranchDigests digests = digestBranch(plan);
        BranchDigests secondDigests = digestBranch(secondPlan);
        return BranchValues.differInValues(digests, secondDigests)
                && digests.equals(digestBranch(plan))
                && secondDigests.equals(digestBranch(secondPlan));
    }

    private BranchDigests digestBranch(BranchPlan plan) {
        return (values == null ? BranchDigests.newBuilder() : values.digestValues(plan.operators()))
                .setPlanDigest(plan.planDigest())
                .build();
    }

    /**
     * Returns the branch of {@code task}.
     *
     * @param releaseTables receives each key that no cached branch has any more
     * @throws IllegalArgumentException if the branch differs from its submission
     */
    synchronized DefinedBranch getBranch(
            BranchTask task, boolean hasStartedTask, Consumer<Object> releaseTables) {
        DefinedBranch branch = branchesByIndex.get(task.getBranchIndex());
        if (branch != null) {
            return branch;
        }
        BranchPlan plan = planObservedBranch(task.getBranchIndex());
        BranchDigests digests = digestBranch(plan);
        if (digests.getPlanDigest() != task.getDigests().getPlanDigest()
                || (BranchValues.differInValues(digests, task.getDigests())
                        && (!hasStartedTask
                                || !canBeChangedByTask(plan, digests)
                                || differsInEachDefinition(task.getBranchIndex(), plan)))) {
            throw new IllegalArgumentException(
                    ("The branch \"%s\" has other operators or captures other values on a worker than at submission."
                                    + " defineBranch must depend only on its item and on what Job.define has computed, and must have no side effect")
                            .formatted(task.getName()));
        }
        branch = new DefinedBranch(plan, verifyValues(plan, digests, task.getDigests()));
        branchesByIndex.put(task.getBranchIndex(), branch);
        if (branchesByIndex.size() > MAX_CACHED_BRANCH_COUNT) {
            branchesByIndex.pollFirstEntry().getValue().plan().keys().stream()
                    .filter(
                            key ->
                                    branchesByIndex.values().stream()
                                            .noneMatch(other -> other.plan().keys().contains(key)))
                    .forEach(releaseTables);
        }
        return branch;
    }

    /**
     * A change of a shared object does not count if only tasks can have made it: a definition that
     * reads nothing external does on a worker what it did at the submission.
     */
    private boolean verifyValues(BranchPlan plan, BranchDigests digests, BranchDigests expected) {
        boolean isEqual = BranchValues.haveEqualValues(digests, expected);
        if (values == null || reads == null || reads.mayBranchesHaveRead()) {
            return isEqual;
        }
        if (isEqual && pinnedValues.isEmpty()) {
            pinnedValues = values.pinValues(plan.operators(), expected);
        }
        return isEqual
                || pinnedValues
                        .map(pinned -> pinned.digestValues(plan.operators()).build())
                        .filter(
                                pinnedDigests ->
                                        BranchValues.haveEqualValues(pinnedDigests, expected))
                        .isPresent();
    }

    private BranchPlan planObservedBranch(int branchIndex) {
        return reads == null
                ? planBranch(branchIndex)
                : reads.observeBranchDefinition(() -> planBranch(branchIndex));
    }

    BranchPlan planBranch(int branchIndex) {
        int itemIndex = branchIndex;
        for (GraphScatter<?, ?> scatter : graph.getScatters()) {
            if (itemIndex < scatter.getNames().size()) {
                return scatter.replanBranch(itemIndex, planStages);
            }
            itemIndex -= scatter.getNames().size();
        }
        throw new IllegalArgumentException("branchIndex=" + branchIndex + " is out of range");
    }
}
