package io.spotline.scheduler.membership;

import io.spotline.protocol.message.JvmRequest;
import io.spotline.protocol.message.Registration;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Divides the fleet between the jobs that need dedicated JVMs and all others. A worker changes its
 * JVM's owner by a restart, which keeps its partitions and loses its running attempts. Between
 * owners of different priorities, it finishes those first.
 */
public final class JvmAllocator {
    /** The owner of a JVM that runs all jobs without a need for a dedicated one. */
    private static final long SHARED = 0;

    /** The owner of a JVM that is about to end, which matches no job. */
    private static final long RESTARTING = -1;

    private static final long SCAN_INTERVAL_MICROS = 200_000;

    /** An absent worker counts for this long, which exceeds the supervisor's longest delay. */
    private static final long RESTART_TIMEOUT_MICROS = 15_000_000;

    private static final long EXCHANGE_INTERVAL_MICROS = 3_000_000;

    /** A peak of demand counts for this long, or workers would restart after every stage. */
    private static final long PEAK_RETENTION_MICROS = 30_000_000;

    /**
     * Partitions are unavailable during a restart, so few workers that hold any restart at once.
     */
    private static final double MAX_RESTARTING_FRACTION = 0.1;

    /** A single crash is often not repeated, and a separation costs restarts. */
    private static final int SEPARATION_CRASH_COUNT = 2;

    /**
     * The oldest suspect keeps the shared JVMs for longer, because it usually has the most workers.
     */
    private static final int OLDEST_SEPARATION_CRASH_COUNT = 5;

    private final Map<Long, JobRun> jobsById;
    private final Fleet fleet;
    private final Outbox outbox;

    /** Empty while no job needs a dedicated JVM and no worker has one. */
    private final Map<Long, Member> membersByWorkerId = new LinkedHashMap<>();

    private final Map<DemandKey, Demand> demandsByKey = new HashMap<>();
    private final Set<Long> waitingJobIds = new HashSet<>();
    private boolean isActive;
    private long nextScanMicros;
    private long nextExchangeMicros;

    /** A registered or restarting worker, with the owner that its JVM has or will have. */
    private record Member(WorkerState worker, long ownerId, long lastSeenMicros) {}

    /** The jobs of {@code ownerId} with at least {@code minPriority}. */
    private record DemandKey(long ownerId, int minPriority) {}

    private record Demand(int workerCount, long timeMicros) {}

    /** The jobs and the available workers of one owner. */
    private static final class Group {
        final long ownerId;
        final List<JobRun> jobs = new ArrayList<>();
        final List<WorkerState> workers = new ArrayList<>();

        /** Includes the restarting workers. */
        int memberCount;

        int demandCount;
        int targetCount;

        Group(long ownerId) {
            this.ownerId = ownerId;
        }

        long getPriority() {
            return jobs.stream().mapToLong(JobRun::getPriority).max().orElse(Long.MIN_VALUE);
        }
    }

    public JvmAllocator(Map<Long, JobRun> jobsById, Fleet fleet, Outbox outbox) {
        this.jobsById = jobsById;
        this.fleet = fleet;
        this.outbox = outbox;
    }

    public void addWorker(WorkerState worker, Registration registration) {
        membersByWorkerId.remove(registration.getCrash().getPreviousWorkerId());
        worker.jvmOwnerJobId = registration.getJvmOwnerJobId();
        if (worker.jvmOwnerJobId != SHARED) {
            isActive = true;
            requireDedicatedJvm(worker.jvmOwnerJobId, worker + " has one for it");
        }
        List<Long> suspectIds = registration.getCrash().getSuspectJobIdsList();
        List<JobRun> suspects =
                jobsById.values().stream().filter(job -> suspectIds.contains(job.id)).toList();
        String cause =
                "the worker process crashed with %s on %s while it held several jobs"
                        .formatted(registration.getCrash().getCause(), worker);
        separateSuspects(suspects, cause);
    }

    private void separateSuspects(List<JobRun> suspects, String cause) {
        suspects.forEach(job -> outbox.logMessage(job.id, cause));
        List<JobRun> sharingJobs = suspects.stream().filter(job -> !job.needsDedicatedJvm).toList();
        if (sharingJobs.size() < 2) {
            return;
        }
        for (JobRun job : sharingJobs) {
            int maxCount =
                    job == sharingJobs.getFirst()
                            ? OLDEST_SEPARATION_CRASH_COUNT
                            : SEPARATION_CRASH_COUNT;
            if (++job.sharedCrashCount >= maxCount) {
                requireDedicatedJvm(job.id, "it is a suspect of " + maxCount + " crashes");
            }
        }
    }

