package io.spotline.testbed.simulation;

import static io.spotline.testbed.simulation.RandomJobs.chooseElement;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.SchedulerConfig;
import io.spotline.testbed.trace.Trace;
import io.spotline.testbed.trace.TraceEvent;
import io.spotline.testbed.trace.TraceEvent.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Random jobs on a random small cluster, under random faults that stop after a while. Each kind of
 * fault is enabled at random per seed, so that rare kinds are also tested alone.
 */
final class RandomSchedule {
    enum Fault {
        KILL,
        NOTICE,
        BURST,
        PAUSE,
        FALSE_SUSPICION,
        RECONNECTION,
        LEADER_KILL,
        UNREACHABLE_PEER,
        CORRUPT_FILE,
        CORRUPT_CHECKPOINT,
        STORE_OUTAGE,
        STRAGGLER,
        TRANSIENT_ERROR,
        FLAKY_TASK,
        PERMANENT_ERROR,
        NONDETERMINISM,
        CANCELLATION,
        INDIVISIBLE_STAGE,
        HANGING_ATTEMPT,
        BROKEN_WORKER,
        SLOW_WORKER,
        BROKEN_LINKS,
        WORKER_WITHOUT_STORE,
        CORRUPT_SHARDS
    }

    /** The jobs of this and later seeds have {@link PolicyKind#NONE}. */
    static final long FIRST_UNPROTECTED_SEED = 1_000_000_000;

    private static final double MAX_FAULT_SECONDS = 40;
    private static final int PRICE_CHANGE_COUNT = 6;

    final SimulatedCluster cluster;

    private final SplittableRandom random;
    private final List<SimulatedJob> jobs = new ArrayList<>();
    private final Set<SimulatedJob> cancelledJobs = new HashSet<>();
    private final Set<SimulatedJob> defectiveJobs = new HashSet<>();
    private final Set<SimulatedPartition> partitionsWithWorkerFaults = new HashSet<>();

    private final double[] slotRestoreSeconds;
    private final double timeLimitSeconds;

    RandomSchedule(long seed, Function<SchedulerConfig, Scheduler> schedulerFactory) {
        this(seed, schedulerFactory, UnaryOperator.identity());
    }

    RandomSchedule(
            long seed,
            Function<SchedulerConfig, Scheduler> schedulerFactory,
            UnaryOperator<FleetProfile> fleetChange) {
        this(
                seed,
                schedulerFactory,
                fleetChange,
                random -> RandomJobs.generateJob(random, /* readsShufflesLocally= */ seed < 0));
    }

    RandomSchedule(
            long seed,
            Function<SchedulerConfig, Scheduler> schedulerFactory,
            UnaryOperator<FleetProfile> fleetChange,
            Function<SplittableRandom, JobProfile> generateJob) {
        random = new SplittableRandom(seed);
        List<JobProfile> profiles =
                Stream.generate(() -> generateJob.apply(random))
                        .limit(random.nextInt(3) == 0 ? random.nextInt(2, 4) : 1)
                        .toList();
        List<StageProfile> stages =
                profiles.stream().flatMap(job -> job.stages().stream()).toList();
        Scenario scenario = generateScenario(profiles.getFirst(), stages, fleetChange);
        boolean hasPrivateTables = scenario.control().messageSeconds() > 0 || random.nextBoolean();
        cluster = new SimulatedCluster(scenario, hasPrivateTables, schedulerFactory);
        int workerCount = scenario.fleet().workerCount();
        slotRestoreSeconds = new double[workerCount];
        double computeSeconds = stages.stream().mapToDouble(StageProfile::computeSeconds).sum();
        double faultPeriodSeconds =
                (10
                                + 4.0 * stages.size()
                                + computeSeconds / workerCount / scenario.fleet().slotCount())
                        * random.nextDouble(0.5, 3);
        timeLimitSeconds = faultPeriodSeconds + 2000 + 10 * computeSeconds;
        boolean hasMarket = scenario.fleet().autoscaling().maxOnDemandCount() > 0;
        if (hasMarket) {
            schedulePrices(faultPeriodSeconds);
        }
        for (JobProfile profile : profiles) {
            jobs.add(
                    cluster.submitJob(
                            jobs.isEmpty() ? 0 : random.nextDouble(faultPeriodSeconds / 2),
                            hasMarket
                                    ? profile.withDeadline(
                                            faultPeriodSeconds * random.nextDouble(0.2, 5))
                                    : profile,
                            seed >= FIRST_UNPROTECTED_SEED ? PolicyKind.NONE : choosePolicy(),
                            random.nextInt(3) == 0 ? random.nextInt(workerCount) + 1 : 0));
        }
        scheduleFaults(faultPeriodSeconds);
    }

