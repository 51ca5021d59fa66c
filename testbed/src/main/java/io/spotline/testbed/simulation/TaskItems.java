package io.spotline.testbed.simulation;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.TaskSpec;
import java.util.SplittableRandom;

/** The positions and the cost of one task's items. They are the same for all of its attempts. */
final class TaskItems {
    private static final int SEGMENT_COUNT = 16;

    final int itemCount;

    private final long firstPosition;
    private final long positionCount;

    /** The fraction of the task's work before each segment of items with equal cost. */
    private final double[] workFractions = new double[SEGMENT_COUNT + 1];

    /** {@code spec} has the input ranges of the whole task. */
    TaskItems(SimulatedPartition partition, TaskSpec spec) {
        DivisionProfile profile = partition.stage.profile.division();
        PositionRange range =
                profile.isKeyed()
                        ? Positions.computeKeyRange(spec.getInputs(0))
                        : Positions.createRange(0, profile.itemCount());
        firstPosition = range.getFirst();
        positionCount = range.getEnd() - firstPosition;
        itemCount = (int) Math.min(profile.itemCount(), positionCount);
        SplittableRandom random = new SplittableRandom(partition.computeDigest(0));
        for (int index = 0; index < SEGMENT_COUNT; index++) {
            workFractions[index + 1] =
                    workFractions[index] + 1 + profile.costSpread() * random.nextDouble(-1, 1);
        }
        for (int index = 1; index <= SEGMENT_COUNT; index++) {
            workFractions[index] /= workFractions[SEGMENT_COUNT];
        }
    }

    long computePosition(int itemIndex) {
        return firstPosition + itemIndex * positionCount / itemCount;
    }

    /** Returns the number of items with a position below {@code position}. */
    int countItemsBefore(long position) {
        return (int)
                Math.ceilDiv(
                        Math.clamp(position - firstPosition, 0, positionCount) * itemCount,
                        positionCount);
    }

    /** Returns the fraction of the task's items, and so of its bytes, in {@code range}. */
    double computeSizeFraction(PositionRange range) {
        return (double) (countItemsBefore(range.getEnd()) - countItemsBefore(range.getFirst()))
                / itemCount;
    }

    /** Returns the fraction of the task's work that precedes item {@code itemIndex}. */
    double computeProgress(int itemIndex) {
        double offset = (double) itemIndex * SEGMENT_COUNT / itemCount;
        int segment = Math.min((int) offset, SEGMENT_COUNT - 1);
        return workFractions[segment]
                + (offset - segment) * (workFractions[segment + 1] - workFractions[segment]);
    }

    /** Returns the index of the item that runs at {@code progress}. */
    int findItem(double progress) {
        int segment = 0;
        while (segment < SEGMENT_COUNT - 1 && workFractions[segment + 1] <= progress) {
            segment++;
        }
        double offset =
                (progress - workFractions[segment])
                        / (workFractions[segment + 1] - workFractions[segment]);
        return (int) ((segment + offset) * itemCount / SEGMENT_COUNT);
    }
}
