package io.spotline.testbed.simulation;

import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.PriceChanged;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.protocol.message.StageKey;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.SchedulerConfig;
import io.spotline.testbed.trace.TraceEvent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Holds the parts of one simulation, and applies submissions and faults to them. */
final class SimulatedCluster {
    /** The cluster starts before time 0, so that jobs are submitted to a running cluster. */
    private static final double START_SECONDS = -10;

    private static final double CLEANUP_TIMEOUT_SECONDS = 600;

    final EventQueue clock = new EventQueue(START_SECONDS);
    final SlotSampling sampling;
    final FleetProfile fleet;
    final ControlProfile control;
    final SplittableRandom random;

    /**
     * Whether each worker has its own location tables. That models message delays, unreachable
     * peers and corrupt files, but makes the cost of a task proportional to its input partitions.
     */
    final boolean hasPrivateTables;

    final SimulatedStore store;
    final Meter meter;
    final Timeline timeline;
    final InvariantChecker checker;
    final PieceChecker pieceChecker;
    final SimulatedLeader leader;
    final List<SimulatedWorker> workersWithEvents = new ArrayList<>();
    final BitSet brokenLinkWorkerIds = new BitSet();
    int unfinishedJobCount;

    /** Job and worker ids are 1 + an index into these lists. */
    private final List<SimulatedJob> jobs = new ArrayList<>();

    private final List<SimulatedWorker> workers = new ArrayList<>();

    /** Piece ids are -1 minus an index into this list. */
    private final List<SimulatedPiece> pieces = new ArrayList<>();

    private final SimulatedWorker[] workersBySlot;
    private final WorkerFaults workerFaults;
    private final @Nullable SimulatedDriver driver;

    SimulatedCluster(
            Scenario scenario,
            boolean hasPrivateTables,
            Function<SchedulerConfig, Scheduler> schedulerFactory) {
        this.hasPrivateTables = hasPrivateTables;
        sampling = new SlotSampling(scenario.sampleFactor(), scenario.fleet().workerCount());
        fleet = sampling.sampleFleet(scenario.fleet());
        control = scenario.control();
        workerFaults = scenario.workerFaults();
        random = new SplittableRandom(scenario.seed());
        store =
                new SimulatedStore(
                        clock,
                        sampling.sampleStore(scenario.store()),
                        fleet.network().linkBytesPerSecond());
        meter = new Meter(clock, store);
        timeline = new Timeline(this);
        checker = new InvariantChecker(this);
        pieceChecker = new PieceChecker(this);
        leader = new SimulatedLeader(this, schedulerFactory);
        workersBySlot =
                new SimulatedWorker[fleet.workerCount() + fleet.autoscaling().maxOnDemandCount()];
        if (!scenario.statistics().equals(RevocationStatistics.getDefaultInstance())) {
            leader.submitRecord(MetadataRecord.newBuilder().setStatistics(scenario.statistics()));
        }
        clock.scheduleAfter(0, leader::electLeader);
        for (int slotIndex = 0; slotIndex < fleet.workerCount(); slotIndex++) {
            startWorker(slotIndex, 0, /* isReplacement= */ false);
        }
        driver = fleet.autoscaling().isEnabled() ? new SimulatedDriver(this) : null;
        clock.scheduleRepeatedly(1, this::reportSourceReads);
        clock.scheduleRepeatedly(control.quantumSeconds(), this::runQuantum);
        clock.scheduleRepeatedly(1, () -> jobs.forEach(checker::checkStallReport));
        clock.scheduleRepeatedly(2, () -> jobs.forEach(checker::checkIdleReport));
        scenario.trace().limitSlots(fleet.workerCount()).events().forEach(this::scheduleTraceEvent);
    }

    SimulatedJob submitJob(
            double timeSeconds, JobProfile profile, PolicyKind policy, int minWorkerCount) {
        return submitJob(
                timeSeconds,
                profile,
                JobOptions.newBuilder()
                        .setPolicy(policy.getName())
                        .setMinWorkerCount(minWorkerCount)
                        .setDeadlineSeconds(profile.deadlineSeconds())
                        .build());
    }

    SimulatedJob submitJob(double timeSeconds, JobProfile profile, JobOptions options) {
        SimulatedJob job = new SimulatedJob(jobs.size() + 1L, profile, options, sampling);
        jobs.add(job);
        unfinishedJobCount++;
        MetadataRecord.Builder record =
                MetadataRecord.newBuilder().setJobId(job.jobId).setJobSubmitted(job.submission);
        clock.scheduleAt(timeSeconds, () -> leader.submitRecord(record));
        return job;
    }

    /** Returns whether every job has ended by {@code timeLimitSeconds}. */
    boolean runJobs(double timeLimitSeconds) {
        return clock.runUntil(() -> unfinishedJobCount == 0, timeLimitSeconds);
    }