    private PolicyKind choosePolicy() {
        return chooseElement(
                random,
                random.nextBoolean()
                        ? List.of(PolicyKind.ADAPTIVE, PolicyKind.ADAPTIVE_GRID)
                        : Stream.of(PolicyKind.values())
                                .filter(policy -> policy != PolicyKind.NONE)
                                .toList());
    }

    /** Gives each pool a price, and then changes single pools or all of them. */
    private void schedulePrices(double periodSeconds) {
        for (int changeIndex = 0; changeIndex < PRICE_CHANGE_COUNT; changeIndex++) {
            double timeSeconds = changeIndex == 0 ? 0 : random.nextDouble(periodSeconds);
            boolean changesAllPools = changeIndex == 0 || random.nextBoolean();
            double price = random.nextDouble(0.1, 0.6);
            for (int pool = 0; pool < Trace.POOL_COUNT; pool++) {
                if (changesAllPools || random.nextInt(4) == 0) {
                    cluster.scheduleTraceEvent(
                            new TraceEvent(timeSeconds, Kind.PRICE, pool, price));
                }
            }
        }
    }

    /** Runs the schedule, and checks that every job ends in a state that its faults allow. */
    void runSchedule() {
        assertThat(cluster.runJobs(timeLimitSeconds))
                .withFailMessage(this::describeUnfinishedJobs)
                .isTrue();
        cluster.runCleanup();
        for (SimulatedJob job : jobs) {
            JobReport report = job.finalReport;
            if (!cancelledJobs.contains(job) && !job.hasFailureCause) {
                assertThat(report.getState()).isEqualTo(JobStates.COMPLETED);
            }
            if (defectiveJobs.contains(job)) {
                assertThat(report.getState()).isNotEqualTo(JobStates.COMPLETED);
            }
            if (report.getState().equals(JobStates.COMPLETED)) {
                assertThat(report.getWallSeconds()).as("wall_seconds").isPositive();
                assertThat(report.getComputeSeconds()).as("compute_seconds").isPositive();
            }
        }
    }

    private Scenario generateScenario(
            JobProfile job, List<StageProfile> stages, UnaryOperator<FleetProfile> fleetChange) {
        int workerCount = random.nextInt(1, random.nextInt(8) == 0 ? 40 : 13);
        double storedBytes = stages.stream().mapToDouble(StageProfile::storedBytes).sum();
        FleetProfile fleet =
                new FleetProfile(
                        workerCount,
                        random.nextInt(1, 5),
                        60e6
                                + storedBytes
                                        / workerCount
                                        * chooseElement(random, List.of(1.0, 2.0, 50.0)),
                        new NetworkProfile(
                                200e6, 100e6, 1e-9, 1e-9, 1e-4, 1e-3, random.nextDouble(1, 2)),
                        random.nextDouble(3),
                        random.nextDouble(1));
        StoreProfile store =
                new StoreProfile(
                        random.nextBoolean() ? 20e6 : 500e6,
                        random.nextBoolean() ? 0 : 500e6,
                        0.05);
        ControlProfile control =
                new ControlProfile(
                        random.nextDouble(0.03, 0.2),
                        random.nextBoolean() ? 0 : 0.3,
                        random.nextDouble(1, 5),
                        random.nextBoolean() ? 0.01 : random.nextDouble(1),
                        random.nextBoolean() ? 0.05 : 10,
                        random.nextDouble(0.2, 1),
                        5);
        return Scenario.createBaseline(job, fleetChange.apply(fleet), store, control, 0)
                .withTrial(
                        PolicyKind.ADAPTIVE,
                        Trace.EMPTY,
                        RevocationStatistics.getDefaultInstance(),
                        random.nextLong());
    }