    public void applyRequest(WorkerState worker, JvmRequest request) {
        isActive = true;
        requireDedicatedJvm(request.getJobId(), request.getReason());
        if (request.getIsGranted()) {
            worker.jvmOwnerJobId = request.getJobId();
        }
    }

    private void requireDedicatedJvm(long jobId, String reason) {
        JobRun job = jobsById.get(jobId);
        if (job != null && !job.needsDedicatedJvm) {
            isActive = true;
            job.needsDedicatedJvm = true;
            outbox.logMessage(jobId, "the job runs in dedicated JVMs: " + reason);
        }
    }

    public void reassignWorkers() {
        if (!isActive || outbox.getNowMicros() < nextScanMicros) {
            return;
        }
        nextScanMicros = outbox.getNowMicros() + SCAN_INTERVAL_MICROS;
        updateMembers();
        fleet.hasRestartingWorker = countRestartingWorkers() > 0;
        Map<Long, Group> groups = createGroups();
        demandsByKey
                .keySet()
                .retainAll(
                        jobsById.values().stream()
                                .map(job -> new DemandKey(job.getJvmOwnerId(), job.getPriority()))
                                .toList());
        waitingJobIds.retainAll(jobsById.keySet());
        if (groups.size() == 1
                && !fleet.hasRestartingWorker
                && fleet.getWorkers().stream().allMatch(worker -> worker.jvmOwnerJobId == SHARED)) {
            isActive = false;
            membersByWorkerId.clear();
            demandsByKey.clear();
            return;
        }
        List<Group> rankedGroups =
                groups.values().stream()
                        .sorted(Comparator.comparingLong(Group::getPriority).reversed())
                        .toList();
        assignTargets(rankedGroups);
        groups.values().forEach(this::logWaitingJobs);
        Group sharedGroup = Objects.requireNonNull(groups.get(SHARED));
        for (Group donor : groups.values()) {
            for (Group group : groups.values()) {
                moveWorkers(
                        donor,
                        group,
                        Math.min(
                                group.targetCount - group.memberCount,
                                donor.memberCount - donor.targetCount));
            }
            if (donor != sharedGroup && !jobsById.containsKey(donor.ownerId)) {
                moveWorkers(donor, sharedGroup, donor.memberCount);
            }
        }
        rankedGroups.forEach(group -> exchangeIneligibleWorker(group, rankedGroups));
        rankedGroups.forEach(group -> exchangeSmallWorker(group, rankedGroups));
        groups.values().forEach(group -> exchangeFailedWorker(group, groups.values()));
    }

    private static boolean isRestarting(WorkerState worker) {
        return worker.jvmOwnerJobId == RESTARTING;
    }

    private long countRestartingWorkers() {
        return membersByWorkerId.values().stream()
                .filter(member -> isRestarting(member.worker()))
                .count();
    }

    private void updateMembers() {
        long nowMicros = outbox.getNowMicros();
        for (WorkerState worker : fleet.getWorkers()) {
            worker.isChangingJvm = false;
            if (worker.isDraining || !worker.isHealthy() || worker.hasStoreQuarantine) {
                membersByWorkerId.remove(worker.id);
            } else if (!isRestarting(worker)) {
                membersByWorkerId.put(
                        worker.id, new Member(worker, worker.jvmOwnerJobId, nowMicros));
            }
        }
        membersByWorkerId
                .values()
                .removeIf(member -> nowMicros - member.lastSeenMicros() > RESTART_TIMEOUT_MICROS);
    }

    /** Returns the groups by owner, in the order of their oldest jobs. One is the shared group. */
    private Map<Long, Group> createGroups() {
        Map<Long, Group> groups = new LinkedHashMap<>();
        long workerCount =
                fleet.getWorkerCount()
                        + membersByWorkerId.values().stream()
                                .filter(member -> !member.worker().isRegistered)
                                .count();
        for (JobRun job : jobsById.values()) {
            Group group = groups.computeIfAbsent(job.getJvmOwnerId(), Group::new);
            if (job.submission.getOptions().getMinWorkerCount() <= workerCount) {
                group.jobs.add(job);
            }
        }
        groups.computeIfAbsent(SHARED, Group::new);
        for (Member member : membersByWorkerId.values()) {
            Group group = groups.computeIfAbsent(member.ownerId(), Group::new);
            group.memberCount++;
            if (member.worker().isRegistered && !isRestarting(member.worker())) {
                group.workers.add(member.worker());
            }
        }
        // A broken worker is the least loaded, but would be of no use to its next owner.
        Comparator<WorkerState> donationOrder =
                Comparator.comparing(this::hasFailedAnyJob)
                        .thenComparingLong(JvmAllocator::findMaxPriority)
                        .thenComparingInt(worker -> worker.load);
        groups.values().forEach(group -> group.workers.sort(donationOrder));
        return groups;
    }

