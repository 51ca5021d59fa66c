package io.spotline.scheduler.membership;

import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RevocationNotice;
import io.spotline.protocol.message.WorkerLoss;
import io.spotline.scheduler.accounting.Accountant;
import io.spotline.scheduler.dispatch.LeaseManager;
import io.spotline.scheduler.division.Divisions;
import io.spotline.scheduler.estimate.RevocationEstimator;
import io.spotline.scheduler.failure.FailureHandler;
import io.spotline.scheduler.grid.ShardRepairer;
import io.spotline.scheduler.health.HealthMonitor;
import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.lineage.LocationPublisher;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.ExpectedWorkers;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.Piece;
import io.spotline.scheduler.model.WorkerHealth;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.progress.PartitionCatalog;
import io.spotline.scheduler.transfer.CheckpointTransfers;
import io.spotline.scheduler.transfer.CopyPlacement;
import io.spotline.scheduler.transfer.Replicator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Joins, notices and losses of workers, and the effects of their quarantines. */
public final class WorkerLifecycle implements HealthMonitor.Listener {
    /** A slow or degraded worker's attempt of less slot time is repeated elsewhere. */
    private static final long MAX_MOVED_SLOT_MICROS = 10_000_000;

    private static final int FORWARDER_COUNT = 4;

    private final Map<Long, JobRun> jobsById;
    private final Fleet fleet;
    private final Attempts attempts;
    private final LocationPublisher locations;
    private final RevocationEstimator estimator;
    private final Accountant accountant;
    private final CopyPlacement placement;
    private final Replicator replicator;
    private final ShardRepairer shardRepairer;
    private final Divisions divisions;
    private final CheckpointTransfers checkpoints;
    private final PartitionCatalog catalog;
    private final FailureHandler failures;
    private final HealthMonitor health;
    private final ExpectedWorkers expectedWorkers;
    private final Outbox outbox;
    private int forwarderCursor;

    public WorkerLifecycle(
            Map<Long, JobRun> jobsById,
            Fleet fleet,
            Attempts attempts,
            LocationPublisher locations,
            RevocationEstimator estimator,
            Accountant accountant,
            CopyPlacement placement,
            Replicator replicator,
            ShardRepairer shardRepairer,
            Divisions divisions,
            CheckpointTransfers checkpoints,
            PartitionCatalog catalog,
            FailureHandler failures,
            HealthMonitor health,
            ExpectedWorkers expectedWorkers,
            Outbox outbox) {
        this.expectedWorkers = expectedWorkers;
        this.jobsById = jobsById;
        this.fleet = fleet;
        this.attempts = attempts;
        this.locations = locations;
        this.estimator = estimator;
        this.accountant = accountant;
        this.placement = placement;
        this.replicator = replicator;
        this.shardRepairer = shardRepairer;
        this.divisions = divisions;
        this.checkpoints = checkpoints;
        this.catalog = catalog;
        this.failures = failures;
        this.health = health;
        this.outbox = outbox;
    }

    /** {@code previousLoss} is null unless the worker had been written off. */
    public record Arrival(WorkerState worker, @Nullable WorkerLoss previousLoss) {}

    public Arrival addWorker(Registration registration, long leaderEpoch) {
        long workerId = registration.getPeer().getWorkerId();
        // A crash is no revocation, so the crashed process counts as this one.
        long previousId =
                registration.hasCrash()
                                && fleet.findWorker(workerId) == null
                                && !accountant.getHistory().hasLoss(workerId)
                        ? registration.getCrash().getPreviousWorkerId()
                        : workerId;
        WorkerState previous = fleet.findWorker(previousId);
        if (previous != null) {
            removeWorker(previous);
        }
        WorkerState worker = fleet.addWorker(registration, outbox.getNowMicros());
        expectedWorkers.recordRegistration(previousId);
        WorkerLoss loss = accountant.getHistory().removeLoss(previousId);
        if (loss != null) {
            estimator.retractLoss(previousId);
            for (JobRun job : jobsById.values()) {
                if (job.submittedMicros <= loss.getLossMicros()) {
                    job.counters.setRevocationCount(
                            Math.max(0, job.counters.getRevocationCount() - 1));
                }
            }
        }
        health.addWorker(worker, /* hasReconnected= */ previous != null || loss != null);
        long launchMicros = worker.startMicros - registration.getLaunchMicros();
        accountant.billUnregisteredTime(
                worker,
                job ->
                        loss != null
                                ? loss.getBilledMicros()
                                : Math.max(launchMicros, job.inheritedBillingMicros));
        accountant.updateRates();
        placement.addWorker(worker);
        LeaderMessage.Builder message = outbox.getMessage(worker).setLeaderEpoch(leaderEpoch);
        registration.getJobIdsList().stream()
                .filter(jobId -> !jobsById.containsKey(jobId))
                .forEach(message::addEndedJobIds);
        jobsById.values().forEach(job -> message.addStartedJobs(job.createJobStart()));
        if (registration.hasNotice()) {
            startDrain(worker, registration.getNotice());
        }
        return new Arrival(worker, loss);
    }

