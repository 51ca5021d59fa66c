package io.spotline.scheduler.fleet;

import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A period in which source stages read the object store. It finds the number of workers that keeps
 * the store's throughput: tasks that wait for a saturated store gain nothing from more slots.
 */
final class InputPhase {
    private static final int MIN_FINISHED_TASK_COUNT = 8;
    private static final double MIN_WINDOW_SECONDS = 10;
    private static final double CPU_HEADROOM_FACTOR = 1.5;

    /** A new limit exceeds the required count by this factor, so that it seldom changes. */
    private static final double LIMIT_MARGIN_FACTOR = 1.15;

    /** The workers that stay must serve the phase's whole output to the regrown fleet. */
    private static final double MIN_FLEET_FRACTION = 0.125;

    /** The limit falls only to less than this fraction of the workers that are up. */
    private static final double MAX_SHRINK_FRACTION = 0.7;

    /** Below this fraction of its former value, the throughput depends on the worker count. */
    private static final double MIN_THROUGHPUT_FRACTION = 0.85;

    // Multiples of the workers' startup time.
    private static final double WINDOW_FACTOR = 1.0 / 6;
    private static final double GROWTH_LEAD_FACTOR = 1.1;
    private static final double SETTLING_FACTOR = 1.5;
    private static final double MIN_SHRINK_DURATION_FACTOR = 3;

    private final Fleet fleet;
    private final double startupSeconds;

    private double windowStartSeconds;
    private long windowBytes;
    private double readBytes;

    /** The throughput of the last window, and its mean over the recent ones. */
    private double lastBytesPerSecond;

    private double bytesPerSecond;

    /** The throughput before the limit first fell; 0 until then. */
    private double referenceBytesPerSecond;

    // Sums over the tasks that have finished in this phase.
    private int finishedTaskCount;
    private double finishedBytes;
    private double storedBytes;
    private double cpuSeconds;
    private double waitSeconds;

    private int workerLimit;

    /** The limit under which the throughput fell; 0 if it has not. */
    private int interruptedLimit;

    private double limitChangeSeconds;
    private boolean allowsShrinking = true;

    /** A change of the limit, with its reason and the values that led to it. */
    record LimitChange(String reason, Map<String, Double> inputs) {}

    InputPhase(Fleet fleet, double startupSeconds, double nowSeconds, int workerLimit) {
        this.fleet = fleet;
        this.startupSeconds = startupSeconds;
        this.workerLimit = workerLimit;
        windowStartSeconds = nowSeconds;
        limitChangeSeconds = nowSeconds;
    }

    int getWorkerLimit() {
        return workerLimit;
    }

    /** Returns whether tasks spend most of their slot time waiting for the store. */
    boolean isWaitDominant() {
        return waitSeconds > cpuSeconds;
    }

    void addReadBytes(long byteCount) {
        windowBytes += byteCount;
        readBytes += (double) byteCount;
    }

    void addFinishedTask(Task task, long computeMicros, long storeWaitMicros) {
        finishedTaskCount++;
        finishedBytes += StageRun.sumSplitBytes(task.stage.plan.getSource().getTasks(task.index));
        storedBytes += (double) task.partition.storedBytes;
        cpuSeconds += Math.max(0, computeMicros - storeWaitMicros) / 1e6;
        waitSeconds += storeWaitMicros / 1e6;
    }

