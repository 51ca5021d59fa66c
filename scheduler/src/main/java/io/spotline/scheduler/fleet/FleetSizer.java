package io.spotline.scheduler.fleet;

import io.spotline.protocol.message.PolicyDecision;
import io.spotline.protocol.message.SourceRead;
import io.spotline.protocol.message.TaskSucceeded;
import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.scheduler.SchedulerConfig;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.ExpectedWorkers;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Computes the number of workers that the jobs can use. A job keeps enough workers for its widest
 * stage so far, because most stages end before a new worker would arrive. Only an {@link
 * InputPhase} lowers that number, and the end of a job that only writes its output.
 */
public final class FleetSizer {
    /** A job that fails on this many further workers is the likely cause itself. */
    private static final int MAX_SUBSTITUTE_COUNT = 2;

    private final SchedulerConfig config;
    private final double startupSeconds;
    private final Map<Long, JobRun> jobsById;
    private final Fleet fleet;
    private final Outbox outbox;
    private final WorkerRetirement retirement;
    private final FleetController controller;
    private final ExpectedWorkers expectedWorkers;

    private @Nullable InputPhase inputPhase;
    private double slotsPerWorker = 1;
    private int usableWorkerCount;
    private int retainedDemand;

    /** The workers that the jobs could use beyond the limit of spot machines. */
    private int excessDemand;

    /** The workers that the jobs need for their data, and not to stall. */
    private int requiredWorkerCount;

    private double firstUpdateSeconds;
    private double nextUpdateSeconds;

    /** A lower demand takes effect at this time: a pause shorter than a startup saves nothing. */
    private double decreaseSeconds;

    public FleetSizer(
            SchedulerConfig config,
            Map<Long, JobRun> jobsById,
            Fleet fleet,
            WorkerRetirement retirement,
            FleetController controller,
            ExpectedWorkers expectedWorkers,
            Outbox outbox) {
        this.expectedWorkers = expectedWorkers;
        this.config = config;
        this.jobsById = jobsById;
        this.fleet = fleet;
        this.retirement = retirement;
        this.controller = controller;
        this.outbox = outbox;
        startupSeconds = config.autoscaling().getStartupSeconds();
    }

    /** Returns 0 until the previous leader's workers have had time to register. */
    public int getUsableWorkerCount() {
        return usableWorkerCount;
    }

    public void applySourceRead(SourceRead read) {
        JobRun job = jobsById.get(read.getJobId());
        if (job != null) {
            job.counters.setReadSourceBytes(
                    job.counters.getReadSourceBytes() + (double) read.getByteCount());
        }
        if (inputPhase != null) {
            inputPhase.addReadBytes(read.getByteCount());
        }
    }

    /** Call after the result has been accepted. */
    public void applySuccess(TaskSucceeded result) {
        JobRun job = jobsById.get(result.getPartition().getKey().getJobId());
        Partition partition =
                job == null ? null : job.findPartition(result.getPartition().getKey());
        if (partition != null
                && partition.stage.sourceBytes > 0
                && !result.getPartition().hasPieceRange()) {
            double fraction =
                    Math.min(
                            1,
                            (double) result.getStoreWaitMicros()
                                    / Math.max(1, result.getPartition().getComputeMicros()));
            StageRun stage = partition.stage;
            stage.counters.recordStoreWait(fraction, stage.results.count);
            if (inputPhase != null) {
                inputPhase.addFinishedTask(
                        partition.task,
                        result.getPartition().getComputeMicros(),
                        result.getStoreWaitMicros());
            }
        }
    }

    public void resizeFleet() {
        double nowSeconds = outbox.getNowMicros() / 1e6;
        if (nowSeconds < nextUpdateSeconds) {
            return;
        }
        nextUpdateSeconds = nowSeconds + Math.min(1, startupSeconds / 20);
        if (fleet.getWorkerCount() > 0) {
            slotsPerWorker = (double) fleet.getSlotCount() / fleet.getWorkerCount();
        }
        if (firstUpdateSeconds == 0) {
            firstUpdateSeconds = nowSeconds;
        }
        List<StageRun> readingStages = new ArrayList<>();
        int demand = computeDemand(nowSeconds, readingStages);
        if (demand >= retainedDemand || nowSeconds >= decreaseSeconds) {
            retainedDemand = demand;
            decreaseSeconds = nowSeconds + startupSeconds;
        }
        // Without a job, the earlier demand keeps the workers that exist, but requests no others.
        usableWorkerCount =
                jobsById.isEmpty()
                        ? Math.clamp(countActiveWorkers(), demand, retainedDemand)
                        : retainedDemand;
        // A new leader has not yet seen the demand that its workers were kept for.
        boolean isDemandKnown = nowSeconds >= firstUpdateSeconds + startupSeconds;
        if (!config.autoscaling().isEnabled()) {
            return;
        }
        boolean isWaitingForStore = inputPhase != null && inputPhase.isWaitDominant();
        if (controller.hasDriver()) {
            int keptCount = isDemandKnown ? 0 : limitCount(countActiveWorkers());
            retirement.adjustPoolRetirements(
                    controller.updateTargets(
                            Math.max(usableWorkerCount, keptCount),
                            requiredWorkerCount,
                            excessDemand,
                            inputPhase != null),
                    listDemandingJobs(),
                    isWaitingForStore,
                    this::isDispensable);
        } else if (isDemandKnown) {
            retirement.adjustRetirements(usableWorkerCount, this::isDispensable);
        }
        expectedWorkers.recordTarget(
                usableWorkerCount, countActiveWorkers(), controller.hasStartingMachines());
        if (isWaitingForStore) {
            retirement.cancelNewAttempts(readingStages);
        }
    }