    public void removeWorker(WorkerState worker) {
        boolean isDrained =
                worker.isDraining
                        && worker.partitions.stream()
                                .noneMatch(
                                        partition ->
                                                partition.stage.isFrontier()
                                                        && partition.holders.size() == 1);
        if (worker.isRetiring && worker.isReleased) {
            for (JobRun job : jobsById.values()) {
                job.counters.setReleasedWorkerCount(job.counters.getReleasedWorkerCount() + 1);
            }
        } else {
            recordRevocation(
                    worker.id,
                    worker.pool,
                    isDrained,
                    outbox.getNowMicros(),
                    worker.lastReportMicros,
                    worker.toString());
            expectedWorkers.recordLoss(worker.id);
        }
        fleet.removeWorker(worker);
        health.removeWorker(worker);
        accountant.updateRates();
        locations.removeWorker(worker);
        jobsById.values().forEach(job -> job.failuresByWorker.remove(worker));
        for (Attempt attempt : worker.attemptsById.values()) {
            if (attempt.hasStarted && !worker.isDraining) {
                failures.recordLoss(attempt);
            }
        }
        detachWorker(worker);
        outbox.discardMessage(worker);
    }

    void recordRevocation(
            long workerId,
            String pool,
            boolean isDrained,
            long billedMicros,
            long lastReportMicros,
            String description) {
        accountant
                .getHistory()
                .addLoss(
                        WorkerLoss.newBuilder()
                                .setWorkerId(workerId)
                                .setLossMicros(outbox.getNowMicros())
                                .setBilledMicros(billedMicros)
                                .setLastReportMicros(lastReportMicros)
                                .build());
        if (!jobsById.isEmpty()) {
            estimator.recordLoss(outbox.getNowMicros(), workerId, pool, isDrained);
        }
        for (JobRun job : jobsById.values()) {
            job.counters.setRevocationCount(job.counters.getRevocationCount() + 1);
            outbox.logMessage(
                    job.id, "lost " + description + (isDrained ? " after its drain" : ""));
        }
    }

    /** Writes off all attempts and data of {@code worker} at once, and tells the readers. */
    private void detachWorker(WorkerState worker) {

        worker.attemptsById.values().forEach(divisions::offerLostRange);
        List.copyOf(worker.attemptsById.values()).forEach(attempts::cancelAttempt);
        checkpoints.removeWorker(worker);
        shardRepairer.removeWorker(worker);
        replicator.withdrawSource(worker);
        replicator.withdrawDestination(worker);
        worker.partitions.stream()
                .toList()
                .forEach(partition -> catalog.removeHolder(partition, worker));
        if (!jobsById.isEmpty()) {
            for (WorkerState other : fleet.getWorkers()) {
                if (other != worker) {
                    outbox.getMessage(other).addLostWorkerIds(worker.id);
                }
            }
        }
    }

    public void startDrain(WorkerState worker, RevocationNotice notice) {
        if (!worker.isDraining || (worker.isRetiring && !worker.isReleased)) {

            worker.noticeMicros = outbox.getNowMicros();
            fleet.markDraining(worker, outbox.getNowMicros() + notice.getRemainingMicros());
            evacuateWorker(worker);
            cancelAttempts(
                    worker,
                    attempt ->
                            !attempt.hasStarted
                                    && !LeaseManager.canFinishTask(
                                            worker, attempt.task.stage, outbox.getNowMicros()));
        }
    }

