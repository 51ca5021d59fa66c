package io.spotline.scheduler.model;

import io.spotline.plan.StageLayouts;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;

/**
 * The partitions of a stage's narrow producers in order, of which each task reads one range. It
 * refers to no partition, so it loads only the producers whose partitions are read.
 */
final class NarrowInputs extends AbstractList<Partition> implements RandomAccess {
    private final List<StageRun> producers;

    // The index of each producer's first partition and first task, followed by the total count.
    private final int[] firstPartitionIndexes;
    private final int[] firstTaskIndexes;

    NarrowInputs(List<Edge> edges) {
        producers = edges.stream().map(edge -> edge.producer).filter(StageRun::isResolved).toList();
        firstPartitionIndexes = new int[producers.size() + 1];
        firstTaskIndexes = new int[producers.size() + 1];
        for (int index = 0; index < producers.size(); index++) {
            StageRun producer = producers.get(index);
            firstPartitionIndexes[index + 1] =
                    firstPartitionIndexes[index] + producer.partitions.size();
            firstTaskIndexes[index + 1] = firstTaskIndexes[index] + producer.layout.getTaskCount();
        }
    }

    @Override
    public Partition get(int index) {
        int producerIndex = findInterval(firstPartitionIndexes, index);
        return producers
                .get(producerIndex)
                .partitions
                .get(index - firstPartitionIndexes[producerIndex]);
    }

    @Override
    public int size() {
        return firstPartitionIndexes[producers.size()];
    }

    List<Partition> findPartitions(Task task) {
        return subList(
                findFirstPartition(computeBoundary(task, 0)),
                findFirstPartition(computeBoundary(task, 1)));
    }

    /** Loads no producer. */
    List<StageRun> findProducers(Task task) {
        int firstTaskIndex = computeBoundary(task, 0);
        int endTaskIndex = computeBoundary(task, 1);
        return firstTaskIndex == endTaskIndex
                ? List.of()
                : producers.subList(
                        findInterval(firstTaskIndexes, firstTaskIndex),
                        findInterval(firstTaskIndexes, endTaskIndex - 1) + 1);
    }

    /** Returns the first producer task of the task that is {@code offset} after {@code task}. */
    private int computeBoundary(Task task, int offset) {
        return StageLayouts.computeBoundary(
                firstTaskIndexes[producers.size()],
                task.stage.layout.getTaskCount(),
                task.index + offset);
    }

    private int findFirstPartition(int taskIndex) {
        int producerIndex = findInterval(firstTaskIndexes, taskIndex);
        int localIndex = taskIndex - firstTaskIndexes[producerIndex];
        return firstPartitionIndexes[producerIndex]
                + (localIndex == 0
                        ? 0
                        : producers.get(producerIndex).loader.findFirstPartitionIndex(localIndex));
    }

    /**
     * Returns the index of the last of the ascending {@code starts} that is at most {@code value}.
     */
    private static int findInterval(int[] starts, int value) {
        int index = Arrays.binarySearch(starts, value);
        return index >= 0 ? index : -index - 2;
    }
}