    private List<JobRun> listDemandingJobs() {
        return jobsById.values().stream().filter(job -> !job.isEndDelayed).toList();
    }

    /** Also adds the unfinished stages that read the store to {@code readingStages}. */
    private int computeDemand(double nowSeconds, List<StageRun> readingStages) {
        int minCount = config.minWorkerCount();
        long readingJobsWidth = 0;
        long otherTaskCount = 0;
        double frontierBytes = 0;
        List<JobRun> jobs = listDemandingJobs();
        for (JobRun job : jobs) {
            minCount = Math.max(minCount, job.submission.getOptions().getMinWorkerCount());
            for (StageRun stage : job.frontierStages) {
                frontierBytes +=
                        stage.results.estimateStoredBytes() * DiskDemand.getCopyCount(stage);
            }
            int previousReadingCount = readingStages.size();
            long widestTaskCount = 0;
            long readingTaskCount = 0;
            long computingTaskCount = 0;
            for (StageRun stage : job.stages.listActiveStages()) {
                long taskSlotCount = countTaskSlots(stage);
                widestTaskCount =
                        Math.max(widestTaskCount, taskSlotCount * stage.partitions.size());
                long unfinishedCount =
                        taskSlotCount
                                * (stage.partitions.size()
                                        - stage.results.count
                                        + countExtraParts(stage));
                if (stage.sourceBytes > 0 && unfinishedCount > 0) {
                    readingStages.add(stage);
                    readingTaskCount += unfinishedCount;
                } else {
                    computingTaskCount += unfinishedCount;
                }
            }
            // One further worker can take a second attempt.
            long reservedCount =
                    isOnlyWriting(job)
                            ? Math.min(
                                    widestTaskCount,
                                    computingTaskCount + readingTaskCount + (long) slotsPerWorker)
                            : widestTaskCount;
            long width =
                    Math.max(
                            reservedCount,
                            readingTaskCount + computingTaskCount + countPendingBranchSlots(job));
            if (job.needsDedicatedJvm) {
                width = (long) (Math.ceil(width / slotsPerWorker) * slotsPerWorker);
            }
            if (readingStages.size() > previousReadingCount) {
                readingJobsWidth += width;
                otherTaskCount += computingTaskCount;
            } else {
                otherTaskCount += width;
            }
        }
        requiredWorkerCount = Math.max(minCount, DiskDemand.countProtectingWorkers(fleet, jobs));
        minCount =
                Math.max(
                        minCount,
                        limitCount(
                                (long)
                                        Math.ceil(
                                                DiskDemand.computeWorkerCount(
                                                        fleet, frontierBytes))));

        int readingCount =
                updateInputPhase(nowSeconds, readingStages, countWorkers(readingJobsWidth));
        double unlimitedCount =
                Math.ceil(otherTaskCount / slotsPerWorker)
                        + (inputPhase == null
                                ? 0
                                : Math.min(
                                        inputPhase.getWorkerLimit(),
                                        Math.ceil(readingJobsWidth / slotsPerWorker)));
        excessDemand = (int) Math.max(0, unlimitedCount - config.autoscaling().maxWorkerCount());
        return Math.max(
                Math.max(1, minCount),
                limitCount(
                        (long) readingCount + countWorkers(otherTaskCount) + countSubstitutes()));
    }

    /** Branches start only as slots become free, so their tasks understate the usable workers. */
    private long countPendingBranchSlots(JobRun job) {
        return job.branches.getScatters().stream()
                .filter(scatter -> scatter.sharedStages.stream().allMatch(StageRun::isCompleted))
                .mapToLong(
                        scatter ->
                                scatter.getPendingCount()
                                        * scatter.templateStages.stream()
                                                .mapToLong(this::countTaskSlots)
                                                .min()
                                                .orElse(0))
                .sum();
    }

    /** Returns whether only sinks of {@code job} run, and no other stage will. */
    private static boolean isOnlyWriting(JobRun job) {
        return !job.runningStages.isEmpty()
                && job.runningStages.stream()
                        .allMatch(stage -> stage.isSink() && !stage.isCompleted())
                && job.completionMicros.size() + job.runningStages.size() == job.usedStageCount;
    }