    /** Runs until the workers have deleted the files of all jobs, which must have ended. */
    void runCleanup() {
        double limitSeconds = clock.getNowSeconds() + CLEANUP_TIMEOUT_SECONDS;
        for (SimulatedWorker worker : List.copyOf(workers)) {
            if (!clock.runUntil(worker::isIdleAndEmpty, limitSeconds)) {
                throw new InvariantViolationException(
                        "%s keeps a job or %d files after all jobs have ended"
                                .formatted(worker, worker.disk.getReplicas().size()));
            }
        }
    }

    SimulatedJob getJob(long jobId) {
        return jobs.get((int) jobId - 1);
    }

    SimulatedStage getStage(StageKey key) {
        return getJob(key.getJobId()).getStage(key.getStageIndex());
    }

    SimulatedPiece createPiece(
            TaskAttempt attempt,
            PositionRange range,
            boolean isExtract,
            double sizeFraction,
            long computeMicros) {
        pieces.add(
                new SimulatedPiece(
                        attempt.partition,
                        attempt.spec.getKey().getRunId(),
                        -1L - pieces.size(),
                        range,
                        isExtract,
                        sizeFraction,
                        computeMicros));
        return pieces.getLast();
    }

    SimulatedPiece getPiece(long pieceId) {
        return pieces.get((int) (-1 - pieceId));
    }

    SimulatedPartition getPartition(PartitionKey key) {
        if (key.getPieceId() != 0) {
            return getPiece(key.getPieceId());
        }
        return key.getRunId() == 0 ? getTask(key) : getTask(key).getRun(key.getRunId());
    }

    SimulatedPartition getTask(PartitionKey key) {
        return getJob(key.getJobId())
                .getStage(key.getStageIndex())
                .partitions[key.getPartitionIndex()];
    }

    SimulatedWorker getWorker(long workerId) {
        return workers.get((int) workerId - 1);
    }

    /** Returns the slot's latest worker, which may be dead. */
    SimulatedWorker getWorkerInSlot(int slotIndex) {
        return workersBySlot[slotIndex];
    }

    List<SimulatedWorker> getLiveWorkers() {
        return Arrays.stream(workersBySlot)
                .filter(worker -> worker != null && worker.isAlive())
                .toList();
    }

    /** Returns null for an on-demand slot that has had no worker. */
    @Nullable SimulatedWorker findWorkerInSlot(int slotIndex) {
        return workersBySlot[slotIndex];
    }

    void scheduleTraceEvent(TraceEvent event) {
        if (driver != null && event.kind() == TraceEvent.Kind.RESTORE) {
            driver.addRestoreTime(event.target(), event.timeSeconds());
        }
        if (event.kind() == TraceEvent.Kind.REVOKE && event.value() > 0) {
            clock.scheduleAt(
                    Math.max(0, event.timeSeconds() - event.value()),
                    () -> {
                        checker.hasWorkerFault = true;
                        getWorkerInSlot(event.target())
                                .receiveNotice(event.timeSeconds() - clock.getNowSeconds());
                    });
        }
        clock.scheduleAt(event.timeSeconds(), () -> applyTraceEvent(event));
    }

    private void applyTraceEvent(TraceEvent event) {
        int target = event.target();
        checker.hasWorkerFault |= event.kind().targetsSlot();
        switch (event.kind()) {
            case REVOKE -> {
                getWorkerInSlot(target).stopProcess(control.detectionSeconds());
                if (driver != null) {
                    driver.revokeSlot(target);
                }
            }
            case RESTORE -> {
                if (driver != null) {
                    driver.restoreSlot(target);
                } else if (!getWorkerInSlot(target).isAlive()) {
                    startReplacement(target);
                }
            }
            case PRICE -> {
                meter.recordPrice(target, event.value());
                leader.submitRecord(
                        MetadataRecord.newBuilder()
                                .setPriceChanged(
                                        PriceChanged.newBuilder()
                                                .setPool(SimulatedWorker.formatPool(target))
                                                .setPrice(event.value())));
            }
            case PAUSE -> getWorkerInSlot(target).pauseProcess(event.value());
            case KILL_LEADER -> leader.killLeader();
        }
    }

    void startReplacement(int slotIndex) {
        startWorker(slotIndex, fleet.startupSeconds(), /* isReplacement= */ true);
    }

    private void reportSourceReads() {
        if (store.inputCap.hasFlows()) {
            getLiveWorkers().stream()
                    .filter(SimulatedWorker::isResponsive)
                    .forEach(worker -> worker.tasks.reportSourceReads());
        }
    }

    private void startWorker(int slotIndex, double startupSeconds, boolean isReplacement) {
        SimulatedWorker worker =
                new SimulatedWorker(this, workers.size() + 1L, slotIndex, isReplacement);
        workers.add(worker);
        workersBySlot[slotIndex] = worker;
        workerFaults.applyToWorker(worker);
        meter.recordWorkerCountChange(worker.getPoolIndex(), 1);
        worker.scheduleAfter(startupSeconds, worker::connectToLeader);
    }

    private void runQuantum() {
        workersWithEvents.forEach(SimulatedWorker::sendEvents);
        workersWithEvents.clear();
        leader.runScheduler();
    }
}