    private void scheduleFaults(double faultPeriodSeconds) {
        boolean isFailoverOnly = random.nextInt(10) == 0;
        for (Fault fault : Fault.values()) {
            int count =
                    switch (fault) {
                        case PERMANENT_ERROR, NONDETERMINISM, CANCELLATION ->
                                random.nextInt(12) == 0 ? 1 : 0;
                        case HANGING_ATTEMPT, BROKEN_WORKER ->
                                cluster.fleet.workerCount() >= 3 && random.nextInt(5) == 0 ? 1 : 0;
                        case BURST, STORE_OUTAGE, FLAKY_TASK, INDIVISIBLE_STAGE ->
                                random.nextInt(3) == 0 ? random.nextInt(1, 3) : 0;
                        default -> random.nextInt(3) == 0 ? random.nextInt(1, 12) : 0;
                    };
            if (!cluster.hasPrivateTables
                    && (fault == Fault.CORRUPT_FILE || fault == Fault.UNREACHABLE_PEER)) {
                count = 0;
            }
            if (isFailoverOnly) {
                count = fault == Fault.LEADER_KILL ? random.nextInt(1, 12) : 0;
            }
            for (int index = 0; index < count; index++) {
                cluster.clock.scheduleAt(
                        random.nextDouble(faultPeriodSeconds), () -> injectFault(fault));
            }
        }
    }

    private void injectFault(Fault fault) {
        int slotIndex = random.nextInt(slotRestoreSeconds.length);
        SimulatedWorker worker = cluster.getWorkerInSlot(slotIndex);
        SimulatedJob job = chooseElement(random, jobs);
        SimulatedStage stage = chooseElement(random, job.stages);
        SimulatedPartition partition = chooseElement(random, List.of(stage.partitions));
        double durationSeconds =
                random.nextDouble(0.1, random.nextBoolean() ? 4 : MAX_FAULT_SECONDS);
        cluster.timeline.writeLine(
                "fault %s (%s, %s, %.1f s)".formatted(fault, worker, partition, durationSeconds));
        cluster.checker.hasWorkerFault |= fault != Fault.LEADER_KILL;
        switch (fault) {
            case KILL -> revokeSlot(slotIndex, 0);
            case NOTICE -> revokeSlot(slotIndex, durationSeconds);
            case BURST -> revokeBurst(random.nextBoolean() ? 0 : durationSeconds);
            case PAUSE -> worker.pauseProcess(durationSeconds);
            case FALSE_SUSPICION -> worker.closeAtLeaderAfter(0);
            case RECONNECTION -> worker.runWhenResponsive(worker::connectToLeader);
            case LEADER_KILL -> cluster.leader.killLeader();
            case UNREACHABLE_PEER -> {
                SimulatedWorker peer =
                        cluster.getWorkerInSlot(random.nextInt(slotRestoreSeconds.length));
                if (!peer.equals(worker)) {
                    worker.blockPeer(peer, durationSeconds);
                }
            }
            case CORRUPT_FILE -> corruptFile(worker);
            case CORRUPT_SHARDS -> worker.shards.corruptShards(random);
            case CORRUPT_CHECKPOINT -> job.stages.forEach(this::corruptCheckpointObject);
            case STORE_OUTAGE -> {
                changeOutageCount(1);
                cluster.clock.scheduleAfter(durationSeconds, () -> changeOutageCount(-1));
            }
            case STRAGGLER -> {
                worker.tasks.slowdownFactor = 20;
                cluster.clock.scheduleAfter(durationSeconds, () -> worker.tasks.slowdownFactor = 1);
            }
            case SLOW_WORKER -> {
                worker.health.setSlowdownFactor(10);
                worker.scheduleAfter(durationSeconds, () -> worker.health.setSlowdownFactor(1));
            }
            case BROKEN_LINKS -> worker.health.setBrokenLinks(true);
            case WORKER_WITHOUT_STORE -> {
                worker.health.hasStoreAccess = false;
                worker.scheduleAfter(
                        5 * durationSeconds, () -> worker.health.hasStoreAccess = true);
            }
            case TRANSIENT_ERROR -> {
                switch (random.nextInt(3)) {
                    case 0 -> failAttempts(partition, FailureKind.FAILURE_KIND_PREEMPTED, 8);
                    case 1 -> failAttempts(partition, FailureKind.FAILURE_KIND_STORE, 8);
                    // Two such series in a row would rightly fail the job.
                    default -> {
                        if (partitionsWithWorkerFaults.add(partition)) {
                            failAttempts(partition, FailureKind.FAILURE_KIND_WORKER, 5);
                        }
                    }
                }
            }
            case FLAKY_TASK -> failAttempts(partition, FailureKind.FAILURE_KIND_TASK, 1);
            case PERMANENT_ERROR -> {
                FailureKind kind =
                        random.nextBoolean()
                                ? FailureKind.FAILURE_KIND_TASK
                                : FailureKind.FAILURE_KIND_FATAL;
                failAttempts(partition, kind, Integer.MAX_VALUE);
                job.hasFailureCause = true;
                if (!partition.hasReachedEnd() && !stage.profile.isSink()) {
                    defectiveJobs.add(job);
                }
            }
            case NONDETERMINISM -> stage.isNondeterministic = true;
            case INDIVISIBLE_STAGE -> stage.isIndivisible = true;
            case HANGING_ATTEMPT ->
                    worker.tasks.getAttempts().stream()
                            .filter(
                                    attempt ->
                                            attempt.phase == TaskAttempt.Phase.COMPUTING
                                                    && attempt.storeRequest == null)
                            .findFirst()
                            .ifPresent(attempt -> hangAttempt(worker, attempt));
            case BROKEN_WORKER ->
                    breakWorker(
                            worker,
                            random.nextBoolean()
                                    ? FailureKind.FAILURE_KIND_TASK
                                    : FailureKind.FAILURE_KIND_WORKER);
            case CANCELLATION -> {
                cancelledJobs.add(job);
                cluster.leader.cancelJob(job);
            }
        }
    }