    /** Returns the number of workers to add for those that fail every attempt of a job. */
    private long countSubstitutes() {
        return listDemandingJobs().stream()
                .flatMap(job -> job.failuresByWorker.entrySet().stream())
                .filter(entry -> entry.getValue().isPersistent())
                .map(Map.Entry::getKey)
                .distinct()
                .limit(MAX_SUBSTITUTE_COUNT)
                .count();
    }

    /**
     * Returns the number of further tasks into which the attempts of {@code stage} can be divided,
     * if each is to outlast the startup of its worker.
     */
    private long countExtraParts(StageRun stage) {
        double partCount = 0;
        for (Attempt attempt : stage.attempts) {
            double remainingSeconds = (attempt.forecast.endMicros - outbox.getNowMicros()) / 1e6;
            partCount +=
                    Math.clamp(
                            remainingSeconds / startupSeconds - 1,
                            0,
                            (double) attempt.forecast.divisibleCount);
        }
        // The attempts of a task that is divided already are such parts.
        long taskCount = stage.attempts.stream().map(attempt -> attempt.task).distinct().count();
        return partCount < 1 ? 0 : (long) partCount + stage.attempts.size() - taskCount;
    }

    /** Returns the share of a worker's slots that one task of {@code stage} needs. */
    private long countTaskSlots(StageRun stage) {
        if (!stage.demand.isHeavy()) {
            return 1;
        }
        int attemptCount =
                fleet.getKnownCapacities().stream()
                        .mapToInt(stage.demand::countAttempts)
                        .max()
                        .orElse(1);
        return (long) Math.ceil(slotsPerWorker / Math.max(1, attemptCount));
    }

    /**
     * Returns false if {@code worker} must stay for an output, or can hold a command for which
     * other workers are too small.
     */
    private boolean isDispensable(WorkerState worker) {
        return !worker.isUploading()
                && !worker.hasUnrecordedPart()
                && listDemandingJobs().stream()
                        .flatMap(job -> job.heavyStages.stream())
                        .filter(worker::canHoldTask)
                        .allMatch(
                                stage ->
                                        fleet.getWorkers().stream()
                                                .allMatch(other -> other.canHoldTask(stage)));
    }

    private int countActiveWorkers() {
        return (int)
                fleet.getWorkers().stream()
                        .filter(worker -> !worker.isDraining && !worker.needsReplacement)
                        .count();
    }

    private int countWorkers(long taskCount) {
        return limitCount((long) Math.ceil(taskCount / slotsPerWorker));
    }

    private int limitCount(long workerCount) {
        AutoscalingConfig autoscaling = config.autoscaling();
        return (int)
                Math.min(
                        workerCount,
                        autoscaling.isEnabled() ? autoscaling.maxWorkerCount() : Integer.MAX_VALUE);
    }

    /** Returns the number of workers that {@code stages} can use, at most {@code fullCount}. */
    private int updateInputPhase(double nowSeconds, List<StageRun> stages, int fullCount) {
        if (stages.isEmpty()) {
            inputPhase = null;
            return 0;
        }
        JobRun job = stages.getFirst().job;
        if (inputPhase == null) {
            // Under the previous leader, the fleet has shrunk for this input.
            boolean isInherited =
                    nowSeconds == firstUpdateSeconds && job.counters.getReleasedWorkerCount() > 0;
            inputPhase =
                    new InputPhase(
                            fleet,
                            startupSeconds,
                            nowSeconds,
                            isInherited ? fleet.getWorkerCount() : Integer.MAX_VALUE);
        }
        int previousCount = Math.min(inputPhase.getWorkerLimit(), fullCount);
        InputPhase.LimitChange change =
                inputPhase.updateLimit(nowSeconds, stages, countActiveWorkers(), fullCount);
        int count = Math.min(inputPhase.getWorkerLimit(), fullCount);
        boolean isFleetReduced = config.autoscaling().isEnabled() && count < fullCount;
        for (StageRun stage : stages) {
            stage.copies.maxCount = isFleetReduced ? DiskDemand.MAX_COPY_COUNT : Integer.MAX_VALUE;
        }
        if (change != null) {
            if (count < previousCount) {
                decreaseSeconds = nowSeconds;
            }
            String description = "the input can use " + count + " workers: " + change.reason();
            outbox.logMessage(job.id, description);
            job.addDecision(
                    PolicyDecision.newBuilder()
                            .setTimeSeconds(job.getElapsedSeconds(outbox.getNowMicros()))
                            .setKind("fleet")
                            .addAllStageIndexes(
                                    stages.stream()
                                            .filter(stage -> stage.job == job)
                                            .map(stage -> stage.index)
                                            .toList())
                            .setDescription(description)
                            .putAllInputs(new TreeMap<>(change.inputs()))
                            .build());
        }
        return count;
    }
}
