package io.spotline.testbed.simulation;

import io.spotline.protocol.message.StageCompleted;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The true state of a stage: its partitions, its objects in the store and its committed records.
 */
final class SimulatedStage {
    final SimulatedJob job;
    final int stageIndex;
    final StageProfile profile;
    final SimulatedPartition[] partitions;

    /** The location tables of this stage that exist on any worker. */
    final List<LocationTable> tables = new ArrayList<>();

    /** Checkpoint objects, or the part files of a sink, by object id. */
    final Map<Long, PartitionContent> objects = new LinkedHashMap<>();

    final Set<Long> corruptObjectIds = new HashSet<>();

    /** Whether every attempt produces another digest. */
    boolean isNondeterministic;

    boolean isResolved;
    @Nullable StageCompleted completion;

    /** The object ids of the saved checkpoint, with repairs applied; empty until it is saved. */
    long[] checkpointObjectIds = new long[0];

    /** Whether the current scheduler has received the {@code checkpoint_saved} record. */
    boolean isCheckpointDelivered;

    boolean isCheckpointReleased;

    SimulatedStage(SimulatedJob job, int stageIndex, StageProfile profile) {
        this.job = job;
        this.stageIndex = stageIndex;
        this.profile = profile;
        partitions = new SimulatedPartition[profile.taskCount()];
        // The seed is constant, so that a run and its baseline have the same tasks.
        SplittableRandom random = new SplittableRandom(stageIndex);
        boolean hasSlowestTask = profile.slowestTaskSeconds() > 0 && partitions.length > 1;
        int slowestIndex = hasSlowestTask ? random.nextInt(partitions.length) : -1;
        double[] timeShares = drawShares(random, slowestIndex);
        double[] sizeShares = drawShares(random, -1);
        double sharedSeconds =
                profile.computeSeconds() - (hasSlowestTask ? profile.slowestTaskSeconds() : 0);
        for (int index = 0; index < partitions.length; index++) {
            double taskSeconds =
                    index == slowestIndex
                            ? profile.slowestTaskSeconds()
                            : Math.max(0, sharedSeconds) * timeShares[index];
            partitions[index] = new SimulatedPartition(this, index, taskSeconds, sizeShares[index]);
        }
    }

    SimulatedStage getInputStage(int inputIndex) {
        return job.stages.get(profile.inputs().get(inputIndex).getStageIndex());
    }

    boolean hasSavedCheckpoint() {
        return checkpointObjectIds.length > 0 && !isCheckpointReleased;
    }

    @Override
    public String toString() {
        return "job " + job.jobId + " stage " + stageIndex;
    }

    /** Returns one share per partition, 0 at {@code excludedIndex}; the shares sum to 1. */
    private double[] drawShares(SplittableRandom random, int excludedIndex) {
        double[] weights = new double[partitions.length];
        for (int index = 0; index < weights.length; index++) {
            weights[index] =
                    index == excludedIndex ? 0 : 1 + profile.spread() * random.nextDouble(-1, 1);
        }
        double weightSum = Arrays.stream(weights).sum();
        return Arrays.stream(weights).map(weight -> weight / weightSum).toArray();
    }
}