    private static long findMaxPriority(WorkerState worker) {
        return worker.attemptsById.values().stream()
                .mapToLong(attempt -> attempt.task.stage.job.getPriority())
                .max()
                .orElse(Long.MIN_VALUE);
    }

    private boolean hasFailedAnyJob(WorkerState worker) {
        return jobsById.values().stream()
                .anyMatch(job -> job.failedMachineIds.contains(worker.machineId));
    }

    /**
     * By priority, and with max-min fairness within one. With fewer workers than groups, the
     * youngest groups wait.
     */
    private void assignTargets(List<Group> rankedGroups) {
        Map<Integer, Set<Group>> groupsByPriority = new TreeMap<>(Comparator.reverseOrder());
        for (Group group : rankedGroups) {
            for (JobRun job : group.jobs) {
                groupsByPriority
                        .computeIfAbsent(job.getPriority(), _ -> new LinkedHashSet<>())
                        .add(group);
            }
        }
        int remainingCount = membersByWorkerId.size();
        for (Map.Entry<Integer, Set<Group>> entry : groupsByPriority.entrySet()) {
            Set<Group> unsatisfiedGroups = entry.getValue();
            unsatisfiedGroups.forEach(
                    group -> group.demandCount = updateDemand(group, entry.getKey()));
            unsatisfiedGroups.removeIf(group -> group.targetCount >= group.demandCount);
            while (remainingCount > 0 && !unsatisfiedGroups.isEmpty()) {
                for (Group group : unsatisfiedGroups) {
                    if (remainingCount-- > 0) {
                        group.targetCount++;
                    }
                }
                unsatisfiedGroups.removeIf(group -> group.targetCount >= group.demandCount);
            }
        }
    }

    /** An expired peak falls to twice the estimate, to which a saturated group would grow again. */
    private int updateDemand(Group group, int minPriority) {
        long nowMicros = outbox.getNowMicros();
        List<JobRun> jobs =
                group.jobs.stream().filter(job -> job.getPriority() >= minPriority).toList();
        int estimate = estimateDemand(group, jobs);
        DemandKey key = new DemandKey(group.ownerId, minPriority);
        Demand peak = demandsByKey.get(key);
        if (peak == null || 2L * estimate >= peak.workerCount()) {
            peak = new Demand(Math.max(estimate, peak == null ? 0 : peak.workerCount()), nowMicros);
        } else if (nowMicros - peak.timeMicros() > PEAK_RETENTION_MICROS) {
            peak = new Demand(2 * estimate, nowMicros);
        }
        demandsByKey.put(key, peak);
        return Math.min(peak.workerCount(), countUsableWorkers(jobs));
    }

    /** Returns a limit on the workers of {@code jobs}, of which their commands need large ones. */
    private int countUsableWorkers(List<JobRun> jobs) {
        List<StageRun> commands = streamActiveCommands(jobs).toList();
        if (commands.isEmpty()) {
            return Integer.MAX_VALUE;
        }
        long otherTaskCount =
                jobs.stream()
                        .flatMap(
                                job ->
                                        Stream.concat(
                                                job.runnableStages.stream(),
                                                job.runningStages.stream()))
                        .distinct()
                        .filter(stage -> !stage.demand.isHeavy())
                        .mapToLong(
                                stage ->
                                        stage.lineage.runnableRanks.cardinality()
                                                + stage.attempts.size())
                        .sum();
        long largeCount =
                membersByWorkerId.values().stream()
                        .filter(member -> commands.stream().anyMatch(member.worker()::canHoldTask))
                        .count();
        // Each of the other tasks needs an idle slot to be divided.
        return Math.clamp(largeCount + 2 * otherTaskCount, 0, Integer.MAX_VALUE);
    }