    /**
     * Updates the limit from the unfinished source {@code stages}, and returns why it changed, or
     * null. {@code activeCount} workers are up and not draining, and {@code fullCount} could be
     * used if the store were no limit.
     */
    @Nullable LimitChange updateLimit(
            double nowSeconds, List<StageRun> stages, int activeCount, int fullCount) {
        measureThroughput(nowSeconds);
        if (bytesPerSecond == 0 || fleet.getWorkerCount() == 0) {
            return null;
        }
        int currentLimit = Math.min(workerLimit, fullCount);
        double remainingBytes = estimateRemainingBytes(stages);
        double remainingSeconds =
                remainingBytes / Math.max(bytesPerSecond, referenceBytesPerSecond);
        boolean isSettled = nowSeconds - limitChangeSeconds > SETTLING_FACTOR * startupSeconds;
        double cpuCount = 0;
        double diskCount = 0;
        if (finishedTaskCount >= MIN_FINISHED_TASK_COUNT && finishedBytes > 0) {
            double busySlotCount = bytesPerSecond * cpuSeconds / finishedBytes;
            cpuCount =
                    CPU_HEADROOM_FACTOR
                            * busySlotCount
                            * fleet.getWorkerCount()
                            / fleet.getSlotCount();
            diskCount = computeDiskWorkerCount(stages);
        }
        double requiredCount =
                Math.max(Math.max(cpuCount, diskCount), MIN_FLEET_FRACTION * fullCount);

        double newLimit;
        String reason;
        if (remainingSeconds < GROWTH_LEAD_FACTOR * startupSeconds) {
            allowsShrinking = false;
            interruptedLimit = 0;
            newLimit = fullCount;
            reason = "the input is nearly read, and new workers need time to start";
        } else if (lastBytesPerSecond < MIN_THROUGHPUT_FRACTION * referenceBytesPerSecond) {
            // Each request has its own limit, or the store has slowed down.
            allowsShrinking = false;
            interruptedLimit = currentLimit < fullCount ? currentLimit : interruptedLimit;
            newLimit = fullCount;
            reason = "the input's throughput has fallen with fewer workers";
        } else if (interruptedLimit > 0 && activeCount <= interruptedLimit) {
            allowsShrinking = true;
            newLimit = interruptedLimit;
            interruptedLimit = 0;
            reason = "the input's throughput has recovered without new workers";
        } else if (requiredCount > currentLimit) {
            newLimit = LIMIT_MARGIN_FACTOR * requiredCount;
            reason = "the input needs more " + (cpuCount > diskCount ? "CPU" : "disk space");
        } else if (allowsShrinking
                && cpuCount > 0
                && LIMIT_MARGIN_FACTOR * requiredCount
                        < MAX_SHRINK_FRACTION * Math.min(activeCount, currentLimit)
                && remainingSeconds > MIN_SHRINK_DURATION_FACTOR * startupSeconds
                && (isSettled || activeCount > MAX_SHRINK_FRACTION * currentLimit)) {
            referenceBytesPerSecond = Math.max(referenceBytesPerSecond, bytesPerSecond);
            newLimit = LIMIT_MARGIN_FACTOR * requiredCount;
            reason = "the object store limits the input";
        } else {
            return null;
        }
        workerLimit = newLimit >= fullCount ? Integer.MAX_VALUE : (int) Math.ceil(newLimit);
        if (Math.min(workerLimit, fullCount) == currentLimit) {
            return null;
        }
        limitChangeSeconds = nowSeconds;
        return new LimitChange(
                reason,
                Map.of(
                        "input_bytes_per_second", bytesPerSecond,
                        "remaining_input_seconds", remainingSeconds,
                        "cpu_worker_count", cpuCount,
                        "disk_worker_count", diskCount));
    }

    private void measureThroughput(double nowSeconds) {
        double seconds = nowSeconds - windowStartSeconds;
        if (seconds >= Math.max(MIN_WINDOW_SECONDS, WINDOW_FACTOR * startupSeconds)) {
            lastBytesPerSecond = windowBytes / seconds;
            bytesPerSecond =
                    bytesPerSecond == 0
                            ? lastBytesPerSecond
                            : (bytesPerSecond + lastBytesPerSecond) / 2;
            windowStartSeconds = nowSeconds;
            windowBytes = 0;
        }
    }

    /** Counts the bytes that belong to no finished task as read, up to the running tasks' size. */
    private double estimateRemainingBytes(List<StageRun> stages) {
        double unfinishedBytes = 0;
        double runningBytes = 0;
        for (StageRun stage : stages) {
            double runningCount = Math.min(stage.attempts.size(), fleet.getSlotCount());
            unfinishedBytes += stage.sourceBytes * (1 - stage.results.getFinishedFraction());
            runningBytes += stage.sourceBytes * runningCount / stage.partitions.size();
        }
        return Math.max(
                0, unfinishedBytes - Math.clamp(readBytes - finishedBytes, 0, runningBytes));
    }

    /** Returns the number of workers whose disks hold all data at the end of the phase. */
    private double computeDiskWorkerCount(List<StageRun> stages) {
        double byteCount = 0;
        for (JobRun job : stages.stream().map(stage -> stage.job).distinct().toList()) {
            for (StageRun stage : job.retainedStages) {
                byteCount +=
                        DiskDemand.getCopyCount(stage)
                                * (stages.contains(stage)
                                        ? stage.sourceBytes * (storedBytes / finishedBytes)
                                        : stage.results.estimateStoredBytes());
            }
        }
        int copyCount = stages.stream().mapToInt(DiskDemand::getCopyCount).max().orElse(1);
        return Math.max(copyCount, DiskDemand.computeWorkerCount(fleet, byteCount));
    }
}