    /** The attempt ends by itself only if autoscaling has left no worker for a duplicate. */
    private void hangAttempt(SimulatedWorker worker, TaskAttempt attempt) {
        worker.tasks.hangAttempt(attempt);
        worker.scheduleAfter(
                1000,
                () -> {
                    long brokenCount =
                            cluster.getLiveWorkers().stream()
                                    .filter(other -> other.tasks.failureKind != null)
                                    .count();
                    if (cluster.leader.countActiveWorkers() - brokenCount < 2) {
                        worker.tasks.cancelAttempt(attempt.spec.getAttemptId());
                    }
                });
    }

    /** Has no effect unless the jobs' data fits on the disks of the other workers. */
    private void breakWorker(SimulatedWorker worker, FailureKind kind) {
        double storedBytes =
                jobs.stream()
                        .flatMap(job -> job.stages.stream())
                        .mapToDouble(stage -> stage.profile.storedBytes())
                        .sum();
        if (storedBytes <= (cluster.fleet.workerCount() - 1) * cluster.fleet.diskBudgetBytes()) {
            worker.tasks.failureKind = kind;
        }
    }

    private void revokeBurst(double noticeSeconds) {
        double fraction = random.nextBoolean() ? 0.5 : 1;
        for (int slotIndex = 0; slotIndex < slotRestoreSeconds.length; slotIndex++) {
            if (random.nextDouble() < fraction) {
                revokeSlot(slotIndex, noticeSeconds);
            }
        }
        if (random.nextBoolean()) {
            cluster.clock.scheduleAfter(
                    random.nextDouble(noticeSeconds + 1), cluster.leader::killLeader);
        }
    }

