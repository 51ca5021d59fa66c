package io.spotline.execution.local;

import io.spotline.execution.TaskFailedException;
import io.spotline.plan.BranchPlans;
import io.spotline.plan.ExcludedItems;
import io.spotline.plan.GraphSources;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.TaskSpec;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The branches that a local run continues without. Thread-safe. */
final class FailedBranches {
    private final StageGraph graph;
    private final int maxCount;
    private final SortedMap<Integer, Failure> failuresByIndex = new TreeMap<>();

    FailedBranches(StageGraph graph, int maxCount) {
        this.graph = graph;
        this.maxCount = maxCount;
    }

    /** Returns whether {@code exception} is evidence against the branch of {@code task} alone. */
    boolean isExcludable(Stage stage, TaskSpec task, TaskFailedException exception) {
        return maxCount > 0
                && task.hasBranch()
                && exception.getFailure().getIsTaskDefect()
                && (exception.getKind() == FailureKind.FAILURE_KIND_TASK
                        || (exception.getKind() == FailureKind.FAILURE_KIND_FATAL
                                && !GraphSources.isReadOutsideBranch(
                                        graph,
                                        task.getBranch().getBranchIndex(),
                                        stage.getSource(),
                                        task.getKey().getPartitionIndex(),
                                        exception.getFailure().getMessage())));
    }

    /**
     * Returns false if the job must fail instead: beyond the limit, or for the last branch of a
     * scatter.
     */
    synchronized boolean excludeBranch(BranchPlans plans, int branchIndex, Failure failure) {
        int scatterIndex = plans.getScatterIndex(branchIndex);
        long scatterCount =
                failuresByIndex.keySet().stream()
                        .filter(index -> plans.getScatterIndex(index) == scatterIndex)
                        .count();
        if (failuresByIndex.size() + ExcludedItems.countFailedDefinitions(graph) >= maxCount
                || scatterCount + 1 >= graph.getScatters(scatterIndex).getBranchCount()) {
            return false;
        }
        failuresByIndex.put(branchIndex, failure);
        return true;
    }

    synchronized boolean isExcluded(int branchIndex) {
        return failuresByIndex.containsKey(branchIndex);
    }

    /**
     * Returns the failures of the scatter that starts at the template stage {@code stageIndex}, in
     * the order of the items.
     */
    synchronized List<Failure> listFailures(int stageIndex) {
        return IntStream.range(0, graph.getScattersCount())
                .filter(index -> graph.getScatters(index).getFirstTemplateIndex() == stageIndex)
                .mapToObj(index -> ExcludedItems.listFailures(graph, index, failuresByIndex))
                .flatMap(List::stream)
                .toList();
    }

    synchronized BitSet findUnusedStages(BranchPlans plans) {
        return ExcludedItems.findUnusedStages(graph, plans, failuresByIndex.keySet());
    }

    void checkDefinitions() throws TaskFailedException {
        Optional<String> excess = ExcludedItems.describeExcess(graph, maxCount);
        if (excess.isPresent()) {
            throw new TaskFailedException(
                    FailureKind.FAILURE_KIND_FATAL,
                    Failure.newBuilder().setMessage(excess.get()).build(),
                    null);
        }
    }
}
