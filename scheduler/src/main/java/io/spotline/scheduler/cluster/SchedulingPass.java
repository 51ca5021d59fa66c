package io.spotline.scheduler.cluster;

import io.spotline.scheduler.dispatch.TaskDispatcher;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.progress.PartRebuilder;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Turns the events since the previous pass into commands, in five phases. */
final class SchedulingPass {
    private final SchedulerComponents components;
    private final Map<Long, JobRun> jobsById;
    private final Outbox outbox;

    SchedulingPass(SchedulerComponents components) {
        this.components = components;
        jobsById = components.jobsById;
        outbox = components.outbox;
    }

    void runPhases() {
        advanceJobs();
        List<JobRun> activeJobs =
                jobsById.values().stream().filter(SchedulingPass::isActive).toList();
        List<JobRun> runningJobs =
                activeJobs.stream().filter(components.outages::hasEnoughWorkers).toList();
        planProtection(activeJobs);
        updateLocations(activeJobs);
        leaseWork(runningJobs);
        runningJobs.forEach(components.branchUnloader::admitRebuilds);
        startTransfers(activeJobs);
    }

    private static boolean isActive(JobRun job) {
        return !job.isEnding && !job.reuse.isAwaitingFiles && job.awaitedJob == null;
    }

    /** Completes and resolves stages, admits branches and proposes commits. */
    private void advanceJobs() {
        components.fleet.endExpiredBackoffs(outbox.getNowMicros());
        components.inheritedCopies.adoptCopies();
        // The last run of a stage completes it.
        components.divisions.updateDivisions();
        components.reuser.advanceChecks();
        for (JobRun job : jobsById.values()) {
            boolean hasEnoughWorkers = components.outages.hasEnoughWorkers(job);
            if (!hasEnoughWorkers || !job.stallReason.isEmpty()) {
                components.updateStall(job);
            }
            if (hasEnoughWorkers && !job.isEnding) {
                components.admitter.admitBranches(job);
            }
            components.branchUnloader.admitHits(job);
            components.cacher.saveBranches(job);
            if (!PartRebuilder.isRebuilding(job)) {
                components.progress.proposeRecords(
                        job, hasEnoughWorkers, components.divisions::promoteRuns);
            }
        }
    }

    /** Chooses the layout, copies, parity and checkpoint of each stage. */
    private void planProtection(List<JobRun> activeJobs) {

        components.planner.evaluateIfDue(activeJobs);
        components.divisions.updateDivisions();
    }

    /** Deletes obsolete stages, repairs grids and tells the workers where the remaining data is. */
    private void updateLocations(List<JobRun> activeJobs) {
        activeJobs.forEach(components.reclaimer::deleteObsoleteStages);
        components.divisions.updateDivisions();
        activeJobs.forEach(components.diskArbiter::updateFirstStage);
        components.attempts.updateBlockedAttempts();
        components.shardRepairer.repairGrids();
        components.locations.publishDeltas();
    }

    /** Fills the slots with ranges and tasks, then with splits, then with duplicates. */
    private void leaseWork(List<JobRun> runningJobs) {
        components.rangeAssigner.assignRanges(runningJobs);
        long backlogPriority = leaseByPriority(runningJobs);
        components.scanAdvancer.advanceScans(
                runningJobs, backlogPriority != TaskDispatcher.NO_PRIORITY);
        components.splitter.requestSplits(runningJobs, backlogPriority);
        components.speculator.launchDuplicates(
                runningJobs, components.planner.getUnannouncedRate());
        components.hangBreaker.cancelHangingAttempt(runningJobs);
        components.locations.publishBroadcastRelays(components.fleet.getWorkerCount());
    }

    /** Starts uploads, restores and copies. */
    private void startTransfers(List<JobRun> activeJobs) {
        components.checkpoints.startTransfers(activeJobs);
        components.storeCopier.startTransfers(components.storeCopyPolicy::chooseUpload);
        components.retainedJobs.startUploads();
        components.replicator.startCopies();
        components.locations.releaseUnreadStages();
    }

    /**
     * Leases the gaps and then the tasks of each priority, from the highest. Returns the highest
     * priority with work that has found no worker, or {@link TaskDispatcher#NO_PRIORITY}.
     */
    private long leaseByPriority(List<JobRun> jobs) {
        NavigableMap<Integer, List<JobRun>> jobsByPriority =
                jobs.stream()
                        .collect(
                                Collectors.groupingBy(
                                        JobRun::getPriority, TreeMap::new, Collectors.toList()));
        boolean isContended =
                jobs.stream().filter(job -> !job.runnableStages.isEmpty()).count() > 1;
        long backlogPriority = TaskDispatcher.NO_PRIORITY;
        for (Map.Entry<Integer, List<JobRun>> entry : jobsByPriority.descendingMap().entrySet()) {
            boolean hasGapBacklog = components.gapDispatcher.leaseGaps(entry.getValue());
            if (hasGapBacklog && entry.getKey() > jobsByPriority.firstKey()) {
                // A call leases one gap per slot, which leaves the queues to the lower priorities.
                hasGapBacklog = components.gapDispatcher.leaseGaps(entry.getValue());
            }
            boolean hasTaskBacklog =
                    components.dispatcher.dispatchTasks(
                            entry.getValue(), components.splitter.getWaitingStages(), isContended);
            if (hasGapBacklog || hasTaskBacklog) {
                backlogPriority = Math.max(backlogPriority, entry.getKey());
            }
        }
        return backlogPriority;
    }
}