    private void logWaitingJobs(Group group) {
        for (JobRun job : group.jobs) {
            if (group.targetCount > 0) {
                waitingJobIds.remove(job.id);
            } else if (waitingJobIds.add(job.id)) {
                outbox.logMessage(
                        job.id,
                        "the job waits for a worker: older or more urgent jobs, with which it cannot share a JVM, use all "
                                + membersByWorkerId.size());
            }
        }
    }

    /** Returns the number of workers that {@code jobs} of {@code group} could use now. */
    private int estimateDemand(Group group, List<JobRun> jobs) {
        // Further attempts of a stalled task only fill slots that are idle anyway.
        long furtherAttemptCount =
                jobs.stream()
                        .flatMap(job -> job.runningStages.stream())
                        .flatMap(stage -> stage.attempts.stream())
                        .filter(
                                attempt ->
                                        !attempt.isBlocked && attempt.countEarlierDuplicates() > 1)
                        .count();
        long load = jobs.stream().mapToInt(job -> job.load).sum() - furtherAttemptCount;
        long taskCount =
                load
                        + jobs.stream()
                                .flatMap(job -> job.runnableStages.stream())
                                .mapToLong(stage -> stage.lineage.runnableRanks.cardinality())
                                .sum();
        int slotsPerWorker =
                Math.max(1, fleet.getSlotCount() / Math.max(1, fleet.getWorkerCount()));
        // Tasks are divided only among idle slots, so a group without any might use more.
        boolean isSaturated = load >= (long) slotsPerWorker * group.memberCount;
        return Math.max(
                Math.clamp(Math.ceilDiv(taskCount, slotsPerWorker), 1, Integer.MAX_VALUE),
                isSaturated ? 2 * group.memberCount : 0);
    }

    private void moveWorkers(Group donor, Group recipient, int workerCount) {
        if (workerCount <= 0) {
            return;
        }
        Comparator<WorkerState> sizeOrder =
                Comparator.comparing(
                                (WorkerState worker) ->
                                        hasMoreUrgentCommand(worker, donor, recipient))
                        .thenComparing(worker -> !canHoldCommand(worker, recipient))
                        .thenComparing(worker -> canHoldCommand(worker, donor));
        long restartingCount = countRestartingWorkers();
        double restartingLimit = MAX_RESTARTING_FRACTION * membersByWorkerId.size();
        for (WorkerState worker :
                donor.workers.stream().sorted(sizeOrder).limit(workerCount).toList()) {
            if (restartingCount++ >= restartingLimit && worker.storedBytes > 0) {
                return;
            }
            if (prepareMove(worker, donor, recipient)) {
                moveWorker(worker, donor, recipient);
            }
        }
    }

    /** Returns whether {@code worker} may restart now. Otherwise it gets no new attempts. */
    private static boolean prepareMove(WorkerState worker, Group donor, Group recipient) {
        worker.isChangingJvm =
                worker.isBusy()
                        && !donor.jobs.isEmpty()
                        && donor.getPriority() != recipient.getPriority();
        return !worker.isChangingJvm;
    }

    private void moveWorker(WorkerState worker, Group donor, Group recipient) {
        donor.workers.remove(worker);
        donor.memberCount--;
        recipient.memberCount++;
        worker.jvmOwnerJobId = RESTARTING;
        fleet.hasRestartingWorker = true;
        membersByWorkerId.put(
                worker.id, new Member(worker, recipient.ownerId, outbox.getNowMicros()));
        outbox.getMessage(worker).setNextJvmOwnerJobId(recipient.ownerId);
    }

    /** Gives {@code group} a worker for a command that none of its own may run. */
    private void exchangeIneligibleWorker(Group group, List<Group> rankedGroups) {
        if (group.workers.size() < group.memberCount || group.targetCount == 0) {
            return;
        }
        Optional<StageRun> stage =
                streamActiveCommands(group.jobs)
                        .filter(command -> countEligibleWorkers(group, command) == 0)
                        .findFirst();
        Optional<WorkerState> spareWorker =
                group.workers.stream().filter(worker -> !isEssential(worker, group)).findFirst();
        if (stage.isEmpty() || spareWorker.isEmpty()) {
            return;
        }
        for (Group donor : rankedGroups.reversed()) {
            boolean outranksDonor = rankedGroups.indexOf(group) < rankedGroups.indexOf(donor);
            for (WorkerState worker : donor.workers) {
                if (fleet.mayRunStage(worker, stage.get())
                        && !hasMoreUrgentCommand(worker, donor, group)
                        && (outranksDonor || !isEssential(worker, donor))) {
                    if (prepareMove(worker, donor, group)) {
                        moveWorker(worker, donor, group);
                        moveWorker(spareWorker.get(), group, donor);
                    }
                    return;
                }
            }
        }
    }

