package io.spotline.execution.plan;

import io.spotline.api.Branches;
import io.spotline.api.Dataset;
import io.spotline.protocol.message.Gather;
import io.spotline.protocol.message.Stage;
import io.spotline.storage.object.KeyNames;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code Pipeline.scatter}. Its branches are defined one at a time, when they are
 * needed.
 */
final class GraphScatter<T, B extends @Nullable Object> implements Branches<B> {
    private record Selection<B extends @Nullable Object>(
            Node node, Function<? super B, ? extends Dataset<?>> selectDataset) {}

    // Transient, because a function that captures this object does not depend on the graph.
    final transient Graph graph;
    private final transient List<T> items;
    private final transient List<String> names = new ArrayList<>();
    private final transient Function<? super T, B> defineBranch;
    private final transient List<Selection<B>> selections = new ArrayList<>();
    private final transient Map<Integer, List<String>> callSitesByItemIndex = new HashMap<>();
    private final transient Map<List<String>, List<String>> distinctCallSites = new HashMap<>();

    /** Its parents are the shared datasets that the branches read. */
    final transient Node node;

    /** Receives the stages of the parents of {@link #node}, and returns the template stages. */
    transient BiFunction<List<Integer>, Integer, List<Stage>> createTemplates = (_, _) -> List.of();

    private final int scatterIndex;

    GraphScatter(
            Graph graph,
            int scatterIndex,
            List<T> items,
            Function<? super T, String> getName,
            Function<? super T, B> defineBranch) {
        this.graph = graph;
        this.scatterIndex = scatterIndex;
        this.items = new ArrayList<>(items);
        this.defineBranch = defineBranch;
        Map<String, Integer> indexesByName = new HashMap<>();
        for (T item : this.items) {
            String name = getName.apply(item);
            if (name == null) {
                throw new IllegalArgumentException(
                        "getName returned null for the item at index " + names.size());
            }
            Graph.checkName(name);
            KeyNames.encodeKey(name);
            // Some file systems ignore case.
            Integer otherIndex = indexesByName.put(name.toLowerCase(Locale.ROOT), names.size());
            if (otherIndex != null) {
                throw new IllegalArgumentException(
                        "The items at the indexes %d and %d have the branch names \"%s\" and \"%s\"; the names must differ in more than case"
                                .formatted(otherIndex, names.size(), names.get(otherIndex), name));
            }
            names.add(name);
        }
        Operation export =
                new Operation.Export(
                        (stageIndexes, nextIndex) ->
                                createTemplates.apply(stageIndexes, nextIndex));
        node = graph.addNode("scatter", export, String.class, new ArrayList<>(), names.size());
        node.addFunctions(defineBranch, names);
    }

    @Override
    public <R> Dataset<R> gather(
            Class<R> resultType, Function<? super B, Dataset<R>> selectDataset) {
        graph.checkOutsideBranch("gather");
        int selectionIndex = selections.size();
        Operation gathered = new Operation.Gathered(() -> describeGather(selectionIndex));
        GraphDataset<R> dataset =
                graph.addDataset("gather", gathered, resultType, List.of(), node.nodeIndex)
                        .addFunctions(selectDataset);
        selections.add(new Selection<>(dataset.node, selectDataset));
        return dataset;
    }

    /** The selections that lead to an output. They depend on what the later scatters share. */
    private transient List<Selection<B>> usedSelections = List.of();

    /**
     * Call once the later scatters have their shared datasets, and before {@link #defineBranch}.
     */
    void removeUnusedSelections(BitSet usedNodeIndexes) {
        usedSelections =
                selections.stream()
                        .filter(selection -> usedNodeIndexes.get(selection.node().nodeIndex))
                        .toList();
    }

    private Gather describeGather(int selectionIndex) {
        return Gather.newBuilder()
                .setScatterIndex(scatterIndex)
                .setDatasetIndex(usedSelections.indexOf(selections.get(selectionIndex)))
                .build();
    }

    List<T> getItems() {
        return items;
    }

    List<String> getNames() {
        return names;
    }

    /** Later items get lower indexes. */
    void removeItem(int itemIndex) {
        items.remove(itemIndex);
        names.remove(itemIndex);
        graph.sideFiles.removeOwner(new SharedSideFiles.Owner(this, itemIndex));
    }

    boolean canShare(Node origin) {
        return origin.nodeIndex < node.nodeIndex || graph.sideFiles.isShared(origin);
    }

    /** Runs the job's functions for one item, and plans the result. Calls must not overlap. */
    BranchPlan planBranch(int itemIndex, Function<List<Node>, List<PlannedStage>> planStages) {
        BranchGraph branch = new BranchGraph(this, itemIndex, names.get(itemIndex), List.of());
        BranchPlan plan = planBranch(branch, planStages);
        callSitesByItemIndex.put(
                itemIndex, distinctCallSites.computeIfAbsent(branch.callSites, sites -> sites));
        return plan;
    }

    /** Like {@link #planBranch}, once the shared side files are fixed. Thread-safe. */
    BranchPlan replanBranch(int itemIndex, Function<List<Node>, List<PlannedStage>> planStages) {
        return planBranch(
                new BranchGraph(
                        this,
                        itemIndex,
                        names.get(itemIndex),
                        callSitesByItemIndex.getOrDefault(itemIndex, List.of())),
                planStages);
    }

    private BranchPlan planBranch(
            BranchGraph branch, Function<List<Node>, List<PlannedStage>> planStages) {
        List<Node> gatheredNodes;
        // The job's functions run one at a time, and the planning of branches concurrently.
        synchronized (graph) {
            gatheredNodes =
                    graph.defineInBranch(
                            branch,
                            () -> {
                                B result = defineBranch.apply(items.get(branch.itemIndex));
                                return usedSelections.stream()
                                        .map(selection -> selectNode(selection, result))
                                        .toList();
                            });
        }
        return BranchPlan.planBranch(branch, gatheredNodes, planStages);
    }

    private Node selectNode(Selection<B> selection, B result) {
        if (!(selection.selectDataset().apply(result) instanceof GraphDataset<?> dataset)
                || dataset.graph != graph) {
            throw new IllegalArgumentException(
                    "\"%s\" requires a dataset of this pipeline from each branch"
                            .formatted(selection.node().name));
        }
        if (dataset.type != selection.node().recordType) {
            throw new IllegalArgumentException(
                    "\"%s\" has resultType=%s, but the branch's dataset has %s"
                            .formatted(
                                    selection.node().name,
                                    selection.node().recordType.getName(),
                                    dataset.type.getName()));
        }
        return dataset.node;
    }
}
