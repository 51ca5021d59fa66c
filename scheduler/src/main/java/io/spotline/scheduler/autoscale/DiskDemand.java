package io.spotline.scheduler.autoscale;

import io.spotline.scheduler.policy.CopyPolicy;
import io.spotline.scheduler.state.Fleet;
import io.spotline.scheduler.state.StageRun;

/** The number of workers that a smaller fleet needs for its data. */
final class DiskDemand {
    /** A smaller fleet holds at most this many copies of its input; see journal/fleet-sizing.md. */
    static final int MAX_COPY_COUNT = 4;

    /** The disk fraction within which {@link CopyPolicy} keeps a stage's copy count. */
    private static final double MAX_DISK_FRACTION = 0.3;

    private DiskDemand() {}

    static int getCopyCount(StageRun stage) {
        return Math.clamp(stage.copies.targetCount, 1, MAX_COPY_COUNT);
    }

    /** Returns 0 for an empty fleet, whose disk size is unknown. */
    static double computeWorkerCount(Fleet fleet, double byteCount) {
        double meanBudgetBytes =
                fleet.getWorkers().stream()
                        .mapToDouble(worker -> (double) worker.diskBudgetBytes)
                        .average()
                        .orElse(Double.POSITIVE_INFINITY);
        return byteCount / (MAX_DISK_FRACTION * meanBudgetBytes);
    }
}