    /**
     * Exchanges a worker that is too small for the commands of {@code group} for a large one that
     * no command of the same or a higher priority uses.
     */
    private void exchangeSmallWorker(Group group, List<Group> rankedGroups) {
        Optional<WorkerState> smallWorker =
                group.workers.stream()
                        .filter(worker -> !worker.isBusy() && !canHoldCommand(worker, group))
                        .findFirst();
        if (fleet.hasRestartingWorker || smallWorker.isEmpty()) {
            return;
        }
        for (Group donor : rankedGroups.reversed()) {
            for (WorkerState worker : donor.workers) {
                if (canHoldCommand(worker, group)
                        && (!canHoldCommand(worker, donor)
                                || hasMoreUrgentCommand(worker, group, donor))
                        && !hasFailedAnyJob(worker)
                        && donor.getPriority() <= group.getPriority()) {
                    if (prepareMove(worker, donor, group)) {
                        moveWorker(worker, donor, group);
                        moveWorker(smallWorker.get(), group, donor);
                    }
                    return;
                }
            }
        }
    }

    /** The check of a reused command's dependencies needs a worker that could run it. */
    private static Stream<StageRun> streamActiveCommands(List<JobRun> jobs) {
        return jobs.stream()
                .flatMap(job -> job.heavyStages.stream())
                .filter(
                        stage ->
                                !stage.lineage.runnableRanks.isEmpty()
                                        || !stage.attempts.isEmpty()
                                        || stage.job.reuse.unconfirmedStages.contains(stage));
    }

    private static boolean canHoldCommand(WorkerState worker, Group group) {
        return streamActiveCommands(group.jobs).anyMatch(worker::canHoldTask);
    }

    private static boolean hasMoreUrgentCommand(WorkerState worker, Group group, Group otherGroup) {
        return findCommandPriority(worker, group) > findCommandPriority(worker, otherGroup);
    }

    /**
     * Returns the highest priority among the commands of {@code group} that run on {@code worker},
     * or are runnable and fit on it. Suspended jobs do not count.
     */
    private static long findCommandPriority(WorkerState worker, Group group) {
        return streamActiveCommands(group.jobs)
                .filter(stage -> stage.job.awaitedJob == null && worker.canHoldTask(stage))
                .filter(
                        stage ->
                                !stage.lineage.runnableRanks.isEmpty() || hasAttempt(worker, stage))
                .mapToLong(stage -> stage.job.getPriority())
                .max()
                .orElse(Long.MIN_VALUE);
    }

    private static boolean hasAttempt(WorkerState worker, StageRun stage) {
        return worker.attemptsById.values().stream()
                .anyMatch(attempt -> attempt.task.stage == stage);
    }

    private long countEligibleWorkers(Group group, StageRun stage) {
        return group.workers.stream().filter(worker -> fleet.mayRunStage(worker, stage)).count();
    }

    /** Returns whether {@code worker} is the only one of {@code group} for one of its commands. */
    private boolean isEssential(WorkerState worker, Group group) {
        return streamActiveCommands(group.jobs)
                .anyMatch(
                        stage ->
                                fleet.mayRunStage(worker, stage)
                                        && countEligibleWorkers(group, stage) == 1);
    }

    /** Only another machine shows whether a job's failures are those of its few workers. */
    private void exchangeFailedWorker(Group group, Collection<Group> groups) {
        for (JobRun job : group.jobs) {
            Set<String> failedIds = job.failedMachineIds;
            if (outbox.getNowMicros() < nextExchangeMicros
                    || group.workers.isEmpty()
                    || group.workers.size() < group.memberCount
                    || !group.workers.stream()
                            .allMatch(worker -> failedIds.contains(worker.machineId))) {
                continue;
            }
            // The largest group depends least on the worker that it gets in return.
            for (Group donor :
                    groups.stream()
                            .sorted(Comparator.comparingInt(other -> -other.workers.size()))
                            .toList()) {
                for (WorkerState worker : donor.workers) {
                    if (!failedIds.contains(worker.machineId)) {
                        nextExchangeMicros = outbox.getNowMicros() + EXCHANGE_INTERVAL_MICROS;
                        moveWorker(group.workers.getFirst(), group, donor);
                        moveWorker(worker, donor, group);
                        return;
                    }
                }
            }
            failedIds.clear();
        }
    }
}
