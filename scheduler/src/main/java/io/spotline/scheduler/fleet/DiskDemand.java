package io.spotline.scheduler.fleet;

import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.StageRun;
import java.util.Collection;

/** The number of workers that a smaller fleet needs for its data. */
final class DiskDemand {
    /** A smaller fleet holds at most this many copies of its input; see journal/fleet-sizing.md. */
    static final int MAX_COPY_COUNT = 4;

    /** The disk fraction within which the protection policy keeps a stage's copy count. */
    private static final double MAX_DISK_FRACTION = 0.3;

    /** Leaves room below the 60% at which workers refuse copies of older stages. */
    private static final double MAX_PROTECTED_FRACTION = 0.5;

    private DiskDemand() {}

    /** Returns the number of workers that can hold all data that the policy protects. */
    static int countProtectingWorkers(Fleet fleet, Collection<JobRun> jobs) {
        double byteCount =
                jobs.stream()
                        .flatMap(job -> job.retainedStages.stream())
                        .filter(stage -> stage.isFrontier() || stage.copies.targetCount > 0)
                        .mapToDouble(
                                stage ->
                                        stage.results.estimateStoredBytes()
                                                * stage.copies.computeStoredFactor())
                        .sum();
        return (int)
                Math.ceil(
                        computeWorkerCount(fleet, byteCount)
                                * MAX_DISK_FRACTION
                                / MAX_PROTECTED_FRACTION);
    }

    static int getCopyCount(StageRun stage) {
        return Math.clamp(Math.round(stage.copies.computeStoredFactor()), 1, MAX_COPY_COUNT);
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