    private void revokeSlot(int slotIndex, double noticeSeconds) {
        double nowSeconds = cluster.clock.getNowSeconds();
        if (nowSeconds > slotRestoreSeconds[slotIndex]) {
            double killSeconds = nowSeconds + noticeSeconds + random.nextDouble(0.5);
            slotRestoreSeconds[slotIndex] = killSeconds + random.nextDouble(0.1, MAX_FAULT_SECONDS);
            cluster.scheduleTraceEvent(
                    new TraceEvent(killSeconds, Kind.REVOKE, slotIndex, noticeSeconds));
            cluster.scheduleTraceEvent(
                    new TraceEvent(slotRestoreSeconds[slotIndex], Kind.RESTORE, slotIndex, 0));
        }
    }

    private void corruptFile(SimulatedWorker worker) {
        if (!worker.disk.getReplicas().isEmpty()) {
            WorkerDisk.Replica replica = chooseElement(random, worker.disk.getReplicas());
            replica.isCorrupt = !replica.content.partition().isSinkPart();
            replica.content.partition().refreshAvailability(worker);
        }
    }

    /** Also deletes every second store copy of {@code stage}. */
    private void corruptCheckpointObject(SimulatedStage stage) {
        stage.storeCopies.keySet().removeIf(objectId -> objectId % 2 == 0);
        if (!stage.profile.isSink() && !stage.objects.isEmpty()) {
            stage.corruptObjectIds.add(chooseElement(random, List.copyOf(stage.objects.keySet())));
        }
    }

    private void changeOutageCount(int increment) {
        boolean wasReachable = cluster.store.isReachable();
        cluster.store.outageCount += increment;
        if (wasReachable != cluster.store.isReachable()) {
            cluster.leader.recordStoreReachability();
        }
    }

    private static void failAttempts(SimulatedPartition partition, FailureKind kind, int count) {
        if (partition.remainingFailureCount == 0 || count == Integer.MAX_VALUE) {
            partition.failureKind = kind;
            partition.remainingFailureCount = count;
        }
    }

    private String describeUnfinishedJobs() {
        StringBuilder text = new StringBuilder("no progress after the faults stopped:");
        for (SimulatedJob job : jobs) {
            cluster.leader
                    .createJobReport(job)
                    .ifPresent(
                            report ->
                                    text.append(
                                            " job %d (%s) is %s %s, incomplete stages %s;"
                                                    .formatted(
                                                            job.jobId,
                                                            report.getPolicy(),
                                                            report.getState(),
                                                            report.getStallReason(),
                                                            job.stages.stream()
                                                                    .filter(
                                                                            stage ->
                                                                                    stage.completion
                                                                                            == null)
                                                                    .map(stage -> stage.stageIndex)
                                                                    .toList())));
        }
        for (SimulatedWorker worker : cluster.getLiveWorkers()) {
            if (worker.tasks.failureKind != null) {
                text.append(
                        " %s of %d is broken;".formatted(worker, cluster.getLiveWorkers().size()));
            }
            worker.tasks.getAttempts().stream()
                    .filter(attempt -> attempt.isHanging)
                    .forEach(
                            attempt ->
                                    text.append(
                                            " %s hangs on %s of %d;"
                                                    .formatted(
                                                            attempt.partition,
                                                            worker,
                                                            cluster.getLiveWorkers().size())));
        }
        cluster.getLiveWorkers().stream()
                .flatMap(
                        worker ->
                                worker.tasks.getAttempts().stream()
                                        .filter(
                                                attempt ->
                                                        attempt.phase == TaskAttempt.Phase.BLOCKED)
                                        .map(
                                                attempt ->
                                                        " %s on %s waits for %s"
                                                                .formatted(
                                                                        attempt.partition,
                                                                        worker,
                                                                        worker.inputs
                                                                                .getTable(
                                                                                        attempt
                                                                                                .partition
                                                                                                .stage
                                                                                                .getInputStage(
                                                                                                        attempt.inputIndex))
                                                                                .describeUnavailablePartitions())))
                .findFirst()
                .ifPresent(text::append);
        return text.toString();
    }
}
