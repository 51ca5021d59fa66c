package io.spotline.scheduler.model;

import io.spotline.protocol.message.InputKind;
import java.util.BitSet;
import java.util.Queue;

/**
 * One input of a stage. Over a narrow edge, a task demands and waits for the partitions of its own
 * range. Over a wide edge, the tasks together demand and wait for the whole producer, which takes
 * one counter.
 *
 * <p>Methods that change demand add the partitions whose need may have changed to {@code
 * changedPartitions}.
 */
public final class Edge {
    static final int GATHERED = -1;

    final StageRun producer;
    public final StageRun consumer;
    final boolean isNarrow;

    /** Whether every attempt of a task reads all of its range: a table or a summary. */
    public final boolean isSideInput;

    final boolean isBroadcast;

    /** The index in the consumer's {@code plan.getInputsList()}, or {@link #GATHERED}. */
    final int inputIndex;

    Edge(StageRun producer, StageRun consumer, int inputIndex, InputKind kind) {
        this.producer = producer;
        this.consumer = consumer;
        this.inputIndex = inputIndex;
        isNarrow = kind == InputKind.INPUT_KIND_NARROW;
        isBroadcast = kind == InputKind.INPUT_KIND_BROADCAST;
        isSideInput = !isNarrow && kind != InputKind.INPUT_KIND_SHUFFLE;
        // Until its ranges are known, the consumer demands every partition.
        producer.lineage.wideDemandCount++;
    }

    public boolean isGathered() {
        return inputIndex == GATHERED;
    }

    public boolean isShuffle() {
        return !isNarrow && !isSideInput;
    }

    /** Adds {@code demandChange}, which is 1 or -1, to the demand for every partition. */
    void addWideDemand(int demandChange, Queue<Partition> changedPartitions) {
        StageLineage lineage = producer.lineage;
        lineage.wideDemandCount += demandChange;
        if (lineage.wideDemandCount == Math.max(demandChange, 0)
                && (demandChange > 0 || producer.isLoaded())) {
            lineage.missingIndexes.stream()
                    .forEach(index -> changedPartitions.add(producer.partitions.get(index)));
        }
    }

    /** Returns whether every task of the consumer waits for a lost partition of the producer. */
    boolean blocksAllTasks() {
        return !isNarrow && !producer.lineage.missingIndexes.isEmpty();
    }

    /**
     * Returns whether the producer's latest lost or recovered partition can block or unblock a
     * task.
     */
    public boolean mayHaveChangedReadiness() {
        BitSet missingIndexes = producer.lineage.missingIndexes;
        return isNarrow || missingIndexes.nextSetBit(missingIndexes.nextSetBit(0) + 1) < 0;
    }
}