    /** Moves the data of a draining worker, and the copies planned for it, to other workers. */
    public void evacuateWorker(WorkerState worker) {
        shardRepairer.removeWorker(worker);
        replicator.withdrawDestination(worker);
        worker.partitions.forEach(replicator::markChanged);
    }

    /** Lets draining workers exit, and so stop being billed, once nothing depends on them. */
    public void releaseDrainedWorkers() {
        int remainingCount = fleet.getWorkersByLoad().size();
        for (WorkerState worker : List.copyOf(fleet.getDrainingWorkers())) {
            // The policy counts the retiring workers too, so it can ask for more copies than fit.
            int maxCopyCount = worker.isRetiring ? Math.max(1, remainingCount) : Integer.MAX_VALUE;
            if (worker.attemptsById.isEmpty()
                    && !(worker.isRetiring && worker.hasUnrecordedPart())
                    && !checkpoints.isTransferring(worker)
                    && worker.partitions.stream()
                            .filter(partition -> !partition.stage.job.isEndDelayed)
                            .allMatch(
                                    partition ->
                                            partition.countSafeHolders()
                                                    >= Math.clamp(
                                                            partition.getTargetCopyCount(),
                                                            worker.isRetiring
                                                                            && isDispensable(
                                                                                    partition)
                                                                    ? 0
                                                                    : 1,
                                                            maxCopyCount))) {
                worker.isReleased = true;
                outbox.getMessage(worker).setReleased(true);
            }
        }
    }

    /** Returns whether the policy may leave {@code partition} without a holder. */
    private static boolean isDispensable(Partition partition) {
        return partition.stage.job.policy.makesCopies()
                && !(partition instanceof Piece)
                && !partition.stage.isFrontier()
                && !partition.isRequired();
    }

    @Override
    public void handleHealthChange(WorkerState worker, WorkerHealth previousHealth) {
        if (worker.isUnreachable()) {
            worker.partitions.stream()
                    .toList()
                    .forEach(partition -> catalog.keepUnreachableCopy(partition, worker));
            detachWorker(worker);
        } else if (previousHealth == WorkerHealth.UNREACHABLE) {
            worker.unreachablePartitions.forEach(partition -> catalog.addHolder(partition, worker));
            worker.unreachablePartitions.clear();
        } else if (!worker.isHealthy()) {
            evacuateWorker(worker);
            worker.partitions.stream()
                    .filter(partition -> !(partition instanceof Piece))
                    .forEach(locations::updateHolders);
            cancelAttempts(
                    worker,
                    attempt ->
                            !attempt.hasStarted
                                    || (worker.health != WorkerHealth.BROKEN_LINKS
                                            && attempt.getSlotMicros(outbox.getNowMicros())
                                                    < MAX_MOVED_SLOT_MICROS));
        }
    }

    /** An attempt that has started gets a duplicate instead, in case the store answers first. */
    @Override
    public void handleStoreQuarantine(WorkerState worker) {
        checkpoints.removeWorker(worker);
        cancelAttempts(worker, attempt -> !attempt.hasStarted);
    }

    private void cancelAttempts(WorkerState worker, Predicate<Attempt> predicate) {
        worker.attemptsById.values().stream()
                .filter(predicate)
                .toList()
                .forEach(attempts::cancelAttempt);
    }

    /** Names a few peers through which {@code reader} can read; others at each call. */
    public void sendForwarders(WorkerState reader) {
        List<WorkerState> candidates =
                fleet.getWorkers().stream()
                        .filter(worker -> worker != reader && worker.isHealthy())
                        .toList();
        LeaderMessage.Builder message = outbox.getMessage(reader).clearForwarders();
        while (message.getForwardersCount() < Math.min(FORWARDER_COUNT, candidates.size())) {
            forwarderCursor = (forwarderCursor + 1) % candidates.size();
            message.addForwarders(candidates.get(forwarderCursor).peer);
        }
    }
}
